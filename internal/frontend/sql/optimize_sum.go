package sql

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/function"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
)

// maxSplitBranchCount limits the aggregates that one CASE becomes.
const maxSplitBranchCount = 16

// addSums skips NULLs, as sum does.
var addSums = &function.Function{Name: "add sums", Result: value.Numeric, AcceptsNulls: true, Call: func(_ *value.Context, sums []value.Value) (total value.Value) {
	for _, sum := range sums {
		if total.IsNull() {
			total = sum
		} else if !sum.IsNull() {
			total = value.AddNumerics(total, sum)
		}
	}
	return total
}}

func (p *groupPlanner) convertNumber(e *expression, target *value.Type) *expression {
	if e.resultType == target {
		return e
	}
	return p.newCall(function.FindCast(e.resultType, target), e)
}

// rewriteSum returns the sum of e over a partial group, as a numeric. A price that depends on the row
// becomes part of the group's key, so that sum(kwh * price) is price * sum(kwh) for each group.
func (p *groupPlanner) rewriteSum(e *expression, filter *serverPredicate) *expression {
	multiply, _, _ := function.Resolve("*", []*value.Type{value.Numeric, value.Numeric})
	if !e.isCallOf("*") || !e.arguments[0].isConstant && !e.arguments[1].isConstant {
		if operand := p.scan.compileOperand(e); operand != nil && operand.Function == aggregate.TimeIdentity {
			return p.addAggregate(aggregate.FunctionSum, operand.Column, filter, value.Numeric)
		}
	}
	if split := p.splitCase(e, filter, func(result *expression) *expression { return result }); split != nil {
		return split
	}
	for index := 0; index < 2 && e.isCallOf("*") && e.resultType == value.Numeric; index++ {
		if split := p.splitCase(e.arguments[1-index], filter, func(result *expression) *expression { return p.newCall(multiply, e.arguments[index], result) }); split != nil {
			return split
		}
	}
	for index := 0; index < 2 && e.isCallOf("*") && e.resultType == value.Numeric; index++ {
		if !p.readsInexactColumn(e.arguments[1-index]) {
			return p.newCall(multiply, p.rewriteSum(e.arguments[index], filter), p.rewriteKey(e.arguments[1-index]))
		}
	}
	if e.operation == caseOperation && p.readsInexactColumn(e) {
		arguments := slices.Clone(e.arguments)
		for index, argument := range arguments {
			if index%2 == 0 && index < len(arguments)-1 {
				arguments[index] = p.rewriteKey(argument)
			} else {
				arguments[index] = p.rewriteSum(argument, filter)
			}
		}
		return p.newOperation(caseOperation, value.Numeric, arguments...)
	}
	// Without a row that passes filter, the sum is NULL.
	count := p.countRows(filter)
	isNonempty, _, _ := function.Resolve(">", []*value.Type{value.Int8, value.Int8})
	return p.newOperation(caseOperation, value.Numeric, p.newCall(isNonempty, count, newLiteral(value.Int8, value.NewInteger(0))),
		p.newCall(multiply, p.convertNumber(p.rewriteKey(e), value.Numeric), p.convertNumber(count, value.Numeric)), newLiteral(value.Numeric, value.Null))
}

func (p *groupPlanner) readsInexactColumn(e *expression) bool {
	reads := slotSet{}.addReads(e)
	return slices.ContainsFunc(p.scan.columns, func(column *expression) bool { return reads[column.slot] && !hasExactEquality(column.resultType) })
}

// splitCase returns the sum of buildTerm(e) as one sum with a FILTER for each branch of e. It returns nil unless e is a CASE
// whose conditions the servers can evaluate and negate. That saves the groups, such as one for each hour of a tariff.
func (p *groupPlanner) splitCase(e *expression, filter *serverPredicate, buildTerm func(result *expression) *expression) *expression {
	if e.operation != caseOperation || len(e.arguments) > 2*maxSplitBranchCount || p.isNullable || p.termBudget < 0 {
		return nil
	}
	var earlier, results []*expression
	var filters []*serverPredicate
	if filter != nil {
		earlier = append(earlier, filter.condition)
	}
	for index := 0; index < len(e.arguments); index += 2 {
		conditions, result := slices.Clone(earlier), e.arguments[min(index+1, len(e.arguments)-1)]
		if index < len(e.arguments)-1 {
			isLastResult := index == len(e.arguments)-3 && e.arguments[index+2].isAlwaysNull
			if !p.scan.suppliesAllSlots(e.arguments[index]) || !isLastResult && !p.isNeverNull(e.arguments[index]) {
				return nil
			}
			conditions, earlier = append(conditions, e.arguments[index]), append(earlier, p.newCondition(notOperation, e.arguments[index]))
		}
		if !result.isAlwaysNull {
			// A computed result could fail on the rows of other branches.
			if !result.isLiteral && p.scan.compileOperand(result) == nil && result.operation != slotOperation {
				return nil
			}
			results, filters = append(results, result), append(filters, p.compilePredicate(p.scan, p.newCondition(andOperation, conditions...), p.termBudget/maxSplitBranchCount, true))
		}
	}
	if len(results) == 0 || slices.Contains(filters, nil) {
		return nil
	}
	for index, result := range results {
		results[index] = p.rewriteSum(buildTerm(result), filters[index])
	}
	return p.newCall(addSums, results...)
}

// isNeverNull takes a condition that the servers can evaluate, or a part of one.
func (p *groupPlanner) isNeverNull(e *expression) bool {
	switch column := p.scan.findColumn(e); {
	case e.operation == slotOperation:
		return column >= 0 && p.scan.schema.Columns[column].KeyIndex >= 0
	case e.operation == literalOperation:
		return !e.literal.IsNull() && !slices.ContainsFunc(e.literal.GetElements(), value.Value.IsNull)
	case e.isConstant && !e.isCallOf(function.CastName) && !e.isCallOf(function.ArrayName) && !e.isCallOf(sortName):
		return false
	}
	return !slices.ContainsFunc(e.arguments, func(argument *expression) bool { return !p.isNeverNull(argument) })
}
