package aggregate

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// maxFoundBytes bounds the memory of all ranges that a rangeFinder derives. The remaining alternatives select all keys.
const maxFoundBytes = 16 << 20

type rangeFinder struct {
	schema    *schema.Schema
	byteCount int
}

// findRanges returns sorted and disjoint ranges with every key for which filter can be true.
func (f *rangeFinder) findRanges(filter *Predicate) (ranges []row.Range) {
	if f.byteCount > maxFoundBytes {
		return []row.Range{{}}
	}
	if filter.Operator != OperatorOr {
		p := planner{schema: f.schema}
		p.addConjuncts(filter)
		ranges, _ = p.takeRanges()
		for _, keys := range ranges {
			f.byteCount += int(unsafe.Sizeof(keys)) + len(keys.Start) + len(keys.End)
		}
		for index := range p.conjuncts {
			if p.conjuncts[index].Operator == OperatorOr {
				ranges = intersectRanges(ranges, f.findRanges(&p.conjuncts[index]))
			}
		}
		return ranges
	}
	for index := range filter.Children {
		ranges = append(ranges, f.findRanges(&filter.Children[index])...)
	}
	slices.SortFunc(ranges, func(a, b row.Range) int { return bytes.Compare(a.Start, b.Start) })
	merged := ranges[:min(1, len(ranges))]
	for _, next := range ranges[len(merged):] {
		if last := &merged[len(merged)-1]; !last.EndsAfter(next.Start) {
			merged = append(merged, next)
		} else if endsEarlier(*last, next) {
			last.End = next.End
		}
	}
	return merged
}

func endsEarlier(a, b row.Range) bool { return len(a.End) > 0 && b.EndsAfter(a.End) }

// intersectRanges takes two lists of sorted and disjoint ranges.
func intersectRanges(a, b []row.Range) (common []row.Range) {
	for len(a) > 0 && len(b) > 0 {
		if keys := a[0].Intersect(b[0]); !keys.IsEmpty() {
			common = append(common, keys)
		}
		if endsEarlier(a[0], b[0]) {
			a = a[1:]
		} else {
			b = b[1:]
		}
	}
	return common
}
