package sql

import (
	"math"
	"slices"
)

// pushConditions also chooses the build side, and restricts the probe side to its keys.
func (n *joinNode) pushConditions(b *builder, conditions []*expression) node {
	slots := [2]slotSet{n.inputs[0].listSlots(), n.inputs[1].listSlots()}
	b.countWork(len(slots[0]) + len(slots[1]))
	for _, condition := range slices.Concat(n.conditions, conditions) {
		b.countWork(1 + condition.size/16)
	}
	var pushed [2][]*expression
	for side := range 2 {
		// No row that the other side's preservation adds can pass a condition that rejects this side's NULLs.
		if slices.ContainsFunc(conditions, func(condition *expression) bool { return rejectsNulls(condition, slots[side]) }) {
			n.isPreserved[1-side] = false
		}
	}
	if n.isPreserved == [2]bool{} {
		n.conditions, conditions = slices.Concat(n.conditions, conditions), nil
	}
	for side := range 2 {
		readsOneSide := func(condition *expression) bool { return !condition.readsAny(slots[1-side]) }
		if !n.isPreserved[side] {
			pushed[side], n.conditions = partitionConditions(n.conditions, readsOneSide)
		}
		if n.isPreserved[side] && !n.isPreserved[1-side] {
			pushed[side], conditions = partitionConditions(conditions, readsOneSide)
		}
	}
	if n.extractKeys(slots); b.savesMemory {
		n.moveLookupKeyFirst()
	}
	derived := [2][]*expression{n.deriveConditions(b, 0, pushed[1]), n.deriveConditions(b, 1, pushed[0])}
	estimateSide := func(side int) float64 { return estimateRowCount(n.inputs[side]) / float64(1+len(pushed[side])) }
	isSwapped := estimateSide(probeSide) < estimateSide(buildSide)
	if b.savesMemory && len(n.keys[probeSide]) > 0 && n.rankLookup(probeSide, 0) != n.rankLookup(buildSide, 0) {
		isSwapped = n.rankLookup(buildSide, 0) > n.rankLookup(probeSide, 0)
	}
	if isSwapped {
		slices.Reverse(n.inputs[:])
		slices.Reverse(n.isPreserved[:])
		slices.Reverse(n.keys[:])
		slices.Reverse(pushed[:])
		slices.Reverse(derived[:])
	}
	if !n.isPreserved[probeSide] {
		for _, key := range n.keys[probeSide] {
			n.keySets = append(n.keySets, b.newSlot("the join's keys", key.resultType.Array))
			if key.operation == slotOperation {
				derived[probeSide] = append(derived[probeSide], b.newCondition(inOperation, key, n.keySets[len(n.keySets)-1]))
			}
		}
	}
	for side, input := range n.inputs {
		n.inputs[side] = input.pushConditions(b, slices.Concat(pushed[side], derived[side]))
	}
	build := findScan(n.inputs[buildSide])
	n.isBatched = n.hasKeyRanges() && findScan(n.inputs[probeSide]) != nil && build != nil && len(build.schema.KeyParts) == 1 && build.schema.KeyParts[0].IsOrdered && !build.isReverse &&
		isEqual(n.keys[buildSide][0], build.getKeyColumn(0))
	if n.isLookup = b.savesMemory && !n.isBatched && n.hasKeyRanges(); n.isLookup || b.savesMemory && n.isBatched {
		b.effective.savesMemory, n.mayKeepOrder = true, true
	}
	return newFilter(n, conditions)
}

// rankLookup is 2 if the key with keyIndex can become key ranges of side, a scan, 1 if of a scan within side, and otherwise 0.
func (n *joinNode) rankLookup(side, keyIndex int) int {
	switch scan := findLookupScan(n.inputs[side], n.keys[side][keyIndex]); {
	case scan == nil || n.isPreserved[side]:
		return 0
	case scan != findScan(n.inputs[side]):
		return 1
	}
	return 2
}

