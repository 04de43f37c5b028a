package generator

import (
	"runtime"
	"time"
)

// timer paces the dispatcher.
type timer interface {
	sleepUntil(deadline time.Time) error
	// yieldThread returns after the goroutines that wait for the network or for
	// sleepUntil have had a turn. It is safe for concurrent use.
	yieldThread()
	close()
}

func newTimer(config Config) (timer, error) {
	if config.IsBusyWaiting {
		return newBusyTimer(config)
	}
	if config.IsVirtualTime {
		return runtimeTimer{}, nil
	}
	return newPreciseTimer()
}

type runtimeTimer struct{}

func (runtimeTimer) sleepUntil(deadline time.Time) error {
	time.Sleep(time.Until(deadline))
	return nil
}

func (runtimeTimer) yieldThread() { runtime.Gosched() }

func (runtimeTimer) close() {}

const (
	// A gap of minPreemption between two readings of the clock means that another thread ran.
	minPreemption = time.Millisecond
	// A pinned dispatcher that loses maxPreemptedTime within preemptionWindow shares its
	// CPU with another program, and needs the kernel's load balancing.
	maxPreemptedTime = 40 * time.Millisecond
	preemptionWindow = 200 * time.Millisecond
)

// busyTimer never gives up its thread, because waking one takes 50 to 500 µs on a
// virtual machine.
type busyTimer struct {
	runtimeTimer
	unpin         func() // nil without a reserved CPU
	windowEnd     time.Time
	preemptedTime time.Duration
}

// newBusyTimer must run on the goroutine that uses and closes the timer.
func newBusyTimer(config Config) (_ timer, err error) {
	t := &busyTimer{}
	if len(config.ReservedCPUs) > 0 {
		t.unpin, err = PinGoroutine(config.ReservedCPUs[config.Index])
	}
	return t, err
}

func (t *busyTimer) sleepUntil(deadline time.Time) error {
	for previous := time.Now(); ; {
		// The receiver of a loopback send, or a kernel worker that is bound to this CPU,
		// would otherwise wait for the rest of this thread's time slice.
		yieldCPU()
		now := time.Now()
		if gap := now.Sub(previous); gap >= minPreemption {
			t.recordPreemption(now, gap)
		}
		if !now.Before(deadline) {
			return nil
		}
		previous = now
	}
}

func (t *busyTimer) recordPreemption(now time.Time, gap time.Duration) {
	if now.After(t.windowEnd) {
		t.windowEnd, t.preemptedTime = now.Add(preemptionWindow), 0
	}
	t.preemptedTime += min(gap, maxPreemptedTime/4) // One long pause is usually the hypervisor's.
	if t.preemptedTime >= maxPreemptedTime {
		t.close()
	}
}

func (t *busyTimer) close() {
	if t.unpin != nil {
		t.unpin()
		t.unpin = nil
	}
}
