package grpcserver

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	acceptRetryDelay = 100 * time.Millisecond
	// A connection fails if its caller accepts no sent data for unacknowledgedTimeout.
	unacknowledgedTimeout = 20 * time.Second
)

// Handler starts a call, and must not block, because it runs on the goroutine that reads the
// connection. Any goroutine must then call Stream.Finish, exactly once.
type Handler func(*Stream)

// Server must not be changed once it serves.
type Server struct {
	Listener net.Listener
	// TLS is nil for plaintext.
	TLS *tls.Config
	// Handlers has keys of the form /SERVICE/METHOD.
	Handlers map[string]Handler
	// HeaderNames lists, in lower case, the request headers that become the incoming metadata of a call.
	HeaderNames []string
	// AdmitCall may be nil. It refuses a call at its headers, which costs the least. timeout is zero for none. It must not block.
	AdmitCall func(conn *Conn, method string, timeout time.Duration) (refusal *Status)
	// AvoidsCancelCode may be nil. It selects the calls whose reset at their deadline has the code INTERNAL_ERROR instead of CANCEL.
	AvoidsCancelCode func(ctx context.Context) bool

	// running counts the goroutines that read, and the calls that are not finished.
	running sync.WaitGroup

	mutex      sync.Mutex
	conns      map[*Conn]struct{}
	isStopping bool
}

// Serve returns nil after Shutdown.
func (s *Server) Serve() error {
	config := s.TLS.Clone()
	if config != nil {
		config.NextProtos = []string{"h2"}
	}
	for {
		socket, err := s.Listener.Accept()
		s.mutex.Lock()
		isStopping := s.isStopping
		if err == nil && !isStopping {
			s.addConn(newConn(s, socket, config))
		}
		s.mutex.Unlock()
		var failure interface{ Temporary() bool }
		switch {
		case isStopping && err == nil:
			return socket.Close()
		case isStopping:
			return nil
		case errors.As(err, &failure) && failure.Temporary(): // such as a lack of descriptors
			time.Sleep(acceptRetryDelay)
		case err != nil:
			return err
		}
	}
}

func (s *Server) addConn(conn *Conn) {
	if s.conns == nil {
		s.conns = map[*Conn]struct{}{}
	}
	s.conns[conn] = struct{}{}
	s.running.Go(func() {
		conn.serveFrames()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.conns, conn)
	})
}

// Shutdown refuses new connections and calls, and returns when all calls are finished. After
// timeout it closes the connections, which cancels their calls.
func (s *Server) Shutdown(timeout time.Duration) {
	s.mutex.Lock()
	s.isStopping = true
	s.mutex.Unlock()
	s.Listener.Close()
	s.visitConns(func(conn *Conn) { go conn.drainConn() })
	defer time.AfterFunc(timeout, func() { s.visitConns(func(conn *Conn) { conn.socket.Close() }) }).Stop()
	s.running.Wait()
}

func (s *Server) visitConns(visit func(*Conn)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for conn := range s.conns {
		visit(conn)
	}
}
