package aggregate

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// Without equalities, beside which the planner ignores bounds, the ranges are exact.
func TestRangesOfAKeyFilterHaveItsKeys(t *testing.T) {
	const meterCount = 12
	keySchema, random := parseSchema(t, "{meter:2}#{time:unix}"), rand.New(rand.NewPCG(1, 2))
	operatorCount := 0
	// generateFilter also returns a mask with a bit for each meter that passes.
	var generateFilter func(depth int) (Predicate, uint)
	generateFilter = func(depth int) (Predicate, uint) {
		if meter := random.IntN(meterCount); depth == 0 {
			index := random.IntN(operatorCount)
			return newComparison(0, []Operator{OperatorLess, OperatorGreaterOrEqual, OperatorEqual}[index], schema.NewBigint(int64(meter))), []uint{1<<meter - 1, ^uint(0) << meter, 1 << meter}[index]
		}
		filter, mask := Predicate{Operator: OperatorOr}, uint(0)
		if random.IntN(2) == 0 {
			filter.Operator, mask = OperatorAnd, ^uint(0)
		}
		for range random.IntN(4) {
			child, childMask := generateFilter(random.IntN(depth))
			if filter.Children = append(filter.Children, child); filter.Operator == OperatorAnd {
				mask &= childMask
			} else {
				mask |= childMask
			}
		}
		return filter, mask
	}
	for iteration := range 4000 {
		operatorCount = 2 + iteration%2
		filter, mask := generateFilter(4)
		plan, err := NewPlan(&Select{Schema: keySchema, KeyFilter: &filter})
		require.NoError(t, err)
		require.NoError(t, plan.validateAdditions(), "%v", filter)
		for meter := range meterCount {
			key := fmt.Appendf(nil, "%02d#1800000000", meter)
			if isSelected := mask>>meter&1 == 1; isSelected || operatorCount == 2 {
				require.Equal(t, isSelected, slices.ContainsFunc(plan.Ranges, func(keys row.Range) bool { return keys.Contains(key) }), "meter %d of %v", meter, filter)
			}
		}
	}
}

func TestLongBoundOfASkipScanGivesAValidResumeKey(t *testing.T) {
	filter := newComparison(3, OperatorLess, schema.NewText(strings.Repeat("z", 2*row.MaxKeyBytes)))
	plan, err := NewPlan(&Select{Schema: parseSchema(t, "{meter}#{quality}"), Filter: &filter, IsReverse: true})
	require.NoError(t, err)
	reducer, key := NewReducer(plan), []byte("7#{")
	require.False(t, reducer.NeedsRow(key))
	resumeKey, isEnd := reducer.GetResumeKey(row.Range{}, key, false)
	require.False(t, isEnd)
	require.NoError(t, row.Range{End: resumeKey}.Validate())
}

// The test is not parallel, because it measures the process.
func TestLongConstantsAreNotMultipliedByAList(t *testing.T) {
	list := newComparison(0, OperatorIn)
	for meter := range int64(30_000) {
		list.Values = append(list.Values, schema.NewBigint(meter))
	}
	compareText := func(operator Operator, byteCount int) Predicate {
		return Predicate{Operator: OperatorAnd, Children: []Predicate{list, newComparison(3, operator, schema.NewText(strings.Repeat("x", byteCount)))}}
	}
	for index, testCase := range []struct {
		key    string
		filter Predicate
	}{
		{"{quality}#{meter:10}", compareText(OperatorEqual, 5000)}, {"{quality}#{meter:10}", compareText(OperatorEqual, 4000)},
		{"{meter:10}#{quality}", compareText(OperatorEqual, 4000)}, {"{meter:10}#{quality}", compareText(OperatorGreater, 5000)},
		{"{meter:10}#{quality}", Predicate{Operator: OperatorOr, Children: slices.Repeat([]Predicate{compareText(OperatorEqual, 400)}, 20)}},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := NewPlan(&Select{Schema: parseSchema(t, testCase.key), Filter: &testCase.filter, KeyFilter: &testCase.filter})
		runtime.ReadMemStats(&after)
		require.NoError(t, err)
		assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(100<<20), "case %d", index)
	}
}
