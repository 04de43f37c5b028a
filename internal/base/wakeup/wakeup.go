// Package wakeup resumes a goroutine without starting another thread.
//
// A channel, a condition variable or a runtime timer that makes a goroutine
// runnable also wakes an idle thread, which usually finds nothing to do. A goroutine
// that waits for a descriptor instead runs on the thread that polls the network
// next. See journal/asynchronous-journal.md.
package wakeup

import (
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
)

// Mode selects the implementation.
type Mode uint8

const (
	// Runtime uses channels and runtime timers, and so works in simulated time.
	Runtime Mode = iota
	// Poller uses descriptors. It acts as Runtime on other platforms than Linux, and
	// when no descriptor is available.
	Poller
)

// Signal resumes one waiting goroutine. Signals that precede a Wait count as one.
type Signal interface {
	// Send never blocks, and is safe for concurrent use, also after Close.
	Send()
	Wait()
	// Close must not overlap Wait.
	Close()
}

// Timer resumes one waiting goroutine after a delay. It starts stopped.
type Timer interface {
	// Reset replaces the delay, and discards an expiry that Wait has not consumed. It
	// never blocks, and is safe for concurrent use, also after Close.
	Reset(delay time.Duration)
	Wait()
	// Close must not overlap Wait.
	Close()
}

// NewSignal returns a signal that has not been sent.
func (m Mode) NewSignal() Signal {
	if m == Poller {
		if signal, err := openSignal(); err == nil {
			return signal
		}
	}
	return make(channelSignal, 1)
}

// NewTimer returns a stopped timer.
func (m Mode) NewTimer() Timer {
	if m == Poller {
		if timer, err := openTimer(); err == nil {
			return timer
		}
	}
	timer := time.NewTimer(time.Hour)
	timer.Stop()
	return runtimeTimer{timer}
}

type channelSignal chan struct{}

func (s channelSignal) Send() { syncutil.SendSignal(s) }
func (s channelSignal) Wait() { <-s }
func (channelSignal) Close()  {}

type runtimeTimer struct{ timer *time.Timer }

func (t runtimeTimer) Reset(delay time.Duration) { t.timer.Reset(delay) }
func (t runtimeTimer) Wait()                     { <-t.timer.C }
func (t runtimeTimer) Close()                    { t.timer.Stop() }
