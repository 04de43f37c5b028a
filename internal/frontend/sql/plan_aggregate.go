package sql

import (
	"slices"
	"unsafe"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/function"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// An aggregateCall is a call of an aggregate or a window function.
type aggregateCall struct {
	function   *function.Function
	arguments  []*expression
	filter     *expression
	isDistinct bool
	order      sortOrder
	result     *expression
	// rowCount, if set, makes each input row a partial group of that many rows, and arguments[0] their combined value.
	rowCount *expression
}

func (c *aggregateCall) listExpressions() []*expression {
	return slices.Concat(c.arguments, c.order.expressions, []*expression{c.filter, c.rowCount})
}

func (c *aggregateCall) rewriteExpressions(rewrite func(*expression) *expression) {
	c.arguments, c.order.expressions, c.filter = mapSlice(c.arguments, rewrite), mapSlice(c.order.expressions, rewrite), rewrite(c.filter)
}

// An accumulator is the state of one call in one group.
type accumulator struct {
	partialFold
	// rows holds the sort keys and then the arguments, for Aggregate.Reduce.
	rows [][]value.Value
	seen map[string]struct{}
}

// addRow accumulates the row in the slots.
func (a *accumulator) addRow(x *execution, call *aggregateCall, memory *memoryAccount) {
	if call.filter != nil && !x.evaluate(call.filter).IsTrue() {
		return
	}
	aggregate, next := call.function.Aggregate, x.evaluate(call.arguments[0])
	if next.IsNull() && !aggregate.KeepsNulls {
		return
	}
	if call.isDistinct {
		key, _ := x.appendKey(make([]byte, 0, 32), call.arguments)
		if _, isSeen := a.seen[string(key)]; isSeen {
			return
		}
		if a.seen == nil {
			a.seen = map[string]struct{}{}
			memory.addBytes(4 * rowOverheadBytes)
		}
		a.seen[string(key)] = struct{}{}
		memory.addBytes(rowOverheadBytes + len(key))
	}
	if a.rowCount++; call.rowCount != nil {
		a.rowCount += x.evaluate(call.rowCount).GetInteger() - 1
	}
	if aggregate.Reduce != nil {
		row := make([]value.Value, 0, len(call.order.expressions)+len(call.arguments))
		a.rows = append(a.rows, memory.addRow(x.appendValues(x.appendValues(row, call.order.expressions), call.arguments)))
		return
	}
	if !a.folded.IsNull() {
		next = aggregate.Combine(a.folded, next)
	} else if aggregate.Start != nil {
		next = aggregate.Start(next)
	}
	if growth := next.CountIndirectBytes() - a.folded.CountIndirectBytes(); growth != 0 {
		memory.addBytes(growth)
	}
	a.folded = next
}

func (a *accumulator) computeResult(x *execution, call *aggregateCall) value.Value {
	aggregate := call.function.Aggregate
	if len(a.rows) > 0 {
		x.sortRows(call.order.directions, a.rows)
		return aggregate.Reduce(mapSlice(a.rows, func(row []value.Value) []value.Value { return row[len(call.order.expressions):] }))
	}
	if aggregate.Finish != nil {
		return aggregate.Finish(a.folded, a.rowCount)
	}
	return a.folded
}

// An aggregateNode groups its input in a hash table.
type aggregateNode struct {
	input            node
	keys, keyOutputs []*expression
	calls            []*aggregateCall
	// runKeyIndexes are the keys whose equal values are adjacent in the input, so that only one run's groups are held.
	runKeyIndexes []int
	// ascendingKeyCount of them also come in ascending order.
	ascendingKeyCount int
}

func (b *builder) newAggregateNode(input node, keys []*expression, calls []*aggregateCall) *aggregateNode {
	return &aggregateNode{input: input, keys: keys, calls: calls, keyOutputs: mapSlice(keys, func(key *expression) *expression {
		return b.newSlotFor(describeExpression(nil, key), key)
	})}
}

// A groupTable holds the keys and the accumulators of each group, in the order of their first rows.
type groupTable struct {
	*aggregateNode
	x          *execution
	memory     memoryAccount
	groupCount int
	chunks     []groupChunk
	indexes    map[string]int
	key        []byte
}

// A groupChunk holds up to chunkGroupCount groups. Growing one slice of all groups would take up to three times their memory.
type groupChunk struct {
	keyValues    []value.Value
	accumulators []accumulator
}

const chunkGroupCount = 256

func (t *groupTable) getKeyValues(group int) []value.Value {
	return t.chunks[group/chunkGroupCount].keyValues[group%chunkGroupCount*len(t.keys):]
}

func (t *groupTable) getAccumulators(group int) []accumulator {
	return t.chunks[group/chunkGroupCount].accumulators[group%chunkGroupCount*len(t.calls):]
}

func (n *aggregateNode) emitRows(x *execution, emit func() bool) bool {
	table := groupTable{aggregateNode: n, x: x, memory: memoryAccount{budget: x.memory}, chunks: make([]groupChunk, 1)}
	defer table.memory.releaseAll()
	if len(n.keys) == 0 {
		table.findGroup()
	}
	return n.input.emitRows(x, func() bool {
		if table.isRunComplete() && !table.emitGroups(emit) {
			return false
		}
		accumulators := table.getAccumulators(table.findGroup())
		for index, call := range n.calls {
			accumulators[index].addRow(x, call, &table.memory)
		}
		return true
	}) && table.emitGroups(emit)
}

// isRunComplete reports whether the current row has other run keys than the groups, which no later row can then belong to.
func (t *groupTable) isRunComplete() bool {
	for _, index := range t.runKeyIndexes {
		if t.groupCount > 0 && value.Compare(t.x.evaluate(t.keys[index]), t.chunks[0].keyValues[index]) != 0 {
			return true
		}
	}
	return false
}

// findGroup returns the index of the current row's group, which it adds if necessary.
func (t *groupTable) findGroup() int {
	if len(t.keys) > len(t.runKeyIndexes) {
		t.key, _ = t.x.appendKey(t.key[:0], t.keys)
		if index, exists := t.indexes[string(t.key)]; exists {
			return index
		}
		if t.indexes == nil {
			t.indexes = map[string]int{}
		}
		t.indexes[string(t.key)] = t.groupCount
	} else if t.groupCount > 0 {
		return 0
	}
	if t.groupCount == len(t.chunks)*chunkGroupCount {
		t.chunks = append(t.chunks, groupChunk{make([]value.Value, 0, chunkGroupCount*len(t.keys)), make([]accumulator, 0, chunkGroupCount*len(t.calls))})
	}
	chunk := &t.chunks[len(t.chunks)-1]
	chunk.keyValues, chunk.accumulators = t.x.appendValues(chunk.keyValues, t.keys), append(chunk.accumulators, make([]accumulator, len(t.calls))...)
	t.memory.addRow(t.getKeyValues(t.groupCount))
	t.memory.addBytes(len(t.key) + len(t.calls)*int(unsafe.Sizeof(accumulator{})))
	t.groupCount++
	return t.groupCount - 1
}

// emitGroups also empties the table.
func (t *groupTable) emitGroups(emit func() bool) bool {
	for group := range t.groupCount {
		t.x.CheckCanceled()
		for index, output := range t.keyOutputs {
			t.x.slots[output.slot] = t.getKeyValues(group)[index]
		}
		for index, call := range t.calls {
			t.x.slots[call.result.slot] = t.getAccumulators(group)[index].computeResult(t.x, call)
		}
		if !emit() {
			return false
		}
	}
	if clear(t.indexes); t.groupCount > 1000 {
		t.indexes = nil // Clearing a large map for each short run would be slow.
	}
	t.memory.releaseAll()
	t.groupCount, t.chunks = 0, slices.Delete(t.chunks, 1, len(t.chunks))
	t.chunks[0] = groupChunk{t.chunks[0].keyValues[:0], t.chunks[0].accumulators[:0]}
	return true
}

func (n *aggregateNode) listSlots() slotSet {
	return slotSet{}.addReads(n.keyOutputs...).addReads(mapSlice(n.calls, func(call *aggregateCall) *expression { return call.result })...)
}

func (n *aggregateNode) pushConditions(b *builder, conditions []*expression) node {
	pushed, kept := b.splitKeyConditions(conditions, n.keyOutputs, n.listSlots())
	if len(n.keys) == 0 {
		pushed, kept = nil, conditions // Its one group exists without rows.
	}
	n.input = n.input.pushConditions(b, b.substituteExpressions(pushed, n.keyOutputs, n.keys))
	n.pushPartialGroups(b)
	n.runKeyIndexes, n.ascendingKeyCount = findRunKeys(n.input, n.keys)
	return newFilter(n, kept)
}

func (n *aggregateNode) selectSlots(slotSet) {
	needed := slotSet{}.addReads(n.keys...)
	for _, call := range n.calls {
		needed.addReads(call.listExpressions()...)
	}
	n.input.selectSlots(needed)
}
