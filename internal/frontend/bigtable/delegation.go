package bigtable

import (
	"cmp"
	"sync"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

// delegatedClients holds a native client for each client certificate that has
// called a gateway. A gateway has no catalog in which to check grants. The servers
// check them, so a revocation binds the gateway's callers as soon as native ones.
type delegatedClients struct {
	config client.Config

	mutex    sync.Mutex
	byName   map[string]*client.Client
	isClosed bool
}

// getClient returns the native client that has the rights of clientName.
func (d *delegatedClients) getClient(clientName string) (*client.Client, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return nil, client.ErrClosed
	}
	if existing := d.byName[clientName]; existing != nil {
		return existing, nil
	}
	config := d.config
	network := cmp.Or[client.Network](config.Network, transport.TCP{})
	if config.TLS != nil {
		network = transport.TLS{Base: network, DialConfig: config.TLS}
	}
	config.Network, config.TLS = rpc.DelegatedNetwork{Network: network, ClientName: clientName}, nil
	opened, err := client.Open(config)
	if err == nil {
		d.byName[clientName] = opened
	}
	return opened, err
}

func (d *delegatedClients) closeClients() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isClosed = true
	for _, opened := range d.byName {
		opened.Close()
	}
}
