package server_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestRegionsWithRowsAndATTLMergeOnlyAfterAFreezeOfExpiry(t *testing.T) {
	runCluster(t, memcluster.Options{CoordinatorCount: 1}, func(t *testing.T, f *fixture) {
		ctx, key, timestamp := t.Context(), []byte("backdated"), time.Now().UnixMicro()
		require.NoError(t, f.table.SplitRegion(ctx, []byte("m")))
		require.NoError(t, f.table.Alter(ctx, client.TableChange{SetFamilies: []client.Family{{Name: family, MaxVersions: 1, TTL: 10 * time.Second}}}))
		require.NoError(t, f.client.CreateTable(ctx, client.TableSpec{Name: "permanent", Families: []client.Family{{Name: family}}, SplitKeys: [][]byte{[]byte("m")}}))
		f.mutateRow(newPut("x", "v")) // The TTL clock of the empty region stays behind.
		time.Sleep(20 * time.Second)
		f.KillCoordinator("coordinator-1")
		f.GetClock("coordinator-1").SetOffset(time.Hour)
		f.StartCoordinator("coordinator-1")
		time.Sleep(10 * time.Second)
		f.mutateRow(client.NewMutation(key).SetAt(family, qualifier, timestamp, []byte("v")))
		f.mutateRow(newPut("x", "v"))

		mergeErr := f.table.MergeRegion(ctx, key)
		stored, err := f.table.Get(ctx, key, nil)
		require.NoError(t, err)
		require.Len(t, stored.Cells, 1)
		require.ErrorContains(t, mergeErr, "clock confirm")
		require.NoError(t, f.client.Table("permanent").MergeRegion(ctx, key))

		require.NoError(t, f.client.ConfirmTime(ctx))
		time.Sleep(5 * time.Second)
		require.NoError(t, f.table.MergeRegion(ctx, key))
	})
}

func TestEmptiedRegionWithATTLMergesWhileExpiryIsFrozen(t *testing.T) {
	for name, keys := range map[string]struct{ kept, deleted string }{"left": {"x", "a"}, "right": {"a", "x"}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{CoordinatorCount: 1}, func(t *testing.T, f *fixture) {
				ctx, timestamp := t.Context(), time.Now().UnixMicro()
				require.NoError(t, f.client.SetSettings(ctx, client.Settings{}))
				require.NoError(t, f.table.SplitRegion(ctx, []byte("m")))
				require.NoError(t, f.table.Alter(ctx, client.TableChange{SetFamilies: []client.Family{{Name: family, MaxVersions: 1, TTL: 10 * time.Second}}}))
				time.Sleep(15 * time.Second)
				f.mutateRow(newPut(keys.deleted, "v")) // The TTL clock of the other, empty region stays behind.
				time.Sleep(5 * time.Second)
				f.KillCoordinator("coordinator-1")
				f.GetClock("coordinator-1").SetOffset(time.Hour)
				f.StartCoordinator("coordinator-1")
				time.Sleep(10 * time.Second)
				f.mutateRow(client.NewMutation([]byte(keys.kept)).SetAt(family, qualifier, timestamp, []byte("v")))
				require.NoError(t, f.table.DeleteRange(ctx, client.Range{Start: []byte(keys.deleted), End: []byte(keys.deleted + "z")}))
				require.NoError(t, f.table.Compact(ctx))
				time.Sleep(2 * time.Minute)
				regions, err := f.table.ListRegions(ctx)
				require.NoError(t, err)
				require.Len(t, regions, 1)
				require.Equal(t, []string{keys.kept + "=v"}, f.scanTable())

				require.NoError(t, f.client.ConfirmTime(ctx))
				f.waitUntil("the row expires", func() bool { return len(f.scanTable()) == 0 })
			})
		})
	}
}

// With an absent coordinator and clocks that disagree, cluster time starts 3 s after the regions have opened.
func TestMergeWaitsForClusterTimeAfterARestart(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		require.NoError(t, f.table.SplitRegion(ctx, []byte("m")))
		require.NoError(t, f.table.Alter(ctx, client.TableChange{SetFamilies: []client.Family{{Name: family, MaxVersions: 1, TTL: time.Hour}}}))
		serverNames := slices.Sorted(maps.Keys(f.Servers))
		for _, name := range serverNames {
			f.KillServer(name)
		}
		for _, name := range []string{"coordinator-1", "coordinator-2", "coordinator-3"} {
			f.KillCoordinator(name)
		}
		f.GetClock("coordinator-2").SetOffset(time.Minute)
		f.StartCoordinator("coordinator-1")
		f.StartCoordinator("coordinator-2")
		for _, name := range serverNames {
			f.SpawnServer(name)
		}
		require.NoError(t, f.table.MergeRegion(ctx, []byte("a")))
		regions, err := f.table.ListRegions(ctx)
		require.NoError(t, err)
		require.Len(t, regions, 1)
	})
}
