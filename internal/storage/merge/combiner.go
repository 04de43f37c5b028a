package merge

import (
	"math"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Combiner combines the deltas of one row. It passes over their cells and tombstones
// once, in order, and keeps the cells that survive. With at most two versions, for
// example:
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
	// overdueTime is Query.OverdueTime. hasOverdueCell is set when a selected cell has expired by it.
	overdueTime    int64
	hasOverdueCell bool

	plans         [planCount]layoutPlan
	lastPlan      int
	projectedData []byte

	// The items come from queue or, in BuildDelta, from operationItems.
	queue          cellQueue
	operationItems []item
	state          rowState
	builder        row.Builder
	result         row.Delta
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
	items := slices.Grow(c.operationItems[:0], len(operations))
	isComplete := false
	for index := range operations {
		operation := &operations[index]
		next := item{age: int32(len(operations) - index), kind: columnTombstoneItem}
		next.Family, next.Qualifier = operation.Family, operation.Qualifier
		switch operation.Kind {
		case row.DeleteRow:
			items, isComplete = items[:0], true
			continue
		case row.DeleteFamily:
			next.kind, next.Qualifier = familyTombstoneItem, nil
		case row.SetCell:
			next.kind, next.Timestamp, next.Value = cellItem, operation.GetTimestamp(serverTimestamp), operation.Value
		}
		items = append(items, next)
	}
	slices.SortFunc(items, func(left, right item) int { return compareItems(&left, &right) })
	c.startRow(isComplete)
	for index := range items {
		if c.admitItem(&items[index]) {
			c.addCell(&items[index].Cell)
		}
	}
	clear(items)
	c.operationItems = items
	return c.finishRow(key)
}

// Fold returns the net effect of one or more deltas, given newest first. None may
// have Fragments.
func (c *Combiner) Fold(deltas []row.Delta, retention Retention) *row.Delta {
	c.setRules(retention, &row.Selection{})
	result, _ := c.combineDeltas(deltas, false, math.MaxInt) // Only fragments can fail.
	return result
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

// combineDeltas combines deltas, given newest first. isComplete states that nothing
// older exists, which makes the result Complete and its tombstones needless.
//
// It returns nil if the cells exceed maxBytes. The builder then has the first of
// them, and the caller continues with applyItems.
func (c *Combiner) combineDeltas(deltas []row.Delta, isComplete bool, maxBytes int) (*row.Delta, error) {
	hasFragments := false
	for index := range deltas {
		hasFragments = hasFragments || deltas[index].Fragments != nil
		if deltas[index].Flags&row.Complete != 0 {
			deltas, isComplete = deltas[:index+1], true
			break
		}
	}
	if !hasFragments && !c.selection.ReducesCells() && (c.applyPlan(deltas) || c.applyOverlay(deltas)) {
		if isComplete {
			c.result.Flags |= row.Complete
		}
		return &c.result, nil
	}
	c.startRow(isComplete)
	if err := c.queue.openDeltas(deltas, &c.selection); err != nil {
		return nil, err
	}
	if err := c.applyItems(maxBytes); err != nil || !c.queue.isEmpty() {
		return nil, err
	}
	return c.finishRow(deltas[0].Key), nil
}

// rowState tracks one row while its items pass in order.
type rowState struct {
	isComplete bool
	// previous is the column of the previous item. No family's name is empty.
	previous           row.Column
	rule               familyRule
	familyTombstoneAge int32
	column             columnState
	cellCount          uint32
}

type columnState struct {
	tombstoneAge  int32
	lastTimestamp int64
	versionCount  int
	selectedCount uint32
}

func (c *Combiner) startRow(isComplete bool) {
	c.builder.Reset()
	c.state = rowState{isComplete: isComplete}
}

// applyItems empties the queue, or stops when the builder has maxBytes.
func (c *Combiner) applyItems(maxBytes int) error {
	for !c.queue.isEmpty() && c.builder.GetSize() < maxBytes {
		if first := c.queue.peekCursor(); c.admitItem(&first.item) {
			if first.isValueDropped && !c.selection.OmitValues {
				if err := first.reloadValue(); err != nil {
					return err
				}
			}
			c.addCell(&first.Cell)
		}
		if limit := c.selection.MaxCells; limit > 0 && c.state.cellCount == limit {
			c.queue.closeDeltas()
		} else if err := c.queue.popItem(); err != nil {
			return err
		}
	}
	return nil
}

// admitItem reports whether the next item is a cell that survives. It adds a surviving
// tombstone to the builder.
func (c *Combiner) admitItem(current *item) bool {
	state, column := &c.state, &c.state.column
	isNewFamily := string(current.Family) != string(state.previous.Family)
	if isNewFamily {
		state.rule, state.familyTombstoneAge = c.retention.getRule(current.Family), noTombstoneAge
	}
	if isNewFamily || string(current.Qualifier) != string(state.previous.Qualifier) {
		state.previous, *column = current.GetColumn(), columnState{tombstoneAge: state.familyTombstoneAge, lastTimestamp: -1}
	}
	switch {
	case current.age > column.tombstoneAge || state.rule.maxVersions == 0:
	case current.kind == cellItem:
		return c.admitCell(current.Timestamp, state.rule, column)
	default:
		isFamily := current.kind == familyTombstoneItem
		if column.tombstoneAge == noTombstoneAge && !state.isComplete {
			c.builder.AddTombstone(&row.Tombstone{Column: current.GetColumn(), IsFamily: isFamily})
		}
		column.tombstoneAge = current.age
		if isFamily {
			state.familyTombstoneAge = current.age
		}
	}
	return false
}

func (c *Combiner) addCell(cell *row.Cell) {
	c.state.cellCount++
	if c.selection.OmitValues {
		cell = &row.Cell{Family: cell.Family, Qualifier: cell.Qualifier, Timestamp: cell.Timestamp}
	}
	c.builder.AddCell(cell)
}

func (c *Combiner) finishRow(key []byte) *row.Delta {
	c.builder.Build(key, &c.result)
	if c.state.isComplete {
		c.result.Flags |= row.Complete
	}
	c.queue.closeDeltas()
	return &c.result
}

// ReleaseLargeBuffers frees what a wide row has left, before the Combiner is idle.
func (c *Combiner) ReleaseLargeBuffers() {
	const maxIdleBytes, maxIdleItemCount = 1 << 20, 1 << 12
	if c.builder.GetCapacity()+c.builder.GetSize()+cap(c.projectedData) > maxIdleBytes || cap(c.operationItems) > maxIdleItemCount {
		*c = Combiner{}
	}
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
	isSelected := c.selection.MaxVersions == 0 || column.selectedCount <= c.selection.MaxVersions
	if isSelected && c.overdueTime != 0 && !rule.keepsVersion(column.versionCount-1, timestamp, c.overdueTime) {
		c.hasOverdueCell = true
	}
	return isSelected
}
