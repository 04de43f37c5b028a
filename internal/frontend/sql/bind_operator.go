package sql

import (
	"slices"

	"github.com/multigres/multigres/go/common/parser/ast"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/function"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// sortName is the function that prepares the array of inOperation.
const sortName = "sort array"

var negatedOperators = map[string]string{
	"=": "<>", "<>": "=", "<": ">=", ">=": "<", ">": "<=", "<=": ">", "~~": "!~~", "!~~": "~~", "~~*": "!~~*", "!~~*": "~~*", "~": "!~", "!~": "~", "~*": "!~*", "!~*": "~*",
}

// sampledArguments lists the functions that refuse some units, zones, formats or patterns. Each is first called
// with a sample for the argument that comes from the rows, so that the refusal precedes every row.
var (
	sampledArguments = map[string]int{"date_trunc": 1, "extract": 1, "date_part": 1, "timezone": 1, "date_bin": 1, "to_char": 0, "~": 0, "!~": 0, "~*": 0, "!~*": 0, "^": 0, "power": 0, "pow": 0}
	samples          = map[byte]value.Value{
		value.DatetimeCategory: value.NewInteger(0), value.TimespanCategory: value.NewInterval(value.Interval{}), value.NumericCategory: value.NewFloat(1), value.StringCategory: value.NewText(""),
	}
)

// resolveFunction chooses an overload and casts arguments for it.
func (b *binder) resolveFunction(name string, arguments []*expression) expression {
	called, parameters, result := function.Resolve(name, getTypes(arguments))
	call := expression{operation: callOperation, resultType: result, function: called}
	for index, argument := range arguments {
		call.arguments = append(call.arguments, b.castArgument(name, argument, parameters[index]))
	}
	if index, isChecked := sampledArguments[name]; isChecked && index < len(arguments) && !arguments[index].isConstant {
		sampled := call
		sampled.arguments = slices.Clone(call.arguments)
		sampled.arguments[index] = newLiteral(parameters[index], samples[parameters[index].Category])
		if check := b.buildExpression(sampled); check.isConstant && !hasSubquery(check) {
			b.literals = append(b.literals, check)
		}
	}
	return call
}

// resolveCall returns the call of an operator or a scalar function.
func (b *binder) resolveCall(name string, arguments ...*expression) *expression {
	call := b.resolveFunction(name, arguments)
	refuseIf(call.function.Call == nil, name+" in this position")
	return b.buildExpression(call)
}

func (b *binder) bindOperator(s *scope, tree *ast.A_Expr) *expression {
	name := getSystemName(tree.Name)
	if number := getNumberText(tree); number != "" {
		return b.bindNumber(number)
	}
	if tree.Lexpr == nil {
		return b.resolveCall(name, b.bindExpression(s, tree.Rexpr))
	}
	if row, isRow := removeParentheses(tree.Lexpr).(*ast.RowExpr); isRow && (tree.Kind == ast.AEXPR_OP || tree.Kind == ast.AEXPR_IN) {
		fields := b.bindExpressions(s, getItems(row.Args))
		if tree.Kind == ast.AEXPR_OP {
			return b.compareRows(s, name, fields, tree.Rexpr)
		}
		equalities := mapSlice(tree.Rexpr.(*ast.NodeList).Items, func(other ast.Node) *expression { return b.compareRows(s, "=", fields, other) })
		return b.negateIf(name == "<>", b.combineRowEqualities(equalities))
	}
	left := b.bindExpression(s, tree.Lexpr)
	switch tree.Kind {
	case ast.AEXPR_OP, ast.AEXPR_LIKE, ast.AEXPR_ILIKE:
		operands := []*expression{left, b.bindExpression(s, tree.Rexpr)}
		for index, operand := range operands {
			isText := function.IsImplicit(operands[1-index].resultType, value.Text)
			if name == "||" && isText && operand.resultType.Element == nil && operand.resultType != value.Bytea {
				operands[index] = b.castTo(operand, value.Text)
			}
		}
		return b.resolveCall(name, operands...)
	case ast.AEXPR_OP_ANY, ast.AEXPR_OP_ALL:
		return b.bindQuantifier(name, tree.Kind == ast.AEXPR_OP_ALL, left, b.bindExpression(s, tree.Rexpr))
	case ast.AEXPR_IN:
		return b.negateIf(name == "<>", b.bindInList(left, b.bindExpressions(s, tree.Rexpr.(*ast.NodeList).Items)))
	case ast.AEXPR_DISTINCT, ast.AEXPR_NOT_DISTINCT:
		equality := b.resolveCall("=", left, b.bindExpression(s, tree.Rexpr))
		areBothNull := b.newCondition(andOperation, b.newCondition(isNullOperation, equality.arguments[0]), b.newCondition(isNullOperation, equality.arguments[1]))
		return b.negateIf(tree.Kind == ast.AEXPR_DISTINCT, b.newCondition(coalesceOperation, equality, areBothNull))
	case ast.AEXPR_NULLIF:
		right := b.bindExpression(s, tree.Rexpr)
		equality := b.resolveCall("=", left, right)
		// PostgreSQL compares two integer types, or two datetime types, without a cast of the result.
		result := equality.arguments[0]
		if (result.resultType != value.Numeric && result.resultType != value.Float8 || left.resultType == value.Float4) && left.resultType != value.Unknown && left.resultType != value.Varchar {
			result = left
		}
		return b.newOperation(caseOperation, result.resultType, equality, newLiteral(result.resultType, value.Null), result)
	case ast.AEXPR_BETWEEN, ast.AEXPR_NOT_BETWEEN, ast.AEXPR_BETWEEN_SYM, ast.AEXPR_NOT_BETWEEN_SYM:
		// As in PostgreSQL, the first comparison decides the types of its parameters before the second is bound.
		items := tree.Rexpr.(*ast.NodeList).Items
		bounds := []*expression{b.bindExpression(s, items[0])}
		isAbove := b.resolveCall(">=", left, bounds[0])
		if left.resultType == value.Unknown {
			left = b.bindExpression(s, tree.Lexpr)
		}
		bounds = append(bounds, b.bindExpression(s, items[1]))
		isBetween := b.newCondition(andOperation, isAbove, b.resolveCall("<=", left, bounds[1]))
		if tree.Kind == ast.AEXPR_BETWEEN_SYM || tree.Kind == ast.AEXPR_NOT_BETWEEN_SYM {
			isBetween = b.newCondition(orOperation, isBetween, b.newCondition(andOperation, b.resolveCall(">=", left, bounds[1]), b.resolveCall("<=", left, bounds[0])))
		}
		return b.negateIf(tree.Kind == ast.AEXPR_NOT_BETWEEN || tree.Kind == ast.AEXPR_NOT_BETWEEN_SYM, isBetween)
	}
	panic(value.Unsupportedf("SIMILAR TO"))
}

// compareRows expands (a, b) > (x, y) to a >= x AND (a > x OR b > y), whose first part can become a key range.
func (b *binder) compareRows(s *scope, operator string, left []*expression, tree ast.Node) *expression {
	row, isRow := removeParentheses(tree).(*ast.RowExpr)
	refuseIf(!isRow || !function.IsComparison(operator) || len(left) == 0 || len(left) != len(getItems(row.Args)), "this operation on a row")
	right, last := b.bindExpressions(s, row.Args.Items), len(left)-1
	result := b.resolveCall(operator, left[last], right[last])
	for index := last - 1; index >= 0; index-- {
		compareFields := func(operator string) *expression { return b.resolveCall(operator, left[index], right[index]) }
		switch operator {
		case "=":
			result = b.newCondition(andOperation, compareFields("="), result)
		case "<>":
			result = b.newCondition(orOperation, compareFields("<>"), result)
		default:
			result = b.newCondition(andOperation, compareFields(operator[:1]+"="), b.newCondition(orOperation, compareFields(operator[:1]), result))
		}
	}
	return result
}

func (b *binder) bindInList(operand *expression, elements []*expression) *expression {
	var alternatives []*expression
	isVariable := func(e *expression) bool { return !e.isConstant }
	if constants := slices.DeleteFunc(slices.Clone(elements), isVariable); len(constants) > 1 {
		array := b.resolveCall(function.ArrayName, b.unifyTypes("IN", slices.Insert(constants, 0, newLiteral(operand.resultType, value.Null)))[1:]...)
		alternatives = append(alternatives, b.bindQuantifier("=", false, operand, array))
		elements = slices.DeleteFunc(elements, func(e *expression) bool { return e.isConstant })
	}
	for _, element := range elements {
		alternatives = append(alternatives, b.resolveCall("=", operand, element))
	}
	if len(alternatives) == 1 {
		return alternatives[0]
	}
	return b.newCondition(orOperation, alternatives...)
}

// bindQuantifier binds operand OPERATOR ANY (array), or ALL as the negation of ANY.
func (b *binder) bindQuantifier(operator string, isAll bool, operand, array *expression) *expression {
	refuseIf(negatedOperators[operator] == "", "ANY or ALL with the operator "+operator)
	if isAll {
		return b.negateIf(true, b.bindQuantifier(negatedOperators[operator], false, operand, array))
	}
	elementType := array.resultType.Element
	if array.resultType == value.Unknown {
		elementType = value.Unknown
	} else if elementType == nil {
		panic(value.Errorf(value.WrongObjectType, "ANY or ALL requires an array on its right side, not type %s", array.resultType))
	}
	comparison := b.resolveCall(operator, operand, newLiteral(elementType, value.Null))
	operand, array = comparison.arguments[0], b.castElements(array, comparison.arguments[1].resultType.Array)
	if operator != "=" || !array.isConstant {
		return b.buildExpression(expression{operation: anyOperation, resultType: value.Boolean, function: comparison.function, arguments: []*expression{operand, array}})
	}
	sortArray := &function.Function{Name: sortName, Result: array.resultType, Call: func(_ *value.Context, a []value.Value) value.Value {
		return sortDistinct(slices.Clone(a[0].GetElements()))
	}}
	return b.newCondition(inOperation, operand, b.newCall(sortArray, array))
}

func (b *binder) bindSubLink(s *scope, tree *ast.SubLink) *expression {
	var operand *expression
	if row, isRow := removeParentheses(tree.Testexpr).(*ast.RowExpr); isRow && isMembership(tree) {
		return b.bindRowMembership(s, b.bindExpressions(s, getItems(row.Args)), tree.Subselect)
	} else if tree.Testexpr != nil {
		operand = b.bindExpression(s, tree.Testexpr)
	}
	captured := &correlation{}
	query := b.bindQuery(s.newChild(captured), tree.Subselect)
	bound := &subquery{kind: arraySubquery, parameters: captured.parameters}
	resultType := value.Boolean
	switch {
	case tree.SubLinkType == ast.EXISTS_SUBLINK:
		bound.kind = existsSubquery
	case len(query.columns) != 1:
		panic(value.Errorf(value.SyntaxError, "subquery must return only one column"))
	case tree.SubLinkType == ast.EXPR_SUBLINK:
		bound.kind, bound.output, resultType = scalarSubquery, query.columns[0].expression, query.columns[0].expression.resultType
	default:
		bound.output, resultType = query.columns[0].expression, query.columns[0].expression.resultType.Array
		refuseIf(resultType == nil, "an array of arrays")
	}
	bound.plan = b.optimizePlan(query.plan, bound.output)
	result := b.buildExpression(expression{operation: subqueryOperation, resultType: resultType, subquery: bound, arguments: captured.arguments})
	if operand == nil {
		return result
	}
	operator := "="
	if tree.OperName != nil {
		operator = getSystemName(tree.OperName)
	}
	return b.bindQuantifier(operator, tree.SubLinkType == ast.ALL_SUBLINK, operand, result)
}
