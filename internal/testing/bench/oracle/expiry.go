package oracle

import (
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
)

// expiryTolerance bounds the difference between the clocks of a generator and the
// store. A cell may be present or absent that long before and after its expiry.
const expiryTolerance = 10 * time.Second

// countExpiredReadings is dataset.CountExpiredReadings at a time of the oracle's clock.
func (o *Oracle) countExpiredReadings(at time.Duration) int {
	if o.dataset.TTLSeconds == 0 {
		return 0
	}
	return o.dataset.CountExpiredReadings(o.origin.Add(at))
}

// hasExpired reports whether the read must not see the preloaded version of row.
func (c *Checker) hasExpired(row dataset.Row) bool { return row.Reading < c.expiredCount }

// mayHaveExpired reports whether the read need not see the preloaded version of row.
func (c *Checker) mayHaveExpired(row dataset.Row) bool {
	o := c.oracle
	return o.dataset.TTLSeconds > 0 && row.Reading < o.countExpiredReadings(o.GetTime()+expiryTolerance)
}

// hasExpiredCell reports whether the row being checked has a cell of its expired version.
func (c *Checker) hasExpiredCell(row dataset.Row) bool {
	if !c.hasExpired(row) {
		return false
	}
	lowest, _, isValid := c.findWriteCounters()
	return isValid && lowest == 0
}
