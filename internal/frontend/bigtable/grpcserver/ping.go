package grpcserver

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
)

// A caller pings after a reply, to measure the link, unless a ping is outstanding. Prompt
// acknowledgments would therefore add a round trip to nearly every call. ackDelay is far below
// the keepalive timeouts of Google's clients, which are 10 s or more.
const ackDelay = 250 * time.Millisecond

type pingState struct {
	// pingPayload is that of the ping that the caller has not acknowledged yet, or zero.
	pingPayload  uint64
	lastAck      atomic.Pointer[Ack]
	isAckDelayed bool
}

// Ack is a caller's acknowledgment of a ping. The caller has read all frames before that ping.
type Ack struct {
	Payload     uint64
	ReceiveTime time.Time
}

// GetLastAck returns nil before the first acknowledgment of a SendPing.
func (c *Conn) GetLastAck() *Ack { return c.lastAck.Load() }

// SendPing does not block, and does nothing while a ping is outstanding. payload must not be zero.
func (c *Conn) SendPing(payload uint64) {
	c.mutex.Lock()
	isDue := c.pingPayload == 0
	if isDue {
		c.pingPayload = payload
		_ = c.framer.WritePing(false, [8]byte(binary.BigEndian.AppendUint64(nil, payload)))
	}
	c.mutex.Unlock()
	if isDue {
		c.flushInBackground()
	}
}

// receivePing delays one acknowledgment at a time.
func (c *Conn) receivePing(frame *http2.PingFrame) {
	switch data := frame.Data; {
	case frame.IsAck():
		if payload := binary.BigEndian.Uint64(data[:]); payload != 0 && payload == c.pingPayload {
			c.lastAck.Store(&Ack{payload, time.Now()})
			c.pingPayload = 0
		}
	case c.isAckDelayed:
		_ = c.framer.WritePing(true, data)
	default:
		c.isAckDelayed = true
		time.AfterFunc(ackDelay, func() {
			c.mutex.Lock()
			c.isAckDelayed = false
			_ = c.framer.WritePing(true, data)
			c.mutex.Unlock()
			c.flushOutput()
		})
	}
}
