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

// rowCopier copies small rows into shared blocks. data and cells are the current block, with the
// lengths that are in use. They are replaced together, so no block references another.
type rowCopier struct {
	data  []byte
	cells []Cell
}

// copyBytes appends field to data, which has the capacity. It changes only a length, which needs no write barrier.
func (c *rowCopier) copyBytes(field []byte) []byte {
	if field == nil {
		return nil
	}
	start, end := len(c.data), len(c.data)+len(field)
	c.data = c.data[:end]
	copied := c.data[start:end:end]
	copy(copied, field)
	return copied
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
	if c.data == nil || dataBytes > cap(c.data)-len(c.data) || len(source.Cells) > cap(c.cells)-len(c.cells) {
		rowBytes := max(1, dataBytes+len(source.Cells)*int(unsafe.Sizeof(Cell{})))
		rowCount := max(1, min(maxRowCount, maxCopyBlockBytes/rowBytes))
		c.data, c.cells = make([]byte, 0, rowCount*dataBytes), make([]Cell, 0, rowCount*len(source.Cells))
	}
	copied := Row{Key: c.copyBytes(source.Key)}
	if start, end := len(c.cells), len(c.cells)+len(source.Cells); start < end {
		c.cells = c.cells[:end]
		copied.Cells = c.cells[start:end:end]
	}
	for index := range source.Cells {
		from, to := &source.Cells[index], &copied.Cells[index]
		if isOlderVersion(source.Cells, index) {
			to.Family, to.Qualifier = copied.Cells[index-1].Family, copied.Cells[index-1].Qualifier
		} else {
			to.Family, to.Qualifier = c.copyBytes(from.Family), c.copyBytes(from.Qualifier)
		}
		to.Timestamp, to.Value = from.Timestamp, c.copyBytes(from.Value)
	}
	return copied
}

// isOlderVersion reports whether the cell at index is a further version of the column before it.
func isOlderVersion(cells []Cell, index int) bool {
	return index > 0 && cells[index].Timestamp < cells[index-1].Timestamp &&
		bytes.Equal(cells[index].Qualifier, cells[index-1].Qualifier) && bytes.Equal(cells[index].Family, cells[index-1].Family)
}
