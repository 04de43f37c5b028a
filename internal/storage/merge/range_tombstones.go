package merge

import (
	"bytes"
	"math"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// tombstoneSet is the range tombstones of one source and the first cursor older than it.
type tombstoneSet struct {
	tombstones  []row.Range
	firstCursor int
}

// hiddenInterval is the effect of all range tombstones up to the next key at which
// it may change. A boundary is the start or end of a range; an empty one is never reached.
type hiddenInterval struct {
	// Until the merge reaches nextBoundary, the cursors from firstHidden on are hidden by
	// a range tombstone that extends to the boundary hiddenUntil. nextBoundary is at
	// most the end of the request's keys.
	nextBoundary []byte
	firstHidden  int
	hiddenUntil  []byte
}

func (m *merger) isWinnerHidden() bool { return m.winnerIndex >= m.firstHidden }

// orderBoundaries returns the boundaries of keys in the order that the merge meets them.
func (m *merger) orderBoundaries(keys row.Range) (near, far []byte) {
	if m.isReverse() {
		return keys.End, keys.Start
	}
	return keys.Start, keys.End
}

// hasReached reports whether key lies beyond boundary in the merge's direction.
func (m *merger) hasReached(key, boundary []byte) bool {
	return len(boundary) > 0 && bytes.Compare(key, boundary) >= 0 == (m.step > 0)
}

// updateNextBoundary finds the range tombstones at key and the nearest boundary ahead.
func (m *merger) updateNextBoundary(key []byte) {
	_, m.nextBoundary = m.orderBoundaries(m.request.Keys)
	m.firstHidden = math.MaxInt
	for _, candidate := range m.tombstoneSets {
		index, isCovered := SearchRanges(candidate.tombstones, key)
		if m.isReverse() && !isCovered {
			index--
		}
		if index < 0 || index == len(candidate.tombstones) {
			continue
		}
		boundary, far := m.orderBoundaries(candidate.tombstones[index])
		if isCovered {
			boundary = far
		}
		if len(boundary) > 0 && !m.hasReached(boundary, m.nextBoundary) {
			m.nextBoundary = boundary
		}
		if isCovered {
			// Older sources are hidden here, so their tombstones do not matter.
			m.firstHidden, m.hiddenUntil = candidate.firstCursor, far
			return
		}
	}
}
