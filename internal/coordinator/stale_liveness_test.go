package coordinator_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// A route to a dead incarnation adds its log to the manifest, whose disks may never return.
func TestNoRegionIsAssignedToThePredecessorOfAStartingProcess(t *testing.T) {
	var unfencedIncarnation atomic.Uint64
	delayFence := func(_ context.Context, txn *metastore.Txn, next func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
		if slices.Contains(txn.Deletes, metastore.FormatKey("live/", unfencedIncarnation.Load())) {
			time.Sleep(2 * time.Second)
		}
		return next()
	}
	runCluster(t, memcluster.Options{ServerCount: 5, Interceptor: delayFence}, 60, func(t *testing.T, f *fixture) {
		f.pauseBalancer()
		for _, server := range f.getCoordinator().GetCatalog().ListServers() {
			if server.Name == "server-2" {
				unfencedIncarnation.Store(server.Incarnation)
			}
		}
		expectedCount := f.countRegionsByServer()["server-2"]
		f.KillServer("server-2")
		f.SpawnServer("server-2")
		time.Sleep(10 * time.Millisecond)
		f.ReportDeath("server-1")
		f.KillServer("server-1")
		time.Sleep(1500 * time.Millisecond)
		regionCounts := f.countRegionsByServer()
		require.Zero(t, regionCounts["server-1"])
		require.Equal(t, expectedCount, regionCounts["server-2"])
		require.NoError(t, f.AwaitServer("server-2"))
	})
}

func TestDeclarationRightAfterACrashNeedsNoAcceptedLoss(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 4}, 4, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		f.KillServer("server-1")
		consequence, err := f.client.DeclareGone(t.Context(), client.Declaration{Names: []string{"server-1"}})
		require.NoError(t, err)
		require.Contains(t, consequence, "Nothing is lost")
	})
}
