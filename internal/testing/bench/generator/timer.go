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

func newTimer(isVirtualTime bool) (timer, error) {
	if isVirtualTime {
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
