package grpcserver

import (
	"errors"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
)

const (
	// A worker keeps its stack, which a new goroutine would grow on each call.
	maxIdleWorkerCount = 256
	acceptRetryDelay   = 100 * time.Millisecond
)

// Handler runs one call. A nil status is a success.
type Handler func(*Stream) *status.Status

// Server must not be changed once it serves.
type Server struct {
	Listener    net.Listener
	Credentials credentials.TransportCredentials
	// Handlers has keys of the form /SERVICE/METHOD.
	Handlers map[string]Handler
	// HeaderNames lists the headers that Stream.GetHeader can return, in lower case.
	HeaderNames []string

	readers, workers sync.WaitGroup

	mutex      sync.Mutex
	conns      map[*Conn]struct{}
	isStopping bool
	// idleWorkers is a stack, so that a few workers stay in the processor's cache.
	idleWorkers []chan *Stream
}

// Serve returns nil after Shutdown.
func (s *Server) Serve() error {
	for {
		socket, err := s.Listener.Accept()
		s.mutex.Lock()
		isStopping := s.isStopping
		if err == nil && !isStopping {
			s.addConn(newConn(s, socket))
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
	s.readers.Go(func() {
		conn.serveFrames()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.conns, conn)
	})
}

// Shutdown refuses new connections and calls, and returns when all handlers have. After
// timeout it closes the connections, which cancels their calls.
func (s *Server) Shutdown(timeout time.Duration) {
	s.mutex.Lock()
	s.isStopping = true
	for _, worker := range s.idleWorkers {
		close(worker)
	}
	s.idleWorkers = nil
	s.mutex.Unlock()
	s.Listener.Close()
	s.visitConns((*Conn).refuseNewStreams)
	defer time.AfterFunc(timeout, func() { s.visitConns((*Conn).closeConn) }).Stop()
	s.readers.Wait()
	s.workers.Wait()
}

func (s *Server) visitConns(visit func(*Conn)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for conn := range s.conns {
		visit(conn)
	}
}

// startHandler must not be called with the mutex of a Conn.
func (s *Server) startHandler(stream *Stream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if last := len(s.idleWorkers) - 1; last >= 0 {
		s.idleWorkers[last] <- stream
		s.idleWorkers = s.idleWorkers[:last]
		return
	}
	streams := make(chan *Stream, 1)
	streams <- stream
	s.workers.Go(func() { s.runWorker(streams) })
}

func (s *Server) runWorker(streams chan *Stream) {
	for stream := range streams {
		stream.finishCall(stream.handler(stream))
		s.mutex.Lock()
		if s.isStopping || len(s.idleWorkers) == maxIdleWorkerCount {
			close(streams)
		} else {
			s.idleWorkers = append(s.idleWorkers, streams)
		}
		s.mutex.Unlock()
	}
}
