package client

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// requireRecovery repeats call with timeout and then pause, until it succeeds within limit.
func requireRecovery(t *testing.T, timeout, pause, limit time.Duration, call func(context.Context) error) {
	t.Helper()
	for start := time.Now(); ; time.Sleep(pause) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		err := call(ctx)
		cancel()
		require.Less(t, time.Since(start), limit, "timeout=%v: %v", timeout, err)
		if err == nil {
			return
		}
	}
}

func newGetCall(table *Table) func(context.Context) error {
	return func(ctx context.Context) error {
		_, err := table.Get(ctx, []byte("a"), nil)
		return err
	}
}

func newListCall(table *Table) func(context.Context) error {
	return func(ctx context.Context) error {
		_, err := table.client.ListTables(ctx)
		return err
	}
}

func (c *fakeCluster) openTableWithSeed(network Network, seed string) *Table {
	client, err := Open(Config{Network: network, Seeds: []string{seed}})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, client.Close()) })
	return client.Table(testTableName)
}

func TestSilentConnectionIsReplacedWhateverTheTimeout(t *testing.T) {
	for _, timeout := range []time.Duration{10 * time.Millisecond, 4 * time.Second, time.Minute} {
		for _, isLoaded := range []bool{false, true} {
			runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, _ *Table) {
				network := &discardingNetwork{Network: cluster.fabric.GetHost("client")}
				table := cluster.openTableWithSeed(network, "server-1:1")
				require.NoError(t, newListCall(table)(t.Context()))
				if isLoaded {
					requireValue(t, table, "a", "")
				}
				network.generation.Add(1)
				requireRecovery(t, timeout, 2*time.Second, 20*time.Second, newGetCall(table))
			})
		}
	}
}

// ownerDiscardingNetwork is a discardingNetwork for the connections to the first server.
type ownerDiscardingNetwork struct{ *discardingNetwork }

func (n ownerDiscardingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if address == getHostName(1)+":1" {
		return n.discardingNetwork.Dial(ctx, address)
	}
	return n.Network.Dial(ctx, address)
}

func TestNewRouteContinuesTheSilenceOfItsConnection(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		network := &discardingNetwork{Network: cluster.fabric.GetHost("client")}
		table := cluster.openTable("client", Config{Network: ownerDiscardingNetwork{network}})
		for range 2 {
			requireValue(t, table, "a", "")
			network.generation.Add(1)
		}
		time.AfterFunc(10*time.Second, func() { cluster.assignRange("", "m", 1, pb.RouteCause_ROUTE_CAUSE_SPLIT) })
		requireRecovery(t, time.Minute, 0, 25*time.Second, newGetCall(table))
	})
}

func TestCallerWithShortTimeoutsNoticesAMove(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		requireValue(t, table, "a", "")
		cluster.fabric.Isolate(getHostName(1))
		cluster.assignRange("", "", 2, pb.RouteCause_ROUTE_CAUSE_MOVE)
		requireRecovery(t, time.Second, time.Second, 15*time.Second, newGetCall(table))
	})
}

func TestStaleAddressesDoNotHideTheSeed(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		const staleCount = 40
		for serverID := uint64(testServerCount + 1); serverID <= staleCount; serverID++ {
			cluster.publishServer(serverID, true)
		}
		cluster.startServer(staleCount + 1)
		cluster.publishServer(staleCount+1, false) // It ranks last, as a load balancer does.
		var tables [2]*Table
		for index := range tables {
			tables[index] = cluster.openTableWithSeed(cluster.fabric.GetHost("client"), getHostName(staleCount+1)+":1")
			requireValue(t, tables[index], "a", "")
		}
		for serverID := uint64(1); serverID <= staleCount; serverID++ {
			cluster.fabric.Block("client", getHostName(serverID))
		}
		cluster.publishServer(staleCount+1, true)
		cluster.assignRange("", "", staleCount+1, pb.RouteCause_ROUTE_CAUSE_MOVE)
		requireRecovery(t, 500*time.Millisecond, 5*time.Second, 7*time.Second, newListCall(tables[0]))
		requireRecovery(t, 500*time.Millisecond, 5*time.Second, 20*time.Second, newGetCall(tables[1]))
	})
}

func TestStaleRouteIsReplacedWhileEveryServerRefusesProbes(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		requireValue(t, table, "a", "")
		cluster.fabric.CrashHost(getHostName(1))
		cluster.recoverServer(1)
		cluster.cutOffServers = map[uint64]bool{2: true, 3: true, 4: true}
		for serverID := range cluster.cutOffServers {
			cluster.restartServer(serverID)
		}
		requireRecovery(t, time.Minute, 0, 10*time.Second, newGetCall(table))
	})
}

// slowNetwork writes 512 KiB per second.
type slowNetwork struct{ Network }

type slowConn struct{ net.Conn }

func (n slowNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	return slowConn{conn}, err
}

func (c slowConn) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * time.Second / (512 << 10))
	return c.Conn.Write(data)
}

func TestLargeWriteOnASlowLinkCompletesBesideGets(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		table := cluster.openTable("client", Config{Network: slowNetwork{cluster.fabric.GetHost("client")}})
		requireValue(t, table, "a", "")
		getErrors := make(chan error, 20)
		for index := range cap(getErrors) {
			time.AfterFunc(time.Duration(index+1)*time.Second, func() { table.StartGet(t.Context(), []byte("a"), nil, func(_ Row, err error) { getErrors <- err }) })
		}
		start := time.Now()
		_, err := table.Mutate(t.Context(), newSet("large", strings.Repeat("v", 12<<20)))
		require.NoError(t, err)
		require.Less(t, time.Since(start), 25*time.Second)
		for range cap(getErrors) {
			require.NoError(t, <-getErrors)
		}
	})
}
