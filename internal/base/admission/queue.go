package admission

import (
	"errors"
	"math"
	"time"
)

const (
	// maxSheddingWait bounds a wait while the queue sheds load, and so the backlog that outlasts the load.
	maxSheddingWait = 500 * time.Millisecond
	// An operation is late once it has less than half of its timeout left, and less than maxWorkTime.
	maxWorkTime = 5 * time.Second
	// overloadMemory is how long a late or refused operation counts as evidence of overload.
	overloadMemory = 5 * time.Second
	// A waiter that has begun is urgent after 1/urgencyDivisor of its timeout, or after maxSheddingWait.
	urgencyDivisor = 256
	// While at most maxExemptingKeyCount first keys have waiters that have begun, those stop only their own new ones.
	maxExemptingKeyCount = 4
	// The queue drains while its arrivals, which decay with rateTimeConstant, are under drainRatio of its admissions.
	rateTimeConstant = 500 * time.Millisecond
	drainRatio       = 0.8
	// A waiter passes a draining backlog up to maxRecentAge, which spans several turns of a client's slow queue.
	maxRecentAge = 3 * time.Second
)

// ErrDeadline is the refusal of a Queue.
var ErrDeadline = errors.New("the work was not started, because the backlog exceeds its timeout")

// Terms is what a Queue knows about an operation. The zero value waits without limit.
type Terms struct {
	// Timeout is the time until the operation's deadline, or zero.
	Timeout time.Duration
	// HasBegun says that a refusal would waste earlier work, such as the first pages of a scan.
	HasBegun bool
}

// Waiter is an operation in a Queue.
type Waiter struct {
	// Decided is closed when the waiter has left the queue. Err is then nil if it was admitted.
	Decided chan struct{}
	Err     error

	terms       Terms
	arrivalTime time.Time
	hasLeft     bool
	onDecided   func(time.Duration, error)
	// byteCount and granted are those of a waiter for memory.
	byteCount int
	granted   chan struct{}
}

// Queue decides which operation starts next, and which cannot meet their deadlines. Clients and
// servers use it alike; see journal/goodput.md. It is not safe for concurrent use.
//
//   - Operations that have begun alternate with new ones. An urgent one stops the new ones, so
//     no more begin than can finish. The load of a few clients stops no other client.
//   - New operations start in arrival order. While a backlog drains, recent ones pass it.
//   - None is refused before its deadline until operations with such a timeout keep starting late.
//     The queue then sheds load: it refuses them after a short wait, and starts the others in time.
type Queue struct {
	begun, fresh roundRobin
	waiterCount  int
	isBegunTurn  bool

	// arrivalCount and admissionCount are of new operations, decayed until decayTime.
	arrivalCount, admissionCount float64
	decayTime                    time.Time
	// Operations have been late or refused from overloadStart to overloadEnd.
	overloadStart, overloadEnd time.Time
	// shedTimeout is zero, or the longest timeout of a late operation since the queue began to shed load.
	shedTimeout time.Duration
}

// GetLength returns the number of waiters.
func (q *Queue) GetLength() int { return q.waiterCount }

// AddWaiter queues an operation. Waiters with different first keys take turns, as do those with
// the same first and different second keys, and so on. All callers pass as many keys.
func (q *Queue) AddWaiter(terms Terms, keys ...any) *Waiter {
	return q.pushWaiter(&Waiter{Decided: make(chan struct{}), terms: terms}, keys)
}

// AddCallback is AddWaiter for a waiter without Decided. The method that decides it calls onDecided, which must not use the queue.
func (q *Queue) AddCallback(terms Terms, onDecided func(waitDuration time.Duration, err error), keys ...any) *Waiter {
	return q.pushWaiter(&Waiter{onDecided: onDecided, terms: terms}, keys)
}

func (q *Queue) pushWaiter(waiter *Waiter, keys []any) *Waiter {
	waiter.arrivalTime = time.Now()
	if q.waiterCount == 0 && q.shedTimeout == 0 { // The late operations of two stalls are no lasting overload.
		q.overloadEnd = time.Time{}
	}
	q.waiterCount++
	if waiter.terms.HasBegun {
		q.begun.pushWaiter(keys, waiter)
	} else {
		q.decayCounts(waiter.arrivalTime)
		q.arrivalCount++
		q.fresh.pushWaiter(keys, waiter)
	}
	return waiter
}

