package generator

import "time"

// timer paces the dispatcher.
type timer interface {
	sleepUntil(deadline time.Time) error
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

func (runtimeTimer) close() {}
