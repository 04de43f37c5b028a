package sql

import (
	"github.com/multigres/multigres/go/common/parser/ast"
)

func (m *matcher) matchQuery(statement ast.Node) {
	m.enterLevel()
	defer m.leaveLevel()
	tree := requireSelect(statement)
	if m.matchSyntaxIf(tree.WithClause != nil, "with") {
		m.matchSyntaxIf(tree.WithClause.Recursive, "recursive")
		for _, item := range tree.WithClause.Ctes.Items {
			common := item.(*ast.CommonTableExpr)
			m.matchName(common.Ctename)
			m.matchNames(common.Aliascolnames)
			m.matchSyntax("as")
			m.matchSyntaxIf(common.Ctematerialized == ast.CTEMaterializeAlways, "materialized")
			m.matchSyntaxIf(common.Ctematerialized == ast.CTEMaterializeNever, "not materialized")
			m.matchQuery(common.Ctequery)
		}
	}
	switch {
	case tree.Op != ast.SETOP_NONE:
		m.matchQuery(tree.Larg)
		m.matchSyntax(map[ast.SetOperation]string{ast.SETOP_UNION: "union", ast.SETOP_INTERSECT: "intersect", ast.SETOP_EXCEPT: "except"}[tree.Op])
		if !m.matchSyntaxIf(tree.All, "all") {
			m.acceptSyntax("distinct")
		}
		m.matchQuery(tree.Rarg)
	case m.matchSyntaxIf(len(getItems(tree.ValuesLists)) > 0, "values"):
		for _, row := range tree.ValuesLists.Items {
			m.matchExpressions(row.(*ast.NodeList))
		}
	case m.acceptSyntax("table"):
		m.matchFromItem(tree.FromClause.Items[0])
	default:
		m.matchSelect(tree)
	}
	m.matchOrder(tree.SortClause)
	m.acceptSyntax("for read only")
	m.matchLimit(tree)
	m.acceptSyntax("for read only")
}

func (m *matcher) matchSelect(tree *ast.SelectStmt) {
	if m.matchSyntax("select"); !m.matchSyntaxIf(tree.DistinctClause != nil, "distinct") {
		m.acceptSyntax("all")
	}
	m.matchList("on", tree.DistinctClause)
	for _, item := range getItems(tree.TargetList) {
		target := item.(*ast.ResTarget)
		if m.matchExpression(target.Val); target.Name != "" {
			m.acceptSyntax("as")
			m.matchName(target.Name)
		}
	}
	m.matchSyntaxIf(len(getItems(tree.FromClause)) > 0, "from")
	for _, item := range getItems(tree.FromClause) {
		m.matchFromItem(item)
	}
	m.matchClause("where", tree.WhereClause)
	m.matchSyntaxIf(len(getItems(tree.GroupClause)) > 0, "group by all", "group by distinct", "group by")
	m.matchExpressions(tree.GroupClause)
	m.matchClause("having", tree.HavingClause)
	m.matchSyntaxIf(len(getItems(tree.WindowClause)) > 0, "window")
	for _, item := range getItems(tree.WindowClause) {
		m.matchName(item.(*ast.WindowDef).Name)
		m.matchSyntax("as")
		m.matchWindow(item.(*ast.WindowDef))
	}
}

// matchClause consumes nothing for a nil tree.
func (m *matcher) matchClause(syntax string, tree ast.Node) {
	if m.matchSyntaxIf(tree != nil, syntax) {
		m.matchExpression(tree)
	}
}

// matchList consumes nothing for an empty list.
func (m *matcher) matchList(syntax string, list *ast.NodeList) {
	m.matchSyntaxIf(len(getItems(list)) > 0, syntax)
	m.matchExpressions(list)
}

func (m *matcher) matchOrder(keys *ast.NodeList) {
	m.matchSyntaxIf(len(getItems(keys)) > 0, "order by")
	for _, item := range getItems(keys) {
		key := item.(*ast.SortBy)
		m.matchExpression(key.Node)
		m.matchSyntaxIf(key.SortbyDir == ast.SORTBY_ASC, "asc")
		m.matchSyntaxIf(key.SortbyDir == ast.SORTBY_DESC, "desc")
		m.matchSyntaxIf(key.SortbyNulls == ast.SORTBY_NULLS_FIRST, "nulls first")
		m.matchSyntaxIf(key.SortbyNulls == ast.SORTBY_NULLS_LAST, "nulls last")
	}
}

