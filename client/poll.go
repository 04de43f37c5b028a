package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// firstProbeTimeout is the silence after which a poll leaves a server. It
	// grows with each attempt, so that a slow cluster is not polled in a loop.
	firstProbeTimeout   = 400 * time.Millisecond
	probeTimeoutStep    = 200 * time.Millisecond
	maxTimeoutStepCount = 8
	// pollServerTimeout replaces silenceTimeout and firstProbeTimeout for a request to the
	// server that holds the poll, which cannot announce its own failure.
	pollServerTimeout = 20 * time.Millisecond
	// refusalDelay paces the attempts while no server holds a lease.
	refusalDelay = 100 * time.Millisecond
	// The first poll is due after a random delay between firstPollDelay and twice that, which
	// keeps it out of a cold start. Each later one is due up to maxRenewalDelay after the last.
	firstPollDelay  = 3 * time.Second
	maxRenewalDelay = 250 * time.Millisecond
)

// poller keeps one poll in progress while the client sends requests, so that the routes
// of a failover arrive before any request to the failed server has timed out.
type poller struct {
	router *router
	group  sync.WaitGroup
	// dueTimer sets isDue, which makes the next request start a poll.
	dueTimer *time.Timer
	isDue    atomic.Bool
	// connection holds the poll, or is nil.
	connection atomic.Pointer[rpc.Client]
	// waiterCount counts the stalled requests that wait for the poll.
	waiterCount atomic.Int64
	// stalled signals a stalled request, and pollServerStalled one to connection.
	stalled, pollServerStalled chan struct{}

	mutex sync.Mutex
	// cancelPoll is nil unless a poll is in progress.
	cancelPoll context.CancelFunc
}

func newPoller(r *router) *poller {
	p := &poller{router: r, stalled: make(chan struct{}, 1), pollServerStalled: make(chan struct{}, 1)}
	p.dueTimer = time.AfterFunc(firstPollDelay+rand.N(firstPollDelay), func() { p.isDue.Store(true) })
	return p
}

// waitUntilStopped follows the end of the router's context.
func (p *poller) waitUntilStopped() {
	p.endPoll()
	p.group.Wait()
	p.dueTimer.Stop()
}

// recordRequest returns how long a request to connection may be unanswered before it
// counts as stalled.
func (p *poller) recordRequest(connection *rpc.Client) time.Duration {
	if p.isDue.Load() {
		p.startPoll()
	}
	if connection == p.connection.Load() {
		return pollServerTimeout
	}
	return silenceTimeout
}

// recordStall records that suspect, which may be nil, is failing or silent, and makes
// sure that a poll is in progress. The end of a poll always replaces the cache.
func (p *poller) recordStall(suspect *rpc.Client) {
	p.router.recordFailure(suspect)
	p.startPoll()
	syncutil.SendSignal(p.stalled)
	if suspect != nil && suspect == p.connection.Load() {
		syncutil.SendSignal(p.pollServerStalled)
	}
}

func (p *poller) startPoll() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.cancelPoll != nil || p.router.ctx.Err() != nil {
		return
	}
	request := p.router.cache.Load().newPollRequest()
	if len(request.SinceVersions) == 0 {
		return
	}
	p.dueTimer.Stop()
	p.isDue.Store(false)
	ctx, cancel := context.WithCancel(p.router.ctx)
	p.cancelPoll = cancel
	p.group.Go(func() {
		defer cancel()
		p.runPoll(ctx, request)
	})
}

// endPoll cancels the poll in progress, if any.
func (p *poller) endPoll() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.cancelPoll != nil {
		p.cancelPoll()
	}
}

func (p *poller) runPoll(ctx context.Context, request *pb.PollRoutesRequest) {
	attemptCount := 0
	err := p.router.callAnyServer(ctx, 0, func(ctx context.Context, connection *rpc.Client) error {
		if attemptCount > 1 && p.waiterCount.Load() == 0 {
			return nil // An idle client does not keep dialing a cluster that is down.
		}
		err := p.pollServer(ctx, connection, min(attemptCount, maxTimeoutStepCount), request)
		attemptCount++
		return p.router.handleClusterIDError(request.ClusterId, err)
	})
	if err != nil {
		clock.Sleep(ctx, 2*catalog.PollDuration) // A permanent refusal must not make the waiters poll in a loop.
	}
	p.mutex.Lock()
	p.cancelPoll = nil
	p.dueTimer.Reset(rand.N(maxRenewalDelay))
	p.mutex.Unlock()
	_ = p.router.updateCache(func(*locationCache) error { return nil })
}

