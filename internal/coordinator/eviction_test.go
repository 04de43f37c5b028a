package coordinator_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

// countRoutesOf needs no report, so a slow server does not delay it.
func (f *fixture) countRoutesOf(name string) (routeCount int) {
	snapshot := f.getCoordinator().GetCatalog()
	for _, server := range snapshot.ListServers() {
		if server.Name == name {
			routeCount += len(snapshot.ListRoutesOf(server.Incarnation, 0))
		}
	}
	return routeCount
}

func TestEvictedServerGetsItsRegionsBack(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 6}, 6*40, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		owners := f.listOwners()
		removeLatency, startTime := f.injectLatency(latencyFaults["throttle"], "server-2"), time.Now()
		f.waitUntil("its regions have moved", func() bool { return f.countRoutesOf("server-2") == 0 })
		require.Less(t, time.Since(startTime), 5*time.Second)
		removeLatency()
		f.requireRows()
		for name, regionCount := range f.countRegionsByServer() {
			require.LessOrEqual(t, regionCount, 60, name)
		}
		f.writeRows("evicted")
		f.waitUntil("its regions are back", func() bool { return f.countRoutesOf("server-2") == 40 })
		require.Equal(t, owners, f.listOwners())
		require.EqualValues(t, 1, f.getLeaderCounters().FenceCount.Load())
		f.requireRows()
	})
}

func TestSlowServerIsNotFencedWhileEveryOtherServerIsDrained(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 6}, 12, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		for _, name := range []string{"server-1", "server-3", "server-4", "server-5", "server-6"} {
			require.NoError(t, f.client.DrainServer(t.Context(), name))
		}
		f.waitUntil("it has every region", func() bool { return f.countRoutesOf("server-2") == 12 })
		defer f.injectLatency(latencyFaults["throttle"], "server-2")()
		f.waitUntil("it is slow", func() bool { return slices.Equal(f.listSlowServers(), []string{"server-2"}) })
		time.Sleep(30 * time.Second) // An eviction first awaits the standbys for up to 15 s.
		require.Zero(t, f.getLeaderCounters().FenceCount.Load())
		f.requireRows()
	})
}

// See journal/bug-H961-failure-after-an-eviction.md.
func TestFailureOfAnEvictedServerIsReportedAtOnce(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 6}, 12, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		key := formatKey(slices.Index(f.listOwners(), "server-2") * keysPerRegion)
		var tables []*client.Table
		for range 12 {
			tables = append(tables, f.OpenClient().Table(tableName))
		}
		getRows := func() error {
			_, errs := syncutil.CallEach(tables, syncutil.Unlimited, func(table *client.Table) (client.Row, error) { return table.Get(t.Context(), key, nil) })
			return errors.Join(errs...)
		}
		for range 8 { // Each client then has a standing poll.
			require.NoError(t, getRows())
			time.Sleep(time.Second)
		}
		removeLatency := f.injectLatency(latencyFaults["throttle"], "server-2")
		f.waitUntil("its regions have moved", func() bool { return f.countRoutesOf("server-2") == 0 })
		removeLatency()
		f.KillServer("server-2")
		result := make(chan error, 1)
		go func() { result <- getRows() }()
		f.waitUntilFenced("server-2")
		fenceTime := time.Now()
		require.NoError(t, <-result)
		require.Less(t, time.Since(fenceTime), 20*time.Millisecond)
	})
}

func TestEvictionWaitsForNoFlushOfTheSlowServer(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 6}, 12, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		f.Disks["server-2"].SetFault(func(operation memfs.Operation, path string) error {
			if operation == memfs.OperationSync && strings.Contains(path, "/files") {
				clock.Sleep(t.Context(), 10*time.Second)
			}
			return nil
		})
		defer f.Disks["server-2"].SetFault(nil)
		defer f.injectLatency(latencyFaults["delay and loss"], "server-2")()
		startTime := time.Now()
		f.waitUntil("its regions are reassigned", func() bool { return f.getLeaderCounters().RecoveredRegionCount.Load() == 2 })
		require.Less(t, time.Since(startTime), 5*time.Second)
		f.requireRows()
	})
}

func TestServerThatWasSilentShowsItsSpeedBeforeItsRegionsReturn(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 6}, 12, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		owners := f.listOwners()
		f.Fabric.Isolate("server-2")
		f.waitUntil("its regions are reassigned", func() bool { return f.countRoutesOf("server-2") == 0 })
		f.Fabric.Heal()
		removeLatency := f.injectLatency(latencyFaults["throttle"], "server-2")
		time.Sleep(30 * time.Second)
		require.Zero(t, f.getLeaderCounters().MoveCount.Load())
		removeLatency()
		require.Less(t, f.waitForOwners(owners), 6*time.Second)
		require.EqualValues(t, 1, f.getLeaderCounters().FenceCount.Load())
		f.requireRows()
	})
}

func TestSlowServerThatWasSilentIsEvictedOnceItHasRegions(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 6}, 60, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		f.Fabric.Isolate("server-2")
		f.waitUntil("its regions are reassigned", func() bool { return f.countRoutesOf("server-2") == 0 })
		f.Fabric.Heal()
		defer f.injectLatency(latencyFaults["throttle"], "server-2")()
		time.Sleep(5 * time.Second)
		f.KillServer("server-3")
		f.waitUntil("it has regions", func() bool { return f.countRoutesOf("server-2") > 0 })
		startTime := time.Now()
		f.waitUntil("it is evicted", func() bool { return f.countRoutesOf("server-2") == 0 })
		require.Less(t, time.Since(startTime), 5*time.Second)
		f.requireRows()
	})
}
