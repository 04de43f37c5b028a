package metastore_test

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
)

// activateSuccessor fences the owner of region, and returns the region as stored afterwards.
func activateSuccessor(t *testing.T, store *metastore.Store, region metastore.Region, successor *pb.Server) (metastore.Region, error) {
	require.NoError(t, store.FenceIncarnation(t.Context(), region.Route.Incarnation))
	planned := newReassignment(region, successor, 0).New
	planned[0].Route.MoveId = successor.Incarnation
	activationErr := store.ActivateSuccessors(t.Context(), region.Route.Incarnation, planned, &metastore.Txn{})
	stored, err := store.GetRegions(t.Context(), []uint64{region.Route.RegionId})
	require.NoError(t, err)
	return stored[0], activationErr
}

func TestEveryReaderDerivesTheOwnersAndLogsOfActivations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, kv := t.Context(), memkv.New()
		store := metastore.NewStore(kv)
		a, b, c := registerServer(t, store, "a"), registerServer(t, store, "b"), registerServer(t, store, "c")
		region := createRegion(t, store, a)
		id, routeChangeCount := region.Route.RegionId, 0
		startMirror := func(onChange func(*metastore.State, *metastore.Changes)) *metastore.Mirror {
			mirror := metastore.NewMirror(kv, slog.New(slog.DiscardHandler), onChange)
			go func() { require.NoError(t, mirror.Run(ctx)) }()
			require.NoError(t, mirror.Sync(ctx))
			return mirror
		}
		follower := startMirror(func(_ *metastore.State, changes *metastore.Changes) {
			if len(changes.Regions) > 0 && changes.Regions[0].Old.Route != changes.Regions[0].New.Route {
				routeChangeCount++
			}
		})
		requireState := func(isNeeded bool, expectedLogs ...[2]uint64) {
			stored, err := store.GetRegions(ctx, []uint64{id})
			require.NoError(t, err)
			require.Equal(t, expectedLogs, listLogs(stored[0]))
			require.Equal(t, region.Route.Version, stored[0].Route.Version)
			require.NoError(t, follower.Sync(ctx))
			for _, mirror := range []*metastore.Mirror{follower, startMirror(nil)} {
				mirror.ViewState(func(state *metastore.State) {
					requireEqualRegions(t, stored[0], state.Regions[id])
					require.Equal(t, isNeeded, state.IsActivationNeeded(a.Incarnation))
				})
			}
		}

		original := region
		region, err := activateSuccessor(t, store, region, b)
		require.NoError(t, err)
		requireState(true, [2]uint64{a.Incarnation, 1}, [2]uint64{b.Incarnation, 2})
		region, err = activateSuccessor(t, store, region, c)
		require.NoError(t, err)
		require.Equal(t, c.Incarnation, region.Route.Incarnation)
		allLogs := [][2]uint64{{a.Incarnation, 1}, {b.Incarnation, 2}, {c.Incarnation, 3}}
		requireState(true, allLogs...)

		// A coordinator has read the manifest before both activations.
		require.NoError(t, store.RemoveLostFiles(ctx, original, func(*pb.FileReference) bool { return true }))
		requireState(true, allLogs...)

		stored, err := store.GetRegions(ctx, []uint64{id})
		require.NoError(t, err)
		region.Manifest.Logs = region.Manifest.Logs[2:]
		_, err = store.CommitManifestAndRoute(ctx, c.Incarnation, region.Manifest, region.Route, stored[0].ManifestRevision)
		require.NoError(t, err)
		requireState(false, allLogs[2])
		require.Equal(t, 3, routeChangeCount, "the creation and the two activations")
	})
}

func TestReassignmentThatPrecedesAnActivationIsRejected(t *testing.T) {
	runWithFaults(t, func(t *testing.T, store *metastore.Store) {
		a, b, c := registerServer(t, store, "a"), registerServer(t, store, "b"), registerServer(t, store, "c")
		region := createRegion(t, store, a)
		stale := newReassignment(region, c, 0)
		stale.ConfirmedExpiry = a.Incarnation
		activated, err := activateSuccessor(t, store, region, b)
		require.NoError(t, err)
		_, err = store.ReplaceRegions(t.Context(), stale)
		require.ErrorIs(t, err, metastore.ErrRejected)
		requireStored(t, store, region.Route.RegionId, activated)
	})
}

func TestActivationOfAnEarlierEpochUndoesNoMove(t *testing.T) {
	runWithFaults(t, func(t *testing.T, store *metastore.Store) {
		a, b, c := registerServer(t, store, "a"), registerServer(t, store, "b"), registerServer(t, store, "c")
		stale := createRegion(t, store, a)
		moved, err := store.ReplaceRegions(t.Context(), newReassignment(stale, b, a.Incarnation))
		require.NoError(t, err)
		returned, err := store.ReplaceRegions(t.Context(), newReassignment(moved[0], a, b.Incarnation))
		require.NoError(t, err)
		stored, err := activateSuccessor(t, store, stale, c)
		require.NoError(t, err)
		requireEqualRegions(t, returned[0], stored)
	})
}

func TestActivationRequiresLiveSuccessors(t *testing.T) {
	runWithFaults(t, func(t *testing.T, store *metastore.Store) {
		a, b := registerServer(t, store, "a"), registerServer(t, store, "b")
		region := createRegion(t, store, a)
		require.NoError(t, store.FenceIncarnation(t.Context(), b.Incarnation))
		stored, err := activateSuccessor(t, store, region, b)
		require.ErrorIs(t, err, metastore.ErrRejected)
		requireEqualRegions(t, region, stored)
	})
}
