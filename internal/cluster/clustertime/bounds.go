package clustertime

import (
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
)

// offsetBounds encloses the offset of another clock from the local uptime, in
// microseconds.
type offsetBounds struct{ lower, upper int64 }

// measureOffset takes a time that was read between sendUptime and now.
func measureOffset(microseconds int64, sendUptime time.Duration) offsetBounds {
	return offsetBounds{microseconds - clock.GetUptime().Microseconds(), microseconds - sendUptime.Microseconds()}
}

// combineBounds returns the tightest bounds of which each is supported by
// quorum of the measurements. There must be that many.
func combineBounds(measurements []offsetBounds, quorum int) offsetBounds {
	var lowers, uppers []int64
	for _, measured := range measurements {
		lowers, uppers = append(lowers, measured.lower), append(uppers, measured.upper)
	}
	slices.Sort(lowers)
	slices.Sort(uppers)
	return offsetBounds{lowers[len(lowers)-quorum], uppers[quorum-1]}
}

func (b offsetBounds) clampOffset(offset int64) int64 { return min(max(offset, b.lower), b.upper) }

// selectOffset returns the offset that is nearest to wallOffset, the local wall clock's, if that is within
// wallTolerance. Otherwise it returns the lower bound, which is late by the delay of the reply.
func (b offsetBounds) selectOffset(wallOffset int64) int64 {
	if nearest := b.clampOffset(wallOffset); isWithin(nearest, wallOffset, wallTolerance) {
		return nearest
	}
	return b.lower
}

// narrowTo returns the intersection with earlier, or b if a step or drift has left that empty.
func (b offsetBounds) narrowTo(earlier offsetBounds) offsetBounds {
	if narrowed := (offsetBounds{max(b.lower, earlier.lower), min(b.upper, earlier.upper)}); narrowed.lower <= narrowed.upper {
		return narrowed
	}
	return b
}

// addUptime returns the current time of the clock that has offset.
func addUptime(offset int64) int64 { return offset + clock.GetUptime().Microseconds() }

func getMajority(count int) int { return count/2 + 1 }

// isWithin reports whether two times in microseconds differ by at most tolerance.
func isWithin(left, right int64, tolerance time.Duration) bool {
	return max(left-right, right-left) <= tolerance.Microseconds()
}
