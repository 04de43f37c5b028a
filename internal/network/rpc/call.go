package rpc

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

const (
	// GoroutineBytes is what a call is charged for a goroutine.
	GoroutineBytes = 8 << 10
	// congestionBytes is the backlog of replies above which a connection is congested.
	congestionBytes = 4 << 20
)

// Handler serves a request on the goroutine that read it, so it must not
// block. It must call exactly one of Reply, ReplyError, Detach and RunAsync.
type Handler func(call *Call)

// AsyncHandler serves a request on its own goroutine and must not retain
// payload. ctx ends with the caller's deadline or connection.
type AsyncHandler func(ctx context.Context, payload []byte) ([]byte, error)

// Call is a request. It and its Payload are valid until the Handler returns.
type Call struct {
	Payload []byte
	// Timeout is the time that the caller had left when it sent the request, or zero.
	Timeout time.Duration

	conn   *serverConn
	id     uint32
	method Method
	gate   ReplyGate // nil unless HoldReply was called
}

// GetIdentity returns the caller.
func (c *Call) GetIdentity() transport.Identity { return c.conn.identity }

// GetMethod returns the method that was called.
func (c *Call) GetMethod() Method { return c.method }

// GetHost returns the caller's address without its port.
func (c *Call) GetHost() string { return getRemoteHost(c.conn.writer.conn) }

func getRemoteHost(conn net.Conn) string {
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	return host
}

// GetConnectionValue returns a variable that the handlers of one connection share.
func (c *Call) GetConnectionValue() *any { return &c.conn.value }

// IsLoopback reports whether the caller has a loopback address.
func (c *Call) IsLoopback() bool {
	address, isTCP := c.conn.writer.conn.RemoteAddr().(*net.TCPAddr)
	return isTCP && address.IP.IsLoopback()
}

// GetConnectionContext returns the context that ends with the caller's
// connection. All calls of one connection return the same value.
func (c *Call) GetConnectionContext() context.Context {
	c.conn.isWatched = true
	return c.conn.ctx
}

// GetReplyBuffer returns an empty slice inside the output buffer. A payload
// that is appended to it and passed to Reply is not copied.
func (c *Call) GetReplyBuffer() []byte {
	c.conn.replies = c.conn.replies.reserveBytes(replyBatchBytes)
	data := c.conn.replies.data
	return data[len(data)+headerBytes : len(data)+headerBytes]
}

// Reply answers the call with payload.
func (c *Call) Reply(payload []byte) {
	if err := checkPayloadSize(len(payload)); err != nil {
		c.ReplyError(err)
		return
	}
	c.appendReply(CodeOK, payload)
}

// ReplyError answers the call with a non-nil error.
func (c *Call) ReplyError(err error) { c.appendReply(encodeError(err)) }

func (c *Call) appendReply(code Code, payload []byte) {
	h := header{callID: c.id, kind: uint8(code), timeoutMilliseconds: c.conn.admissionMilliseconds}
	if c.gate != nil {
		c.conn.holdFrame(c.gate, h, payload)
		return
	}
	replies := c.conn.replies.reserveBytes(headerBytes + len(payload))
	replies.data = appendFrame(replies.data, h, payload)
	c.conn.replies = replies
}

// ReserveGoroutine charges the call, until its answer, for a goroutine and a copy
// of its payload. It reports false if the budget is exhausted.
func (c *Call) ReserveGoroutine() bool {
	c.conn.usedQuantumBytes -= len(c.Payload) - min(len(c.Payload), quantumOverheadBytes+len(c.Payload)/copiedBytesPerQuantumByte)
	memory := &c.conn.memory
	byteCount := max(memory.GetSize(), len(c.Payload)+GoroutineBytes)
	// The call cannot wait, so frames that wait for its size class would starve it.
	return memory.TryResize(byteCount) || memory.TryMoveToReserve(selectReserve(c.method), byteCount)
}

// selectReserve separates reads from calls that hold their memory while the log is stalled.
func selectReserve(method Method) admission.Reserve {
	switch method {
	case MethodGet, MethodMultiGet, MethodExplainGet, MethodPinRow, MethodGetPinned,
		MethodScan, MethodMultiScan, MethodCompactScan, MethodAggregate, MethodSelect, MethodSampleKeys, MethodReadChanges:
		return admission.ReadReserve
	default:
		return admission.CallReserve
	}
}

// Detach defers the answer to the returned Responder.
func (c *Call) Detach() Responder {
	c.conn.getDetachedCounter(c.method).Add(1)
	responder := Responder{conn: c.conn, id: c.id, method: c.method, memory: c.conn.memory.Transfer(), queueMilliseconds: c.conn.admissionMilliseconds}
	// A small write needs no timer, because small reads have their own reserve.
	if responder.memory.GetSize() > admission.MaxSmallBytes && (c.method == MethodMutate || c.method == MethodMutateBatch) {
		responder.writeMemory = responder.memory.TransferToWrite()
	}
	return responder
}

// RunAsync answers the call with the result of handler. Such calls are bounded by
// count, so that long polls take no memory from other requests.
func (c *Call) RunAsync(handler AsyncHandler) {
	c.runAsync(func(ctx context.Context, payload []byte, responder Responder) {
		if reply, err := handler(ctx, payload); err != nil {
			responder.ReplyError(err)
		} else {
			responder.Reply(reply)
		}
	})
}

