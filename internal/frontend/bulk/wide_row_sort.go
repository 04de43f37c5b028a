package bulk

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/spool"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// maxAssembledRowBytes is the sum of estimateAssembledBytes above which a row is sorted in a temporary file.
const maxAssembledRowBytes = 64 << 20

// wideRowSorter is an external sort of the cells of the staged rows that are too large for memory.
type wideRowSorter struct {
	// keys ascend.
	keys [][]byte
	// cells has one record for each staged cell, with the key of appendSortKey. Equal cells keep the order of the input.
	cells spool.Spool
}

func appendRowIndex(buffer []byte, rowIndex int) []byte {
	return binary.BigEndian.AppendUint32(buffer, uint32(rowIndex))
}

// appendSortKey appends an encoding whose byte order is that of rowIndex, and then that of compareCells.
func appendSortKey(buffer []byte, rowIndex int, cell *client.Cell) []byte {
	buffer = appendRowIndex(buffer, rowIndex)
	for _, name := range [][]byte{cell.Family, cell.Qualifier} {
		for _, character := range name {
			if buffer = append(buffer, character); character == 0 {
				buffer = append(buffer, 1)
			}
		}
		buffer = append(buffer, 0, 0)
	}
	return binary.BigEndian.AppendUint64(buffer, ^uint64(cell.Timestamp))
}

// sortRows copies the cells of w.keys from rows.
func (w *wideRowSorter) sortRows(ctx context.Context, rows *spool.Spool) error {
	w.cells.MaxSpillCount = 1 // One goroutine fills no more runs than another one sorts.
	var decoded client.Row
	var sortKey, cellRecord []byte
	for rowIndex, key := range w.keys {
		err := rows.VisitRange(client.Range{Start: key, End: row.AppendSuccessor(nil, key)}, func(record []byte, from spool.Origin) error {
			_, err := spool.DecodeRecord(record, &decoded)
			for index := 0; index < len(decoded.Cells) && err == nil; index++ {
				sortKey = appendSortKey(sortKey[:0], rowIndex, &decoded.Cells[index])
				cellRecord = spool.AppendRecord(cellRecord[:0], sortKey, decoded.Cells[index:index+1])
				err = w.cells.AddRecord(cellRecord, from)
			}
			return cmp.Or(err, ctx.Err())
		})
		if err != nil {
			return err
		}
	}
	return w.cells.FinishRuns()
}

// visitCells visits each staged cell of the row at rowIndex in the order of a row, repeated ones too. visit may retain it.
func (w *wideRowSorter) visitCells(ctx context.Context, rowIndex int, visit func(client.Cell, spool.Origin) error) error {
	var decoded client.Row
	sortKeys := client.Range{Start: appendRowIndex(nil, rowIndex), End: appendRowIndex(nil, rowIndex+1)}
	return w.cells.VisitRange(sortKeys, func(record []byte, from spool.Origin) error {
		if _, err := spool.DecodeRecord(bytes.Clone(record), &decoded); err != nil {
			return err
		}
		return cmp.Or(visit(decoded.Cells[0], from), ctx.Err())
	})
}

// visitRow visits the row at rowIndex in the groups that spool.SplitCells yields for the whole merged row. Cells
// with row.ServerTimestamp get serverTimestamp, which may be that constant.
func (w *wideRowSorter) visitRow(ctx context.Context, rowIndex int, serverTimestamp int64, visit func(client.Row) error) error {
	group := cellGrouper{visit: visit, current: client.Row{Key: w.keys[rowIndex]}}
	// held is empty, or has the cell that has received serverTimestamp. It waits for the newer versions of its column.
	var held []client.Cell
	err := w.visitCells(ctx, rowIndex, func(cell client.Cell, _ spool.Origin) error {
		if len(held) > 0 && (compareColumn(held[0], cell.GetColumn()) != 0 || cell.Timestamp != row.ServerTimestamp && compareCells(held[0], cell) <= 0) {
			if err := group.addCell(held[0]); err != nil {
				return err
			}
			held = held[:0]
		}
		if cell.Timestamp == row.ServerTimestamp {
			cell.Timestamp = serverTimestamp
			held = append(held[:0], cell)
			return nil
		}
		return group.addCell(cell)
	})
	if err == nil && len(held) > 0 {
		err = group.addCell(held[0])
	}
	if err != nil {
		return err
	}
	return group.finishRow()
}

// cellGrouper keeps the last of equal cells, which arrive in the order of a row, and visits them in groups that each fit one mutation.
type cellGrouper struct {
	visit   func(client.Row) error
	current client.Row
	size    spool.MutationSize
	// last is not in current yet, because the next cell may replace it.
	last    client.Cell
	hasLast bool
}

func (g *cellGrouper) addCell(cell client.Cell) (err error) {
	if g.hasLast && compareCells(g.last, cell) != 0 {
		err = g.appendLastCell()
	}
	g.last, g.hasLast = cell, true
	return err
}

func (g *cellGrouper) appendLastCell() (err error) {
	if beginsMutation := g.size.AddCell(&g.last); beginsMutation {
		err = g.visit(g.current)
		clear(g.current.Cells)
		g.current.Cells = g.current.Cells[:0]
	}
	g.current.Cells = append(g.current.Cells, g.last)
	return err
}

// finishRow follows at least one addCell.
func (g *cellGrouper) finishRow() error {
	if err := g.appendLastCell(); err != nil {
		return err
	}
	return g.visit(g.current)
}
