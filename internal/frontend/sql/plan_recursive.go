package sql

import (
	"github.com/multigres/multigres/go/common/parser/ast"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// A recursiveNode runs its first input, and then its second on the rows of the previous iteration until there are none.
type recursiveNode struct {
	*unionNode
	// workingTable is the key of those rows in execution.commonRows.
	workingTable *commonTable
	isDistinct   bool
}

func (b *binder) bindRecursiveQuery(s *scope, common *ast.CommonTableExpr) relation {
	defer b.enterLevel()()
	tree, isSelect := common.Ctequery.(*ast.SelectStmt)
	refuseIf(!isSelect || tree.Op != ast.SETOP_UNION || !joinsTable(common.Ctename, getItems(tree.Rarg.FromClause)...),
		"a recursive query that is not a UNION whose second term has it in FROM")
	refuseIf(tree.WithClause != nil || tree.Rarg.WithClause != nil || len(getItems(tree.SortClause))+len(getItems(tree.LockingClause)) > 0 || tree.LimitCount != nil || tree.LimitOffset != nil,
		"a recursive query with WITH, ORDER BY, LIMIT, OFFSET or FOR UPDATE")
	first := b.bindQuery(s, tree.Larg)
	first.columns = renameColumns(first.columns, common.Ctename, common.Aliascolnames)
	workingTable := &commonTable{tree: common, bound: &relation{columns: first.columns}}
	termScope := &scope{parent: s, commonTables: map[string]*commonTable{common.Ctename: workingTable}, isRecursiveTerm: true}
	second := b.bindUntypedQuery(termScope, tree.Rarg)
	query, union := b.newUnion(first, second)
	for index, output := range union.outputs {
		if firstType := first.columns[index].expression.resultType; firstType != output.resultType {
			panic(value.Errorf(value.DatatypeMismatch, "recursive query %q column %d has type %s in non-recursive term but type %s overall",
				common.Ctename, index+1, firstType.SQLName, output.resultType.SQLName))
		}
		// As in PostgreSQL, the union must have the modifier of the first term.
		refuseIf(output.modifier != first.columns[index].expression.modifier,
			"a recursive query with a length or precision, unless both terms cast the column to it,")
	}
	query.plan = &recursiveNode{unionNode: union, workingTable: workingTable, isDistinct: !tree.All}
	return query
}

func (n *recursiveNode) emitRows(x *execution, emit func() bool) bool {
	keyMemory, workingMemory, nextMemory := memoryAccount{budget: x.memory}, memoryAccount{budget: x.memory}, memoryAccount{budget: x.memory}
	defer keyMemory.releaseAll()
	defer workingMemory.releaseAll()
	defer nextMemory.releaseAll()
	if x.commonRows == nil {
		x.commonRows = map[*commonTable][][]value.Value{}
	}
	defer delete(x.commonRows, n.workingTable)
	var nextRows [][]value.Value
	emittedKeys := map[string]bool{}
	addRow := func() bool {
		if n.isDistinct {
			key, _ := x.appendKey(nil, n.outputs)
			if emittedKeys[string(key)] {
				return true
			}
			keyMemory.addBytes(rowOverheadBytes + len(key))
			emittedKeys[string(key)] = true
		}
		nextRows = append(nextRows, nextMemory.addRow(x.appendValues(nil, n.outputs)))
		return emit()
	}
	for input := n.inputs[0]; input.emitRows(x, addRow); input = n.inputs[1] {
		if nextRows == nil {
			return true
		}
		workingMemory.releaseAll()
		x.commonRows[n.workingTable], nextRows, workingMemory, nextMemory = nextRows, nil, nextMemory, workingMemory
	}
	return false
}

func (n *recursiveNode) pushConditions(b *builder, conditions []*expression) node {
	n.unionNode.pushConditions(b, nil)
	return newFilter(n, conditions)
}

func (n *recursiveNode) selectSlots(slotSet) { n.unionNode.selectSlots(n.listSlots()) }

func (n *recursiveNode) explainNode(*explainer) ([]string, []node) {
	return []string{"Recursive union " + n.workingTable.tree.Ctename}, n.inputs[:]
}
