package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func hasDeferredRoutes(table *Table) bool {
	return table.client.router.cache.Load().tables[table.name].locations.HasDeferred()
}

func failServer(cluster *fakeCluster, serverID, successorID uint64) {
	cluster.fabric.Isolate(getHostName(serverID))
	cluster.publishServer(serverID, false)
	cluster.assignRange("b", "", successorID, pb.RouteCause_ROUTE_CAUSE_FAILURE)
}

func TestRoutesOfAFailoverServeAtOnceAndAreMergedLater(t *testing.T) {
	runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		tables := openPollingTables(t, cluster, 4)
		failServer(cluster, 2, 3)
		time.Sleep(minRenewalDelay / 5)
		for _, table := range tables {
			require.True(t, hasDeferredRoutes(table))
			startTime := time.Now()
			requireValue(t, table, "b", "b")
			require.Less(t, time.Since(startTime), 5*time.Millisecond)
		}
		time.Sleep(maxRenewalDelay)
		for _, table := range tables {
			require.False(t, hasDeferredRoutes(table))
		}
	})
}

func TestStallBeforeTheEndOfAnAnsweredPollStartsTheNext(t *testing.T) {
	runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		tables := openPollingTables(t, cluster, 20)
		failServer(cluster, 2, 3)
		time.Sleep(minRenewalDelay / 5)
		failServer(cluster, 3, 4)
		startTime, results := time.Now(), make(chan error, len(tables))
		for _, table := range tables {
			table.StartGet(t.Context(), []byte("b"), nil, func(_ Row, err error) { results <- err })
		}
		for range tables {
			require.NoError(t, <-results)
		}
		require.Less(t, time.Since(startTime), 6*minStallTimeout)
	})
}
