// Package syncutil holds the primitives for wake-ups, cancellation, concurrent calls and
// shared maps that packages sync and context lack.
package syncutil

import (
	"context"
	"sync"
)

// Broadcast wakes all goroutines that wait for a change. Unlike a sync.Cond, it
// works in a select statement. The zero value is ready to use.
type Broadcast struct {
	mutex sync.Mutex
	next  chan struct{} // nil while nobody watches
}

// WatchNext returns a channel that the next NotifyAll closes. Call it before
// reading the state, so that no change is missed.
func (b *Broadcast) WatchNext() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next == nil {
		b.next = make(chan struct{})
	}
	return b.next
}

// NotifyAll wakes every watcher.
func (b *Broadcast) NotifyAll() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next != nil {
		close(b.next)
		b.next = nil
	}
}

// WaitUntil evaluates condition now and after each NotifyAll. It returns nil
// when condition holds, or the error of ctx if that ends first.
func (b *Broadcast) WaitUntil(ctx context.Context, condition func() bool) error {
	for {
		changed := b.WatchNext()
		if condition() {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// SendSignal wakes the one receiver of a channel of capacity 1, without
// blocking. Signals that it has not received yet count as one.
func SendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// LinkContexts returns a child of ctx that also ends with other.
func LinkContexts(ctx, other context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(other, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}
