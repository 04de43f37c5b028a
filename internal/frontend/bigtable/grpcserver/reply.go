package grpcserver

import (
	"context"
	"encoding/binary"
	"sync/atomic"

	"google.golang.org/grpc/status"
)

// SendQuotaBytes is the queued memory above which QueueMessage waits. It is also the least that
// a caller accepts without reading.
const SendQuotaBytes = defaultWindowBytes

// reply is the sending half of a Stream.
type reply struct {
	queue []queuedMessage
	// queuedBytes sums the capacities of the messages in queue.
	queuedBytes atomic.Int64
	// windowChangeBytes is the caller's window updates minus the bytes sent.
	windowChangeBytes int64
	result            *status.Status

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

// QueueMessage adds an encoded message, which is sent at the next Flush, wait or end of the call.
// Unless release is nil, it then gets the message back, and must not block.
func (s *Stream) QueueMessage(message []byte, release func([]byte)) error {
	if err := s.WaitForQueuedBytes(s.ctx, SendQuotaBytes); err != nil {
		return err
	}
	queued := queuedMessage{body: message, release: release}
	binary.BigEndian.PutUint32(queued.prefix[1:], uint32(len(message)))
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	if s.isClosed {
		return s.ctx.Err()
	}
	if s.addReplyHeaders() {
		s.conn.writeHeaders(s.id, false)
	}
	s.queue = append(s.queue, queued)
	s.queuedBytes.Add(int64(cap(message)))
	s.conn.scheduleStream(s)
	return nil
}

// Flush starts to send the queued messages, and does not block.
func (s *Stream) Flush() { s.conn.flushInBackground() }

// GetQueuedBytes returns the memory of the messages that are not sent yet.
func (s *Stream) GetQueuedBytes() int { return int(s.queuedBytes.Load()) }

// WaitForQueuedBytes returns nil when at most maxBytes are queued. ctx must derive from the stream's.
func (s *Stream) WaitForQueuedBytes(ctx context.Context, maxBytes int) error {
	return s.waitUntil(ctx, func() bool { return s.GetQueuedBytes() <= maxBytes })
}

// releaseMessage removes the first message. It requires the mutex.
func (s *Stream) releaseMessage() {
	message := s.queue[0]
	s.queue[0], s.queue = queuedMessage{}, s.queue[1:]
	s.queuedBytes.Add(-int64(cap(message.body)))
	if message.release != nil {
		message.release(message.body)
	}
	s.signalChange()
}
