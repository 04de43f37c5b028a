package sql

import (
	"slices"
	"sort"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/function"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// A frameEdge is the start or the end of a frame. The zero value is CURRENT ROW.
type frameEdge struct {
	isUnbounded, isPreceding bool
	offset                   *expression
	// shiftKey adds offset to the sort key, or subtracts it, in a RANGE frame.
	shiftKey *function.Function
}

type windowCall struct {
	*aggregateCall
	// countsRows distinguishes ROWS from RANGE.
	countsRows bool
	edges      [2]frameEdge
}

// A windowNode computes the calls that share one PARTITION BY and ORDER BY. Its input is sorted by them.
type windowNode struct {
	input node
	// order starts with the keys of the partition.
	order             sortOrder
	partitionKeyCount int
	calls             []*windowCall
	carriedSlots      []int
}

// A partition is the position in the rows with equal partition keys.
type partition struct {
	*windowNode
	x    *execution
	rows [][]value.Value
	// The current row's peers, which have equal sort keys, are rows[peerStart:peerEnd].
	index, peerStart, peerEnd, denseRank int
}

// A frameState accumulates rows[start:end] of a partition.
type frameState struct {
	// accumulator has the rows after those of suffixes.
	accumulator
	start, end int
	// suffixes has, for each of the frame's first rows in reverse order, the fold from that row to the last of them.
	suffixes []partialFold
	// edges are those of the previous row's frame.
	edges     [2]int
	result    value.Value
	hasResult bool
	memory    memoryAccount
}

// A partialFold is the state of an accumulator for an aggregate that can combine two.
type partialFold struct {
	folded   value.Value
	rowCount int64
}

func (f partialFold) appendFold(aggregate *function.Aggregate, later partialFold) partialFold {
	if f.rowCount == 0 {
		return later
	} else if later.rowCount == 0 {
		return f
	}
	return partialFold{aggregate.Combine(f.folded, later.folded), f.rowCount + later.rowCount}
}

func (n *windowNode) emitRows(x *execution, emit func() bool) bool {
	memory := memoryAccount{budget: x.memory}
	defer memory.releaseAll()
	var rows [][]value.Value
	emitPartition := func() bool { return (&partition{windowNode: n, x: x, rows: rows}).emitPartition(emit) }
	return n.input.emitRows(x, func() bool {
		row := x.saveRow(n.order.expressions, n.carriedSlots)
		if len(rows) > 0 && compareRows(n.order.directions[:n.partitionKeyCount], rows[0], row) != 0 {
			if !emitPartition() {
				return false
			}
			x.restoreRow(row, n.carriedSlots) // A join below may still need its row.
			memory.releaseAll()
			rows = rows[:0]
		}
		rows = append(rows, memory.addRow(row))
		return true
	}) && emitPartition()
}

func countEqualRows(directions []direction, rows [][]value.Value) int {
	if index := slices.IndexFunc(rows, func(row []value.Value) bool { return compareRows(directions, rows[0], row) != 0 }); index >= 0 {
		return index
	}
	return len(rows)
}

func (p *partition) emitPartition(emit func() bool) bool {
	states := make([]frameState, len(p.calls))
	for index := range states {
		states[index].memory.budget = p.x.memory
		defer states[index].memory.releaseAll()
	}
	for p.index = range p.rows {
		if p.index == p.peerEnd {
			p.peerStart, p.peerEnd, p.denseRank = p.index, p.index+countEqualRows(p.order.directions, p.rows[p.index:]), p.denseRank+1
		}
		heldBytes := 0
		for index, call := range p.calls {
			p.x.slots[call.result.slot] = p.computeCall(call, &states[index])
			heldBytes += len(p.x.slots[call.result.slot].GetText())
			p.x.RequireMemory(heldBytes)
		}
		if p.x.restoreRow(p.rows[p.index], p.carriedSlots); !emit() {
			return false
		}
	}
	return true
}

func (p *partition) evaluateAt(index int, e *expression) value.Value {
	p.x.restoreRow(p.rows[index], p.carriedSlots)
	return p.x.evaluate(e)
}

// evaluatePositive returns 0 for NULL.
func (p *partition) evaluatePositive(index int, call *windowCall, code string) int {
	argument := p.evaluateAt(index, call.arguments[len(call.arguments)-1])
	if !argument.IsNull() && argument.GetInteger() < 1 {
		panic(value.Errorf(code, "argument of %s must be greater than zero", call.function.Name))
	}
	return int(argument.GetInteger())
}

func (p *partition) computeCall(call *windowCall, state *frameState) value.Value {
	// As in PostgreSQL, an edge never moves back, although a time minus one day does after a change of daylight saving time.
	state.edges = [2]int{max(state.edges[0], p.findEdge(call, 0)), max(state.edges[1], p.findEdge(call, 1))}
	start, end := state.edges[0], state.edges[1]
	selected := start
	switch call.function.Name {
	case "row_number":
		return value.NewInteger(int64(p.index + 1))
	case "rank":
		return value.NewInteger(int64(p.peerStart + 1))
	case "dense_rank":
		return value.NewInteger(int64(p.denseRank))
	case "percent_rank":
		return value.NewFloat(float64(p.peerStart) / float64(max(len(p.rows)-1, 1)))
	case "cume_dist":
		return value.NewFloat(float64(p.peerEnd) / float64(len(p.rows)))
	case "ntile":
		refuseIf(!call.arguments[0].isConstant, "ntile with a column")
		return p.computeTile(p.evaluatePositive(0, call, "22014"))
	case "lag", "lead":
		return p.readNeighbor(call)
	case "first_value":
	case "last_value":
		selected = end - 1
	case "nth_value":
		selected = start + p.evaluatePositive(p.index, call, "22016") - 1
	default:
		return p.aggregateFrame(call, state, start, max(start, end))
	}
	if selected < start || selected >= end {
		return value.Null
	}
	return p.evaluateAt(selected, call.arguments[0])
}

// computeTile gives the first tiles one row more than the others.
func (p *partition) computeTile(tileCount int) value.Value {
	if tileCount == 0 {
		return value.Null
	}
	size, largeCount := len(p.rows)/tileCount, len(p.rows)%tileCount
	if p.index < largeCount*(size+1) {
		return value.NewInteger(int64(p.index/(size+1) + 1))
	}
	return value.NewInteger(int64((p.index-largeCount)/size + 1))
}

func (p *partition) readNeighbor(call *windowCall) value.Value {
	distance := value.NewInteger(1)
	if len(call.arguments) > 1 {
		distance = p.evaluateAt(p.index, call.arguments[1])
	}
	index := p.index + int(distance.GetInteger())
	if call.function.Name == "lag" {
		index = p.index - int(distance.GetInteger())
	}
	switch {
	case distance.IsNull():
	case index >= 0 && index < len(p.rows):
		return p.evaluateAt(index, call.arguments[0])
	case len(call.arguments) == 3:
		return p.evaluateAt(p.index, call.arguments[2])
	}
	return value.Null
}

// aggregateFrame continues the previous row's state. It reads each row at most twice if the order of combining cannot change the result.
func (p *partition) aggregateFrame(call *windowCall, state *frameState, start, end int) value.Value {
	aggregate := call.function.Aggregate
	if droppedCount := start - state.start; droppedCount <= len(state.suffixes) {
		state.start, state.suffixes, state.hasResult = start, state.suffixes[:len(state.suffixes)-droppedCount], state.hasResult && droppedCount == 0
	} else {
		state.memory.releaseAll()
		*state = frameState{start: start, end: start, edges: state.edges, memory: state.memory, suffixes: state.suffixes[:0]}
		isRounded := call.result.resultType == value.Float8 && call.function.Name != "min" && call.function.Name != "max"
		for suffix := (partialFold{}); aggregate.Combine != nil && aggregate.Start == nil && !isRounded && state.end < end; state.end++ {
			var single accumulator
			p.x.restoreRow(p.rows[end-1-len(state.suffixes)], p.carriedSlots)
			single.addRow(p.x, call.aggregateCall, &state.memory)
			suffix = single.appendFold(aggregate, suffix)
			state.suffixes = append(state.suffixes, suffix)
			state.memory.addBytes(rowOverheadBytes + suffix.folded.CountIndirectBytes())
		}
	}
	for ; state.end < end; state.end, state.hasResult = state.end+1, false {
		p.x.restoreRow(p.rows[state.end], p.carriedSlots)
		state.addRow(p.x, call.aggregateCall, &state.memory)
	}
	if !state.hasResult {
		frame := state.accumulator
		if len(state.suffixes) > 0 {
			frame.partialFold = state.suffixes[len(state.suffixes)-1].appendFold(aggregate, frame.partialFold)
		}
		state.result, state.hasResult = frame.computeResult(p.x, call.aggregateCall), true
	}
	return state.result
}

// findEdge returns the index of the frame's first row for side 0, and of the row after its last for side 1.
func (p *partition) findEdge(call *windowCall, side int) int {
	edge := call.edges[side]
	var offset value.Value
	if edge.offset != nil {
		zero := value.NewInteger(0)
		if edge.offset.resultType == value.IntervalType {
			zero = value.NewInterval(value.Interval{})
		}
		if offset = p.x.evaluate(edge.offset); offset.IsNull() || value.Compare(offset, zero) < 0 {
			panic(value.Errorf(value.InvalidFrameOffset, "frame offset must not be null or negative"))
		}
	}
	switch {
	case edge.isUnbounded:
		return side * len(p.rows)
	case call.countsRows:
		distance := int(min(offset.GetInteger(), int64(len(p.rows))))
		if edge.isPreceding {
			distance = -distance
		}
		return min(max(p.index+distance+side, 0), len(p.rows))
	case edge.offset == nil || p.rows[p.index][p.partitionKeyCount].IsNull():
		return [2]int{p.peerStart, p.peerEnd}[side]
	}
	bound := edge.shiftKey.Call(&p.x.Context, []value.Value{p.rows[p.index][p.partitionKeyCount], offset})
	return sort.Search(len(p.rows), func(index int) bool {
		return p.order.directions[p.partitionKeyCount].compareValues(p.rows[index][p.partitionKeyCount], bound) >= side
	})
}

func (n *windowNode) listSlots() slotSet {
	return n.input.listSlots().addReads(mapSlice(n.calls, func(call *windowCall) *expression { return call.result })...)
}

func (n *windowNode) pushConditions(b *builder, conditions []*expression) node {
	pushed, kept := b.splitKeyConditions(conditions, n.order.expressions[:n.partitionKeyCount], n.listSlots())
	ownSort := newSort(n.input, n.order)
	n.input = ownSort.pushConditions(b, pushed)
	// Partitions need only be adjacent.
	if sorted, isSort := n.input.(*sortNode); isSort && sorted == ownSort && n.partitionKeyCount > 0 {
		sorted.runKeyIndexes, _ = findRunKeys(sorted.input, n.order.expressions[:n.partitionKeyCount])
	}
	return newFilter(n, kept)
}

func (n *windowNode) selectSlots(needed slotSet) {
	for _, call := range n.calls {
		needed.addReads(call.listExpressions()...)
	}
	n.carriedSlots = needed.intersectSet(n.input.listSlots())
	n.input.selectSlots(needed.addReads(n.order.expressions...))
}
