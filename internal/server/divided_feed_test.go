package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

// applyPart applies the changes of keys to the table "copy".
func (f *fixture) applyPart(keys client.Range) error {
	for batch, err := range f.table.ReadChanges(f.t.Context(), client.NewChangeCursor(keys, 0), client.ChangeOptions{}) {
		require.NoError(f.t, err)
		if err := f.client.Table("copy").ApplyChanges(f.t.Context(), batch.Changes); err != nil {
			return err
		}
	}
	return nil
}

func TestLaggingPartOfAFeedRevertsNoChangeOfFamilies(t *testing.T) {
	runWithTwoRegions(t, time.Hour, func(t *testing.T, f *fixture) {
		ctx, lower, upper := t.Context(), client.Range{End: []byte("m")}, client.Range{Start: []byte("m")}
		require.NoError(t, f.client.CreateTable(ctx, client.TableSpec{Name: "copy", Families: []client.Family{{Name: family}}}))
		for _, changed := range []client.Family{{Name: "b", MaxVersions: 1}, {Name: "c", MaxVersions: 1}, {Name: "b", MaxVersions: 2}} {
			require.NoError(t, f.table.Alter(ctx, client.TableChange{SetFamilies: []client.Family{changed}}))
		}
		keys := [][]byte{[]byte("a"), []byte("z")}
		for _, key := range keys {
			for _, value := range []string{"1", "2"} {
				f.mutateRow(client.NewMutation(key).Set("b", qualifier, []byte(value)).Set("c", qualifier, []byte(value)))
			}
		}
		require.NoError(t, f.applyPart(lower))
		require.NoError(t, f.applyPart(upper))
		expected, err := f.table.MultiGet(ctx, keys, nil)
		require.NoError(t, err)
		actual, err := f.client.Table("copy").MultiGet(ctx, keys, nil)
		require.NoError(t, err)
		require.Equal(t, expected, actual)

		// The lagging part has cells of the former family, which the table cannot drop for it alone.
		require.NoError(t, f.table.Alter(ctx, client.TableChange{DropFamilies: []string{"c"}}))
		require.NoError(t, f.table.Alter(ctx, client.TableChange{SetFamilies: []client.Family{{Name: "c"}}}))
		require.NoError(t, f.applyPart(lower))
		require.NoError(t, f.applyPart(lower))
		require.ErrorContains(t, f.applyPart(upper), "has added again")
	})
}

func TestPartsOfAFeedAgreeInEveryOrderAndRepetition(t *testing.T) {
	parts := map[rune]client.Range{'l': {End: []byte("m")}, 'u': {Start: []byte("m")}}
	for _, order := range []string{"lu", "lul", "llu", "luul"} {
		checkOrder := func(t *testing.T, f *fixture) {
			ctx, keys := t.Context(), [][]byte{[]byte("a"), []byte("z")}
			require.NoError(t, f.client.CreateTable(ctx, client.TableSpec{Name: "copy", Families: []client.Family{{Name: family}}}))
			for _, name := range []string{"b", "c"} {
				require.NoError(t, f.table.Alter(ctx, client.TableChange{SetFamilies: []client.Family{{Name: name}}}))
				for _, key := range keys {
					f.mutateRow(client.NewMutation(key).Set(name, qualifier, []byte("1")).Set(family, name, []byte("1")))
					f.mutateRow(client.NewMutation(key).DeleteColumn("b", "other"))
				}
			}
			require.NoError(t, f.table.Alter(ctx, client.TableChange{DropFamilies: []string{"b"}}))
			for _, name := range order {
				require.NoError(t, f.applyPart(parts[name]), order)
			}
			expected, err := f.table.MultiGet(ctx, keys, nil)
			require.NoError(t, err)
			actual, err := f.client.Table("copy").MultiGet(ctx, keys, nil)
			require.NoError(t, err)
			require.Equal(t, expected, actual, order)
		}
		t.Run(order, func(t *testing.T) { runWithTwoRegions(t, time.Hour, checkOrder) })
	}
}
