package grpcserver

import (
	"context"
	"encoding/binary"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/metadata"
)

// A caller pings after a reply, to measure the link, unless a ping is outstanding. Prompt
// acknowledgments would therefore add a round trip to nearly every call. ackDelay is far below
// the keepalive timeouts of Google's clients, which are 10 s or more.
const ackDelay = 250 * time.Millisecond

// delayedAck shares the first write after dueTime, or has its own one ackDelay later.
type delayedAck struct {
	payload [8]byte
	// dueTime is zero if no acknowledgment is delayed.
	dueTime time.Time
	timer   *time.Timer
}

// SendProbe does not block. The channel is closed when the caller acknowledges a ping that follows
// all output so far, or the connection ends.
func (c *Conn) SendProbe() <-chan struct{} {
	probed := make(chan struct{})
	c.writeFrames(func() { c.awaitAck(0, probed) })
	return probed
}

// ConfirmHeaders sends the reply's headers with fields, and reports whether the peer has read them before ctx ends.
// ctx must derive from the stream's.
func (s *Stream) ConfirmHeaders(ctx context.Context, fields metadata.MD) bool {
	if s.SendHeader(fields) != nil {
		return false
	}
	select {
	case <-s.conn.SendProbe():
		return !s.conn.HasEnded() && ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// applyConfirmations follows the frames of a read, because a caller may write an acknowledgment ahead of a reset that it had queued before.
func (c *Conn) applyConfirmations() {
	for _, payload := range c.ackPayloads {
		if pingTime := c.receiveAck(payload); !pingTime.IsZero() {
			c.sendTimes.recordAck(c.lastStreamID, pingTime)
		}
	}
	if c.hasGoAway {
		c.receiveGoAway()
	}
	if c.hasGoAway && !c.isDraining.Load() {
		c.recordEnd(StateClosedByCaller)
	}
	c.ackPayloads, c.hasGoAway = c.ackPayloads[:0], false
}

// writeDuePings and the methods below require the mutex.
func (c *Conn) writeDuePings() {
	if ack := &c.delayedAck; !ack.dueTime.IsZero() && time.Until(ack.dueTime) <= 0 {
		_ = c.framer.WritePing(true, ack.payload)
		ack.timer.Stop()
		*ack = delayedAck{}
	}
	if number := c.takeDuePingNumber(); number != 0 {
		var payload [8]byte
		binary.BigEndian.PutUint64(payload[:], number)
		_ = c.framer.WritePing(false, payload)
	}
}

// receivePing delays one acknowledgment at a time.
func (c *Conn) receivePing(frame *http2.PingFrame) {
	switch {
	case frame.IsAck():
		c.ackPayloads = append(c.ackPayloads, binary.BigEndian.Uint64(frame.Data[:]))
	case !c.delayedAck.dueTime.IsZero():
		_ = c.framer.WritePing(true, frame.Data)
	default:
		c.delayedAck = delayedAck{frame.Data, time.Now().Add(ackDelay), time.AfterFunc(2*ackDelay, c.flushOutput)}
	}
}
