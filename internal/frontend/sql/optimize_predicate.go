package sql

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/function"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// sessionZone stands for the time zone at execution in serverOperand.TimeZone.
const sessionZone = "session"

// A serverOperand is an expression that the servers can compute.
type serverOperand struct {
	aggregate.Operand
	// storedType is the type of the servers' result, and output has the expression's type.
	storedType schema.Type
	output     *expression
}

func (o *serverOperand) buildOperand(x *execution) aggregate.Operand {
	operand := o.Operand
	if operand.TimeZone == sessionZone {
		operand.TimeZone = x.Location.String()
	}
	return operand
}

func (o *serverOperand) convertResult(stored schema.Value) value.Value {
	switch resultType := o.output.resultType; {
	case stored.IsNull():
	case resultType == value.Date:
		return value.NewInteger(stored.GetInt64() / value.Day)
	case resultType == value.Numeric && o.storedType == schema.TypeBigint:
		return value.NewNumeric(stored.GetInt64(), 0)
	case resultType == value.Float8 && o.storedType == schema.TypeBigint:
		return value.NewFloat(float64(stored.GetInt64()))
	}
	return value.ConvertFromStored(stored)
}

func (o *serverOperand) convertConstant(constant value.Value) schema.Value {
	if o.output.resultType == value.Date && !constant.IsNull() {
		return schema.NewTimestamp(constant.GetInteger() * value.Day)
	}
	return constant.ConvertToStored(o.storedType)
}

// truncationLengths holds the greatest length of each unit that the servers truncate to.
var truncationLengths = map[aggregate.TimeUnit]int64{
	"second": value.Second, "minute": value.Minute, "hour": value.Hour, "day": value.Day, "week": 7 * value.Day,
	"month": 31 * value.Day, "quarter": 92 * value.Day, "year": 366 * value.Day,
}

// compileOperand returns nil if the servers cannot compute e.
func (n *scanNode) compileOperand(e *expression) *serverOperand {
	if column := n.findColumn(e); column >= 0 {
		return &serverOperand{aggregate.Operand{Column: column}, n.schema.Columns[column].Type, e}
	}
	if e.operation != callOperation || len(e.arguments) == 0 {
		return nil
	}
	sourceIndex := min(1, len(e.arguments)-1)
	for index, argument := range e.arguments {
		if index != sourceIndex && (argument.operation != literalOperation || argument.literal.IsNull()) {
			return nil
		}
	}
	o := n.compileOperand(e.arguments[sourceIndex])
	if o == nil || o.Function != aggregate.TimeIdentity && o.storedType != schema.TypeBigint {
		return nil
	}
	name, first, source := e.function.Name, e.arguments[0].literal, o.output.resultType
	if o.output = e; o.storedType != schema.TypeTimestamp {
		isExactCast := source == value.Int8 && e.resultType == value.Numeric || o.Function == aggregate.TimeExtract && (e.resultType == value.Int4 || e.resultType == value.Int8)
		if name == function.CastName && isExactCast {
			return o
		}
		return nil
	}
	if !o.IsLocal {
		o.TimeZone = sessionZone
	}
	switch unit := aggregate.TimeUnit(function.GetUnitName(first)); {
	case name == "timezone" && !o.IsLocal:
		o.IsLocal, o.TimeZone = true, value.FindLocation(first.GetText()).String()
	case name == function.CastName && e.resultType == value.Timestamp:
		o.IsLocal = true
	case (name == function.CastName || name == "date") && e.resultType == value.Date:
		o.IsLocal, o.Function, o.Unit = true, aggregate.TimeTruncate, aggregate.UnitDay
	case name == "date_trunc" && truncationLengths[unit] > 0:
		if o.Function, o.Unit = aggregate.TimeTruncate, unit; len(e.arguments) == 3 {
			o.TimeZone = value.FindLocation(e.arguments[2].literal.GetText()).String()
		}
	case name == "date_bin":
		o.Function, o.Stride, o.Origin = aggregate.TimeBin, function.GetStride(first), e.arguments[2].literal.GetInteger()
	case (name == "extract" || name == "date_part") && unit != "second" && (truncationLengths[unit] > 0 || slices.Contains([]aggregate.TimeUnit{"dow", "isodow", "doy", "isoyear"}, unit)):
		o.Function, o.Unit, o.IsLocal, o.storedType = aggregate.TimeExtract, unit, false, schema.TypeBigint
	default:
		return nil
	}
	return o
}

