package row

import "slices"

// longHeaderBit is set in the first byte of a cell header that has more.
const longHeaderBit = 0x80

// Unpacker is AppendCells for consecutive rows. It parses a layout once for all the rows that
// share it. The zero Unpacker is ready for use.
type Unpacker struct {
	// layout is a copy, so a change to the names of one row makes the next row parse its own again.
	layout  []byte
	columns []Column // alias layout
}

func (u *Unpacker) parseLayout(layout []byte) error {
	u.layout, u.columns = append(u.layout[:0], layout...), u.columns[:0]
	var reader ColumnReader
	for reader.Reset(u.layout); reader.Next(); {
		u.columns = append(u.columns, reader.Column)
	}
	err := reader.layout.Finish("row layout")
	if err != nil {
		u.layout, u.columns = u.layout[:0], u.columns[:0]
	}
	return err
}

// UnpackCells returns the cells of source in the memory of cells. Their names are valid until the next call.
func (u *Unpacker) UnpackCells(source *Row, cells []Cell) ([]Cell, error) {
	if string(source.Layout) != string(u.layout) {
		if err := u.parseLayout(source.Layout); err != nil {
			return nil, err
		}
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
