package grpcserver

import (
	"context"
	"slices"
	"time"

	"golang.org/x/net/http2"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
)

// With minCoalescedStreamCount other streams, a goroutine writes a reply, so that later ones share its system call.
const minCoalescedStreamCount = 16

// Stream is one call, and implements grpc.ServerStream. Its methods must not be used concurrently.
type Stream struct {
	conn    *Conn
	id      uint32
	handler Handler
	ctx     callContext

	// The mutex of conn guards the fields below.
	request
	reply
	isStarted, isClosed bool
	// changes signals received data and sent messages. The first wait creates it.
	changes chan struct{}
}

// openStream returns the stream of c.headers if its handler must start.
func (c *Conn) openStream(id uint32) (started *Stream) {
	handler, timeout, failure := c.headers.parseCall(c.server.Handlers)
	if failure != nil {
		c.refuseStream(id, EncodeStatus(failure))
		return nil
	}
	if admitCall := c.server.AdmitCall; admitCall != nil {
		if refusal := admitCall(c, c.headers.path, timeout); refusal != nil {
			c.refuseStream(id, *refusal)
			return nil
		}
	}
	s := &Stream{conn: c, id: id, handler: handler}
	s.maxReceivedBytes, s.isRequestEnded, c.streams[id] = defaultWindowBytes, c.headers.isRequestEnded, s
	if s.ctx.stream, s.ctx.incoming = s, c.headers.getContext(); timeout > 0 {
		s.ctx.deadline = time.Now().Add(timeout)
		c.scheduleExpiry(s.ctx.deadline)
	}
	if s.isStarted = s.isRequestEnded; s.isStarted {
		return s
	}
	return nil
}

func (c *Conn) refuseStream(id uint32, refusal Status) {
	c.headerBlock.WriteString(replyFields)
	c.headerBlock.WriteString(refusal.fields)
	c.writeTrailers(id, c.headers.isRequestEnded)
}

// Context ends at the call's deadline, its cancellation, its trailers or the end of its connection.
func (s *Stream) Context() context.Context { return &s.ctx }

// GetID returns the id of the HTTP/2 stream.
func (s *Stream) GetID() uint32 { return s.id }

// GetConn returns the connection of the call.
func (s *Stream) GetConn() *Conn { return s.conn }

// Finish sends result after the queued messages, unless the deadline passes first. It does not block.
func (s *Stream) Finish(result Status) {
	c := s.conn
	defer c.server.running.Done()
	c.mutex.Lock()
	if s.ctx.isExpired() {
		s.expireStream()
	}
	s.result, s.hasResult = result, true
	s.writeTrailersIfDue()
	isCoalesced := len(c.streams) >= minCoalescedStreamCount && !c.isWriting
	c.isWriting = c.isWriting || isCoalesced
	c.mutex.Unlock()
	if isCoalesced {
		go func() { c.writeBatches(c.takeBatch(true)) }()
	} else {
		c.flushOutput()
	}
}

// waitUntil returns nil once isDone holds, which it calls with the mutex.
func (s *Stream) waitUntil(ctx context.Context, isDone func() bool) error {
	for {
		s.conn.mutex.Lock()
		wasClosed, wasDone := s.isClosed, isDone()
		if s.changes == nil && !wasDone {
			s.changes = make(chan struct{}, 1)
		}
		s.conn.mutex.Unlock()
		switch {
		case wasClosed:
			return s.ctx.Err()
		case wasDone:
			return nil
		}
		s.conn.flushOutput()
		select {
		case <-s.changes:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// resetStream and the methods below require the mutex.
func (s *Stream) resetStream(code http2.ErrCode) {
	if !s.isClosed {
		_ = s.conn.framer.WriteRSTStream(s.id, code)
		s.closeStream()
	}
}

func (s *Stream) expireStream() {
	if avoidsCancelCode := s.conn.server.AvoidsCancelCode; avoidsCancelCode != nil && avoidsCancelCode(&s.ctx) {
		s.resetStream(http2.ErrCodeInternal)
	} else {
		s.resetStream(http2.ErrCodeCancel)
	}
}

func (s *Stream) closeStream() {
	s.ctx.endContext()
	s.isClosed, s.received = true, nil
	delete(s.conn.streams, s.id)
	if s.isScheduled {
		s.conn.scheduledStreams = slices.DeleteFunc(s.conn.scheduledStreams, func(scheduled *Stream) bool { return scheduled == s })
	}
	for len(s.queue) > 0 {
		s.releaseMessage()
	}
}

func (s *Stream) signalChange() { syncutil.SendSignal(s.changes) }
