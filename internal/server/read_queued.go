package server

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

const (
	// memoryTimeout is how long a read waits for memory before the client is told to
	// retry. It also bounds the wait of a request that its caller has abandoned.
	memoryTimeout = 2 * time.Second
	// maxRetainedBytes is the largest buffer that a pooled reader or write keeps. Every
	// waiting request has one, uncharged.
	maxRetainedBytes = 8 << 10
	// maxLargeBufferBytes is the largest buffer in largeBufferPool.
	maxLargeBufferBytes = 8 << 20
)

var errCongested error = rpc.Errorf(rpc.CodeOverloaded, "the connection has had unread replies for %v", memoryTimeout)

var largeBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// serveQueuedRead repeats method until it has the memory that it needs, and leaves
// the reply's part of that memory with the connection.
func (s *Server) serveQueuedRead(from caller, payload []byte, responder rpc.Responder, method readMethod) {
	r := readerPool.Get().(*reader)
	defer readerPool.Put(r)
	r.server, r.from, r.memory = s, from, responder.NewReplyReservation()
	err := r.memory.Run(from.ctx, memoryTimeout, func() error {
		if err := r.waitForCaller(responder); err != nil {
			return err
		}
		reply, err := r.callConfirmedMethod(method, r.buffer[:0], payload)
		if err == nil {
			responder.WithQueueDelay(r.from.limiterDelay).ReplyReserved(reply, r.memory.Transfer())
		}
		r.recycleBuffer(reply)
		return err
	})
	r.memory.Release()
	responder = responder.WithQueueDelay(r.from.limiterDelay)
	defer s.logIfSlow("read", &r.from)
	if errors.Is(err, admission.ErrExhausted) {
		responder.ReplyError(rpc.Errorf(rpc.CodeOverloaded, "%w", err))
	} else if err != nil {
		responder.ReplyError(err)
	}
}

// waitForCaller keeps a caller that reads slowly from filling the budget with replies.
func (r *reader) waitForCaller(responder rpc.Responder) error {
	if responder.IsCongested() {
		r.memory.Release()
		ctx, cancel := context.WithTimeout(r.from.ctx, memoryTimeout)
		defer cancel()
		if err := r.server.runBoundedWait(func() { responder.WaitWhileCongested(ctx) }); err != nil || ctx.Err() != nil {
			return cmp.Or(err, errCongested)
		}
	}
	if r.from.hasExpired() {
		return rpc.ErrShed
	}
	return r.from.ctx.Err()
}

// borrowLargeBuffer returns an empty buffer for the reply of a queued read that has
// finished waiting.
func (r *reader) borrowLargeBuffer() []byte {
	r.largeBuffer = largeBufferPool.Get().(*[]byte)
	return (*r.largeBuffer)[:0]
}

// recycleBuffer ends an attempt, so that r references no large buffer.
func (r *reader) recycleBuffer(reply []byte) {
	if r.largeBuffer != nil && cap(reply) <= maxLargeBufferBytes {
		*r.largeBuffer = reply
		largeBufferPool.Put(r.largeBuffer)
	} else if cap(reply) <= maxRetainedBytes {
		r.buffer = reply
	}
	r.largeBuffer = nil
	r.page.Reset(nil)
}
