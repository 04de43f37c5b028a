package client

import (
	"context"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

const (
	// maxIdleCallCount and maxIdleBufferBytes bound what is kept for reuse.
	maxIdleCallCount   = 128
	maxIdleBufferBytes = 8 << 10
)

// call is the reusable state of one request in flight, whether its caller blocks or not.
type call struct {
	attempt
	request []byte
	// onResult runs exactly once per attempt, and must not block. onReply is handleReply.
	onResult, onReply func(payload []byte, err error)
	// sendMutex is held while an attempt starts, so that its reply follows addCall.
	sendMutex sync.Mutex
}

// attempt is the part of a call that each send replaces.
type attempt struct {
	table       *Table
	ctx         context.Context
	destination route
	pending     rpc.PendingCall
	// replyTimeoutCount counts the operation's earlier attempts that ended with errSilent.
	replyTimeoutCount int
	// followsSilence is set if the operation has already waited for the silence of another connection.
	followsSilence bool

	// The watchdog sets these fields.
	previous, next *call
	sendTime       time.Time
	// silence is zero until the call stalls.
	silence silence
}

// sendRequest starts an attempt of o to destination.
func (c *call) sendRequest(o *operation, method rpc.Method, destination *route) {
	c.attempt = attempt{table: o.table, ctx: o.ctx, destination: *destination, replyTimeoutCount: o.replyTimeoutCount}
	c.followsSilence = o.silentConnection != nil && o.silentConnection != destination.server.connection
	if destination.server.connection == nil {
		c.onResult(nil, &rpc.TransportError{Address: "the owner", Failure: rpc.FailureUnreachable, Err: errOwnerRemoved})
		return
	}
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	c.pending = destination.server.connection.SendWithTerms(method, o.getTerms(), c.request, c.onReply)
	o.progress.claimFirstRequest()
	o.table.client.router.watchdog.addCall(c)
}

func (c *call) handleReply(payload []byte, err error) {
	c.sendMutex.Lock()
	c.table.client.router.watchdog.removeCall(c, err)
	c.sendMutex.Unlock()
	c.onResult(payload, err)
}

// cancelRequest ends the attempt with reason, unless it has another result.
func (c *call) cancelRequest(reason error) {
	if canceled, sent := c.pending.CancelCall(); canceled {
		go c.handleReply(nil, &rpc.TransportError{Address: c.destination.server.connection.GetAddress(), Failure: rpc.FailureTimeout, Sent: sent, Err: reason})
	}
}

func (c *call) dropReferences() {
	c.attempt = attempt{}
	if cap(c.request) > maxIdleBufferBytes {
		c.request = nil
	}
}

// blockingCall is a call for which a goroutine waits.
type blockingCall struct {
	call
	// reply belongs to the operation that holds the call, which lends its buffer.
	reply []byte
	done  chan error
}

// awaitReply returns the result of the attempt of o that is in flight.
func (c *blockingCall) awaitReply(o *operation) (err error) {
	select {
	case err = <-c.done:
	case <-c.ctx.Done():
		c.cancelRequest(c.ctx.Err())
		err = <-c.done
	}
	if err != nil {
		o.recordFailedAttempt(&c.attempt, err)
	}
	o.progress.recordOutcome(err)
	return err
}

// acquireCall reuses the client's own calls, because a channel cannot be shared by tests that
// run in separate simulated times.
func (c *Client) acquireCall() *blockingCall {
	select {
	case idle := <-c.idleCalls:
		return idle
	default:
	}
	created := &blockingCall{done: make(chan error, 1)}
	created.onReply = created.handleReply
	created.onResult = func(payload []byte, err error) {
		created.reply = bytesutil.Append(created.reply[:0], payload)
		created.done <- err
	}
	return created
}

// releaseCall keeps a call that is not in flight for reuse.
func (c *Client) releaseCall(finished *blockingCall) {
	finished.dropReferences()
	finished.reply = nil
	select {
	case c.idleCalls <- finished:
	default:
	}
}
