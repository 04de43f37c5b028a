package client

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// openPollingTables returns clients with standing polls, each on a random server.
func openPollingTables(t *testing.T, cluster *fakeCluster, clientCount int) []*Table {
	cluster.putRows("b")
	tables := make([]*Table, clientCount)
	for index := range tables {
		tables[index] = cluster.openTable("client", Config{})
	}
	time.Sleep(2 * firstPollDelay)
	for _, table := range tables {
		requireValue(t, table, "b", "b")
	}
	time.Sleep(time.Second)
	return tables
}

func TestRequestAfterTheFailoverOfASilentServerDoesNotWait(t *testing.T) {
	runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		tables := openPollingTables(t, cluster, 40)
		cluster.fabric.Isolate("server-2")
		cluster.recoverServer(2)
		for _, table := range tables {
			expectedLatency, expectedPollCount := 5*time.Millisecond, 1
			if table.client.router.poller.connection.Load() != nil { // The silent server holds its poll.
				expectedLatency, expectedPollCount = 3*pollServerTimeout, 2
			}
			start := time.Now()
			requireValue(t, table, "b", "b")
			require.Less(t, time.Since(start), expectedLatency)
			require.LessOrEqual(t, int(table.client.GetCounters().CatalogRequestCount), 2+expectedPollCount, "the load and the first poll precede the fault")
		}
	})
}

func TestFailoverReroutesARequestBeforeItsSilenceTimeout(t *testing.T) {
	runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		tables := openPollingTables(t, cluster, 10)
		cluster.fabric.Isolate("server-2")
		var group sync.WaitGroup
		for _, table := range tables {
			group.Go(func() {
				time.Sleep(1490 * time.Millisecond) // The route is published at 1500 ms.
				start := time.Now()
				getConcurrently(t, table, []string{"b"})
				assert.Less(t, time.Since(start), 3*pollServerTimeout)
			})
		}
		cluster.recoverServer(2)
		group.Wait()
	})
}

func TestStandingPollIsRenewedOnlyWhileTheClientIsActive(t *testing.T) {
	runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		table := openPollingTables(t, cluster, 1)[0]
		for start := time.Now(); time.Since(start) < 5*catalog.StandingPollDuration/2; time.Sleep(time.Second) {
			requireValue(t, table, "b", "b")
		}
		time.Sleep(time.Hour)
		require.EqualValues(t, 1+3, table.client.GetCounters().CatalogRequestCount)
	})
}

func TestClientThatIsCutFromALiveServerLearnsOfAMove(t *testing.T) {
	runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		table := openPollingTables(t, cluster, 1)[0]
		cluster.fabric.Isolate("server-2")
		cluster.assignRange("b", "", 3, pb.RouteCause_ROUTE_CAUSE_MOVE)
		start := time.Now()
		requireValue(t, table, "b", "b")
		require.Less(t, time.Since(start), 2*catalog.PollDuration+time.Second)
	})
}

func TestPollReportsAddedAndRemovedServers(t *testing.T) {
	runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		table := openPollingTables(t, cluster, 1)[0]
		cluster.startServer(9)
		time.Sleep(catalog.StandingPollDuration)
		require.Len(t, table.client.router.cache.Load().servers, testServerCount+1)

		requireValue(t, table, "b", "b")
		cluster.publishDelta(&pb.CatalogDelta{RemovedServerIds: []uint64{4}})
		time.Sleep(time.Second)
		require.Len(t, table.client.router.cache.Load().servers, testServerCount)
	})
}
