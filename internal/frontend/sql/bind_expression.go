package sql

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/multigres/multigres/go/common/parser/ast"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/function"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// maxParameterCount is the limit of PostgreSQL's protocol.
const maxParameterCount = 65535

// A binder turns a syntax tree into a plan. It resolves names and types, and refuses every
// node and field of the tree that it does not implement.
type binder struct {
	builder
	session *Session
	// parameters holds the slot of each $n. A type is Unknown until a use decides it.
	parameters []*expression
	// operands is a stack of the expressions that the nodes in progress have bound.
	operands []*expression
	// rowKeys maps the slot of a table's column to the columns of that table's key.
	rowKeys        map[int][]*expression
	tables         []table
	reloadsSchemas bool
	depth          int
	// readsSettings is set by current_setting and pg_settings.
	readsSettings bool
	expandsStar   bool
	// collation is that of the first COLLATE. PostgreSQL fails where two different ones meet.
	collation string
}

// enterLevel counts one level of recursion, until the result is called.
func (b *binder) enterLevel() (leave func()) {
	if b.depth++; b.depth > maxDepth {
		panic(newDepthError())
	}
	return func() { b.depth-- }
}

func (b *binder) bindExpressions(s *scope, trees []ast.Node) []*expression {
	return mapSlice(trees, func(tree ast.Node) *expression { return b.bindExpression(s, tree) })
}

func (b *binder) bindExpression(s *scope, tree ast.Node) *expression {
	defer b.enterLevel()()
	base := len(b.operands)
	bound := b.bindNode(s, tree)
	bound = b.setModifier(bound, findModifier(tree, bound, b.operands[base:]))
	if name := getExpandedName(tree, b.operands[base:]); name != "" {
		marked := *bound
		marked.written = &expression{operation: callOperation, function: &function.Function{Name: name}, arguments: slices.Clone(b.operands[base:])}
		bound, marked.isSubqueryColumn = &marked, false
	}
	b.operands = append(b.operands[:base], bound)
	return bound
}

// getExpandedName names a construct that PostgreSQL tells from the operations that it is expanded to. Otherwise it returns "".
func getExpandedName(tree ast.Node, operands []*expression) string {
	switch tree := tree.(type) {
	case *ast.NullTest:
		return fmt.Sprint("null test ", tree.Nulltesttype)
	case *ast.BooleanTest:
		return fmt.Sprint("boolean test ", tree.Booltesttype)
	case *ast.CollateClause:
		return "collate " + getSystemName(tree.Collname)
	case *ast.CaseExpr:
		return fmt.Sprint("case ", tree.Arg == nil)
	case *ast.A_Expr:
		if tree.Kind != ast.AEXPR_OP || len(operands) > 2 || len(operands) == 2 && function.AreDifferentIntegers(operands[0].resultType, operands[1].resultType) {
			return fmt.Sprint(tree.Kind, getSystemName(tree.Name))
		}
	}
	return ""
}

