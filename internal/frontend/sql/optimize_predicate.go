package sql

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// A serverPredicate is a condition that the servers can evaluate, once an execution has supplied its constants.
type serverPredicate struct {
	condition *expression
	build     func(*execution) aggregate.Predicate
	termCount int
	// sendsConstants says that it has added to planSummary.sentConstants.
	sendsConstants bool
}

var serverOperators = map[string][2]aggregate.Operator{
	"=": {aggregate.OperatorEqual, aggregate.OperatorEqual}, "<>": {aggregate.OperatorNotEqual, aggregate.OperatorNotEqual},
	"<": {aggregate.OperatorLess, aggregate.OperatorGreater}, "<=": {aggregate.OperatorLessOrEqual, aggregate.OperatorGreaterOrEqual},
	">": {aggregate.OperatorGreater, aggregate.OperatorLess}, ">=": {aggregate.OperatorGreaterOrEqual, aggregate.OperatorLessOrEqual},
}

// maxListLength limits the values of IN, or the keys of a join, that are sent to the servers without becoming key ranges.
const maxListLength = 1000

// maxJoinKeyBytes limits the texts among such keys.
const maxJoinKeyBytes = 100 * maxListLength

// compilePredicate returns nil if the servers cannot evaluate condition, or if its terms exceed termBudget.
func (b *builder) compilePredicate(n *scanNode, condition *expression, termBudget int, isAggregateFilter bool) *serverPredicate {
	compiler := predicateCompiler{builder: b, scan: n, slots: n.columnSlots, termBudget: termBudget, isNested: isAggregateFilter}
	constantCount := len(b.sentConstants)
	build := compiler.compileCondition(condition, 2)
	if build == nil || n.disablesPushdown {
		return nil
	}
	sendsConstants := len(b.sentConstants) > constantCount
	if sendsConstants && !slices.Contains(b.sendingScans, n) {
		b.sendingScans = append(b.sendingScans, n)
	}
	return &serverPredicate{condition, build, termBudget - compiler.termBudget, sendsConstants}
}

func combineBuilds(combination operation, children []func(*execution) aggregate.Predicate) func(*execution) aggregate.Predicate {
	operator := map[operation]aggregate.Operator{andOperation: aggregate.OperatorAnd, orOperation: aggregate.OperatorOr, notOperation: aggregate.OperatorNot}[combination]
	return func(x *execution) aggregate.Predicate {
		return combinePredicates(operator, mapSlice(children, func(build func(*execution) aggregate.Predicate) aggregate.Predicate { return build(x) }))
	}
}

type predicateCompiler struct {
	// builder is nil for a predicate that is not sent to the servers.
	*builder
	scan       *scanNode
	slots      slotSet
	termBudget int
	// isNested is set below AND, OR or NOT, and in an aggregate's FILTER. No key ranges are derived from there.
	isNested bool
}

func (c *predicateCompiler) compileCondition(e *expression, depth int) func(*execution) aggregate.Predicate {
	if c.termBudget -= 3; c.termBudget < 0 || depth >= aggregate.MaxPredicateDepth {
		return nil
	}
	switch {
	case !e.readsAny(c.slots):
		return func(x *execution) aggregate.Predicate {
			if constant := x.evaluate(e); constant.IsNull() {
				return aggregate.Predicate{Operator: aggregate.OperatorEqual, Values: make([]schema.Value, 1)}
			} else if constant.IsTrue() {
				return aggregate.Predicate{Operator: aggregate.OperatorAnd}
			}
			return aggregate.Predicate{Operator: aggregate.OperatorOr}
		}
	case e.operation == andOperation || e.operation == orOperation || e.operation == notOperation:
		c.isNested = true
		var children []func(*execution) aggregate.Predicate
		for _, argument := range e.arguments {
			if children = append(children, c.compileCondition(argument, depth+1)); children[len(children)-1] == nil {
				return nil
			}
		}
		return combineBuilds(e.operation, children)
	case e.operation == slotOperation:
		return c.compileComparison(aggregate.OperatorEqual, e, newLiteral(value.Boolean, value.NewBoolean(true)))
	case e.operation == isNullOperation:
		return c.compileComparison(aggregate.OperatorIsNull, e.arguments[0], newLiteral(value.Unknown, value.Null))
	case e.operation == inOperation:
		return c.compileComparison(aggregate.OperatorIn, e.arguments[0], e.arguments[1])
	case e.isComparison() && e.arguments[0].readsAny(c.slots):
		return c.compileComparison(serverOperators[e.function.Name][0], e.arguments[0], e.arguments[1])
	case e.isComparison():
		return c.compileComparison(serverOperators[e.function.Name][1], e.arguments[1], e.arguments[0])
	}
	return nil
}

func (c *predicateCompiler) compileComparison(operator aggregate.Operator, left, right *expression) func(*execution) aggregate.Predicate {
	operand := c.scan.compileOperand(left)
	if operand == nil || right.readsAny(c.slots) || left.resultType == value.Float8 && operand.storedType != schema.TypeDouble {
		return nil
	}
	isList, isText := operator == aggregate.OperatorIn, operand.storedType == schema.TypeText || operand.storedType == schema.TypeBytea
	if c.builder != nil && (isList || isText) && (c.isNested || !c.scan.isFirstKeyPart(operand.Operand) || !isList && operator != aggregate.OperatorEqual) {
		if isList && (hasSubquery(right) || right.size > maxListLength) {
			return nil
		}
		if right.isConstant && !hasSubquery(right) {
			if c.keepsConstantsLocal {
				return nil
			}
			c.sentConstants = append(c.sentConstants, right)
		}
	}
	return func(x *execution) aggregate.Predicate {
		predicate, constant := aggregate.Predicate{Operator: operator, Operand: operand.buildOperand(x)}, x.evaluate(right)
		switch {
		case operator == aggregate.OperatorIn && !constant.IsNull():
			predicate.Values = mapSlice(constant.GetElements(), operand.convertConstant)
		case operator == aggregate.OperatorIn:
			predicate.Operator, predicate.Values = aggregate.OperatorEqual, make([]schema.Value, 1)
		case operator != aggregate.OperatorIsNull:
			predicate.Values = []schema.Value{operand.convertConstant(constant)}
		}
		return predicate
	}
}

