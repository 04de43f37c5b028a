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
	cells = slices.Grow(cells[:0], len(u.columns))
	if u.unpackShortCells(source, cells[:len(u.columns)]) {
		return cells[:len(u.columns)], nil
	}
	data := NewDecoder(source.Data)
	for index := 0; index < len(u.columns); {
		cells = slices.Grow(cells, 1)[:len(cells)+1]
		// Assigning fields in place avoids copying a Cell that was just written.
		cell, column := &cells[len(cells)-1], &u.columns[index]
		hasOlderVersion, offset, value := data.readCell()
		cell.Family, cell.Qualifier, cell.Timestamp, cell.Value = column.Family, column.Qualifier, source.MinTimestamp+offset, value
		if !hasOlderVersion {
			index++
		}
	}
	return cells, data.Finish("row data")
}

// unpackShortCells fills one cell per column. It reports false unless the row
// has only one-byte headers without flags: short values of a single write.
func (u *Unpacker) unpackShortCells(source *Row, cells []Cell) bool {
	const longHeaderBit = 0x80
	data, columns, timestamp, start := source.Data, u.columns[:len(cells)], source.MinTimestamp, 0
	for index := range cells {
		if start >= len(data) {
			return false
		}
		header := data[start]
		end := start + 1 + int(header>>cellFlagBits)
		if header&(longHeaderBit|cellHasTimestamp|cellHasOlderVersion) != 0 || end > len(data) {
			return false
		}
		cell, column := &cells[index], &columns[index]
		cell.Family, cell.Qualifier, cell.Timestamp, cell.Value = column.Family, column.Qualifier, timestamp, data[start+1:end:end]
		start = end
	}
	return start == len(data)
}
