package oracle

import (
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
)

// floors holds, for each column, the latest start of a write that covers it and
// was acknowledged before some read began. That read cannot see, in that
// column, a version that was acknowledged before the floor.
type floors []time.Duration

func (f floors) reset() {
	for column := range f {
		f[column] = beforeRun
	}
}

// raiseToVersion accounts for a version, given the start time of the read.
func (f floors) raiseToVersion(v *version, readStartedAt time.Duration) {
	if v.acknowledgedAt >= readStartedAt {
		return
	}
	for column := range f {
		if v.containsColumn(column, len(f)) {
			f[column] = max(f[column], v.startedAt)
		}
	}
}

// isVisible reports whether the read may see v in at least one column.
func (f floors) isVisible(v *version) bool {
	for column, floor := range f {
		if v.acknowledgedAt >= floor && v.containsColumn(column, len(f)) {
			return true
		}
	}
	return false
}

// pruneVersions drops the versions that no read after horizon can see, and
// makes settled appends implicit.
func (m *meter) pruneVersions(horizon time.Duration, columnCount int) {
	var inline [16]time.Duration
	rowFloors := floors(inline[:min(columnCount, len(inline))])
	if columnCount > len(inline) {
		rowFloors = make(floors, columnCount)
	}
	kept := m.versions[:0]
	for start, end := 0, 0; start < len(m.versions); start = end {
		first := m.versions[start]
		rowFloors.reset()
		for end = start; end < len(m.versions) && m.versions[end].reading == first.reading; end++ {
			rowFloors.raiseToVersion(&m.versions[end], horizon)
		}
		// Once a complete first version is settled, nothing older is visible.
		isFinal := first.counter == 0 && int(first.columns.Count) == columnCount && first.acknowledgedAt < horizon
		if isFinal && first.reading == m.implicitCount && first.reading != dataset.Status {
			m.implicitCount++
		}
		if isFinal && end-start == 1 && first.reading < m.implicitCount {
			continue
		}
		for index := start; index < end; index++ {
			// An append stays listed until it has made its reading implicit.
			if v := m.versions[index]; rowFloors.isVisible(&v) || v.counter == 0 && v.reading >= m.implicitCount {
				kept = append(kept, v)
			}
		}
	}
	m.versions = kept
}
