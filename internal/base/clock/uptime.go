package clock

import (
	"sync/atomic"
	"time"
)

// suspendResolution is the shortest suspend that GetUptime counts at once.
const suspendResolution = time.Millisecond

var (
	// uptimeOrigin is a whole second, so that an uptime in virtual time rounds the
	// same way in every run.
	uptimeOrigin = tickOrigin
	suspends     = newSuspendCounter(measureSuspendedTime)
)

// GetUptime returns monotonic time from an arbitrary origin. Unlike that of
// package time, it includes the time for which the machine was suspended.
func GetUptime() time.Duration {
	now := time.Now()
	monotonicTime := now.Sub(uptimeOrigin)
	return monotonicTime + suspends.getSuspendedTime(time.Duration(now.UnixNano()-uptimeOrigin.UnixNano())-monotonicTime)
}

// suspendCounter caches the suspended time, whose measurement is a system call.
// A suspend advances the wall clock but not the monotonic one, so the cache is
// valid while their difference stays the same.
type suspendCounter struct {
	measure func() time.Duration
	cached  atomic.Pointer[suspendMeasurement]
}

type suspendMeasurement struct{ clockDifference, suspendedTime time.Duration }

func newSuspendCounter(measure func() time.Duration) *suspendCounter {
	counter := &suspendCounter{measure: measure}
	counter.cached.Store(&suspendMeasurement{suspendedTime: max(measure(), 0)})
	return counter
}

// getSuspendedTime takes the wall time less the monotonic time since the origin.
func (c *suspendCounter) getSuspendedTime(clockDifference time.Duration) time.Duration {
	for {
		cached := c.cached.Load()
		if (clockDifference - cached.clockDifference).Abs() < suspendResolution {
			return cached.suspendedTime
		}
		next := &suspendMeasurement{clockDifference, cached.suspendedTime}
		if measured := c.measure(); measured-cached.suspendedTime > suspendResolution/2 {
			next.suspendedTime = measured
		}
		if c.cached.CompareAndSwap(cached, next) {
			return next.suspendedTime
		}
	}
}
