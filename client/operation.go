package client

import (
	"context"
	"errors"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// silenceTimeout is the longest that a server may be silent or unavailable before a
	// request waits for a new owner.
	silenceTimeout = 200 * time.Millisecond
	// redialInterval paces the attempts on an unreachable server that keeps its
	// regions, as when only this client is cut off from it.
	redialInterval = time.Second
	// minBulkBackoff follows the refusal of a new scan or batch. Quick retries of thousands would take the server's processors.
	minBulkBackoff = 500 * time.Millisecond
)

var (
	errRerouted     = errors.New("no reply before the region changed")
	errSilent       = errors.New("no reply")
	errOwnerRemoved = errors.New("server has left the cluster")
)

// operation routes and retries the requests of one API call. Until a request
// misses the cache or fails, it allocates nothing.
type operation struct {
	table *Table
	ctx   context.Context
	// cancel and stallTime are set by beginStall, which gives ctx a deadline.
	cancel    context.CancelFunc
	stallTime time.Time
	// progress is nil unless the requests are bulk work. isDelayed is set by waitForTurn.
	progress  *bulkProgress
	isDelayed bool

	lastErr           error
	hasRedialed       bool
	replyTimeoutCount int
	// silentConnection is nil, or the last one for which an attempt has waited through firstReplyTimeout of silence.
	silentConnection *rpc.Client
}

// retryPlan says when to repeat a failed attempt. A change of its route ends the
// delay early.
type retryPlan struct {
	delay      time.Duration
	shouldPoll bool
}

func (o *operation) beginStall() {
	if o.cancel == nil {
		o.beginStallAt(time.Now())
	}
}

func (o *operation) beginStallAt(start time.Time) {
	o.stallTime, o.cancel = start, func() {}
	if _, found := o.ctx.Deadline(); !found {
		o.ctx, o.cancel = context.WithDeadline(o.ctx, start.Add(o.table.client.timeout))
	}
}

func (o *operation) releaseContext() {
	if o.cancel != nil {
		o.cancel()
	}
}

// sendRouted sends the request that encode appends to the owner of target until
// one answers it. It returns the reply in buffer, and the last route. write is
// nil for a read.
func (t *Table) sendRouted(ctx context.Context, method rpc.Method, target clientrpc.Target, write *writeState,
	buffer []byte, encode func(request []byte, target clientrpc.Target) []byte,
) (reply []byte, destination route, err error) {
	o := operation{table: t, ctx: ctx, progress: findBulkProgress(ctx, method)}
	defer o.releaseContext()
	return o.sendUntilAnswered(method, target, write, buffer, encode)
}

func (o *operation) sendUntilAnswered(method rpc.Method, target clientrpc.Target, write *writeState,
	buffer []byte, encode func(request []byte, target clientrpc.Target) []byte,
) (reply []byte, destination route, err error) {
	current := o.table.client.acquireCall()
	defer o.table.client.releaseCall(current)
	current.reply = buffer
	var turn *rpc.Turn
	defer func() { turn.FinishTurn() }()
	for err == nil {
		destination, err = o.findRoute(target)
		if err == nil && turn == nil && o.needsTurn(&destination) {
			turn, err = o.waitForTurn(&destination, nil)
			continue
		}
		if err != nil {
			break
		}
		err = write.checkTarget(destination.target)
		if err != nil {
			break
		}
		current.request = encode(current.request[:0], destination.target)
		err = write.checkID()
		if err != nil {
			break
		}
		current.sendRequest(o, method, &destination)
		turn.FinishTurn()
		turn, err = nil, current.awaitReply(o)
		if err == nil {
			return current.reply, destination, nil
		}
		err = o.prepareRetry(&destination, write, err)
	}
	o.progress.recordOutcome(err)
	return nil, destination, write.markOutcome(err)
}

// prepareRetry waits until the next attempt is due, or returns the error that
// ends the request.
func (o *operation) prepareRetry(destination *route, write *writeState, attemptErr error) error {
	plan, err := o.planRetry(destination, write, attemptErr)
	if err == nil {
		o.waitForRetry(destination, plan)
	}
	return err
}

// findRoute returns the route of key, which it loads if necessary.
func (t *Table) findRoute(ctx context.Context, key []byte) (route, error) {
	lookup := operation{table: t, ctx: ctx}
	defer lookup.releaseContext()
	return lookup.findRoute(clientrpc.Target{Key: key})
}

// findRoute returns the route of the next attempt, or the error that ends the
// operation.
func (o *operation) findRoute(target clientrpc.Target) (result route, err error) {
	if o.ctx.Err() != nil {
		return result, newContextError(o.ctx, o.lastErr)
	}
	router := &o.table.client.router
	result, found := router.cache.Load().findRoute(o.table.name, target)
	if !found {
		o.beginStall()
		result, err = router.loadRoute(o.ctx, o.table.name, target)
	}
	if result.target.TableID == clientrpc.SystemTableID {
		result.server.connection = router.listCandidates()[0]
	} else if err == nil {
		err = o.table.binding.checkTableID(result.target.TableID)
	}
	return result, err
}

