package sql

import "github.com/multigres/multigres/go/common/parser/ast"

// bindWhere returns the rows of input for which tree holds. tree may be nil.
func (b *binder) bindWhere(s *scope, input node, tree ast.Node) node {
	if b.joinsSubqueries {
		defer b.enterLevel()()
		switch condition := removeParentheses(tree).(type) {
		case *ast.BoolExpr:
			if condition.Boolop == ast.AND_EXPR {
				for _, conjunct := range condition.Args.Items {
					input = b.bindWhere(s, input, conjunct)
				}
				return input
			}
		case *ast.SubLink:
			if join := b.joinMembership(s, input, condition); join != nil {
				return join
			}
		}
	}
	return newFilter(input, b.bindClause(s, "WHERE", tree))
}

// joinMembership joins input with the distinct rows of the subquery of IN. It returns nil for another subquery, or a correlated one.
func (b *binder) joinMembership(s *scope, input node, tree *ast.SubLink) node {
	if !isMembership(tree) {
		return nil
	}
	fieldTrees := []ast.Node{tree.Testexpr}
	if row, isRow := removeParentheses(tree.Testexpr).(*ast.RowExpr); isRow {
		fieldTrees = getItems(row.Args)
	}
	fields, captured := b.bindExpressions(s, fieldTrees), &correlation{}
	query := b.bindQuery(s.newChild(captured), tree.Subselect)
	if len(captured.arguments) > 0 || len(query.columns) != len(fields) {
		return nil
	}
	for index := range fields { // A conversion can make distinct values equal, so it precedes the removal of duplicates.
		equality := b.resolveCall("=", fields[index], query.columns[index].expression)
		fields[index], query.columns[index].expression = equality.arguments[0], equality.arguments[1]
	}
	b.removeDuplicates(&query, nil)
	join := &joinNode{inputs: [2]node{input, query.plan}}
	for index, column := range query.columns {
		join.conditions = append(join.conditions, b.resolveCall("=", fields[index], column.expression))
	}
	b.effective.joinsSubqueries = true
	return join
}

// isMembership reports whether tree is IN or = ANY.
func isMembership(tree *ast.SubLink) bool {
	return tree.SubLinkType == ast.ANY_SUBLINK && (tree.OperName == nil || getSystemName(tree.OperName) == "=")
}
