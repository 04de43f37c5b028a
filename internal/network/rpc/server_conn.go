package rpc

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/base/prefetch"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

const (
	// connectionBytes is what a connection is charged for its state, and for a goroutine outside the event loop.
	connectionBytes = GoroutineBytes + 4<<10
	// maxDetachedCalls bounds the unanswered writes of one connection, and separately its other calls.
	maxDetachedCalls = 1 << 14
	// replyBatchBytes is the size at which pipelined replies are written.
	replyBatchBytes = 32 << 10
	// pauseBacklogBytes is the backlog of replies without a reservation at which a
	// connection's requests wait.
	pauseBacklogBytes = 64 << 10
	// admissionTimeout is how long a frame waits for memory. The sender's kernel ends a
	// connection that accepts nothing for three seconds.
	admissionTimeout = time.Second
	// A connection is closed once its transfer of a frame is stallTimeout behind the rate of minProgressBytes in that time.
	stallTimeout     = 5 * time.Second
	minProgressBytes = 128 << 10
	// A connection is slow once it has had unwritten replies for slowBacklogDuration.
	slowBacklogDuration = time.Second
	// If other requests wait for a reply's memory, contendedBacklogDuration replaces that. For
	// slowConnectionDuration after a connection was slow, zero does.
	contendedBacklogDuration, slowConnectionDuration = 100 * time.Millisecond, time.Minute
)

// extendStallTimeout returns the time that a transfer has left after byteCount further bytes.
// Those count at once, because a slow peer opens its window in steps of seconds.
func extendStallTimeout(remainingTime time.Duration, byteCount int) time.Duration {
	return min(remainingTime+time.Duration(byteCount)*stallTimeout/minProgressBytes, stallTimeout)
}

// serverConn is the server's side of a connection.
type serverConn struct {
	server   *Server
	identity transport.Identity
	ctx      context.Context
	cancel   context.CancelFunc
	writer   frameWriter
	// Writes are apart, because they stay unanswered while the log is stalled, and reads must go on.
	detachedCount, detachedWriteCount atomic.Int32
	// hasEnded follows ctx, whose Err costs two cache misses for each request.
	hasEnded atomic.Bool
	// isInBatch promises that the reader will soon flush the writer's queue.
	isInBatch atomic.Bool
	// isFlushQueued is set while the connection is in the server's replyFlusher.
	isFlushQueued atomic.Bool
	// creditBytes is the size of the held replies that do not count towards pauseBacklogBytes, until they are written.
	creditBytes atomic.Int64

	// Only the reader uses these fields.
	reader    frameReader
	call      Call
	value     any                   // of the handlers
	memory    admission.Reservation // of the current frame
	replies   *buffer               // inline replies of the current batch
	held      *heldReplies          // nil, or those that wait for a gate
	isWatched bool                  // an unanswered call may have received ctx
	// usedQuantumBytes is the weight of the frames since the connection began its quantum.
	usedQuantumBytes int
	// admissionMilliseconds is how long the current frame has waited for memory.
	admissionMilliseconds uint32
	creditMeter           creditMeter
	// cancelPoll is nil, or ends the context of the latest poll.
	cancelPoll context.CancelFunc
	// expectedNode is nil unless the caller's expectation has failed, or may still fail.
	expectedNode *ExpectedNode
}

// serveConnection may return before the connection ends. It is counted in connectionCount and goroutines until then.
func (s *Server) serveConnection(conn net.Conn) {
	s.budget.ChargeConnection(connectionBytes)
	ctx, cancel := context.WithCancel(s.ctx)
	c := &serverConn{server: s, cancel: cancel, writer: frameWriter{hasStallTimeout: true, spillSpace: s.spillSpace, slowHosts: &s.slowHosts}, memory: s.budget.Requests.NewReservation()}
	closeConnection := func() {
		c.hasEnded.Store(true)
		_ = conn.Close()
	}
	stopClosing := context.AfterFunc(ctx, closeConnection)
	onEnd := func(err error) {
		if c.reader.upload != nil {
			c.reader.upload.spill.releaseFile()
		}
		s.logger.Debug("connection ended", "peer", conn.RemoteAddr(), "error", err)
		stopClosing()
		closeConnection()
		c.writer.dropQueue()
		c.memory.Release()
		cancel()
		s.budget.ChargeConnection(-connectionBytes)
		s.connectionCount.Add(-1)
		s.goroutines.Done()
	}

	identity, err := identifyPeer(conn, s.versionSource)
	if err != nil {
		onEnd(err)
		return
	}
	c.identity = identity
	c.ctx = context.WithValue(ctx, identityKey{}, c.identity)
	c.call.conn = c
	c.writer.attachConnection(conn, func(error) { cancel() })
	c.readRequests(conn, onEnd)
}

func (c *serverConn) readRequests(conn net.Conn, onEnd func(error)) {
	c.reader = frameReader{handler: c, setDeadline: conn.SetReadDeadline}
	if c.server.scheduler != nil {
		c.reader.fair = c
	}
	if space := c.server.spillSpace; space != nil {
		c.reader.upload = &slowUpload{conn: c, spill: spillQueue{space: space}}
	}
	if prefetcher, ok := conn.(transport.Prefetcher); ok {
		prefetcher.AppendHotSpans([]prefetch.Span{prefetch.GetObjectSpan(c)})
	}
	c.reader.readFrames(conn, onEnd)
}

