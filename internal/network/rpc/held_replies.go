package rpc

import (
	"sync"
	"time"
)

const (
	// heldBatchBytes is what a heldReplies is charged for itself and for its entry in the gate.
	heldBatchBytes = 256
	// maxRetainedHeldBytes bounds the uncharged capacity of a pooled heldReplies.
	maxRetainedHeldBytes = 1 << 10
	// With pauseBacklogBytes alone, a connection would carry only that much in each round trip of the gate.
	// So further replies use credit, within these bounds for one connection and for the server.
	maxConnectionCreditBytes, maxServerCreditBytes = 1 << 20, 8 << 20
	// A connection's credit is also at most what it writes in creditInterval, so slow ones cannot use up the server's.
	creditInterval = 50 * time.Millisecond
	// The held replies of all connections are limited to the larger of minHeldLimitBytes and the process's
	// memory divided by heldLimitDivisor. The limit exceeds the credit, which a calm server may use up.
	minHeldLimitBytes, heldLimitDivisor = 2 * maxServerCreditBytes, 8
)

// ReplyGate decides whether held replies may be sent.
type ReplyGate interface {
	// ConfirmLease calls onResult once, within a bounded time. An error replaces the replies.
	ConfirmLease(onResult func(error))
}

// heldReplies are the replies of one batch of a connection that wait for one gate. They are charged
// to the budget, and either use credit or count as the writer's backlog.
type heldReplies struct {
	conn       *serverConn
	gate       ReplyGate
	frames     []byte
	usesCredit bool
	// onResult is releaseReplies, bound once.
	onResult func(error)
}

var heldRepliesPool sync.Pool

// HoldReply makes the call's Reply or ReplyError wait for gate, which is asked after the handler has returned.
// It does not apply to a detached call.
func (c *Call) HoldReply(gate ReplyGate) { c.gate = gate }

// CanHoldReply reports whether the server's held replies are below their limit. If not, the handler
// must not produce a large reply for HoldReply.
func (c *Call) CanHoldReply() bool {
	server := c.conn.server
	return server.heldBytes.Load() < max(minHeldLimitBytes, server.budget.MemoryBytes/heldLimitDivisor)
}

func (c *serverConn) holdFrame(gate ReplyGate, h header, payload []byte) {
	if c.held != nil && c.held.gate != gate {
		c.submitHeldReplies()
	}
	if c.held == nil {
		if c.held, _ = heldRepliesPool.Get().(*heldReplies); c.held == nil {
			c.held = &heldReplies{}
			c.held.onResult = c.held.releaseReplies
		}
		c.held.conn, c.held.gate = c, gate
	}
	c.held.frames = appendFrame(c.held.frames, h, payload)
}

func (h *heldReplies) getLength() int {
	if h == nil {
		return 0
	}
	return len(h.frames)
}

func (c *serverConn) submitHeldReplies() {
	if held := c.held; held != nil {
		c.held = nil
		byteCount := held.getChargedBytes()
		c.server.budget.ChargeConnection(byteCount)
		c.server.heldBytes.Add(byteCount)
		held.usesCredit = c.writer.unreservedBytes.Load()+byteCount > pauseBacklogBytes/2 && c.tryAcquireCredit(byteCount)
		if !held.usesCredit {
			c.writer.unreservedBytes.Add(byteCount)
		}
		held.gate.ConfirmLease(held.onResult)
	}
}

func (h *heldReplies) getChargedBytes() int64 { return int64(heldBatchBytes + len(h.frames)) }

// creditMeter measures the rate of a connection's writes.
type creditMeter struct {
	startTime time.Time
	// startBytes is frameWriter.releasedBytes at startTime, and previousBytes the mean for a creditInterval before that.
	startBytes, previousBytes int64
}

// measureBytes returns the bytes that were written in the current or the previous creditInterval, whichever is more.
func (m *creditMeter) measureBytes(releasedBytes int64) int64 {
	if elapsed := time.Since(m.startTime); elapsed >= creditInterval {
		m.previousBytes = (releasedBytes - m.startBytes) / int64(elapsed/creditInterval)
		m.startTime, m.startBytes = time.Now(), releasedBytes
	}
	return max(m.previousBytes, releasedBytes-m.startBytes)
}

func (c *serverConn) tryAcquireCredit(byteCount int64) (isAcquired bool) {
	limitBytes := min(c.creditMeter.measureBytes(c.writer.releasedBytes.Load()), maxConnectionCreditBytes)
	connectionBytes, serverBytes := c.addCredit(byteCount)
	if isAcquired = connectionBytes <= limitBytes && serverBytes <= maxServerCreditBytes; !isAcquired {
		c.addCredit(-byteCount)
	}
	return isAcquired
}

func (c *serverConn) addCredit(byteCount int64) (connectionBytes, serverBytes int64) {
	return c.creditBytes.Add(byteCount), c.server.creditBytes.Add(byteCount)
}

// releaseCredit follows the write or the loss of replies that used credit.
func (c *serverConn) releaseCredit(byteCount int64) {
	c.addCredit(-byteCount)
	c.server.budget.ChargeConnection(-byteCount)
}

func (h *heldReplies) releaseReplies(err error) {
	conn := h.conn
	h.enqueueReplies(err)
	conn.server.heldBytes.Add(-h.getChargedBytes())
	if !conn.hasEnded.Load() {
		conn.server.flusher.flushReplies(conn)
	}
	if h.conn, h.gate, h.frames = nil, nil, h.frames[:0]; cap(h.frames) > maxRetainedHeldBytes {
		h.frames = nil
	}
	heldRepliesPool.Put(h)
}

// enqueueReplies copies the frames, or err for each of their calls, to the writer's queue.
func (h *heldReplies) enqueueReplies(err error) {
	conn, writer, byteCount := h.conn, &h.conn.writer, h.getChargedBytes()
	if !h.usesCredit {
		conn.server.budget.ChargeConnection(-byteCount)
		writer.unreservedBytes.Add(-byteCount) // This precedes the write, whose end wakes a paused reader.
	}
	var code Code
	var errorPayload []byte
	if err != nil {
		code, errorPayload = encodeError(err)
	}
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.isClosed {
		if h.usesCredit {
			conn.releaseCredit(byteCount)
		}
		return
	}
	for rest := h.frames; len(rest) > 0; {
		frame := decodeHeader(rest)
		payload := rest[headerBytes:][:frame.payloadBytes]
		if rest = rest[headerBytes+len(payload):]; err != nil {
			frame.kind, payload = uint8(code), errorPayload
		}
		writer.appendFrameLocked(frame, payload, h.usesCredit)
	}
	if h.usesCredit {
		writer.last.creditConn = conn
		writer.last.creditBytes += byteCount
	}
}
