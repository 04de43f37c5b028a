package client

import (
	"cmp"
	"context"
	"errors"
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
	// The first poll is due after a random delay between firstPollDelay and twice that, which
	// keeps it out of a cold start. Each later one is due between minRenewalDelay and maxRenewalDelay
	// after the last, when the requests that waited for a failover are answered. A stall starts it earlier.
	firstPollDelay  = 3 * time.Second
	minRenewalDelay = 50 * time.Millisecond
	maxRenewalDelay = time.Second
	// fencedProbeTimeout lets the connection to a failed server end before maxRenewalDelay.
	fencedProbeTimeout = 450 * time.Millisecond
)

var errNoPollServer = errors.New("no server answers a probe")

func drawFirstPollDelay() time.Duration { return firstPollDelay + rand.N(firstPollDelay) }

func drawRenewalDelay() time.Duration {
	return minRenewalDelay + rand.N(maxRenewalDelay-minRenewalDelay)
}

// poller keeps one poll in progress while the client sends requests, so that the routes
// of a failover arrive before any request to the failed server has timed out.
type poller struct {
	router *router
	group  sync.WaitGroup
	// dueTimer sets isDue, which makes the next request start a poll.
	dueTimer *time.Timer
	isDue    atomic.Bool
	// stallTimeout is the time.Duration after which an unanswered request counts as stalled.
	stallTimeout atomic.Int64
	// waiterCount counts the stalled requests that wait for the poll.
	waiterCount atomic.Int64
	// hasExpiredStall is set if a request has given up on a stalled route during this poll.
	hasExpiredStall atomic.Bool
	// isPollingUnprobed is set during a pollUnprobedServer.
	isPollingUnprobed atomic.Bool
	// isAnswered is set while the poll in progress has its answer, and waits for dueTimer or startPoll to end it.
	isAnswered atomic.Bool
	// stalled signals a stalled request.
	stalled chan struct{}
	// reporter is nil, or the server whose answer to the last poll had a change of the servers. The
	// next poll goes there without a probe. Only the goroutine of the poll in progress uses it.
	reporter *rpc.Client

	mutex sync.Mutex
	// cancelPoll is nil unless a poll is in progress.
	cancelPoll context.CancelFunc
	// needsSuccessor makes the end of an answered poll start the next.
	needsSuccessor bool
}

func (p *poller) initialize(r *router) {
	p.router, p.stalled = r, make(chan struct{}, 1)
	p.stallTimeout.Store(int64(silenceTimeout))
	p.dueTimer = time.AfterFunc(drawFirstPollDelay(), p.markDue)
}

// waitUntilStopped follows the end of the router's context.
func (p *poller) waitUntilStopped() {
	p.endPoll()
	p.group.Wait()
	p.dueTimer.Stop()
}

// recordRequest returns how long a request may be unanswered before it counts as stalled.
func (p *poller) recordRequest() time.Duration {
	if p.isDue.Load() {
		p.startPoll()
	}
	return p.getStallTimeout()
}

// recordStall records that suspect, which may be nil, is failing or silent, and makes
// sure that a poll is in progress. The end of a poll always replaces the cache.
func (p *poller) recordStall(suspect *rpc.Client) {
	p.router.failedServers.RecordFailure(suspect)
	p.startPoll()
	syncutil.SendSignal(p.stalled)
}

func (p *poller) startPoll() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isAnswered.Load() {
		p.needsSuccessor = true
		p.cancelPoll()
	}
	if p.cancelPoll != nil || p.router.ctx.Err() != nil {
		return
	}
	request := p.router.cache.Load().newPollRequest()
	if len(request.SinceVersions) == 0 {
		return
	}
	p.dueTimer.Stop()
	p.isDue.Store(false)
	p.hasExpiredStall.Store(false)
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

// deferPollEnd leaves the rest of an answered poll's work until its renewal is due: all clients
// have that answer at the same instant. It reports false if a request still waits for new routes.
func (p *poller) deferPollEnd(ctx context.Context) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if ctx.Err() != nil || p.isAnswered.Swap(true) {
		return false
	}
	p.dueTimer.Reset(drawRenewalDelay())
	return p.waiterCount.Load() == 0 // A later waiter sees isAnswered.
}

