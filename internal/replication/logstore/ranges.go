package logstore

import (
	"cmp"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Range is the log positions in [Start, End).
type Range struct{ Start, End uint64 }

// GetSize returns the number of positions.
func (r Range) GetSize() uint64 { return r.End - r.Start }

func (r Range) containsPosition(position uint64) bool { return r.Start <= position && position < r.End }

// RangeSet is ascending ranges that neither overlap nor touch.
type RangeSet []Range

// UniteRanges returns the union of ranges, which it overwrites.
func UniteRanges(ranges []Range) RangeSet {
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.Start, b.Start) })
	united := ranges[:0]
	for _, next := range ranges {
		if last := len(united) - 1; last >= 0 && next.Start <= united[last].End {
			united[last].End = max(united[last].End, next.End)
		} else {
			united = append(united, next)
		}
	}
	return united
}

// FindGap returns the lowest position at or above position that s lacks.
func (s RangeSet) FindGap(position uint64) uint64 {
	for _, member := range s {
		if member.containsPosition(position) {
			return member.End
		}
	}
	return position
}

// ContainsRange reports whether s has every position of span.
func (s RangeSet) ContainsRange(span Range) bool { return s.FindGap(span.Start) >= span.End }

func encodeRanges(ranges RangeSet) []*pb.LogRange {
	messages := make([]*pb.LogRange, len(ranges))
	for index, span := range ranges {
		messages[index] = &pb.LogRange{StartPosition: span.Start, EndPosition: span.End}
	}
	return messages
}

func decodeRanges(messages []*pb.LogRange) RangeSet {
	ranges := make([]Range, len(messages))
	for index, message := range messages {
		ranges[index] = Range{message.StartPosition, message.EndPosition}
	}
	return UniteRanges(ranges)
}

// ClipRanges returns the part of the set below position.
func (s RangeSet) ClipRanges(position uint64) (clipped RangeSet) {
	for _, span := range s {
		if span.Start < position {
			clipped = append(clipped, Range{span.Start, min(span.End, position)})
		}
	}
	return clipped
}
