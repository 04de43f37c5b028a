package sql

import (
	"cmp"
	"maps"
	"slices"

	"github.com/multigres/multigres/go/common/parser/ast"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// bindFrom takes the scope around the SELECT.
func (b *binder) bindFrom(s *scope, items []ast.Node) relation {
	if len(items) == 0 {
		return relation{plan: newSingleRow()}
	}
	if len(items) > maxDepth {
		panic(newDepthError())
	}
	from := b.bindFromItem(s, s, items[0])
	for _, item := range items[1:] {
		from = b.bindJoin(s, s, from, &ast.JoinExpr{Jointype: ast.JOIN_INNER, Rarg: item})
	}
	return from
}

// bindFromItem resolves the names of a LATERAL item or a function in lateral, and others in s.
func (b *binder) bindFromItem(s, lateral *scope, tree ast.Node) relation {
	defer b.enterLevel()()
	switch tree := removeParentheses(tree).(type) {
	case *ast.RangeVar:
		table, schemaName := b.bindTableName(s, tree)
		if table = applyAlias(table, tree.RelName, tree.Alias); tree.Alias == nil && schemaName != "" {
			table.tables[schemaName+"."+tree.RelName] = table.columns
		}
		return table
	case *ast.RangeSubselect:
		if tree.Lateral {
			s = lateral
		}
		if tree.Alias == nil {
			panic(value.Errorf(value.SyntaxError, "subquery in FROM must have an alias"))
		}
		return applyAlias(b.bindSubquery(s, tree.Subquery), "", tree.Alias)
	case *ast.RangeFunction:
		return b.bindFunctionScan(lateral.newChild(nil), tree)
	case *ast.JoinExpr:
		joined := b.bindJoin(s, lateral, b.bindFromItem(s, lateral, tree.Larg), tree)
		if tree.Alias != nil {
			return applyAlias(joined, "", tree.Alias)
		}
		return joined
	}
	panic(value.Unsupportedf("TABLESAMPLE, XMLTABLE or JSON_TABLE"))
}

// bindSubquery is bindQuery for a query whose columns another query reads by name.
func (b *binder) bindSubquery(s *scope, tree ast.Node) relation {
	query := b.bindQuery(s, tree)
	b.reserveBytes(expressionBytes * len(query.columns))
	for index, column := range query.columns {
		marked := *column.expression
		marked.isSubqueryColumn, query.columns[index].expression = true, &marked
	}
	return query
}

func renameColumns(columns []namedExpression, tableName string, list *ast.NodeList) []namedExpression {
	names := getNames(list)
	if len(names) > len(columns) {
		panic(value.Errorf(value.InvalidColumnReference, "table %q has %d columns available but %d columns specified", tableName, len(columns), len(names)))
	}
	columns = append([]namedExpression{}, columns...)
	for index, name := range names {
		columns[index].name = name
	}
	return columns
}

func applyAlias(r relation, name string, alias *ast.Alias) relation {
	if alias != nil {
		name, r.columns = alias.AliasName, renameColumns(r.columns, alias.AliasName, alias.ColNames)
	}
	r.tables = map[string][]namedExpression{}
	if name != "" {
		r.tables[name] = r.columns
	}
	return r
}

func (b *binder) newColumns(columns []Column) []namedExpression {
	return mapSlice(columns, func(column Column) namedExpression {
		return namedExpression{column.Name, b.newSlot(column.Name, column.Type)}
	})
}

func describeColumns(columns []namedExpression) []Column {
	return mapSlice(columns, func(column namedExpression) Column { return Column{column.name, column.expression.resultType} })
}

func (b *binder) bindTableName(s *scope, tree *ast.RangeVar) (_ relation, schemaName string) {
	refuseIf(tree.CatalogName != "", "a table that is qualified by a database")
	for ; s != nil && tree.SchemaName == ""; s = s.parent {
		if common := s.commonTables[tree.RelName]; common != nil {
			return b.bindCommonTableUse(common), ""
		}
	}
	if b.session.options.FindRelation != nil {
		if virtual := b.session.options.FindRelation(tree.SchemaName, tree.RelName); virtual != nil {
			b.readsSettings = b.readsSettings || tree.RelName == "pg_settings"
			r := relation{columns: b.newColumns(virtual.Columns)}
			r.plan = &rowsNode{name: tree.RelName, outputs: r.getExpressions(), listRows: func(x *execution) [][]value.Value { return virtual.ListRows(&x.Context) }}
			return r, cmp.Or(tree.SchemaName, "pg_catalog")
		}
	}
	if tree.SchemaName != "" && tree.SchemaName != "public" {
		panic(value.Errorf(value.UndefinedTable, "relation %q does not exist", tree.SchemaName+"."+tree.RelName))
	}
	return b.bindTable(tree.RelName), "public"
}

func (b *binder) bindFunctionScan(s *scope, tree *ast.RangeFunction) relation {
	refuseIf(tree.Ordinality || tree.IsRowsFrom || tree.ColDefList != nil, "WITH ORDINALITY, ROWS FROM or a column definition list")
	call, isCall := tree.Functions.Items[0].(*ast.NodeList).Items[0].(*ast.FuncCall)
	refuseIf(!isCall || call.AggStar || call.AggDistinct || call.AggOrder != nil || call.FuncVariadic, "this expression in FROM")
	name := getSystemName(call.Funcname)
	resolved := b.resolveFunction(name, b.bindExpressions(s, getItems(call.Args)))
	refuseIf(resolved.function.Generate == nil && resolved.function.Call == nil || call.Over != nil || call.AggFilter != nil, name+" in FROM")
	if tree.Alias != nil {
		name = tree.Alias.AliasName
	}
	output := b.newSlot(name, resolved.resultType)
	var plan node = &functionNode{call: &resolved, output: output}
	if resolved.function.Call != nil {
		plan = &projectNode{input: newSingleRow(), outputs: []*expression{output}, sources: []*expression{b.buildExpression(resolved)}}
	}
	return applyAlias(relation{plan: plan, columns: []namedExpression{{cmp.Or(resolved.function.OutputName, name), output}}}, name, tree.Alias)
}

func (b *binder) bindJoin(s, lateral *scope, left relation, tree *ast.JoinExpr) relation {
	refuseIf(tree.JoinUsingAlias != nil, "an alias of USING")
	if lateral != s {
		lateral = &scope{parent: lateral, refusal: "a lateral reference from inside a nested join"}
	}
	captured := &correlation{}
	right := b.bindFromItem(s, (&scope{relation: left, parent: lateral}).newChild(captured), tree.Rarg)
	join := &joinNode{isPreserved: [2]bool{
		tree.Jointype == ast.JOIN_LEFT || tree.Jointype == ast.JOIN_FULL, tree.Jointype == ast.JOIN_RIGHT || tree.Jointype == ast.JOIN_FULL,
	}}
	if join.isPreserved[1] {
		left = b.storeColumns(left)
	}
	if join.isPreserved[0] {
		right = b.storeColumns(right)
	}
	join.inputs = [2]node{left.plan, right.plan}
	joined := relation{plan: join, columns: slices.Concat(left.columns, right.columns), tables: maps.Clone(left.tables)}
	b.countWork(len(joined.columns))
	b.reserveBytes(16 * len(joined.columns))
	for name, columns := range right.tables {
		if joined.tables[name] != nil {
			panic(value.Errorf(value.DuplicateAlias, "table name %q specified more than once", name))
		}
		joined.tables[name] = columns
	}
	refuseIf(tree.IsNatural, "NATURAL JOIN")
	if tree.Quals != nil {
		join.conditions = splitConjunction(b.bindCondition(&scope{relation: joined, parent: s}, "JOIN/ON", tree.Quals))
	} else if tree.UsingClause != nil {
		joined.columns = b.bindUsing(join, left.columns, right.columns, getNames(tree.UsingClause))
	}
	if tree.Jointype == ast.JOIN_FULL && slices.ContainsFunc(join.conditions, func(condition *expression) bool { return !condition.isLiteral }) {
		keyed := joinNode{conditions: slices.Clone(join.conditions)}
		keyed.extractKeys([2]slotSet{left.plan.listSlots(), right.plan.listSlots()})
		refuseIf(keyed.keys[0] == nil, "a FULL JOIN without an equality between its sides")
	}
	if len(captured.arguments) > 0 {
		refuseIf(join.isPreserved[1], "a RIGHT or FULL join with a lateral reference")
		joined.plan = &lateralNode{outer: left.plan, inner: right.plan, conditions: join.conditions, correlation: *captured, isLeftJoin: join.isPreserved[0]}
	}
	return joined
}

// bindUsing adds the conditions to join, and returns its columns.
func (b *binder) bindUsing(join *joinNode, left, right []namedExpression, names []string) (merged []namedExpression) {
	for _, name := range names {
		pair := []*expression{findColumn(left, name), findColumn(right, name)}
		if pair[0] == nil || pair[1] == nil || findColumn(merged, name) != nil {
			panic(value.Errorf(value.UndefinedColumn, "column %q specified in USING clause does not exist in both tables, or is repeated", name))
		}
		join.conditions = append(join.conditions, b.resolveCall("=", pair...))
		written := slices.Clone(pair)
		pair = b.unifyTypes("JOIN/USING", pair)
		column, modifier := pair[0], combineModifiers(pair[0].resultType, pair...)
		// An inner join of PostgreSQL prefers the side that needs no conversion.
		isConverted := func(side int) bool {
			return written[side].resultType != pair[side].resultType || written[side].modifier != modifier
		}
		if join.isPreserved == [2]bool{true, true} {
			column = b.newOperation(coalesceOperation, column.resultType, pair...)
		} else if join.isPreserved[1] || !join.isPreserved[0] && isConverted(0) && !isConverted(1) {
			column = pair[1]
		}
		merged = append(merged, namedExpression{name, b.setModifier(column, modifier)})
	}
	return append(merged, slices.DeleteFunc(slices.Concat(left, right), func(column namedExpression) bool { return slices.Contains(names, column.name) })...)
}

// storeColumns gives each computed column a slot, so that an outer join can set it to NULL.
func (b *binder) storeColumns(r relation) relation {
	project, slots := &projectNode{input: r.plan}, r.plan.listSlots()
	storeAll := func(columns []namedExpression) []namedExpression {
		return mapSlice(columns, func(column namedExpression) namedExpression {
			if e := column.expression; e.operation == slotOperation && slots[e.slot] {
				return column
			}
			if !slices.Contains(project.sources, column.expression) {
				project.sources = append(project.sources, column.expression)
				project.outputs = append(project.outputs, b.newSlotFor(column.name, column.expression))
			}
			return namedExpression{column.name, project.outputs[slices.Index(project.sources, column.expression)]}
		})
	}
	stored := relation{plan: r.plan, columns: storeAll(r.columns), tables: map[string][]namedExpression{}}
	for _, name := range slices.Sorted(maps.Keys(r.tables)) {
		stored.tables[name] = storeAll(r.tables[name])
	}
	if len(project.outputs) > 0 {
		stored.plan = project
	}
	return stored
}
