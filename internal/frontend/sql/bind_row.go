package sql

import (
	"fmt"
	"slices"

	"github.com/multigres/multigres/go/common/parser/ast"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/function"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// A row value is an array of its fields. It is only counted or searched for, so nothing reads its type.
var (
	rowFunction = &function.Function{Name: "ROW", Result: value.Text.Array, AcceptsNulls: true, Call: func(_ *value.Context, a []value.Value) value.Value {
		return value.NewArray(slices.Clone(a))
	}}
	// partitionRowsFunction returns two arrays: the sorted rows without a NULL, and the others.
	partitionRowsFunction = &function.Function{Name: "sort rows", Result: value.Text.Array, Call: func(_ *value.Context, a []value.Value) value.Value {
		rows := a[0].GetElements()
		partial := slices.DeleteFunc(slices.Clone(rows), func(row value.Value) bool { return !hasNullField(row) })
		return value.NewArray([]value.Value{sortDistinct(slices.DeleteFunc(slices.Clone(rows), hasNullField)), value.NewArray(partial)})
	}}
	searchRowsFunction = &function.Function{Name: "contains row", Result: value.Boolean, Call: searchRows}
)

func hasNullField(row value.Value) bool {
	return slices.ContainsFunc(row.GetElements(), value.Value.IsNull)
}

// searchRows is NULL if no row equals a[1], but one differs from it only where either has a NULL.
func searchRows(_ *value.Context, a []value.Value) value.Value {
	complete, partial, operand := a[0].GetElements()[0].GetElements(), a[0].GetElements()[1].GetElements(), a[1]
	mayEqual := func(row value.Value) bool {
		return slices.EqualFunc(row.GetElements(), operand.GetElements(), func(a, b value.Value) bool { return a.IsNull() || b.IsNull() || value.Compare(a, b) == 0 })
	}
	_, isFound := slices.BinarySearchFunc(complete, operand, value.Compare)
	if !isFound && (slices.ContainsFunc(partial, mayEqual) || hasNullField(operand) && slices.ContainsFunc(complete, mayEqual)) {
		return value.Null
	}
	return value.NewBoolean(isFound)
}

func (b *binder) newRow(fields []*expression) *expression {
	refuseIf(len(fields) == 0 || slices.Contains(getTypes(fields), value.Unknown), "a row that is empty or has an untyped literal")
	return b.newCall(rowFunction, fields...)
}

// maxComparedRowCount is about the most alternatives that the servers evaluate.
const maxComparedRowCount = 200

// combineRowEqualities returns the disjunction of equalities, each of which compares the same fields with a row.
// A long list of constant rows is sorted and searched, because each row that is read would be compared with all of them.
func (b *binder) combineRowEqualities(equalities []*expression) *expression {
	if len(equalities) <= maxComparedRowCount {
		return b.newCondition(orOperation, equalities...)
	}
	listOperands := func(equality *expression, side int) []*expression {
		return mapSlice(splitConjunction(equality), func(comparison *expression) *expression { return comparison.arguments[side] })
	}
	fields, rows := listOperands(equalities[0], 0), []*expression(nil)
	for _, equality := range equalities {
		row := b.newRow(listOperands(equality, 1))
		if rows = append(rows, row); !row.isConstant || !slices.EqualFunc(listOperands(equality, 0), fields, isEqual) {
			return b.newCondition(orOperation, equalities...)
		}
	}
	return b.newRowSearch(b.newCall(rowFunction, rows...), fields)
}

// newRowSearch returns (fields) IN (the elements of rows).
func (b *binder) newRowSearch(rows *expression, fields []*expression) *expression {
	return b.newCall(searchRowsFunction, b.newCall(partitionRowsFunction, rows), b.newRow(fields))
}

// projectRowSearch returns the IN of one field that search, a result of newRowSearch, implies.
func (b *builder) projectRowSearch(search *expression, fieldIndex int) *expression {
	field := search.arguments[1].arguments[fieldIndex]
	sortFields := &function.Function{Name: fmt.Sprint("sort field ", fieldIndex+1), Result: field.resultType.Array, Call: func(_ *value.Context, a []value.Value) value.Value {
		return sortDistinct(mapSlice(a[0].GetElements()[0].GetElements(), func(row value.Value) value.Value { return row.GetElements()[fieldIndex] }))
	}}
	return b.newCondition(inOperation, field, b.newCall(sortFields, search.arguments[0]))
}

// bindRowMembership binds (fields) IN (tree).
func (b *binder) bindRowMembership(s *scope, fields []*expression, tree ast.Node) *expression {
	captured := &correlation{}
	query := b.bindQuery(s.newChild(captured), tree)
	columns := query.getExpressions()
	if len(columns) != len(fields) {
		panic(value.Errorf(value.SyntaxError, "subquery has %d columns, expected %d", len(columns), len(fields)))
	}
	for index := range fields {
		equality := b.resolveCall("=", fields[index], columns[index])
		fields[index], columns[index] = equality.arguments[0], equality.arguments[1]
	}
	output := b.newRow(columns)
	bound := &subquery{kind: arraySubquery, parameters: captured.parameters, output: output, plan: b.optimizePlan(query.plan, output)}
	rows := b.buildExpression(expression{operation: subqueryOperation, resultType: output.resultType, subquery: bound, arguments: captured.arguments})
	return b.newRowSearch(rows, fields)
}