// moveLookupKeyFirst makes the order of the equalities irrelevant.
func (n *joinNode) moveLookupKeyFirst() {
	rankKey := func(index int) int { return max(n.rankLookup(probeSide, index), n.rankLookup(buildSide, index)) }
	for index := 1; index < len(n.keys[probeSide]); index++ {
		if rankKey(index) > rankKey(0) {
			for _, keys := range n.keys {
				keys[0], keys[index] = keys[index], keys[0]
			}
		}
	}
}

// findLookupScan returns the scan whose first key part is key, if plan passes a condition on key to it.
func findLookupScan(plan node, key *expression) *scanNode {
	switch n := plan.(type) {
	case *scanNode:
		if isEqual(key, n.getKeyColumn(0)) {
			return n
		}
	case *filterNode:
		return findLookupScan(n.input, key)
	case *projectNode:
		return findLookupScan(n.input, key)
	case *sortNode:
		return findLookupScan(n.input, key)
	case *windowNode:
		if findExpression(n.order.expressions[:n.partitionKeyCount], key) >= 0 {
			return findLookupScan(n.input, key)
		}
	case *distinctOnNode:
		if findExpression(n.keys, key) >= 0 {
			return findLookupScan(n.input, key)
		}
	case *aggregateNode:
		if index := findExpression(n.keyOutputs, key); index >= 0 {
			return findLookupScan(n.input, n.keys[index])
		}
	}
	return nil
}

// findScan returns nil unless plan is a scan, or a filter of one.
func findScan(plan node) *scanNode {
	if filter, isFilter := plan.(*filterNode); isFilter {
		plan = filter.input
	}
	scan, _ := plan.(*scanNode)
	return scan
}

// hasKeyRanges reports whether the build side's first keys become key ranges of the probe side.
func (n *joinNode) hasKeyRanges() bool {
	if len(n.keySets) == 0 {
		return false
	}
	scan := findLookupScan(n.inputs[probeSide], n.keys[probeSide][0])
	return scan != nil && slices.ContainsFunc(scan.predicates, func(predicate serverPredicate) bool {
		return slices.Contains(predicate.condition.arguments, n.keySets[0])
	})
}

// isDecidedByKeyRanges reports whether this is an inner join in which each row of the probe side's exact key ranges has a match.
func (n *joinNode) isDecidedByKeyRanges() bool {
	return n.isPreserved == [2]bool{} && len(n.conditions) == 0 && len(n.keySets) == 1 && n.hasKeyRanges()
}

// joinSubquery returns the rows of n for which conditions hold. An EXISTS that is correlated only by the first key part of its table
// would cost a request for each row, and becomes a join with the first row of each key. One table must be small, as meters are.
func (n *scanNode) joinSubquery(b *builder, conditions []*expression) node {
	for index, exists := range conditions {
		isNegated := exists.operation == notOperation
		if isNegated {
			exists = exists.arguments[0]
		}
		if exists.subquery == nil || exists.subquery.kind != existsSubquery {
			continue
		}
		scan, isScan := exists.subquery.plan.(*scanNode)
		if !isScan || min(len(scan.schema.KeyParts), len(n.schema.KeyParts)) > 1 {
			continue
		}
		inner, key := *scan, scan.getKeyColumn(0)
		isCorrelated := func(predicate serverPredicate) bool { return !scan.suppliesAllSlots(predicate.condition) }
		if inner.predicates = slices.DeleteFunc(slices.Clone(scan.predicates), isCorrelated); len(inner.predicates) != len(scan.predicates)-1 {
			continue
		}
		equality := scan.predicates[slices.IndexFunc(scan.predicates, isCorrelated)].condition
		if !equality.isCallOf("=") || findExpression(equality.arguments, key) < 0 {
			continue
		}
		newKey := b.newSlot(key.name, key.resultType) // The statement may use the subquery twice.
		inner.columns, inner.columnSlots = b.substituteExpressions(scan.columns, []*expression{key}, []*expression{newKey}), scan.listSlots().addReads(newKey)
		inner.selectedColumns, inner.prefixPartCount = nil, 1
		join := &joinNode{inputs: [2]node{newFilter(n, slices.Delete(conditions, index, index+1)), &inner}, isPreserved: [2]bool{isNegated, false}}
		join.conditions = b.substituteExpressions([]*expression{equality}, slices.Concat(exists.subquery.parameters, []*expression{key}), slices.Concat(exists.arguments, []*expression{newKey}))
		if isNegated {
			return join.pushConditions(b, []*expression{b.newCondition(isNullOperation, newKey)})
		}
		return join.pushConditions(b, nil)
	}
	return newFilter(n, conditions)
}