// markDue runs when dueTimer expires.
func (p *poller) markDue() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isDue.Store(true); p.isAnswered.Load() {
		p.cancelPoll()
	}
}

func (p *poller) runPoll(ctx context.Context, request *pb.PollRoutesRequest) {
	renewalDelay, startTime := drawRenewalDelay(), time.Now()
	if err := p.pollUntilAnswered(ctx, request); errors.Is(err, errNoPollServer) {
		renewalDelay = drawFirstPollDelay()
	} else if err != nil {
		clock.Sleep(ctx, 2*catalog.PollDuration) // A permanent refusal must not make the waiters poll in a loop.
	} else if time.Since(startTime) >= catalog.StandingPollDuration {
		renewalDelay = 0 // Unlike a failover, a timeout does not end the polls of all clients at once.
	}
	p.mutex.Lock()
	needsSuccessor := p.needsSuccessor
	p.cancelPoll, p.needsSuccessor = nil, false
	if !p.isAnswered.Swap(false) {
		p.dueTimer.Reset(renewalDelay)
	}
	p.mutex.Unlock()
	_ = p.router.updateCache((*locationCache).mergeDeferredRoutes)
	if needsSuccessor {
		p.startPoll()
	}
}

// pollUntilAnswered returns errNoPollServer only while no request waits.
func (p *poller) pollUntilAnswered(ctx context.Context, request *pb.PollRoutesRequest) error {
	connection := p.reporter
	if p.reporter = nil; p.router.failedServers.IsSuspected(connection) || !p.router.cache.Load().isLive(connection) {
		connection = nil
	}
	backoff := clock.Backoff{Min: time.Millisecond, Max: probeInterval}
	for moveCount := 0; ; moveCount++ {
		if connection == nil {
			connection = p.selectServer(ctx, p.router.listCandidates()[0], 0)
		}
		if connection == nil {
			return errNoPollServer
		}
		next, err := p.pollServer(ctx, connection, moveCount, request)
		if err == nil {
			return nil
		}
		if err := p.router.checkRetryable(ctx, err); err != nil {
			return err
		}
		if next == nil {
			p.router.failedServers.RecordFailure(connection)
			backoff.Sleep(ctx)
		}
		connection = next
	}
}

type pollAnswer struct {
	sender          *rpc.Client
	hasServerChange bool
	err             error
}

