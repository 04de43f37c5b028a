package oracle

import (
	"errors"
	"fmt"
	"math"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
)

// ErrWrongTotal is the violation of a count or a sum.
var ErrWrongTotal = errors.New("total that no state of its rows has")

// Total bounds the count and the sum of one column over some rows. The bounds
// are equal if the generator owns the rows, and no write of them overlaps the read.
type Total struct{ minCount, maxCount, minSum, maxSum uint64 }

// Check takes a sum in the unit of dataset.Values.GetNumber.
func (t Total) Check(count, sum uint64) error {
	if count < t.minCount || count > t.maxCount || sum < t.minSum || sum > t.maxSum {
		return fmt.Errorf("count=%d and sum=%d, expected %d to %d and %d to %d: %w", count, sum, t.minCount, t.maxCount, t.minSum, t.maxSum, ErrWrongTotal)
	}
	return nil
}

// AddReadings adds the first selected column of rowCount readings of one meter to totals, which has
// one element for each reading, or one for all. Call it after the reply.
func (c *Checker) AddReadings(totals []Total, first dataset.Row, rowCount int) {
	o, column, values := c.oracle, int(c.selected.First), c.oracle.dataset.GetValues(first)
	var m *meter
	if o.partition.Contains(first.Meter) {
		m = o.lockMeter(first.Meter)
		defer m.mutex.Unlock()
	}
	for offset := range rowCount {
		row := dataset.Row{Meter: first.Meter, Reading: first.Reading + offset}
		minCounter, maxCounter, mayBeAbsent := uint32(0), uint32(0), row.Reading >= o.foreign.permanentCount || c.mayHaveExpired(row)
		if m != nil {
			minCounter, maxCounter, mayBeAbsent = c.findVisibleCounters(m, row, column)
		} else if o.foreign.reading.isRewritten {
			maxCounter = math.MaxUint32
		}
		values.SetReading(row.Reading)
		total, number := &totals[min(offset, len(totals)-1)], values.GetNumber(column)
		if minCounter <= maxCounter {
			total.maxCount, total.maxSum = total.maxCount+1, total.maxSum+number+uint64(maxCounter)
		}
		if !mayBeAbsent {
			total.minCount, total.minSum = total.minCount+1, total.minSum+number+uint64(minCounter)
		}
	}
}

// findVisibleCounters returns the range of the write counters that the read may see in a cell. It is empty if the cell must be absent.
func (c *Checker) findVisibleCounters(m *meter, row dataset.Row, column int) (minCounter, maxCounter uint32, mayBeAbsent bool) {
	minCounter = math.MaxUint32
	floor := beforeRun
	for start, end := m.findVersions(row.Reading); end > start; end-- {
		v := &m.versions[end-1]
		if !v.containsColumn(column, len(c.cells)) || v.acknowledgedAt < floor {
			continue
		}
		if mayBeAbsent = mayBeAbsent || v.isDelete(); !v.isDelete() {
			minCounter, maxCounter = min(minCounter, v.counter), max(maxCounter, v.counter)
		}
		if v.acknowledgedAt < c.startedAt {
			floor = max(floor, v.startedAt)
		}
	}
	if floor == beforeRun {
		if mayBeAbsent = mayBeAbsent || !m.isImplicit(row.Reading) || c.mayHaveExpired(row); m.isImplicit(row.Reading) && !c.hasExpired(row) {
			minCounter = 0
		}
	}
	return minCounter, maxCounter, mayBeAbsent
}
