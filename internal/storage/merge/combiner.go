package merge

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Combiner merges the deltas of one row. It sorts their cells and tombstones
// into one list and keeps, in one pass, the cells that survive. With at most two
// versions, for example:
//
//	age 0:  f:a@7           delete f:b
//	age 1:  f:a@9  f:a@7                f:b@3
//	age 2:  f:a@5                       f:b@1   f:c@1
//	result: f:a@9  f:a@7 (age 0), delete f:b,   f:c@1
//
// The zero Combiner is ready for use. A result may alias the inputs and is valid
// until the next call, so it must not be an input of that call.
type Combiner struct {
	retention     Retention
	selection     row.Selection
	hasAllColumns bool

	plans         [planCount]layoutPlan
	lastPlan      int
	projectedData []byte

	items   []item
	order   []int32
	builder row.Builder
	result  row.Delta
}

type itemKind uint8

// Tombstones sort before the cells that they may hide.
const (
	familyTombstoneItem itemKind = iota
	columnTombstoneItem
	cellItem
)

// item is a cell or a tombstone. A tombstone hides the cells of a greater age.
type item struct {
	row.Cell
	age  int32
	kind itemKind
}

const noTombstoneAge = math.MaxInt32

// BuildDelta returns the net effect of SetCell, DeleteColumn, DeleteFamily and
// DeleteRow operations. The caller resolves increments, appends and time ranges.
func (c *Combiner) BuildDelta(key []byte, operations []row.Operation, serverTimestamp int64, retention Retention) *row.Delta {
	// Most writes need no sort. Such a delta may have expired cells, which every merge drops.
	if c.builder.BuildOrdered(key, operations, serverTimestamp, &c.result) {
		return &c.result
	}
	c.setRules(retention, &row.Selection{})
	c.items = c.items[:0]
	isComplete := false
	for index := range operations {
		operation := &operations[index]
		next := item{age: int32(len(operations) - index), kind: columnTombstoneItem}
		next.Family, next.Qualifier = operation.Family, operation.Qualifier
		switch operation.Kind {
		case row.DeleteRow:
			c.items, isComplete = c.items[:0], true
			continue
		case row.DeleteFamily:
			next.kind, next.Qualifier = familyTombstoneItem, nil
		case row.SetCell:
			next.kind, next.Timestamp, next.Value = cellItem, operation.GetTimestamp(serverTimestamp), operation.Value
		}
		c.items = append(c.items, next)
	}
	c.reduceItems(key, isComplete)
	return &c.result
}

// Fold returns the net effect of one or more deltas, given newest first.
func (c *Combiner) Fold(deltas []row.Delta, retention Retention) *row.Delta {
	c.setRules(retention, &row.Selection{})
	return c.combineDeltas(deltas, false)
}

// setRules sets the rules of the calls that follow.
func (c *Combiner) setRules(retention Retention, selection *row.Selection) {
	hasAllColumns := selection.HasAllColumns()
	if retention.Schema != c.retention.Schema || !hasAllColumns || !c.hasAllColumns {
		for index := range c.plans {
			c.plans[index].layout = c.plans[index].layout[:0]
		}
	}
	c.retention, c.selection, c.hasAllColumns = retention, *selection, hasAllColumns
}

// combineDeltas merges deltas, given newest first. isComplete states that nothing
// older exists, which makes the result Complete and its tombstones needless.
func (c *Combiner) combineDeltas(deltas []row.Delta, isComplete bool) *row.Delta {
	for index := range deltas {
		if deltas[index].Flags&row.Complete != 0 {
			deltas, isComplete = deltas[:index+1], true
			break
		}
	}
	if c.applyPlan(deltas) || c.applyOverlay(deltas) {
		if isComplete {
			c.result.Flags |= row.Complete
		}
		return &c.result
	}
	c.items = c.items[:0]
	for index := range deltas {
		c.addItems(&deltas[index], int32(index))
	}
	c.reduceItems(deltas[0].Key, isComplete)
	return &c.result
}

