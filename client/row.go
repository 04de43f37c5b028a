package client

import (
	"cmp"
	"unsafe"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Cell is one version of a column.
type Cell struct {
	Family, Qualifier []byte
	// Timestamp is in Unix microseconds.
	Timestamp int64
	Value     []byte
}

// GetColumn returns the cell's column.
func (c *Cell) GetColumn() Column { return Column{c.Family, c.Qualifier} }

// Column names a column.
type Column struct{ Family, Qualifier []byte }

// Compare orders columns by family, then qualifier.
func (c Column) Compare(other Column) int { return row.Column(c).Compare(row.Column(other)) }

// castSlice converts between slices of a public type and of its counterpart in package row,
// without a copy. The conversions below compile only while each pair has the same fields.
func castSlice[To, From Cell | row.Cell | Column | row.Column | Range | row.Range](elements []From) []To {
	_, _, _ = row.Cell(Cell{}), row.Column(Column{}), row.Range(Range{})
	return *(*[]To)(unsafe.Pointer(&elements))
}

// Row is a key and its selected cells, ordered by family, qualifier and
// descending timestamp. The zero Row is an absent row. The cells of one row may
// share the bytes of their names.
type Row struct {
	Key   []byte
	Cells []Cell
}

// Exists reports whether the row is present.
func (r Row) Exists() bool { return len(r.Key) > 0 }

// GetValue returns the newest value of a column, or nil if it has none.
func (r Row) GetValue(family, qualifier string) []byte {
	for index := range r.Cells {
		if cell := &r.Cells[index]; string(cell.Qualifier) == qualifier && string(cell.Family) == family {
			return cell.Value
		}
	}
	return nil
}

// Clone returns a copy that shares no memory with the row.
func (r Row) Clone() Row { return cloneRow(r) }

// Buffer is reusable memory for [Table.GetInto]. The zero Buffer is ready for
// use. It is not safe for concurrent use.
type Buffer struct {
	reply []byte
	cells []row.Cell
	// cellCapacity is zero, or the capacity with which cells begins.
	cellCapacity int
}

// decodeFirstRow returns the row of a get's page, which may be empty.
func (b *Buffer) decodeFirstRow(page []byte, admitRow rowAdmission) (Row, error) {
	var reader row.PageReader
	reader.Reset(page)
	if !reader.Next() {
		return Row{}, reader.Err()
	}
	if b.cells == nil {
		b.cells = make([]row.Cell, 0, cmp.Or(b.cellCapacity, 8))
	}
	var err error
	if admitRow != nil {
		b.cells, err = admitRow.reserveCells(&reader.Row, b.cells)
		if err != nil {
			return Row{}, err
		}
	}
	b.cells, err = reader.Row.AppendCells(b.cells[:0])
	return Row{Key: reader.Row.Key, Cells: castSlice[Cell](b.cells)}, err
}
