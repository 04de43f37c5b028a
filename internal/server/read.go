package server

import (
	"errors"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/base/invariants"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

const (
	// maxInlineRows is the most rows that a read returns on its connection.
	maxInlineRows = 32
	// inlineMemoryBytes is the memory that a write may use on its connection, uncharged.
	inlineMemoryBytes = admission.MaxSmallBytes
)

// reader holds the reusable state of one read, so that a read allocates nothing.
type reader struct {
	server *Server
	from   caller
	get    clientrpc.GetRequest
	scan   clientrpc.ScanRequest
	page   row.PageBuilder
	codec  row.PageCodec
	trace  *region.Trace
	memory admission.Reservation
	// owner is what caller.readOwner points to.
	owner atomic.Pointer[incarnation]
	// reducer is set during an aggregate.
	reducer row.Reducer
	// entries and buffer are scratch space for a batch and a queued reply.
	entries [][]byte
	buffer  []byte
	// largeBuffer is nil, or borrowed from largeBufferPool.
	largeBuffer *[]byte
}

var readerPool = sync.Pool{New: func() any { return new(reader) }}

// readMethod appends the answer to payload to reply.
type readMethod func(r *reader, reply, payload []byte) ([]byte, error)

// callMethod fails the read if method panics. The client would otherwise repeat it on each successor, and
// end every server. A read changes no stored state, and its merge's scratch space returns to no pool.
func (r *reader) callMethod(method readMethod, reply, payload []byte) (extended []byte, err error) {
	defer func() {
		if invariants.Enabled {
			return
		}
		if cause := recover(); cause != nil {
			r.server.logger.Error("a read has panicked", "client", r.from.account.Name, "region", r.from.route.GetRegionId(), "cause", cause, "stack", string(debug.Stack()))
			r.codec, r.trace = row.PageCodec{}, nil
			extended, err = reply, rpc.Errorf(rpc.CodeInvalid, "the read has met a defect of server %s, whose log has the details", r.server.config.Record.Name)
		}
	}()
	return method(r, reply, payload)
}

// serveRead answers from memory, straight into the connection's buffer. A read
// that would block, or needs much memory, starts again from the queue. While
// held replies are at their limit, reads start there, because they then reserve memory.
func (s *Server) serveRead(call *rpc.Call, method readMethod) {
	if !call.CanHoldReply() {
		s.enqueueRead(call, method)
		return
	}
	r := readerPool.Get().(*reader)
	r.server, r.from, r.memory = s, s.newCaller(call), s.config.Budget.Work.NewInlineAllowance()
	r.trackOwner()
	reply, err := r.callMethod(method, call.GetReplyBuffer(), call.Payload)
	s.holdReply(call, r.owner.Load())
	r.memory.ReleaseInlineAllowance()
	readerPool.Put(r)
	switch {
	case err == nil:
		call.Reply(reply)
	case errors.Is(err, region.ErrWouldBlock) || errors.Is(err, admission.ErrExhausted):
		s.enqueueRead(call, method)
	default:
		call.ReplyError(err)
	}
}

func (s *Server) enqueueRead(call *rpc.Call, method readMethod) {
	s.enqueueCall(call, func(from caller, payload []byte, responder rpc.Responder) {
		s.serveQueuedRead(from, payload, responder, method)
	})
}

// pinView returns a view of target's region that was current while this server
// owned the region, at some instant after the request's arrival.
func (r *reader) pinView(target *clientrpc.Target) (view region.View, route *pb.Route, err error) {
	owned, err := r.server.admitRequest(&r.from, target, pb.Right_RIGHT_READ, func(owned *ownedRegion) bool {
		owned.PrefetchRead()
		view, route = owned.AcquireView(), owned.route
		if owned.isServing(&r.from) {
			return true
		}
		view.Release()
		return false
	})
	if err == nil && !r.from.recordOwner(owned.owner) {
		view.Release()
		err = errLeaseLapsed
	}
	view.Memory = &r.memory
	return view, route, err
}

func (r *reader) appendGet(reply, payload []byte) (_ []byte, err error) {
	request := &r.get
	if err := request.Decode(payload); err != nil {
		return reply, err
	}
	if request.Target.TableID == clientrpc.SystemTableID {
		if err := r.server.authorizeTarget(r.from.identity, &request.Target, pb.Right_RIGHT_READ); err != nil {
			return reply, err
		}
		return r.server.catalog.GetSnapshot().AppendSystemGet(reply, request), nil
	}
	start := time.Now()
	defer func() { r.from.observeLatency(r.server.metrics.getLatency, start, err) }()
	view, _, err := r.pinView(&request.Target)
	if err != nil {
		return reply, err
	}
	defer view.Release()
	view.Trace = r.trace
	r.page.Reset(reply)
	if err := view.Get(request.Target.Key, &request.Selection, &r.page, r.from.mayBlock()); err != nil {
		return reply, translateError(err)
	}
	r.from.account.Charge(1)
	return r.page.GetBuffer(), nil
}

// appendExplainedGet reports the route and what each source contributed.
func (r *reader) appendExplainedGet(reply, payload []byte) ([]byte, error) {
	trace := &region.Trace{}
	r.trace = trace
	page, err := r.appendGet(nil, payload)
	r.trace = nil
	if err != nil {
		return reply, err
	}
	explanation := &pb.Explanation{Route: r.server.catalog.GetSnapshot().FindTargetRoute(r.get.Target)}
	for _, source := range trace.Sources {
		explanation.Sources = append(explanation.Sources, &pb.SourceTrace{Name: source.Name, Outcome: source.Outcome})
	}
	reply, err = clientrpc.AppendExplanation(reply, explanation)
	return append(reply, page...), err
}
