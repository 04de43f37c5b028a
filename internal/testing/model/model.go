// Package model is the reference implementation of the data model. It stores
// the visible cells and nothing else, so it has no tombstones, files or read
// points whose timing could change an answer. Tests compare the engine with it.
//
// Invariants:
//   - An answer is a function of the mutations in their order and of the clock.
//   - A delete removes what exists; it never affects a later write.
//   - A cell beyond its family's limits is removed at once and never returns.
package model

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// ErrRejected is the error of a mutation that the data model does not allow.
var ErrRejected = errors.New("mutation rejected")

// Row is a key and its cells, ordered by column and descending timestamp.
type Row struct {
	Key   string
	Cells []row.Cell
}

// Table holds the rows of one table.
type Table struct {
	families map[string]*pb.Family
	rows     map[string][]row.Cell
	clock    int64
}

// NewTable returns an empty table.
func NewTable(schema *pb.Schema) *Table {
	table := &Table{rows: map[string][]row.Cell{}}
	table.SetSchema(schema)
	return table
}

// SetSchema replaces the families and their limits.
func (t *Table) SetSchema(schema *pb.Schema) {
	t.families = map[string]*pb.Family{}
	for _, family := range schema.Families {
		t.families[family.Name] = family
	}
	t.AdvanceClock(t.clock)
}

// AdvanceClock sets the time in microseconds, unless that moves it backwards.
// The clock expires cells and is the timestamp that the server assigns.
func (t *Table) AdvanceClock(timestamp int64) {
	t.clock = max(t.clock, timestamp)
	for key, cells := range t.rows {
		t.rows[key] = t.applyLimits(cells)
	}
}

// Mutate applies a mutation to one row, completely or not at all.
func (t *Table) Mutate(key string, mutation *row.Mutation) (row.Result, error) {
	for _, operation := range slices.Concat(mutation.Operations, mutation.ElseOperations) {
		if operation.Kind != row.DeleteRow && !isAccepted(t.families[string(operation.Family)], &operation) {
			return row.Result{}, ErrRejected
		}
	}
	cells := slices.Clone(t.rows[key])
	result := row.Result{Matched: isMatch(&mutation.Condition, cells)}
	operations := mutation.Operations
	if mutation.Condition.Kind != row.ConditionNone && !result.Matched {
		operations = mutation.ElseOperations
	}
	raisedTimestamps := map[[2]string]int64{}
	for _, operation := range operations {
		switch operation.Kind {
		case row.SetCell:
			cell := row.Cell{Family: operation.Family, Qualifier: operation.Qualifier, Timestamp: operation.Timestamp, Value: operation.Value}
			if cell.Timestamp == row.ServerTimestamp {
				cell.Timestamp = t.selectServerTimestamp(cells, cell.GetColumn(), raisedTimestamps)
			}
			cells = t.setCell(cells, cell)
		case row.Increment, row.Append:
			cell, err := t.modifyCell(cells, &operation)
			if err != nil {
				return row.Result{}, err
			}
			cells, result.Cells = t.setCell(cells, cell), append(result.Cells, cell)
		case row.AddToCell:
			cells = t.setCell(cells, t.aggregateCell(cells, &operation))
		default:
			cells = slices.DeleteFunc(cells, func(cell row.Cell) bool { return isDeleted(&cell, &operation) })
		}
	}
	t.rows[key] = cells
	return result, nil
}

// DeleteRange removes the rows in keys.
func (t *Table) DeleteRange(keys row.Range) {
	maps.DeleteFunc(t.rows, func(key string, _ []row.Cell) bool { return keys.Contains([]byte(key)) })
}

// Scan returns the rows in keys that have a selected cell, in ascending order.
func (t *Table) Scan(keys row.Range, selection *row.Selection) []Row {
	var rows []Row
	selectedKeys := slices.DeleteFunc(slices.Collect(maps.Keys(t.rows)), func(key string) bool { return !keys.Contains([]byte(key)) })
	slices.Sort(selectedKeys)
	for _, key := range selectedKeys {
		cells := filterCells(t.rows[key], func(cell *row.Cell, newerCount uint32) bool {
			return isColumnSelected(cell, selection) && selection.TimeRange.Contains(cell.Timestamp) &&
				(selection.MaxVersions == 0 || newerCount < selection.MaxVersions)
		})
		if len(cells) == 0 {
			continue
		}
		if selection.MaxCells > 0 {
			cells = cells[:min(len(cells), int(selection.MaxCells))]
		}
		for index := 0; selection.OmitValues && index < len(cells); index++ {
			cells[index].Value = nil
		}
		if selection.KeysOnly {
			cells = nil
		}
		rows = append(rows, Row{Key: key, Cells: cells})
	}
	return rows
}

// GetDigest returns the value that ConditionDigestEquals compares with.
func (t *Table) GetDigest(key string) []byte { return computeDigest(t.rows[key]) }

func (t *Table) setCell(cells []row.Cell, cell row.Cell) []row.Cell {
	index, exists := slices.BinarySearchFunc(cells, cell, func(left, right row.Cell) int {
		return cmp.Or(left.GetColumn().Compare(right.GetColumn()), cmp.Compare(right.Timestamp, left.Timestamp))
	})
	if exists {
		cells = slices.Delete(cells, index, index+1)
	}
	return t.applyLimits(slices.Insert(cells, index, cell))
}

