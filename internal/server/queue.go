package server

import (
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

// maxLapsedQueuedCount bounds the requests that wait for a lapsed lease. More
// goroutines would delay the one that reads the grant, until the server is fenced.
const maxLapsedQueuedCount = 256

var errQueueFull = rpc.Errorf(rpc.CodeOverloaded, "queue the request: %w", admission.ErrExhausted)

// requestQueue runs the requests that cannot complete on their connection:
// those that read the disk, wait for a region, or do much work.
type requestQueue struct {
	goroutines  syncutil.WorkerGroup
	queuedCount atomic.Int64
	// waitingCount counts the requests in runBoundedWait, and waitingShortPageCount those that wait in scanShortPage.
	waitingCount, waitingShortPageCount atomic.Int64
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
		s.metrics.refusals.Inc()
		return errQueueFull
	}
	wait()
	return nil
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
		s.metrics.refusals.Inc()
		call.ReplyError(errLeaseLapsed)
		return
	}
	if !call.ReserveGoroutine() {
		s.metrics.refusals.Inc()
		call.ReplyError(errQueueFull)
		return
	}
	from := s.newCaller(call)
	from.ctx, from.queueTime = call.GetConnectionContext(), time.Now()
	payload, responder := bytesutil.Append(buffer[:0], call.Payload), call.Detach()
	s.queue.queuedCount.Add(1)
	s.queue.goroutines.StartTask(func() {
		defer s.queue.queuedCount.Add(-1)
		handler(from, payload, responder)
	})
}
