package bigtable

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

// delegatedClients holds the process's native client, and one for each certificate name that
// has called a gateway. A gateway has no catalog in which to check grants. The servers
// check them, so a revocation binds the gateway's callers as soon as native ones.
type delegatedClients struct {
	config client.Config
	own    atomic.Pointer[client.Client]

	mutex sync.Mutex
	// byIdentity has keys without a PublicKey.
	byIdentity map[transport.Identity]*client.Client
	// retired are the clients of the previous certificate, while their calls finish.
	retired []*client.Client
	// holdCounts has the clients that stay open after their retirement, until their count is 0.
	holdCounts map[*client.Client]int
	isClosed   bool
}

// HoldClient keeps a new result of GetCallerClient open across a renewal of the gateway's certificate, until release is called.
func (s *Server) HoldClient(held *client.Client) (release func()) {
	return s.delegates.holdClient(held)
}

func (d *delegatedClients) holdClient(held *client.Client) (release func()) {
	addHolds := func(count int) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.holdCounts == nil {
			d.holdCounts = map[*client.Client]int{}
		}
		if d.holdCounts[held] += count; d.holdCounts[held] == 0 {
			delete(d.holdCounts, held)
		}
	}
	addHolds(1)
	return func() { addHolds(-1) }
}

// getClient returns the native client that has the name and the rights of identity.
func (d *delegatedClients) getClient(identity transport.Identity) (*client.Client, error) {
	identity.PublicKey = ""
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return nil, client.ErrClosed
	}
	if existing := d.byIdentity[identity]; existing != nil {
		return existing, nil
	}
	config := d.config
	network := cmp.Or[client.Network](config.Network, transport.ClientTCP)
	if config.TLS != nil {
		network = transport.TLS{Base: network, DialConfig: config.TLS}
	}
	config.Network, config.TLS = rpc.DelegatedNetwork{Network: network, ClientName: identity.Name, IsAdmin: identity.Role == transport.RoleAdmin}, nil
	opened, err := d.openClient(config)
	if err == nil {
		d.byIdentity[identity] = opened
	}
	return opened, err
}

// openClient returns a client with the cluster id and the servers that the earlier ones have
// learned, because the seeds may since have stopped or joined another cluster.
func (d *delegatedClients) openClient(config client.Config) (*client.Client, error) {
	if own := d.own.Load(); own != nil {
		return extension.OpenSibling(own, config)
	}
	return client.Open(config)
}

// getAuditedClient returns the client for an administrative change by the caller of ctx.
func (d *delegatedClients) getAuditedClient(ctx context.Context) (*client.Client, error) {
	if identity := getIdentity(ctx); identity.Role == transport.RoleClient || identity.Role == transport.RoleAdmin {
		return d.getClient(identity)
	}
	return d.own.Load(), nil
}

// loadCertificate returns the leaf that a new connection would present, or nil.
func (d *delegatedClients) loadCertificate() []byte {
	if d.config.TLS == nil || d.config.TLS.GetClientCertificate == nil {
		return nil
	}
	certificate, err := d.config.TLS.GetClientCertificate(&tls.CertificateRequestInfo{})
	if err != nil || len(certificate.Certificate) == 0 {
		return nil
	}
	return certificate.Certificate[0]
}

// followCertificate replaces the clients whenever the process's certificate differs from
// current, because their connections and TLS sessions keep the one with which they began.
func (d *delegatedClients) followCertificate(ctx context.Context, current []byte) {
	for clock.Sleep(ctx, certificatePollInterval) {
		if loaded := d.loadCertificate(); !bytes.Equal(loaded, current) && d.replaceClients() == nil {
			current = loaded
			clock.Sleep(ctx, drainTimeout)
		}
		d.closeRetiredClients()
	}
}

func (d *delegatedClients) replaceClients() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return client.ErrClosed
	}
	opened, err := d.openClient(d.config)
	if err != nil {
		return err
	}
	if previous := d.own.Swap(opened); previous != nil {
		d.retireClients(previous)
	}
	d.byIdentity = map[transport.Identity]*client.Client{}
	return nil
}

// retireClients adds own and the delegated clients to retired. The caller holds the mutex.
func (d *delegatedClients) retireClients(own *client.Client) {
	d.retired = append(d.retired, own)
	for _, opened := range d.byIdentity {
		d.retired = append(d.retired, opened)
	}
}

// closeRetiredClients spares the held ones, unless d is closed.
func (d *delegatedClients) closeRetiredClients() {
	d.mutex.Lock()
	unused := slices.DeleteFunc(slices.Clone(d.retired), func(opened *client.Client) bool { return d.holdCounts[opened] > 0 && !d.isClosed })
	d.retired = slices.DeleteFunc(d.retired, func(opened *client.Client) bool { return slices.Contains(unused, opened) })
	d.mutex.Unlock()
	for _, opened := range unused {
		opened.Close()
	}
}

func (d *delegatedClients) closeClients() {
	d.mutex.Lock()
	d.isClosed = true
	d.retireClients(d.own.Load())
	d.mutex.Unlock()
	d.closeRetiredClients()
}
