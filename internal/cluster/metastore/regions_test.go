package metastore_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
)

func newRegion(id uint64, startKey, endKey string, owner *pb.Server) metastore.Region {
	return metastore.Region{Manifest: &pb.Manifest{}, Route: &pb.Route{
		RegionId: id, StartKey: []byte(startKey), EndKey: []byte(endKey), Epoch: 1, ServerId: owner.Id, Incarnation: owner.Incarnation,
	}}
}

// createRegion creates a table with one region, whose id is the table's.
func createRegion(t *testing.T, store *metastore.Store, owner *pb.Server) metastore.Region {
	table, err := store.CreateTable(t.Context(), &pb.Table{Name: owner.Name})
	require.NoError(t, err)
	regions, err := store.ReplaceRegions(t.Context(), metastore.Replacement{
		New: []metastore.Region{newRegion(table.Id, "", "", owner)}, Conditions: []*metastore.Condition{metastore.RequireTable(table)},
	})
	require.NoError(t, err)
	_, err = store.UpdateTable(t.Context(), table.Id, func(table *pb.Table) error {
		table.State = pb.Table_STATE_READY
		return nil
	})
	require.NoError(t, err)
	return regions[0]
}

func newReassignment(region metastore.Region, owner *pb.Server, caller uint64) metastore.Replacement {
	route := proto.CloneOf(region.Route)
	route.Epoch, route.ServerId, route.Incarnation = route.Epoch+1, owner.Id, owner.Incarnation
	return metastore.Replacement{Old: []metastore.Region{region}, New: []metastore.Region{{Route: route, Manifest: region.Manifest}}, Caller: caller}
}

func requireEqualRegions(t *testing.T, expected, actual metastore.Region) {
	t.Helper()
	require.True(t, proto.Equal(expected.Route, actual.Route), "route %v, expected %v", actual.Route, expected.Route)
	require.True(t, proto.Equal(expected.Manifest, actual.Manifest), "manifest %v, expected %v", actual.Manifest, expected.Manifest)
	require.Equal(t, expected.ManifestRevision, actual.ManifestRevision)
}

func requireStored(t *testing.T, store *metastore.Store, id uint64, expected metastore.Region) {
	t.Helper()
	regions, err := store.GetRegions(t.Context(), []uint64{id})
	require.NoError(t, err)
	requireEqualRegions(t, expected, regions[0])
}

func listLogs(region metastore.Region) (logs [][2]uint64) {
	for _, log := range region.Manifest.Logs {
		logs = append(logs, [2]uint64{log.Incarnation, log.Epoch})
	}
	return logs
}

func TestCommitManifestRequiresRevisionAndLiveOwner(t *testing.T) {
	runWithFaults(t, func(t *testing.T, store *metastore.Store) {
		ctx, owner := t.Context(), registerServer(t, store, "a")
		region := createRegion(t, store, owner)
		revision, err := store.CommitManifest(ctx, owner.Incarnation, region.Manifest, region.ManifestRevision)
		require.NoError(t, err)
		_, err = store.CommitManifest(ctx, owner.Incarnation, region.Manifest, region.ManifestRevision)
		require.ErrorIs(t, err, metastore.ErrConflict, "equal content from another operation is not this commit")
		revision, err = store.CommitManifest(ctx, owner.Incarnation, region.Manifest, revision)
		require.NoError(t, err)
		require.NoError(t, store.FenceIncarnation(ctx, owner.Incarnation))
		_, err = store.CommitManifest(ctx, owner.Incarnation, region.Manifest, revision)
		require.ErrorIs(t, err, metastore.ErrFenced)
	})
}

