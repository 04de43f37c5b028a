package metastore

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// heldWatchKV delays every watch until release is closed.
type heldWatchKV struct {
	*Memory
	release chan struct{}
}

func (kv heldWatchKV) Watch(ctx context.Context, afterRevision int64, apply func([]Event) error) error {
	<-kv.release
	return kv.Memory.Watch(ctx, afterRevision, apply)
}

func TestMirrorReportsOnlyWhatChanged(t *testing.T) {
	for name, compacts := range map[string]bool{"watch": false, "listing after a compaction": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, kv := t.Context(), heldWatchKV{NewMemory(), make(chan struct{})}
				store := NewStore(kv)
				a, b, c := registerServer(t, store, "a"), registerServer(t, store, "b"), registerServer(t, store, "c")
				flushed, dropped, idle := createRegion(t, store, a), createRegion(t, store, b), createRegion(t, store, c)
				var history []*Changes
				mirror := NewMirror(kv, slog.New(slog.DiscardHandler), func(_ *State, changes *Changes) { history = append(history, changes) })
				go func() { require.NoError(t, mirror.Run(ctx)) }()
				require.NoError(t, mirror.Sync(ctx))
				require.Len(t, history[0].Regions, 3)
				require.Len(t, history[0].Servers, 3)

				revision, err := store.CommitManifest(ctx, a.Incarnation, flushed.Manifest, flushed.ManifestRevision)
				require.NoError(t, err)
				_, err = store.ReplaceRegions(ctx, Replacement{Old: []Region{dropped}})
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
				mirror.ViewState(func(state *State) {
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
	kv := NewMemory()
	_, err := kv.Txn(t.Context(), &Txn{Puts: []*Entry{{Key: FormatKey(serverPrefix, 1), Value: []byte{2}}}})
	require.NoError(t, err)
	require.ErrorContains(t, NewMirror(kv, slog.New(slog.DiscardHandler), nil).Run(t.Context()), "format version is [2], expected [1]")
}
