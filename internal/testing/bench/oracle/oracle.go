// Package oracle records the writes of one generator and decides whether a
// reply is one that a correct store could have given.
//
// Invariants:
//   - Only this generator writes the meters of its partition.
//   - A write is recorded before it is sent, and marked as acknowledged after
//     its reply. A failed write is never marked: it may apply at any later time.
//   - A read's start time is taken before it is sent, and no read that is still
//     being checked started before the horizon.
//   - Writes of one row may overlap; the store may order those either way.
package oracle

import (
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

const (
	beforeRun    = time.Duration(math.MinInt64)
	stillPending = time.Duration(math.MaxInt64)
)

// Columns is a run of Count columns from First, which wraps around after the
// last column. In a write, the zero value deletes the row.
type Columns struct {
	First, Count int32
}

// Contains reports whether column is in the run, in a row of columnCount columns.
func (c Columns) Contains(column, columnCount int) bool {
	offset := column - int(c.First)
	if offset < 0 {
		offset += columnCount
	}
	return offset < int(c.Count)
}

// Write identifies one write of RowCount consecutive rows of a meter.
type Write struct {
	First    dataset.Row
	RowCount int
	Columns  Columns
	// Counter is zero for the first version of a row, and otherwise unique
	// within the meter.
	Counter uint32
}

// version is the effect of one write on one row.
type version struct {
	startedAt, acknowledgedAt time.Duration
	reading                   int32
	counter                   uint32
	columns                   Columns
}

func (v *version) isDelete() bool { return v.columns.Count == 0 }

func (v *version) containsColumn(column, columnCount int) bool {
	return v.isDelete() || v.columns.Contains(column, columnCount)
}

// meter is the history of one meter. Before its listed versions, the status
// row and each reading below implicitCount hold their first version with all
// columns, and every other reading is absent.
type meter struct {
	mutex sync.Mutex
	// implicitCount <= acknowledgedCount <= appendedCount.
	implicitCount, acknowledgedCount, appendedCount int32
	lastCounter                                     uint32
	// versions is sorted by reading, then by startedAt.
	versions []version
}

func (m *meter) isImplicit(reading int) bool {
	return reading == dataset.Status || reading < int(m.implicitCount)
}

// findVersions returns the index range of a reading's versions.
func (m *meter) findVersions(reading int) (start, end int) {
	if len(m.versions) == 0 || reading < int(m.versions[0].reading) {
		return 0, 0
	}
	end = sort.Search(len(m.versions), func(index int) bool { return int(m.versions[index].reading) > reading })
	if end == 0 || int(m.versions[end-1].reading) != reading {
		return end, end
	}
	return sort.Search(end, func(index int) bool { return int(m.versions[index].reading) >= reading }), end
}

// Oracle is safe for concurrent use.
type Oracle struct {
	dataset   *dataset.Dataset
	partition dataset.Partition
	foreign   foreignRules
	origin    time.Time
	horizon   atomic.Int64
	meters    []meter
}

// New returns the oracle of a table that holds only status rows.
func New(w *workload.Workload, data *dataset.Dataset, partition dataset.Partition) *Oracle {
	return &Oracle{
		dataset: data, partition: partition, foreign: newForeignRules(w),
		origin: time.Now(), meters: make([]meter, partition.GetCapacity()),
	}
}

// GetTime reads the monotonic clock that orders reads and writes.
func (o *Oracle) GetTime() time.Duration { return time.Since(o.origin) }

// SetHorizon declares that no read which started before horizon remains to be
// checked, so that the versions which only such reads could see can be dropped.
func (o *Oracle) SetHorizon(horizon time.Duration) { o.horizon.Store(int64(horizon)) }

func (o *Oracle) lockMeter(id int) *meter {
	m := &o.meters[o.partition.GetLocalIndex(id)]
	m.mutex.Lock()
	return m
}

// GetReadingCount returns the index of the newest acknowledged reading plus one.
func (o *Oracle) GetReadingCount(meterID int) int {
	m := o.lockMeter(meterID)
	defer m.mutex.Unlock()
	return int(m.acknowledgedCount)
}

// IsDeleted reports whether the latest write of a row deleted it.
func (o *Oracle) IsDeleted(row dataset.Row) bool {
	m := o.lockMeter(row.Meter)
	defer m.mutex.Unlock()
	start, end := m.findVersions(row.Reading)
	return start < end && m.versions[end-1].isDelete()
}

// Preload adds rowCount complete readings to a meter and returns the first.
// The caller writes them all before any read or append begins.
func (o *Oracle) Preload(meterID, rowCount int) (firstReading int) {
	m := o.lockMeter(meterID)
	defer m.mutex.Unlock()
	firstReading = int(m.appendedCount)
	m.appendedCount += int32(rowCount)
	m.implicitCount, m.acknowledgedCount = m.appendedCount, m.appendedCount
	return firstReading
}

// BeginAppend records a write of the meter's next rowCount readings.
func (o *Oracle) BeginAppend(meterID, rowCount int, columns Columns) Write {
	m := o.lockMeter(meterID)
	defer m.mutex.Unlock()
	write := Write{First: dataset.Row{Meter: meterID, Reading: int(m.appendedCount)}, RowCount: rowCount, Columns: columns}
	m.appendedCount += int32(rowCount)
	o.insertVersions(m, write)
	return write
}

// BeginUpdate records an overwrite or delete of up to rowCount rows from first.
// It leaves out readings that have not been appended, so RowCount may be zero.
func (o *Oracle) BeginUpdate(first dataset.Row, rowCount int, columns Columns) Write {
	m := o.lockMeter(first.Meter)
	defer m.mutex.Unlock()
	if first.Reading != dataset.Status {
		rowCount = max(0, min(rowCount, int(m.appendedCount)-first.Reading))
	}
	m.lastCounter++
	write := Write{First: first, RowCount: rowCount, Columns: columns, Counter: m.lastCounter}
	o.insertVersions(m, write)
	return write
}

func (o *Oracle) insertVersions(m *meter, write Write) {
	if len(m.versions)+write.RowCount > cap(m.versions) {
		m.pruneVersions(time.Duration(o.horizon.Load()), o.dataset.Columns)
		// Doubling the remainder keeps the cost of pruning constant per write.
		m.versions = slices.Grow(m.versions, len(m.versions)+write.RowCount)
	}
	now := o.GetTime()
	for reading := write.First.Reading; reading < write.First.Reading+write.RowCount; reading++ {
		_, end := m.findVersions(reading)
		m.versions = slices.Insert(m.versions, end, version{
			startedAt: now, acknowledgedAt: stillPending, reading: int32(reading), counter: write.Counter, columns: write.Columns,
		})
	}
}

// Acknowledge records that the store confirmed a write.
func (o *Oracle) Acknowledge(write Write) {
	m := o.lockMeter(write.First.Meter)
	defer m.mutex.Unlock()
	now := o.GetTime()
	endReading := write.First.Reading + write.RowCount
	for reading := write.First.Reading; reading < endReading; reading++ {
		_, index := m.findVersions(reading)
		for index--; m.versions[index].counter != write.Counter; {
			index--
		}
		m.versions[index].acknowledgedAt = now
	}
	if write.Counter == 0 {
		m.acknowledgedCount = max(m.acknowledgedCount, int32(endReading))
	}
}
