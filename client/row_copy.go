package client

import (
	"bytes"
	"cmp"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// WithRowReuse returns a handle whose Scan, MultiScan and Start methods allocate nothing per
// row. A row or result is then valid only in the iteration or callback that receives it, and
// [Row.Clone] keeps it. Use it where no row is kept and the client's CPU limits the rate.
// It is not the default, because a kept row would change without an error; journal/long-scans.md
// has the gain.
func (t *Table) WithRowReuse() *Table {
	copied := *t
	copied.reusesRows = true
	return &copied
}

// rowConsumer is how one Scan or MultiScan builds the rows for its caller.
type rowConsumer struct {
	// copier is nil if the rows alias their page. Only those have an admitRow.
	copier   *row.Copier
	admitRow rowAdmission
}

var rowCopiers = sync.Pool{New: func() any { return new(row.Copier) }}

// newRowConsumer returns a consumer whose releaseCopier must be called.
func (t *Table) newRowConsumer() rowConsumer {
	if t.reusesRows {
		return rowConsumer{admitRow: t.admitRow}
	}
	return rowConsumer{copier: rowCopiers.Get().(*row.Copier)}
}

func (c rowConsumer) releaseCopier() {
	if c.copier != nil {
		c.copier.Reset()
		rowCopiers.Put(c.copier)
	}
}

// copyFirstRow is Buffer.decodeFirstRow into memory of the row's own.
func copyFirstRow(page []byte) (Row, error) {
	if len(page) == 0 {
		return Row{}, nil
	}
	consumer := rowConsumer{copier: rowCopiers.Get().(*row.Copier)}
	defer consumer.releaseCopier()
	var reader row.PageReader
	reader.Reset(page)
	copies, err := consumer.copier.CopyRows(&reader, 1)
	if copies.GetRowCount() == 0 {
		return Row{}, cmp.Or(err, reader.Err())
	}
	key, cells := copies.GetRow(0)
	return Row{Key: key, Cells: castSlice[Cell](cells)}, nil
}

// cloneRow copies source with two allocations.
func cloneRow(source Row) Row {
	dataBytes := len(source.Key)
	for index := range source.Cells {
		cell := &source.Cells[index]
		if dataBytes += len(cell.Value); !isOlderVersion(source.Cells, index) {
			dataBytes += len(cell.Family) + len(cell.Qualifier)
		}
	}
	data := make([]byte, dataBytes)
	copyBytes := func(field []byte) (copied []byte) {
		if field != nil {
			copied, data = data[:len(field):len(field)], data[len(field):]
			copy(copied, field)
		}
		return copied
	}
	copied := Row{Key: copyBytes(source.Key)}
	if len(source.Cells) > 0 {
		copied.Cells = make([]Cell, len(source.Cells))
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
	return copied
}

// isOlderVersion reports whether the cell at index is a further version of the column before it.
func isOlderVersion(cells []Cell, index int) bool {
	return index > 0 && cells[index].Timestamp < cells[index-1].Timestamp &&
		bytes.Equal(cells[index].Qualifier, cells[index-1].Qualifier) && bytes.Equal(cells[index].Family, cells[index-1].Family)
}
