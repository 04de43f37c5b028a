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

// busyTimer never gives up its thread, because waking one takes 50 to 500 µs on a
// virtual machine.
type busyTimer struct {
	runtimeTimer
	unpin func()
}

// newBusyTimer must run on the goroutine that uses and closes the timer.
func newBusyTimer(config Config) (timer, error) {
	if len(config.DispatcherCPUs) == 0 {
		return busyTimer{unpin: func() {}}, nil
	}
	unpin, err := pinGoroutine(config.DispatcherCPUs[config.Index])
	return busyTimer{unpin: unpin}, err
}

func (t busyTimer) close() { t.unpin() }

func (busyTimer) sleepUntil(deadline time.Time) error {
	for {
		// Linux often queues the receiver of a loopback send on the sender's CPU,
		// where it would wait for the rest of this thread's time slice.
		yieldCPU()
		if time.Until(deadline) <= 0 {
			return nil
		}
	}
}
