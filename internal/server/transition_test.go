package server_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestOwnerAnswersNothingWhileItsHandoverHasAnUnknownOutcome(t *testing.T) {
	var losesReplies atomic.Bool
	interceptor := func(_ context.Context, txn *metastore.Txn, commit func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
		result, err := commit()
		if losesReplies.Load() && slices.ContainsFunc(txn.Puts, func(put *metastore.Entry) bool { return strings.HasPrefix(put.Key, "route/") }) {
			return nil, errors.New("lost reply")
		}
		return result, err
	}
	runCluster(t, memcluster.Options{Interceptor: interceptor}, func(t *testing.T, f *fixture) {
		f.mutateRow(newPut("r", "old"))
		owner, moveErr := f.findOwner("r"), make(chan error)
		losesReplies.Store(true)
		go func() { moveErr <- f.table.MoveRegion(t.Context(), []byte("r"), "") }()
		f.waitUntil("the handover commits", func() bool { return f.findOwner("r") != owner })
		f.mutateRow(newPut("r", "new"))

		require.NoError(t, f.Servers[owner].CheckHealth(), "the lease alone would admit the read")
		err := f.callMethod(f.connectToServer(owner), rpc.MethodGet, encodeGet(f.newTarget("r")))
		require.Contains(t, []rpc.Code{rpc.CodeUnavailable, rpc.CodeWrongServer}, rpc.GetCode(err))
		losesReplies.Store(false)
		require.NoError(t, <-moveErr)
		require.Equal(t, "new", f.getValue("r"))
	})
}

func TestRangeDeletionHidesRowsFromGetsThroughEveryTransition(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		ctx, rows := t.Context(), f.putRows(40, "old")
		require.NoError(t, f.table.Flush(ctx))
		require.NoError(t, f.table.DeleteRange(ctx, client.Range{Start: []byte("row010"), End: []byte("row030")}))
		f.mutateRow(newPut("row020", "new"))
		expectedRows := slices.Concat(rows[:10], []string{"row020=new"}, rows[30:])
		for _, transition := range []func() error{
			func() error { return f.table.Flush(ctx) }, // The new file's filter has only row020.
			func() error { return f.table.SplitRegion(ctx, []byte("row015")) },
			func() error { return f.table.CompactRegion(ctx, []byte("row000")) },
			func() error { return f.table.MergeRegion(ctx, []byte("row000")) },
			func() error { f.KillServer(f.findOwner("row000")); return nil },
			func() error { return f.table.Compact(ctx) },
		} {
			require.NoError(t, transition())
			var foundRows []string
			for _, written := range rows {
				key, _, _ := strings.Cut(written, "=")
				if value := f.getValue(key); value != "" {
					foundRows = append(foundRows, key+"="+value)
				}
			}
			require.Equal(t, expectedRows, foundRows)
			require.Equal(t, expectedRows, f.scanTable())
		}
	})
}

func TestOwnerOnAnEmptyDiskReusesNoFileID(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		ctx, owner := t.Context(), f.findOwner("row000")
		f.putRows(1, "first")
		require.NoError(t, f.table.Flush(ctx))
		f.KillServer(owner)
		delete(f.Disks, owner)
		f.StartServer(owner)
		require.Equal(t, []string{"row000=first"}, f.scanTable())
		// Recovery may choose its target before the restarted server has registered.
		if f.findOwner("row000") != owner {
			require.NoError(t, f.table.MoveRegion(ctx, []byte("row000"), owner))
		}
		f.mutateRow(newPut("z", "second"))
		require.NoError(t, f.table.Flush(ctx))

		regions, err := f.table.ListRegions(ctx)
		require.NoError(t, err)
		require.Equal(t, owner, regions[0].Server)
		stored, err := metastore.NewStore(f.Metastore).GetRegions(ctx, []uint64{regions[0].ID})
		require.NoError(t, err)
		fileIDs := map[[2]uint64]bool{}
		for _, reference := range stored[0].Manifest.Files {
			fileIDs[[2]uint64{reference.File.Incarnation, reference.File.Number}] = true
		}
		require.Len(t, fileIDs, 2)
		require.Equal(t, []string{"row000=first", "z=second"}, f.scanTable())
	})
}
