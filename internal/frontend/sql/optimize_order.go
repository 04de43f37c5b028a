package sql

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
)

// findColumn returns the index of the table's column that e reads, or -1 if e is anything else.
func (n *scanNode) findColumn(e *expression) int {
	if e.operation != slotOperation {
		return -1
	}
	return findExpression(n.columns, e)
}

func (n *scanNode) getKeyColumn(partIndex int) *expression {
	return n.columns[n.schema.KeyParts[partIndex].Column]
}

// listFixedColumns returns the columns that a predicate equates with one value.
func (n *scanNode) listFixedColumns() (fixed []*expression) {
	for _, predicate := range n.predicates {
		if predicate.condition.isCallOf("=") {
			fixed = append(fixed, predicate.condition.arguments...)
		}
	}
	return fixed
}

// findKeyDirection reports whether key order, or its reverse, is order among rows that agree in the columns fixed.
// If order does not tell the two apart, isReverse is the scan's current direction.
func (n *scanNode) findKeyDirection(order sortOrder, fixed []*expression) (isReverse, isKeyOrder bool) {
	isReverse, hasDirection, partIndex := n.isReverse, n.isOrdered, 0
	for index, key := range order.expressions {
		for partIndex < len(n.schema.KeyParts) && findExpression(fixed, n.getKeyColumn(partIndex)) >= 0 {
			partIndex++
		}
		if partIndex == len(n.schema.KeyParts) {
			break
		}
		if findExpression(fixed, key) >= 0 {
			continue
		}
		isDescending := order.directions[index].isDescending
		if !isEqual(key, n.getKeyColumn(partIndex)) || !n.schema.KeyParts[partIndex].IsOrdered || hasDirection && isDescending != isReverse {
			return false, false
		}
		isReverse, hasDirection, fixed = isDescending, true, append(fixed, key)
	}
	return isReverse, !n.disablesPushdown && n.groups == nil
}

// provideOrder reports whether plan now emits its rows in order.
func provideOrder(plan node, order sortOrder) bool {
	switch n := plan.(type) {
	case *filterNode:
		return provideOrder(n.input, order)
	case *windowNode:
		return provideOrder(n.input, order)
	case *sortNode:
		runKeys := n.listRunKeys()
		return !slices.ContainsFunc(order.expressions, func(key *expression) bool { return findExpression(runKeys, key) < 0 }) && provideOrder(n.input, order)
	case *scanNode:
		isReverse, isKeyOrder := n.findKeyDirection(order, n.listFixedColumns())
		if isKeyOrder {
			n.isOrdered, n.isReverse = true, isReverse
		}
		return isKeyOrder
	case *distinctOnNode: // It may have chosen the direction of its scan.
		return isAscendingBy(plan, order)
	case *joinNode:
		if !n.hasUniqueLookups() {
			return n.mayKeepOrder && isAscendingBy(plan, order)
		}
		isOrdered := provideOrder(n.inputs[buildSide], order)
		n.keepsBuildOrder = n.keepsBuildOrder || isOrdered
		return isOrdered
	case *aggregateNode:
		ascending := mapSlice(n.runKeyIndexes[:min(n.ascendingKeyCount, len(order.expressions))], func(index int) *expression { return n.keyOutputs[index] })
		return order.isEqualTo(sortOrder{}.appendAscending(ascending...))
	}
	return false
}

// isAscendingBy reports whether order is one ascending key, by which the rows of plan ascend without a change of direction.
func isAscendingBy(plan node, order sortOrder) bool {
	if !slices.Equal(order.directions, []direction{{}}) {
		return false
	}
	_, ascendingCount := findRunKeys(plan, order.expressions)
	return ascendingCount == 1
}

// hasUniqueLookups reports whether each build row has at most one match, so that a batch can hold them all.
func (n *joinNode) hasUniqueLookups() bool {
	scan := findScan(n.inputs[probeSide])
	return n.isLookup && n.classScan == nil && scan != nil && len(scan.schema.KeyParts) == 1
}

// findRunKeys is that function for a join. In a plan that saves memory, it makes the join keep the order that it returns.
func (n *joinNode) findRunKeys(keys []*expression) (indexes []int, ascendingCount int) {
	if n.classScan != nil {
		return nil, 0
	}
	if n.hasUniqueLookups() {
		indexes, ascendingCount = findRunKeys(n.inputs[buildSide], keys)
		n.keepsBuildOrder = n.keepsBuildOrder || len(indexes) > 0
		return indexes, ascendingCount
	}
	if n.mayKeepOrder {
		index := findExpression(keys, n.keys[buildSide][0])
		if index < 0 && !n.isPreserved[buildSide] && n.isLookup {
			index = findExpression(keys, n.keys[probeSide][0])
		}
		isAscending := func(side int) bool {
			return isAscendingBy(n.inputs[side], sortOrder{}.appendAscending(n.keys[side][0]))
		}
		if index >= 0 && isAscending(buildSide) && isAscending(probeSide) {
			n.isMerged = true
			return []int{index}, 1
		}
	}
	switch {
	// The rows of one build row are adjacent. Those without a match end each batch, and would repeat NULL in the scan's keys.
	case n.isBatched && findExpression(keys, n.keys[buildSide][0]) >= 0:
		return []int{findExpression(keys, n.keys[buildSide][0])}, 0
	case n.isLookup || n.isBatched && n.isPreserved[buildSide]:
		return nil, 0
	}
	return findRunKeys(n.inputs[probeSide], keys)
}

// maxTopRowCount is the highest limit for which the servers rank rows. Beyond it a page would end before it could omit any.
const maxTopRowCount = 2000