// recordFailedAttempt makes the default timeout count from the first attempt.
func (o *operation) recordFailedAttempt(failed *attempt, err error) {
	if o.cancel == nil && !failed.sendTime.IsZero() {
		o.beginStallAt(failed.sendTime)
	}
	if errors.Is(err, errSilent) {
		o.replyTimeoutCount++
	}
	if start := failed.silence.start; errors.Is(err, errSilent) || errors.Is(err, errRerouted) && !start.IsZero() && time.Since(start) >= firstReplyTimeout {
		o.silentConnection = failed.destination.server.connection
	}
}

// planRetry learns from a failed attempt. It returns the plan for the next one,
// or the error that ends the request.
func (o *operation) planRetry(destination *route, write *writeState, attemptErr error) (retryPlan, error) {
	client := o.table.client
	o.beginStall()
	if write != nil && !write.recordFailure(destination.target, attemptErr, &client.requestIDs) {
		return retryPlan{}, attemptErr
	}
	if write == nil && errors.Is(attemptErr, context.DeadlineExceeded) && o.ctx.Err() != nil && rpc.GetCode(o.lastErr) == rpc.CodeOverloaded {
		attemptErr = o.lastErr // An overloaded server also refuses late.
	}
	cause := selectCause(o.lastErr, attemptErr)
	if err := client.router.checkRetryable(o.ctx, cause); err != nil {
		return retryPlan{}, err
	}
	o.lastErr = cause
	client.retryCount.Add(1)
	if update := catalog.ParseRedirectError(attemptErr); update != nil {
		client.redirectCount.Add(1)
		destination.server.disconnectFromOtherServer()
		if err := o.applyRedirect(destination, update); err != nil {
			return retryPlan{}, err
		}
	}
	stallDuration := time.Since(o.stallTime)
	switch failure := rpc.GetFailure(attemptErr); {
	case errors.Is(attemptErr, errSilent):
		return retryPlan{}, nil
	case rpc.IsShed(attemptErr) && o.progress.isBegun(): // Another server has done its part, so the next attempt is preferred.
		return retryPlan{}, nil
	case rpc.IsShed(attemptErr):
		return retryPlan{}, kindError{attemptErr, ErrOverloaded}
	case (failure == rpc.FailureReset || failure == rpc.FailureCanceled) && !o.hasRedialed:
		o.hasRedialed = true // Only a new connection shows whether the server is gone.
		return retryPlan{}, nil
	case failure != rpc.FailureNone && destination.target.TableID == clientrpc.SystemTableID:
		return retryPlan{clock.ComputeBackoff(stallDuration, maxLookupBackoff), true}, nil
	case failure != rpc.FailureNone:
		return retryPlan{redialInterval, true}, nil
	case rpc.GetCode(attemptErr) == rpc.CodeOverloaded && o.progress != nil && !o.progress.isBegun():
		return retryPlan{clock.ComputeBackoff(minBulkBackoff+stallDuration, maxRefusalBackoff), false}, nil
	case rpc.GetCode(attemptErr) == rpc.CodeOverloaded:
		return retryPlan{clock.ComputeBackoff(stallDuration, maxRefusalBackoff), false}, nil
	default:
		return retryPlan{clock.ComputeBackoff(stallDuration/4, maxRefusalBackoff), stallDuration >= silenceTimeout}, nil
	}
}

// applyRedirect updates the cache, unless an earlier redirect has already
// replaced the route, as it has for most entries of a batch.
func (o *operation) applyRedirect(destination *route, update *pb.RouteUpdate) error {
	router := &o.table.client.router
	if router.cache.Load().isRerouted(o.table.name, destination) {
		return nil
	}
	return router.applyRedirect(o.table.name, &destination.target, update)
}

// waitForRetry returns when the route has changed, the delay has passed, or the
// operation or the client has ended.
func (o *operation) waitForRetry(destination *route, plan retryPlan) {
	if plan.delay == 0 {
		return
	}
	router, timeout := &o.table.client.router, time.After(plan.delay)
	if plan.shouldPoll {
		router.poller.waiterCount.Add(1)
		defer router.poller.waiterCount.Add(-1)
	}
	for cache := router.cache.Load(); !cache.isRerouted(o.table.name, destination); cache = router.cache.Load() {
		if plan.shouldPoll {
			router.poller.recordStall(destination.server.connection)
		}
		select {
		case <-cache.replaced:
		case <-timeout:
			return
		case <-o.ctx.Done():
			if plan.shouldPoll {
				router.poller.hasExpiredStall.Store(true)
			}
			return
		case <-router.ctx.Done():
			return
		}
	}
}
