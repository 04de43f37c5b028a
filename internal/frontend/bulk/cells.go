package bulk

import (
	"cmp"
	"slices"

	"github.com/kobalt-grid/regiondb/client"
)

// compareCells gives the order of a row. row.ServerTimestamp counts as the newest.
func compareCells(a, b client.Cell) int {
	if order := a.GetColumn().Compare(b.GetColumn()); order != 0 {
		return order
	}
	return cmp.Compare(uint64(b.Timestamp), uint64(a.Timestamp))
}

// sortCells puts cells in the order of a row, which a server encodes fastest, and keeps
// the last of equal ones.
func sortCells(cells []client.Cell) []client.Cell {
	for index := 1; index < len(cells); index++ {
		if compareCells(cells[index-1], cells[index]) >= 0 {
			slices.Reverse(cells)
			slices.SortStableFunc(cells, compareCells)
			return slices.CompactFunc(cells, func(a, b client.Cell) bool { return compareCells(a, b) == 0 })
		}
	}
	return cells
}

func setCells(mutation *client.Mutation, cells []client.Cell) {
	mutation.AllowExpiredCells() // retentionChecker has checked them.
	for index := range cells {
		cell := &cells[index]
		mutation.SetAt(string(cell.Family), string(cell.Qualifier), cell.Timestamp, cell.Value)
	}
}