func (b *binder) bindNode(s *scope, tree ast.Node) *expression {
	switch tree := tree.(type) {
	case *ast.ParenExpr:
		return b.bindExpression(s, tree.Expr)
	case *ast.A_Const:
		if tree.Isnull {
			return newLiteral(value.Unknown, value.Null)
		}
		return b.bindExpression(s, tree.Val)
	case *ast.Null:
		return newLiteral(value.Unknown, value.Null)
	case *ast.String:
		return newLiteral(value.Unknown, value.Text.Parse(b.context, tree.SVal))
	case *ast.Boolean:
		return newLiteral(value.Boolean, value.NewBoolean(tree.BoolVal))
	case *ast.Integer, *ast.Float:
		return b.bindNumber(getNumberText(tree))
	case *ast.ParamRef:
		return b.bindParameter(tree.Number)
	case *ast.ColumnRef:
		if subscripted := splitSubscript(tree); subscripted != nil {
			return b.bindExpression(s, subscripted)
		}
		return b.resolveColumn(s, getNames(tree.Fields))
	case *ast.TypeCast:
		return b.bindCast(s, tree)
	case *ast.CollateClause:
		operand := b.bindExpression(s, tree.Arg)
		refuseIf(!slices.Contains([]string{"C", "POSIX", "default"}, getSystemName(tree.Collname)), `a collation other than "C"`)
		b.collation = cmp.Or(b.collation, getSystemName(tree.Collname))
		refuseIf(b.collation != getSystemName(tree.Collname), "a statement with two different collations")
		refuseIf(operand.resultType != value.Unknown && operand.resultType.Category != value.StringCategory, "COLLATE for type "+operand.resultType.SQLName)
		return operand
	case *ast.A_Expr:
		return b.bindOperator(s, tree)
	case *ast.BoolExpr:
		return b.bindConnective(s, tree)
	case *ast.NullTest:
		return b.negateIf(tree.Nulltesttype == ast.IS_NOT_NULL, b.newCondition(isNullOperation, requireTyped(b.bindExpression(s, tree.Arg))))
	case *ast.BooleanTest:
		return b.bindBooleanTest(s, tree)
	case *ast.CaseExpr:
		return b.bindCase(s, tree)
	case *ast.CoalesceExpr:
		operands := b.unifyTypes("COALESCE", b.bindExpressions(s, getItems(tree.Args)))
		return b.newOperation(coalesceOperation, operands[0].resultType, operands...)
	case *ast.MinMaxExpr:
		return b.resolveCall(getColumnName(tree), b.unifyTypes("GREATEST or LEAST", b.bindExpressions(s, getItems(tree.Args)))...)
	case *ast.ArrayExpr:
		refuseIf(len(getItems(tree.Elements)) == 0, "an empty ARRAY[] without a cast")
		return b.resolveCall(function.ArrayName, b.unifyTypes("ARRAY", b.bindExpressions(s, getItems(tree.Elements)))...)
	case *ast.A_Indirection:
		if field, isField := tree.Indirection.Items[0].(*ast.String); isField && len(tree.Indirection.Items) == 1 {
			return b.resolveCall(function.FieldPrefix+field.SVal, b.bindExpression(s, tree.Arg))
		}
		subscript, isSubscript := tree.Indirection.Items[0].(*ast.A_Indices)
		refuseIf(!isSubscript || subscript.IsSlice || len(tree.Indirection.Items) > 1, "a slice, or a second subscript or field,")
		return b.resolveCall(function.SubscriptName, b.bindExpression(s, tree.Arg), b.assignNumber(b.bindExpression(s, subscript.Uidx), value.Int4))
	case *ast.SQLValueFunction:
		return b.bindValueFunction(tree)
	case *ast.FuncCall:
		return b.bindFunctionCall(s, tree)
	case *ast.SubLink:
		return b.bindSubLink(s, tree)
	}
	panic(value.Unsupportedf("an expression of kind %s", strings.TrimPrefix(fmt.Sprintf("%T", tree), "*ast.")))
}

// splitSubscript returns column[index] in the form of (column)[index], and nil for a reference without a subscript.
func splitSubscript(reference *ast.ColumnRef) ast.Node {
	fields := reference.Fields.Items
	if _, isSubscript := fields[len(fields)-1].(*ast.A_Indices); !isSubscript {
		return nil
	}
	return &ast.A_Indirection{Arg: ast.NewColumnRef(fields[:len(fields)-1]...), Indirection: ast.NewNodeList(fields[len(fields)-1])}
}

// getNumberText returns "" unless tree is a number with any minus signs, which are part of a literal.
func getNumberText(tree ast.Node) string {
	switch tree := removeParentheses(tree).(type) {
	case *ast.A_Const:
		return getNumberText(tree.Val)
	case *ast.Integer:
		return strconv.Itoa(tree.IVal)
	case *ast.Float:
		return tree.FVal
	case *ast.A_Expr:
		if tree.Lexpr == nil && slices.Equal(getNames(tree.Name), []string{"-"}) {
			if text := getNumberText(tree.Rexpr); text != "" {
				return strings.TrimPrefix("-"+text, "--")
			}
		}
	}
	return ""
}

func (b *binder) bindNumber(text string) *expression {
	integer, err := strconv.ParseInt(text, 10, 64)
	switch {
	case err != nil:
		return newLiteral(value.Numeric, value.Numeric.Parse(b.context, text))
	case integer != int64(int32(integer)):
		return newLiteral(value.Int8, value.NewInteger(integer))
	}
	return newLiteral(value.Int4, value.NewInteger(integer))
}

func (b *binder) bindParameter(number int) *expression {
	if number < 1 || number > maxParameterCount {
		panic(value.Errorf(value.UndefinedParameter, "there is no parameter $%d", number))
	}
	for len(b.parameters) < number {
		parameter := b.newSlot(fmt.Sprint("$", len(b.parameters)+1), value.Unknown)
		parameter.isConstant = true
		b.parameters = append(b.parameters, parameter)
	}
	return b.parameters[number-1]
}

