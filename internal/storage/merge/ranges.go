package merge

import (
	"bytes"
	"slices"
	"sort"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// UniteRanges returns the union of lists as a new list of sorted, disjoint and
// not empty ranges. The keys are not copied.
func UniteRanges(lists ...[]row.Range) []row.Range {
	ranges := slices.DeleteFunc(slices.Concat(lists...), row.Range.IsEmpty)
	slices.SortFunc(ranges, func(a, b row.Range) int { return bytes.Compare(a.Start, b.Start) })
	united := ranges[:0]
	for _, next := range ranges {
		last := len(united) - 1
		switch {
		case last < 0 || !united[last].EndsAfter(next.Start) && !bytes.Equal(united[last].End, next.Start):
			united = append(united, next)
		case len(united[last].End) > 0 && next.EndsAfter(united[last].End):
			united[last].End = next.End
		}
	}
	return united
}

// SearchRanges returns the index of the first of the sorted, disjoint ranges that ends
// after key, and whether that range contains key.
func SearchRanges(ranges []row.Range, key []byte) (index int, isCovered bool) {
	index = sort.Search(len(ranges), func(index int) bool { return ranges[index].EndsAfter(key) })
	return index, index < len(ranges) && bytes.Compare(ranges[index].Start, key) <= 0
}
