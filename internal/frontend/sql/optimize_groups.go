package sql

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// A groupPlanner moves an aggregation to the servers, also below filters and joins. The servers
// group by everything of the scan that a key, a condition or a join reads. All rows of such a
// partial group then take the same way through the plan, so one row can stand for them.
type groupPlanner struct {
	*builder
	scan   *scanNode
	groups scanGroups
	// sources holds the expression of each of groups.keys.
	sources    []*expression
	termBudget int
	// isNullable says that an outer join adds rows without a partial group.
	isNullable bool
	// readsMeasurement says that an expression reads a numeric or a double as a key. Beside another key, most rows would be a group.
	readsMeasurement, hasFailed bool
}

func (n *aggregateNode) pushPartialGroups(b *builder) {
	if n.skipToExtremes(b) {
		return
	}
	p := &groupPlanner{builder: b, termBudget: schema.MaxColumnCount}
	var conditions []*expression
	var lastJoin *joinNode
	for input := n.input; p.scan == nil; {
		switch step := input.(type) {
		case *scanNode:
			p.scan = step
		case *filterNode:
			conditions, input, lastJoin = append(conditions, step.conditions...), step.input, nil
		case *joinNode:
			if lastJoin != nil {
				conditions = append(conditions, lastJoin.keys[probeSide]...)
			}
			conditions, input, lastJoin = append(conditions, step.conditions...), step.inputs[probeSide], step
			p.isNullable = p.isNullable || step.isPreserved[buildSide]
			if _, isFilter := input.(*filterNode); isFilter {
				conditions, lastJoin = append(conditions, step.keys[probeSide]...), nil
			}
		default:
			return
		}
	}
	p.requireColumns(conditions...)
	keys := mapSlice(n.keys, p.rewriteKey)
	calls := mapSlice(n.calls, p.rewriteCall)
	if lastJoin != nil {
		keyCount := len(p.groups.keys)
		p.requireColumns(lastJoin.keys[probeSide]...)
		if len(p.groups.keys) == keyCount || !lastJoin.isDecidedByKeyRanges() {
			lastJoin = nil
		}
	}
	if len(p.groups.aggregates) == 0 {
		p.addAggregate(aggregate.FunctionCountRows, 0, nil, value.Int8)
	}
	// With the whole row key in the group key, each row would be a group.
	isRowKey := !slices.ContainsFunc(p.scan.schema.KeyParts, func(part schema.KeyPart) bool { return findExpression(p.sources, p.scan.columns[part.Column]) < 0 })
	if p.hasFailed || p.readsMeasurement && len(p.sources) > 1 || p.termBudget < 0 || p.scan.disablesPushdown || p.scan.isOrdered || p.scan.prefixPartCount > 0 || isRowKey && lastJoin == nil {
		return
	}
	n.keys, n.calls, p.scan.groups = keys, calls, &p.groups
	if lastJoin != nil {
		lastJoin.classScan = p.scan
	}
}

// addKey returns the slot of a group key on the servers.
func (p *groupPlanner) addKey(operand serverOperand) *expression {
	source := operand.output
	if index := findExpression(p.sources, source); index >= 0 {
		return p.groups.keys[index].output
	}
	if source.operation != slotOperation {
		operand.output = p.newSlot(describeExpression(nil, source), source.resultType)
	}
	p.termBudget--
	p.sources, p.groups.keys = append(p.sources, source), append(p.groups.keys, operand)
	return operand.output
}

// requireColumns adds the columns that expressions read as keys.
func (p *groupPlanner) requireColumns(expressions ...*expression) {
	reads := slotSet{}.addReads(expressions...)
	for _, column := range p.scan.columns {
		if reads[column.slot] {
			p.readsMeasurement = p.readsMeasurement || !hasExactEquality(column.resultType)
			p.addKey(*p.scan.compileOperand(column))
		}
	}
}

// rewriteKey returns key over the servers' group keys.
func (p *groupPlanner) rewriteKey(key *expression) *expression {
	return p.rewriteExpression(key, func(e *expression) *expression {
		operand := p.scan.compileOperand(e)
		if operand == nil {
			return nil
		}
		p.readsMeasurement = p.readsMeasurement || e != key && (operand.storedType == schema.TypeNumeric || operand.storedType == schema.TypeDouble)
		return p.addKey(*operand)
	})
}

