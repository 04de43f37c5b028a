package clock

import (
	"context"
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
