package grpcserver

import (
	"context"
	"slices"
	"strconv"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/status"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
)

// Stream is one call. Its methods are for its handler, one at a time.
type Stream struct {
	conn         *Conn
	id           uint32
	handler      Handler
	headerValues []string
	ctx          context.Context
	cancel       context.CancelFunc

	// The mutex of conn guards the fields below.
	request
	reply
	isStarted, isClosed bool
	// changes signals received data and sent messages. The first wait creates it.
	changes chan struct{}
}

type streamKey struct{}

// GetStream returns the call from whose context ctx derives.
func GetStream(ctx context.Context) *Stream { return ctx.Value(streamKey{}).(*Stream) }

// openStream returns the stream of c.headers if its handler must start.
func (c *Conn) openStream(id uint32) (started *Stream) {
	s := &Stream{conn: c, id: id, headerValues: c.headers.values}
	s.maxReceivedBytes, s.isRequestEnded, c.streams[id] = defaultWindowBytes, c.headers.isRequestEnded, s
	handler, timeout, failure := c.headers.parseCall(c.server.Handlers)
	s.handler, s.ctx = handler, context.WithValue(c.peerContext, streamKey{}, s)
	if timeout > 0 {
		s.ctx, s.cancel = context.WithTimeout(s.ctx, timeout)
	} else {
		s.ctx, s.cancel = context.WithCancel(s.ctx)
	}
	if failure != nil {
		s.setResult(failure)
	} else if s.isStarted = s.isRequestEnded; s.isStarted {
		return s
	}
	return nil
}

// Context ends at the call's deadline, its cancellation or the end of its connection.
// It has the caller's peer.Peer.
func (s *Stream) Context() context.Context { return s.ctx }

// GetConn returns the connection of the call.
func (s *Stream) GetConn() *Conn { return s.conn }

// GetHeader returns the value of one of Server.HeaderNames, or "" if the call lacks it.
func (s *Stream) GetHeader(name string) string {
	if s.headerValues == nil {
		return ""
	}
	return s.headerValues[slices.Index(s.conn.server.HeaderNames, name)]
}

func (s *Stream) finishCall(result *status.Status) {
	s.conn.mutex.Lock()
	s.setResult(result)
	s.conn.mutex.Unlock()
	s.conn.flushOutput()
	s.cancel()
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

// setResult and the methods below require the mutex.
func (s *Stream) setResult(result *status.Status) {
	s.result, s.hasResult = result, true
	s.writeTrailersIfDue()
}

func (s *Stream) writeTrailersIfDue() {
	if !s.hasResult || len(s.queue) > 0 || s.isClosed {
		return
	}
	s.addReplyHeaders()
	s.conn.addHeader("grpc-status", strconv.Itoa(int(s.result.Code())))
	if message := s.result.Message(); message != "" {
		s.conn.addHeader("grpc-message", encodeStatusMessage(message))
	}
	s.conn.writeHeaders(s.id, true)
	if !s.isRequestEnded {
		_ = s.conn.framer.WriteRSTStream(s.id, http2.ErrCodeNo)
	}
	s.closeStream()
}

// addReplyHeaders reports whether it is the first call, which alone adds them.
func (s *Stream) addReplyHeaders() (isFirst bool) {
	if isFirst, s.hasHeaders = !s.hasHeaders, true; isFirst {
		s.conn.addHeader(":status", "200")
		s.conn.addHeader("content-type", contentType)
	}
	return isFirst
}

func (s *Stream) closeStream() {
	s.cancel()
	s.isClosed, s.received = true, nil
	delete(s.conn.streams, s.id)
	for len(s.queue) > 0 {
		s.releaseMessage()
	}
}

func (s *Stream) signalChange() { syncutil.SendSignal(s.changes) }
