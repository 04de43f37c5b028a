package rpc

import (
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
)

// This file keeps the excess of an overload in the client, where it costs the server nothing. In a
// socket it would delay all later requests, and a refusal costs as much as a get. See journal/goodput.md.

const (
	// A window keeps the wait of its calls in the server under a quarter of their timeout, within these bounds.
	minTargetDelay, maxTargetDelay = 10 * time.Millisecond, 100 * time.Millisecond
	// From backloggedCallCount unanswered calls, probes measure how long the server needs to read a request.
	backloggedCallCount = 16
	// A connection that began during an overload has seen no calm round trip. So at most an eighth of
	// the calls' timeout counts as the network's, within these bounds.
	minCalmLimit, maxCalmLimit = 300 * time.Millisecond, time.Second
	// A reply may wait for the poller, and then for its reader, each as long as a goroutine does.
	ownDelayFactor = 2
	// A window in which no call has succeeded for stalledWindowDuration is stalled.
	stalledWindowDuration = 500 * time.Millisecond
)

// shedDetail marks the refusals of an admission.Queue.
const shedDetail = "shed"

var (
	// ErrBacklog is the error of a call that has left the queue of a Window unsent.
	ErrBacklog = &Error{Code: CodeOverloaded, Message: "the request was not sent: the backlog for its server exceeds its timeout", Detail: []byte(shedDetail)}
	// ErrShed is a server's refusal of work that cannot meet its deadline.
	ErrShed = &Error{Code: CodeOverloaded, Message: "the request was not started: the server's backlog exceeds its timeout", Detail: []byte(shedDetail)}
)

// IsShed reports whether err is ErrBacklog or ErrShed. Another attempt would only add to the load.
func IsShed(err error) bool {
	refusal, isCoded := errors.AsType[*Error](err)
	return isCoded && refusal.Code == CodeOverloaded && string(refusal.Detail) == shedDetail
}

// Window is a kind of call whose number in flight on a connection is limited while the server has a backlog.
type Window uint8

// The windows. Each is separate, so that single rows never wait for bulk work in the client,
// and reads never for writes, which a stalled log leaves unanswered without limit.
const (
	WindowRow Window = iota
	WindowReadBatch
	WindowWriteBatch
	WindowScan
	windowCount
)

var minWindowSizes = [windowCount]int{WindowRow: backloggedCallCount, WindowReadBatch: 1, WindowWriteBatch: 1, WindowScan: 1}

// windowState is a Window of one connection.
type windowState struct {
	// size is zero without a limit.
	size int
	// sentCount counts the unanswered calls that began an operation, and turnCount the admitted Turns.
	sentCount, turnCount int
	queue                admission.Queue
	// progressTime is that of the last reply that was no error.
	progressTime time.Time
}

// bulkCall is an unanswered call that began an operation outside WindowRow.
type bulkCall struct {
	window Window
	// sentCount is that of its window, with the call.
	sentCount int
}

// backlogLimit sizes the windows of a connection by Little's law. Replies tell how long bulk work has
// waited for a processor. A probe measures the wait in the socket, because other calls may be slow after they were read.
type backlogLimit struct {
	// unansweredCount includes the canceled calls that were sent, as does bulkCalls.
	unansweredCount int
	bulkCalls       map[uint32]bulkCall
	windows         [windowCount]windowState
	targetDelay     time.Duration

	isProbing bool
	probeTime time.Time
	// probedCounts are the calls that were ahead of the probe.
	probedCounts [windowCount]int
	// calmDelay is the shortest round trip that the connection has had, and calmLimit the most that a probe discounts.
	calmDelay, calmLimit time.Duration
	// ownDelay is how long a goroutine that began with the probe has waited for a processor, or nil until it runs.
	ownDelay *atomic.Pointer[time.Duration]
}

func (l *backlogLimit) countCalls(window Window) int {
	if window == WindowRow {
		return l.unansweredCount - len(l.bulkCalls)
	}
	return l.windows[window].sentCount
}

