package rpc

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/prefetch"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

// maxPendingCalls bounds the unanswered calls of one client.
const maxPendingCalls = 1 << 16

// Client calls one address over one connection, which it dials on first use
// and again after a failure. It never retries a call. It is safe for
// concurrent use.
type Client struct {
	network transport.Network
	address string
	// identitySource is network, or nil.
	identitySource IdentitySource
	// hasWindows is set while a Window for bulk work of the current connection is limited.
	hasWindows atomic.Bool
	// hotMemory is that of the last established connection.
	hotMemory [transport.MaxHotSpanCount]atomic.Uintptr

	mutex     sync.Mutex // also guards the fields of clientConn that say so
	current   *clientConn
	closed    bool
	readCount uint64
	// dialCount counts the connections, and slowWriteCount the blocked writes that have completed.
	dialCount      uint64
	slowWriteCount atomic.Uint64
}

// NewClient returns a client without dialing.
func NewClient(network transport.Network, address string) *Client {
	identitySource, _ := network.(IdentitySource)
	return &Client{network: network, address: address, identitySource: identitySource}
}

// GetAddress returns the address that the client calls.
func (c *Client) GetAddress() string { return c.address }

// GetReadCount returns a count that rises whenever bytes of a reply arrive.
func (c *Client) GetReadCount() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.readCount
}

// Progress changes while a connection is not silent, and when it is replaced.
type Progress struct {
	// SlowWriteCount rises while the peer accepts requests more slowly than they are written.
	SlowWriteCount       uint64
	readCount, dialCount uint64
}

// GetProgress returns the current progress.
func (c *Client) GetProgress() Progress {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return Progress{c.slowWriteCount.Load(), c.readCount, c.dialCount}
}

// Call sends a request and returns a reply that the caller owns. The deadline
// of ctx travels with the request.
func (c *Client) Call(ctx context.Context, method Method, payload []byte) (reply []byte, err error) {
	err = c.awaitReply(ctx, method, payload, func(payload []byte) { reply = slices.Clone(payload) })
	return reply, err
}

// awaitReply is Call that passes a successful reply to copyReply, which must not retain it.
func (c *Client) awaitReply(ctx context.Context, method Method, payload []byte, copyReply func([]byte)) error {
	if err := ctx.Err(); err != nil {
		return c.newContextError(err, false)
	}
	request := header{kind: uint8(method)}
	if deadline, ok := ctx.Deadline(); ok {
		// Rounding up lets the caller's deadline pass before the handler's.
		if milliseconds := max(time.Until(deadline).Milliseconds(), 0) + 1; milliseconds <= maxTimeoutMilliseconds {
			request.timeoutMilliseconds = uint32(milliseconds)
		}
	}
	done := make(chan error, 1)
	pending := c.sendRequest(request, nil, payload, func(payload []byte, err error) {
		if err == nil {
			copyReply(payload)
		}
		done <- err
	})
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
	}
	if canceled, sent := pending.CancelCall(); canceled {
		return c.newContextError(ctx.Err(), sent)
	}
	return <-done
}

// Send copies a request and returns without blocking. Unless the call is
// canceled, onReply runs exactly once, never inside Send; it must not block,
// and its payload is valid until it returns. There is no timeout. A full queue
// fails the call with CodeOverloaded, and a lost connection fails its calls in
// send order.
func (c *Client) Send(method Method, payload []byte, onReply func(payload []byte, err error)) PendingCall {
	return c.sendRequest(header{kind: uint8(method)}, nil, payload, onReply)
}

// sendRequest has nil terms, unless it is called by SendWithTerms.
func (c *Client) sendRequest(request header, terms *Terms, payload []byte, onReply func([]byte, error)) PendingCall {
	prefetch.LoadList(c.hotMemory[:])
	pending, writer, err := c.enqueueRequest(request, terms, payload, onReply)
	if err != nil {
		go onReply(nil, err)
	}
	if writer != nil {
		writer.flushQueue()
	}
	return pending
}

// enqueueRequest returns the writer to flush if the connection is established.
func (c *Client) enqueueRequest(request header, terms *Terms, payload []byte, onReply func([]byte, error)) (_ PendingCall, writer *frameWriter, _ error) {
	if err := checkPayloadSize(len(payload)); err != nil {
		return PendingCall{}, nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	conn, err := c.getConnLocked()
	if err != nil {
		return PendingCall{}, nil, err
	}
	if conn.established {
		writer = &conn.writer
	}
	if c.identitySource != nil && !conn.identifyLocked(c.identitySource) || !conn.admitCallLocked(request, terms, payload, onReply) {
		return PendingCall{}, writer, conn.newQueueFullErrorLocked()
	}
	return PendingCall{conn, conn.lastCallID}, writer, nil
}

func (c *clientConn) newQueueFullErrorLocked() error {
	return Errorf(CodeOverloaded, "call %s: send queue is full with %d calls and %d bytes", c.client.address, c.pending.count, c.writer.unwrittenBytes.Load())
}

func (c *Client) getConnLocked() (*clientConn, error) {
	if c.closed {
		return nil, &TransportError{Address: c.address, Failure: FailureCanceled, Err: net.ErrClosed}
	}
	if c.current == nil || c.current.hasFailed.Load() {
		c.current, c.dialCount = startClientConn(c), c.dialCount+1
	}
	return c.current, nil
}

// IsConnected reports whether the client has a connection, or is dialing one.
func (c *Client) IsConnected() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.current != nil && !c.current.hasFailed.Load()
}

// StartDial dials in the background, unless the client is connected or closed.
func (c *Client) StartDial() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, _ = c.getConnLocked() // It fails only after Close.
}

// Connect waits for a connection, and returns a channel that is closed when
// that connection is lost.
func (c *Client) Connect(ctx context.Context) (lost <-chan struct{}, err error) {
	c.mutex.Lock()
	conn, err := c.getConnLocked()
	if err == nil {
		conn.isWatched = true
	}
	c.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	select {
	case <-conn.ready:
		return conn.ctx.Done(), nil
	case <-conn.ctx.Done():
		return nil, conn.newTransportError(false)
	case <-ctx.Done():
		return nil, c.newContextError(ctx.Err(), false)
	}
}

// Disconnect drops the connection and fails its calls. The next call redials. A dial
// in progress continues, because another would only resolve the host name again.
func (c *Client) Disconnect() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current != nil && c.current.isDialed.Load() {
		c.current.failConnection(FailureCanceled, net.ErrClosed)
	}
}

// Close fails pending and future calls. It does not wait for their callbacks.
func (c *Client) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closed = true
	if c.current != nil {
		c.current.failConnection(FailureCanceled, net.ErrClosed)
	}
}

func (c *Client) newContextError(err error, sent bool) error {
	failure := FailureCanceled
	if errors.Is(err, context.DeadlineExceeded) {
		failure = FailureTimeout
	}
	return &TransportError{Address: c.address, Failure: failure, Sent: sent, Err: err}
}

// PendingCall identifies a call that Send started.
type PendingCall struct {
	conn *clientConn
	id   uint32
}

// CancelCall reports whether it prevented the call's callback from running, and
// whether the peer may still receive and execute the request.
func (p PendingCall) CancelCall() (canceled, sent bool) {
	if p.conn == nil {
		return false, false
	}
	onReply, established := p.conn.removeCall(p.id)
	return onReply != nil, established
}
