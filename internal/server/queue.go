package server

import (
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

// maxLapsedQueuedCount bounds the requests that wait for a lapsed lease. More
// goroutines would delay the one that reads the grant, until the server is fenced.
const maxLapsedQueuedCount = 256

// maxBatchSlotDuration ends the slot of a batch that waits where it does not release it, as for a region's mutex.
const maxBatchSlotDuration = 20 * time.Millisecond

var errQueueFull = rpc.Errorf(rpc.CodeOverloaded, "queue the request: %w", admission.ErrExhausted)

// requestQueue runs the requests that cannot complete on their connection:
// those that read the disk, wait for a region, or do much work.
type requestQueue struct {
	goroutines  syncutil.WorkerGroup
	queuedCount atomic.Int64
	// waitingCount counts the requests in runBoundedWait, and waitingShortPageCount those that wait in scanShortPage.
	waitingCount, waitingShortPageCount atomic.Int64
	// waitingBegunCount is apart, so that new scans cannot have the pages of earlier ones refused.
	waitingBegunCount atomic.Int64
}

// hasBacklog reports whether many pages wait for the scan limiter.
func (q *requestQueue) hasBacklog() bool {
	const minBacklogCount = 32
	return q.waitingCount.Load()+q.waitingBegunCount.Load() >= minBacklogCount
}

// runBoundedWait refuses to wait behind so many requests that they would fill the queue.
func (s *Server) runBoundedWait(wait func()) error {
	return s.runCountedWait(&s.queue.waitingCount, wait)
}

// runCountedWait is runBoundedWait among the requests that share counter.
func (s *Server) runCountedWait(counter *atomic.Int64, wait func()) error {
	waitingCount := counter.Add(1)
	defer counter.Add(-1)
	if waitingCount > 2*int64(s.config.Budget.MaxWaiterCount) {
		s.countRefusal()
		return errQueueFull
	}
	wait()
	return nil
}

// hasExpired reports whether the deadline of a queued request has passed.
func (c *caller) hasExpired() bool {
	return c.terms.Timeout > 0 && time.Since(c.queueTime) >= c.terms.Timeout
}

// acquireSlot waits for a slot of limiter, unless the request cannot meet its deadline. Clients take turns.
// So do a client's requests that it has held back and its others, and then its connections.
func (s *Server) acquireSlot(limiter *processors.Limiter, from *caller) error {
	start, terms := time.Now(), from.terms.Terms
	if terms.Timeout > 0 {
		terms.Timeout = max(terms.Timeout-start.Sub(from.queueTime), 1)
	}
	err := limiter.AcquireInTime(from.ctx, terms, from.account, from.terms.IsDelayed, from.connection)
	from.limiterDelay += time.Since(start)
	if terms.HasBegun {
		s.saturation.begunRequests.recordWait(time.Since(start))
	} else {
		s.saturation.newRequests.recordWait(time.Since(start))
	}
	if err != nil {
		s.countRefusal()
		return rpc.ErrShed
	}
	return nil
}

// waitForLimiter is acquireSlot with a bound on the waiters.
func (s *Server) waitForLimiter(limiter *processors.Limiter, from *caller) (err error) {
	counter := &s.queue.waitingCount
	if from.terms.HasBegun {
		counter = &s.queue.waitingBegunCount
	}
	if refusal := s.runCountedWait(counter, func() { err = s.acquireSlot(limiter, from) }); refusal != nil {
		from.limiterDelay = memoryTimeout // The client's window must shrink.
		return refusal
	}
	return err
}

// batchSlot is a slot of a limiter for batches, which keeps batches out of the runtime's run queue. Single rows,
// replication and reports would wait there for all of them. A batch releases it before it waits for anything else.
type batchSlot struct {
	limiter *processors.Limiter
	// timer releases the slot, unless it is stopped.
	timer *time.Timer
}

// acquireBatchSlot sets from.batchSlot. The memory of the waiters bounds their number.
func (s *Server) acquireBatchSlot(limiter *processors.Limiter, from *caller) error {
	if !limiter.TryAcquire() {
		if err := s.acquireSlot(limiter, from); err != nil {
			return err
		}
	}
	from.batchSlot = newBatchSlot(limiter)
	return nil
}

// newBatchSlot follows the acquisition of a slot of limiter.
func newBatchSlot(limiter *processors.Limiter) *batchSlot {
	return &batchSlot{limiter, time.AfterFunc(maxBatchSlotDuration, limiter.Release)}
}

// releaseSlot accepts a nil receiver, and repeated calls.
func (b *batchSlot) releaseSlot() {
	if b != nil && b.timer.Stop() {
		b.limiter.Release()
	}
}

// queuedHandler answers through responder, then or later.
type queuedHandler func(from caller, payload []byte, responder rpc.Responder)

// enqueueCall runs handler in its own goroutine, or refuses the call.
func (s *Server) enqueueCall(call *rpc.Call, handler queuedHandler) {
	s.enqueueCallInto(nil, call, handler)
}

// enqueueCallInto is enqueueCall with the payload in buffer's memory, if it fits.
func (s *Server) enqueueCallInto(buffer []byte, call *rpc.Call, handler queuedHandler) {
	if s.queue.queuedCount.Load() >= maxLapsedQueuedCount && s.current.Load().lease.IsRenewalOverdue() {
		s.countRefusal()
		call.ReplyError(errLeaseLapsed)
		return
	}
	if !call.ReserveGoroutine() {
		s.countRefusal()
		call.ReplyError(errQueueFull)
		return
	}
	from := s.newCaller(call)
	from.ctx, from.queueTime, from.terms = call.GetConnectionContext(), time.Now(), call.GetTerms()
	payload, responder := bytesutil.Append(buffer[:0], call.Payload), call.Detach()
	s.queue.queuedCount.Add(1)
	s.queue.goroutines.StartTask(func() {
		defer s.queue.queuedCount.Add(-1)
		handler(from, payload, responder)
	})
}
