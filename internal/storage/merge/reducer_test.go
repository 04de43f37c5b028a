package merge_test

import (
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/testing/model"
)

// recordingReducer lists the key and the value of each row that it is given.
type recordingReducer [][2]string

func (r *recordingReducer) ReduceRow(buffer, key, value []byte) []byte {
	*r = append(*r, [2]string{string(key), string(value)})
	return buffer
}

// checkReducedRows requires that a reducer is given the first rows of keys, once each.
func (s *store) checkReducedRows(expected *model.Table, keys row.Range, maxRowCount int, selection *row.Selection) {
	var expectedRows, reducedRows recordingReducer
	for _, expectedRow := range expected.Scan(keys, selection) {
		firstCell := append(expectedRow.Cells, row.Cell{})[0]
		expectedRows = append(expectedRows, [2]string{expectedRow.Key, string(firstCell.Value)})
	}
	expectedRows = expectedRows[:min(len(expectedRows), maxRowCount)]
	var reducedPage row.PageBuilder
	reducedPage.ResetWithReducer(nil, &reducedRows)
	_, _, err := s.reader.Scan(s.newQuery(selection), keys, false, merge.Limits{RowCount: maxRowCount, Bytes: 4 << 20}, &reducedPage)
	require.NoError(s.t, err)
	require.Equal(s.t, expectedRows, reducedRows, "keys=%q, selection=%+v", keys, selection)
}
