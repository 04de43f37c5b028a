package sql

import (
	"strconv"

	"github.com/multigres/multigres/go/common/parser/ast"
)

func (m *matcher) matchExpressions(list *ast.NodeList) {
	for _, item := range getItems(list) {
		m.matchExpression(item)
	}
}

var booleanTestSyntax = map[ast.BoolTestType]string{
	ast.IS_TRUE: "is true", ast.IS_NOT_TRUE: "is not true", ast.IS_FALSE: "is false", ast.IS_NOT_FALSE: "is not false", ast.IS_UNKNOWN: "is unknown", ast.IS_NOT_UNKNOWN: "is not unknown",
}

func (m *matcher) matchExpression(tree ast.Node) {
	m.enterLevel()
	defer m.leaveLevel()
	switch tree := removeParentheses(tree).(type) {
	case *ast.A_Const:
		if !m.matchSyntaxIf(tree.Isnull, "null") {
			m.matchExpression(tree.Val)
		}
	case *ast.Null: // Only LIMIT ALL has this node.
		m.matchSyntax("all")
	case *ast.String:
		m.matchToken(tree.SVal, stringToken, stringToken)
	case *ast.Boolean:
		m.matchSyntax(strconv.FormatBool(tree.BoolVal))
	case *ast.Integer, *ast.Float:
		m.matchNumber(getNumberText(tree))
	case *ast.ParamRef:
		m.matchToken(strconv.Itoa(tree.Number), parameterToken, parameterToken)
	case *ast.ColumnRef:
		m.matchField(tree.Fields.Items[0])
		m.matchIndirection(tree.Fields.Items[1:])
	case *ast.A_Indirection:
		m.matchExpression(tree.Arg)
		m.matchIndirection(tree.Indirection.Items)
	case *ast.TypeCast:
		m.matchCast(tree)
	case *ast.CollateClause:
		m.matchExpression(tree.Arg)
		m.matchSyntax("collate")
		m.matchQualifiedName(getNames(tree.Collname)...)
	case *ast.A_Expr:
		m.matchOperation(tree)
	case *ast.BoolExpr:
		m.matchConnective(tree)
	case *ast.NullTest:
		if m.matchExpression(tree.Arg); !m.matchSyntaxIf(tree.Nulltesttype == ast.IS_NULL, "is null", "isnull") {
			m.matchSyntax("is not null", "notnull")
		}
	case *ast.BooleanTest:
		m.matchExpression(tree.Arg)
		m.matchSyntax(booleanTestSyntax[tree.Booltesttype])
	case *ast.CaseExpr:
		if m.matchSyntax("case"); tree.Arg != nil {
			m.matchExpression(tree.Arg)
		}
		for _, item := range tree.Args.Items {
			m.matchClause("when", item.(*ast.CaseWhen).Expr)
			m.matchClause("then", item.(*ast.CaseWhen).Result)
		}
		m.matchClause("else", tree.Defresult)
		m.matchSyntax("end")
	case *ast.CoalesceExpr:
		m.matchList("coalesce", tree.Args)
	case *ast.MinMaxExpr:
		m.matchList(getColumnName(tree), tree.Args)
	case *ast.ArrayExpr:
		m.matchSyntax("array [")
		m.matchExpressions(tree.Elements)
		m.matchSyntax("]")
	case *ast.RowExpr:
		m.matchSyntaxIf(tree.RowFormat == ast.COERCE_EXPLICIT_CALL, "row")
		m.matchExpressions(tree.Args)
	case *ast.SQLValueFunction:
		m.matchSyntax(valueFunctionNames[tree.Op])
	case *ast.FuncCall:
		m.matchCall(tree)
	case *ast.SubLink:
		m.matchSubLink(tree, "in")
	default:
		m.requireMatch(false)
	}
}

func (m *matcher) matchField(tree ast.Node) {
	if _, isStar := tree.(*ast.A_Star); !m.matchSyntaxIf(isStar, "*") {
		m.matchName(tree.(*ast.String).SVal)
	}
}

func (m *matcher) matchIndirection(items []ast.Node) {
	for _, item := range items {
		if subscript, isSubscript := item.(*ast.A_Indices); isSubscript {
			m.requireMatch(!subscript.IsSlice)
			m.matchClause("[", subscript.Uidx)
			m.matchSyntax("]")
		} else {
			m.matchSyntax(".")
			m.matchField(item)
		}
	}
}

