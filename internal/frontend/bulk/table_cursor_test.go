package bulk

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestCursorsFollowAColumnAcrossThePartsOfARow(t *testing.T) {
	parts := []client.Row{newLine("a", "x", 9, nil), newLine("b", "w", 9, nil), newLine("b", "x", 8, nil), newLine("b", "x", 6, nil), newLine("b", "x", 4, nil), newLine("c", "x", 5, nil)}
	openCursor := func() *tableCursor {
		index := -1
		return &tableCursor{readPart: func() (client.Row, bool) {
			index++
			return parts[index%len(parts)], index < len(parts)
		}}
	}
	cursors := tableCursors{openCursor(), openCursor()}
	for _, call := range []struct {
		key, qualifier          string
		timestamp, minTimestamp int64
		expectedTimestamps      []int64
		expectedCount           int
	}{
		{"b", "x", row.ServerTimestamp, 5, []int64{8, 6}, 2},
		{"b", "x", 7, 7, []int64{8}, 1},
		{"b", "x", 6, 6, []int64{6}, 2},
		{"b", "x", 5, 5, nil, 2},
		{"b", "y", 1, 1, nil, 0},
		{"c", "x", 5, 5, []int64{5}, 1},
		{"d", "x", 5, 5, nil, 0},
	} {
		var timestamps []int64
		staged := newLine(call.key, call.qualifier, call.timestamp, nil)
		versionCount, err := cursors.visitVersions(staged.Key, staged.Cells[0], call.minTimestamp, func(version *client.Cell) { timestamps = append(timestamps, version.Timestamp) })
		require.NoError(t, err)
		require.Equal(t, call.expectedTimestamps, timestamps, "%+v", call)
		require.Equal(t, call.expectedCount, versionCount, "%+v", call)
	}
}

func TestScanWithACellLimitVisitsEveryCellOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := fixture{T: t, client: memcluster.Start(t, memcluster.Options{ServerCount: 3}).OpenClient()}
		require.NoError(t, f.client.CreateTable(t.Context(), client.TableSpec{Name: "wide", Families: []client.Family{{Name: "m"}, {Name: "n"}}}))
		table := f.client.Table("wide")
		for cellCount := 1; cellCount <= 24; cellCount++ {
			mutation := client.NewMutation(fmt.Appendf(nil, "%02d", cellCount))
			for index := range cellCount {
				mutation.SetAt([]string{"m", "n"}[index%2], fmt.Sprint(index%3), int64(index+1), fmt.Append(nil, index))
			}
			_, err := table.Mutate(t.Context(), mutation)
			require.NoError(t, err)
		}
		for _, times := range []client.TimeRange{{}, {Start: 3, End: 20}} {
			listCells := func(maxCellCount uint32) (cells []string, maxPartCellCount int) {
				scanner := tableScanner{table: table, selection: client.Selection{TimeRange: times}, maxCellCount: maxCellCount, visitRow: func(part client.Row) error {
					for _, cell := range part.Cells {
						cells = append(cells, fmt.Sprintf("%s %s:%s %d %s", part.Key, cell.Family, cell.Qualifier, cell.Timestamp, cell.Value))
					}
					maxPartCellCount = max(maxPartCellCount, len(part.Cells))
					return nil
				}}
				require.NoError(t, scanner.scanRange(t.Context(), client.Range{}))
				return cells, maxPartCellCount
			}
			expectedCells, _ := listCells(0)
			cells, maxPartCellCount := listCells(5)
			require.Equal(t, expectedCells, cells)
			require.Less(t, maxPartCellCount, 5)
		}
	})
}