// pushLimit lets the servers omit the rows beyond the sort's limit. Each row of the scan must reach the sort, and decide its order.
func (n *sortNode) pushLimit() {
	input := n.input
	if join, isJoin := input.(*joinNode); isJoin && !join.isPreserved[buildSide] && (join.isPreserved[probeSide] || join.isDecidedByKeyRanges()) {
		input = join.inputs[probeSide]
	}
	scan, isScan := input.(*scanNode)
	if !isScan || n.limit.count == nil || len(n.runKeyIndexes) > 0 || scan.disablesPushdown || scan.prefixPartCount > 0 || scan.groups != nil || len(n.order.expressions) > aggregate.MaxSortKeyCount {
		return
	}
	var keys []aggregate.SortKey
	for index, direction := range n.order.directions {
		if keys = append(keys, aggregate.SortKey{Column: scan.compileColumn(n.order.expressions[index]), IsDescending: direction.isDescending, AreNullsFirst: direction.areNullsFirst}); keys[index].Column < 0 {
			return
		}
	}
	scan.sortKeys, scan.limit = keys, n.limit
}

// findRunKeys returns the indexes of the keys whose equal values are adjacent in plan's rows, because they are a prefix of a
// scan's row key. The first ascendingCount of them also ascend. Rows come in key order, and partial groups in that of their
// first rows. An outer join adds its rows, which have NULL in them, at the end.
func findRunKeys(plan node, keys []*expression) (indexes []int, ascendingCount int) {
	switch n := plan.(type) {
	case *filterNode:
		return findRunKeys(n.input, keys)
	case *windowNode:
		return findRunKeys(n.input, keys)
	case *sortNode:
		indexes, ascendingCount = findRunKeys(n.input, keys)
		runKeys := n.listRunKeys()
		if count := slices.IndexFunc(indexes, func(index int) bool { return findExpression(runKeys, keys[index]) < 0 }); count >= 0 {
			return indexes[:count], min(count, ascendingCount)
		}
	case *aggregateNode:
		for _, runKeyIndex := range n.runKeyIndexes {
			index := findExpression(keys, n.keyOutputs[runKeyIndex])
			if index < 0 {
				break
			}
			indexes = append(indexes, index)
		}
		ascendingCount = min(len(indexes), n.ascendingKeyCount)
	case *projectNode:
		return findRunKeys(n.input, keys)
	case *distinctOnNode:
		return findRunKeys(n.input, keys)
	case *joinNode:
		return n.findRunKeys(keys)
	case *scanNode:
		fixed, isAscending := n.listFixedColumns(), !n.isReverse
		for partIndex, part := range n.schema.KeyParts {
			if index := findExpression(keys, n.getKeyColumn(partIndex)); index >= 0 && !n.disablesPushdown {
				if indexes, isAscending = append(indexes, index), isAscending && part.IsOrdered; isAscending {
					ascendingCount++
				}
			} else if findExpression(fixed, n.getKeyColumn(partIndex)) < 0 {
				break
			}
		}
	}
	return indexes, ascendingCount
}

// keepFirstOfEach has the servers drop rows that are not the first in order among those with
// equal keys, if keys are parts of a prefix of the row key. The consumer must drop the rest.
func (n *scanNode) keepFirstOfEach(keys []*expression, order sortOrder) bool {
	fixed := n.listFixedColumns()
	partCount := 0
	for _, key := range keys {
		if column := n.findColumn(key); column >= 0 && n.schema.Columns[column].KeyIndex >= 0 {
			partCount = max(partCount, n.schema.Columns[column].KeyIndex+1)
		} else {
			return false
		}
	}
	for partIndex := range partCount {
		fixed = append(fixed, n.getKeyColumn(partIndex))
	}
	isReverse, isKeyOrder := n.findKeyDirection(order, fixed)
	if !isKeyOrder || partCount == 0 || partCount == len(n.schema.KeyParts) {
		return false
	}
	n.prefixPartCount, n.isReverse = partCount, isReverse
	return true
}

// skipToExtremes has the servers read one row of each key prefix, if the groups only need
// the distinct prefixes, or the minimum or maximum of the next key part.
func (n *aggregateNode) skipToExtremes(b *builder) bool {
	scan, isScan := n.input.(*scanNode)
	if !isScan {
		return false
	}
	cellSlots := scan.listSlots()
	for partIndex := range scan.schema.KeyParts {
		delete(cellSlots, scan.getKeyColumn(partIndex).slot)
	}
	if slices.ContainsFunc(scan.predicates, func(predicate serverPredicate) bool { return predicate.condition.readsAny(cellSlots) }) {
		return false // Most prefixes may have no matching row, and groups are computed on all regions at once.
	}
	if len(n.calls) == 0 {
		return scan.keepFirstOfEach(n.keys, sortOrder{})
	}
	call := n.calls[0]
	column := scan.findColumn(call.arguments[0])
	if len(n.calls) > 1 || call.filter != nil || call.function.Name != "min" && call.function.Name != "max" || column < 0 || scan.schema.Columns[column].KeyIndex < 1 {
		return false
	}
	if b.readsForward && call.function.Name == "max" && len(n.keys) > 0 {
		b.effective.readsForward = true
		return false
	}
	var prefix []*expression
	for partIndex := range scan.schema.Columns[column].KeyIndex {
		prefix = append(prefix, scan.getKeyColumn(partIndex))
	}
	return !slices.ContainsFunc(n.keys, func(key *expression) bool { return findExpression(prefix, key) < 0 }) &&
		scan.keepFirstOfEach(prefix, sortOrder{call.arguments, []direction{{isDescending: call.function.Name == "max"}}})
}
