package consumer

import (
	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// maxPartBytes is the size of a mutation that a server accepts under any memory budget.
	maxPartBytes = 1 << 20
	// cellOverheadBytes is what a server charges for one operation.
	cellOverheadBytes = row.OperationBytes
)

// IsWide reports whether DivideChange divides change. A change can exceed the request that caused
// it, by its timestamps and the results of appends.
func IsWide(change client.Change) bool {
	deletionCount, cellCount := countPartOperations(change)
	return deletionCount < len(change.DeletedColumns) || cellCount < len(change.Cells)
}

// DivideChange appends parts with the effect of change, whose deletions precede its cells. A part
// has one cell, or fits any memory budget.
func DivideChange(parts []client.Change, change client.Change) []client.Change {
	for IsWide(change) {
		part := change
		deletionCount, cellCount := countPartOperations(change)
		part.DeletedColumns, part.Cells = change.DeletedColumns[:deletionCount:deletionCount], change.Cells[:cellCount:cellCount]
		parts = append(parts, part)
		// Without a time, no part is combined with another again.
		change = client.Change{Kind: client.ChangePut, Key: change.Key, DeletedColumns: change.DeletedColumns[deletionCount:], Cells: change.Cells[cellCount:]}
	}
	return append(parts, change)
}

// countPartOperations returns how many of the deleted columns and cells of change its first part has.
func countPartOperations(change client.Change) (deletionCount, cellCount int) {
	sizeBytes := 0
	for index, column := range change.DeletedColumns {
		sizeBytes += cellOverheadBytes + len(column.Family) + len(column.Qualifier)
		if index > 0 && sizeBytes > maxPartBytes {
			return index, 0
		}
	}
	deletionCount = len(change.DeletedColumns)
	for index, cell := range change.Cells {
		sizeBytes += cellOverheadBytes + len(cell.Family) + len(cell.Qualifier) + len(cell.Value)
		if deletionCount+index > 0 && sizeBytes > maxPartBytes {
			return deletionCount, index
		}
	}
	return deletionCount, len(change.Cells)
}
