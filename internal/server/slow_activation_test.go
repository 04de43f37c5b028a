package server_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// See journal/bug-H2930-slow-voter-delays-many-regions.md.
func TestSuccessorKeepsItsLoadedRegionUntilASlowActivation(t *testing.T) {
	var isActivating, hasReadManifest atomic.Bool
	interceptor := func(ctx context.Context, txn *metastore.Txn, commit commitFunc) (*metastore.TxnResult, error) {
		if findFinalLogKey(txn) != "" && !isActivating.Swap(true) {
			clock.Sleep(ctx, 12*time.Second)
		}
		if isActivating.Load() && slices.ContainsFunc(txn.Reads, func(key string) bool { return strings.HasPrefix(key, "manifest/") }) {
			hasReadManifest.Store(true)
		}
		return commit()
	}
	runCluster(t, memcluster.Options{Interceptor: interceptor}, func(t *testing.T, f *fixture) {
		f.failWithRecords((*fixture).KillServer)
		require.True(t, isActivating.Load())
		require.False(t, hasReadManifest.Load(), "the successor loaded the region again")
	})
}
