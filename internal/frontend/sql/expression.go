package sql

import (
	"cmp"
	"maps"
	"slices"
	"unsafe"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/function"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// maxExpressionSize limits an expression after each use of a subquery's column is replaced by its definition.
const maxExpressionSize = 1 << 20

type operation uint8

const (
	literalOperation operation = iota
	// slotOperation reads a column, a parameter or the result of a plan node.
	slotOperation
	callOperation
	andOperation
	orOperation
	notOperation
	isNullOperation
	// caseOperation has pairs of a condition and a result, and then the default.
	caseOperation
	coalesceOperation
	// inOperation searches for its first argument in the second, a sorted array.
	inOperation
	// anyOperation is true if function holds for its first argument and an element of the second.
	anyOperation
	// subqueryOperation has the outer expressions that the subquery reads as its arguments.
	subqueryOperation
)

// An expression is an immutable, typed tree.
type expression struct {
	operation  operation
	resultType *value.Type
	arguments  []*expression
	literal    value.Value
	function   *function.Function
	subquery   *subquery
	// slot is what slotOperation reads, or else the cache of a constant expression.
	slot int
	// name is that of a slot in EXPLAIN and in errors.
	name string
	// modifier is empty unless PostgreSQL gives resultType a length, a precision or fields; see findModifier.
	modifier string
	// isConstant means that the value is the same throughout an execution.
	isConstant bool
	// isLiteral means that it depends on neither a parameter nor a table.
	isLiteral bool
	// isAlwaysNull marks a call with a NULL literal. As in PostgreSQL, its other arguments cannot fail on a row.
	isAlwaysNull bool
	// isSubqueryColumn marks a column of a subquery in FROM, whose definition the outer query's checks must not see.
	isSubqueryColumn bool
	// written, if set, is the construct that was expanded to this expression. Those checks see it instead.
	written     *expression
	size, depth int
}

func newLiteral(resultType *value.Type, literal value.Value) *expression {
	return &expression{resultType: resultType, literal: literal, isConstant: true, isLiteral: true, isAlwaysNull: literal.IsNull()}
}

// A slotSet is a set of indexes into execution.slots.
type slotSet map[int]bool

// addReads adds the slots that expressions read, and returns s. A nil expression reads none.
func (s slotSet) addReads(expressions ...*expression) slotSet {
	for _, e := range expressions {
		if e == nil || e.isConstant {
			continue
		}
		if e.operation == slotOperation {
			s[e.slot] = true
		}
		s.addReads(e.arguments...)
	}
	return s
}

func (s slotSet) addSet(other slotSet) slotSet {
	maps.Copy(s, other)
	return s
}

func (s slotSet) intersectSet(other slotSet) []int {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(slot int) bool { return !other[slot] })
}

func (e *expression) readsAny(slots slotSet) bool {
	if e.isConstant || e.operation == slotOperation {
		return !e.isConstant && slots[e.slot]
	}
	return slices.ContainsFunc(e.arguments, func(argument *expression) bool { return argument.readsAny(slots) })
}

func (e *expression) isCallOf(name string) bool {
	return e.operation == callOperation && e.function.Name == name
}

func (e *expression) isComparison() bool {
	return e.operation == callOperation && function.IsComparison(e.function.Name)
}

// isEqual reports whether two expressions, which may be nil, have the same structure.
func isEqual(a, b *expression) bool {
	if a == b || a == nil || b == nil {
		return a == b
	}
	return hasEqualRoot(a, b) && slices.EqualFunc(a.arguments, b.arguments, isEqual)
}

// isEqualAsWritten is isEqual for PostgreSQL's checks of a query, to which a subquery's column equals only itself.
func isEqualAsWritten(a, b *expression) bool {
	if a == b || a.isSubqueryColumn || b.isSubqueryColumn {
		return a == b
	}
	if a, b = cmp.Or(a.written, a), cmp.Or(b.written, b); a.operation == slotOperation { // A parameter has no type at its first use.
		return b.operation == slotOperation && a.slot == b.slot
	}
	return hasEqualRoot(a, b) && slices.EqualFunc(a.arguments, b.arguments, isEqualAsWritten)
}

func hasEqualRoot(a, b *expression) bool {
	return a.operation == b.operation && a.resultType == b.resultType && a.size == b.size && a.subquery == b.subquery &&
		(a.operation != slotOperation || a.slot == b.slot) && (a.function == nil || a.function.Name == b.function.Name) && value.IsIdentical(a.literal, b.literal)
}

func findAsWritten(expressions []*expression, target *expression) int {
	return slices.IndexFunc(expressions, func(e *expression) bool { return isEqualAsWritten(e, target) })
}

func findExpression(expressions []*expression, target *expression) int {
	return slices.IndexFunc(expressions, func(e *expression) bool { return isEqual(e, target) })
}

