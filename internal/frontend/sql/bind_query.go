package sql

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/multigres/multigres/go/common/parser/ast"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// maxColumnCount limits the columns, aggregates or keys of one query, as PostgreSQL does.
const maxColumnCount = 1664

func checkColumnCount(count int) {
	if count > maxColumnCount {
		panic(value.Errorf(value.ProgramLimitExceeded, "a query has more than %d columns, aggregates or keys", maxColumnCount))
	}
}

// bindQuery binds a SELECT, VALUES or set operation, whose outer scope is s.
func (b *binder) bindQuery(s *scope, tree ast.Node) relation {
	query := b.bindUntypedQuery(s, tree)
	for index, column := range query.columns {
		query.columns[index].expression = b.resolveUnknown(column.expression)
	}
	return query
}

func requireSelect(statement ast.Node) *ast.SelectStmt {
	tree, isSelect := statement.(*ast.SelectStmt)
	if !isSelect {
		panic(value.Errorf(value.FeatureNotSupported, "this statement is not supported: SQL is read-only, with SELECT, EXPLAIN, SET, SHOW and transaction commands"))
	}
	return tree
}

// bindUntypedQuery leaves a literal's type for a set operation to decide.
func (b *binder) bindUntypedQuery(s *scope, statement ast.Node) (query relation) {
	defer b.enterLevel()()
	tree := requireSelect(statement)
	refuseIf(tree.IntoClause != nil || len(getItems(tree.LockingClause)) > 0, "SELECT with INTO or FOR UPDATE")
	refuseIf(tree.LimitOption == ast.LIMIT_OPTION_WITH_TIES, "FETCH WITH TIES")
	if tree.WithClause != nil {
		s = b.bindWith(s, tree)
	}
	switch {
	case tree.Op != ast.SETOP_NONE:
		query = b.sortOutputs(b.bindSetOperation(s, tree), tree.SortClause)
	case len(getItems(tree.ValuesLists)) > 0:
		query = b.sortOutputs(b.bindValues(s.newChild(nil), tree.ValuesLists.Items), tree.SortClause)
	default:
		query = b.bindSelect(s, tree)
	}
	if tree.LimitCount != nil || tree.LimitOffset != nil {
		bindCount := func(count ast.Node) *expression {
			if count == nil {
				return newLiteral(value.Int8, value.Null)
			}
			return b.assignNumber(b.bindExpression(&scope{parent: s, refusal: "LIMIT or OFFSET with a column"}, count), value.Int8)
		}
		query.plan = &limitNode{input: query.plan, rowLimit: rowLimit{offset: bindCount(tree.LimitOffset), count: bindCount(tree.LimitCount)}}
	}
	return query
}

func (b *binder) sortOutputs(query relation, clause *ast.NodeList) relation {
	query.plan = newSort(query.plan, b.bindSortKeys(clause, func(key ast.Node) *expression {
		output := findOutput(query.columns, key)
		refuseIf(output == nil, "ORDER BY of UNION or VALUES with anything but an output column")
		return output.expression
	}))
	return query
}

func (b *binder) bindValues(s *scope, lists []ast.Node) (query relation) {
	rows := mapSlice(lists, func(list ast.Node) []*expression { return b.bindExpressions(s, list.(*ast.NodeList).Items) })
	if slices.ContainsFunc(rows, func(row []*expression) bool { return len(row) != len(rows[0]) }) {
		panic(value.Errorf(value.SyntaxError, "VALUES lists must all be the same length"))
	}
	checkColumnCount(len(rows[0]))
	for columnIndex := range rows[0] {
		sources := b.unifyTypes("VALUES", mapSlice(rows, func(row []*expression) *expression { return row[columnIndex] }))
		for rowIndex, e := range sources {
			rows[rowIndex][columnIndex] = e
		}
		name := fmt.Sprint("column", columnIndex+1)
		query.columns = append(query.columns, namedExpression{name, b.newSlotFor(name, sources...)})
	}
	query.plan = &rowsNode{name: "VALUES", outputs: query.getExpressions(), listRows: func(x *execution) [][]value.Value {
		memory := memoryAccount{budget: x.memory}
		defer memory.releaseAll()
		return mapSlice(rows, func(row []*expression) []value.Value { return memory.addRow(x.appendValues(nil, row)) })
	}}
	return query
}

