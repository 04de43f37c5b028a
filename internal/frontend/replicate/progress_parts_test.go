package replicate

import (
	"crypto/rand"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

func (f *fixture) requireProgress(expected progress, expectedCellCount int) *progressStore {
	f.Helper()
	store := newProgressStore(f.destination.client, tableName, 1)
	loaded, err := store.loadProgress(f.Context())
	require.NoError(f, err)
	require.True(f, reflect.DeepEqual(expected, loaded), "the loaded progress differs")
	stored, err := f.destination.client.Table(ProgressTableName).Get(f.Context(), store.key, nil)
	require.NoError(f, err)
	require.Len(f, stored.Cells, expectedCellCount)
	return store
}

func TestProgressWithThousandsOfLongBoundariesIsStored(t *testing.T) {
	runSites(t, func(f *fixture) {
		const partCount = 5
		small, large := progress{Applied: client.NewChangeCursor(client.Range{}, 7)}, progress{Applied: newCursorWithLongBoundaries(4500)}
		require.NoError(f, newProgressStore(f.destination.client, tableName, 1).createProgress(f.Context(), small))
		require.NoError(f, f.requireProgress(small, 2).storeProgress(f.Context(), large))
		superseded := f.requireProgress(large, 2+partCount)

		// A process that ends before it has named its parts leaves the stored progress, and fences the earlier process.
		interrupted, abandoned := *superseded, make([]byte, row.MaxValueBytes+1)
		_, _ = rand.Read(abandoned)
		_, err := interrupted.writeParts(f.Context(), abandoned)
		require.NoError(f, err)
		_, err = superseded.writeParts(f.Context(), abandoned)
		require.ErrorIs(f, err, client.ErrConflict)

		store := f.requireProgress(large, 2+2*partCount)
		large.HasAppliedRanges = true
		require.NoError(f, store.storeProgress(f.Context(), large))
		f.requireProgress(large, 2+partCount)
		require.NoError(f, store.storeProgress(f.Context(), small))
		f.requireProgress(small, 2)
	})
}

// The cells are samples of each version. Every later release must read them.
func TestProgressOfEachVersionIsRead(t *testing.T) {
	runSites(t, func(f *fixture) {
		const encoded = `{"applied":{"cluster_id":"3","table_id":"4","positions":[{"keys":{},"time":7}]}}`
		expected := progress{Applied: client.ChangeCursor{ClusterID: 3, TableID: 4, Positions: []client.ChangePosition{{Time: 7}}}}
		store := newProgressStore(f.destination.client, tableName, 1)
		require.NoError(f, store.createProgress(f.Context(), progress{}))
		for _, cells := range []map[string]string{{"progress": encoded}, {"progress": "\x02b0 b1", "b0": encoded[:20], "b1": encoded[20:]}} {
			mutation := client.NewMutation(store.key)
			for qualifier, value := range cells {
				mutation.Set("p", qualifier, []byte(value))
			}
			_, err := f.destination.client.Table(ProgressTableName).Mutate(f.Context(), mutation)
			require.NoError(f, err)
			f.requireProgress(expected, 1+len(cells))
		}
	})
}