var partialNames = []string{aggregate.FunctionCount: "count", aggregate.FunctionSum: "sum", aggregate.FunctionMin: "min", aggregate.FunctionMax: "max"}

func (p *groupPlanner) addAggregate(partial aggregate.Function, column int, filter *serverPredicate, resultType *value.Type) *expression {
	for _, existing := range p.groups.aggregates {
		if existing.function == partial && existing.column == column && (existing.filter == filter ||
			existing.filter != nil && filter != nil && isEqual(existing.filter.condition, filter.condition)) {
			return existing.output
		}
	}
	if p.termBudget--; filter != nil {
		p.termBudget -= filter.termCount
	}
	name := "count(*)"
	if partial != aggregate.FunctionCountRows {
		name = partialNames[partial] + "(" + describeExpression(nil, p.scan.getColumnExpression(column)) + ")"
	}
	if filter != nil {
		name += " FILTER (WHERE " + describeExpression(nil, filter.condition) + ")"
	}
	p.groups.aggregates = append(p.groups.aggregates, serverAggregate{partial, column, filter, p.newSlot(name, resultType)})
	return p.groups.aggregates[len(p.groups.aggregates)-1].output
}

// rewriteCall returns a call that combines partial groups.
func (p *groupPlanner) rewriteCall(original *aggregateCall) *aggregateCall {
	call, name := *original, original.function.Name
	column := p.scan.findColumn(call.arguments[0])
	if name != "sum" { // rewriteSum first tries cheaper ways.
		column = p.scan.compileColumn(call.arguments[0])
	}
	isExtreme := name == "min" || name == "max"
	if call.isDistinct || isExtreme && column < 0 || name == "bool_and" || name == "bool_or" {
		call.rewriteExpressions(p.rewriteKey) // The number of equal rows does not matter.
		return &call
	}
	// A filter on the servers would not apply to the rows that an outer join adds, unless their argument is NULL,
	// and would not keep a computed argument from failing on the other rows.
	var filter *serverPredicate
	if call.filter != nil && (column >= 0 || !call.arguments[0].readsAny(p.scan.columnSlots) && !p.isNullable) && p.scan.suppliesAllSlots(call.filter) {
		filter = p.compilePredicate(p.scan, call.filter, p.termBudget/2, true)
	}
	if filter != nil {
		call.filter = nil
	} else if call.filter != nil {
		call.filter = p.rewriteKey(call.filter)
	}
	switch argumentType := call.arguments[0].resultType; {
	case name == "count" && column < 0:
		call.arguments, call.rowCount = mapSlice(call.arguments, p.rewriteKey), p.countRows(filter)
	case name == "sum" && column < 0 && argumentType.Category == value.NumericCategory && argumentType != value.Float8:
		call.arguments = []*expression{p.convertNumber(p.rewriteSum(call.arguments[0], filter), call.result.resultType)}
	case name == "count":
		call.rowCount = p.addAggregate(aggregate.FunctionCount, column, filter, value.Int8)
		call.arguments = []*expression{call.rowCount}
	case column >= 0 && (isExtreme || name == "sum" || name == "avg"):
		partial := aggregate.FunctionSum
		if isExtreme {
			partial = aggregate.Function(slices.Index(partialNames, name))
		}
		if call.arguments = []*expression{p.addAggregate(partial, column, filter, call.result.resultType)}; name == "avg" {
			call.rowCount = p.addAggregate(aggregate.FunctionCount, column, filter, value.Int8)
		}
	default:
		p.hasFailed = true
	}
	call.order = sortOrder{}
	return &call
}

// countRows returns the number of rows that a partial group, or a row that an outer join adds, stands for.
func (p *groupPlanner) countRows(filter *serverPredicate) *expression {
	return p.newOperation(coalesceOperation, value.Int8, p.addAggregate(aggregate.FunctionCountRows, 0, filter, value.Int8), newLiteral(value.Int8, value.NewInteger(1)))
}
