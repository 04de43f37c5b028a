package server

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

var errLeaseLapsedDuringWrite = rpc.Errorf(rpc.CodeOutcomeUnknown, "the server's lease lapsed during the write")

// write is one row mutation from its admission to its reply. It is pooled, so
// that a write allocates nothing.
type write struct {
	request   clientrpc.MutateRequest
	region    *ownedRegion
	responder rpc.Responder
	start     time.Time
	reply     []byte
	// onDone is sendReply, bound once.
	onDone func(row.Result, error)
	// referenceCount counts the submitter and the pending callback.
	referenceCount atomic.Int32
}

var writePool = sync.Pool{New: func() any { return new(write) }}

// handleMutate hands a mutation to its region. The log's callback sends the
// reply once the record is durable on three machines.
func (s *Server) handleMutate(call *rpc.Call) {
	w := writePool.Get().(*write)
	from := caller{identity: call.GetIdentity()}
	owned, err := s.admitMutation(&from, &w.request, call.Payload)
	if err == nil {
		w.submitToRegion(owned, call.Detach())
		return
	}
	writePool.Put(w)
	if errors.Is(err, region.ErrWouldBlock) {
		s.enqueueCall(call, s.serveQueuedMutate)
		return
	}
	call.ReplyError(err)
}

func (s *Server) serveQueuedMutate(from caller, payload []byte, responder rpc.Responder) {
	w := new(write)
	owned, err := s.admitMutation(&from, &w.request, payload)
	if err != nil {
		responder.ReplyError(err)
		return
	}
	w.submitToRegion(owned, responder)
}

func (s *Server) admitMutation(from *caller, request *clientrpc.MutateRequest, payload []byte) (*ownedRegion, error) {
	if err := request.Decode(payload); err != nil {
		return nil, err
	}
	return s.admitWrite(from, &request.Target)
}

func (s *Server) admitWrite(from *caller, target *clientrpc.Target) (*ownedRegion, error) {
	if target.TableID == clientrpc.SystemTableID {
		return nil, rpc.Errorf(rpc.CodeInvalid, "table %s is read-only", clientrpc.SystemTableName)
	}
	return s.admitRequest(from, target, pb.Right_RIGHT_WRITE, (*ownedRegion).isServing)
}

func (w *write) submitToRegion(owned *ownedRegion, responder rpc.Responder) {
	if w.onDone == nil {
		w.onDone = w.sendReply
	}
	w.region, w.responder, w.start = owned, responder, time.Now()
	w.referenceCount.Store(2)
	owned.Mutate(w.request.ID, w.request.Target.Key, &w.request.Mutation, w.onDone)
	w.releaseReference()
}

func (w *write) sendReply(result row.Result, err error) {
	w.reply = result.Append(w.reply[:0])
	if err := cmp.Or(w.region.checkWriteOutcome(err), checkResultFits(0, w.reply)); err != nil {
		w.responder.ReplyError(err)
	} else {
		w.responder.Reply(w.reply)
		w.region.owner.server.metrics.writeLatency.Observe(time.Since(w.start).Seconds())
	}
	w.releaseReference()
}

func (w *write) releaseReference() {
	if w.referenceCount.Add(-1) == 0 && cap(w.reply) <= maxRetainedBytes {
		w.region, w.responder = nil, rpc.Responder{}
		writePool.Put(w)
	}
}

// checkWriteOutcome returns the error to send for a completed write. An outcome
// can depend on the region's state, so it counts only under a valid lease.
func (o *ownedRegion) checkWriteOutcome(err error) error {
	if !o.owner.holder.IsValid() {
		return errLeaseLapsedDuringWrite
	}
	return translateError(err)
}

// checkResultFits keeps the reply to an applied write below the frame limit.
// The client sends the request id again and gets the remembered result.
func checkResultFits(replyLength int, result []byte) error {
	if replyLength+len(result) > row.MaxRowBytes {
		return rpc.Errorf(rpc.CodeOutcomeUnknown, "the result has %d bytes and does not fit the reply", len(result))
	}
	return nil
}

func (s *Server) handleDeleteRange(call *rpc.Call) { s.enqueueCall(call, s.serveDeleteRange) }

func (s *Server) serveDeleteRange(from caller, payload []byte, responder rpc.Responder) {
	var request clientrpc.DeleteRangeRequest
	if err := request.Decode(payload); err != nil {
		responder.ReplyError(err)
		return
	}
	owned, err := s.admitWrite(&from, &request.Target)
	if err != nil {
		responder.ReplyError(err)
		return
	}
	owned.DeleteRange(request.ID, request.Range, func(endKey []byte, err error) {
		if err := owned.checkWriteOutcome(err); err != nil {
			responder.ReplyError(err)
			return
		}
		responder.Reply(endKey)
	})
}
