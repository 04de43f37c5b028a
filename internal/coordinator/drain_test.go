package coordinator_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestRestartedRemovalWaitsForNewCopies(t *testing.T) {
	var isBlocked atomic.Bool
	var unblocked chan struct{} // Simulated time advances only if it is made inside the bubble.
	blockFence := func(_ context.Context, txn *metastore.Txn, next func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
		if slices.ContainsFunc(txn.Deletes, func(key string) bool { return strings.HasPrefix(key, "live/") }) {
			isBlocked.Store(true)
			<-unblocked
		}
		return next()
	}
	runCluster(t, memcluster.Options{ServerCount: 4, Interceptor: blockFence}, 4, func(t *testing.T, f *fixture) {
		unblocked = make(chan struct{})
		result := make(chan error, 1)
		removeServer := func() { result <- f.client.RemoveServer(t.Context(), "server-1") }
		go removeServer()
		f.waitUntil("the removal is at its last transaction", isBlocked.Load)
		require.NoError(t, f.client.UndrainServer(t.Context(), "server-1"))
		require.ErrorContains(t, <-result, "another request")
		require.NoError(t, f.table.MoveRegion(t.Context(), formatKey(0), "server-1"))
		f.writeFilesAndLog()
		require.Contains(t, f.listFileHolders(f.listRegions()[0]), "server-1")

		go removeServer()
		time.Sleep(5 * time.Millisecond)
		close(unblocked)
		require.NoError(t, <-result)
		for _, region := range f.listRegions() {
			require.ElementsMatch(t, []string{"server-2", "server-3", "server-4"}, f.listFileHolders(region))
		}
		f.requireRows()
	})
}
