package grpcserver

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"sync/atomic"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
)

// SendQuotaBytes is the queued memory above which QueueMessage waits. It is also the least that
// a caller accepts without reading.
const SendQuotaBytes = defaultWindowBytes

var errHeadersSent = errors.New("the headers of the reply have been sent")

// reply is the sending half of a Stream.
type reply struct {
	queue []queuedMessage
	// queuedBytes sums the capacities of the messages in queue.
	queuedBytes atomic.Int64
	// windowChangeBytes is the caller's window updates minus the bytes sent.
	windowChangeBytes int64
	result            Status
	trailer           metadata.MD

	isScheduled, hasHeaders, hasResult bool
}

type queuedMessage struct {
	prefix    [prefixBytes]byte
	body      []byte
	sentBytes int // of prefix and body
	release   func([]byte)
}

// takeBytes returns the next part of the message, of at most maxBytes.
func (m *queuedMessage) takeBytes(maxBytes int) (prefix, body []byte) {
	start, end := m.sentBytes, min(m.sentBytes+maxBytes, prefixBytes+len(m.body))
	m.sentBytes = end
	return m.prefix[min(start, prefixBytes):min(end, prefixBytes)], m.body[max(start-prefixBytes, 0):max(end-prefixBytes, 0)]
}

func (m *queuedMessage) isSent() bool { return m.sentBytes == prefixBytes+len(m.body) }

func (m *queuedMessage) releaseBody() {
	if m.release != nil {
		m.release(m.body)
	}
}

// SetHeader implements grpc.ServerStream. It is SendHeader without a flush.
func (s *Stream) SetHeader(fields metadata.MD) error {
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	if s.hasHeaders {
		return errHeadersSent
	}
	return s.writeHeaders(fields)
}

// SendHeader implements grpc.ServerStream, for text values.
func (s *Stream) SendHeader(fields metadata.MD) error {
	defer s.Flush()
	return s.SetHeader(fields)
}

// SetTrailer implements grpc.ServerStream, for text values. It replaces earlier ones.
func (s *Stream) SetTrailer(fields metadata.MD) { s.trailer = fields }

// SendMsg implements grpc.ServerStream.
func (s *Stream) SendMsg(message any) error {
	defer s.Flush()
	return s.QueueProto(message.(proto.Message))
}

// QueueProto encodes message for QueueMessage.
func (s *Stream) QueueProto(message proto.Message) error {
	encoded, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return s.QueueMessage(encoded, nil)
}

// QueueMessage adds an encoded message, which is sent at the next Flush, wait or end of the call. It waits while over
// SendQuotaBytes are queued. Unless release is nil, it gets the message back, and must not block.
func (s *Stream) QueueMessage(message []byte, release func([]byte)) error {
	if err := s.WaitForQueuedBytes(&s.ctx, SendQuotaBytes); err != nil {
		return err
	}
	queued := queuedMessage{body: message, release: release}
	binary.BigEndian.PutUint32(queued.prefix[1:], uint32(len(message)))
	c := s.conn
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := s.writeHeaders(nil); err != nil {
		return err
	}
	s.queue = append(s.queue, queued)
	s.queuedBytes.Add(int64(cap(message)))
	if c.output.Len() < maxBatchBytes && len(c.scheduledStreams) == 0 {
		c.writeData(s)
	}
	if last := len(s.queue) - 1; last >= 0 && len(message) < cap(message)/4 { // A short message must not hold a large buffer.
		s.queue[last].body, s.queue[last].release = bytes.Clone(message), nil
		s.queuedBytes.Add(int64(cap(s.queue[last].body) - cap(message)))
		queued.releaseBody()
	}
	c.scheduleStream(s)
	return nil
}

// Flush starts to send the queued messages, and does not block.
func (s *Stream) Flush() { s.conn.flushOutput() }

// GetQueuedBytes returns the memory of the messages that are not sent yet.
func (s *Stream) GetQueuedBytes() int { return int(s.queuedBytes.Load()) }

// WaitForQueuedBytes returns nil when at most maxBytes are queued. ctx must derive from the stream's.
func (s *Stream) WaitForQueuedBytes(ctx context.Context, maxBytes int) error {
	if s.GetQueuedBytes() <= maxBytes {
		return nil
	}
	return s.waitUntil(ctx, func() bool { return s.GetQueuedBytes() <= maxBytes })
}

// writeHeaders and the methods below require the mutex. It writes them only once.
func (s *Stream) writeHeaders(fields metadata.MD) error {
	if s.isClosed {
		return s.ctx.Err()
	}
	if !s.hasHeaders {
		s.hasHeaders = true
		s.conn.headerBlock.WriteString(replyFields)
		s.conn.addMetadata(fields)
		s.conn.writeHeaders(s.id, false)
	}
	return nil
}

func (s *Stream) writeTrailersIfDue() {
	if !s.hasResult || len(s.queue) > 0 || s.isClosed {
		return
	}
	if !s.hasHeaders {
		s.conn.headerBlock.WriteString(replyFields)
	}
	s.conn.headerBlock.WriteString(s.result.fields)
	s.conn.addMetadata(s.trailer)
	s.conn.writeTrailers(s.id, s.isRequestEnded)
	s.conn.awaitAck(s.id, nil)
	s.closeStream()
}

// releaseMessage removes the first message.
func (s *Stream) releaseMessage() {
	message := s.queue[0]
	s.queue[0], s.queue = queuedMessage{}, s.queue[1:]
	s.queuedBytes.Add(-int64(cap(message.body)))
	message.releaseBody()
	s.signalChange()
}
