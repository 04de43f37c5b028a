package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

const (
	// minBulkScanRows is the limit from which a scan is bulk work. A server lets a shorter one pass its queue.
	minBulkScanRows      = 256
	silenceCheckInterval = time.Second
)

var errBacklog error = kindError{rpc.ErrBacklog, ErrOverloaded}

// bulkProgress is shared by the requests of one scan, aggregate or batch. Only the first of them waits for a
// window, and after the first reply the servers prefer the others to new work. See journal/goodput.md.
type bulkProgress struct {
	window rpc.Window
	// isClaimed is set once a request is the first, and hasOutcome once that has ended. It then sets hasBegun or isShed, or neither.
	isClaimed, hasOutcome, hasBegun, isShed atomic.Bool
	// outcome is closed with hasOutcome. It is nil if only one goroutine sends the requests.
	outcome chan struct{}
}

type bulkProgressKey struct{}

// beginBulkRead makes the requests of the returned context one operation, unless they are a part of one that has begun.
func beginBulkRead(ctx context.Context) context.Context {
	if findBulkProgress(ctx, rpc.MethodCompactScan).isBegun() {
		return ctx
	}
	return context.WithValue(ctx, bulkProgressKey{}, &bulkProgress{window: rpc.WindowScan, outcome: make(chan struct{})})
}

// continueBulkRead makes the scans and batches of the returned context further parts of a read that has had a result.
func continueBulkRead(ctx context.Context) context.Context {
	if findBulkProgress(ctx, rpc.MethodCompactScan).isBegun() {
		return ctx
	}
	progress := &bulkProgress{window: rpc.WindowScan}
	progress.recordOutcome(nil)
	return context.WithValue(ctx, bulkProgressKey{}, progress)
}

func (extensions) ContinueRead(ctx context.Context) context.Context { return continueBulkRead(ctx) }

// findBulkProgress returns nil for a request that is an operation by itself.
func findBulkProgress(ctx context.Context, method rpc.Method) *bulkProgress {
	if method == rpc.MethodGet || method == rpc.MethodMutate {
		return nil
	}
	progress, _ := ctx.Value(bulkProgressKey{}).(*bulkProgress)
	return progress
}

// The methods of bulkProgress accept a nil receiver.

func (p *bulkProgress) getWindow() rpc.Window {
	if p == nil {
		return rpc.WindowRow
	}
	return p.window
}

func (p *bulkProgress) isBegun() bool { return p != nil && p.hasBegun.Load() }

// claimFirstRequest reports false if another goroutine has the operation's first request.
func (p *bulkProgress) claimFirstRequest() bool {
	return p == nil || p.outcome == nil || !p.isClaimed.Swap(true)
}

// recordOutcome follows an attempt, and a request that ends without one.
func (p *bulkProgress) recordOutcome(err error) {
	if p == nil || p.hasBegun.Load() {
		return
	}
	if err == nil {
		p.hasBegun.Store(true)
	} else if rpc.IsShed(err) {
		p.isShed.Store(true)
	}
	if !p.hasOutcome.Swap(true) && p.outcome != nil {
		close(p.outcome)
	}
}

// getTerms describes the next attempt to the queues. Without a deadline, its timeout is that of a request.
func (o *operation) getTerms() rpc.Terms {
	terms := rpc.Terms{Terms: admission.Terms{Timeout: o.table.client.timeout, HasBegun: o.progress.isBegun()}, Window: o.progress.getWindow(), IsDelayed: o.isDelayed}
	if deadline, hasDeadline := o.ctx.Deadline(); hasDeadline {
		terms.Timeout = max(time.Until(deadline), 1)
	}
	return terms
}

// needsTurn reports whether the next attempt must wait for a window of destination. A single row waits in its connection instead.
func (o *operation) needsTurn(destination *route) bool {
	return o.progress != nil && !o.progress.isBegun() && destination.server.connection.IsWindowFull(o.progress.window)
}

// waitForTurn returns once the operation may send to destination, or that route has changed. The caller then
// finds the route again, and finishes the turn after it has sent its request. An error ends the operation.
// heldTurns are finished if destination stalls, because they keep other calls from their servers.
func (o *operation) waitForTurn(destination *route, heldTurns []*rpc.Turn) (*rpc.Turn, error) {
	o.beginStall()
	terms, start := o.getTerms(), time.Now()
	turn := destination.server.connection.RequestTurn(terms.Window, admission.Terms{Timeout: terms.Timeout, HasBegun: len(heldTurns) > 0})
	err := o.awaitDecision(turn, destination, heldTurns)
	waitDuration := time.Since(start)
	o.isDelayed = terms.AfterWait(waitDuration).IsDelayed
	o.stallTime = o.stallTime.Add(waitDuration) // The wait lengthens no backoff.
	if err != nil && o.ctx.Err() != nil {
		err = newContextError(o.ctx, rpc.ErrBacklog)
	}
	return turn, err
}

func finishTurns(turns []*rpc.Turn) {
	for _, turn := range turns {
		turn.FinishTurn()
	}
}

// awaitDecision does the watchdog's work, because the calls that fill the window may all have expired.
// None would then ask for a new owner, or replace a silent connection.
func (o *operation) awaitDecision(turn *rpc.Turn, destination *route, heldTurns []*rpc.Turn) error {
	router, connection := &o.table.client.router, destination.server.connection
	knownSilence, silenceChecks := silence{time.Now(), connection.GetProgress()}, time.Tick(silenceCheckInterval)
	var stalled <-chan time.Time
	if len(heldTurns) > 0 {
		stalled = time.After(time.Until(turn.StallTime))
	}
	router.poller.waiterCount.Add(1)
	defer router.poller.waiterCount.Add(-1)
	for cache, decided := router.cache.Load(), turn.Decided; !cache.isRerouted(o.table.name, destination); cache = router.cache.Load() {
		router.poller.startPoll()
		select {
		case <-cache.replaced:
		case <-stalled:
			finishTurns(heldTurns)
		case <-silenceChecks:
			router.watchdog.recordUnansweredLookup(connection, knownSilence)
		case <-decided:
			if !o.progress.claimFirstRequest() {
				decided = nil
				turn.FinishTurn()
			} else if turn.Err != nil {
				return errBacklog
			} else {
				return nil
			}
		case <-o.progress.outcome:
			if o.progress.isShed.Load() && !o.progress.isBegun() {
				return errBacklog
			}
			return nil
		case <-o.ctx.Done():
			router.watchdog.recordUnansweredLookup(connection, knownSilence)
			return errBacklog
		}
	}
	return nil
}
