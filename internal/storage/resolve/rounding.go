package resolve

import (
	"math"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// chooseSetTimestamp returns one timestamp for all of operations with IsRoundedSet. It is the whole
// millisecond, unless a cell would then be behind a version, or replace one that its family keeps.
func chooseSetTimestamp(operations []row.Operation, schema *pb.Schema, now Times, readRow RowReader) (int64, error) {
	rounded := row.RoundDown(now.CellTimestamp, time.Millisecond.Microseconds())
	if rounded == now.CellTimestamp || rounded < now.MinRoundedTimestamp {
		return now.CellTimestamp, nil
	}
	var columns []row.Column
	for index := range operations {
		if IsRoundedSet(operations[index]) {
			columns = append(columns, operations[index].GetColumn())
		}
	}
	chosen := rounded
	err := visitNewestCells(columns, readRow, func(cell row.Cell) {
		if cell.Timestamp > rounded || cell.Timestamp == rounded && schema.FindFamily(cell.Family).MaxVersions != 1 {
			chosen = now.CellTimestamp
		}
	})
	return chosen, err
}

// visitNewestCells calls visit with the newest version, without its value, of each of columns that has one.
func visitNewestCells(columns []row.Column, readRow RowReader, visit func(row.Cell)) error {
	return visitCells(row.Selection{Columns: columns, MaxVersions: 1}, readRow, visit)
}

// visitCells calls visit with each selected cell, without its value. selection may have any number of columns.
func visitCells(selection row.Selection, readRow RowReader, visit func(row.Cell)) error {
	selection.OmitValues = true
	for selection.Columns = range slices.Chunk(selection.Columns, row.MaxSelectorCount) {
		selected, err := readRow(&selection)
		if err != nil {
			return err
		}
		cells, err := selected.AppendCells(nil)
		if err != nil {
			return err
		}
		for _, cell := range cells {
			visit(cell)
		}
	}
	return nil
}

// IsMillisecondSet reports whether operation sets a cell at an explicit timestamp that is a whole millisecond.
func IsMillisecondSet(operation *row.Operation) bool {
	return operation.Kind == row.SetCell && operation.Timestamp%time.Millisecond.Microseconds() == 0
}

// adoptFinerTimestamps returns a copy of operations in which each one with IsMillisecondSet has the
// timestamp of its column's newest version within that millisecond, if there is one.
func adoptFinerTimestamps(operations []row.Operation, readRow RowReader) ([]row.Operation, error) {
	type versionKey struct {
		family, qualifier string
		timestamp         int64
	}
	var columns []row.Column
	indexes, older := map[versionKey][]int{}, row.Selection{TimeRange: row.TimeRange{Start: math.MaxInt64}}
	for index, operation := range operations {
		if IsMillisecondSet(&operation) {
			key := versionKey{string(operation.Family), string(operation.Qualifier), operation.Timestamp}
			columns, indexes[key] = append(columns, operation.GetColumn()), append(indexes[key], index)
			older.TimeRange = row.TimeRange{Start: min(older.TimeRange.Start, key.timestamp), End: max(older.TimeRange.End, key.timestamp)}
		}
	}
	older.TimeRange.End = max(older.TimeRange.End+time.Millisecond.Microseconds(), 0) // An overflow gives no bound.
	// A read of a time range visits every version, but most cells are newer than all of them.
	err := visitNewestCells(columns, readRow, func(cell row.Cell) {
		if cell.Timestamp > older.TimeRange.Start {
			older.Columns = append(older.Columns, row.Column{Family: slices.Clone(cell.Family), Qualifier: slices.Clone(cell.Qualifier)})
		}
	})
	if err != nil {
		return nil, err
	}
	operations = slices.Clone(operations)
	return operations, visitCells(older, readRow, func(cell row.Cell) {
		for _, index := range indexes[versionKey{string(cell.Family), string(cell.Qualifier), row.RoundDown(cell.Timestamp, time.Millisecond.Microseconds())}] {
			operations[index].Timestamp = max(operations[index].Timestamp, cell.Timestamp)
		}
	})
}
