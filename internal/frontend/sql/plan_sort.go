package sql

import (
	"bytes"
	"math"
	"slices"
	"sort"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

type direction struct{ isDescending, areNullsFirst bool }

// A sortOrder has one direction for each expression.
type sortOrder struct {
	expressions []*expression
	directions  []direction
}

func (o sortOrder) appendOrder(other sortOrder) sortOrder {
	return sortOrder{slices.Concat(o.expressions, other.expressions), slices.Concat(o.directions, other.directions)}
}

func (o sortOrder) appendAscending(keys ...*expression) sortOrder {
	return o.appendOrder(sortOrder{keys, make([]direction, len(keys))})
}

func (o sortOrder) isEqualTo(other sortOrder) bool {
	return slices.Equal(o.directions, other.directions) && slices.EqualFunc(o.expressions, other.expressions, isEqual)
}

func (d direction) compareValues(a, b value.Value) int {
	isReversed := d.isDescending
	if a.IsNull() || b.IsNull() {
		isReversed = d.areNullsFirst
	}
	if isReversed {
		return value.Compare(b, a)
	}
	return value.Compare(a, b)
}

// compareRows takes rows that start with one value for each direction.
func compareRows(directions []direction, a, b []value.Value) int {
	for index, direction := range directions {
		if order := direction.compareValues(a[index], b[index]); order != 0 {
			return order
		}
	}
	return 0
}

// A rowSorter decides most comparisons by prefixes, which saves the cache misses of two rows.
type rowSorter struct {
	x          *execution
	directions []direction
	rows       [][]value.Value
	// prefixes never decreases in the order of the rows' first values.
	prefixes []uint64
}

func (s *rowSorter) Len() int { return len(s.rows) }

func (s *rowSorter) Less(a, b int) bool {
	if s.x.CheckCanceled(); s.prefixes[a] != s.prefixes[b] {
		return s.prefixes[a] < s.prefixes[b]
	}
	return compareRows(s.directions, s.rows[a], s.rows[b]) < 0
}

func (s *rowSorter) Swap(a, b int) {
	s.rows[a], s.rows[b], s.prefixes[a], s.prefixes[b] = s.rows[b], s.rows[a], s.prefixes[b], s.prefixes[a]
}

func (x *execution) sortRows(directions []direction, rows [][]value.Value) {
	if len(directions) == 0 || len(rows) < 2 {
		return
	}
	prefixes, first := make([]uint64, len(rows)), directions[0]
	for index, row := range rows {
		prefix, exists := row[0].ComputeSortPrefix()
		if !exists {
			clear(prefixes)
			break
		}
		if prefixes[index] = prefix; row[0].IsNull() && first.areNullsFirst || !row[0].IsNull() && first.isDescending {
			prefixes[index] = ^prefix
		}
	}
	sort.Sort(&rowSorter{x, directions, rows, prefixes})
}

// A rowLimit holds OFFSET and LIMIT. The zero value has neither.
type rowLimit struct{ offset, count *expression }

// evaluateBounds returns the indexes of the first row and of the row after the last.
func (l rowLimit) evaluateBounds(x *execution) (start, end int64) {
	if l.count == nil {
		return 0, math.MaxInt64
	}
	start, count := x.evaluate(l.offset).GetInteger(), x.evaluate(l.count)
	switch {
	case start < 0:
		panic(value.Errorf(value.InvalidRowCountInOffset, "OFFSET must not be negative"))
	case count.GetInteger() < 0:
		panic(value.Errorf(value.InvalidRowCountInLimit, "LIMIT must not be negative"))
	case count.IsNull() || count.GetInteger() > math.MaxInt64-start:
		return start, math.MaxInt64
	}
	return start, start + count.GetInteger()
}

type limitNode struct {
	input node
	rowLimit
}

func (n *limitNode) emitRows(x *execution, emit func() bool) bool {
	start, end := n.evaluateBounds(x)
	rowCount, isComplete := int64(0), true
	if start < end {
		n.input.emitRows(x, func() bool {
			rowCount++
			isComplete = rowCount <= start || emit()
			return isComplete && rowCount < end
		})
	}
	return isComplete
}

func (n *limitNode) listSlots() slotSet { return n.input.listSlots() }

func (n *limitNode) pushConditions(b *builder, conditions []*expression) node {
	n.input = n.input.pushConditions(b, nil)
	switch input := n.input.(type) {
	case *sortNode:
		input.limit = n.rowLimit
		input.pushLimit()
	case *scanNode:
		input.limit = n.rowLimit
	case *joinNode:
		input.limit = n.rowLimit
	case *filterNode:
		if join, isJoin := input.input.(*joinNode); isJoin {
			join.limit = n.rowLimit
		}
	}
	return newFilter(n, conditions)
}

func (n *limitNode) selectSlots(needed slotSet) { n.input.selectSlots(needed) }

type sortNode struct {
	input node
	order sortOrder
	// limit is that of the consumer. Rows beyond it are dropped while the input is read.
	limit        rowLimit
	carriedSlots []int
	// runKeyIndexes are keys of order whose equal values are adjacent in the input. Each such run is sorted by itself.
	runKeyIndexes []int
}

func newSort(input node, order sortOrder) node {
	if len(order.expressions) == 0 {
		return input
	}
	return &sortNode{input: input, order: order}
}

func (n *sortNode) listRunKeys() []*expression {
	return mapSlice(n.runKeyIndexes, func(index int) *expression { return n.order.expressions[index] })
}

func (n *sortNode) emitSorted(x *execution, rows [][]value.Value, emit func() bool) bool {
	x.sortRows(n.order.directions, rows)
	for _, row := range rows {
		if x.restoreRow(row, n.carriedSlots); !emit() {
			return false
		}
	}
	return true
}

func (n *sortNode) emitRuns(x *execution, memory *memoryAccount, emit func() bool) bool {
	var rows [][]value.Value
	return n.input.emitRows(x, func() bool {
		row := x.saveRow(n.order.expressions, n.carriedSlots)
		if len(rows) > 0 && slices.ContainsFunc(n.runKeyIndexes, func(index int) bool { return value.Compare(rows[0][index], row[index]) != 0 }) {
			if !n.emitSorted(x, rows, emit) {
				return false
			}
			x.restoreRow(row, n.carriedSlots) // A join below may still need its row.
			clear(rows)
			rows = rows[:0]
			memory.releaseAll()
		}
		rows = append(doubleIfFull(rows, 1), memory.addRow(row))
		return true
	}) && n.emitSorted(x, rows, emit)
}

func (n *sortNode) emitRows(x *execution, emit func() bool) bool {
	memory := memoryAccount{budget: x.memory}
	defer memory.releaseAll()
	if len(n.runKeyIndexes) > 0 {
		return n.emitRuns(x, &memory, emit)
	}
	_, keptCount := n.limit.evaluateBounds(x)
	var rows [][]value.Value
	var keys, lastKept []value.Value
	n.input.emitRows(x, func() bool {
		if lastKept != nil {
			if keys = x.appendValues(keys[:0], n.order.expressions); compareRows(n.order.directions, keys, lastKept) >= 0 {
				return true
			}
		}
		if rows = append(doubleIfFull(rows, 1), memory.addRow(x.saveRow(n.order.expressions, n.carriedSlots))); int64(len(rows)/2) > keptCount {
			x.sortRows(n.order.directions, rows)
			rows, lastKept = slices.Delete(rows, int(keptCount), len(rows)), rows[keptCount-1]
			memory.releaseAll()
			for _, row := range rows {
				memory.addRow(row)
			}
		}
		return true
	})
	return n.emitSorted(x, rows, emit)
}

func (n *sortNode) listSlots() slotSet { return n.input.listSlots() }

func (n *sortNode) pushConditions(b *builder, conditions []*expression) node {
	n.input = n.input.pushConditions(b, conditions)
	if provideOrder(n.input, n.order) {
		return n.input
	}
	// Fixing the scan's direction can keep the servers from omitting rows, so the usual plan does not.
	for count := 1; b.savesMemory && count < len(n.order.expressions) && provideOrder(n.input, sortOrder{n.order.expressions[:count], n.order.directions[:count]}); count++ {
		n.runKeyIndexes, b.effective.savesMemory = append(n.runKeyIndexes, count-1), true
	}
	return n
}

func (n *sortNode) selectSlots(needed slotSet) {
	n.carriedSlots = needed.intersectSet(n.input.listSlots())
	n.input.selectSlots(needed.addReads(n.order.expressions...))
}

// A distinctOnNode emits the first row of each run of equal keys.
type distinctOnNode struct {
	input node
	keys  []*expression
	order sortOrder
}

func newDistinctOn(input node, keys []*expression, order sortOrder) node {
	otherIndex := slices.IndexFunc(order.expressions, func(e *expression) bool { return findAsWritten(keys, e) < 0 })
	for _, key := range keys {
		if index := findAsWritten(order.expressions, key); otherIndex >= 0 && (index < 0 || index > otherIndex) {
			panic(value.Errorf(value.InvalidColumnReference, "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"))
		} else if index < 0 {
			order = order.appendAscending(key)
		}
	}
	return &distinctOnNode{input: newSort(input, order), keys: keys, order: order}
}

func (n *distinctOnNode) emitRows(x *execution, emit func() bool) bool {
	var key, previousKey []byte
	return n.input.emitRows(x, func() bool {
		previousKey, key = key, previousKey
		key, _ = x.appendKey(key[:0], n.keys)
		return bytes.Equal(key, previousKey) || emit()
	})
}

func (n *distinctOnNode) listSlots() slotSet { return n.input.listSlots() }

func (n *distinctOnNode) pushConditions(b *builder, conditions []*expression) node {
	pushed, kept := b.splitKeyConditions(conditions, n.keys, n.listSlots())
	n.input = n.input.pushConditions(b, pushed)
	sorted := n.input
	if step, isSort := sorted.(*sortNode); isSort {
		sorted = step.input
	}
	if scan, isScan := sorted.(*scanNode); isScan {
		scan.keepFirstOfEach(n.keys, n.order)
	}
	return newFilter(n, kept)
}

func (n *distinctOnNode) selectSlots(needed slotSet) { n.input.selectSlots(needed.addReads(n.keys...)) }

// splitKeyConditions returns the conditions that select whole runs of equal keys, and the others.
func (b *builder) splitKeyConditions(conditions, keys []*expression, slots slotSet) (selected, others []*expression) {
	b.countUses(conditions...)
	for _, key := range keys {
		if key.operation == slotOperation && hasExactEquality(key.resultType) {
			delete(slots, key.slot)
		}
	}
	return partitionConditions(conditions, func(condition *expression) bool { return !condition.readsAny(slots) })
}

// hasExactEquality reports whether equal values of t are identical, unlike 1.0 and 1.00, 0 and -0, or 1 day and 24 hours.
func hasExactEquality(t *value.Type) bool {
	return t != value.Numeric && t != value.Float4 && t != value.Float8 && t != value.IntervalType && t.Element == nil
}