// pollServer sends one poll and its watch. If monitorServer cancels them, next is the server of the following one.
// The connection's reader applies the answer, because requests wait for it.
func (p *poller) pollServer(ctx context.Context, connection *rpc.Client, moveCount int, request *pb.PollRoutesRequest) (next *rpc.Client, _ error) {
	timeout := 2 * catalog.PollDuration
	if request.IsStanding {
		timeout += catalog.StandingPollDuration
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	p.router.requestCount.Add(1)
	answers := make(chan pollAnswer, 2)
	receiveAnswer := func(sender *rpc.Client, update *pb.RouteUpdate, err error) {
		if err == nil {
			err = p.applyUpdate(request, update)
		}
		answer := pollAnswer{sender, update.GetHasServerDelta() && len(update.Servers) > 0, err}
		if answers <- answer; err != nil || !answer.hasServerChange || !p.deferPollEnd(ctx) {
			cancel()
		}
	}
	poll := clientrpc.PollRoutes.Send(connection, request, func(update *pb.RouteUpdate, err error) { receiveAnswer(connection, update, err) })
	watch := p.watchServer(connection, request, func(watcher *rpc.Client, update *pb.RouteUpdate) {
		p.router.requestCount.Add(1)
		receiveAnswer(watcher, update, nil)
	})
	next = p.monitorServer(ctx, connection, watch, moveCount, request.IsStanding)
	watch.CancelCall()
	if isCanceled, isSent := poll.CancelCall(); isCanceled {
		answers <- pollAnswer{err: &rpc.TransportError{
			Address: connection.GetAddress(), Failure: rpc.FailureTimeout, Sent: isSent, Err: cmp.Or(ctx.Err(), context.Canceled),
		}}
	}
	answer := <-answers
	if answer.hasServerChange {
		p.reporter = answer.sender
	}
	request.IsStanding = request.IsStanding && next != connection
	return next, answer.err
}

// pollUnprobedServer polls, in the background, a server that has refused a probe. Without a
// coordinator majority all of them do, and their catalogs may still be newer than the cache.
func (p *poller) pollUnprobedServer(connection *rpc.Client) {
	if p.isPollingUnprobed.Swap(true) {
		return
	}
	p.group.Go(func() {
		defer p.isPollingUnprobed.Store(false)
		ctx, cancel := context.WithTimeout(p.router.ctx, 2*catalog.PollDuration)
		defer cancel()
		request := p.router.cache.Load().newPollRequest()
		request.IsStanding = false
		p.router.requestCount.Add(1)
		if update, err := clientrpc.PollRoutes.Call(ctx, connection, request); err == nil {
			_ = p.applyUpdate(request, update) // The next poll repeats what it lacks.
		}
	})
}

// applyUpdate also reroutes the requests in flight to the servers that have failed. A client that
// spreads its requests dials the servers that have arrived, so that no request waits for that handshake.
func (p *poller) applyUpdate(request *pb.PollRoutesRequest, update *pb.RouteUpdate) error {
	p.router.prefersSeeds.Store(false)
	previous := p.router.cache.Load().servers
	err := p.router.updateCache(func(next *locationCache) error { return next.applyPoll(request, update, p.router.pool) })
	current := p.router.cache.Load().servers
	var arrivals []*rpc.Client
	for _, server := range update.Servers {
		switch wasLive, isLive := previous[server.Id].isLive, current[server.Id].isLive; {
		case wasLive && !isLive:
			p.router.watchdog.rerouteCalls(previous[server.Id].connection)
			p.scheduleDisconnect(server.Id, previous[server.Id].connection)
		case isLive && !wasLive:
			arrivals = append(arrivals, current[server.Id].connection)
		}
	}
	if len(arrivals) > 0 && isConnectedToHalf(previous) {
		for _, connection := range arrivals {
			connection.StartDial()
		}
	}
	return err
}

// scheduleDisconnect ends the other calls to a failed server. It lets the rerouted requests of all clients go first.
// A server that answers a probe was only slow or stalled, and keeps the connection: its return then costs no handshake.
// If the server has returned meanwhile, a connection without progress may still lead to the failed process.
func (p *poller) scheduleDisconnect(serverID uint64, connection *rpc.Client) {
	progress := connection.GetProgress()
	time.AfterFunc(minRenewalDelay+rand.N(maxRenewalDelay/2-minRenewalDelay), func() {
		if !connection.IsConnected() || p.hasRecovered(connection) {
			return
		}
		if server := p.router.cache.Load().servers[serverID]; !server.isLive || server.connection != connection || connection.GetProgress() == progress {
			connection.Disconnect()
		}
	})
}

// hasRecovered probes a fenced server. That refuses until it has a new incarnation, so a refusal is followed by one more probe.
func (p *poller) hasRecovered(connection *rpc.Client) bool {
	err := probeServer(p.router.ctx, connection, fencedProbeTimeout)
	if err != nil && rpc.GetFailure(err) == rpc.FailureNone && clock.Sleep(p.router.ctx, fencedProbeTimeout) && connection.IsConnected() {
		err = probeServer(p.router.ctx, connection, fencedProbeTimeout)
	}
	return err == nil
}

// isConnectedToHalf reports whether at least half of the live servers have a connection.
func isConnectedToHalf(servers map[uint64]cachedServer) bool {
	liveCount, connectedCount := 0, 0
	for _, server := range servers {
		if server.isLive {
			liveCount++
			if server.connection.IsConnected() {
				connectedCount++
			}
		}
	}
	return 2*connectedCount >= liveCount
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
	c.updateServers(update, true, pool)
	for name, table := range c.tables {
		if since, found := request.SinceVersions[table.id]; found {
			if err := c.updateTableWith(catalog.Locations.DeferUpdate, name, update, since <= table.version); err != nil {
				return err
			}
		}
	}
	return nil
}