func (b *binder) newUnion(left, right relation) (query relation, _ *unionNode) {
	if len(left.columns) != len(right.columns) {
		panic(value.Errorf(value.SyntaxError, "each UNION query must have the same number of columns"))
	}
	branches := [2]*projectNode{{input: left.plan}, {input: right.plan}}
	for index, column := range left.columns {
		pair := b.unifyTypes("UNION", []*expression{column.expression, right.columns[index].expression})
		query.columns = append(query.columns, namedExpression{column.name, b.newSlotFor(column.name, pair...)})
		for side, branch := range branches {
			branch.sources, branch.outputs = append(branch.sources, pair[side]), append(branch.outputs, query.columns[index].expression)
		}
	}
	return query, &unionNode{inputs: [2]node{branches[0], branches[1]}, outputs: query.getExpressions()}
}

func (b *binder) bindSetOperation(s *scope, tree *ast.SelectStmt) relation {
	refuseIf(tree.Op != ast.SETOP_UNION && tree.All, "INTERSECT ALL or EXCEPT ALL")
	query, union := b.newUnion(b.bindUntypedQuery(s, tree.Larg), b.bindUntypedQuery(s, tree.Rarg))
	if query.plan = union; !tree.All {
		b.removeDuplicates(&query, nil)
	}
	if tree.Op == ast.SETOP_UNION {
		return query
	}
	// A group of INTERSECT needs a row of each side, and one of EXCEPT none of the right side.
	isRight, group := b.newSlot("is right side", value.Boolean), query.plan.(*aggregateNode)
	union.outputs = append(union.outputs, isRight)
	var conditions []*expression
	for side, input := range union.inputs {
		branch := input.(*projectNode)
		branch.sources, branch.outputs = append(branch.sources, newLiteral(value.Boolean, value.NewBoolean(side == 1))), append(branch.outputs, isRight)
		call := b.resolveFunction([]string{"bool_and", "bool_or"}[side], []*expression{isRight})
		group.calls = append(group.calls, &aggregateCall{function: call.function, arguments: call.arguments, result: b.newSlot(call.function.Name+"(is right side)", value.Boolean)})
		conditions = append(conditions, b.negateIf(side == 0 || tree.Op == ast.SETOP_EXCEPT, group.calls[side].result))
	}
	query.plan = newFilter(group, conditions)
	return query
}

// removeDuplicates groups query by its columns, and makes the expressions of order read the groups.
func (b *binder) removeDuplicates(query *relation, order []*expression) {
	refuseIf(len(query.columns) == 0, "DISTINCT or UNION without a column")
	for index, column := range query.columns {
		query.columns[index].expression = b.resolveUnknown(column.expression)
	}
	group := b.newAggregateNode(query.plan, query.getExpressions(), nil)
	for index, key := range order {
		if findAsWritten(group.keys, key) < 0 {
			panic(value.Errorf(value.InvalidColumnReference, "for SELECT DISTINCT, ORDER BY expressions must appear in select list"))
		}
		order[index] = group.keyOutputs[findExpression(group.keys, key)]
	}
	for index := range query.columns {
		query.columns[index].expression = group.keyOutputs[index]
	}
	query.plan = group
}

