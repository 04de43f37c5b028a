package processors

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// backloggedLimiterCount counts the process's limiters at which more work waits than runs.
var backloggedLimiterCount atomic.Int64

// Limiter limits one kind of bulk work to half of the processors. The Go scheduler
// polls the network promptly only while a processor has nothing to run.
type Limiter struct {
	mutex                      sync.Mutex
	waiters                    fairQueue
	runningCount, waitingCount int
	hasBacklog                 bool
}

// NewLimiter returns an idle limiter.
func NewLimiter() *Limiter { return &Limiter{} }

// Acquire waits for a slot. Waiters with different first keys take turns, as do those with
// the same first and different second keys, and so on. All callers pass as many keys.
func (l *Limiter) Acquire(keys ...any) {
	admitted := make(chan struct{})
	l.mutex.Lock()
	l.waiters.pushWaiter(keys, admitted)
	l.waitingCount++
	l.admitWaiters()
	l.mutex.Unlock()
	<-admitted
}

// TryAcquire takes a slot only if that needs no wait.
func (l *Limiter) TryAcquire() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isAcquired := l.waitingCount == 0 && l.hasFreeSlot()
	if isAcquired {
		l.runningCount++
	}
	return isAcquired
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
	for l.waitingCount > 0 && l.hasFreeSlot() {
		l.waitingCount--
		l.runningCount++
		close(l.waiters.popWaiter())
	}
	if hasBacklog := l.waitingCount > l.runningCount; hasBacklog && !l.hasBacklog {
		l.hasBacklog = true
		backloggedLimiterCount.Add(1)
	} else if !hasBacklog && l.hasBacklog {
		l.hasBacklog = false
		backloggedLimiterCount.Add(-1)
	}
}

func (l *Limiter) hasFreeSlot() bool { return l.runningCount < max(1, runtime.GOMAXPROCS(0)/2) }

// fairQueue is a FIFO of waiters, or a round-robin of queues that are not empty.
type fairQueue struct {
	waiters  []chan struct{}
	keys     []any
	children map[any]*fairQueue
}

func (q *fairQueue) pushWaiter(keys []any, waiter chan struct{}) {
	if len(keys) == 0 {
		q.waiters = append(q.waiters, waiter)
		return
	}
	if q.children == nil {
		q.children = map[any]*fairQueue{}
	}
	if q.children[keys[0]] == nil {
		q.children[keys[0]], q.keys = &fairQueue{}, append(q.keys, keys[0])
	}
	q.children[keys[0]].pushWaiter(keys[1:], waiter)
}

func (q *fairQueue) popWaiter() (waiter chan struct{}) {
	if len(q.waiters) > 0 {
		waiter, q.waiters = q.waiters[0], q.waiters[1:]
		return waiter
	}
	key, child := q.keys[0], q.children[q.keys[0]]
	waiter, q.keys = child.popWaiter(), q.keys[1:]
	if len(child.waiters)+len(child.keys) > 0 {
		q.keys = append(q.keys, key)
	} else {
		delete(q.children, key)
	}
	return waiter
}
