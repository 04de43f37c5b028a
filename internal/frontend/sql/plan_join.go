package sql

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// The inputs of an optimized join. The build side is held in a hash table, and the probe side streams.
const probeSide, buildSide = 0, 1

// maxClassCount limits the scans of a join with scansByClass.
const maxClassCount = 256

const batchGrowthFactor = 8

type joinNode struct {
	inputs [2]node
	// isPreserved tells for each side whether its rows without a match are emitted.
	isPreserved [2]bool
	// keys are the operands of the equalities between the sides, and conditions are the rest of ON.
	keys       [2][]*expression
	conditions []*expression
	// keySets, if set, has for each key a slot that receives the build side's sorted values.
	// The probe side has them as conditions, so that they become its key ranges.
	keySets      []*expression
	carriedSlots [2][]int
	// classScan, if set, is the probe side, and computes partial groups; see emitByClass.
	classScan *scanNode
	// isBatched says that both sides are scans, and that the first key is the build side's row key and a range of the
	// probe side. The build rows are then joined in batches, each of which reads its own part of the probe side.
	isBatched bool
	// isLookup joins any build side in batches, each of which reads the probe side's key ranges.
	isLookup bool
	// mayKeepOrder lets a consumer that would otherwise hold every row set one of the next two.
	mayKeepOrder bool
	// keepsBuildOrder holds the one match of each build row until its batch is complete.
	keepsBuildOrder bool
	// isMerged says that both sides ascend by the first key. A build row without a match then precedes the next higher probe row.
	isMerged bool
	// limit is that of the consumer. The first batch has at most twice its rows, and each further one grows by batchGrowthFactor.
	limit rowLimit
}

// batchMemoryDivisor gives a batch its share of the statement's memory. A smaller one would span too few regions to read them at once. Tests raise it.
var batchMemoryDivisor int64 = 8

// A buildRow has the keys and then the carried slots. Rows with equal keys form a list.
type buildRow struct {
	values    []value.Value
	nextIndex int
	isMatched bool
}

func (n *joinNode) emitRows(x *execution, emit func() bool) bool {
	memory := memoryAccount{budget: x.memory}
	defer memory.releaseAll()
	rows := make([]buildRow, 1) // Index 0 ends a list.
	firstIndexes := map[string]int{}
	var key []byte
	var hasNull bool
	_, batchRowCount := n.limit.evaluateBounds(x)
	return n.inputs[buildSide].emitRows(x, func() bool {
		row := buildRow{values: memory.addRow(x.saveRow(n.keys[buildSide], n.carriedSlots[buildSide]))}
		if key, hasNull = x.appendKey(key[:0], n.keys[buildSide]); !hasNull {
			row.nextIndex, firstIndexes[string(key)] = firstIndexes[string(key)], len(rows)
			memory.addBytes(rowOverheadBytes + len(key))
		}
		if rows = append(doubleIfFull(rows, 1), row); !n.isBatched && !n.isLookup ||
			int64(len(rows)/2) < batchRowCount && int64(memory.byteCount) < x.memory.options.StatementMemoryBytes/batchMemoryDivisor {
			return true
		}
		isComplete := n.emitMatches(x, rows, firstIndexes, &memory, emit)
		x.restoreRow(row.values, n.carriedSlots[buildSide]) // A join in the build side may still need its row.
		rows, batchRowCount = rows[:1], max(batchRowCount, int64(len(rows)/2*batchGrowthFactor))
		clear(firstIndexes)
		memory.releaseAll()
		return isComplete
	}) && n.emitMatches(x, rows, firstIndexes, &memory, emit)
}

func (n *joinNode) emitMatches(x *execution, rows []buildRow, firstIndexes map[string]int, memory *memoryAccount, emit func() bool) bool {
	var key []byte
	if n.classScan != nil {
		if classes := n.partitionByClass(rows[1:]); classes != nil {
			return n.emitByClass(x, classes, emit)
		}
	}
	for index, keySet := range n.keySets {
		x.slots[keySet.slot] = collectKeys(rows[1:], index)
		memory.addBytes(value.CountBytes(x.slots[keySet.slot]))
	}
	batch := joinBatch{joinNode: n, x: x, rows: rows, nextIndex: 1, emit: emit}
	if n.keepsBuildOrder {
		batch.matches = make([][]value.Value, len(rows))
	}
	probeRow := func() bool {
		if n.isMerged && n.isPreserved[buildSide] && !batch.emitLowerRows() {
			return false
		}
		isMatched := false
		var heldMatch []value.Value
		key, _ = x.appendKey(key[:0], n.keys[probeSide])
		for index := firstIndexes[string(key)]; index != 0; index = rows[index].nextIndex {
			if x.restoreRow(rows[index].values, n.carriedSlots[buildSide]); !x.areAllTrue(n.conditions) {
				continue
			}
			if isMatched, rows[index].isMatched = true, true; n.keepsBuildOrder {
				if heldMatch == nil {
					heldMatch = memory.addRow(x.saveRow(nil, n.carriedSlots[probeSide]))
				}
				batch.matches[index] = heldMatch
			} else if !emit() {
				return false
			}
		}
		if isMatched || !n.isPreserved[probeSide] {
			return true
		}
		x.restoreRow(nil, n.carriedSlots[buildSide])
		return emit()
	}
	if (len(firstIndexes) > 0 || n.isPreserved[probeSide]) && !n.inputs[probeSide].emitRows(x, probeRow) {
		return false
	}
	return batch.emitRemainingRows(len(rows))
}

