package server_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func listRangeRows(ctx context.Context, table *client.Table, ranges []client.Range, options client.ScanOptions) ([][]string, error) {
	rows := make([][]string, len(ranges))
	var keptRows []client.RangeRow // Later pages must not change them.
	for stored, err := range table.MultiScan(ctx, ranges, options) {
		if err != nil {
			return nil, err
		}
		keptRows = append(keptRows, stored)
	}
	for _, stored := range keptRows {
		rows[stored.RangeIndex] = append(rows[stored.RangeIndex], formatRow(stored.Row))
	}
	return rows, nil
}

func TestMultiScanEqualsAScanOfEachRange(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		ctx, random := t.Context(), rand.New(rand.NewPCG(1, 2))
		f.putRows(150, strings.Repeat("v", 600))
		for _, key := range []string{"row040", "row050"} {
			require.NoError(t, f.table.SplitRegion(ctx, []byte(key)))
			require.NoError(t, f.table.MoveRegion(ctx, []byte(key), ""))
		}
		f.putRows(45, "new")
		ranges := []client.Range{{}, {End: []byte("row040")}, {Start: []byte("row050")}, {Start: []byte("x")}}
		for range 100 {
			start := random.IntN(160)
			ranges = append(ranges, client.Range{Start: fmt.Appendf(nil, "row%03d", start), End: fmt.Appendf(nil, "row%03d", start+random.IntN(40)-2)})
		}
		for _, options := range []client.ScanOptions{{}, {Limit: 1}, {Limit: 33}, {PageRows: 7}, {Selection: &client.Selection{KeysOnly: true}}} {
			for _, options.Reverse = range []bool{false, true} {
				rows, err := listRangeRows(ctx, f.table, ranges, options)
				require.NoError(t, err)
				for index, keys := range ranges {
					require.Equal(t, f.scanRows(keys, options), rows[index], "range %q with options %+v", keys, options)
				}
			}
		}
		_, err := listRangeRows(ctx, f.table, ranges, client.ScanOptions{Limit: -1})
		require.ErrorIs(t, err, client.ErrInvalid)
		_, err = listRangeRows(ctx, f.table, []client.Range{{}, {Start: make([]byte, 1<<16)}}, client.ScanOptions{})
		require.ErrorIs(t, err, client.ErrInvalid)
		_, err = listRangeRows(ctx, f.client.Table("absent"), ranges, client.ScanOptions{})
		require.ErrorIs(t, err, client.ErrTableNotFound)
	})
}

func TestMultiScanBoundsItsPagesAndResumesAfterRegionChanges(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.putLongKeyRows()
		var ranges []client.Range
		for index := range longKeyRowCount / 10 {
			ranges = append(ranges, client.NewPrefixRange(fmt.Appendf(nil, "%03d", index)))
		}
		ranges = slices.Repeat(ranges, 40) // 48 MB of keys and resume keys
		changes, index := f.listRegionChanges(), 0
		for stored, err := range f.table.MultiScan(t.Context(), ranges, client.ScanOptions{Reverse: true, Limit: 1}) {
			require.NoError(t, err)
			require.Equal(t, index, stored.RangeIndex)
			require.Equal(t, fmt.Sprint((10*index+9)%longKeyRowCount), string(stored.GetValue(family, qualifier)))
			require.Less(t, extension.GetBufferedBytes(stored), 16<<20)
			if index%2500 == 0 && len(changes) > 0 {
				changes[0]()
				changes = changes[1:]
			}
			index++
		}
		require.Len(t, ranges, index)
	})
}