// respondingHandler is an AsyncHandler that answers by itself, and can reuse its reply's memory afterwards.
type respondingHandler func(ctx context.Context, payload []byte, responder Responder)

func (c *Call) runAsync(handler respondingHandler) {
	server := c.conn.server
	c.startHandler(c.GetConnectionContext(), handler, &server.asyncCallCount, server.budget.MaxConnectionCount)
}

// runPoll is RunAsync that ends the context of the connection's previous poll, because a caller
// cannot cancel one. Polls have their own bound, which leaves room for those that are ending.
func (c *Call) runPoll(handler respondingHandler) {
	if c.conn.cancelPoll != nil {
		c.conn.cancelPoll()
	}
	var ctx context.Context
	ctx, c.conn.cancelPoll = context.WithCancel(c.GetConnectionContext())
	c.startHandler(ctx, handler, &c.conn.server.pollCount, 2*c.conn.server.budget.MaxConnectionCount)
}

func (c *Call) startHandler(ctx context.Context, handler respondingHandler, callCount *atomic.Int64, limit int) {
	server := c.conn.server
	if callCount.Load() >= int64(limit) {
		c.ReplyError(Errorf(CodeOverloaded, "the port has %d calls in progress", limit))
		return
	}
	callCount.Add(1)
	responder, payload := c.Detach(), &buffer{}
	// A small payload, such as that of a long poll, holds no pooled buffer.
	isPooled := len(c.Payload) > 1<<minBufferShift
	if isPooled {
		payload = acquireBuffer(len(c.Payload))
	}
	payload.data = append(payload.data, c.Payload...)
	cancel := func() {}
	if c.Timeout > 0 {
		ctx, cancel = context.WithTimeout(ctx, c.Timeout)
	}
	server.goroutines.Go(func() {
		defer callCount.Add(-1)
		server.budget.ChargeConnection(GoroutineBytes)
		defer server.budget.ChargeConnection(-GoroutineBytes)
		defer cancel()
		if isPooled {
			defer payload.returnToPool()
		}
		handler(ctx, payload.data, responder)
		bytesutil.Invalidate(payload.data)
	})
}

// Responder answers a detached call, exactly once and from any goroutine. It
// never blocks: a peer that lets its reply queue overflow is disconnected.
type Responder struct {
	conn   *serverConn
	id     uint32
	method Method
	memory admission.Reservation // of the request
	// writeMemory replaces memory for a large write.
	writeMemory *admission.WriteReservation
	// queueMilliseconds is the wait for memory, to which WithQueueDelay adds.
	queueMilliseconds uint32
}

// IsCongested reports whether the caller has yet to read megabytes of replies.
func (r Responder) IsCongested() bool { return r.conn.writer.unwrittenBytes.Load() > congestionBytes }

// WaitWhileCongested returns at the latest when ctx ends.
func (r Responder) WaitWhileCongested(ctx context.Context) {
	r.conn.writer.waitForBacklog(&r.conn.writer.unwrittenBytes, congestionBytes, ctx.Done())
}

// NewReplyReservation returns an empty reservation for ReplyReserved, which has a low priority if the caller's host is slow.
func (r Responder) NewReplyReservation() admission.Reservation {
	memory := r.conn.server.budget.Work.NewReservation()
	if r.conn.server.slowHosts.containsPeer(r.conn.writer.conn) {
		memory.LowerPriority()
	}
	return memory
}

// ReplyReserved is Reply with memory for the copy, which it holds until the copy is written.
func (r Responder) ReplyReserved(payload []byte, memory admission.Reservation) {
	if memory.GetSize() == 0 || len(payload) > MaxPayloadBytes {
		memory.Release()
		r.Reply(payload)
		return
	}
	r.finishCall()
	r.conn.writer.enqueueReservedFrame(header{callID: r.id, timeoutMilliseconds: r.queueMilliseconds}, payload, memory)
	r.conn.flushOutsideBatch()
}

// Reply answers the call with a copy of payload.
func (r Responder) Reply(payload []byte) {
	if err := checkPayloadSize(len(payload)); err != nil {
		r.ReplyError(err)
		return
	}
	r.sendReply(CodeOK, payload)
}

// ReplyError answers the call with a non-nil error.
func (r Responder) ReplyError(err error) { r.sendReply(encodeError(err)) }

func (r Responder) finishCall() {
	r.conn.getDetachedCounter(r.method).Add(-1)
	r.memory.Release()
	r.writeMemory.Release()
}

func (r Responder) sendReply(code Code, payload []byte) {
	r.finishCall()
	switch {
	case r.conn.hasEnded.Load():
	case r.conn.writer.enqueueFrame(header{callID: r.id, kind: uint8(code), timeoutMilliseconds: r.queueMilliseconds}, payload):
		r.conn.server.flusher.flushReplies(r.conn)
	default:
		r.conn.cancel()
	}
}

type identityKey struct{}

// GetIdentity returns the caller of the AsyncHandler or Procedure that received ctx.
func GetIdentity(ctx context.Context) transport.Identity {
	identity, _ := ctx.Value(identityKey{}).(transport.Identity)
	return identity
}
