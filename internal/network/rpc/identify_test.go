package rpc

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/testing/memnet"
)

type expectingNetwork struct {
	transport.Network
	clusterID atomic.Uint64
	expected  ExpectedNode
}

func (n *expectingNetwork) GetClusterID() uint64                { return n.clusterID.Load() }
func (n *expectingNetwork) GetExpectedNode(string) ExpectedNode { return n.expected }

// identifiedPair is a client that dials "node:1", and the server there.
type identifiedPair struct {
	client                         *Client
	server                         *Server
	network                        *expectingNetwork
	serverClusterID, executedCount atomic.Uint64
}

func startIdentifiedPair(t *testing.T, expected ExpectedNode, actual Node) *identifiedPair {
	fabric, server := memnet.New(1), NewServer(slog.New(slog.DiscardHandler))
	t.Cleanup(server.Close)
	pair := &identifiedPair{server: server, network: &expectingNetwork{Network: fabric.GetHost("caller"), expected: expected}}
	server.SetNodeSource(func() Node {
		return Node{ClusterID: pair.serverClusterID.Load(), Kind: actual.Kind, Address: actual.Address}
	})
	server.Handle(MethodProbe, func(call *Call) {
		pair.executedCount.Add(1)
		call.Reply(nil)
	})
	listener := openListener(t, fabric.GetHost("node"), "node:1")
	server.Serve(listener)
	pair.client = newTestClient(t, pair.network, listener)
	return pair
}

func (p *identifiedPair) requireCall(t *testing.T, isAccepted bool) {
	previousCount := p.executedCount.Load()
	err := callWithTimeout(t, p.client, MethodProbe)
	if isAccepted {
		require.NoError(t, err)
		return
	}
	require.ErrorIs(t, err, ErrWrongNode)
	require.Equal(t, FailureHandshake, GetFailure(err))
	synctest.Wait()
	require.Equal(t, previousCount, p.executedCount.Load())
}

func TestOnlyTheExpectedNodeExecutesRequests(t *testing.T) {
	coordinator := ExpectedNode{Kind: KindCoordinator, CoordinatorAddresses: []string{"node:1", "other:1"}}
	for _, test := range []struct {
		expected   ExpectedNode
		actual     Node
		isAccepted bool
	}{
		{ExpectedNode{}, Node{Kind: KindServer, Address: "other:1"}, true},
		{ExpectedNode{Kind: KindServer}, Node{Kind: KindServer, Address: "node:1"}, true},
		{ExpectedNode{Kind: KindServer}, Node{Kind: KindServer, Address: "other:1"}, false},
		{coordinator, Node{Kind: KindCoordinator, Address: "node:1"}, true},
		{coordinator, Node{Kind: KindCoordinator, Address: "alias:1"}, true},
		{coordinator, Node{Kind: KindCoordinator, Address: "other:1"}, false},
		{coordinator, Node{Kind: KindServer, Address: "alias:1"}, false},
	} {
		synctest.Test(t, func(t *testing.T) { startIdentifiedPair(t, test.expected, test.actual).requireCall(t, test.isAccepted) })
	}
}

func TestConnectionEndsOnceBothSidesKnowThatTheirClustersDiffer(t *testing.T) {
	for _, isCallerFirst := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			pair := startIdentifiedPair(t, ExpectedNode{}, Node{})
			first, second := &pair.serverClusterID, &pair.network.clusterID
			if isCallerFirst {
				first, second = second, first
			}
			pair.requireCall(t, true)
			first.Store(1)
			pair.requireCall(t, true)
			second.Store(2)
			pair.requireCall(t, false)
			requireFailure(t, callWithTimeout(t, pair.client, MethodProbe), FailureHandshake, false)
		})
	}
}

func TestCallerThatRefusesAStartingNodeConnectsAfterItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := startIdentifiedPair(t, ExpectedNode{RefusesStartingNode: true}, Node{})
		pair.server.SetStarting(true)
		pair.requireCall(t, false)
		pair.server.SetStarting(false)
		time.Sleep(time.Minute)
		pair.requireCall(t, true)
	})
}