// RemoveWaiter refuses waiter, unless it has left the queue.
func (q *Queue) RemoveWaiter(waiter *Waiter) {
	if !waiter.hasLeft {
		q.decideWaiter(waiter, ErrDeadline)
		q.begun.findOldest()
		q.fresh.findOldest()
	}
}

// AdmitNext admits one waiter, and may refuse others. It reports false if none was left to admit.
func (q *Queue) AdmitNext() bool { return q.admitWaiter() != nil }

func (q *Queue) admitWaiter() *Waiter {
	if q.waiterCount == 0 {
		return nil
	}
	now := time.Now()
	q.decayCounts(now)
	var waiter *Waiter
	begun, fresh := q.findCandidate(&q.begun, now), q.findCandidate(&q.fresh, now)
	isStopped := begun != nil && fresh != nil && !q.isBegunTurn && begun.isUrgent(now) && !q.isStarved(fresh, now)
	if isStopped && len(q.begun.keys) <= maxExemptingKeyCount {
		for range q.begun.keys {
			q.fresh.skipKeyOf(&q.begun)
			fresh = q.findCandidate(&q.fresh, now)
		}
		isStopped = len(q.fresh.keys) == 0 || q.begun.children[q.fresh.keys[0]] != nil
	}
	switch {
	case begun != nil && (fresh == nil || q.isBegunTurn || isStopped):
		waiter = q.begun.popWaiter(time.Time{})
	case fresh == nil:
		return nil
	case q.isDraining():
		waiter = q.fresh.popWaiter(now.Add(-maxRecentAge))
	default:
		waiter = q.fresh.popWaiter(time.Time{})
	}
	if q.isBegunTurn = !waiter.terms.HasBegun; q.isBegunTurn {
		q.admissionCount++
	}
	q.decideWaiter(waiter, nil)
	return waiter
}

// findCandidate refuses waiters until it has the next one that may start, or nil. A refusal takes no turn.
func (q *Queue) findCandidate(waiters *roundRobin, now time.Time) *Waiter {
	waiter := waiters.findOldest()
	for ; waiter != nil && q.shouldRefuse(waiter, now); waiter = waiters.findOldest() {
		q.decideWaiter(waiter, ErrDeadline)
	}
	return waiter
}

func (q *Queue) decideWaiter(waiter *Waiter, err error) {
	q.waiterCount--
	waiter.hasLeft, waiter.Err = true, err
	if onDecided := waiter.onDecided; onDecided != nil {
		waiter.onDecided = nil
		onDecided(time.Since(waiter.arrivalTime), err)
	} else {
		close(waiter.Decided)
	}
}

func (q *Queue) decayCounts(now time.Time) {
	factor := math.Exp(-now.Sub(q.decayTime).Seconds() / rateTimeConstant.Seconds())
	q.arrivalCount, q.admissionCount, q.decayTime = q.arrivalCount*factor, q.admissionCount*factor, now
}

func (q *Queue) isDraining() bool { return q.arrivalCount < drainRatio*q.admissionCount }

func (w *Waiter) isUrgent(now time.Time) bool {
	return now.Sub(w.arrivalTime) > min(w.terms.Timeout/urgencyDivisor, maxSheddingWait)
}

// isStarved gives a few new operations a turn beside so many endless scans that one is always urgent.
func (q *Queue) isStarved(waiter *Waiter, now time.Time) bool {
	return now.Sub(waiter.arrivalTime) > maxWorkTime && q.admissionCount < 1
}

func (q *Queue) shouldRefuse(waiter *Waiter, now time.Time) bool {
	timeout, waitDuration := waiter.terms.Timeout, now.Sub(waiter.arrivalTime)
	if timeout == 0 || waiter.terms.HasBegun {
		return timeout > 0 && waitDuration >= timeout
	}
	if now.Sub(q.overloadEnd) > overloadMemory {
		q.overloadStart, q.shedTimeout = now, 0
	}
	maxWait := min(timeout/4, maxSheddingWait)
	if isLate := timeout-waitDuration < min(timeout/2, maxWorkTime); isLate && !q.isDraining() {
		// After a stall, the queue drains before maxWait has passed.
		if q.overloadEnd = now; now.Sub(q.overloadStart) >= maxWait {
			q.shedTimeout = max(q.shedTimeout, timeout)
		}
	}
	if timeout <= 2*q.shedTimeout && waitDuration > maxWait {
		q.overloadEnd = now
		return true
	}
	return waitDuration >= timeout
}
