package rpc

import (
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
)

// heldCalls are the calls of a connection that wait for WindowRow. They are pending like those that
// were sent, and need no goroutine, because a client may hold hundreds of thousands.
type heldCalls struct {
	waiters map[uint32]*admission.Waiter // by call id
	// refusals are the callbacks that are due once the client's mutex is unlocked.
	refusals []func()
}

// holdCallLocked gives the call lastCallID, and retains payload. It reports false if too many calls are pending.
func (c *clientConn) holdCallLocked(method uint8, terms Terms, payload []byte, onReply func([]byte, error)) bool {
	if c.pending.count >= maxPendingCalls {
		return false
	}
	if c.held.waiters == nil {
		c.held.waiters = map[uint32]*admission.Waiter{}
	}
	callID := c.allocateCallID()
	c.pending.addCall(callID, onReply)
	c.held.waiters[callID] = c.backlog.windows[WindowRow].queue.AddCallback(terms.Terms, func(waitDuration time.Duration, err error) {
		delete(c.held.waiters, callID)
		if err == nil && c.writer.enqueueFrame(header{callID: callID, kind: method, timeoutMilliseconds: terms.AfterWait(waitDuration).encodeField()}, payload) {
			c.backlog.unansweredCount++
		} else if onReply := c.pending.removeCall(callID); onReply != nil {
			var refusal error = ErrBacklog
			if err == nil { // Unlike ErrBacklog, this is retried.
				refusal = c.newQueueFullErrorLocked()
			}
			c.held.refusals = append(c.held.refusals, func() { onReply(nil, refusal) })
		}
	}, method) // Methods take turns, so a flood of writes does not hold the gets.
	return true
}

// dropHeldCallLocked follows the removal of a pending call, and reports whether that was held.
func (c *clientConn) dropHeldCallLocked(callID uint32) bool {
	waiter := c.held.waiters[callID]
	if waiter != nil {
		c.backlog.windows[WindowRow].queue.RemoveWaiter(waiter)
	}
	return waiter != nil
}

// releaseHeldCalls sends the calls that have room after a batch of replies, in one write.
func (c *clientConn) releaseHeldCalls() {
	c.client.mutex.Lock()
	c.probeBacklogLocked()
	for c.backlog.hasRoom(WindowRow) && c.backlog.windows[WindowRow].queue.AdmitNext() {
		continue
	}
	refusals := c.held.refusals
	c.held.refusals = nil
	c.client.mutex.Unlock()
	c.writer.flushQueue()
	for _, refuseCall := range refusals {
		refuseCall()
	}
}
