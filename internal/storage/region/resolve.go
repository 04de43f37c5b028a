package region

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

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
	return operation.Kind == row.Increment || operation.Kind == row.Append ||
		operation.Kind == row.DeleteColumn && !operation.TimeRange.IsUnbounded()
}

// resolveMutation evaluates mutation as the write at now, which is after
// every write in set.
func (e *Engine) resolveMutation(set *sourceSet, now writeTime, key []byte, mutation *row.Mutation, mayBlock bool) (*resolution, error) {
	scratch := e.readScratches.Get().(*readScratch)
	defer e.releaseReadScratch(scratch)
	expiryTime := limitExpiry(now.timestamp, now.expiryLimit)
	scratch.prepareQuery(set, now.timestamp, expiryTime, selectDependencies(mutation), mayBlock)
	current, err := scratch.reader.GetRow(&scratch.query, key)
	if err != nil {
		return nil, err
	}
	if current == nil {
		current = &row.Row{}
	}
	state := resolver{schema: set.schema, now: now, expiryTime: expiryTime, families: map[string]map[string][]row.Cell{}}
	if err := state.loadRow(current); err != nil {
		return nil, err
	}
	operations := mutation.Operations
	if mutation.Condition.Kind != row.ConditionNone {
		if state.result.Matched = state.isMatch(&mutation.Condition, current); !state.result.Matched {
			operations = mutation.ElseOperations
		}
	}
	for index := range operations {
		if rejection := state.applyOperation(&operations[index]); rejection != nil {
			return &resolution{time: now, result: encodeRejection(rejection)}, nil
		}
	}
	return &resolution{time: now, operations: state.operations, result: encodeResult(&state.result)}, nil
}

// selectDependencies returns the cells that the effect of mutation depends on.
func selectDependencies(mutation *row.Mutation) *row.Selection {
	selection := &row.Selection{MaxVersions: 1}
	switch condition := &mutation.Condition; condition.Kind {
	case row.ConditionDigestEquals:
		return nil
	case row.ConditionColumnExists, row.ConditionValueEquals:
		selection.Columns = append(selection.Columns, row.Column{Family: condition.Family, Qualifier: condition.Qualifier})
	}
	for _, operations := range [][]row.Operation{mutation.Operations, mutation.ElseOperations} {
		for index := range operations {
			if operation := &operations[index]; isDependent(operation) {
				selection.Columns = append(selection.Columns, operation.GetColumn())
				if operation.Kind == row.DeleteColumn {
					selection.MaxVersions = 0
				}
			}
		}
	}
	if len(selection.Columns) > row.MaxSelectorCount {
		selection.Columns = nil
	}
	return selection
}

// resolver applies operations to the cells that were read, and emits
// equivalent operations that need no read.
type resolver struct {
	schema     *pb.Schema
	now        writeTime
	expiryTime int64
	// families holds the cells by family and qualifier, oldest first.
	families     map[string]map[string][]row.Cell
	operations   []row.Operation
	result       row.Result
	derivedBytes int
}

func (r *resolver) loadRow(current *row.Row) error {
	// The emitted operations outlive the reader that owns current.
	owned := row.Row{Layout: bytes.Clone(current.Layout), MinTimestamp: current.MinTimestamp, Data: bytes.Clone(current.Data)}
	cells, err := owned.AppendCells(nil)
	for _, cell := range slices.Backward(cells) {
		r.setVersions(cell.GetColumn(), append(r.getVersions(cell.GetColumn()), cell))
	}
	return err
}

func (r *resolver) getVersions(column row.Column) []row.Cell {
	return r.families[string(column.Family)][string(column.Qualifier)]
}

func (r *resolver) setVersions(column row.Column, versions []row.Cell) {
	if r.families[string(column.Family)] == nil {
		r.families[string(column.Family)] = map[string][]row.Cell{}
	}
	r.families[string(column.Family)][string(column.Qualifier)] = versions
}

