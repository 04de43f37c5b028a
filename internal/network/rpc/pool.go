package rpc

import (
	"sync"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

// Pool holds one Client per address. Traffic that must not queue behind other
// traffic uses its own pool. It is safe for concurrent use.
type Pool struct {
	network transport.Network

	mutex   sync.Mutex
	clients map[string]*Client
	closed  bool
}

// NewPool returns an empty pool.
func NewPool(network transport.Network) *Pool {
	return &Pool{network: network, clients: map[string]*Client{}}
}

// GetClient returns the client of address. After Close, its calls fail.
func (p *Pool) GetClient(address string) *Client {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	client := p.clients[address]
	if client == nil {
		client = NewClient(p.network, address)
		client.closed = p.closed
		p.clients[address] = client
	}
	return client
}

// Close closes every client.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.closed = true
	for _, client := range p.clients {
		client.Close()
	}
}