func (c *Combiner) addItems(delta *row.Delta, age int32) {
	for tombstones := row.NewDecoder(delta.Tombstones); !tombstones.IsEmpty(); {
		tombstone := tombstones.ReadTombstone()
		next := item{age: age, kind: columnTombstoneItem}
		next.Family, next.Qualifier = tombstone.Column.Family, tombstone.Column.Qualifier
		if tombstone.IsFamily {
			next.kind = familyTombstoneItem
		}
		c.items = append(c.items, next)
	}
	// Without an upper time bound, a selection's versions are each delta's newest.
	maxVersions := uint32(math.MaxUint32)
	if c.selection.MaxVersions > 0 && c.selection.TimeRange.End == 0 {
		maxVersions = c.selection.MaxVersions
	}
	var cells row.CellReader
	for cells.Reset(&delta.Row); cells.NextColumn(c.selection.Qualifiers); {
		isSelected := c.hasAllColumns || c.selection.HasColumn(cells.Cell.GetColumn())
		for count := uint32(1); isSelected; count++ {
			c.items = append(c.items, item{Cell: cells.Cell, age: age, kind: cellItem})
			isSelected = count < maxVersions && cells.HasOlderVersion && cells.Next()
		}
	}
}

func (c *Combiner) compareItems(leftIndex, rightIndex int32) int {
	left, right := &c.items[leftIndex], &c.items[rightIndex]
	if order := bytes.Compare(left.Family, right.Family); order != 0 {
		return order
	}
	if order := bytes.Compare(left.Qualifier, right.Qualifier); order != 0 {
		return order
	}
	return cmp.Or(int(left.kind)-int(right.kind), cmp.Compare(right.Timestamp, left.Timestamp), int(left.age-right.age))
}

// columnState tracks one column while its items pass in order.
type columnState struct {
	tombstoneAge  int32
	lastTimestamp int64
	versionCount  int
	selectedCount uint32
}

// reduceItems sets c.result to the items that survive.
func (c *Combiner) reduceItems(key []byte, isComplete bool) {
	c.order = c.order[:0]
	for index := range c.items {
		c.order = append(c.order, int32(index))
	}
	slices.SortFunc(c.order, c.compareItems)

	c.builder.Reset()
	var (
		previous           *item
		rule               familyRule
		familyTombstoneAge int32
		column             columnState
	)
	for _, index := range c.order {
		current := &c.items[index]
		isNewFamily := previous == nil || string(current.Family) != string(previous.Family)
		if isNewFamily {
			rule, familyTombstoneAge = c.retention.getRule(current.Family), noTombstoneAge
		}
		if isNewFamily || string(current.Qualifier) != string(previous.Qualifier) {
			column = columnState{tombstoneAge: familyTombstoneAge, lastTimestamp: -1}
		}
		previous = current
		switch {
		case current.age > column.tombstoneAge || rule.maxVersions == 0:
		case current.kind == cellItem:
			if c.admitCell(current.Timestamp, rule, &column) {
				c.builder.AddCell(&current.Cell)
			}
		default:
			isFamily := current.kind == familyTombstoneItem
			if column.tombstoneAge == noTombstoneAge && !isComplete {
				c.builder.AddTombstone(&row.Tombstone{Column: current.GetColumn(), IsFamily: isFamily})
			}
			if column.tombstoneAge = current.age; isFamily {
				familyTombstoneAge = current.age
			}
		}
	}
	c.builder.Build(key, &c.result)
	if isComplete {
		c.result.Flags |= row.Complete
	}
	clear(c.items)
}

// admitCell applies the retention, and then the selection, to the next version
// of a column that no tombstone hides.
func (c *Combiner) admitCell(timestamp int64, rule familyRule, column *columnState) bool {
	if timestamp == column.lastTimestamp || !rule.keepsVersion(column.versionCount, timestamp, c.retention.Now) {
		return false
	}
	column.lastTimestamp = timestamp
	column.versionCount++
	if !c.selection.TimeRange.Contains(timestamp) {
		return false
	}
	column.selectedCount++
	return c.selection.MaxVersions == 0 || column.selectedCount <= c.selection.MaxVersions
}