// castTo converts e, whether the conversion is implicit or not.
func (b *binder) castTo(e *expression, target *value.Type) *expression {
	switch {
	case e.resultType == target:
		return e
	case target == function.AnyFormatted:
		e = b.resolveUnknown(requireTyped(e))
		return b.newCall(function.NewFormatter(e.resultType), e)
	case target.Element != nil && isVector(e.resultType):
		return b.castVector(e, target)
	case e.resultType != value.Unknown:
		return b.newCall(function.FindCast(e.resultType, target), e)
	case e.operation == slotOperation:
		index, _ := slices.BinarySearchFunc(b.parameters, e.slot, func(parameter *expression, slot int) int { return parameter.slot - slot })
		if decided := b.parameters[index].resultType; decided != value.Unknown && decided != target {
			panic(value.Errorf("42P08", "inconsistent types deduced for parameter %s: %s versus %s", e.name, decided, target))
		}
		typed := *e
		typed.resultType, b.parameters[index] = target, &typed
		return &typed
	case e.literal.IsNull():
		return newLiteral(target, value.Null)
	}
	return newLiteral(target, target.Parse(b.context, e.literal.GetText()))
}

func (b *binder) resolveUnknown(e *expression) *expression {
	if e.resultType == value.Unknown {
		return b.castTo(e, value.Text)
	}
	return e
}

// requireTyped returns e, unless it is a parameter whose type no use has decided.
func requireTyped(e *expression) *expression {
	if e.operation == slotOperation && e.resultType == value.Unknown {
		panic(value.Errorf(value.IndeterminateDatatype, "could not determine data type of parameter %s", e.name))
	}
	return e
}

func (b *binder) requireType(construct string, e *expression, expected *value.Type) *expression {
	if !function.IsImplicit(e.resultType, expected) {
		panic(value.Errorf(value.DatatypeMismatch, "argument of %s must be type %s, not type %s", construct, expected, e.resultType))
	}
	return b.castTo(e, expected)
}

// assignNumber rounds a number of any type to an integer type.
func (b *binder) assignNumber(e *expression, integer *value.Type) *expression {
	if e.resultType.Category == value.NumericCategory {
		return b.castTo(e, integer)
	}
	return b.requireType("LIMIT, OFFSET or a subscript", e, integer)
}

func getTypes(expressions []*expression) []*value.Type {
	return mapSlice(expressions, func(e *expression) *value.Type { return e.resultType })
}

func (b *binder) unifyTypes(construct string, expressions []*expression) []*expression {
	common := function.FindCommonType(construct, getTypes(expressions))
	return mapSlice(expressions, func(e *expression) *expression { return b.castTo(e, common) })
}

// bindCondition returns nil for a nil tree.
func (b *binder) bindCondition(s *scope, construct string, tree ast.Node) *expression {
	if tree == nil {
		return nil
	}
	return b.requireType(construct, b.bindExpression(s, tree), value.Boolean)
}

var intervalFieldUnits = map[int]string{
	ast.INTERVAL_MASK_YEAR: "year", ast.INTERVAL_MASK_MONTH: "month", ast.INTERVAL_MASK_DAY: "day",
	ast.INTERVAL_MASK_HOUR: "hour", ast.INTERVAL_MASK_MINUTE: "minute", ast.INTERVAL_MASK_SECOND: "second",
}

func (b *binder) bindCast(s *scope, tree *ast.TypeCast) *expression {
	name := getSystemName(tree.TypeName.Names)
	target := value.Types[name]
	if target != nil && len(getItems(tree.TypeName.ArrayBounds)) > 0 {
		target = target.Array
	}
	refuseIf(target == nil || tree.TypeName.Setof || tree.TypeName.PctType, fmt.Sprintf("type %.64s", name))
	if array, isArray := removeParentheses(tree.Arg).(*ast.ArrayExpr); isArray && target.Element != nil && len(getItems(tree.TypeName.Typmods)) == 0 {
		if len(getItems(array.Elements)) == 0 {
			return newLiteral(target, value.NewArray(nil))
		}
		return b.resolveCall(function.ArrayName, mapSlice(b.bindExpressions(s, array.Elements.Items), func(e *expression) *expression {
			refuseIf(e.resultType.Element != nil, "an array of arrays")
			return b.castTo(e, target.Element)
		})...)
	}
	operand := b.bindExpression(s, tree.Arg)
	modifiers := getModifiers(tree)
	if len(modifiers) == 0 {
		return b.castTo(operand, target)
	}
	if target == value.IntervalType { // INTERVAL '15' MINUTE
		unit := intervalFieldUnits[int(modifiers[0])]
		_, err := strconv.Atoi(operand.literal.GetText())
		refuseIf(operand.resultType != value.Unknown || len(modifiers) > 1 || unit == "" || err != nil, "an interval with fields, other than an integer and one field,")
		return newLiteral(target, target.Parse(b.context, operand.literal.GetText()+" "+unit))
	}
	if target == value.Numeric && len(modifiers) == 1 {
		modifiers = append(modifiers, 0)
	}
	arguments := mapSlice(modifiers, func(modifier int64) *expression { return newLiteral(value.Int4, value.NewInteger(modifier)) })
	return b.newCall(function.FindModifier(target, modifiers), slices.Insert(arguments, 0, b.castTo(operand, target))...)
}

