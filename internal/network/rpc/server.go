package rpc

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

const (
	acceptRetryDelay = 50 * time.Millisecond
	// defaultBudgetBytes gives the incomplete frames of a port 32 MiB per size class.
	defaultBudgetBytes = 192 << 20
	// clientCopyCount is how often a client's request is in memory until its reply: in
	// the frame or the queue, in the log, and in the frames for two replicas.
	clientCopyCount = 4
)

// Server dispatches requests to handlers. It is safe for concurrent use.
type Server struct {
	logger *slog.Logger
	budget *admission.Budget
	// copyCount is the multiple of its size that a frame is charged.
	copyCount       int
	asyncCallCount  atomic.Int64
	pollCount       atomic.Int64
	handlers        [256]atomic.Pointer[Handler]
	connectionCount atomic.Int64
	acceptedCount   atomic.Uint64
	creditBytes     atomic.Int64 // the sum of serverConn.creditBytes
	heldBytes       atomic.Int64 // the charge of the heldReplies that wait for a gate
	isStarting      atomic.Bool
	versionSource   VersionSource
	flusher         replyFlusher
	getNode         func() Node
	spillSpace      *spillSpace    // set by EnableSpilling
	scheduler       *fairScheduler // nil unless the server is fair
	slowHosts       slowHostSet
	// RequireAuthorization sets checkIdentity and authorize.
	checkIdentity func(transport.Identity) error
	authorize     func(*Call) error

	ctx        context.Context
	cancel     context.CancelFunc
	closeMutex sync.Mutex // orders Serve and Close
	goroutines sync.WaitGroup
}

// NewServer returns a server without handlers or listeners. It has a budget of its
// own, so that the load on another port cannot delay it.
func NewServer(logger *slog.Logger) *Server {
	return newServer(logger, admission.NewBudget(defaultBudgetBytes), 1)
}

func newServer(logger *slog.Logger, budget *admission.Budget, copyCount int) *Server {
	ctx, cancel := context.WithCancel(context.Background())
	return &Server{logger: logger, budget: budget, copyCount: copyCount, ctx: ctx, cancel: cancel}
}

// NewFairServer returns a server whose connections are served round-robin, in quanta of a few pipelined
// requests. Their backlog then cannot starve the process's other connections,
// such as those of replication and leases; see journal/overload.md.
func NewFairServer(logger *slog.Logger, budget *admission.Budget) *Server {
	s := newServer(logger, budget, clientCopyCount)
	s.scheduler = newFairScheduler()
	return s
}

// Handle sets the handler of method. It panics if method has one.
func (s *Server) Handle(method Method, handler Handler) {
	if !s.handlers[method].CompareAndSwap(nil, &handler) {
		panic(fmt.Sprintf("method %d already has a handler", method))
	}
}

// HandleAsync sets a handler that may block.
func (s *Server) HandleAsync(method Method, handler AsyncHandler) {
	s.Handle(method, func(call *Call) { call.RunAsync(handler) })
}

// SetStarting says whether handlers are still to be added. While they are, a
// call without a handler fails with a retryable error.
func (s *Server) SetStarting(isStarting bool) { s.isStarting.Store(isStarting) }

// SetVersionSource makes the port a peer port of source. Call it before Serve.
func (s *Server) SetVersionSource(source VersionSource) { s.versionSource = source }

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

// GetAcceptedCount returns the number of connections that the server has ever accepted.
func (s *Server) GetAcceptedCount() uint64 { return s.acceptedCount.Load() }

func (s *Server) acceptConnections(listener net.Listener) {
	for failing := false; ; {
		conn, err := s.acceptConnection(listener)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			s.connectionCount.Add(1)
			s.acceptedCount.Add(1)
			s.goroutines.Add(1)
			go s.serveConnection(conn)
		} else {
			// Connections wait in the backlog while descriptors or the budget are exhausted.
			// Closing them would tell their peers that this process is dead.
			if !failing {
				s.logger.Warn("accept failed; retrying", "address", listener.Addr(), "error", err)
			}
			time.Sleep(acceptRetryDelay)
		}
		failing = err != nil
	}
}

func (s *Server) acceptConnection(listener net.Listener) (net.Conn, error) {
	if limit := s.budget.MaxConnectionCount; s.GetConnectionCount() >= limit && s.ctx.Err() == nil {
		return nil, fmt.Errorf("the memory budget permits %d connections", limit)
	}
	return listener.Accept()
}
