package sql

import (
	"cmp"

	"github.com/multigres/multigres/go/common/parser/ast"
)

func getTargetName(target *ast.ResTarget) string {
	if target.Name != "" {
		return target.Name
	}
	return getColumnName(target.Val)
}

// getColumnName returns the name that PostgreSQL gives an output column without an alias.
func getColumnName(tree ast.Node) string {
	name, fallback := findColumnName(tree)
	return cmp.Or(name, fallback, "?column?")
}

// findColumnName returns a name, or else a fallback that an enclosing cast replaces.
func findColumnName(tree ast.Node) (name, fallback string) {
	switch tree := removeParentheses(tree).(type) {
	case *ast.ColumnRef:
		if last, isName := tree.Fields.Items[tree.Fields.Len()-1].(*ast.String); isName {
			return last.SVal, ""
		}
		if subscripted := splitSubscript(tree); subscripted != nil {
			return findColumnName(subscripted)
		}
		refuseIf(true, "a subquery of * without an alias")
	case *ast.FuncCall:
		return getSystemName(tree.Funcname), ""
	case *ast.A_Indirection:
		if field, isField := tree.Indirection.Items[0].(*ast.String); isField {
			return field.SVal, ""
		}
		return findColumnName(tree.Arg)
	case *ast.CollateClause:
		return findColumnName(tree.Arg)
	case *ast.TypeCast:
		name, _ = findColumnName(tree.Arg)
		return name, getSystemName(tree.TypeName.Names)
	case *ast.CaseExpr:
		name, _ = findColumnName(tree.Defresult)
		return name, "case"
	case *ast.A_Expr:
		if tree.Kind == ast.AEXPR_NULLIF {
			return "nullif", ""
		}
	case *ast.CoalesceExpr:
		return "coalesce", ""
	case *ast.MinMaxExpr:
		return map[ast.MinMaxOp]string{ast.IS_GREATEST: "greatest", ast.IS_LEAST: "least"}[tree.Op], ""
	case *ast.ArrayExpr:
		return "array", ""
	case *ast.SQLValueFunction:
		return valueFunctionNames[tree.Op], ""
	case *ast.SubLink:
		if tree.SubLinkType == ast.EXPR_SUBLINK {
			return getFirstColumnName(tree.Subselect.(*ast.SelectStmt)), ""
		}
		return map[ast.SubLinkType]string{ast.EXISTS_SUBLINK: "exists", ast.ARRAY_SUBLINK: "array"}[tree.SubLinkType], ""
	}
	return "", ""
}

func getFirstColumnName(query *ast.SelectStmt) string {
	for query.Larg != nil {
		query = query.Larg
	}
	if len(getItems(query.TargetList)) == 0 {
		return "column1"
	}
	return getTargetName(query.TargetList.Items[0].(*ast.ResTarget))
}
