package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

// minBulkScanRows is the limit from which a scan is bulk work. A server lets a shorter one pass its queue.
const minBulkScanRows = 256

const silenceCheckInterval = time.Second

// bulkProgress is shared by the requests of one scan, aggregate or batch. Only the first of them waits for a
// window, and after the first reply the servers prefer the others to new work. See journal/goodput.md.
type bulkProgress struct {
	window rpc.Window
	// admitted is nil if the requests are sequential. Otherwise it is closed when one is sent.
	admitted             chan struct{}
	isAdmitted, hasBegun atomic.Bool
}

type bulkProgressKey struct{}

// beginBulkRead makes the requests of the returned context one operation.
func beginBulkRead(ctx context.Context) context.Context {
	return context.WithValue(ctx, bulkProgressKey{}, &bulkProgress{window: rpc.WindowScan, admitted: make(chan struct{})})
}

// findBulkProgress returns nil for a request that is an operation by itself.
func findBulkProgress(ctx context.Context, method rpc.Method) *bulkProgress {
	if method == rpc.MethodGet || method == rpc.MethodMutate {
		return nil
	}
	progress, _ := ctx.Value(bulkProgressKey{}).(*bulkProgress)
	return progress
}

func (p *bulkProgress) getWindow() rpc.Window {
	if p == nil {
		return rpc.WindowRow
	}
	return p.window
}

func (p *bulkProgress) recordSent() {
	if p != nil && !p.isAdmitted.Swap(true) && p.admitted != nil {
		close(p.admitted)
	}
}

// recordReply follows a request that a server has answered, or refused.
func (p *bulkProgress) recordReply(err error) {
	if p != nil && err == nil {
		p.hasBegun.Store(true)
	}
}

// getRemainingTime returns the time until the deadline of the operation, or of its current request.
func (o *operation) getRemainingTime() time.Duration {
	if deadline, hasDeadline := o.ctx.Deadline(); hasDeadline {
		return max(time.Until(deadline), 1)
	}
	return o.table.client.timeout
}

// getTerms describes the next attempt to the queues.
func (o *operation) getTerms() (terms rpc.Terms) {
	terms.Timeout, terms.Window, terms.IsDelayed = o.getRemainingTime(), o.progress.getWindow(), o.isDelayed
	terms.HasBegun = o.progress != nil && o.progress.hasBegun.Load()
	return terms
}

// needsTurn reports whether the next attempt must wait for a window of destination.
func (o *operation) needsTurn(destination *route) bool {
	return (o.progress == nil || !o.progress.isAdmitted.Load()) && destination.server.connection.IsWindowFull(o.progress.getWindow())
}

// waitForTurn returns once the operation may send to destination, or that route has changed. The caller then
// finds the route again, and finishes the turn after it has sent its request. An error ends the operation.
func (o *operation) waitForTurn(destination *route, hasOtherTurn bool) (turn *rpc.Turn, err error) {
	o.beginStall()
	router, connection, start := &o.table.client.router, destination.server.connection, time.Now()
	turn = connection.RequestTurn(o.progress.getWindow(), admission.Terms{Timeout: o.getRemainingTime(), HasBegun: hasOtherTurn})
	var admitted chan struct{}
	if o.progress != nil {
		admitted = o.progress.admitted
	}
	// The calls that fill the window may all have expired, and then none would ask for a new owner, or replace a silent connection.
	knownSilence, silenceChecks := silence{start, connection.GetProgress()}, time.Tick(silenceCheckInterval)
	router.poller.waiterCount.Add(1)
	defer router.poller.waiterCount.Add(-1)
	router.poller.startPoll()
	for cache, isWaiting := router.cache.Load(), true; isWaiting && !cache.isRerouted(o.table.name, destination); cache = router.cache.Load() {
		select {
		case <-cache.replaced:
			router.poller.startPoll()
			continue
		case <-silenceChecks:
			router.watchdog.recordUnansweredLookup(connection, knownSilence)
			continue
		case <-admitted:
		case <-turn.Decided:
			if turn.Err != nil {
				err = kindError{rpc.ErrBacklog, ErrOverloaded}
			}
		case <-o.ctx.Done():
			err = rpc.ErrBacklog
		}
		isWaiting = false
	}
	if err != nil && o.ctx.Err() != nil {
		router.watchdog.recordUnansweredLookup(connection, knownSilence)
		err = newContextError(o.ctx, rpc.ErrBacklog)
	}
	waitDuration := time.Since(start)
	o.isDelayed, o.stallTime = o.isDelayed || waitDuration >= rpc.MinReportedDelay, o.stallTime.Add(waitDuration) // The wait lengthens no backoff.
	return turn, err
}
