package sql

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

func (n *scanNode) isKeyPart(e *expression) bool {
	return n.findColumn(e) >= 0 && n.schema.Columns[n.findColumn(e)].KeyIndex >= 0
}

// compileKeyFilter returns a condition on key parts that condition implies, or nil. It only yields key ranges.
func (b *builder) compileKeyFilter(n *scanNode, condition *expression) func(*execution) aggregate.Predicate {
	b.countWork(1)
	if searchesConstantRows(condition) {
		return b.compileRowKeyFilter(n, condition)
	}
	if condition.operation != andOperation && condition.operation != orOperation || condition.isConstant {
		if !condition.isComparison() && condition.operation != inOperation || !slices.ContainsFunc(condition.arguments, n.isKeyPart) || hasSubquery(condition) {
			return nil
		}
		return (&predicateCompiler{scan: n, slots: n.columnSlots, termBudget: aggregate.MaxTermCount}).compileCondition(condition, 0)
	}
	var children []func(*execution) aggregate.Predicate
	for _, argument := range condition.arguments {
		if child := b.compileKeyFilter(n, argument); child != nil {
			children = append(children, child)
		} else if condition.operation == orOperation {
			return nil
		}
	}
	if children == nil {
		return nil
	}
	return combineBuilds(condition.operation, children)
}

// searchesConstantRows reports whether condition is (fields) IN (a long list of constant rows, or a subquery that is not correlated).
func searchesConstantRows(condition *expression) bool {
	return condition.function == searchRowsFunction && condition.arguments[0].isConstant && !condition.isConstant
}

// compileRowKeyFilter is compileKeyFilter for searchesConstantRows. Of many rows it uses only the first key part.
func (b *builder) compileRowKeyFilter(n *scanNode, condition *expression) func(*execution) aggregate.Predicate {
	fields := condition.arguments[1].arguments
	firstIndex := findExpression(fields, n.getKeyColumn(0))
	if firstIndex < 0 {
		return nil
	}
	hasRunSlot, firstKeySlots := b.newSlot("the scan has run", value.Boolean).slot, slotSet{}.addReads(n.getKeyColumn(0))
	boundsKeyByOuterRow := func(predicate serverPredicate) bool {
		return predicate.condition.readsAny(firstKeySlots) && !n.suppliesAllSlots(predicate.condition)
	}
	return func(x *execution) aggregate.Predicate {
		// Deriving the ranges again for each outer row would cost more than reading the keys that this row selects.
		if x.slots[hasRunSlot].IsTrue() && slices.ContainsFunc(n.predicates, boundsKeyByOuterRow) {
			return aggregate.Predicate{Operator: aggregate.OperatorAnd}
		}
		x.slots[hasRunSlot] = value.NewBoolean(true)
		rows := x.evaluate(condition.arguments[0]).GetElements()[0].GetElements()
		compareField := func(index int, rows ...value.Value) aggregate.Predicate {
			operand := n.compileOperand(fields[index])
			return aggregate.Predicate{Operator: aggregate.OperatorIn, Operand: operand.Operand, Values: mapSlice(rows, func(row value.Value) schema.Value {
				return operand.convertConstant(row.GetElements()[index])
			})}
		}
		if len(rows) > aggregate.MaxConstantCount {
			return compareField(firstIndex, rows...)
		}
		return aggregate.Predicate{Operator: aggregate.OperatorOr, Children: mapSlice(rows, func(row value.Value) aggregate.Predicate {
			x.CheckCanceled()
			key := aggregate.Predicate{Operator: aggregate.OperatorAnd}
			for _, part := range n.schema.KeyParts {
				if index := findExpression(fields, n.columns[part.Column]); index >= 0 {
					key.Children = append(key.Children, compareField(index, row))
				}
			}
			return key
		})}
	}
}

// projectCondition returns a condition that condition implies, and that only compares operand with constants, or nil.
// It cannot fail on any value.
func (b *builder) projectCondition(condition, operand *expression) *expression {
	b.countWork(1)
	if searchesConstantRows(condition) {
		if index := findExpression(condition.arguments[1].arguments, operand); index >= 0 && operand.resultType.Array != nil {
			return b.projectRowSearch(condition, index)
		}
	}
	if condition.operation != andOperation && condition.operation != orOperation {
		index := findExpression(condition.arguments, operand)
		if (condition.isComparison() || condition.operation == inOperation) && index >= 0 && condition.arguments[1-index].isConstant {
			return condition
		}
		return nil
	}
	var implied []*expression
	for _, argument := range condition.arguments {
		if projected := b.projectCondition(argument, operand); projected != nil {
			implied = append(implied, projected)
		} else if condition.operation == orOperation {
			return nil
		}
	}
	switch len(implied) {
	case 0:
		return nil
	case 1:
		return implied[0]
	}
	return b.newCondition(condition.operation, implied...)
}
