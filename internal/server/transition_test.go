package server_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestOwnerAnswersNothingWhileItsHandoverHasAnUnknownOutcome(t *testing.T) {
	var losesReplies atomic.Bool
	interceptor := func(_ context.Context, txn *metastore.Txn, commit func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
		result, err := commit()
		if losesReplies.Load() && isRouteCommit(txn) {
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

func isRouteCommit(txn *metastore.Txn) bool {
	return slices.ContainsFunc(txn.Puts, func(put *metastore.Entry) bool { return strings.HasPrefix(put.Key, "route/") })
}

func TestMovedRegionOpensWithoutAReadOfTheMetastore(t *testing.T) {
	var isCommitted atomic.Bool
	interceptor := func(_ context.Context, txn *metastore.Txn, commit func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
		if isCommitted.Load() && slices.ContainsFunc(txn.Reads, func(key string) bool { return strings.HasPrefix(key, "manifest/") }) {
			return nil, errors.New("the test refuses reads of manifests")
		}
		if isRouteCommit(txn) && len(txn.Conditions) > 0 && strings.HasPrefix(txn.Conditions[0].Key, "manifest/") && txn.Conditions[0].Revision > 0 {
			isCommitted.Store(true)
			time.Sleep(time.Millisecond)
		}
		return commit()
	}
	runCluster(t, memcluster.Options{Interceptor: interceptor}, func(t *testing.T, f *fixture) {
		f.mutateRow(newPut("r", "old"))
		require.NoError(t, f.table.MoveRegion(t.Context(), []byte("r"), ""))
		require.True(t, isCommitted.Load())
		require.Equal(t, "old", f.getValue("r"))
		// The commit needs the revision of the stored manifest.
		f.mutateRow(newPut("r", "new"))
		require.NoError(t, f.table.Flush(t.Context()))
		require.Equal(t, "new", f.getValue("r"))
	})
}

func TestTargetDiscardsTheManifestOfAFailedMove(t *testing.T) {
	var refusesMoves atomic.Bool
	interceptor := func(_ context.Context, txn *metastore.Txn, commit func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
		if isRouteCommit(txn) && refusesMoves.Load() {
			time.Sleep(time.Millisecond)
			return nil, metastore.ErrInvalid
		}
		return commit()
	}
	runCluster(t, memcluster.Options{Interceptor: interceptor}, func(t *testing.T, f *fixture) {
		f.mutateRow(newPut("r", "old"))
		owner, target := f.findOwner("r"), f.waitForSuccessor()
		refusesMoves.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		require.Error(t, f.table.MoveRegion(ctx, []byte("r"), target))
		require.Equal(t, owner, f.findOwner("r"))
		f.mutateRow(newPut("r", "new"))
		refusesMoves.Store(false)
		require.NoError(t, f.table.MoveRegion(t.Context(), []byte("r"), target))
		require.Equal(t, "new", f.getValue("r"))
	})
}

func TestTargetIgnoresTheAnnouncementOfACompletedMove(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.mutateRow(newPut("r", "value"))
		owner, target := f.findOwner("r"), f.waitForSuccessor()
		require.NoError(t, f.table.MoveRegion(t.Context(), []byte("r"), target))
		route := f.Servers[target].GetCatalog().FindTargetRoute(f.newTarget("r"))
		stored, err := metastore.NewStore(f.Metastore).GetRegions(t.Context(), []uint64{route.RegionId})
		require.NoError(t, err)
		stored[0].Manifest.Logs = nil
		require.NoError(t, f.table.MoveRegion(t.Context(), []byte("r"), owner))
		require.Equal(t, target, f.waitForSuccessor())

		// A server that loaded the region would consume its standby.
		peer := rpc.NewClient(f.Fabric.GetHost(memcluster.ClientHost), f.Servers[target].GetCatalog().GetServer(route.ServerId).PeerAddress)
		defer peer.Close()
		_, err = noderpc.PrepareRegions.Call(t.Context(), peer, &pb.PrepareRegionsRequest{Routes: []*pb.Route{route}, Manifest: stored[0].Manifest})
		require.NoError(t, err)
		time.Sleep(time.Millisecond)
		require.Equal(t, 1, f.getMetric(target, "standbys"))
	})
}
