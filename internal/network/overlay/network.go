package overlay

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/release"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

// Config configures a Network.
type Config struct {
	// Direct carries every hop, and authenticates it if the cluster uses TLS.
	Direct transport.Network
	// Address is this node's advertised peer address.
	Address string
	// ListServers and ListCoordinators return the nodes' current peer addresses.
	ListServers, ListCoordinators func() []string
	// IsFenced, unless nil, reports whether address belongs to a server without a live incarnation.
	IsFenced func(address string) bool
	// GetClusterVersion, unless nil, returns the version that the node announces to its peers.
	GetClusterVersion func() release.ClusterVersion
	// GetClusterID, unless nil, implements rpc.IdentitySource.
	GetClusterID func() uint64
	Logger       *slog.Logger
}

func (c Config) isMember(address string) bool {
	return slices.Contains(c.ListCoordinators(), address) || slices.Contains(c.ListServers(), address)
}

func (c Config) isFenced(address string) bool { return c.IsFenced != nil && c.IsFenced(address) }

// Network is one node's transport.Network for its peer port. It is safe for
// concurrent use.
type Network struct {
	config     Config
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// isProbingEveryServer is set during probeEveryServer.
	isProbingEveryServer atomic.Bool
	// searchCount, lastFoundRelays and nextSearchTime, which may be nil, belong to searchInTurn.
	searchCount     atomic.Int64
	lastFoundRelays atomic.Pointer[[]string]
	nextSearchTime  atomic.Pointer[time.Time]
	// overloadEndTime, which may be nil, is set by detectOverload.
	overloadEndTime atomic.Pointer[time.Time]

	mutex sync.Mutex
	links map[string]*link // by address
	// These are when a search may next try the coordinators as relays, and seek a path to a peer that is only late.
	nextCoordinatorSearchTime, nextLatePeerSearchTime time.Time
	// No pass starts before nextPassTime, nor before nextIsolatedPassTime after a search that reached no relay.
	nextPassTime, nextIsolatedPassTime time.Time
}

// Start returns a network that maintains its routes until Close.
func Start(config Config) *Network {
	ctx, cancel := context.WithCancel(context.Background())
	n := &Network{config: config, cancel: cancel, links: map[string]*link{}}
	n.goroutines.Go(func() { n.monitorLinks(ctx) })
	return n
}

// Close stops the probes. It closes no listener or connection.
func (n *Network) Close() {
	n.cancel()
	n.goroutines.Wait()
}

// GetClusterVersion implements rpc.VersionSource.
func (n *Network) GetClusterVersion() release.ClusterVersion {
	if n.config.GetClusterVersion == nil {
		return release.MinClusterVersion
	}
	return n.config.GetClusterVersion()
}

// GetClusterID implements rpc.IdentitySource.
func (n *Network) GetClusterID() uint64 {
	if n.config.GetClusterID == nil {
		return 0
	}
	return n.config.GetClusterID()
}

// GetExpectedNode implements rpc.IdentitySource.
func (n *Network) GetExpectedNode(address string) rpc.ExpectedNode {
	coordinators := n.config.ListCoordinators()
	switch {
	case slices.Contains(coordinators, address):
		return rpc.ExpectedNode{Kind: rpc.KindCoordinator, CoordinatorAddresses: coordinators}
	case slices.Contains(n.config.ListServers(), address):
		return rpc.ExpectedNode{Kind: rpc.KindServer}
	default:
		return rpc.ExpectedNode{}
	}
}

// Dial implements transport.Network. A dial in progress follows a change of route.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	link := n.getLink(address)
	for {
		link.recordWrite()
		current := link.route.Load()
		dialed, err := n.dialRoute(ctx, current, address)
		if err == nil {
			stopWatching := context.AfterFunc(current.ctx, func() { _ = dialed.Close() })
			return wrapConn(&conn{Conn: dialed, link: link, stopWatching: stopWatching}), nil
		}
		if ctx.Err() != nil || current.ctx.Err() == nil {
			return nil, err
		}
	}
}

func (n *Network) dialRoute(ctx context.Context, current *route, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(current.ctx, cancel)()
	if len(current.relays) == 0 {
		return n.config.Direct.Dial(ctx, address)
	}
	tunnel, _, err := dialPath(ctx, n.config.Direct, slices.Concat(current.relays, []string{address}))
	if err != nil {
		// The cause is not wrapped: a relay's refusal does not mean that the peer's process has ended.
		return nil, fmt.Errorf("dial %s through relays %q: %s", address, current.relays, err.Error())
	}
	return tunnel, nil
}

func (n *Network) getLink(address string) *link {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.links[address] == nil {
		n.links[address] = newLink(address)
	}
	return n.links[address]
}

func (n *Network) listLinks() []*link {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Collect(maps.Values(n.links))
}

// ListAddresses returns the sorted addresses that were dialed and whose links are in state.
func (n *Network) ListAddresses(state State) (addresses []string) {
	for _, link := range n.listLinks() {
		if link.getState() == state {
			addresses = append(addresses, link.address)
		}
	}
	slices.Sort(addresses)
	return addresses
}
