package client

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// minAdmittedRowBytes is the least size of a row's data that needs a rowAdmission.
const minAdmittedRowBytes = 4 << 10

// rowAdmission runs before a large row is decoded, which takes up to 128 bytes per
// cell however short the cell is. Its error ends the read.
type rowAdmission func(cellCount, encodedBytes int) error

// reserveCells returns an empty slice to decode source into, reusing cells.
func (admitRow rowAdmission) reserveCells(source *row.Row, cells []row.Cell) ([]row.Cell, error) {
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
