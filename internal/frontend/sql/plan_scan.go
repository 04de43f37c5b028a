package sql

import (
	"maps"
	"math"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// A scanNode reads one table. The servers evaluate everything that it holds.
type scanNode struct {
	table
	// columns has a slot for each column of the schema.
	columns     []*expression
	columnSlots slotSet
	formulas    []serverFormula
	predicates  []serverPredicate
	// keyFilters narrow the key ranges by disjunctions and lists of rows, which predicates or a later node still evaluate.
	keyFilters []serverPredicate
	// selectedColumns are indexes in columns.
	selectedColumns      []int
	isOrdered, isReverse bool
	limit                rowLimit
	// sortKeys, if set, make limit that of a sort above the scan.
	sortKeys []aggregate.SortKey
	// prefixPartCount, unless 0, keeps only the first row of those that agree in that many key parts.
	prefixPartCount int
	// groups, if set, replaces the rows by partial groups.
	groups           *scanGroups
	disablesPushdown bool
}

type scanGroups struct {
	keys       []serverOperand
	aggregates []serverAggregate
}

type serverAggregate struct {
	function aggregate.Function
	column   int
	filter   *serverPredicate
	output   *expression
}

// buildSelect leaves out the group key that is stored in omittedKey, which may be nil.
func (n *scanNode) buildSelect(x *execution, omittedKey *expression) *aggregate.Select {
	query := &aggregate.Select{Schema: n.schema, Formulas: n.buildFormulas(x), Filter: n.buildFilter(x, omittedKey != nil || n.sortKeys != nil)}
	if len(n.keyFilters) > 0 && !n.isCorrelatedByKey() {
		query.KeyFilter = new(combinePredicates(aggregate.OperatorAnd, mapSlice(n.keyFilters, func(filter serverPredicate) aggregate.Predicate { return filter.build(x) })))
	}
	if n.groups == nil {
		query.Columns, query.IsReverse = n.selectedColumns, n.isReverse
		if _, end := n.limit.evaluateBounds(x); n.sortKeys == nil && end < math.MaxInt32 {
			query.Limit = int(end)
		} else if end > 0 && end <= maxTopRowCount {
			query.SortKeys, query.TopRowCount = n.sortKeys, int(end)
		}
		if n.prefixPartCount > 0 {
			query.PrefixLimit, query.PrefixPartCount = 1, n.prefixPartCount
		}
		return query
	}
	for _, key := range n.groups.listKeys(omittedKey) {
		query.GroupKeys = append(query.GroupKeys, key.buildOperand(x))
	}
	for _, partial := range n.groups.aggregates {
		built := aggregate.Aggregate{Function: partial.function, Column: partial.column}
		if partial.filter != nil {
			built.Filter = new(partial.filter.build(x))
		}
		query.Aggregates = append(query.Aggregates, built)
	}
	return query
}

// isCorrelatedByKey reports whether the scan runs for each outer row, and reads one value of the first key part.
// Deriving the ranges of keyFilters each time would cost more than it saves.
func (n *scanNode) isCorrelatedByKey() bool {
	return slices.ContainsFunc(n.predicates, func(predicate serverPredicate) bool {
		e := predicate.condition
		return e.isCallOf("=") && findExpression(e.arguments, n.getKeyColumn(0)) >= 0 && !n.suppliesAllSlots(e)
	})
}

func (g *scanGroups) listKeys(omittedKey *expression) []serverOperand {
	return slices.DeleteFunc(slices.Clone(g.keys), func(key serverOperand) bool { return isEqual(key.output, omittedKey) })
}

func (n *scanNode) readRows(x *execution, omittedKey *expression, emit func([]schema.Value) bool) bool {
	query := n.buildSelect(x, omittedKey)
	for row, err := range n.database.SelectRows(x.Context.Context, n.name, n.id, query) {
		if err != nil {
			panic(convertClientError(x.Context.Context, err))
		}
		x.scannedTables |= n.mask
		if x.CheckCanceled(); !emit(row) {
			return false
		}
	}
	if x.scannedTables&n.mask == 0 {
		if plan, err := aggregate.NewPlan(query); err == nil && len(plan.Ranges) > 0 { // Without ranges, no request was sent.
			x.scannedTables |= n.mask
		}
	}
	return true
}

func (n *scanNode) emitRows(x *execution, emit func() bool) bool {
	if n.groups != nil {
		return n.emitGroups(x, nil, emit)
	}
	return n.readRows(x, nil, func(row []schema.Value) bool {
		for index, column := range n.selectedColumns {
			x.slots[n.columns[column].slot] = value.ConvertFromStored(row[index])
		}
		return emit()
	})
}

func (n *scanNode) emitGroups(x *execution, omittedKey *expression, emit func() bool) bool {
	keys := n.groups.listKeys(omittedKey)
	return n.readRows(x, omittedKey, func(row []schema.Value) bool {
		for index := range keys {
			x.slots[keys[index].output.slot] = keys[index].convertResult(row[index])
		}
		for index, partial := range n.groups.aggregates {
			result := row[len(keys)+index]
			if partial.function == aggregate.FunctionSum && result == aggregate.OverflowedSum {
				panic(value.Errorf(value.NumericValueOutOfRange, "value out of range: %s overflows", partial.output.name))
			}
			x.slots[partial.output.slot] = value.ConvertFromStored(result)
		}
		return emit()
	})
}

func (n *scanNode) listSlots() slotSet {
	slots := maps.Clone(n.columnSlots)
	if n.groups != nil {
		slots.addReads(mapSlice(n.groups.keys, func(key serverOperand) *expression { return key.output })...)
		slots.addReads(mapSlice(n.groups.aggregates, func(partial serverAggregate) *expression { return partial.output })...)
	}
	return slots
}

// suppliesAllSlots reports whether e depends on no row but the scan's.
func (n *scanNode) suppliesAllSlots(e *expression) bool {
	reads := slotSet{}.addReads(e)
	return len(reads.intersectSet(n.columnSlots)) == len(reads)
}

func (n *scanNode) pushConditions(b *builder, conditions []*expression) node {
	termBudget := aggregate.MaxTermCount - schema.MaxColumnCount
	for _, predicate := range n.predicates {
		termBudget -= predicate.termCount
	}
	_, kept := partitionConditions(conditions, func(condition *expression) bool {
		if (condition.operation == orOperation || searchesConstantRows(condition)) && !n.disablesPushdown {
			if build := b.compileKeyFilter(n, condition); build != nil {
				n.keyFilters = append(n.keyFilters, serverPredicate{condition: condition, build: build})
			}
		}
		predicate := b.compilePredicate(n, condition, termBudget, false)
		if predicate != nil {
			n.predicates, termBudget = append(n.predicates, *predicate), termBudget-predicate.termCount
		}
		return predicate != nil
	})
	return n.joinSubquery(b, kept)
}

func (n *scanNode) selectSlots(needed slotSet) {
	for index, column := range n.columns {
		if needed[column.slot] {
			n.selectedColumns = append(n.selectedColumns, index)
		}
	}
}
