package sql

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// An execution is the state of one run of a statement. Each column of each table, and each result
// of a plan node, has its own slot, so a node emits a row by storing its slots and calling its consumer.
type execution struct {
	value.Context
	slots []value.Value
	// isCached tells which slots of constant expressions have been computed.
	isCached []bool
	// stack holds the arguments of the calls in progress.
	stack      []value.Value
	commonRows map[*commonTable][][]value.Value
	// subqueryResults has recent results of correlated subqueries, and subqueryMemory their size.
	subqueryResults map[subqueryCall]subqueryResult
	subqueryMemory  memoryAccount
	// scannedTables has the mask of each table whose schema and id a server has accepted.
	scannedTables uint64
	memory        *memoryBudget
}

func (x *execution) evaluate(e *expression) value.Value {
	switch {
	case e.operation == slotOperation:
		return x.slots[e.slot]
	case e.operation == literalOperation:
		return e.literal
	case !e.isConstant && e.isAlwaysNull:
		return value.Null
	case !e.isConstant:
		return x.computeValue(e)
	case !x.isCached[e.slot]:
		x.slots[e.slot], x.isCached[e.slot] = x.computeValue(e), true
		x.memory.reserveBytes(value.CountBytes(x.slots[e.slot]))
	}
	return x.slots[e.slot]
}

func (x *execution) computeValue(e *expression) value.Value {
	x.CheckCanceled()
	switch e.operation {
	case callOperation:
		return x.callFunction(e)
	case andOperation, orOperation:
		decisive := e.operation == orOperation
		result := value.NewBoolean(!decisive)
		for _, argument := range e.arguments {
			if operand := x.evaluate(argument); operand.IsNull() {
				result = operand
			} else if operand.IsTrue() == decisive {
				return operand
			}
		}
		return result
	case notOperation:
		if operand := x.evaluate(e.arguments[0]); !operand.IsNull() {
			return value.NewBoolean(!operand.IsTrue())
		}
	case isNullOperation:
		return value.NewBoolean(x.evaluate(e.arguments[0]).IsNull())
	case caseOperation:
		rest := e.arguments
		for ; len(rest) > 1; rest = rest[2:] {
			if x.evaluate(rest[0]).IsTrue() {
				return x.evaluate(rest[1])
			}
		}
		return x.evaluate(rest[0])
	case coalesceOperation:
		for _, argument := range e.arguments {
			if operand := x.evaluate(argument); !operand.IsNull() {
				return operand
			}
		}
	case inOperation, anyOperation:
		return x.searchArray(e)
	case subqueryOperation:
		return x.findSubqueryResult(e)
	}
	return value.Null
}

func (x *execution) callFunction(e *expression) (result value.Value) {
	base, hasNull, heldBytes := len(x.stack), false, 0
	for _, argument := range e.arguments {
		operand := x.evaluate(argument)
		x.stack, hasNull, heldBytes = append(x.stack, operand), hasNull || operand.IsNull(), heldBytes+x.reserveResult(argument, operand)
	}
	if !hasNull || e.function.AcceptsNulls {
		result = e.function.Call(&x.Context, x.stack[base:])
	}
	x.stack = x.stack[:base]
	x.memory.releaseBytes(heldBytes)
	return result
}

// reserveResult reserves the memory of result, the value of e, if it is a text or an array that e has built.
func (x *execution) reserveResult(e *expression, result value.Value) (byteCount int) {
	if byteCount = len(result.GetText()); e.resultType.Element != nil && !e.isConstant && e.operation != slotOperation {
		byteCount = result.CountIndirectBytes()
	}
	x.memory.reserveBytes(byteCount)
	return byteCount
}

func (x *execution) searchArray(e *expression) value.Value {
	operand, array := x.evaluate(e.arguments[0]), x.evaluate(e.arguments[1])
	elements := array.GetElements()
	if array.IsNull() || operand.IsNull() && len(elements) > 0 {
		return value.Null
	}
	if e.operation == inOperation {
		_, isFound := slices.BinarySearchFunc(elements, operand, value.Compare)
		if !isFound && len(elements) > 0 && elements[len(elements)-1].IsNull() {
			return value.Null
		}
		return value.NewBoolean(isFound)
	}
	result, operands := value.NewBoolean(false), []value.Value{operand, value.Null}
	for _, operands[1] = range elements {
		if x.CheckCanceled(); operands[1].IsNull() {
			result = value.Null
		} else if e.function.Call(&x.Context, operands).IsTrue() {
			return value.NewBoolean(true)
		}
	}
	return result
}

// sortDistinct returns the array for inOperation.
func sortDistinct(elements []value.Value) value.Value {
	slices.SortFunc(elements, value.Compare)
	return value.NewArray(slices.CompactFunc(elements, func(a, b value.Value) bool { return value.Compare(a, b) == 0 }))
}

