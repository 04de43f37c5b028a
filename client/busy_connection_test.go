package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

func TestSlowCallOnABusyConnectionIsNotSentAgain(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		cluster.interceptOnce(rpc.MethodGet, func(_ uint64, serve func() ([]byte, error)) ([]byte, error) {
			time.Sleep(3 * firstReplyTimeout)
			return serve()
		})
		slowResult := make(chan error, 1)
		table.StartGet(t.Context(), []byte("slow"), nil, func(_ Row, err error) { slowResult <- err })
		for range 20 {
			time.Sleep(firstReplyTimeout / 5)
			_, err := table.Get(t.Context(), []byte("fast"), nil)
			require.NoError(t, err)
		}
		require.NoError(t, <-slowResult)
		require.Zero(t, table.client.GetCounters().RetryCount)
	})
}

// delayedNetwork delays each write, as a server with a backlog does, but no dial.
type delayedNetwork struct {
	Network
	delay atomic.Int64
}

type delayedConn struct {
	net.Conn
	delay *atomic.Int64
}

func (n *delayedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	return delayedConn{conn, &n.delay}, err
}

func (c delayedConn) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(c.delay.Load()))
	return c.Conn.Write(data)
}

func TestServerWithALongBacklogIsNotRedialedByEveryRequest(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		network := &delayedNetwork{Network: cluster.fabric.GetHost("client")}
		table := cluster.openTable("client", Config{Network: network})
		requireValue(t, table, "a", "")
		network.delay.Store(int64(firstReplyTimeout * 8 / 5))
		defer func() { time.Sleep(2 * time.Duration(network.delay.Swap(0))) }()
		results := make(chan error, 60)
		for range cap(results) {
			table.StartGet(t.Context(), []byte("a"), nil, func(_ Row, err error) { results <- err })
			time.Sleep(time.Second)
		}
		for range cap(results) {
			require.NoError(t, <-results)
		}
	})
}

// discardingNetwork discards the writes of the connections that were dialed before the last
// increment of generation, as a proxy does that has lost their other half.
type discardingNetwork struct {
	Network
	generation atomic.Int64
}

type discardingConn struct {
	net.Conn
	network    *discardingNetwork
	generation int64
}

func (n *discardingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	return discardingConn{conn, n, n.generation.Load()}, err
}

func (c discardingConn) Write(data []byte) (int, error) {
	if c.generation != c.network.generation.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestSilentConnectionIsReplacedAfterItsRequestsHaveExpired(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		network := &discardingNetwork{Network: cluster.fabric.GetHost("client")}
		table := cluster.openTable("client", Config{Network: network})
		requireValue(t, table, "a", "")
		network.generation.Add(1)
		for range 40 {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			_, err := table.Get(ctx, []byte("a"), nil)
			cancel()
			require.Error(t, err)
		}
		requireValue(t, table, "a", "")
	})
}
