// Package resolve evaluates a mutation that depends on its row, such as an increment or
// a conditional write, into operations that depend on nothing. Only those are logged, so
// a replay never reads.
package resolve

import (
	"bytes"
	"math"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// NeedsRead reports whether the effect of mutation depends on the row.
func NeedsRead(mutation *row.Mutation) bool {
	for index := range mutation.Operations {
		if isDependent(&mutation.Operations[index]) {
			return true
		}
	}
	return mutation.Condition.Kind != row.ConditionNone
}

func isDependent(operation *row.Operation) bool {
	return operation.Kind == row.Increment || operation.Kind == row.Append || operation.Kind == row.AddToCell ||
		operation.Kind == row.DeleteColumn && !operation.TimeRange.IsUnbounded()
}

// IsRoundedSet reports whether operation sets a cell at the server's time in whole milliseconds.
// Its effect depends on the row only if that has a later version, which the region may rule out.
func IsRoundedSet(operation row.Operation) bool {
	return operation.Kind == row.SetCell && operation.Timestamp == row.ServerTimestamp && operation.RoundsTimestamp
}

// Times are the clocks of a write, in microseconds.
type Times struct {
	// CellTimestamp is the server's timestamp for new cells, a multiple of Granularity.
	CellTimestamp, Granularity int64
	// ExpiryTime is the TTL clock.
	ExpiryTime int64
	// MinRoundedTimestamp is the least to which CellTimestamp may be rounded down.
	MinRoundedTimestamp int64
	// CheckedTimes is as for MayBeHidden.
	CheckedTimes row.TimeRange
}

// Outcome is an evaluated mutation.
type Outcome struct {
	Operations []row.Operation
	Result     row.Result
	// Rejection is set, and nothing else, if the row's content makes the mutation invalid.
	Rejection error
}

// RowReader returns the selected cells of the mutated row, valid until its next call.
type RowReader func(*row.Selection) (*row.Row, error)

// Readers read the mutated row.
type Readers struct {
	ReadRow RowReader
	// ReadFutureCells may omit the cells up to Times.CellTimestamp. It is nil unless MayFollowFutureVersion.
	ReadFutureCells RowReader
	// ReadCheckedCells may omit the cells up to the start of Times.CheckedTimes. HasClientTimestamp reports
	// whether a client is known to have dated one of its cells. Both are nil if that range is zero.
	ReadCheckedCells   RowReader
	HasClientTimestamp func(*row.Cell) bool
}

// EvaluateMutation reads the cells on which mutation depends, and charges their copies
// to memory. The families of mutation must be in schema.
func EvaluateMutation(mutation *row.Mutation, schema *pb.Schema, now Times, memory *admission.Reservation, readers Readers) (Outcome, error) {
	readRow := readers.ReadRow
	isSelectionMatch, err := matchSelections(&mutation.Condition, memory, readRow)
	if err != nil {
		return Outcome{}, err
	}
	state := resolver{schema: schema, now: now, columns: newColumnSet()}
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
			return Outcome{}, err
		}
		const copyCount = 4 // the loaded cells, the new ones, the result and the log record
		if err := memory.Charge(copyCount * len(current.Data)); err != nil {
			return Outcome{}, err
		}
		if rejection := state.columns.loadRow(current); rejection != nil {
			return Outcome{Rejection: rejection}, nil
		}
	}
	operations := mutation.Operations
	if mutation.Condition.Kind != row.ConditionNone {
		state.result.Matched = state.isMatch(&mutation.Condition, isSelectionMatch)
		if !state.result.Matched {
			operations = mutation.ElseOperations
		}
	}
	if mutation.Flags&row.ReplacesFinerVersions != 0 && now.Granularity <= 1 {
		if operations, err = adoptFinerTimestamps(operations, readRow); err != nil {
			return Outcome{}, err
		}
	}
	if rejection, err := findHiddenSet(operations, now.CheckedTimes, readers); rejection != nil || err != nil {
		return Outcome{Rejection: rejection}, err
	}
	if state.setTimestamp, err = chooseSetTimestamp(operations, schema, now, readRow); err != nil {
		return Outcome{}, err
	}
	if readers.ReadFutureCells != nil {
		if err := state.loadFutureVersions(operations, readers.ReadFutureCells); err != nil {
			return Outcome{}, err
		}
	}
	if rejection := state.applyOperations(operations); rejection != nil {
		return Outcome{Rejection: rejection}, nil
	}
	return Outcome{Operations: state.operations, Result: state.result}, nil
}

// matchSelections reports whether each of the condition's ListSelectionParts holds. Their reads reuse one charge.
func matchSelections(condition *row.Condition, memory *admission.Reservation, readRow RowReader) (bool, error) {
	parts, err := condition.ListSelectionParts()
	initialBytes := memory.GetChargedBytes()
	for index := range parts {
		memory.Uncharge(memory.GetChargedBytes() - initialBytes)
		if isMatch, err := matchSelection(&parts[index], readRow); !isMatch || err != nil {
			return false, err
		}
	}
	return true, err
}

func matchSelection(condition *row.Condition, readRow RowReader) (bool, error) {
	selection, err := condition.GetSelection()
	if err != nil {
		return false, err
	}
	selected, err := readRow(selection)
	if condition.Kind == row.ConditionDigestEquals {
		return bytes.Equal(selected.GetDigest(), condition.Value), err
	}
	return (len(selected.Key) > 0) == (condition.Kind == row.ConditionSelectionExists), err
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