// hasRoom admits at most one more Turn than there are calls in flight. A batch keeps its turn while it waits
// for another server, whose queue refuses no such batch. So their backlog must stay in this queue.
func (l *backlogLimit) hasRoom(window Window) bool {
	state := &l.windows[window]
	return state.size == 0 || l.countCalls(window)+state.turnCount < state.size && state.turnCount <= state.sentCount
}

// shrinkWindow follows a wait of delay, which exceeds the target, behind callCount calls.
func (l *backlogLimit) shrinkWindow(window Window, callCount int, delay time.Duration) {
	size := max(int(time.Duration(callCount)*l.targetDelay/delay), minWindowSizes[window])
	if state := &l.windows[window]; state.size == 0 || size < state.size {
		state.size = size
	}
}

// growWindow ends the limit once the calls need little of it.
func (l *backlogLimit) growWindow(window Window, size int) {
	if state := &l.windows[window]; state.queue.GetLength() == 0 && 4*(l.countCalls(window)+1) <= state.size {
		state.size = 0
	} else if state.size > 0 {
		state.size = max(state.size, size)
	}
}

func (l *backlogLimit) addBulkCall(callID uint32, window Window) {
	if l.bulkCalls == nil {
		l.bulkCalls = map[uint32]bulkCall{}
	}
	l.windows[window].sentCount++
	l.bulkCalls[callID] = bulkCall{window, l.windows[window].sentCount}
}

// recordReply follows each reply, and each call that was dropped unsent.
func (l *backlogLimit) recordReply(reply header) {
	call, isBulk := l.bulkCalls[reply.callID]
	if !isBulk {
		return
	}
	delete(l.bulkCalls, reply.callID)
	state := &l.windows[call.window]
	if state.sentCount--; Code(reply.kind) == CodeOK {
		state.progressTime = time.Now()
	}
	if delay := reply.getQueueDelay(); delay > l.targetDelay {
		l.shrinkWindow(call.window, call.sentCount, delay)
	} else if time.Duration(call.sentCount)*l.targetDelay >= time.Duration(state.size+1)*delay {
		l.growWindow(call.window, state.size+1)
	}
}

// getProbeDelay leaves out the network and the client. One that lacks processors reads its replies late, and
// a small window would only lower its rate further.
func (l *backlogLimit) getProbeDelay(now time.Time) time.Duration {
	ownDelay := l.ownDelay.Load()
	if ownDelay == nil {
		return 0
	}
	return now.Sub(l.probeTime) - min(l.calmDelay, l.calmLimit) - ownDelayFactor**ownDelay
}

func (l *backlogLimit) finishProbe(now time.Time) {
	l.isProbing, l.calmDelay = false, min(l.calmDelay, now.Sub(l.probeTime))
	delay := l.getProbeDelay(now)
	if delay <= l.targetDelay {
		l.growWindow(WindowRow, int(time.Duration(l.probedCounts[WindowRow])*l.targetDelay/max(delay, l.targetDelay/2)))
		return
	}
	for window := range windowCount {
		l.shrinkWindow(window, l.probedCounts[window], delay)
	}
}

// admitCallLocked is enqueueCallLocked that applies terms, unless they are nil.
func (c *clientConn) admitCallLocked(request header, terms *Terms, payload []byte, onReply func([]byte, error)) bool {
	if terms == nil {
		return c.enqueueCallLocked(request, payload, onReply)
	}
	c.probeBacklogLocked()
	l := &c.backlog
	l.targetDelay = min(max(terms.Timeout/4, minTargetDelay, l.targetDelay-l.targetDelay/8), maxTargetDelay)
	l.calmLimit = min(max(terms.Timeout/8, minCalmLimit, l.calmLimit-l.calmLimit/8), maxCalmLimit)
	if terms.Window == WindowRow && !l.hasRoom(WindowRow) {
		return c.holdCallLocked(request.kind, *terms, payload, onReply)
	}
	isQueued := c.enqueueCallLocked(request, payload, onReply)
	if isQueued && terms.Window != WindowRow && !terms.HasBegun {
		l.addBulkCall(c.lastCallID, terms.Window)
	}
	return isQueued
}

