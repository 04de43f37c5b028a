package coordinator_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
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

func (f *fixture) listIncarnations() (incarnations []uint64) {
	for _, server := range f.getCoordinator().GetCatalog().ListServers() {
		incarnations = append(incarnations, server.Incarnation)
	}
	return incarnations
}

func TestEvictedServerKeepsItsIncarnationAndGetsItsRegionsBack(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 6}, 6*40, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		incarnations, owners := f.listIncarnations(), f.listOwners()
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
		require.Equal(t, incarnations, f.listIncarnations())
		f.requireRows()
	})
}

func TestEvictionWithoutProgressBecomesAFence(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 6}, 12, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		var delayedCount atomic.Int64
		f.Disks["server-2"].SetFault(func(operation memfs.Operation, path string) error {
			if operation == memfs.OperationSync && strings.Contains(path, "/files") {
				delayedCount.Add(1)
				clock.Sleep(t.Context(), 10*time.Second)
			}
			return nil
		})
		defer f.Disks["server-2"].SetFault(nil)
		defer f.injectLatency(latencyFaults["delay and loss"], "server-2")()
		startTime := time.Now()
		f.waitUntil("its regions are reassigned", func() bool { return f.getLeaderCounters().RecoveredRegionCount.Load() == 2 })
		require.Less(t, time.Since(startTime), 5*time.Second)
		require.Positive(t, delayedCount.Load(), "no handover was attempted")
		f.requireRows()
	})
}