// A joinBatch emits the build rows that no probe row has emitted, in their order.
type joinBatch struct {
	*joinNode
	x    *execution
	rows []buildRow
	// matches is nil, or has the probe row of each of rows.
	matches [][]value.Value
	// nextIndex is that of the first of rows that emitRemainingRows has not passed.
	nextIndex int
	emit      func() bool
}

func (b *joinBatch) emitRemainingRows(endIndex int) bool {
	for ; b.nextIndex < endIndex; b.nextIndex++ {
		var match []value.Value
		if b.matches != nil {
			match = b.matches[b.nextIndex]
		}
		if row := b.rows[b.nextIndex]; match != nil || b.isPreserved[buildSide] && !row.isMatched {
			b.x.restoreRow(match, b.carriedSlots[probeSide])
			if b.x.restoreRow(row.values, b.carriedSlots[buildSide]); !b.emit() {
				return false
			}
		}
	}
	return true
}

// emitLowerRows is emitRemainingRows up to the first key of the current probe row, whose slots it preserves.
func (b *joinBatch) emitLowerRows() bool {
	probeKey, endIndex := b.x.evaluate(b.keys[probeSide][0]), b.nextIndex
	for endIndex < len(b.rows) && value.Compare(b.rows[endIndex].values[0], probeKey) < 0 {
		endIndex++
	}
	if endIndex == b.nextIndex {
		return true
	}
	defer b.x.restoreRow(b.x.saveRow(nil, b.carriedSlots[probeSide]), b.carriedSlots[probeSide])
	return b.emitRemainingRows(endIndex)
}

func collectKeys(rows []buildRow, keyIndex int) value.Value {
	return sortDistinct(slices.DeleteFunc(mapSlice(rows, func(row buildRow) value.Value { return row.values[keyIndex] }), value.Value.IsNull))
}

// partitionByClass divides the build rows into classes that differ only in their distinct keys. It
// returns nil if a scan for each class would cost more than one scan that also groups by the key.
func (n *joinNode) partitionByClass(rows []buildRow) (classes [][]buildRow) {
	limit := maxClassCount
	if len(n.classScan.groups.keys) == 1 {
		limit = 1
	}
	for _, row := range rows {
		if row.nextIndex != 0 {
			return nil
		}
		index := slices.IndexFunc(classes, func(class []buildRow) bool {
			return slices.EqualFunc(class[0].values[1:], row.values[1:], value.IsIdentical)
		})
		if index < 0 {
			if index, classes = len(classes), append(classes, nil); len(classes) > limit {
				return nil
			}
		}
		classes[index] = append(classes[index], row)
	}
	return classes
}

// emitByClass scans the keys of one class at a time. Every row of such a scan matches one build row
// with known values, so the servers can group across keys: a feeder's curve needs no group for each meter.
func (n *joinNode) emitByClass(x *execution, classes [][]buildRow, emit func() bool) bool {
	for _, class := range classes {
		x.slots[n.keySets[0].slot] = collectKeys(class, 0)
		if x.restoreRow(class[0].values, n.carriedSlots[buildSide]); !n.classScan.emitGroups(x, n.keys[probeSide][0], emit) {
			return false
		}
	}
	return true
}

func (n *joinNode) listSlots() slotSet {
	return n.inputs[0].listSlots().addSet(n.inputs[1].listSlots())
}

func (n *joinNode) selectSlots(needed slotSet) {
	needed.addReads(n.conditions...)
	for side, input := range n.inputs {
		n.carriedSlots[side] = needed.intersectSet(input.listSlots())
		input.selectSlots(slotSet{}.addSet(needed).addReads(n.keys[side]...))
	}
}

// A lateralNode runs inner for each row of outer.
type lateralNode struct {
	outer, inner node
	correlation
	// conditions are those of ON, which inner evaluates.
	conditions []*expression
	isLeftJoin bool
	innerSlots []int
}

func (n *lateralNode) emitRows(x *execution, emit func() bool) bool {
	return n.outer.emitRows(x, func() bool {
		x.assignSlots(n.parameters, n.arguments)
		isMatched := false
		isComplete := n.inner.emitRows(x, func() bool {
			isMatched = true
			return emit()
		})
		if isMatched || !n.isLeftJoin {
			return isComplete
		}
		x.restoreRow(nil, n.innerSlots)
		return emit()
	})
}

// listSlots includes the parameters, which a computed column of inner may read.
func (n *lateralNode) listSlots() slotSet {
	return n.outer.listSlots().addSet(n.inner.listSlots()).addReads(n.parameters...)
}

func (n *lateralNode) pushConditions(b *builder, conditions []*expression) node {
	b.countUses(conditions...)
	innerSlots := n.inner.listSlots().addReads(n.parameters...)
	kept, pushed := partitionConditions(conditions, func(condition *expression) bool { return condition.readsAny(innerSlots) })
	n.outer, n.inner = n.outer.pushConditions(b, pushed), n.inner.pushConditions(b, n.conditions)
	return newFilter(n, kept)
}

func (n *lateralNode) selectSlots(needed slotSet) {
	n.innerSlots = needed.intersectSet(n.inner.listSlots())
	n.inner.selectSlots(slotSet{}.addSet(needed))
	n.outer.selectSlots(needed.addReads(n.arguments...).addReads(n.conditions...))
}
