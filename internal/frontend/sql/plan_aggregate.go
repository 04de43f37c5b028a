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
	folded   value.Value
	rowCount int64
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
}

func (b *builder) newAggregateNode(input node, keys []*expression, calls []*aggregateCall) *aggregateNode {
	return &aggregateNode{input: input, keys: keys, calls: calls, keyOutputs: mapSlice(keys, func(key *expression) *expression {
		return b.newSlot(describeExpression(nil, key), key.resultType)
	})}
}

func (n *aggregateNode) emitRows(x *execution, emit func() bool) bool {
	memory := memoryAccount{budget: x.memory}
	defer memory.releaseAll()
	type group struct {
		keys         []value.Value
		accumulators []accumulator
	}
	var groups []group
	var key []byte
	indexes := map[string]int{}
	findGroup := func() *group {
		key, _ = x.appendKey(key[:0], n.keys)
		index, exists := indexes[string(key)]
		if !exists {
			index, indexes[string(key)] = len(groups), len(groups)
			memory.addBytes(rowOverheadBytes + len(key) + len(n.calls)*int(unsafe.Sizeof(accumulator{})))
			groups = append(groups, group{memory.addRow(x.appendValues(nil, n.keys)), make([]accumulator, len(n.calls))})
		}
		return &groups[index]
	}
	if len(n.keys) == 0 {
		findGroup()
	}
	n.input.emitRows(x, func() bool {
		accumulators := findGroup().accumulators
		for index, call := range n.calls {
			accumulators[index].addRow(x, call, &memory)
		}
		return true
	})
	keySlots := mapSlice(n.keyOutputs, func(output *expression) int { return output.slot })
	for _, group := range groups {
		x.restoreRow(group.keys, keySlots)
		for index, call := range n.calls {
			x.slots[call.result.slot] = group.accumulators[index].computeResult(x, call)
		}
		if !emit() {
			return false
		}
	}
	return true
}

func (n *aggregateNode) listSlots() slotSet {
	return slotSet{}.addReads(n.keyOutputs...).addReads(mapSlice(n.calls, func(call *aggregateCall) *expression { return call.result })...)
}

func (n *aggregateNode) pushConditions(b *builder, conditions []*expression) node {
	pushed, kept := splitKeyConditions(conditions, n.keyOutputs, n.listSlots())
	if len(n.keys) == 0 {
		pushed, kept = nil, conditions // Its one group exists without rows.
	}
	n.input = n.input.pushConditions(b, b.substituteExpressions(pushed, n.keyOutputs, n.keys))
	n.pushPartialGroups(b)
	return newFilter(n, kept)
}

func (n *aggregateNode) selectSlots(slotSet) {
	needed := slotSet{}.addReads(n.keys...)
	for _, call := range n.calls {
		needed.addReads(call.listExpressions()...)
	}
	n.input.selectSlots(needed)
}