// probeBacklogLocked sends a probe if one is due. The caller flushes the writer.
func (c *clientConn) probeBacklogLocked() {
	l := &c.backlog
	if !c.established || l.unansweredCount < backloggedCallCount && l.windows[WindowRow].size == 0 {
		return
	}
	now := time.Now()
	switch {
	case l.isProbing && l.getProbeDelay(now) > l.targetDelay: // Its reply may take several times as long.
		for window := range windowCount {
			l.shrinkWindow(window, l.countCalls(window), l.targetDelay)
		}
		c.client.hasWindows.Store(true)
	case !l.isProbing && (now.Sub(l.probeTime) > l.targetDelay/4 || l.windows[WindowRow].queue.GetLength() > 0):
		for window := range windowCount {
			l.probedCounts[window] = l.countCalls(window)
		}
		ownDelay := new(atomic.Pointer[time.Duration])
		l.probeTime, l.ownDelay = now, ownDelay
		go func() {
			runtime.Gosched()
			ownDelay.Store(new(time.Since(now)))
		}()
		l.isProbing = c.enqueueCallLocked(header{kind: uint8(MethodProbe)}, nil, func([]byte, error) {
			c.client.mutex.Lock()
			defer c.client.mutex.Unlock()
			l.finishProbe(time.Now())
		})
	}
}

// admitTurnsLocked follows each change that may have made room in a window of bulk work.
func (c *clientConn) admitTurnsLocked() {
	hasWindows := false
	for window := WindowRow + 1; window < windowCount; window++ {
		state := &c.backlog.windows[window]
		for state.queue.GetLength() > 0 && (c.hasFailed.Load() || c.backlog.hasRoom(window)) && state.queue.AdmitNext() {
			state.turnCount++
		}
		hasWindows = hasWindows || state.size > 0
	}
	if c.client.current == c && c.client.hasWindows.Load() != hasWindows {
		c.client.hasWindows.Store(hasWindows)
	}
}

// Turn is the position of a call in the queue of a full Window other than WindowRow.
type Turn struct {
	*admission.Waiter
	// StallTime is when the window counts as stalled, unless a call has succeeded since the turn was requested.
	StallTime  time.Time
	conn       *clientConn
	window     Window
	isFinished bool
}

// IsWindowFull reports whether a call needs a Turn. A nil client has room.
func (c *Client) IsWindowFull(window Window) bool {
	if c == nil || !c.hasWindows.Load() {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.current.hasFailed.Load() && !c.current.backlog.hasRoom(window)
}

// RequestTurn queues a call for which IsWindowFull was true. The caller waits for the
// turn's decision, sends the call if it was admitted, and in any case calls FinishTurn.
func (c *Client) RequestTurn(window Window, terms admission.Terms) *Turn {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	conn := c.current
	state := &conn.backlog.windows[window]
	turn := &Turn{Waiter: state.queue.AddWaiter(terms), StallTime: state.progressTime.Add(stalledWindowDuration), conn: conn, window: window}
	conn.admitTurnsLocked()
	return turn
}

// FinishTurn leaves the queue, or frees the room that the turn was given. It accepts a nil receiver, and repeated calls.
func (t *Turn) FinishTurn() {
	if t == nil || t.isFinished {
		return
	}
	t.isFinished = true
	t.conn.client.mutex.Lock()
	defer t.conn.client.mutex.Unlock()
	state := &t.conn.backlog.windows[t.window]
	if state.queue.RemoveWaiter(t.Waiter); t.Err == nil {
		state.turnCount--
		t.conn.admitTurnsLocked()
	}
}
