package sql

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// A node is one step of a plan. After optimizePlan it is immutable, and executions may share it.
type node interface {
	// emitRows stores each row in the slots and calls emit. It returns false as soon as emit does.
	emitRows(x *execution, emit func() bool) bool
	// listSlots returns a new set of the slots that a consumer may read.
	listSlots() slotSet
	// pushConditions returns a node with the rows for which all conditions hold, and has each
	// condition evaluated as early as possible. It is the first pass of optimizePlan.
	pushConditions(b *builder, conditions []*expression) node
	// selectSlots tells the node which slots are read after it, and may change needed. It is the second pass.
	selectSlots(needed slotSet)
	// explainNode returns a title and further lines for EXPLAIN, and the node's inputs.
	explainNode(w *explainer) (lines []string, inputs []node)
}

func (b *builder) optimizePlan(plan node, outputs ...*expression) node {
	plan = plan.pushConditions(b, nil)
	plan.selectSlots(slotSet{}.addReads(outputs...))
	return plan
}

// partitionConditions returns those for which isSelected holds, and the others.
func partitionConditions(conditions []*expression, isSelected func(*expression) bool) (selected, others []*expression) {
	for _, condition := range conditions {
		if isSelected(condition) {
			selected = append(selected, condition)
		} else {
			others = append(others, condition)
		}
	}
	return selected, others
}

type filterNode struct {
	input      node
	conditions []*expression
}

func newFilter(input node, conditions []*expression) node {
	if len(conditions) == 0 {
		return input
	}
	return &filterNode{input, conditions}
}

func (n *filterNode) emitRows(x *execution, emit func() bool) bool {
	return n.input.emitRows(x, func() bool { return !x.areAllTrue(n.conditions) || emit() })
}

func (n *filterNode) listSlots() slotSet { return n.input.listSlots() }

func (n *filterNode) pushConditions(b *builder, conditions []*expression) node {
	return n.input.pushConditions(b, slices.Concat(n.conditions, conditions))
}

func (n *filterNode) selectSlots(needed slotSet) {
	n.input.selectSlots(needed.addReads(n.conditions...))
}

// A projectNode adds computed columns to its input's.
type projectNode struct {
	input            node
	outputs, sources []*expression
}

func (n *projectNode) emitRows(x *execution, emit func() bool) bool {
	return n.input.emitRows(x, func() bool {
		x.assignSlots(n.outputs, n.sources)
		return emit()
	})
}

func (n *projectNode) listSlots() slotSet { return n.input.listSlots().addReads(n.outputs...) }

func (n *projectNode) pushConditions(b *builder, conditions []*expression) node {
	n.input = n.input.pushConditions(b, b.substituteExpressions(conditions, n.outputs, n.sources))
	return n
}

func (n *projectNode) selectSlots(needed slotSet) {
	for index, output := range slices.Backward(n.outputs) {
		if !needed[output.slot] {
			n.outputs, n.sources = slices.Delete(n.outputs, index, index+1), slices.Delete(n.sources, index, index+1)
		}
	}
	n.input.selectSlots(needed.addReads(n.sources...))
}

// A unionNode concatenates two inputs, which store the same outputs.
type unionNode struct {
	inputs  [2]node
	outputs []*expression
}

func (n *unionNode) emitRows(x *execution, emit func() bool) bool {
	return n.inputs[0].emitRows(x, emit) && n.inputs[1].emitRows(x, emit)
}

func (n *unionNode) listSlots() slotSet { return slotSet{}.addReads(n.outputs...) }

func (n *unionNode) pushConditions(b *builder, conditions []*expression) node {
	b.countUses(conditions...)
	for side, input := range n.inputs {
		n.inputs[side] = input.pushConditions(b, conditions)
	}
	return n
}

func (n *unionNode) selectSlots(needed slotSet) {
	n.inputs[0].selectSlots(slotSet{}.addSet(needed))
	n.inputs[1].selectSlots(needed)
}

// A rowsNode emits rows from memory: those of VALUES, a WITH query or a virtual relation.
type rowsNode struct {
	name     string
	outputs  []*expression
	listRows func(*execution) [][]value.Value
	// source is the plan of a WITH query.
	source node
}

// newSingleRow returns the input of a SELECT without FROM.
func newSingleRow() node {
	return &rowsNode{name: "VALUES", listRows: func(*execution) [][]value.Value { return make([][]value.Value, 1) }}
}

func (n *rowsNode) emitRows(x *execution, emit func() bool) bool {
	slots := mapSlice(n.outputs, func(output *expression) int { return output.slot })
	for _, row := range n.listRows(x) {
		if x.restoreRow(row, slots); !emit() {
			return false
		}
	}
	return true
}

func (n *rowsNode) listSlots() slotSet { return slotSet{}.addReads(n.outputs...) }

func (n *rowsNode) pushConditions(_ *builder, conditions []*expression) node {
	return newFilter(n, conditions)
}

func (n *rowsNode) selectSlots(slotSet) {}

// A functionNode emits the values of a set-returning function.
type functionNode struct{ call, output *expression }

func (n *functionNode) emitRows(x *execution, emit func() bool) bool {
	arguments, isComplete := x.appendValues(nil, n.call.arguments), true
	if !slices.ContainsFunc(arguments, value.Value.IsNull) {
		n.call.function.Generate(&x.Context, arguments, func(next value.Value) bool {
			x.CheckCanceled()
			x.slots[n.output.slot] = next
			isComplete = emit()
			return isComplete
		})
	}
	return isComplete
}

func (n *functionNode) listSlots() slotSet { return slotSet{}.addReads(n.output) }

func (n *functionNode) pushConditions(_ *builder, conditions []*expression) node {
	return newFilter(n, conditions)
}

func (n *functionNode) selectSlots(slotSet) {}
