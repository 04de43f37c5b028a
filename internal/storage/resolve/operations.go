package resolve

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// maxDerivedBytes admits an Append that produces a value of the maximum size.
	maxDerivedBytes = row.MaxValueBytes + 1<<20
	// cellOverheadBytes is what a cell counts besides its names and value.
	cellOverheadBytes = 16
)

// resolver applies operations to the cells that were read, and emits
// equivalent operations that need no read.
type resolver struct {
	schema       *pb.Schema
	now          Times
	columns      columnSet
	operations   []row.Operation
	result       row.Result
	derivedBytes int
	// setTimestamp is zero, or that of the operations with IsRoundedSet.
	setTimestamp int64
}

func (r *resolver) isMatch(condition *row.Condition, isSelectionMatch bool) bool {
	if condition.HasSelection() || condition.Kind == row.ConditionAllDigestsEqual {
		return isSelectionMatch
	}
	newest, exists := r.columns.findColumn(row.Column{Family: condition.Family, Qualifier: condition.Qualifier}).versions.Max()
	return exists && (condition.Kind == row.ConditionColumnExists || bytes.Equal(newest.value, condition.Value))
}

// applyOperations resolves the deletions of a column's time ranges, however many,
// into one column tombstone and the surviving versions, so that a version beyond
// the limit cannot return.
func (r *resolver) applyOperations(operations []row.Operation) error {
	for index := range operations {
		if err := r.applyOperation(&operations[index]); err != nil {
			return err
		}
	}
	for _, column := range r.columns.all {
		if column.needsRewrite {
			if err := r.rewriteColumn(column); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *resolver) applyOperation(operation *row.Operation) error {
	switch operation.Kind {
	case row.Increment, row.Append:
		return r.modifyCell(operation)
	case row.AddToCell:
		return r.addToCell(operation)
	case row.DeleteColumn:
		if column := r.columns.findColumn(operation.GetColumn()); isDependent(operation) {
			column.deleteVersions(operation.TimeRange)
			return nil
		} else if column != nil {
			column.versions.Clear(false)
		}
	case row.DeleteFamily:
		r.columns.deleteFamily(string(operation.Family))
	case row.DeleteRow:
		r.columns.deleteRow()
	case row.SetCell:
		if timestamp := r.selectSetTimestamp(operation); timestamp != 0 {
			operation = new(*operation)
			operation.Timestamp = timestamp
		}
		r.insertVersion(row.Cell{
			Family: operation.Family, Qualifier: operation.Qualifier, Timestamp: operation.GetTimestamp(r.now.CellTimestamp), Value: operation.Value,
		})
	}
	r.operations = append(r.operations, *operation)
	return nil
}

// selectSetTimestamp returns zero if a SetCell keeps its Timestamp.
func (r *resolver) selectSetTimestamp(operation *row.Operation) (timestamp int64) {
	if isServerSet(operation) {
		timestamp = r.selectRaisedTimestamp(operation)
	}
	if timestamp == 0 && IsRoundedSet(*operation) && r.now.Granularity <= 1 {
		return r.setTimestamp
	}
	return timestamp
}

func (r *resolver) insertVersion(cell row.Cell) {
	column := r.columns.findColumn(cell.GetColumn())
	if column == nil {
		return
	}
	r.columns.insertVersion(column, cellVersion{timestamp: cell.Timestamp, value: cell.Value})
	// One insertion pushes out at most one version.
	family, versionCount := r.schema.FindFamily(cell.Family), column.versions.Len()
	oldest, _ := column.versions.Min()
	isExpired := family.TtlMicroseconds > 0 && oldest.timestamp < r.now.ExpiryTime-family.TtlMicroseconds
	if family.MaxVersions > 0 && versionCount > int(family.MaxVersions) || isExpired && versionCount > int(family.MinVersions) {
		column.versions.DeleteMin()
	}
}

// chooseTimestamp returns the server's timestamp, rounded if operation asks for that and the result is at least minTimestamp.
func (r *resolver) chooseTimestamp(operation *row.Operation, minTimestamp int64) int64 {
	rounded := row.RoundDown(r.now.CellTimestamp, time.Millisecond.Microseconds())
	if operation.RoundsTimestamp && rounded >= max(minTimestamp, r.now.MinRoundedTimestamp) {
		return rounded
	}
	return r.now.CellTimestamp
}

// modifyCell resolves an Increment or Append. The new cell is never older than
// the one it was computed from, so it becomes the newest version.
func (r *resolver) modifyCell(operation *row.Operation) error {
	cell := row.Cell{Family: operation.Family, Qualifier: operation.Qualifier}
	if newest, exists := r.columns.findColumn(operation.GetColumn()).versions.Max(); exists {
		cell.Timestamp, cell.Value = newest.timestamp, newest.value
	} else if operation.Kind == row.Increment {
		cell.Value = make([]byte, 8)
	}
	cell.Timestamp = max(row.RoundUp(cell.Timestamp, r.now.Granularity), r.chooseTimestamp(operation, cell.Timestamp))
	switch length := len(cell.Value); {
	case operation.Kind == row.Increment && length != 8:
		return fmt.Errorf("increment column %s:%q: its value has %d bytes, expected 8", cell.Family, cell.Qualifier, length)
	case operation.Kind == row.Increment:
		cell.Value = binary.BigEndian.AppendUint64(nil, binary.BigEndian.Uint64(cell.Value)+uint64(operation.Amount))
	case length+len(operation.Value) > row.MaxValueBytes:
		return fmt.Errorf("append %d bytes to column %s:%q of %d bytes: the limit is %d",
			len(operation.Value), cell.Family, cell.Qualifier, length, row.MaxValueBytes)
	default:
		cell.Value = slices.Concat(cell.Value, operation.Value)
	}
	r.insertVersion(cell)
	r.result.Cells = append(r.result.Cells, cell)
	r.emitCell(&cell)
	return r.countDerivedCell(&cell)
}

func (r *resolver) rewriteColumn(column *columnVersions) (err error) {
	r.operations = slices.Grow(r.operations, 1+column.versions.Len())
	r.operations = append(r.operations, row.Operation{Kind: row.DeleteColumn, Family: column.Family, Qualifier: column.Qualifier})
	for version := range column.listVersions(0) {
		cell := row.Cell{Family: column.Family, Qualifier: column.Qualifier, Timestamp: version.timestamp, Value: version.value}
		r.emitCell(&cell)
		if version.isStored && err == nil {
			err = r.countDerivedCell(&cell)
		}
	}
	return err
}

func (r *resolver) emitCell(cell *row.Cell) {
	r.operations = append(r.operations, row.Operation{
		Kind: row.SetCell, Family: cell.Family, Qualifier: cell.Qualifier, Timestamp: cell.Timestamp, Value: cell.Value,
	})
}

// countDerivedCell bounds the cells that derive from the row, because the log
// record holds them, twice if they are in the result.
func (r *resolver) countDerivedCell(cell *row.Cell) error {
	r.derivedBytes += len(cell.Family) + len(cell.Qualifier) + len(cell.Value) + cellOverheadBytes
	if r.derivedBytes > maxDerivedBytes {
		return fmt.Errorf("mutation rewrites over %d bytes of existing cells, at column %s:%q", maxDerivedBytes, cell.Family, cell.Qualifier)
	}
	return nil
}
