package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

const (
	// firstReplyTimeout is the silence after which a connection is replaced. It
	// doubles each time, so that a large request on a slow link completes.
	firstReplyTimeout = 5 * time.Second
	// slowReplyTimeout is the least such silence for slowServerDuration after a late or missing
	// reply. On an overloaded server, a new connection waits at the end of the backlog.
	slowReplyTimeout   = 20 * time.Second
	slowServerDuration = time.Minute
	// delayPerStalledCall spaces the passes over the stalled calls, of which an overload leaves thousands.
	// A pass costs about 0.6 µs a call, and a process may have hundreds of clients.
	delayPerStalledCall = 500 * time.Microsecond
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
	// silences has an entry for each connection on which a call was given up without a reply.
	// Later calls continue its silence, so that short timeouts do not keep a dead connection.
	silences map[*rpc.Client]silence
}

// silence says that a connection has had a request to answer, and the same progress, since start.
type silence struct {
	start    time.Time
	progress rpc.Progress
}

// updateSilence returns the silence of a connection that has a request to answer. previous may be zero.
func (w *watchdog) updateSilence(connection *rpc.Client, previous silence, now time.Time) silence {
	progress := connection.GetProgress()
	if earlier, found := w.silences[connection]; found && earlier.progress == progress {
		return earlier
	}
	delete(w.silences, connection)
	if previous.start.IsZero() {
		return silence{now, progress}
	}
	if progress.SlowWriteCount != previous.progress.SlowWriteCount {
		w.router.slowServers.RecordFailure(connection) // The last bytes leave the socket's buffer unobserved.
	}
	// A connection that transfers other calls is busy, not silent. Replacing it would repeat all its calls.
	if progress != previous.progress {
		return silence{now, progress}
	}
	return previous
}

// isSilent reports whether the connection is to be replaced after duration without progress.
func (w *watchdog) isSilent(connection *rpc.Client, duration time.Duration) bool {
	return duration >= slowReplyTimeout || duration >= firstReplyTimeout && !w.router.slowServers.IsSuspected(connection)
}

// recordUnansweredLocked follows a call that was given up while its connection had known.
func (w *watchdog) recordUnansweredLocked(connection *rpc.Client, known silence) {
	now := time.Now()
	w.silences[connection] = w.updateSilence(connection, known, now)
	if w.isSilent(connection, now.Sub(w.silences[connection].start)) {
		w.router.slowServers.RecordFailure(connection)
		connection.Disconnect()
	}
}

func (w *watchdog) recordUnansweredLookup(connection *rpc.Client, known silence) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.recordUnansweredLocked(connection, known)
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
	isExpired := err != nil && (errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled))
	if isExpired || errors.Is(err, errRerouted) {
		w.recordUnansweredLocked(c.destination.server.connection, c.silence)
	}
	if c.silence.start.IsZero() {
		return
	}
	if isExpired {
		w.router.poller.hasExpiredStall.Store(true)
	}
	w.router.poller.waiterCount.Add(-1)
	if connection := c.destination.server.connection; err == nil {
		w.router.failedServers.RecordSuccess(connection)
		if time.Since(c.silence.start) > firstReplyTimeout/2 {
			w.router.slowServers.RecordFailure(connection)
		}
	}
}

// recordNewCache makes the stalled calls look for new routes at once.
func (w *watchdog) recordNewCache() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.oldest != nil && !w.oldest.silence.start.IsZero() {
		w.hasNewCache = true
		w.timer.Reset(0)
	}
}

// rerouteCalls ends the attempts in flight on the connection of a failed server. It runs their callbacks.
func (w *watchdog) rerouteCalls(connection *rpc.Client) {
	type canceledCall struct {
		*call
		isSent bool
	}
	canceledCalls := make([]canceledCall, 0, 8)
	w.mutex.Lock()
	for c := w.oldest; c != nil; c = c.next {
		if c.destination.server.connection != connection {
			continue
		}
		if isCanceled, isSent := c.pending.CancelCall(); isCanceled {
			canceledCalls = append(canceledCalls, canceledCall{c, isSent})
		}
	}
	w.mutex.Unlock()
	for _, c := range canceledCalls {
		c.handleReply(nil, &rpc.TransportError{Address: connection.GetAddress(), Failure: rpc.FailureTimeout, Sent: c.isSent, Err: errRerouted})
	}
}

// checkCalls runs when the timer expires, and at least once per stall timeout while a call is stalled.
func (w *watchdog) checkCalls() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now, stallTimeout := time.Now(), min(w.router.poller.getStallTimeout(), w.timeout)
	delay, minDelay := stallTimeout, time.Duration(0)
	for c := w.oldest; c != nil; c = c.next {
		age := now.Sub(c.sendTime)
		if age < stallTimeout && c.silence.start.IsZero() {
			delay = min(delay, stallTimeout-age)
			if c != w.oldest { // It bounds the passes over the stalled calls.
				delay = max(delay, stallTimeout/stallRoundTripCount)
			}
			break
		}
		minDelay += delayPerStalledCall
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
		w.timer.Reset(max(delay, min(minDelay, silenceTimeout)))
	}
}

// checkStalledCall returns the reason to cancel c, or nil.
func (w *watchdog) checkStalledCall(c *call, now time.Time) error {
	connection, isNewStall := c.destination.server.connection, c.silence.start.IsZero()
	c.silence = w.updateSilence(connection, c.silence, now)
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
	age, silenceDuration := now.Sub(c.sendTime), now.Sub(c.silence.start)
	if _, hasDeadline := c.ctx.Deadline(); !hasDeadline && age >= w.timeout {
		return context.DeadlineExceeded
	}
	isDue := max(age, silenceDuration) >= firstReplyTimeout<<c.replyTimeoutCount && w.isSilent(connection, silenceDuration)
	// A second long timeout would take the operation beyond the 30 s in which a region must serve.
	if !isDue && (!c.followsSilence || silenceDuration < firstReplyTimeout) {
		return nil
	}
	w.router.slowServers.RecordFailure(connection)
	return errSilent
}