// A serverPredicate is a condition that the servers can evaluate, once an execution has supplied its constants.
type serverPredicate struct {
	condition *expression
	build     func(*execution) aggregate.Predicate
}

var serverOperators = map[string][2]aggregate.Operator{
	"=": {aggregate.OperatorEqual, aggregate.OperatorEqual}, "<>": {aggregate.OperatorNotEqual, aggregate.OperatorNotEqual},
	"<": {aggregate.OperatorLess, aggregate.OperatorGreater}, "<=": {aggregate.OperatorLessOrEqual, aggregate.OperatorGreaterOrEqual},
	">": {aggregate.OperatorGreater, aggregate.OperatorLess}, ">=": {aggregate.OperatorGreaterOrEqual, aggregate.OperatorLessOrEqual},
}

// maxListLength limits the values of IN, or the keys of a join, that are sent to the servers without becoming key ranges.
const maxListLength = 1000

// compilePredicate returns nil if the servers cannot evaluate condition, or if its terms exceed termBudget.
func (n *scanNode) compilePredicate(condition *expression, termBudget *int) *serverPredicate {
	compiler := predicateCompiler{scan: n, slots: n.columnSlots, termBudget: *termBudget}
	build := compiler.compileCondition(condition, 2)
	if build == nil || n.disablesPushdown {
		return nil
	}
	*termBudget = compiler.termBudget
	return &serverPredicate{condition, build}
}

type predicateCompiler struct {
	scan       *scanNode
	slots      slotSet
	termBudget int
	// isNested is set below AND, OR or NOT.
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
		operator := map[operation]aggregate.Operator{andOperation: aggregate.OperatorAnd, orOperation: aggregate.OperatorOr, notOperation: aggregate.OperatorNot}[e.operation]
		c.isNested = true
		var children []func(*execution) aggregate.Predicate
		for _, argument := range e.arguments {
			if children = append(children, c.compileCondition(argument, depth+1)); children[len(children)-1] == nil {
				return nil
			}
		}
		return func(x *execution) aggregate.Predicate {
			return combinePredicates(operator, mapSlice(children, func(build func(*execution) aggregate.Predicate) aggregate.Predicate { return build(x) }))
		}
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
	// Only key ranges take any number of values. A join checks its keys itself, so they may be left out.
	becomesRanges := c.scan.schema.Columns[operand.Column].KeyIndex == 0 && operand.Function == aggregate.TimeIdentity && !operand.IsLocal
	isJoinKey := operator == aggregate.OperatorIn && !right.isConstant
	if operator == aggregate.OperatorIn && !isJoinKey && (hasSubquery(right) || right.size > maxListLength) && (!becomesRanges || c.isNested) {
		return nil
	}
	return func(x *execution) aggregate.Predicate {
		predicate, constant := aggregate.Predicate{Operator: operator, Operand: operand.buildOperand(x)}, x.evaluate(right)
		switch {
		case isJoinKey && !becomesRanges && (len(constant.GetElements()) > maxListLength || constant.CountIndirectBytes() > 100*maxListLength):
			return aggregate.Predicate{Operator: aggregate.OperatorAnd}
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

func (n *scanNode) buildFilter(x *execution) *aggregate.Predicate {
	if len(n.predicates) == 0 {
		return nil
	}
	conjuncts := make([]aggregate.Predicate, 0, len(n.predicates))
	for _, predicate := range n.predicates {
		built := predicate.build(x)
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
