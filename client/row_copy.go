package client

import (
	"bytes"
	"unsafe"
)

// maxCopyBlockBytes bounds the memory that copies of rows share, and that one kept row thus retains.
const maxCopyBlockBytes = 16 << 10

// WithRowReuse returns a handle whose Scan, MultiScan and Start methods allocate nothing per
// row. A row or result is then valid only in the iteration or callback that receives it, and
// [Row.Clone] keeps it. Use it where no row is kept and the client's CPU limits the rate.
// It is not the default, because a kept row would change without an error; journal/row-ownership.md
// has the gain.
func (t *Table) WithRowReuse() *Table {
	copied := *t
	copied.reusesRows = true
	return &copied
}

// rowCopier copies small rows into shared blocks. data and cells are the unused rests of the
// current block. They are replaced together, so no block references another.
type rowCopier struct {
	data  []byte
	cells []Cell
}

// copyRow returns a copy of source. A new block has room for at most maxRowCount rows of its size.
func (c *rowCopier) copyRow(source Row, maxRowCount int) Row {
	dataBytes := len(source.Key)
	for index := range source.Cells {
		cell := &source.Cells[index]
		if dataBytes += len(cell.Value); !isOlderVersion(source.Cells, index) {
			dataBytes += len(cell.Family) + len(cell.Qualifier)
		}
	}
	if c.data == nil || dataBytes > len(c.data) || len(source.Cells) > len(c.cells) {
		rowBytes := max(1, dataBytes+len(source.Cells)*int(unsafe.Sizeof(Cell{})))
		rowCount := max(1, min(maxRowCount, maxCopyBlockBytes/rowBytes))
		c.data, c.cells = make([]byte, rowCount*dataBytes), make([]Cell, rowCount*len(source.Cells))
	}
	data := c.data
	copyBytes := func(field []byte) (copied []byte) {
		if field != nil {
			copied, data = data[:len(field):len(field)], data[len(field):]
			copy(copied, field)
		}
		return copied
	}
	copied := Row{Key: copyBytes(source.Key)}
	if cellCount := len(source.Cells); cellCount > 0 {
		copied.Cells, c.cells = c.cells[:cellCount:cellCount], c.cells[cellCount:]
	}
	for index := range source.Cells {
		from, to := &source.Cells[index], &copied.Cells[index]
		if isOlderVersion(source.Cells, index) {
			to.Family, to.Qualifier = copied.Cells[index-1].Family, copied.Cells[index-1].Qualifier
		} else {
			to.Family, to.Qualifier = copyBytes(from.Family), copyBytes(from.Qualifier)
		}
		to.Timestamp, to.Value = from.Timestamp, copyBytes(from.Value)
	}
	c.data = data
	return copied
}

// isOlderVersion reports whether the cell at index is a further version of the column before it.
func isOlderVersion(cells []Cell, index int) bool {
	return index > 0 && cells[index].Timestamp < cells[index-1].Timestamp &&
		bytes.Equal(cells[index].Qualifier, cells[index-1].Qualifier) && bytes.Equal(cells[index].Family, cells[index-1].Family)
}