func (b *binder) bindSelect(outer *scope, tree *ast.SelectStmt) relation {
	s := &scope{relation: b.bindFrom(outer, getItems(tree.FromClause)), parent: outer}
	query := relation{plan: b.bindWhere(s, s.plan, tree.WhereClause)}
	calls := &selectCalls{inputSlots: s.plan.listSlots(), namedWindows: map[string]*ast.WindowDef{}, usedWindowNames: map[string]bool{}}
	for _, item := range getItems(tree.WindowClause) {
		definition := item.(*ast.WindowDef)
		if calls.namedWindows[definition.Name] != nil {
			panic(value.Errorf(value.WindowingError, "window %q is already defined", definition.Name))
		}
		calls.namedWindows[definition.Name] = calls.resolveWindow(definition)
	}
	s.calls, s.allowsWindows = calls, true
	query.columns = b.bindTargets(s, getItems(tree.TargetList))
	keyOutputs := map[*namedExpression]bool{} // The output columns that the keys stand for.
	bindKey := func(key ast.Node) *expression {
		if output := findOutput(query.columns, key); output != nil {
			output.expression, keyOutputs[output] = b.resolveUnknown(output.expression), true
			b.countUses(output.expression)
			return output.expression
		}
		bound := b.resolveUnknown(b.bindExpression(s, key))
		if len(getItems(tree.DistinctClause)) > 0 {
			if index := findAsWritten(query.getExpressions(), bound); index >= 0 {
				keyOutputs[&query.columns[index]] = true
			}
		}
		return bound
	}
	order := b.bindSortKeys(tree.SortClause, bindKey)
	checkColumnCount(len(getItems(tree.DistinctClause)) + len(getItems(tree.GroupClause)))
	distinctKeys := mapSlice(getItems(tree.DistinctClause), bindKey)
	for _, key := range distinctKeys { // PostgreSQL takes two equal output columns for different keys.
		b.countWork(len(keyOutputs))
		equalOutputs := slices.DeleteFunc(slices.Collect(maps.Keys(keyOutputs)), func(output *namedExpression) bool { return !isEqualAsWritten(output.expression, key) })
		refuseIf(len(equalOutputs) > 1, "DISTINCT ON and ORDER BY that name a key by two output columns")
	}
	refuseIf(len(calls.usedWindowNames) < len(calls.namedWindows), "a WINDOW that the query does not use")
	s.allowsWindows = false
	having := b.bindClause(s, "HAVING", tree.HavingClause)
	groupKeys := mapSlice(getItems(tree.GroupClause), func(key ast.Node) *expression {
		if name := getBareName(key); name != "" && findColumn(s.columns, name) != nil {
			return b.resolveColumn(s, []string{name}) // Unlike in ORDER BY, an input column hides an output column.
		}
		return bindKey(key)
	})

	refuseIf(outer.isRecursiveTerm && len(calls.aggregates) > 0, "an aggregate in the recursive term of a WITH query")
	if len(calls.sets) > 0 {
		refuseIf(len(groupKeys)+len(calls.aggregates)+len(calls.windows)+len(distinctKeys) > 0 || having != nil, "a set-returning function with groups, windows or DISTINCT ON")
		query.plan = &setNode{input: query.plan, calls: calls.sets}
	}
	if len(groupKeys) > 0 || len(calls.aggregates) > 0 || having != nil {
		group := b.newAggregateNode(query.plan, groupKeys, calls.aggregates)
		readGroups := b.newGroupReader(group, s)
		for index := range query.columns {
			query.columns[index].expression = readGroups(query.columns[index].expression)
		}
		order.expressions, distinctKeys = mapSlice(order.expressions, readGroups), mapSlice(distinctKeys, readGroups)
		for _, window := range calls.windows {
			window.order.expressions = mapSlice(window.order.expressions, readGroups)
			for _, call := range window.calls {
				call.rewriteExpressions(readGroups)
			}
		}
		query.plan = newFilter(group, mapSlice(having, readGroups))
	}
	for _, window := range calls.windows {
		window.input, query.plan = query.plan, window
	}
	if len(distinctKeys) > 0 {
		query.plan = newDistinctOn(query.plan, distinctKeys, order)
		return query
	}
	if tree.DistinctClause != nil {
		b.removeDuplicates(&query, order.expressions)
	}
	query.plan = newSort(query.plan, order)
	return query
}

func (b *binder) bindClause(s *scope, name string, tree ast.Node) []*expression {
	conditions := splitConjunction(b.bindCondition(s, name, tree))
	b.addLiterals(conditions...)
	return conditions
}

// newGroupReader returns a function that rewrites an expression over the rows into one over the groups.
func (b *binder) newGroupReader(group *aggregateNode, s *scope) func(*expression) *expression {
	calls, keyCount := s.calls, len(group.keys)
	for slot := range (slotSet{}).addReads(group.keys...) {
		isResult := func(call *aggregateCall) bool { return call.result.slot == slot }
		if slices.ContainsFunc(calls.aggregates, isResult) {
			panic(value.Errorf(value.GroupingError, "aggregate functions are not allowed in GROUP BY"))
		}
		for _, window := range calls.windows {
			if slices.ContainsFunc(window.calls, func(call *windowCall) bool { return isResult(call.aggregateCall) }) {
				panic(value.Errorf(value.WindowingError, "window functions are not allowed in GROUP BY"))
			}
		}
	}
	return func(e *expression) *expression {
		b.checkGrouping(e, group, keyCount, s)
		return b.substituteExpressions([]*expression{e}, group.keys, group.keyOutputs)[0]
	}
}

