package processors

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
)

// backloggedLimiterCount counts the process's limiters at which more work waits than runs.
var backloggedLimiterCount atomic.Int64

// Limiter limits one kind of bulk work to half of the processors. The Go scheduler
// polls the network promptly only while a processor has nothing to run.
type Limiter struct {
	mutex                           sync.Mutex
	waiters                         admission.Queue
	runningCount, extraQuarterCount int
	hasBacklog                      bool
}

// NewLimiter returns an idle limiter.
func NewLimiter() *Limiter { return &Limiter{} }

// NewWideLimiter returns an idle limiter for three quarters of the processors.
func NewWideLimiter() *Limiter { return &Limiter{extraQuarterCount: 1} }

// NewNarrowLimiter returns an idle limiter for a quarter of the processors.
func NewNarrowLimiter() *Limiter { return &Limiter{extraQuarterCount: -1} }

// Acquire waits for a slot. keys are those of admission.Queue.AddWaiter.
func (l *Limiter) Acquire(keys ...any) {
	_ = l.AcquireInTime(context.Background(), admission.Terms{}, keys...) // It fails only with a timeout or a context.
}

// AcquireInTime is Acquire that fails with admission.ErrDeadline if the work cannot meet terms, or ctx ends.
func (l *Limiter) AcquireInTime(ctx context.Context, terms admission.Terms, keys ...any) error {
	l.mutex.Lock()
	waiter := l.waiters.AddWaiter(terms, keys...)
	l.admitWaiters()
	l.mutex.Unlock()
	var expiry <-chan time.Time
	if terms.Timeout > 0 {
		expiry = time.After(terms.Timeout)
	}
	select {
	case <-waiter.Decided:
		return waiter.Err
	case <-expiry:
	case <-ctx.Done():
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.waiters.RemoveWaiter(waiter)
	l.admitWaiters()
	return waiter.Err
}

// YieldInTime lets the other runnable goroutines run, and fails as AcquireInTime does. Its callers
// hold no slot while they work, but only as many as there are slots wait in the runtime's run queue.
func (l *Limiter) YieldInTime(ctx context.Context, terms admission.Terms, key any) error {
	if !l.TryAcquire() {
		if err := l.AcquireInTime(ctx, terms, key); err != nil {
			return err
		}
	}
	runtime.Gosched()
	l.Release()
	return nil
}

// TryAcquire takes a slot only if that needs no wait.
func (l *Limiter) TryAcquire() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isAcquired := l.waiters.GetLength() == 0 && l.hasFreeSlot()
	if isAcquired {
		l.runningCount++
	}
	return isAcquired
}

// CountWaiters returns the number of callers that wait for a slot.
func (l *Limiter) CountWaiters() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.waiters.GetLength()
}

// Release frees a slot.
func (l *Limiter) Release() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.runningCount--
	l.admitWaiters()
}

// admitWaiters may admit several, since the number of processors can have grown.
func (l *Limiter) admitWaiters() {
	for l.waiters.GetLength() > 0 && l.hasFreeSlot() && l.waiters.AdmitNext() {
		l.runningCount++
	}
	if hasBacklog := l.waiters.GetLength() > l.runningCount; hasBacklog && !l.hasBacklog {
		l.hasBacklog = true
		backloggedLimiterCount.Add(1)
	} else if !hasBacklog && l.hasBacklog {
		l.hasBacklog = false
		backloggedLimiterCount.Add(-1)
	}
}

func (l *Limiter) hasFreeSlot() bool {
	return l.runningCount < max(1, runtime.GOMAXPROCS(0)*(2+l.extraQuarterCount)/4)
}