// matchCast takes CAST as optional, because that word may belong to a cast inside the operand.
func (m *matcher) matchCast(tree *ast.TypeCast) {
	m.acceptSyntax("cast")
	constant, isConstant := tree.Arg.(*ast.A_Const)
	if isConstant && constant.Val != nil && constant.Val.NodeTag() == ast.T_String && m.next.kind != stringToken {
		m.matchType(tree.TypeName, constant)
		return
	}
	m.matchExpression(tree.Arg)
	m.matchSyntax("::", "as")
	m.matchType(tree.TypeName, nil)
}

// typeSyntax has the keywords that may replace the name of a type.
var typeSyntax = map[string][]string{
	"int2": {"smallint"}, "int4": {"int", "integer"}, "int8": {"bigint"}, "float4": {"real"}, "float8": {"double precision", "float"}, "numeric": {"decimal", "dec"}, "bool": {"boolean"},
	"varchar":   {"character varying", "char varying", "national character varying", "national char varying", "nchar varying"},
	"timestamp": {"timestamp without time zone"}, "timestamptz": {"timestamp with time zone"}, "time": {"time without time zone"},
}

// matchType also consumes literal, unless that is nil. It stands between an interval's type and its fields.
func (m *matcher) matchType(tree *ast.TypeName, literal ast.Node) {
	names, modifiers := getNames(tree.Names), getItems(tree.Typmods)
	hasFields := m.next.isSyntax("interval") && len(modifiers) > 0
	if len(names) > 1 || !m.acceptSyntax(typeSyntax[names[0]]...) {
		m.matchQualifiedName(names...)
	}
	if !hasFields {
		m.matchExpressions(tree.Typmods)
	}
	if literal != nil {
		m.matchExpression(literal)
	}
	if hasFields {
		m.matchSyntax(intervalFieldUnits[modifiers[0].(*ast.Integer).IVal])
	}
	for _, bound := range getItems(tree.ArrayBounds) {
		if !m.matchSyntaxIf(getNumberText(bound) == "-1", "[ ]", "array") {
			m.acceptSyntax("array")
			m.matchClause("[", bound)
			m.matchSyntax("]")
		}
	}
}

var (
	// operatorSyntax has the keywords that may replace an operator.
	operatorSyntax  = map[string][]string{"~~": {"like"}, "!~~": {"not like"}, "~~*": {"ilike"}, "!~~*": {"not ilike"}}
	predicateSyntax = map[ast.A_Expr_Kind][]string{
		ast.AEXPR_DISTINCT: {"is distinct from"}, ast.AEXPR_NOT_DISTINCT: {"is not distinct from"},
		ast.AEXPR_BETWEEN: {"between asymmetric", "between"}, ast.AEXPR_NOT_BETWEEN: {"not between asymmetric", "not between"},
		ast.AEXPR_BETWEEN_SYM: {"between symmetric"}, ast.AEXPR_NOT_BETWEEN_SYM: {"not between symmetric"},
	}
)

func (m *matcher) matchOperator(list *ast.NodeList) {
	names := getNames(list)
	if m.acceptSyntax("operator") && len(names) > 1 {
		m.matchQualifiedName(names[:len(names)-1]...)
		m.matchSyntax(".")
	}
	if operator := names[len(names)-1]; !m.acceptSyntax(operatorSyntax[operator]...) {
		m.matchSyntax(operator)
	}
}

func (m *matcher) matchOperation(tree *ast.A_Expr) {
	if m.matchSyntaxIf(tree.Kind == ast.AEXPR_NULLIF, "nullif"); tree.Lexpr != nil {
		m.matchExpression(tree.Lexpr)
	}
	switch tree.Kind {
	case ast.AEXPR_NULLIF:
	case ast.AEXPR_OP, ast.AEXPR_LIKE, ast.AEXPR_ILIKE, ast.AEXPR_OP_ANY, ast.AEXPR_OP_ALL:
		m.matchOperator(tree.Name)
		m.matchSyntaxIf(tree.Kind == ast.AEXPR_OP_ANY, "any", "some")
		m.matchSyntaxIf(tree.Kind == ast.AEXPR_OP_ALL, "all")
	case ast.AEXPR_IN:
		m.matchSyntaxIf(getSystemName(tree.Name) == "<>", "not")
		m.matchList("in", tree.Rexpr.(*ast.NodeList))
		return
	default:
		m.matchSyntax(predicateSyntax[tree.Kind]...)
	}
	if bounds, hasBounds := tree.Rexpr.(*ast.NodeList); hasBounds {
		m.matchExpression(bounds.Items[0])
		m.matchClause("and", bounds.Items[1])
	} else {
		m.matchExpression(tree.Rexpr)
	}
}

