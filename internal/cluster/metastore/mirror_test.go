package metastore_test

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
)

// heldWatchKV delays every watch until release is closed.
type heldWatchKV struct {
	*memkv.KV
	release chan struct{}
}

func (kv heldWatchKV) Watch(ctx context.Context, afterRevision int64, apply func([]metastore.Event) error) error {
	<-kv.release
	return kv.KV.Watch(ctx, afterRevision, apply)
}

func TestMirrorReportsOnlyWhatChanged(t *testing.T) {
	for name, compacts := range map[string]bool{"watch": false, "listing after a compaction": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, kv := t.Context(), heldWatchKV{memkv.New(), make(chan struct{})}
				store := metastore.NewStore(kv)
				a, b, c := registerServer(t, store, "a"), registerServer(t, store, "b"), registerServer(t, store, "c")
				flushed, dropped, idle := createRegion(t, store, a), createRegion(t, store, b), createRegion(t, store, c)
				var history []*metastore.Changes
				mirror := metastore.NewMirror(kv, slog.New(slog.DiscardHandler), func(_ *metastore.State, changes *metastore.Changes) { history = append(history, changes) })
				go func() { require.NoError(t, mirror.Run(ctx)) }()
				require.NoError(t, mirror.Sync(ctx))
				require.Len(t, history[0].Regions, 3)
				require.Len(t, history[0].Servers, 3)

				revision, err := store.CommitManifest(ctx, a.Incarnation, flushed.Manifest, flushed.ManifestRevision)
				require.NoError(t, err)
				_, err = store.ReplaceRegions(ctx, metastore.Replacement{Old: []metastore.Region{dropped}})
				require.NoError(t, err)
				require.NoError(t, store.DeleteTable(ctx, dropped.Route.RegionId))
				require.NoError(t, store.FenceIncarnation(ctx, b.Incarnation))
				require.NoError(t, store.UpdateSettings(ctx, func(settings *pb.Settings) { settings.BalancerPaused = true }))
				if compacts {
					kv.CompactHistory()
				}
				close(kv.release)
				require.NoError(t, mirror.Sync(ctx))

				require.Len(t, history, 2)
				changes := history[1]
				require.True(t, changes.SettingsChanged)
				require.Len(t, changes.Regions, 2)
				require.Same(t, changes.Regions[0].Old.Route, changes.Regions[0].New.Route)
				require.Equal(t, revision, changes.Regions[0].New.ManifestRevision)
				require.Zero(t, changes.Regions[1].New)
				require.Len(t, changes.Tables, 1)
				require.Zero(t, changes.Tables[0].New)
				require.Len(t, changes.Servers, 1)
				require.False(t, changes.Servers[0].New.Live)
				mirror.ViewState(func(state *metastore.State) {
					require.Len(t, state.Regions, 2)
					requireEqualRegions(t, idle, state.Regions[idle.Route.RegionId])
					require.Equal(t, pb.Incarnation_STATE_FENCED, state.Incarnations[b.Incarnation].State)
					require.True(t, state.Settings.BalancerPaused)
				})
			})
		})
	}
}

func TestMirrorStopsAtAnUnknownFormat(t *testing.T) {
	kv := memkv.New()
	_, err := kv.Txn(t.Context(), &metastore.Txn{Puts: []*metastore.Entry{{Key: metastore.FormatKey(metastore.ServerPrefix, 1), Value: []byte{2}}}})
	require.NoError(t, err)
	require.ErrorContains(t, metastore.NewMirror(kv, slog.New(slog.DiscardHandler), nil).Run(t.Context()), "format version is [2], expected [1]")
}
