package server

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/cluster/protection"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

var errLeaseEndedDuringWrite = rpc.Errorf(rpc.CodeOutcomeUnknown, "the server's lease ended during the write")

// The pools let a write allocate nothing.
var (
	mutateRequestPool = sync.Pool{New: func() any { return new(clientrpc.MutateRequest) }}
	pendingWritePool  sync.Pool
)

// handleMutate hands a mutation to its region on the connection's goroutine. One that
// must wait for the region, the lease or memory starts again from the queue.
func (s *Server) handleMutate(call *rpc.Call) {
	err := s.submitMutation(s.newCaller(call), call.Payload, call.Detach)
	switch {
	case err == nil:
	case errors.Is(err, region.ErrWouldBlock):
		s.enqueueCall(call, s.serveQueuedMutate)
	default:
		call.ReplyError(err)
	}
}

func (s *Server) serveQueuedMutate(from caller, payload []byte, responder rpc.Responder) {
	if err := s.submitMutation(from, payload, func() rpc.Responder { return responder }); err != nil {
		responder.ReplyError(err)
	}
}

// submitMutation checks the rights, the ownership and the lease. Unless it fails, the
// region calls sendReply, for an applied mutation once it is durable on three machines.
func (s *Server) submitMutation(from caller, payload []byte, detachCall func() rpc.Responder) error {
	request := mutateRequestPool.Get().(*clientrpc.MutateRequest)
	memory, err := s.decodeMutation(&from, payload, request)
	defer memory.Release()
	if len(payload) <= admission.MaxSmallBytes && memory.GetSize() == 0 { // A pooled request keeps its payload and operations alive.
		defer mutateRequestPool.Put(request)
	}
	if err != nil {
		return err
	}
	owned, err := s.admitWrite(&from, &request.Target, 0)
	if err != nil {
		from.observeLatency(s.metrics.writeLatency, time.Now(), err)
		return err
	}
	owned.Mutate(request.ID, request.Target.Key, &request.Mutation, newPendingWrite(owned, &from, detachCall()).onDone)
	return nil
}

// decodeMutation reserves memory if the mutation has many operations. The caller releases it.
func (s *Server) decodeMutation(from *caller, payload []byte, request *clientrpc.MutateRequest) (admission.Reservation, error) {
	allowance, memory := admission.NewAllowance(inlineMemoryBytes), s.config.Budget.Work.NewReservation()
	if err := request.DecodeCharged(payload, &allowance); err == nil || !errors.Is(err, admission.ErrExhausted) {
		return memory, err
	}
	if !from.mayBlock() {
		return memory, region.ErrWouldBlock
	}
	err := memory.Run(from.ctx, memoryTimeout, func() error { return request.DecodeCharged(payload, &memory) })
	if errors.Is(err, admission.ErrExhausted) {
		err = rpc.Errorf(rpc.CodeOverloaded, "decode a mutation: %w", err)
	}
	return memory, err
}

func (s *Server) admitWrite(from *caller, target *clientrpc.Target, writerToken uint64) (*ownedRegion, error) {
	from.account.Charge(1)
	if target.TableID == clientrpc.SystemTableID {
		return nil, rpc.Errorf(rpc.CodeInvalid, "table %s is read-only", clientrpc.SystemTableName)
	}
	owned, err := s.admitRequest(from, target, pb.Right_RIGHT_WRITE, func(owned *ownedRegion) bool {
		owned.PrefetchWrite()
		return owned.isServing(from)
	})
	if err != nil {
		return nil, err
	}
	return owned, s.checkWriter(target.TableID, writerToken)
}

func (s *Server) checkWriter(tableID, writerToken uint64) error {
	return protection.CheckWriter(s.catalog.GetSnapshot().GetTable(tableID), writerToken)
}

// newWriterGuard refuses an admitted write whose token is replaced while it waits. A write
// without a token needs none, because an existing table never becomes a follower.
func (s *Server) newWriterGuard(tableID, writerToken uint64) region.Guard {
	if writerToken == 0 {
		return nil
	}
	return func() error { return s.checkWriter(tableID, writerToken) }
}

// pendingWrite is one row mutation from its admission to its reply.
type pendingWrite struct {
	region    *ownedRegion
	responder rpc.Responder
	from      caller
	reply     []byte
	// onDone is sendReply, bound once.
	onDone func(row.Result, error)
}

func newPendingWrite(owned *ownedRegion, from *caller, responder rpc.Responder) *pendingWrite {
	w, isPooled := pendingWritePool.Get().(*pendingWrite)
	if !isPooled {
		w = &pendingWrite{}
		w.onDone = w.sendReply
	}
	w.region, w.responder, w.from = owned, responder, *from
	w.from.workTime = time.Now()
	w.from.queueTime = cmp.Or(from.queueTime, w.from.workTime)
	return w
}

func (w *pendingWrite) sendReply(result row.Result, err error) {
	w.reply = result.Append(w.reply[:0])
	if err := cmp.Or(w.region.checkWriteOutcome(err), checkResultFits(0, w.reply)); err != nil {
		w.responder.ReplyError(err)
	} else {
		w.responder.Reply(w.reply)
	}
	w.from.observeLatency(w.region.owner.server.metrics.writeLatency, w.from.workTime, nil)
	w.region.owner.server.logIfSlow("write", &w.from)
	if cap(w.reply) <= maxRetainedBytes {
		w.region, w.responder, w.from = nil, rpc.Responder{}, caller{}
		pendingWritePool.Put(w)
	}
}

// checkWriteOutcome returns the error to send for a completed write. A lapse since its
// admission does not matter: every replica synced it before a seal, so any later owner has it.
func (o *ownedRegion) checkWriteOutcome(err error) error {
	if o.owner.lease.HasEnded() {
		return errLeaseEndedDuringWrite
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
