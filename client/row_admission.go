package client

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// minAdmittedRowBytes is the least size of a row's data that needs a RowAdmission.
const minAdmittedRowBytes = 4 << 10

// RowAdmission runs before a large row is decoded, which takes up to 128 bytes per
// cell however short the cell is. Its error ends the read.
type RowAdmission func(cellCount, encodedBytes int) error

// WithRowAdmission returns a handle whose Get, GetInto, MultiGet, MultiGetUpTo, Scan and
// MultiScan call admitRow, on the caller's goroutine. It lets a proxy bound its memory.
func (t *Table) WithRowAdmission(admitRow RowAdmission) *Table {
	return &Table{client: t.client, name: t.name, admitRow: admitRow}
}

// reserveCells returns an empty slice to decode source into, reusing cells.
func (admitRow RowAdmission) reserveCells(source *row.Row, cells []Cell) ([]Cell, error) {
	if len(source.Data) < minAdmittedRowBytes {
		return cells[:0], nil
	}
	var reader row.CellReader
	cellCount := 0
	for reader.Reset(source); reader.Next(); {
		cellCount++
	}
	if err := admitRow(cellCount, len(source.Layout)+len(source.Data)); err != nil {
		return nil, err
	}
	return slices.Grow(cells[:0], cellCount), nil
}