func (x *execution) areAllTrue(conditions []*expression) bool {
	for _, condition := range conditions {
		if !x.evaluate(condition).IsTrue() {
			return false
		}
	}
	return true
}

func (x *execution) appendValues(row []value.Value, expressions []*expression) []value.Value {
	x.CheckCanceled()
	base, heldBytes := len(row), 0
	row = slices.Grow(row, len(expressions))[:base+len(expressions)]
	for index, e := range expressions {
		row[base+index] = x.evaluate(e)
		heldBytes += x.reserveResult(e, row[base+index])
	}
	x.memory.releaseBytes(heldBytes)
	return row
}

// appendKey also reports whether a value is NULL.
func (x *execution) appendKey(key []byte, expressions []*expression) (_ []byte, hasNull bool) {
	for _, e := range expressions {
		part := x.evaluate(e)
		key, hasNull = part.AppendKey(key), hasNull || part.IsNull()
		x.memory.reserveBytes(len(key))
		x.memory.releaseBytes(len(key))
	}
	return key, hasNull
}

// saveRow returns the values of expressions, followed by those of slots.
func (x *execution) saveRow(expressions []*expression, slots []int) []value.Value {
	row := x.appendValues(make([]value.Value, 0, len(expressions)+len(slots)), expressions)
	for _, slot := range slots {
		row = append(row, x.slots[slot])
	}
	return row
}

// restoreRow stores the last values of row in slots. A nil row stores NULLs.
func (x *execution) restoreRow(row []value.Value, slots []int) {
	x.CheckCanceled()
	for index, slot := range slots {
		if row == nil {
			x.slots[slot] = value.Null
		} else {
			x.slots[slot] = row[len(row)-len(slots)+index]
		}
	}
}

// assignSlots stores each of sources in the target with its index.
func (x *execution) assignSlots(targets, sources []*expression) {
	heldBytes := 0
	for index, target := range targets {
		x.slots[target.slot] = x.evaluate(sources[index])
		heldBytes += x.reserveResult(sources[index], x.slots[target.slot])
	}
	x.memory.releaseBytes(heldBytes)
}

type subqueryKind uint8

const (
	scalarSubquery subqueryKind = iota
	existsSubquery
	arraySubquery
)

type subquery struct {
	kind   subqueryKind
	plan   node
	output *expression
	// parameters are the slots that receive the expression's arguments.
	parameters []*expression
}

type subqueryCall struct {
	query *subquery
	key   string
}

// A subqueryResult has the arguments too, since equal ones such as 1.0 and 1.00 may give other results.
type subqueryResult struct {
	arguments []value.Value
	result    value.Value
}

// subqueryMemoryDivisor gives execution.subqueryResults its share of the statement's memory.
const subqueryMemoryDivisor = 32

// findSubqueryResult runs a subquery unless it has recently run with identical arguments.
func (x *execution) findSubqueryResult(e *expression) value.Value {
	if x.assignSlots(e.subquery.parameters, e.arguments); e.isConstant {
		return x.runSubquery(e.subquery)
	}
	key, _ := x.appendKey(nil, e.subquery.parameters)
	call, arguments := subqueryCall{e.subquery, string(key)}, x.appendValues(nil, e.subquery.parameters)
	if known, isKnown := x.subqueryResults[call]; isKnown && slices.EqualFunc(arguments, known.arguments, value.IsIdentical) {
		return known.result
	}
	result := x.runSubquery(e.subquery)
	byteCount, maxBytes := 2*rowOverheadBytes+len(key)+value.CountBytes(arguments...)+result.CountIndirectBytes(), int(x.memory.options.StatementMemoryBytes/subqueryMemoryDivisor)
	if x.subqueryMemory.budget = x.memory; x.subqueryResults == nil || x.subqueryMemory.byteCount+byteCount > maxBytes {
		x.subqueryMemory.releaseAll()
		x.subqueryResults = map[subqueryCall]subqueryResult{}
	}
	if byteCount <= maxBytes {
		x.subqueryMemory.addBytes(byteCount)
		x.subqueryResults[call] = subqueryResult{arguments, result}
	}
	return result
}

func (x *execution) runSubquery(query *subquery) value.Value {
	if query.kind == existsSubquery {
		return value.NewBoolean(!query.plan.emitRows(x, func() bool { return false }))
	}
	memory := memoryAccount{budget: x.memory}
	defer memory.releaseAll()
	var results []value.Value
	query.plan.emitRows(x, func() bool {
		if results = append(results, x.evaluate(query.output)); query.kind == scalarSubquery && len(results) > 1 {
			panic(value.Errorf(value.CardinalityViolation, "more than one row returned by a subquery used as an expression"))
		}
		memory.addRow(results[len(results)-1:])
		return true
	})
	if query.kind == arraySubquery {
		return value.NewArray(results)
	}
	return append(results, value.Null)[0]
}
