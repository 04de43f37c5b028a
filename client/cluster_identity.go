package client

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
)

// clusterNetwork ties a client to the first cluster that answers it. A server of another
// cluster is like an address that fails. It implements rpc.IdentitySource and rpc.NodeObserver.
type clusterNetwork struct {
	Network
	*knownCluster
	requestIDs *requestIDSource
	// epochIDs has each rpc.Node.EpochID that a connection has reported, as a key.
	epochIDs sync.Map
	// needsEpochIDs keeps the client from starting servers, which cannot report theirs yet.
	needsEpochIDs atomic.Bool
}

func (extensions) WatchEpochs(c *Client) (listEpochIDs func() []uint64) {
	network := c.router.network
	network.needsEpochIDs.Store(true)
	return func() (epochIDs []uint64) {
		for epochID := range network.epochIDs.Range {
			epochIDs = append(epochIDs, epochID.(uint64))
		}
		return epochIDs
	}
}

// knownCluster is what a client shares with those that OpenSibling derives from it.
type knownCluster struct {
	clusterID atomic.Uint64
	// lastCache is nil, or the last cache with servers that one of them has published.
	lastCache atomic.Pointer[locationCache]
}

func (extensions) OpenSibling(c *Client, config Config) (*Client, error) {
	return openClient(config, c.router.network.knownCluster)
}

func (n *clusterNetwork) GetClusterID() uint64 { return n.clusterID.Load() }

// GetExpectedNode accepts any server, because an address may be that of a load balancer.
func (n *clusterNetwork) GetExpectedNode(string) rpc.ExpectedNode {
	return rpc.ExpectedNode{RefusesStartingNode: n.needsEpochIDs.Load()}
}

func (n *clusterNetwork) ObserveNode(node rpc.Node, maxAge time.Duration) {
	if node.EpochID != 0 {
		n.epochIDs.Store(node.EpochID, nil)
	}
	if node.ClusterID != 0 && n.adoptCluster(node.ClusterID) == nil && node.ClusterMicroseconds != 0 {
		n.requestIDs.correctTime(node.ClusterMicroseconds, maxAge)
	}
}

// adoptCluster fails if the client belongs to another cluster than clusterID.
func (n *clusterNetwork) adoptCluster(clusterID uint64) error {
	n.clusterID.CompareAndSwap(0, clusterID)
	return clientrpc.CheckClusterID(n.clusterID.Load(), clusterID)
}

// selectCause returns the error to report for two consecutive attempts. The refusal of
// another cluster explains more than a later attempt without a reply.
func selectCause(previous, latest error) error {
	if errors.Is(previous, rpc.ErrWrongNode) && rpc.GetFailure(latest) != rpc.FailureNone {
		return previous
	}
	return latest
}

// disconnectFromOtherServer follows a redirect. If the server's address has led to another
// server, that one would redirect to it for ever.
func (s *cachedServer) disconnectFromOtherServer() {
	if node := s.connection.GetNode(); node != nil && node.Name != s.name {
		s.connection.Disconnect()
	}
}
