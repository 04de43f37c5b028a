package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestSlowServerNeitherLosesNorReceivesCopies(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 6}, 36, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		expectedOwners, expectedSets := f.listOwners(), f.listReplicaSets()
		removeLatency := f.injectLatency(latencyFaults["throttle"], "server-2")
		f.waitUntil("its regions have moved", func() bool { return f.countRoutesOf("server-2") == 0 })
		f.writeRows("while it is slow")
		require.NoError(t, f.table.Flush(t.Context()))
		time.Sleep(5 * time.Second)

		// Neither the moves of another server's regions nor the end of repair's grace period may replace it.
		require.NoError(t, f.StopServer("server-3"))
		f.StartServer("server-3")
		time.Sleep(50 * time.Second)
		require.Equal(t, []string{"server-2"}, f.listSlowServers())
		require.Equal(t, 6, f.countRoutesOf("server-3"))
		require.Equal(t, expectedSets, f.listReplicaSets())
		require.Zero(t, f.sumServerCounters("regiondb_file_copied_bytes_total"))
		require.Zero(t, f.getStatus().UnderReplicatedCount)

		removeLatency()
		f.waitForOwners(expectedOwners)
		f.requireRows()
	})
}

func TestRegionWithTwoSlowHoldersGetsASuccessorAfterTheGracePeriod(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 8}, 8, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		holders := f.listFileHolders(f.listRegions()[0])
		for _, name := range holders[:2] {
			defer f.injectLatency(latencyFaults["throttle"], name)()
			f.waitUntil("its regions have moved", func() bool { return f.countRoutesOf(name) == 0 })
		}
		time.Sleep(5 * time.Second)
		require.ElementsMatch(t, holders, f.listFileHolders(f.listRegions()[0]))

		time.Sleep(40 * time.Second) // The grace period of repair, and one interval of its inventories.
		require.ElementsMatch(t, holders[:2], f.listSlowServers())
		isHealthy := func(name string) bool { return !slices.Contains(holders[:2], name) }
		require.Len(t, slices.DeleteFunc(f.listFileHolders(f.listRegions()[0]), isHealthy), 1, "slow holders after the repair")
		require.NoError(t, f.client.CheckStop(t.Context(), holders[2]))
		evictedCount := f.getLeaderCounters().RecoveredRegionCount.Load()
		require.NoError(t, f.StopServer(holders[2]))
		f.requireRows()
		require.Equal(t, evictedCount, f.getLeaderCounters().RecoveredRegionCount.Load(), "the stop has left regions to a recovery")
	})
}

func TestStopDoesNotWaitForTheCopiesOfAnEvictedServer(t *testing.T) {
	const regionCount, writtenCount = 6 * 30, 6 * 10
	runCluster(t, memcluster.Options{ServerCount: 6}, regionCount, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		require.NoError(t, f.table.Flush(t.Context()))
		owners := f.listOwners()
		removeLatency := f.injectLatency(latencyFaults["throttle"], "server-2")
		f.waitUntil("its regions have moved", func() bool { return f.countRoutesOf("server-2") == 0 })
		// The first regions get a file that it lacks.
		for index := range writtenCount {
			_, err := f.table.Mutate(t.Context(), client.NewMutation(formatKey(index*keysPerRegion)).Set(family, "missed", []byte("value")))
			require.NoError(t, err)
		}
		require.NoError(t, f.table.Flush(t.Context()))
		defer f.stallUploads("server-2")()
		removeLatency()
		f.waitUntil("it is healthy", func() bool { return len(f.listSlowServers()) == 0 })
		time.Sleep(3 * time.Second)

		unchangedCount := len(slices.DeleteFunc(owners[writtenCount:], func(name string) bool { return name != "server-2" }))
		require.Equal(t, unchangedCount, f.countRoutesOf("server-2"), "the regions without a missed file return first")
		require.NoError(t, f.client.CheckStop(t.Context(), "server-1"))
	})
}
