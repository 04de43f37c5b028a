package rpc

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/prefetch"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

const dialTimeout = 5 * time.Second

// clientConn is one connection of a Client, from its dial to its failure.
type clientConn struct {
	client   *Client
	ctx      context.Context // its cause is a *TransportError
	cancel   context.CancelCauseFunc
	ready    chan struct{} // closed after the handshake
	writer   frameWriter
	reader   frameReader
	isDialed atomic.Bool
	// hasFailed precedes the end of ctx, whose Err costs a cache miss for each request.
	hasFailed atomic.Bool
	node      atomic.Pointer[Node]
	// hasExecutedNothing belongs to the reader, and is set if the node refused the first call.
	hasExecutedNothing bool

	// client.mutex guards these fields.
	established bool
	isWatched   bool // by a caller of Connect
	lastCallID  uint32
	pending     pendingCalls
	held        heldCalls
	backlog     backlogLimit
	// isIdentified is set once a MethodIdentify with expectedClusterID is queued.
	isIdentified      bool
	expectedClusterID uint64
}

func startClientConn(client *Client) *clientConn {
	c := &clientConn{client: client, ready: make(chan struct{})}
	c.writer.slowWriteCount = &client.slowWriteCount
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	go func() {
		c.runConnection()
		c.failPendingCalls()
	}()
	return c
}

// runConnection returns after the connection has failed.
func (c *clientConn) runConnection() {
	dialTime := time.Now()
	dialContext, cancel := transport.WithConnectTimeout(c.ctx, dialTimeout)
	conn, err := c.client.network.Dial(dialContext, c.client.address)
	if err != nil && dialContext.Err() != nil {
		err = context.Cause(dialContext)
	}
	cancel()
	if err != nil {
		c.failConnection(classifyConnectError(err, FailureUnreachable), err)
		return
	}
	c.isDialed.Store(true)
	context.AfterFunc(c.ctx, func() { _ = conn.Close() })
	source, _ := c.client.network.(VersionSource)
	if err := exchangeHandshake(conn, source); err != nil {
		c.failConnection(classifyConnectError(err, FailureHandshake), err)
		return
	}
	c.writer.attachConnection(conn, c.failEstablished)
	if prefetcher, ok := conn.(transport.Prefetcher); ok {
		prefetch.SetList(c.client.hotMemory[:], prefetcher.AppendHotSpans([]prefetch.Span{prefetch.GetObjectSpan(c)}))
	}
	c.markEstablished(time.Since(dialTime))
	c.writer.flushQueue()
	c.reader.handler = c
	c.reader.readFrames(conn, c.failEstablished) // A dialed connection is not in the event loop.
}

// markEstablished drops the requests that were canceled during the dial, whose
// callers were told that they had not been sent, and enables writing.
func (c *clientConn) markEstablished(dialDuration time.Duration) {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	c.writer.retainFrames(func(h header) bool {
		if c.pending.findCall(h.callID) == nil {
			c.backlog.recordReply(header{callID: h.callID})
		}
		return c.pending.findCall(h.callID) != nil
	})
	c.established, c.backlog.unansweredCount, c.backlog.calmDelay = true, c.pending.count, dialDuration
	close(c.ready)
}

// allocateCallID skips ids that are still pending after a wrap-around.
func (c *clientConn) allocateCallID() uint32 {
	for c.lastCallID++; c.pending.findCall(c.lastCallID) != nil; {
		c.lastCallID++
	}
	return c.lastCallID
}

// enqueueCallLocked gives the call lastCallID. It reports false if the queue is full.
func (c *clientConn) enqueueCallLocked(request header, payload []byte, onReply func([]byte, error)) bool {
	request.callID = c.allocateCallID()
	if c.pending.count >= maxPendingCalls || !c.writer.enqueueFrame(request, payload) {
		return false
	}
	c.pending.addCall(request.callID, onReply)
	c.backlog.unansweredCount++
	return true
}

func (c *clientConn) removeCall(callID uint32) (onReply func([]byte, error), isSent bool) {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	onReply = c.pending.removeCall(callID)
	return onReply, !c.dropHeldCallLocked(callID) && c.established
}

// removeAnsweredCall returns nil if the call was canceled.
func (c *clientConn) removeAnsweredCall(reply header) (onReply func([]byte, error)) {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	onReply = c.pending.removeCall(reply.callID)
	c.backlog.unansweredCount--
	c.backlog.recordReply(reply)
	return onReply
}

func (c *clientConn) handleFrame(h header, payload []byte) error {
	switch onReply := c.removeAnsweredCall(h); {
	case Code(h.kind) == codeWrongNode:
		if err := c.handleWrongNode(decodeError(codeWrongNode, payload)); onReply != nil {
			onReply(nil, err)
		}
	case onReply == nil: // canceled
	case Code(h.kind) == CodeOK:
		onReply(payload, nil)
	default:
		onReply(nil, decodeError(Code(h.kind), payload))
	}
	return nil
}

func (c *clientConn) admitFrame(header) bool { return true }

func (c *clientConn) handleOversizedFrame(header, error) {}

func (c *clientConn) finishBatch() (needsEnd bool) {
	c.client.mutex.Lock()
	c.client.readCount++
	c.admitTurnsLocked()
	needsEnd, hasHeldCalls := c.pending.count > 0 || c.isWatched, len(c.held.waiters) > 0
	c.client.mutex.Unlock()
	if hasHeldCalls {
		c.releaseHeldCalls()
	}
	return needsEnd
}

// failConnection ends the connection. The first failure is the one reported.
func (c *clientConn) failConnection(failure Failure, err error) {
	// A Code inside the cause would be mistaken for the answer to every pending call.
	if codedError, ok := errors.AsType[*Error](err); ok {
		err = errors.New(codedError.Message)
	}
	c.hasFailed.Store(true)
	c.cancel(&TransportError{Address: c.client.address, Failure: failure, Err: err})
}

func (c *clientConn) failEstablished(err error) {
	if isTimeout(err) {
		c.failConnection(FailureTimeout, err)
	} else {
		c.failConnection(FailureReset, err)
	}
}

func (c *clientConn) newTransportError(sent bool) error {
	cause, _ := errors.AsType[*TransportError](context.Cause(c.ctx))
	return &TransportError{Address: cause.Address, Failure: cause.Failure, Sent: sent, Err: cause.Err}
}

func (c *clientConn) failPendingCalls() {
	c.client.mutex.Lock()
	pending, lastCallID, err := c.pending, c.lastCallID, c.newTransportError(c.established && !c.hasExecutedNothing)
	c.pending = pendingCalls{}
	c.admitTurnsLocked()
	c.client.mutex.Unlock()
	for _, callID := range pending.listCallIDs(lastCallID) {
		pending.findCall(callID)(nil, err)
	}
}

func classifyConnectError(err error, otherwise Failure) Failure {
	for _, refusal := range []error{syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.EPIPE, io.EOF} {
		if errors.Is(err, refusal) {
			return FailureRefused
		}
	}
	if isTimeout(err) {
		return FailureTimeout
	}
	return otherwise
}

func isTimeout(err error) bool {
	netError, ok := errors.AsType[net.Error](err)
	return ok && netError.Timeout()
}
