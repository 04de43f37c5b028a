package memtable

import (
	"unsafe"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

const rangeTombstoneBytes = int(unsafe.Sizeof(row.Range{}) + unsafe.Sizeof(int64(0)))

// rangeTombstones is the immutable state after one range deletion: sorted,
// disjoint ranges, each with the timestamp of its latest deletion. The nil
// pointer is the state before any.
type rangeTombstones struct {
	timestamp  int64
	ranges     []row.Range
	timestamps []int64
	previous   *rangeTombstones
}

// addRange returns the state after the deletion of keys at timestamp.
func (t *rangeTombstones) addRange(keys row.Range, timestamp int64) *rangeTombstones {
	capacity := len(t.getRanges()) + 2
	next := &rangeTombstones{
		timestamp: timestamp, previous: t,
		ranges: make([]row.Range, 0, capacity), timestamps: make([]int64, 0, capacity),
	}
	appendPartsIn := func(bounds row.Range) {
		for index, existing := range t.getRanges() {
			if part := existing.Intersect(bounds); !part.IsEmpty() {
				next.ranges, next.timestamps = append(next.ranges, part), append(next.timestamps, t.timestamps[index])
			}
		}
	}
	if len(keys.Start) > 0 {
		appendPartsIn(row.Range{End: keys.Start})
	}
	next.ranges, next.timestamps = append(next.ranges, keys), append(next.timestamps, timestamp)
	if len(keys.End) > 0 {
		appendPartsIn(row.Range{Start: keys.End})
	}
	return next
}

// findVisible returns the state at readPoint.
func (t *rangeTombstones) findVisible(readPoint int64) *rangeTombstones {
	for t != nil && t.timestamp > readPoint {
		t = t.previous
	}
	return t
}

func (t *rangeTombstones) getRanges() []row.Range {
	if t == nil {
		return nil
	}
	return t.ranges
}

// isHidden reports whether key was deleted after timestamp.
func (t *rangeTombstones) isHidden(key []byte, timestamp int64) bool {
	if t == nil {
		return false
	}
	index, isCovered := merge.SearchRanges(t.ranges, key)
	return isCovered && t.timestamps[index] > timestamp
}
