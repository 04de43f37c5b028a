package aggregate

import (
	"math"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// ranking omits the rows of a page that cannot be among the first TopRowCount in the order of SortKeys.
type ranking struct {
	// rankedKeys has the sort keys of the results that may still be among them.
	rankedKeys [][]schema.Value
	// cutoff, unless nil, is sort keys that TopRowCount results precede or equal.
	cutoff, sortValues []schema.Value
	// bound holds for the first sort key of each row that precedes cutoff.
	bound *condition
}

func (r *Reducer) compareSortValues(a, b []schema.Value) int {
	for index, key := range r.SortKeys {
		var order int
		isReversed := key.IsDescending
		if left, right := a[index], b[index]; left.IsNull() || right.IsNull() {
			order, isReversed = convertFlag(left.IsNull())-convertFlag(right.IsNull()), key.AreNullsFirst
		} else {
			order = schema.Compare(left, right)
		}
		if order != 0 {
			return order * (1 - 2*convertFlag(isReversed))
		}
	}
	return 0
}

// rankRow reports whether the current row precedes cutoff. It must then become a result, or end the page.
func (r *Reducer) rankRow() bool {
	r.sortValues = r.sortValues[:0]
	for _, key := range r.SortKeys {
		r.sortValues = append(r.sortValues, r.values[key.Column])
	}
	if r.cutoff != nil && r.compareSortValues(r.sortValues, r.cutoff) >= 0 {
		return false
	}
	for _, value := range r.sortValues {
		r.resultBytes += groupValueBytes + len(value.GetText())
	}
	if r.rankedKeys = append(r.rankedKeys, slices.Clone(r.sortValues)); len(r.rankedKeys)/2 >= r.TopRowCount {
		slices.SortFunc(r.rankedKeys, r.compareSortValues)
		r.rankedKeys, r.cutoff = r.rankedKeys[:r.TopRowCount], r.rankedKeys[r.TopRowCount-1]
		r.updateBound()
	}
	return true
}

func (r *Reducer) updateBound() {
	c, key, acceptsTies := r.bound, r.SortKeys[0], len(r.SortKeys) > 1
	c.values, c.boundsFormat.Kind, c.dictionaryResults.count, c.codeResults.blockNumber = nil, 0, 0, -1
	if r.cutoff[0].IsNull() {
		c.acceptsNull, c.accepted = acceptsTies, uint8(allOrders*convertFlag(!key.AreNullsFirst))
		return
	}
	if c.values, c.acceptsNull, c.accepted = r.cutoff[:1], key.AreNullsFirst, orderLess; key.IsDescending {
		c.accepted = orderGreater
	}
	c.accepted |= uint8(orderEqual * convertFlag(acceptsTies))
}

// computeBoundMask is computeMask for bound. The window of the variable cannot keep that, since it changes.
func (r *Reducer) computeBoundMask() []uint8 {
	c := r.bound
	if c.scope != scopeVariable {
		return r.computeMask(c)
	}
	if c.equalStart = c.values[0].GetInt64(); c.equalStart == math.MaxInt64 {
		return nil
	}
	c.mask, c.equalEnd = resizeSlice(c.mask, r.batchRowCount), c.equalStart+1
	c.markNumbers(r.listVariables())
	return c.mask
}
