package sql

import (
	"github.com/multigres/multigres/go/common/parser/ast"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// A commonTable is a query of a WITH clause. If the statement uses it once, it is bound at that
// use like a subquery. Otherwise it is bound at once, and its rows are computed once.
type commonTable struct {
	tree  *ast.CommonTableExpr
	scope *scope
	bound *relation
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
	refuseIf(clause.Recursive, "WITH RECURSIVE")
	names := map[string]bool{}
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
		if referenceCounts[tree.Ctename] != 1 || tree.Ctematerialized == ast.CTEMaterializeAlways {
			bound := b.bindCommonTableUse(common)
			bound.plan = b.optimizePlan(bound.plan, bound.getExpressions()...)
			common.bound = &bound
		}
		s = &scope{parent: s, commonTables: map[string]*commonTable{tree.Ctename: common}}
	}
	return s
}

func (b *binder) bindCommonTableUse(common *commonTable) relation {
	if common.bound == nil {
		bound := b.bindSubquery(common.scope, common.tree.Ctequery)
		bound.columns = renameColumns(bound.columns, common.tree.Ctename, common.tree.Aliascolnames)
		return bound
	}
	r := relation{columns: b.newColumns(describeColumns(common.bound.columns))}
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
