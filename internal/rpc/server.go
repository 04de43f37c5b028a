package rpc

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/transport"
)

const (
	acceptRetryDelay = 50 * time.Millisecond
	// maxDetachedCalls bounds the unanswered calls of one connection.
	maxDetachedCalls = 1 << 14
	// replyBatchBytes is the size at which pipelined replies are written.
	replyBatchBytes = 32 << 10
	// pauseBacklogBytes is the reply backlog at which a connection's requests wait.
	pauseBacklogBytes = 1 << 20
	// maxYieldingCount keeps the run queue short. A goroutine that is preempted
	// with a mutex locked would otherwise wait behind every busy connection.
	maxYieldingCount = 4
)

// Server dispatches requests to handlers. It is safe for concurrent use.
type Server struct {
	logger          *slog.Logger
	handlers        [256]atomic.Pointer[Handler]
	connectionCount atomic.Int64
	isStarting      atomic.Bool
	// turnSlots is nil, or a semaphore for the connections in the run queue.
	turnSlots chan struct{}

	ctx        context.Context
	cancel     context.CancelFunc
	closeMutex sync.Mutex // orders Serve and Close
	goroutines sync.WaitGroup
}

// NewServer returns a server without handlers or listeners.
func NewServer(logger *slog.Logger) *Server {
	ctx, cancel := context.WithCancel(context.Background())
	return &Server{logger: logger, ctx: ctx, cancel: cancel}
}

// NewFairServer returns a server whose connections yield after a few pipelined
// requests. Their backlog then cannot starve the process's other connections,
// such as those of replication and leases; see journal/overload.md.
func NewFairServer(logger *slog.Logger) *Server {
	s := NewServer(logger)
	s.turnSlots = make(chan struct{}, maxYieldingCount)
	return s
}

// Handle sets or replaces the handler of method.
func (s *Server) Handle(method Method, handler Handler) {
	s.handlers[method].Store(&handler)
}

// HandleAsync sets a handler that may block.
func (s *Server) HandleAsync(method Method, handler AsyncHandler) {
	s.Handle(method, func(call *Call) { call.RunAsync(handler) })
}

// SetStarting says whether handlers are still to be added. While they are, a
// call without a handler fails with a retryable error.
func (s *Server) SetStarting(isStarting bool) { s.isStarting.Store(isStarting) }

// Serve accepts connections in the background until Close, which closes listener.
func (s *Server) Serve(listener net.Listener) {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	if s.ctx.Err() != nil {
		_ = listener.Close()
		return
	}
	s.goroutines.Go(func() { s.acceptConnections(listener) })
	s.goroutines.Go(func() {
		<-s.ctx.Done()
		_ = listener.Close()
	})
}

// GetConnectionCount returns the number of open connections.
func (s *Server) GetConnectionCount() int {
	return int(s.connectionCount.Load())
}

// Close closes the listeners and connections, and waits for running handlers.
func (s *Server) Close() {
	s.closeMutex.Lock()
	s.cancel()
	s.closeMutex.Unlock()
	s.goroutines.Wait()
}

func (s *Server) acceptConnections(listener net.Listener) {
	for failing := false; ; {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			s.goroutines.Go(func() { s.serveConnection(conn) })
		} else {
			// Connections wait in the backlog while descriptors are exhausted.
			// Closing them would tell their peers that this process is dead.
			if !failing {
				s.logger.Warn("accept failed; retrying", "address", listener.Addr(), "error", err)
			}
			time.Sleep(acceptRetryDelay)
		}
		failing = err != nil
	}
}

func (s *Server) serveConnection(conn net.Conn) {
	s.connectionCount.Add(1)
	defer s.connectionCount.Add(-1)
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	c := &serverConn{server: s, cancel: cancel}
	endConnection := func() {
		c.hasEnded.Store(true)
		_ = conn.Close()
	}
	defer endConnection()
	defer context.AfterFunc(ctx, endConnection)()

	err := exchangeHandshake(conn)
	if err == nil {
		c.identity = transport.GetIdentity(conn)
		c.ctx = context.WithValue(ctx, identityKey{}, c.identity)
		c.call.conn = c
		c.writer.attachConnection(conn, func(error) { cancel() })
		var turnTaker turnTaker
		if s.turnSlots != nil {
			turnTaker = c
		}
		err = readFrames(conn, c, turnTaker)
	}
	s.logger.Debug("connection ended", "peer", conn.RemoteAddr(), "error", err)
}

// serverConn is the server's side of a connection.
type serverConn struct {
	server        *Server
	identity      transport.Identity
	ctx           context.Context
	cancel        context.CancelFunc
	writer        frameWriter
	detachedCount atomic.Int32
	// hasEnded follows ctx, whose Err costs two cache misses for each request.
	hasEnded atomic.Bool
	// isInBatch promises that the reader will soon flush the writer's queue.
	isInBatch atomic.Bool

	// Only the reader uses these fields.
	call      Call
	replies   *buffer // inline replies of the current batch
	isWatched bool    // a handler has received ctx
}

func (c *serverConn) handleFrame(h header, payload []byte) error {
	if c.replies.getLength() >= replyBatchBytes {
		c.finishBatch()
	}
	if c.writer.unwrittenBytes.Load() > pauseBacklogBytes {
		c.finishBatch()
		c.writer.waitForBacklog(pauseBacklogBytes, c.ctx.Done())
		if err := c.ctx.Err(); err != nil {
			return err
		}
	}
	if c.hasEnded.Load() {
		return net.ErrClosed
	}
	c.isInBatch.Store(true)
	call := &c.call
	call.id, call.Payload = h.callID, payload
	call.Timeout = time.Duration(h.timeoutMilliseconds) * time.Millisecond
	isStarting := c.server.isStarting.Load() // before the handler, which is stored first
	switch handler := c.server.handlers[h.kind].Load(); {
	case handler == nil && isStarting:
		call.ReplyError(Errorf(CodeUnavailable, "method %d is not served yet: the node is starting", h.kind))
	case handler == nil:
		call.ReplyError(Errorf(CodeInvalid, "method %d is not served on this port", h.kind))
	case c.detachedCount.Load() >= maxDetachedCalls:
		call.ReplyError(Errorf(CodeOverloaded, "connection has %d unanswered calls", maxDetachedCalls))
	default:
		(*handler)(call)
	}
	call.Payload = nil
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
	c.isInBatch.Store(false)
	c.writer.flushQueue()
	return c.isWatched
}

// yieldTurn also collects the detached replies that arrive meanwhile. The log
// delivers all of those on one goroutine, which a write for each would overload.
func (c *serverConn) yieldTurn() {
	c.isInBatch.Store(true)
	c.server.turnSlots <- struct{}{}
	runtime.Gosched()
	<-c.server.turnSlots
	c.finishBatch()
}
