package row

import (
	"bytes"
	"slices"
)

// Unpacker is AppendCells for the consecutive rows of one page. It parses a
// layout once for all the rows that share it. Reset it before another page.
type Unpacker struct {
	layout  []byte
	columns []Column
}

// Reset forgets the layout, which aliases the page.
func (u *Unpacker) Reset() { u.layout, u.columns = nil, u.columns[:0] }

// UnpackCells returns the cells of source in the memory of cells.
func (u *Unpacker) UnpackCells(source *Row, cells []Cell) ([]Cell, error) {
	if !bytes.Equal(source.Layout, u.layout) {
		u.Reset()
		var reader ColumnReader
		for reader.Reset(source.Layout); reader.Next(); {
			u.columns = append(u.columns, reader.Column)
		}
		if err := reader.layout.Finish("row layout"); err != nil {
			u.Reset()
			return nil, err
		}
		u.layout = source.Layout
	}
	cells = cells[:0]
	data := NewDecoder(source.Data)
	for index := 0; index < len(u.columns); {
		cells = slices.Grow(cells, 1)[:len(cells)+1]
		// Assigning fields in place avoids copying a Cell that was just written.
		cell, column, header := &cells[len(cells)-1], &u.columns[index], data.ReadUvarint()
		cell.Family, cell.Qualifier, cell.Timestamp = column.Family, column.Qualifier, source.MinTimestamp
		if header&cellHasTimestamp != 0 {
			cell.Timestamp += int64(data.ReadUvarint())
		}
		cell.Value = data.ReadFixed(header >> cellFlagBits)
		if header&cellHasOlderVersion == 0 {
			index++
		}
	}
	return cells, data.Finish("row data")
}
