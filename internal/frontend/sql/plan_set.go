package sql

import (
	"iter"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// maxSetCallCount bounds the coroutines of a setNode.
const maxSetCallCount = 16

// A setNode runs the set-returning functions of a select list for each row of its input. They
// advance together until all have ended, and one that ends earlier yields NULL.
type setNode struct {
	input node
	calls []*functionNode
}

func (n *setNode) emitRows(x *execution, emit func() bool) bool {
	return n.input.emitRows(x, func() bool {
		if len(n.calls) == 1 {
			return n.calls[0].emitRows(x, emit)
		}
		advances := make([]func() (struct{}, bool), len(n.calls))
		for index, call := range n.calls {
			advance, stop := iter.Pull(func(yield func(struct{}) bool) { call.emitRows(x, func() bool { return yield(struct{}{}) }) })
			defer stop()
			advances[index] = advance
		}
		for {
			hasRow := false
			for index, call := range n.calls {
				x.slots[call.output.slot] = value.Null
				_, hasValue := advances[index]()
				hasRow = hasRow || hasValue
			}
			if !hasRow || !emit() {
				return !hasRow
			}
		}
	})
}

func (n *setNode) listSlots() slotSet {
	return n.input.listSlots().addReads(mapSlice(n.calls, func(call *functionNode) *expression { return call.output })...)
}

func (n *setNode) pushConditions(b *builder, conditions []*expression) node {
	n.input = n.input.pushConditions(b, nil)
	return newFilter(n, conditions)
}

func (n *setNode) selectSlots(needed slotSet) {
	n.input.selectSlots(needed.addReads(mapSlice(n.calls, func(call *functionNode) *expression { return call.call })...))
}

func (n *setNode) explainNode(w *explainer) (lines []string, inputs []node) {
	for _, call := range n.calls {
		callLines, _ := call.explainNode(w)
		lines = slices.Concat(lines, callLines)
	}
	return lines, []node{n.input}
}

// addSetCall returns the slot of the call's values.
func (b *binder) addSetCall(calls *selectCalls, call *expression) *expression {
	refuseIf(len(calls.sets) == maxSetCallCount, "this number of set-returning functions")
	b.addLiterals(call.arguments...)
	output := b.newSlot(call.function.Name, call.resultType)
	calls.sets = append(calls.sets, &functionNode{call: call, output: output})
	return output
}
