package resolve

import (
	"math"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// A future version is one whose timestamp is above the server's. It would hide a cell with the
// server's timestamp, so such a cell gets a higher one.

func isServerSet(operation *row.Operation) bool {
	return operation.Kind == row.SetCell && operation.Timestamp == row.ServerTimestamp
}

// MayFollowFutureVersion reports whether a cell of mutation with the server's cellTimestamp could be
// hidden by a stored cell, none of which is above maxStoredTimestamp, or by an earlier operation.
func MayFollowFutureVersion(mutation *row.Mutation, cellTimestamp, maxStoredTimestamp int64) bool {
	for _, operations := range [...][]row.Operation{mutation.Operations, mutation.ElseOperations} {
		maxTimestamp := maxStoredTimestamp
		for index := range operations {
			if operation := &operations[index]; operation.HasExplicitTimestamp() {
				maxTimestamp = max(maxTimestamp, operation.Timestamp)
			} else if maxTimestamp > cellTimestamp && isServerSet(operation) {
				return true
			}
		}
	}
	return false
}

// RaiseServerTimestamps returns operations, which must not need a read otherwise, with an explicit
// timestamp in each one that a future version would hide. readFutureCells is as in Readers.
func RaiseServerTimestamps(operations []row.Operation, schema *pb.Schema, now Times, readFutureCells RowReader) ([]row.Operation, error) {
	state := resolver{schema: schema, now: now, columns: newColumnSet()}
	if err := state.loadFutureVersions(operations, readFutureCells); err != nil {
		return nil, err
	}
	err := state.applyOperations(operations)
	return state.operations, err
}

// loadFutureVersions adds the columns that have a future version, or get one from operations.
// No operation depends on their values or older versions, or they would be loaded already.
func (r *resolver) loadFutureVersions(operations []row.Operation, readFutureCells RowReader) error {
	var setColumns, futureColumns []row.Column
	for index := range operations {
		switch operation := &operations[index]; {
		case operation.Kind != row.SetCell || r.columns.findColumn(operation.GetColumn()) != nil:
		case isServerSet(operation):
			setColumns = append(setColumns, operation.GetColumn())
		case operation.Timestamp > r.now.CellTimestamp:
			futureColumns = append(futureColumns, operation.GetColumn())
		}
	}
	r.columns.addColumns(futureColumns)
	return visitNewestCells(setColumns, readFutureCells, func(cell row.Cell) {
		if cell.Timestamp > r.now.CellTimestamp {
			column := row.Column{Family: slices.Clone(cell.Family), Qualifier: slices.Clone(cell.Qualifier)}
			r.columns.addColumns([]row.Column{column})
			r.columns.insertVersion(r.columns.findColumn(column), cellVersion{timestamp: cell.Timestamp})
		}
	})
}

// selectRaisedTimestamp returns the timestamp of an operation with isServerSet, or zero if its column has no future version.
func (r *resolver) selectRaisedTimestamp(operation *row.Operation) int64 {
	column := r.columns.findColumn(operation.GetColumn())
	if column == nil {
		return 0
	}
	newest, _ := column.versions.Max()
	if newest.timestamp <= r.now.CellTimestamp {
		return 0
	}
	// Steps of a millisecond would outrun the clock in a column with over 1,000 writes a second,
	// so a version that the family does not keep is replaced.
	isReplaced := (r.now.Granularity > 1 || operation.RoundsTimestamp) && r.schema.FindFamily(operation.Family).MaxVersions == 1
	timestamp := newest.timestamp
	if !isReplaced && timestamp != column.raisedTimestamp && timestamp < math.MaxInt64 {
		timestamp++
	}
	column.raisedTimestamp = row.RoundUp(timestamp, r.now.Granularity)
	return column.raisedTimestamp
}