func (r *resolver) isMatch(condition *row.Condition, current *row.Row) bool {
	if condition.Kind == row.ConditionNewFingerprint {
		return true // buildRowRecord checks it.
	}
	if condition.Kind == row.ConditionDigestEquals {
		return bytes.Equal(current.GetDigest(), condition.Value)
	}
	versions := r.getVersions(row.Column{Family: condition.Family, Qualifier: condition.Qualifier})
	return len(versions) > 0 &&
		(condition.Kind == row.ConditionColumnExists || bytes.Equal(versions[len(versions)-1].Value, condition.Value))
}

func (r *resolver) applyOperation(operation *row.Operation) error {
	switch operation.Kind {
	case row.Increment, row.Append:
		return r.modifyCell(operation)
	case row.DeleteColumn:
		if isDependent(operation) {
			return r.deleteVersions(operation)
		}
		r.setVersions(operation.GetColumn(), nil)
	case row.DeleteFamily:
		delete(r.families, string(operation.Family))
	case row.DeleteRow:
		clear(r.families)
	case row.SetCell:
		r.insertVersion(row.Cell{
			Family: operation.Family, Qualifier: operation.Qualifier, Timestamp: operation.GetTimestamp(r.now.cellTimestamp), Value: operation.Value,
		})
	}
	r.operations = append(r.operations, *operation)
	return nil
}

func (r *resolver) insertVersion(cell row.Cell) {
	family := findFamily(r.schema, cell.Family)
	versions := r.getVersions(cell.GetColumn())
	index, exists := slices.BinarySearchFunc(versions, cell.Timestamp, func(version row.Cell, timestamp int64) int {
		return cmp.Compare(version.Timestamp, timestamp)
	})
	if exists {
		versions[index] = cell
	} else if versions = slices.Insert(versions, index, cell); family.MaxVersions > 0 && len(versions) > int(family.MaxVersions) {
		versions = versions[1:]
	}
	// One insertion leaves at most one expired version beyond MinVersions.
	if family.TtlMicroseconds > 0 && versions[0].Timestamp < r.expiryTime-family.TtlMicroseconds && len(versions) > int(family.MinVersions) {
		versions = versions[1:]
	}
	r.setVersions(cell.GetColumn(), versions)
}

// modifyCell resolves an Increment or Append. The new cell is never older than
// the one it was computed from, so it becomes the newest version.
func (r *resolver) modifyCell(operation *row.Operation) error {
	cell := row.Cell{Family: operation.Family, Qualifier: operation.Qualifier}
	if versions := r.getVersions(operation.GetColumn()); len(versions) > 0 {
		cell = versions[len(versions)-1]
	} else if operation.Kind == row.Increment {
		cell.Value = make([]byte, 8)
	}
	cell.Timestamp = max(roundUp(cell.Timestamp, r.now.granularity), r.now.cellTimestamp)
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
	return r.emitCell(&cell)
}

// deleteVersions resolves the deletion of a time range into a column tombstone
// and the surviving versions, so that a version beyond the limit cannot return.
func (r *resolver) deleteVersions(operation *row.Operation) error {
	versions := r.getVersions(operation.GetColumn())
	previousCount := len(versions)
	versions = slices.DeleteFunc(versions, func(version row.Cell) bool { return operation.TimeRange.Contains(version.Timestamp) })
	if len(versions) == previousCount {
		return nil
	}
	r.setVersions(operation.GetColumn(), versions)
	r.operations = append(r.operations, row.Operation{Kind: row.DeleteColumn, Family: operation.Family, Qualifier: operation.Qualifier})
	for index := range versions {
		if err := r.emitCell(&versions[index]); err != nil {
			return err
		}
	}
	return nil
}

// emitCell writes a cell that derives from the row. Such cells are bounded
// because the log record holds them, twice if they are in the result.
func (r *resolver) emitCell(cell *row.Cell) error {
	r.operations = append(r.operations, row.Operation{
		Kind: row.SetCell, Family: cell.Family, Qualifier: cell.Qualifier, Timestamp: cell.Timestamp, Value: cell.Value,
	})
	r.derivedBytes += len(cell.Family) + len(cell.Qualifier) + len(cell.Value) + cellOverheadBytes
	if r.derivedBytes > maxDerivedBytes {
		return fmt.Errorf("mutation rewrites over %d bytes of existing cells, at column %s:%q", maxDerivedBytes, cell.Family, cell.Qualifier)
	}
	return nil
}