func TestEveryNewOwnerIsLiveAndAddsItsLog(t *testing.T) {
	runWithFaults(t, func(t *testing.T, store *metastore.Store) {
		ctx := t.Context()
		a, b, fenced := registerServer(t, store, "a"), registerServer(t, store, "b"), registerServer(t, store, "c")
		require.NoError(t, store.FenceIncarnation(ctx, fenced.Incarnation))
		region := createRegion(t, store, a)
		id := region.Route.RegionId

		_, err := store.ReplaceRegions(ctx, newReassignment(region, fenced, a.Incarnation))
		require.ErrorIs(t, err, metastore.ErrRejected)
		requireStored(t, store, id, region)

		moved, err := store.ReplaceRegions(ctx, newReassignment(region, b, a.Incarnation))
		require.NoError(t, err)
		require.Equal(t, [][2]uint64{{a.Incarnation, 1}, {b.Incarnation, 2}}, listLogs(moved[0]))
		requireStored(t, store, id, moved[0])
		_, err = store.ReplaceRegions(ctx, newReassignment(region, b, a.Incarnation))
		require.ErrorIs(t, err, metastore.ErrConflict)

		halves, err := store.ReplaceRegions(ctx, metastore.Replacement{
			Old: moved, New: []metastore.Region{newRegion(101, "", "m", b), newRegion(102, "m", "", b)}, Caller: b.Incarnation,
		})
		require.NoError(t, err)
		require.Equal(t, [][2]uint64{{b.Incarnation, 1}}, listLogs(halves[1]))
		requireStored(t, store, id, metastore.Region{})

		merged, err := store.ReplaceRegions(ctx, metastore.Replacement{Old: halves, New: []metastore.Region{newRegion(103, "", "", b)}, Caller: b.Incarnation})
		require.NoError(t, err)
		requireStored(t, store, 103, merged[0])
		// A drop leaves no operation id, so its own lost attempt shows as a conflict.
		_, err = store.ReplaceRegions(ctx, metastore.Replacement{Old: merged})
		if err != nil {
			require.ErrorIs(t, err, metastore.ErrConflict)
		}
		requireStored(t, store, 103, metastore.Region{})
	})
}

func TestRecoveryRequiresAnExpiredOwner(t *testing.T) {
	runWithFaults(t, func(t *testing.T, store *metastore.Store) {
		ctx, a, b := t.Context(), registerServer(t, store, "a"), registerServer(t, store, "b")
		region := createRegion(t, store, a)
		require.NoError(t, store.FenceIncarnation(ctx, a.Incarnation))
		_, err := store.ReplaceRegions(ctx, newReassignment(region, b, a.Incarnation))
		require.ErrorIs(t, err, metastore.ErrFenced)
		_, err = store.ReplaceRegions(ctx, newReassignment(region, b, 0))
		require.ErrorIs(t, err, metastore.ErrRejected)
		require.NoError(t, store.MarkExpired(ctx, a.Incarnation))
		recovered, err := store.ReplaceRegions(ctx, newReassignment(region, b, 0))
		require.NoError(t, err)
		require.Equal(t, [][2]uint64{{a.Incarnation, 1}, {b.Incarnation, 2}}, listLogs(recovered[0]))
	})
}

func TestMoveIsNotReportedRejectedAfterItCommitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := metastore.NewStore(memkv.New())
		a, b := registerServer(t, store, "a"), registerServer(t, store, "b")
		region := createRegion(t, store, a)
		// Before the second attempt, the target commits a flush and is fenced.
		faulty := memkv.InterceptTxns(store.GetKV(), func(ctx context.Context, txn *metastore.Txn, next func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
			result, err := next()
			if len(txn.Puts) == 0 || !result.Committed {
				return result, err
			}
			_, err = store.CommitManifest(ctx, b.Incarnation, region.Manifest, result.Revision)
			require.NoError(t, err)
			require.NoError(t, store.FenceIncarnation(ctx, b.Incarnation))
			return nil, errLostReply
		})
		_, err := metastore.NewStore(faulty).ReplaceRegions(t.Context(), newReassignment(region, b, a.Incarnation))
		require.ErrorIs(t, err, metastore.ErrConflict)
	})
}

func TestInvalidReplacementIsRefused(t *testing.T) {
	store := metastore.NewStore(memkv.New())
	a, b := registerServer(t, store, "a"), registerServer(t, store, "b")
	region := createRegion(t, store, a)
	newSplit := func(bounds ...string) metastore.Replacement {
		replacement := metastore.Replacement{Old: []metastore.Region{region}, Caller: a.Incarnation}
		for index := 0; index < len(bounds); index += 2 {
			replacement.New = append(replacement.New, newRegion(uint64(100+index), bounds[index], bounds[index+1], a))
		}
		return replacement
	}
	for name, replacement := range map[string]metastore.Replacement{
		"gap":                newSplit("", "a", "b", ""),
		"overlap":            newSplit("", "b", "a", ""),
		"missing end":        newSplit("", "a", "a", "b"),
		"empty region":       newSplit("", "a", "a", "a", "a", ""),
		"split at empty key": newSplit("", "", "", ""),
		"unguarded create":   {New: []metastore.Region{newRegion(100, "", "", a)}},
		"caller is no owner": newReassignment(region, b, b.Incarnation),
		"unchanged epoch":    {Old: []metastore.Region{region}, New: []metastore.Region{region}, Caller: a.Incarnation},
	} {
		_, err := store.ReplaceRegions(t.Context(), replacement)
		require.ErrorIs(t, err, metastore.ErrInvalid, name)
	}
	requireStored(t, store, region.Route.RegionId, region)
}
