package regiontest

import (
	"sync/atomic"
	"time"
)

// ManualClock is a clock that moves only when told to.
type ManualClock struct{ microseconds atomic.Int64 }

// NewManualClock returns a clock that stands at microseconds.
func NewManualClock(microseconds int64) *ManualClock {
	clock := &ManualClock{}
	clock.SetMicroseconds(microseconds)
	return clock
}

// GetMicroseconds implements clock.Clock.
func (m *ManualClock) GetMicroseconds() int64 { return m.microseconds.Load() }

// SetMicroseconds steps the clock to microseconds.
func (m *ManualClock) SetMicroseconds(microseconds int64) { m.microseconds.Store(microseconds) }

// AddDuration steps the clock by duration, which may be negative.
func (m *ManualClock) AddDuration(duration time.Duration) {
	m.microseconds.Add(duration.Microseconds())
}