func (m *matcher) matchLimit(tree *ast.SelectStmt) {
	isOffsetFirst := m.next.isSyntax("offset")
	if isOffsetFirst {
		m.matchOffset(tree.LimitOffset)
	}
	if tree.LimitCount == nil || !m.acceptSyntax("fetch first", "fetch next") {
		m.matchClause("limit", tree.LimitCount)
	} else if getNumberText(tree.LimitCount) != "1" || !m.acceptSyntax("row only", "rows only") {
		m.matchExpression(tree.LimitCount)
		m.matchSyntax("row only", "rows only")
	}
	if !isOffsetFirst {
		m.matchOffset(tree.LimitOffset)
	}
}

func (m *matcher) matchOffset(tree ast.Node) {
	_, isConstant := tree.(*ast.A_Const)
	if m.matchClause("offset", tree); tree != nil && (m.punctuation == "" || !isConstant) { // After a subquery's end, it is an alias.
		m.acceptSyntax("row", "rows")
	}
}

var joinSyntax = map[ast.JoinType][]string{
	ast.JOIN_INNER: {"join", "inner join", "cross join"}, ast.JOIN_LEFT: {"left join", "left outer join"},
	ast.JOIN_RIGHT: {"right join", "right outer join"}, ast.JOIN_FULL: {"full join", "full outer join"},
}

func (m *matcher) matchFromItem(tree ast.Node) {
	m.enterLevel()
	defer m.leaveLevel()
	var alias *ast.Alias
	switch tree := removeParentheses(tree).(type) {
	case *ast.RangeVar:
		if m.matchSyntaxIf(!tree.Inh, "only"); tree.SchemaName != "" {
			m.matchName(tree.SchemaName)
			m.matchSyntax(".")
		}
		if m.matchName(tree.RelName); m.punctuation == "" { // After a subquery's end, it is an operator.
			m.acceptSyntax("*")
		}
		alias = tree.Alias
	case *ast.RangeSubselect:
		m.matchSyntaxIf(tree.Lateral, "lateral")
		m.matchQuery(tree.Subquery)
		alias = tree.Alias
	case *ast.RangeFunction:
		m.matchSyntaxIf(tree.Lateral, "lateral")
		m.matchExpression(tree.Functions.Items[0].(*ast.NodeList).Items[0])
		alias = tree.Alias
	case *ast.JoinExpr:
		m.matchFromItem(tree.Larg)
		m.matchSyntax(joinSyntax[tree.Jointype]...)
		m.matchFromItem(tree.Rarg)
		m.matchClause("on", tree.Quals)
		m.matchSyntaxIf(tree.UsingClause != nil, "using")
		m.matchNames(tree.UsingClause)
		alias = tree.Alias
	default:
		refuseIf(true, "TABLESAMPLE, XMLTABLE or JSON_TABLE")
	}
	if alias != nil {
		m.acceptSyntax("as")
		m.matchName(alias.AliasName)
		m.matchNames(alias.ColNames)
	}
}

func (m *matcher) matchWindow(tree *ast.WindowDef) {
	if tree.Refname != "" {
		m.matchName(tree.Refname)
	}
	m.matchList("partition by", tree.PartitionClause)
	m.matchOrder(tree.OrderClause)
	options := tree.FrameOptions
	if options&ast.FRAMEOPTION_NONDEFAULT == 0 {
		return
	}
	if !m.matchSyntaxIf(options&ast.FRAMEOPTION_ROWS != 0, "rows") {
		m.matchSyntax("range")
	}
	m.matchSyntaxIf(options&ast.FRAMEOPTION_BETWEEN != 0, "between")
	m.matchFrameEdge(options, tree.StartOffset)
	if m.matchSyntaxIf(options&ast.FRAMEOPTION_BETWEEN != 0, "and") {
		m.matchFrameEdge(options>>1, tree.EndOffset)
	}
	m.acceptSyntax("exclude no others")
}

// matchFrameEdge takes the edge's options in the bits of the frame's start.
func (m *matcher) matchFrameEdge(options int, offset ast.Node) {
	if offset != nil {
		m.matchExpression(offset)
	}
	m.matchSyntaxIf(options&ast.FRAMEOPTION_START_UNBOUNDED_PRECEDING != 0, "unbounded preceding")
	m.matchSyntaxIf(options&ast.FRAMEOPTION_START_UNBOUNDED_FOLLOWING != 0, "unbounded following")
	m.matchSyntaxIf(options&ast.FRAMEOPTION_START_CURRENT_ROW != 0, "current row")
	m.matchSyntaxIf(options&ast.FRAMEOPTION_START_OFFSET_PRECEDING != 0, "preceding")
	m.matchSyntaxIf(options&ast.FRAMEOPTION_START_OFFSET_FOLLOWING != 0, "following")
}