func (m *matcher) matchConnective(tree *ast.BoolExpr) {
	operands := listOperands(tree)
	link, isSubLink := operands[0].(*ast.SubLink)
	if isSubLink && tree.Boolop == ast.NOT_EXPR && link.Testexpr != nil && link.OperName == nil && m.tryMatch(func() { m.matchSubLink(link, "not in") }) {
		return
	}
	m.matchSyntaxIf(tree.Boolop == ast.NOT_EXPR, "not")
	for index, operand := range operands {
		m.matchSyntaxIf(index > 0 && tree.Boolop == ast.AND_EXPR, "and")
		m.matchSyntaxIf(index > 0 && tree.Boolop == ast.OR_EXPR, "or")
		m.matchExpression(operand)
	}
}

// matchSubLink expects membershipSyntax if tree compares without an operator.
func (m *matcher) matchSubLink(tree *ast.SubLink, membershipSyntax string) {
	if tree.Testexpr != nil {
		if m.matchExpression(tree.Testexpr); !m.matchSyntaxIf(tree.OperName == nil, membershipSyntax) {
			m.matchOperator(tree.OperName)
			m.matchSyntaxIf(tree.SubLinkType == ast.ANY_SUBLINK, "any", "some")
			m.matchSyntaxIf(tree.SubLinkType == ast.ALL_SUBLINK, "all")
		}
	}
	m.matchSyntaxIf(tree.SubLinkType == ast.EXISTS_SUBLINK, "exists")
	m.matchSyntaxIf(tree.SubLinkType == ast.ARRAY_SUBLINK, "array")
	m.matchQuery(tree.Subselect)
}

func (m *matcher) matchCall(tree *ast.FuncCall) {
	names := getNames(tree.Funcname)
	if len(names) != 2 || names[0] != "pg_catalog" {
		m.matchPlainCall(tree)
	} else if m.next.text != "pg_catalog" || !m.tryMatch(func() { m.matchPlainCall(tree) }) {
		m.matchKeywordCall(names[1], getItems(tree.Args))
	}
}

func (m *matcher) matchPlainCall(tree *ast.FuncCall) {
	m.matchQualifiedName(getNames(tree.Funcname)...)
	m.matchSyntaxIf(tree.AggStar, "*")
	if !m.matchSyntaxIf(tree.AggDistinct, "distinct") && len(getItems(tree.Args)) > 0 {
		m.acceptSyntax("all")
	}
	m.matchExpressions(tree.Args)
	m.matchSyntaxIf(tree.AggWithinGroup, "within group")
	m.matchOrder(tree.AggOrder)
	m.matchClause("filter where", tree.AggFilter)
	if m.matchSyntaxIf(tree.Over != nil, "over") {
		if m.punctuation == "(" { // The parser gives OVER (w), which copies w, the tree of OVER w. A name marks a window as a new one.
			tree.Over.Name = "?"
		}
		m.matchWindow(tree.Over)
	}
}

var trimSyntax = map[string][]string{"btrim": {"trim both", "trim"}, "ltrim": {"trim leading"}, "rtrim": {"trim trailing"}}

// matchKeywordCall matches the syntax that the parser turns into a call of pg_catalog.name.
func (m *matcher) matchKeywordCall(name string, arguments []ast.Node) {
	switch {
	case name == "timezone" && len(arguments) == 2:
		m.matchExpression(arguments[1])
		m.matchClause("at time zone", arguments[0])
	case name == "like_escape":
		m.matchExpression(arguments[0])
		m.matchClause("escape", arguments[1])
	case name == "position":
		m.matchClause(name, arguments[1])
		m.matchClause("in", arguments[0])
	case name == "extract":
		m.matchSyntax(name)
		m.matchOptionValue(arguments[0])
		m.matchClause("from", arguments[1])
	case name == "substring" && len(arguments) > 1:
		m.matchClause(name, arguments[0])
		if !m.next.isSyntax("for") || getNumberText(arguments[1]) != "1" {
			m.acceptSyntax("from")
			m.matchExpression(arguments[1])
		}
		if len(arguments) > 2 {
			m.acceptSyntax("for")
			m.matchExpression(arguments[2])
		}
	default:
		m.matchSyntax(trimSyntax[name]...)
		m.acceptSyntax("from")
		if !m.tryMatch(func() { m.matchExpressions(ast.NewNodeList(arguments...)) }) {
			m.matchExpression(arguments[len(arguments)-1])
			m.matchList("from", ast.NewNodeList(arguments[:len(arguments)-1]...))
		}
	}
}