// A builder allocates the slots and expressions of one statement.
type builder struct {
	planSummary
	context   *value.Context
	slotCount int
	// byteCount estimates the memory of the plan.
	byteCount int
	// literals are evaluated before any row is read. As in PostgreSQL, they include the largest expressions with isLiteral.
	literals []*expression
	// workCount counts the nodes that were built or copied, which nested subqueries can multiply.
	workCount int
}

// expressionBytes covers an expression, and its entries in the lists and sets of plan nodes.
const expressionBytes = int(unsafe.Sizeof(expression{})) + 64

func (b *builder) reserveBytes(byteCount int) {
	b.byteCount += byteCount
	b.context.Memory.ReserveBytes(byteCount)
}

// countUses counts the passes that will visit each node of expressions. They check neither the context nor for shared subexpressions.
func (b *builder) countUses(expressions ...*expression) {
	for _, e := range expressions {
		if !e.isConstant {
			b.countWork(e.size / 8)
		}
	}
}

func (b *builder) countWork(count int) {
	b.context.CheckCanceled()
	if b.workCount += count; b.workCount > 4*maxExpressionSize {
		panic(value.Errorf(value.StatementTooComplex, "the statement expands to more than %d expressions", 4*maxExpressionSize))
	}
}

func (b *builder) newSlot(name string, resultType *value.Type) *expression {
	b.countWork(16)
	b.reserveBytes(expressionBytes*3/2 + len(name))
	b.slotCount++
	return &expression{operation: slotOperation, resultType: resultType, slot: b.slotCount - 1, name: name}
}

// buildExpression completes e from its arguments.
func (b *builder) buildExpression(e expression) *expression {
	b.countWork(4 + len(e.arguments))
	b.reserveBytes(expressionBytes + 8*len(e.arguments))
	e.isConstant, e.isLiteral, e.size, e.depth = true, e.subquery == nil, 1, 1
	for _, argument := range e.arguments {
		e.isConstant, e.isLiteral = e.isConstant && argument.isConstant, e.isLiteral && argument.isLiteral
		e.size, e.depth = e.size+max(argument.size, 1), max(e.depth, argument.depth+1)
	}
	e.isAlwaysNull = e.operation == callOperation && !e.function.AcceptsNulls && slices.ContainsFunc(e.arguments, func(argument *expression) bool { return argument.isAlwaysNull })
	if e.depth > maxDepth {
		panic(newDepthError())
	}
	if e.size > maxExpressionSize {
		panic(value.Errorf(value.StatementTooComplex, "an expression has more than %d terms", maxExpressionSize))
	}
	if !e.isLiteral {
		b.addLiterals(e.arguments...)
	}
	if e.isConstant {
		e.slot = b.slotCount
		b.slotCount++
	}
	return &e
}

func (b *builder) addLiterals(expressions ...*expression) {
	for _, e := range expressions {
		if e.isLiteral && e.operation != literalOperation {
			b.literals = append(b.literals, e)
		}
	}
}

func (b *builder) newOperation(operation operation, resultType *value.Type, arguments ...*expression) *expression {
	return b.buildExpression(expression{operation: operation, resultType: resultType, arguments: arguments})
}

func (b *builder) newCondition(operation operation, arguments ...*expression) *expression {
	return b.newOperation(operation, value.Boolean, arguments...)
}

func (b *builder) newCall(called *function.Function, arguments ...*expression) *expression {
	return b.buildExpression(expression{operation: callOperation, resultType: called.Result, function: called, arguments: arguments})
}

// rewriteExpression replaces the outermost subexpressions for which replace returns non-nil. e may be nil.
func (b *builder) rewriteExpression(e *expression, replace func(*expression) *expression) *expression {
	if e == nil || e.isConstant {
		return e
	}
	b.countWork(1)
	if replacement := replace(e); replacement != nil {
		return replacement
	}
	rewritten := *e
	rewritten.arguments = mapSlice(e.arguments, func(argument *expression) *expression { return b.rewriteExpression(argument, replace) })
	if slices.Equal(rewritten.arguments, e.arguments) {
		return e
	}
	return b.buildExpression(rewritten)
}

// substituteExpressions replaces each of sources by the target with its index, in every one of expressions.
func (b *builder) substituteExpressions(expressions, sources, targets []*expression) []*expression {
	return mapSlice(expressions, func(e *expression) *expression {
		return b.rewriteExpression(e, func(candidate *expression) *expression {
			b.countWork(len(sources) / 16)
			if index := findExpression(sources, candidate); index >= 0 {
				return targets[index]
			}
			return nil
		})
	})
}

// splitConjunction returns the conditions that must all hold for e, which may be nil.
func splitConjunction(e *expression) (conditions []*expression) {
	if e == nil {
		return nil
	}
	if e.operation != andOperation {
		return []*expression{e}
	}
	for _, argument := range e.arguments {
		conditions = append(conditions, splitConjunction(argument)...)
	}
	return conditions
}