// rejectsNulls reports whether condition cannot be true if all of slots are NULL.
func rejectsNulls(condition *expression, slots slotSet) bool {
	if condition.operation == notOperation && condition.arguments[0].operation == isNullOperation {
		return propagatesNull(condition.arguments[0].arguments[0], slots)
	}
	if condition.operation == inOperation {
		return propagatesNull(condition.arguments[0], slots)
	}
	return propagatesNull(condition, slots)
}

func propagatesNull(e *expression, slots slotSet) bool {
	if e.isConstant || e.operation == slotOperation {
		return e.readsAny(slots)
	}
	return (e.operation == notOperation || e.operation == callOperation && !e.function.AcceptsNulls) &&
		slices.ContainsFunc(e.arguments, func(argument *expression) bool { return propagatesNull(argument, slots) })
}

func (n *joinNode) extractKeys(slots [2]slotSet) {
	n.conditions = slices.DeleteFunc(n.conditions, func(condition *expression) bool {
		for first := 0; first < 2 && condition.isCallOf("="); first++ {
			left, right := condition.arguments[first], condition.arguments[1-first]
			if left.readsAny(slots[0]) && !left.readsAny(slots[1]) && right.readsAny(slots[1]) && !right.readsAny(slots[0]) {
				n.keys[0], n.keys[1] = append(n.keys[0], left), append(n.keys[1], right)
				return true
			}
		}
		return false
	})
}

// deriveConditions returns what the other side's conditions on its keys imply for the keys of side.
func (n *joinNode) deriveConditions(b *builder, side int, otherConditions []*expression) (derived []*expression) {
	if n.isPreserved[side] {
		return nil
	}
	for index, key := range n.keys[side] {
		b.countWork(len(otherConditions))
		if key.operation == slotOperation {
			var selected []*expression
			for _, condition := range otherConditions {
				// A part of a long disjunction costs more than it saves, unless it becomes key ranges.
				projected := b.projectCondition(condition, n.keys[1-side][index])
				if projected != nil && (isEqual(projected, condition) || findLookupScan(n.inputs[side], key) != nil) {
					selected = append(selected, projected)
				}
			}
			derived = append(derived, b.substituteExpressions(selected, n.keys[1-side][index:index+1], []*expression{key})...)
		}
	}
	return derived
}

// estimateRowCount only ranks the sides of a join. There are no statistics, so a table counts as
// larger the more parts its key has, as readings are to meters.
func estimateRowCount(plan node) float64 {
	switch plan := plan.(type) {
	case *scanNode:
		return math.Pow(1000, float64(len(plan.schema.KeyParts)))
	case *filterNode:
		return estimateRowCount(plan.input) / 2
	case *limitNode:
		return estimateRowCount(plan.input) / 2
	case *projectNode:
		return estimateRowCount(plan.input)
	case *sortNode:
		return estimateRowCount(plan.input)
	case *windowNode:
		return estimateRowCount(plan.input)
	case *distinctOnNode:
		return estimateRowCount(plan.input) / 100
	case *aggregateNode:
		return min(estimateRowCount(plan.input), math.Pow(2000, float64(len(plan.keys))))
	case *lateralNode:
		return estimateRowCount(plan.outer)
	case *joinNode:
		return max(estimateRowCount(plan.inputs[0]), estimateRowCount(plan.inputs[1]))
	case *unionNode:
		return estimateRowCount(plan.inputs[0]) + estimateRowCount(plan.inputs[1])
	}
	return 100
}