// pollServer probes the server before the poll, and during it while requests are stalled.
// The fault that stalled them may have hit this server too, and a poll that waits for a
// failover looks the same as one on a silent or stale server.
func (p *poller) pollServer(ctx context.Context, connection *rpc.Client, attemptCount int, request *pb.PollRoutesRequest) error {
	probeTimeout, probeStart := firstProbeTimeout+time.Duration(attemptCount)*probeTimeoutStep, time.Now()
	shortTimeout, selectionTimeout := pollServerTimeout<<attemptCount, probeTimeout
	if p.waiterCount.Load() > 0 {
		selectionTimeout = shortTimeout // Passing over a server costs no catalog request.
	}
	if err := probeServer(ctx, connection, selectionTimeout); err != nil {
		if rpc.GetFailure(err) == rpc.FailureNone {
			clock.Sleep(ctx, refusalDelay)
		}
		return err
	}
	shortTimeout = min(max(shortTimeout, 4*time.Since(probeStart)), probeTimeout)
	pollTimeout := 2 * catalog.PollDuration
	if request.IsStanding {
		pollTimeout += catalog.StandingPollDuration
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	isStanding := request.IsStanding
	var monitors sync.WaitGroup
	monitors.Go(func() {
		defer cancel()
		p.probeAfterOwnStalls(ctx, connection, shortTimeout)
	})
	monitors.Go(func() {
		defer cancel()
		isStanding = p.probeDuringStalls(ctx, connection, probeTimeout, isStanding)
	})
	p.connection.Store(connection)
	p.router.requestCount.Add(1)
	update, err := clientrpc.PollRoutes.Call(ctx, connection, request)
	p.connection.Store(nil)
	if err == nil {
		err = p.applyUpdate(request, update)
	}
	cancel()
	monitors.Wait()
	request.IsStanding = isStanding
	return err
}

// probeAfterOwnStalls probes the poll's server after each stalled request to it, until a
// probe fails. It also measures a raised timeout again, at doubling intervals: a poll
// outlasts the cold start or failover that made its first probe slow.
func (p *poller) probeAfterOwnStalls(ctx context.Context, connection *rpc.Client, timeout time.Duration) {
	for interval := time.Second; ; {
		var due <-chan time.Time
		if timeout > 2*pollServerTimeout {
			due = time.After(interval)
		}
		select {
		case <-p.pollServerStalled:
			if probeServer(ctx, connection, timeout) != nil {
				return
			}
		case start := <-due:
			if probeServer(ctx, connection, timeout) == nil {
				timeout = min(timeout, max(pollServerTimeout, 4*time.Since(start)))
			}
			interval *= 2
		case <-ctx.Done():
			return
		}
	}
}

// applyUpdate also disconnects from the servers that have failed, so that the requests
// in flight to a silent one are rerouted before their silenceTimeout.
func (p *poller) applyUpdate(request *pb.PollRoutesRequest, update *pb.RouteUpdate) error {
	previous := p.router.cache.Load().servers
	err := p.router.updateCache(func(next *locationCache) error { return next.applyPoll(request, update, p.router.pool) })
	current := p.router.cache.Load().servers
	for _, server := range update.Servers {
		if previous[server.Id].isLive && !current[server.Id].isLive {
			previous[server.Id].connection.Disconnect()
		}
	}
	return err
}

// probeDuringStalls returns when the poll should be repeated, and whether as a standing
// one. A stall that outlasts any failover may need the routes of a move, which only the
// timeout of a poll delivers.
func (p *poller) probeDuringStalls(ctx context.Context, connection *rpc.Client, timeout time.Duration, isStanding bool) bool {
	for p.waiterCount.Load() > 0 || receiveSignal(ctx, p.stalled) {
		for stallStart := time.Now(); p.waiterCount.Load() > 0; {
			if isStanding && time.Since(stallStart) > catalog.PollDuration {
				return false
			}
			if probeServer(ctx, connection, timeout) != nil || !clock.Sleep(ctx, probeInterval) {
				return isStanding
			}
		}
	}
	return isStanding
}

// receiveSignal returns false if ctx ends first.
func receiveSignal(ctx context.Context, signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	case <-ctx.Done():
		return false
	}
}

func (c *locationCache) newPollRequest() *pb.PollRoutesRequest {
	request := &pb.PollRoutesRequest{
		ClusterId: c.clusterID, SinceVersions: map[uint64]int64{}, IsStanding: true, ServersVersion: c.serversVersion,
	}
	for _, table := range c.tables {
		if table.id != clientrpc.SystemTableID {
			request.SinceVersions[table.id] = table.version
		}
	}
	return request
}

// applyPoll applies the answer to request.
func (c *locationCache) applyPoll(request *pb.PollRoutesRequest, update *pb.RouteUpdate, pool *rpc.Pool) error {
	if c.clusterID != request.ClusterId {
		return nil
	}
	c.updateServers(update, true, pool)
	for name, table := range c.tables {
		if since, found := request.SinceVersions[table.id]; found {
			if err := c.updateTable(name, update, since <= table.version); err != nil {
				return err
			}
		}
	}
	return nil
}
