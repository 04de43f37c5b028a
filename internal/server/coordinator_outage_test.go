package server_test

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

func TestOutageDuringTheCommitOfAnIngestionPausesOnlyWrites(t *testing.T) {
	var isArmed, isDown atomic.Bool
	isManifest := func(entry *metastore.Entry) bool { return strings.HasPrefix(entry.Key, "manifest/") }
	interceptTxn := func(ctx context.Context, txn *metastore.Txn, commit func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
		if slices.ContainsFunc(txn.Puts, isManifest) && isArmed.Swap(false) {
			isDown.Store(true)
		}
		if isDown.Load() {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return commit()
	}
	runCluster(t, memcluster.Options{Interceptor: interceptTxn}, func(t *testing.T, f *fixture) {
		f.mutateRow(newPut("a", "before"))
		require.NoError(t, f.table.Flush(t.Context()))
		isArmed.Store(true)
		ingestionErr := make(chan error, 1)
		go func() { ingestionErr <- f.table.Ingest(t.Context(), newRun(newPut("b", "ingested"))) }()
		time.Sleep(time.Second)
		require.True(t, isDown.Load())
		require.Len(t, f.scanTable(), 1)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := f.table.Mutate(ctx, newPut("a", "during"))
		require.Error(t, err)

		isDown.Store(false)
		require.NoError(t, <-ingestionErr)
		f.mutateRow(newPut("c", "after"))
		require.Len(t, f.scanTable(), 3)
	})
}

// TestLeaderThatRefusesConnectionsHandsOver in package etcd covers the handover itself.
func TestSplitCompletesAfterTheHandoverOfARefusingLeader(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.putRows(10, "value")
		f.SetLeader("coordinator-1")
		f.SetRefusing("coordinator-1", true)
		time.AfterFunc(10*time.Second, func() { f.SetLeader("coordinator-2") })
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		err := f.table.SplitRegion(ctx, []byte("row005"))
		require.Len(t, f.scanTable(), 10)
		f.SetRefusing("coordinator-1", false)
		require.NoError(t, f.table.SplitRegion(t.Context(), []byte("row007")))
		require.NoError(t, err)
	})
}