// checkGrouping fails if e, which may be nil, reads a column of s outside the first keyCount keys of group.
// A column of a table whose whole key is among them becomes a further key.
func (b *binder) checkGrouping(e *expression, group *aggregateNode, keyCount int, s *scope) {
	isMissing := func(key *expression) bool { return findAsWritten(group.keys[:keyCount], key) < 0 }
	if b.countWork(1 + len(group.keys)/16); e == nil || !isMissing(e) {
		return
	}
	switch rowKey := b.rowKeys[e.slot]; {
	case !e.isSubqueryColumn && (e.written != nil || e.operation != slotOperation || !s.calls.inputSlots[e.slot]):
		for _, argument := range cmp.Or(e.written, e).arguments {
			b.checkGrouping(argument, group, keyCount, s)
		}
	case e.isSubqueryColumn || rowKey == nil || slices.ContainsFunc(rowKey, isMissing):
		name := e.name
		if index := slices.Index(s.getExpressions(), e); index >= 0 {
			name = s.columns[index].name
		}
		panic(value.Errorf(value.GroupingError, "column %q must appear in the GROUP BY clause or be used in an aggregate function", name))
	case findExpression(group.keys, e) < 0:
		group.keys, group.keyOutputs = append(group.keys, e), append(group.keyOutputs, b.newSlot(e.name, e.resultType))
	}
}

func (b *binder) bindTargets(s *scope, targets []ast.Node) (columns []namedExpression) {
	for _, item := range targets {
		target := item.(*ast.ResTarget)
		if reference, isReference := target.Val.(*ast.ColumnRef); isReference {
			if _, isStar := reference.Fields.Items[reference.Fields.Len()-1].(*ast.A_Star); isStar {
				expanded := expandStar(s, strings.Join(getNames(ast.NewNodeList(reference.Fields.Items[:reference.Fields.Len()-1]...)), "."))
				b.countUses(relation{columns: expanded}.getExpressions()...)
				b.reserveBytes(64 * len(expanded))
				columns, b.expandsStar = append(columns, expanded...), true
				checkColumnCount(len(columns))
				continue
			}
		}
		s.calls.allowedSetCall = removeParentheses(target.Val)
		if field, isField := s.calls.allowedSetCall.(*ast.A_Indirection); isField {
			s.calls.allowedSetCall = removeParentheses(field.Arg)
		} else if cast, isCast := s.calls.allowedSetCall.(*ast.TypeCast); isCast {
			s.calls.allowedSetCall = removeParentheses(cast.Arg)
		}
		bound := b.bindExpression(s, target.Val)
		b.addLiterals(bound)
		columns = append(columns, namedExpression{getTargetName(target), bound})
		checkColumnCount(len(columns))
	}
	return columns
}

func expandStar(s *scope, tableName string) []namedExpression {
	switch {
	case s.tables == nil:
		panic(value.Errorf(value.SyntaxError, "SELECT * with no tables specified is not valid"))
	case tableName == "":
		return s.columns
	case s.tables[tableName] == nil:
		panic(value.Errorf(value.UndefinedTable, "missing FROM-clause entry for table %q", tableName))
	}
	return s.tables[tableName]
}

// getBareName returns "" unless tree is a name without a qualifier.
func getBareName(tree ast.Node) string {
	if reference, isReference := removeParentheses(tree).(*ast.ColumnRef); isReference && reference.Fields.Len() == 1 {
		return getNames(reference.Fields)[0]
	}
	return ""
}

// findOutput returns the column that a key of ORDER BY, GROUP BY or DISTINCT ON names by its position or name, or nil.
func findOutput(columns []namedExpression, key ast.Node) (found *namedExpression) {
	if _, isConstant := removeParentheses(key).(*ast.A_Const); isConstant || getNumberText(key) != "" {
		position, err := strconv.Atoi(getNumberText(key))
		if err != nil || position < 1 || position > len(columns) {
			panic(value.Errorf(value.InvalidColumnReference, "a constant in ORDER BY, GROUP BY or DISTINCT ON must be a position from 1 to %d", len(columns)))
		}
		return &columns[position-1]
	}
	name := getBareName(key)
	for index, column := range columns {
		if column.name == name && found == nil {
			found = &columns[index]
		} else if column.name == name && !isEqualAsWritten(found.expression, column.expression) {
			panic(value.Errorf(value.AmbiguousColumn, "the output column %q is ambiguous", name))
		}
	}
	return found
}
