package region

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// maxDerivedBytes admits an Append that produces a value of the maximum size.
	maxDerivedBytes = row.MaxValueBytes + 1<<20
	// cellOverheadBytes is what a cell counts besides its names and value.
	cellOverheadBytes = 16
)

// resolution is a mutation evaluated against its row: operations that depend
// on nothing, and the result. A mutation that the row's content rejects has no
// operations, but is logged too, so that a late duplicate cannot succeed.
type resolution struct {
	time       writeTime
	operations []row.Operation
	result     encodedResult
}

// needsRead reports whether the effect of mutation depends on the row.
func needsRead(mutation *row.Mutation) bool {
	for index := range mutation.Operations {
		if isDependent(&mutation.Operations[index]) {
			return true
		}
	}
	return mutation.Condition.Kind != row.ConditionNone && mutation.Condition.Kind != row.ConditionNewFingerprint
}

func isDependent(operation *row.Operation) bool {
	return operation.Kind == row.Increment || operation.Kind == row.Append || operation.Kind == row.AddToCell ||
		operation.Kind == row.DeleteColumn && !operation.TimeRange.IsUnbounded()
}

// resolveMutation evaluates mutation as the write at now, which is after
// every write in set.
func (e *Engine) resolveMutation(
	set *sourceSet, now writeTime, key []byte, mutation *row.Mutation, memory *admission.Reservation, mayBlock bool,
) (*resolution, error) {
	scratch := e.readScratches.Get().(*readScratch)
	defer e.releaseReadScratch(scratch)
	expiryTime := limitExpiry(now.timestamp, now.expiryLimit)
	readRow := func(selection *row.Selection) (*row.Row, error) {
		scratch.prepareQuery(set, now.timestamp, expiryTime, selection, mayBlock)
		scratch.query.Memory = memory
		current, err := scratch.reader.GetRow(&scratch.query, key)
		if current == nil {
			current = &row.Row{}
		}
		return current, err
	}
	digest, err := computeConditionDigest(&mutation.Condition, readRow)
	if err != nil {
		return nil, err
	}
	state := resolver{schema: set.schema, now: now, expiryTime: expiryTime, columns: newColumnSet()}
	for _, selection := range selectDependencies(mutation) {
		// A read of a time range visits every version, but most inputs are for the newest.
		if !selection.TimeRange.IsUnbounded() && !state.columns.hasVersionAfter(selection.Columns, selection.TimeRange.Start) {
			continue
		}
		state.columns.addColumns(selection.Columns)
		if len(selection.Columns) > row.MaxSelectorCount {
			selection.Columns = nil
		}
		current, err := readRow(selection)
		if err != nil {
			return nil, err
		}
		const copyCount = 4 // the loaded cells, the new ones, the result and the log record
		if err := memory.Charge(copyCount * len(current.Data)); err != nil {
			return nil, err
		}
		if rejection := state.columns.loadRow(current); rejection != nil {
			return &resolution{time: now, result: encodeRejection(rejection)}, nil
		}
	}
	operations := mutation.Operations
	if mutation.Condition.Kind != row.ConditionNone {
		state.result.Matched = state.isMatch(&mutation.Condition, digest)
		if !state.result.Matched {
			operations = mutation.ElseOperations
		}
	}
	if rejection := state.applyOperations(operations); rejection != nil {
		return &resolution{time: now, result: encodeRejection(rejection)}, nil
	}
	return &resolution{time: now, operations: state.operations, result: encodeResult(&state.result)}, nil
}

// computeConditionDigest returns nil unless condition is a ConditionDigestEquals.
func computeConditionDigest(condition *row.Condition, readRow func(*row.Selection) (*row.Row, error)) ([]byte, error) {
	if condition.Kind != row.ConditionDigestEquals {
		return nil, nil
	}
	selection, err := condition.GetSelection()
	if err != nil {
		return nil, err
	}
	selected, err := readRow(selection)
	return selected.GetDigest(), err
}

// selectDependencies returns the reads of the versions that the resolver needs, in this
// order: the newest, all of a column with a deleted time range, and those that AddToCell names.
func selectDependencies(mutation *row.Mutation) []*row.Selection {
	newest, all := &row.Selection{MaxVersions: 1}, &row.Selection{}
	aggregated := &row.Selection{TimeRange: row.TimeRange{Start: math.MaxInt64}}
	condition := &mutation.Condition
	if condition.Kind == row.ConditionColumnExists || condition.Kind == row.ConditionValueEquals {
		newest.Columns = append(newest.Columns, row.Column{Family: condition.Family, Qualifier: condition.Qualifier})
	}
	var maxTimestamp int64
	for _, operations := range [][]row.Operation{mutation.Operations, mutation.ElseOperations} {
		for index := range operations {
			switch operation := &operations[index]; {
			case !isDependent(operation):
			case operation.Kind == row.DeleteColumn:
				all.Columns = append(all.Columns, operation.GetColumn())
			case operation.Kind == row.AddToCell:
				newest.Columns, aggregated.Columns = append(newest.Columns, operation.GetColumn()), append(aggregated.Columns, operation.GetColumn())
				aggregated.TimeRange.Start, maxTimestamp = min(aggregated.TimeRange.Start, operation.Timestamp), max(maxTimestamp, operation.Timestamp)
			default:
				newest.Columns = append(newest.Columns, operation.GetColumn())
			}
		}
	}
	if maxTimestamp < math.MaxInt64 {
		aggregated.TimeRange.End = maxTimestamp + 1
	}
	return slices.DeleteFunc([]*row.Selection{newest, all, aggregated}, func(selection *row.Selection) bool { return len(selection.Columns) == 0 })
}

// resolver applies operations to the cells that were read, and emits
// equivalent operations that need no read.
type resolver struct {
	schema       *pb.Schema
	now          writeTime
	expiryTime   int64
	columns      columnSet
	operations   []row.Operation
	result       row.Result
	derivedBytes int
}

func (r *resolver) isMatch(condition *row.Condition, digest []byte) bool {
	if condition.Kind == row.ConditionNewFingerprint {
		return true // buildRowRecord checks it.
	}
	if condition.Kind == row.ConditionDigestEquals {
		return bytes.Equal(digest, condition.Value)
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
		r.insertVersion(row.Cell{
			Family: operation.Family, Qualifier: operation.Qualifier, Timestamp: operation.GetTimestamp(r.now.cellTimestamp), Value: operation.Value,
		})
	}
	r.operations = append(r.operations, *operation)
	return nil
}

func (r *resolver) insertVersion(cell row.Cell) {
	column := r.columns.findColumn(cell.GetColumn())
	if column == nil {
		return
	}
	r.columns.insertVersion(column, cellVersion{timestamp: cell.Timestamp, value: cell.Value})
	// One insertion pushes out at most one version.
	family, versionCount := findFamily(r.schema, cell.Family), column.versions.Len()
	oldest, _ := column.versions.Min()
	isExpired := family.TtlMicroseconds > 0 && oldest.timestamp < r.expiryTime-family.TtlMicroseconds
	if family.MaxVersions > 0 && versionCount > int(family.MaxVersions) || isExpired && versionCount > int(family.MinVersions) {
		column.versions.DeleteMin()
	}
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
	timestamp := r.now.cellTimestamp
	if rounded := roundDown(timestamp, time.Millisecond.Microseconds()); operation.RoundsTimestamp && rounded >= cell.Timestamp {
		timestamp = rounded
	}
	cell.Timestamp = max(roundUp(cell.Timestamp, r.now.granularity), timestamp)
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