func (c *serverConn) handleFrame(h header, payload []byte) error {
	if c.replies.getLength()+c.held.getLength() >= replyBatchBytes {
		c.finishBatch()
	}
	if c.writer.unreservedBytes.Load() > pauseBacklogBytes {
		c.finishBatch()
		c.reader.leaveLoop()
		c.writer.waitForBacklog(&c.writer.unreservedBytes, pauseBacklogBytes, c.ctx.Done())
		if err := c.ctx.Err(); err != nil {
			return err
		}
	}
	if c.hasEnded.Load() {
		return net.ErrClosed
	}
	c.isInBatch.Store(true)
	c.usedQuantumBytes += headerBytes + len(payload)
	call := &c.call
	call.id, call.method, call.Payload = h.callID, Method(h.kind), payload
	call.Timeout = time.Duration(h.timeoutMilliseconds) * time.Millisecond
	isStarting := c.server.isStarting.Load() // before the handler, which is stored first
	switch handler, err := c.server.handlers[h.kind].Load(), c.checkExpectedNode(); {
	case err != nil:
		call.ReplyError(err)
	case handler == nil && isStarting:
		call.ReplyError(Errorf(CodeUnavailable, "method %d is not served yet: %s", h.kind, startingCause))
	case handler == nil:
		call.ReplyError(Errorf(CodeInvalid, "method %d is not served on this port", h.kind))
	case c.getDetachedCounter(call.method).Load() >= maxDetachedCalls:
		call.ReplyError(Errorf(CodeOverloaded, "connection has %d unanswered calls", maxDetachedCalls))
	default:
		if c.server.authorize != nil {
			err = c.server.authorize(call)
		}
		if err != nil {
			call.ReplyError(err)
		} else {
			(*handler)(call)
		}
	}
	call.Payload, call.gate, c.admissionMilliseconds = nil, nil, 0
	c.memory.Release()
	return nil
}

func (c *serverConn) getDetachedCounter(method Method) *atomic.Int32 {
	if method == MethodMutate || method == MethodMutateBatch || method == MethodDeleteRange {
		return &c.detachedWriteCount
	}
	return &c.detachedCount
}

func (c *serverConn) admitFrame(h header) bool {
	isAdmitted := c.admitFrameWithin(h, admissionTimeout)
	if upload := c.reader.upload; upload != nil {
		upload.spillTime = time.Now().Add(slowBacklogDuration)
	}
	return isAdmitted
}

func (c *serverConn) admitFrameWithin(h header, timeout time.Duration) bool {
	start := time.Now()
	err := c.reserveFrame(Method(h.kind), int(h.payloadBytes), timeout)
	c.admissionMilliseconds = uint32(time.Since(start).Milliseconds())
	if err != nil {
		c.call.id, c.admissionMilliseconds = h.callID, uint32(admissionTimeout.Milliseconds())
		c.call.ReplyError(err)
		c.admissionMilliseconds = 0
		c.finishBatch()
	}
	return err == nil
}

func (c *serverConn) reserveFrame(method Method, payloadBytes int, timeout time.Duration) error {
	if check := c.server.checkIdentity; check != nil {
		if err := check(c.identity); err != nil {
			return err
		}
	}
	if err := c.memory.CheckSize("the request", payloadBytes); err != nil {
		return Errorf(CodeInvalid, "%w", err)
	}
	byteCount := c.server.copyCount * payloadBytes
	if selectReserve(method) == admission.ReadReserve && byteCount <= admission.MaxSmallBytes &&
		(c.memory.TryResize(byteCount) || c.memory.TryMoveToReserve(admission.ReadReserve, byteCount)) {
		return nil
	}
	if err := c.memory.Acquire(c.ctx, byteCount, timeout); err != nil {
		return Errorf(CodeOverloaded, "receive a request of %d bytes: %w", payloadBytes, err)
	}
	return nil
}

func (c *serverConn) handleOversizedFrame(h header, err error) {
	c.call.id = h.callID
	c.call.ReplyError(err)
}

func (c *serverConn) finishBatch() (needsEnd bool) {
	switch {
	case c.replies.getLength() > 0:
		c.writer.enqueueBuffer(c.replies)
	case c.replies != nil:
		c.replies.returnToPool()
	}
	c.replies = nil
	c.submitHeldReplies()
	c.isInBatch.Store(false)
	c.writer.flushQueue()
	c.isWatched = c.isWatched && c.detachedCount.Load()+c.detachedWriteCount.Load() > 0
	return c.isWatched
}

func (c *serverConn) flushOutsideBatch() {
	if !c.isInBatch.Load() {
		c.writer.flushQueue()
	}
}

// beginQuantum reports whether it has waited, as waitForQuantum does. A worker of the event loop never waits.
func (c *serverConn) beginQuantum(isInLoop bool) (hasWaited bool) {
	if hasWaited = !isInLoop && c.server.scheduler.shouldYield(); hasWaited {
		c.waitForQuantum()
	}
	c.usedQuantumBytes = 0
	return hasWaited
}

// waitForQuantum must be followed by finishBatch, which flushes the detached replies that arrived meanwhile.
func (c *serverConn) waitForQuantum() {
	c.isInBatch.Store(true)
	c.server.scheduler.waitForQuantum(c.usedQuantumBytes)
	c.usedQuantumBytes = 0
}