func (b *binder) negateIf(isNegated bool, condition *expression) *expression {
	if isNegated {
		return b.newCondition(notOperation, condition)
	}
	return condition
}

// listOperands flattens a chain of AND or of OR, so that its length does not count as depth.
func listOperands(tree *ast.BoolExpr) []ast.Node {
	operands := slices.Clone(tree.Args.Items)
	for slices.Reverse(operands); tree.Boolop != ast.NOT_EXPR; {
		first, isConnective := operands[len(operands)-1].(*ast.BoolExpr)
		if !isConnective || first.Boolop != tree.Boolop {
			break
		}
		operands = append(operands[:len(operands)-1], first.Args.Items[1], first.Args.Items[0])
	}
	slices.Reverse(operands)
	return operands
}

func (b *binder) bindConnective(s *scope, tree *ast.BoolExpr) *expression {
	connective := map[ast.BoolExprType]operation{ast.AND_EXPR: andOperation, ast.OR_EXPR: orOperation, ast.NOT_EXPR: notOperation}[tree.Boolop]
	return b.newCondition(connective, mapSlice(listOperands(tree), func(operand ast.Node) *expression { return b.bindCondition(s, "AND, OR or NOT", operand) })...)
}

func (b *binder) bindBooleanTest(s *scope, tree *ast.BooleanTest) *expression {
	operand, test := b.bindCondition(s, "IS", tree.Arg), tree.Booltesttype
	if test == ast.IS_UNKNOWN || test == ast.IS_NOT_UNKNOWN {
		return b.negateIf(test == ast.IS_NOT_UNKNOWN, b.newCondition(isNullOperation, operand))
	}
	operand = b.negateIf(test == ast.IS_FALSE || test == ast.IS_NOT_FALSE, operand)
	return b.negateIf(test == ast.IS_NOT_TRUE || test == ast.IS_NOT_FALSE, b.newCondition(coalesceOperation, operand, newLiteral(value.Boolean, value.NewBoolean(false))))
}

func (b *binder) bindCase(s *scope, tree *ast.CaseExpr) *expression {
	var operand *expression
	if tree.Arg != nil {
		operand = b.resolveUnknown(b.bindExpression(s, tree.Arg))
	}
	conditions, results := []*expression{}, []*expression{newLiteral(value.Unknown, value.Null)}
	for _, item := range tree.Args.Items {
		condition := b.bindExpression(s, item.(*ast.CaseWhen).Expr)
		if operand != nil {
			condition = b.resolveCall("=", operand, condition)
		}
		conditions = append(conditions, b.requireType("CASE/WHEN", condition, value.Boolean))
		results = append(results, b.bindExpression(s, item.(*ast.CaseWhen).Result))
	}
	if tree.Defresult != nil {
		results[0] = b.bindExpression(s, tree.Defresult) // PostgreSQL considers its type first.
	}
	results = b.unifyTypes("CASE", results)
	var arguments []*expression
	for index, condition := range conditions {
		arguments = append(arguments, condition, results[index+1])
	}
	return b.newOperation(caseOperation, results[0].resultType, append(arguments, results[0])...)
}

var valueFunctionNames = map[ast.SQLValueFunctionOp]string{
	ast.SVFOP_CURRENT_DATE: "current_date", ast.SVFOP_CURRENT_TIMESTAMP: "current_timestamp", ast.SVFOP_LOCALTIMESTAMP: "localtimestamp",
	ast.SVFOP_LOCALTIME: "localtime", ast.SVFOP_CURRENT_ROLE: "current_role", ast.SVFOP_CURRENT_USER: "current_user", ast.SVFOP_USER: "user",
	ast.SVFOP_SESSION_USER: "session_user", ast.SVFOP_CURRENT_CATALOG: "current_catalog", ast.SVFOP_CURRENT_SCHEMA: "current_schema",
}

func (b *binder) bindValueFunction(tree *ast.SQLValueFunction) *expression {
	name := valueFunctionNames[tree.Op]
	refuseIf(name == "", "CURRENT_TIME, or the current time with a precision,")
	target := map[string]*value.Type{"current_date": value.Date, "current_timestamp": value.Timestamptz, "localtimestamp": value.Timestamp, "localtime": value.Time}[name]
	if target == nil {
		return b.resolveCall(name)
	}
	return b.castTo(b.resolveCall("now"), target)
}
