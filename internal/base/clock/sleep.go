package clock

import (
	"context"
	"sync"
	"time"
)

// Sleep waits for duration and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	return WaitForSignal(ctx, nil, duration)
}

// WaitForSignal waits until signal is ready or timeout has passed, and reports
// whether ctx is still active.
func WaitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-signal:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// tickOrigin is the monotonic time from which all ticks count. It is a whole
// second, so that ticks in virtual time are the same in every run.
var tickOrigin = func() time.Time {
	now := time.Now()
	return now.Add(-time.Duration(now.Nanosecond()))
}()

// WaitForTick waits until the process's next multiple of interval, and reports
// whether ctx is still active. Periodic work that uses it shares wake-ups, which
// are most of an idle process's CPU time.
func WaitForTick(ctx context.Context, interval time.Duration) bool {
	return Sleep(ctx, GetTimeUntilTick(interval))
}

// GetTimeUntilTick returns how long WaitForTick would sleep.
func GetTimeUntilTick(interval time.Duration) time.Duration {
	// The phase counts from the Unix epoch, so that no interval's ticks in virtual
	// time depend on when the process started.
	phase := (time.Duration(tickOrigin.UnixNano()) + time.Since(tickOrigin)) % interval
	return interval - phase
}

// StartRepeating runs action after each interval. The result stops it, and waits for it.
func StartRepeating(ctx context.Context, interval time.Duration, action func(context.Context)) (stopRepeating func()) {
	ctx, cancel := context.WithCancel(ctx)
	var repeater sync.WaitGroup
	repeater.Go(func() {
		for Sleep(ctx, interval) {
			action(ctx)
		}
	})
	return func() {
		cancel()
		repeater.Wait()
	}
}