// selectServerTimestamp returns the clock, or the timestamp above the column's newest if that is in
// the future. raisedTimestamps has the mutation's earlier results of that kind, which it uses again.
func (t *Table) selectServerTimestamp(cells []row.Cell, column row.Column, raisedTimestamps map[[2]string]int64) int64 {
	newest, _ := findNewest(cells, column)
	if newest.Timestamp <= t.clock {
		return t.clock
	}
	name := [2]string{string(column.Family), string(column.Qualifier)}
	if raisedTimestamps[name] != newest.Timestamp {
		raisedTimestamps[name] = newest.Timestamp + 1
	}
	return raisedTimestamps[name]
}

// modifyCell returns the cell that an Increment or Append writes. It is never
// older than the cell it read, so it becomes the newest version.
func (t *Table) modifyCell(cells []row.Cell, operation *row.Operation) (row.Cell, error) {
	newest, exists := findNewest(cells, operation.GetColumn())
	cell := row.Cell{Family: operation.Family, Qualifier: operation.Qualifier, Timestamp: max(t.clock, newest.Timestamp)}
	switch {
	case operation.Kind == row.Append && len(newest.Value)+len(operation.Value) <= row.MaxValueBytes:
		cell.Value = slices.Concat(newest.Value, operation.Value)
	case operation.Kind == row.Increment && !exists:
		cell.Value = binary.BigEndian.AppendUint64(nil, uint64(operation.Amount))
	case operation.Kind == row.Increment && len(newest.Value) == 8:
		cell.Value = binary.BigEndian.AppendUint64(nil, binary.BigEndian.Uint64(newest.Value)+uint64(operation.Amount))
	default:
		return row.Cell{}, ErrRejected
	}
	return cell, nil
}

// aggregateCell returns the cell that an AddToCell writes.
func (t *Table) aggregateCell(cells []row.Cell, operation *row.Operation) row.Cell {
	value := operation.Amount
	for _, cell := range cells {
		if cell.GetColumn().Compare(operation.GetColumn()) == 0 && cell.Timestamp == operation.Timestamp {
			stored := int64(binary.BigEndian.Uint64(cell.Value))
			value = map[pb.Aggregator]int64{
				pb.Aggregator_AGGREGATOR_SUM: stored + value, pb.Aggregator_AGGREGATOR_MIN: min(stored, value), pb.Aggregator_AGGREGATOR_MAX: max(stored, value),
			}[t.families[string(cell.Family)].Aggregator]
		}
	}
	return row.Cell{
		Family: operation.Family, Qualifier: operation.Qualifier, Timestamp: operation.Timestamp, Value: binary.BigEndian.AppendUint64(nil, uint64(value)),
	}
}

// isAccepted reports whether family, which may be nil, permits operation.
func isAccepted(family *pb.Family, operation *row.Operation) bool {
	if family.GetAggregator() == pb.Aggregator_AGGREGATOR_NONE {
		return family != nil && operation.Kind != row.AddToCell
	}
	return operation.Kind != row.Increment && operation.Kind != row.Append && (operation.Kind != row.SetCell || len(operation.Value) == 8)
}

func (t *Table) applyLimits(cells []row.Cell) []row.Cell {
	return filterCells(cells, func(cell *row.Cell, newerCount uint32) bool {
		family := t.families[string(cell.Family)]
		return family != nil &&
			(family.MaxVersions == 0 || newerCount < family.MaxVersions) &&
			(family.TtlMicroseconds == 0 || cell.Timestamp >= t.clock-family.TtlMicroseconds || newerCount < family.MinVersions)
	})
}

// filterCells returns the cells that isKept accepts. newerCount is the number
// of cells already kept in the same column.
func filterCells(cells []row.Cell, isKept func(cell *row.Cell, newerCount uint32) bool) []row.Cell {
	var kept []row.Cell
	var newerCount uint32
	for index, cell := range cells {
		if index > 0 && cell.GetColumn().Compare(cells[index-1].GetColumn()) != 0 {
			newerCount = 0
		}
		if isKept(&cell, newerCount) {
			kept = append(kept, cell)
			newerCount++
		}
	}
	return kept
}

func findNewest(cells []row.Cell, column row.Column) (row.Cell, bool) {
	for _, cell := range cells {
		if cell.GetColumn().Compare(column) == 0 {
			return cell, true
		}
	}
	return row.Cell{}, false
}

func isMatch(condition *row.Condition, cells []row.Cell) bool {
	newest, exists := findNewest(cells, row.Column{Family: condition.Family, Qualifier: condition.Qualifier})
	switch condition.Kind {
	case row.ConditionColumnExists:
		return exists
	case row.ConditionValueEquals:
		return exists && bytes.Equal(newest.Value, condition.Value)
	case row.ConditionDigestEquals:
		return bytes.Equal(computeDigest(cells), condition.Value)
	default:
		return false
	}
}

func isDeleted(cell *row.Cell, operation *row.Operation) bool {
	switch operation.Kind {
	case row.DeleteColumn:
		return cell.GetColumn().Compare(operation.GetColumn()) == 0 && operation.TimeRange.Contains(cell.Timestamp)
	case row.DeleteFamily:
		return bytes.Equal(cell.Family, operation.Family)
	default:
		return true
	}
}

func isColumnSelected(cell *row.Cell, selection *row.Selection) bool {
	isNamed := len(selection.Families)+len(selection.Columns) == 0 ||
		slices.ContainsFunc(selection.Families, func(family []byte) bool { return bytes.Equal(family, cell.Family) }) ||
		slices.ContainsFunc(selection.Columns, func(column row.Column) bool { return column.Compare(cell.GetColumn()) == 0 })
	return isNamed && selection.Qualifiers.Contains(cell.Qualifier)
}

func computeDigest(cells []row.Cell) []byte {
	var builder row.Builder
	var delta row.Delta
	for index := range cells {
		builder.AddCell(&cells[index])
	}
	builder.Build(nil, &delta)
	return delta.GetDigest()
}
