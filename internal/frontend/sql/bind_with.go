package sql

import (
	"maps"
	"slices"

	"github.com/multigres/multigres/go/common/parser/ast"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// A commonTable is a query of a WITH clause. If the statement uses it once, it is bound at that
// use like a subquery. Otherwise it is bound at once, and its rows are computed once.
type commonTable struct {
	tree        *ast.CommonTableExpr
	scope       *scope
	bound       *relation
	isRecursive bool
}

func (b *binder) countTableReferences(tree ast.Node) map[string]int {
	counts := map[string]int{}
	ast.Rewrite(tree, func(cursor *ast.Cursor) bool {
		b.countWork(1)
		if table, isTable := cursor.Node().(*ast.RangeVar); isTable {
			counts[table.RelName]++
		}
		return true
	}, nil)
	return counts
}

func (b *binder) bindWith(s *scope, query *ast.SelectStmt) *scope {
	clause, referenceCounts := query.WithClause, b.countTableReferences(query)
	names, earlierReferences := map[string]bool{}, map[string]int{}
	for _, item := range clause.Ctes.Items {
		tree := item.(*ast.CommonTableExpr)
		refuseIf(tree.SearchClause != nil || tree.CycleClause != nil, "SEARCH or CYCLE")
		if names[tree.Ctename] {
			panic(value.Errorf(value.DuplicateAlias, "WITH query name %q specified more than once", tree.Ctename))
		}
		if names[tree.Ctename] = true; len(names) > maxDepth {
			panic(newDepthError())
		}
		common := &commonTable{tree: tree, scope: &scope{parent: s, refusal: "a WITH query that reads a column of an outer query"}}
		if clause.Recursive {
			refuseIf(earlierReferences[tree.Ctename] > 0, "a WITH query that reads a later one")
			maps.Copy(earlierReferences, b.countTableReferences(tree.Ctequery))
			refuseIf(earlierReferences[tree.Ctename] > 1, "a WITH query that reads itself twice")
			common.isRecursive = earlierReferences[tree.Ctename] == 1
		}
		if referenceCounts[tree.Ctename]-earlierReferences[tree.Ctename] != 1 || tree.Ctematerialized == ast.CTEMaterializeAlways {
			bound := b.bindCommonTableUse(common)
			bound.plan = b.optimizePlan(bound.plan, bound.getExpressions()...)
			common.bound = &bound
		} else if joinsTable(tree.Ctename, getItems(query.FromClause)...) {
			common.scope.refusal = "" // A use in a deeper subquery would not capture the outer columns.
		}
		s = &scope{parent: s, commonTables: map[string]*commonTable{tree.Ctename: common}}
	}
	return s
}

// joinsTable reports whether name is among items, or in a join of them that cannot replace its row by NULLs.
func joinsTable(name string, items ...ast.Node) bool {
	return slices.ContainsFunc(items, func(item ast.Node) bool {
		if join, isJoin := item.(*ast.JoinExpr); isJoin {
			return join.Jointype == ast.JOIN_INNER && joinsTable(name, join.Larg, join.Rarg) || join.Jointype == ast.JOIN_LEFT && joinsTable(name, join.Larg)
		}
		table, isTable := item.(*ast.RangeVar)
		return isTable && table.RelName == name && table.SchemaName == ""
	})
}

func (b *binder) bindCommonTableUse(common *commonTable) relation {
	if common.bound == nil && common.isRecursive {
		return b.bindRecursiveQuery(common.scope, common.tree)
	}
	if common.bound == nil {
		bound := b.bindSubquery(common.scope, common.tree.Ctequery)
		bound.columns = renameColumns(bound.columns, common.tree.Ctename, common.tree.Aliascolnames)
		return bound
	}
	r := relation{columns: mapSlice(common.bound.columns, func(column namedExpression) namedExpression {
		return namedExpression{column.name, b.newSlotFor(column.name, column.expression)}
	})}
	r.plan = &rowsNode{name: common.tree.Ctename, outputs: r.getExpressions(), source: common.bound.plan, listRows: common.listRows}
	return r
}

func (c *commonTable) listRows(x *execution) [][]value.Value {
	rows, isComputed := x.commonRows[c]
	if !isComputed {
		memory, outputs := memoryAccount{budget: x.memory}, c.bound.getExpressions()
		c.bound.plan.emitRows(x, func() bool {
			rows = append(rows, memory.addRow(x.appendValues(nil, outputs)))
			return true
		})
		if x.commonRows == nil {
			x.commonRows = map[*commonTable][][]value.Value{}
		}
		x.commonRows[c] = rows
	}
	return rows
}
