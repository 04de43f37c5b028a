package merge_test

import (
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/testing/model"
)

// recordingReducer lists the rows that it is given.
type recordingReducer []string

func (r *recordingReducer) ReduceRow(buffer []byte, source *row.Row) []byte {
	cells, _ := source.AppendCells(nil)
	*r = append(*r, formatRow(string(source.Key), cells))
	return buffer
}

// checkReducedRows requires that a reducer is given the first rows of keys, once each.
func (s *store) checkReducedRows(expected *model.Table, keys row.Range, maxRowCount int, selection *row.Selection) {
	var expectedRows, reducedRows recordingReducer
	for _, expectedRow := range expected.Scan(keys, selection) {
		expectedRows = append(expectedRows, formatRow(expectedRow.Key, expectedRow.Cells))
	}
	expectedRows = expectedRows[:min(len(expectedRows), maxRowCount)]
	var reducedPage row.PageBuilder
	reducedPage.ResetWithReducer(nil, &reducedRows)
	_, _, err := s.reader.Scan(s.newQuery(selection), keys, false, merge.Limits{RowCount: maxRowCount, Bytes: 4 << 20}, &reducedPage)
	require.NoError(s.t, err)
	require.Equal(s.t, expectedRows, reducedRows, "keys=%q, selection=%+v", keys, selection)
}
