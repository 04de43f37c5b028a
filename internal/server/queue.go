package server

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

const (
	// maxQueuedBytes bounds the requests that have left their connection.
	maxQueuedBytes = 128 << 20
	// queuedRequestOverhead accounts for a goroutine, and bounds their number.
	queuedRequestOverhead = 8 << 10
	// maxLapsedQueuedBytes bounds the requests that wait for a lapsed lease. More
	// goroutines would delay the one that reads the grant, until the server is fenced.
	maxLapsedQueuedBytes = 256 * queuedRequestOverhead
)

var errQueueFull = rpc.Errorf(rpc.CodeOverloaded, "the server's request queue is full (%d bytes)", maxQueuedBytes)

// requestQueue runs the requests that cannot complete on their connection:
// those that read the disk, wait for a region, or do much work.
type requestQueue struct {
	goroutines  sync.WaitGroup
	queuedBytes atomic.Int64
}

// reserveBytes reports false, and reserves nothing, if the queue is full.
func (q *requestQueue) reserveBytes(byteCount int64) bool {
	isReserved := q.queuedBytes.Add(byteCount) <= maxQueuedBytes
	if !isReserved {
		q.releaseBytes(byteCount)
	}
	return isReserved
}

func (q *requestQueue) releaseBytes(byteCount int64) { q.queuedBytes.Add(-byteCount) }

// queuedHandler answers through responder, then or later.
type queuedHandler func(from caller, payload []byte, responder rpc.Responder)

// enqueueCall runs handler in its own goroutine, or refuses the call.
func (s *Server) enqueueCall(call *rpc.Call, handler queuedHandler) {
	if s.queue.queuedBytes.Load() >= maxLapsedQueuedBytes && !s.current.Load().holder.IsValid() {
		s.metrics.refusals.Inc()
		call.ReplyError(errLeaseLapsed)
		return
	}
	cost := int64(len(call.Payload) + queuedRequestOverhead)
	if !s.queue.reserveBytes(cost) {
		s.metrics.refusals.Inc()
		call.ReplyError(errQueueFull)
		return
	}
	from := caller{identity: call.GetIdentity(), ctx: call.GetConnectionContext(), holdDeadline: time.Now().Add(holdTimeout)}
	payload, responder := slices.Clone(call.Payload), call.Detach()
	s.queue.goroutines.Go(func() {
		defer s.queue.releaseBytes(cost)
		handler(from, payload, responder)
	})
}
