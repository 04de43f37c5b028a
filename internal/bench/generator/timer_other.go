//go:build !linux

package generator

import "time"

// timer uses the runtime's timers, which kqueue keeps precise.
type timer struct{}

func newTimer() (*timer, error) { return &timer{}, nil }

func (*timer) sleepUntil(deadline time.Time) error {
	time.Sleep(time.Until(deadline))
	return nil
}

func (*timer) close() {}
