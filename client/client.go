package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// DefaultTimeout is the default of [Config.Timeout].
const DefaultTimeout = time.Minute

// Network opens connections.
type Network interface {
	Dial(ctx context.Context, address string) (net.Conn, error)
	// Listen is not used by a Client.
	Listen(address string) (net.Listener, error)
}

// Clock supplies the wall time of request ids. It need not be accurate.
type Clock interface {
	// GetMicroseconds returns the time since the Unix epoch.
	GetMicroseconds() int64
}

// Config configures a [Client]. Only Seeds is required.
type Config struct {
	// Seeds are the host:port addresses of one or more servers.
	Seeds []string
	// TLS secures every connection. Nil selects plaintext. For 10 s after a full handshake,
	// connections resume its session, unless SessionTicketsDisabled is set.
	TLS *tls.Config
	// Timeout bounds an operation, a page of a scan, a region of a DeleteRange, a step of
	// an Ingest or the first unfinished row of a batch, if the context has no deadline.
	// The default is DefaultTimeout.
	Timeout time.Duration
	// Network and Clock replace TCP and the system clock, for simulations.
	Network Network
	Clock   Clock
}

// Client is a connection to a cluster. It is safe for concurrent use, and one
// per process is enough. It belongs to the first cluster that answers it, and uses no other.
type Client struct {
	extensionCarrier

	timeout    time.Duration
	router     router
	requestIDs requestIDSource

	idleCalls chan *blockingCall

	redirectCount, retryCount atomic.Uint64
	reroutedScanCounts        [pb.RouteCause_ROUTE_CAUSE_FAILURE + 1]atomic.Uint64
}

// Open returns a client. It connects and loads locations on first use.
func Open(config Config) (*Client, error) { return openClient(config, &knownCluster{}) }

func openClient(config Config, cluster *knownCluster) (*Client, error) {
	if len(config.Seeds) == 0 {
		return nil, fmt.Errorf("open client: Config.Seeds is empty: %w", ErrInvalid)
	}
	for _, seed := range config.Seeds {
		if _, _, err := net.SplitHostPort(seed); err != nil {
			return nil, fmt.Errorf("open client: seed %q is not host:port: %w", seed, ErrInvalid)
		}
	}
	network := cmp.Or[Network](config.Network, transport.ClientTCP)
	if config.TLS != nil {
		network = &transport.ResumingTLS{TLS: transport.TLS{Base: network, DialConfig: config.TLS}}
	}
	opened := &Client{
		timeout:    cmp.Or(config.Timeout, DefaultTimeout),
		requestIDs: requestIDSource{clock: cmp.Or[Clock](config.Clock, clock.System{})},
		idleCalls:  make(chan *blockingCall, maxIdleCallCount),
	}
	opened.router.initialize(&clusterNetwork{Network: network, knownCluster: cluster, requestIDs: &opened.requestIDs}, config.Seeds, opened.timeout)
	return opened, nil
}

// Close closes the connections. Operations in progress fail with [ErrClosed].
func (c *Client) Close() error {
	c.router.closeConnections()
	return nil
}

// applyTimeout gives ctx the default timeout unless it has a deadline.
func (c *Client) applyTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, found := ctx.Deadline(); found {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, c.timeout)
}

// Table is a handle on the table with one name. It is safe for concurrent use.
type Table struct {
	client *Client
	name   string
	// reusesRows is set by WithRowReuse.
	reusesRows bool
	// admitRow may be nil.
	admitRow rowAdmission
	// binding may be nil.
	binding *tableBinding
	// writerToken is zero, or lets batches, range deletions, ingestions and alterations change a follower.
	writerToken uint64
	// hasUnboundedUploadWait exempts the beginning of an upload from the default timeout.
	hasUnboundedUploadWait bool
	// raisesUnconfirmedUntil makes ReadChanges pass the unconfirmed times of a region that contain Until.
	raisesUnconfirmedUntil bool
	// restoredAccess is nil, or has the deletion protection and the grants of a table that Restore creates.
	restoredAccess *restoredAccess
}

// Table returns a handle without checking that the table exists.
func (c *Client) Table(name string) *Table {
	return &Table{client: c, name: name}
}

// Counters are a client's cumulative counts.
type Counters struct {
	// CatalogRequestCount counts location loads and polls.
	CatalogRequestCount uint64
	// RedirectCount counts requests that reached a server without their region.
	RedirectCount uint64
	// RetryCount counts every repeated request, redirected ones included.
	RetryCount uint64
	// ReroutedScans counts the scans that continued in a region that changed
	// after their first page. A scan counts once per cause.
	ReroutedScans struct{ Move, Split, Merge, Failure uint64 }
}

// GetCounters returns the client's counters.
func (c *Client) GetCounters() Counters {
	counters := Counters{
		CatalogRequestCount: c.router.requestCount.Load(),
		RedirectCount:       c.redirectCount.Load(),
		RetryCount:          c.retryCount.Load(),
	}
	counters.ReroutedScans.Move = c.reroutedScanCounts[pb.RouteCause_ROUTE_CAUSE_MOVE].Load()
	counters.ReroutedScans.Split = c.reroutedScanCounts[pb.RouteCause_ROUTE_CAUSE_SPLIT].Load()
	counters.ReroutedScans.Merge = c.reroutedScanCounts[pb.RouteCause_ROUTE_CAUSE_MERGE].Load()
	counters.ReroutedScans.Failure = c.reroutedScanCounts[pb.RouteCause_ROUTE_CAUSE_FAILURE].Load()
	return counters
}