// isFirstKeyPart reports whether IN on operand becomes key ranges, of which there may be any number.
func (n *scanNode) isFirstKeyPart(operand aggregate.Operand) bool {
	return operand.Column == n.schema.KeyParts[0].Column && operand.Function == aggregate.TimeIdentity && !operand.IsLocal
}

func hasSubquery(e *expression) bool {
	return e.subquery != nil || slices.ContainsFunc(e.arguments, hasSubquery)
}

// combinePredicates simplifies as far as key ranges need: it flattens, and turns a = 1 OR a = 2 into IN.
func combinePredicates(operator aggregate.Operator, children []aggregate.Predicate) aggregate.Predicate {
	combined := aggregate.Predicate{Operator: operator}
	isMembership := func(p aggregate.Predicate) bool {
		return p.Operator == aggregate.OperatorEqual || p.Operator == aggregate.OperatorIn
	}
	for _, child := range children {
		switch last := len(combined.Children) - 1; {
		case child.Operator == operator && operator != aggregate.OperatorNot:
			combined.Children = append(combined.Children, child.Children...)
		case operator == aggregate.OperatorOr && last >= 0 && isMembership(child) && isMembership(combined.Children[last]) && child.Operand == combined.Children[last].Operand:
			combined.Children[last].Operator, combined.Children[last].Values = aggregate.OperatorIn, append(combined.Children[last].Values, child.Values...)
		default:
			combined.Children = append(combined.Children, child)
		}
	}
	if len(combined.Children) == 1 && operator != aggregate.OperatorNot {
		return combined.Children[0]
	}
	return combined
}

// relaxJoinKeys returns a cheaper predicate that the keys of a join imply. Unless mustBeExact, the join checks its keys again.
func (n *scanNode) relaxJoinKeys(keys aggregate.Predicate, mustBeExact bool) aggregate.Predicate {
	count, textBytes := len(keys.Values), 0
	if keys.Operator != aggregate.OperatorIn || count < 2 {
		return keys
	}
	// The keys are sorted and distinct. If they are dense, one range is cheaper than one for each.
	if gapCount := uint64(keys.Values[count-1].GetInt64()-keys.Values[0].GetInt64()) - uint64(count-1); keys.Values[0].Type == schema.TypeBigint &&
		n.isFirstKeyPart(keys.Operand) && n.schema.KeyParts[0].IsOrdered && (gapCount == 0 || !mustBeExact && gapCount < uint64(count/2)) {
		return aggregate.Predicate{Operator: aggregate.OperatorAnd, Children: []aggregate.Predicate{
			{Operator: aggregate.OperatorGreaterOrEqual, Operand: keys.Operand, Values: keys.Values[:1]},
			{Operator: aggregate.OperatorLessOrEqual, Operand: keys.Operand, Values: keys.Values[count-1:]},
		}}
	}
	for _, key := range keys.Values {
		textBytes += len(key.GetText())
	}
	if !n.isFirstKeyPart(keys.Operand) && (count > maxListLength || textBytes > maxJoinKeyBytes) {
		return aggregate.Predicate{Operator: aggregate.OperatorAnd}
	}
	return keys
}

func (n *scanNode) buildFilter(x *execution, needsExactJoinKeys bool) *aggregate.Predicate {
	if len(n.predicates) == 0 {
		return nil
	}
	conjuncts := make([]aggregate.Predicate, 0, len(n.predicates))
	for _, predicate := range n.predicates {
		built := predicate.build(x)
		if e := predicate.condition; e.operation == inOperation && !e.arguments[1].isConstant {
			built = n.relaxJoinKeys(built, needsExactJoinKeys)
		}
		conjuncts = appendTimeBounds(append(conjuncts, built), built)
	}
	return new(combinePredicates(aggregate.OperatorAnd, conjuncts))
}

// appendTimeBounds appends the range of a time column that a comparison of its date, bucket or local time
// implies, so that time::date = '2027-01-31' gets a skip scan. No zone is more than a day from UTC.
func appendTimeBounds(conjuncts []aggregate.Predicate, p aggregate.Predicate) []aggregate.Predicate {
	if p.Operator < aggregate.OperatorEqual || p.Operator == aggregate.OperatorNotEqual || p.Values[0].Type != schema.TypeTimestamp ||
		p.Operand.Function == aggregate.TimeIdentity && !p.Operand.IsLocal {
		return conjuncts
	}
	appendBound := func(operator aggregate.Operator, margin int64) {
		bound := schema.NewTimestamp(p.Values[0].GetInt64() + margin)
		conjuncts = append(conjuncts, aggregate.Predicate{Operator: operator, Operand: aggregate.Operand{Column: p.Operand.Column}, Values: []schema.Value{bound}})
	}
	if p.Operator != aggregate.OperatorLess && p.Operator != aggregate.OperatorLessOrEqual {
		appendBound(aggregate.OperatorGreaterOrEqual, -value.Day)
	}
	if p.Operator != aggregate.OperatorGreater && p.Operator != aggregate.OperatorGreaterOrEqual {
		appendBound(aggregate.OperatorLessOrEqual, value.Day+truncationLengths[p.Operand.Unit]+p.Operand.Stride)
	}
	return conjuncts
}
