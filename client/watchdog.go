package client

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// firstReplyTimeout is the silence after which a connection is replaced. It
	// doubles each time, so that a large request on a slow link completes.
	firstReplyTimeout = 5 * time.Second
	// slowReplyTimeout is the least such silence for slowServerDuration after a late or missing
	// reply. On an overloaded server, a new connection waits at the end of the backlog.
	slowReplyTimeout   = 20 * time.Second
	slowServerDuration = time.Minute
)

// watchdog follows all of a client's calls in flight with one timer, so that a late reply
// needs no goroutine, context or timer of its own. A call is stalled once it is older than the
// poller's stall timeout. It then waits for the poll, and is canceled when its route changes,
// its operation ends, or its connection stays silent. See journal/client-cost.md.
type watchdog struct {
	router *router
	// timeout is that of Config.
	timeout time.Duration

	mutex sync.Mutex
	// oldest and newest are the ends of the list of calls. timer runs while it is not empty.
	oldest, newest *call
	timer          *time.Timer
	// hasNewCache is set if the cache was replaced after the last check.
	hasNewCache bool
}

func (w *watchdog) addCall(c *call) {
	stallTimeout := w.router.poller.recordRequest()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	c.sendTime, c.previous = time.Now(), w.newest
	if w.newest == nil {
		w.oldest = c
		w.timer.Reset(min(stallTimeout, w.timeout))
	} else {
		w.newest.next = c
	}
	w.newest = c
}

// removeCall follows the end of an attempt with err.
func (w *watchdog) removeCall(c *call, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if c.previous == nil {
		w.oldest = c.next
	} else {
		c.previous.next = c.next
	}
	if c.next == nil {
		w.newest = c.previous
	} else {
		c.next.previous = c.previous
	}
	if w.oldest == nil {
		w.timer.Stop()
	}
	if c.silenceStart.IsZero() {
		return
	}
	w.router.poller.waiterCount.Add(-1)
	if connection := c.destination.server.connection; err == nil {
		w.router.failedServers.RecordSuccess(connection)
		if time.Since(c.silenceStart) > firstReplyTimeout/2 {
			w.router.slowServers.RecordFailure(connection)
		}
	}
}

// recordNewCache makes the stalled calls look for new routes at once.
func (w *watchdog) recordNewCache() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.oldest != nil && !w.oldest.silenceStart.IsZero() {
		w.hasNewCache = true
		w.timer.Reset(0)
	}
}

// checkCalls runs when the timer expires, and at least once per stall timeout while a call is stalled.
func (w *watchdog) checkCalls() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now, stallTimeout := time.Now(), min(w.router.poller.getStallTimeout(), w.timeout)
	delay := stallTimeout
	for c := w.oldest; c != nil; c = c.next {
		age := now.Sub(c.sendTime)
		if age < stallTimeout && c.silenceStart.IsZero() {
			delay = min(delay, stallTimeout-age)
			if c != w.oldest { // It bounds the passes over the stalled calls.
				delay = max(delay, stallTimeout/stallRoundTripCount)
			}
			break
		}
		if reason := w.checkStalledCall(c, now); reason != nil {
			c.cancelRequest(reason)
			if errors.Is(reason, errSilent) {
				c.destination.server.connection.Disconnect()
			}
		} else if age < w.timeout {
			delay = min(delay, w.timeout-age)
		}
	}
	w.hasNewCache = false
	if w.oldest != nil {
		w.timer.Reset(delay)
	}
}

// checkStalledCall returns the reason to cancel c, or nil.
func (w *watchdog) checkStalledCall(c *call, now time.Time) error {
	connection, isNewStall := c.destination.server.connection, c.silenceStart.IsZero()
	// A connection that receives other replies is busy, not silent. Replacing it would repeat all its calls.
	if readCount := connection.GetReadCount(); isNewStall || readCount != c.readCount {
		c.readCount, c.silenceStart = readCount, now
	}
	if isNewStall {
		w.router.poller.waiterCount.Add(1)
	}
	if isNewStall || w.hasNewCache {
		if w.router.cache.Load().isRerouted(c.table.name, &c.destination) {
			return errRerouted
		}
		w.router.poller.recordStall(connection)
	}
	if err := c.ctx.Err(); err != nil {
		return err
	}
	age, silence := now.Sub(c.sendTime), now.Sub(c.silenceStart)
	if _, hasDeadline := c.ctx.Deadline(); !hasDeadline && age >= w.timeout {
		return context.DeadlineExceeded
	}
	if age < firstReplyTimeout<<c.replyTimeoutCount || silence < firstReplyTimeout ||
		silence < slowReplyTimeout && w.router.slowServers.IsSuspected(connection) {
		return nil
	}
	w.router.slowServers.RecordFailure(connection)
	return errSilent
}
