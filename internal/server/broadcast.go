package server

import (
	"context"
	"sync"
	"time"
)

// retryInterval is the pause before a failed background step is repeated.
const retryInterval = 100 * time.Millisecond

// broadcast wakes all goroutines that wait for a change. A waiter calls
// watchNext before it reads the state, so that it misses no change.
type broadcast struct {
	mutex sync.Mutex
	next  chan struct{}
}

func (b *broadcast) watchNext() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next == nil {
		b.next = make(chan struct{})
	}
	return b.next
}

func (b *broadcast) notifyAll() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next != nil {
		close(b.next)
		b.next = nil
	}
}

// waitUntil reports whether condition held before ctx ended.
func (b *broadcast) waitUntil(ctx context.Context, condition func() bool) bool {
	for {
		changed := b.watchNext()
		if condition() {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}
