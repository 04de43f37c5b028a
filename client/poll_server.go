package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// This file keeps the poll on a server that answers. The fault that stalls a request may have
// hit the poll's server too, and a poll that waits for a failover looks the same as one on a
// silent or stale server. A probe tells them apart, and is no catalog request.
// See journal/client-catalog-polling.md.

const (
	// The stall timeout is stallRoundTripCount round trips, between minStallTimeout and silenceTimeout.
	minStallTimeout     = 20 * time.Millisecond
	stallRoundTripCount = 4
	// probePauseFactor stall timeouts, up to probeInterval, separate the probes of the poll's server
	// however many requests stall. Probes thus become rarer as an overload makes them slower.
	probePauseFactor = 5
	// roundTripInterval separates them while no request is stalled, and the stall timeout is raised.
	roundTripInterval = 2 * time.Second
	// hedgeCount servers are probed in each round of a selection. With a third of the
	// servers silent, one round in 27 finds none.
	hedgeCount = 3
	// maxIdleRoundCount ends a selection for which no request waits.
	maxIdleRoundCount = 4
	// maxDoublingCount bounds the growth of the silence after which a poll moves.
	maxDoublingCount = 6
)

func (p *poller) getStallTimeout() time.Duration { return time.Duration(p.stallTimeout.Load()) }

// recordRoundTrip at most doubles the stall timeout, so that one late reply delays no failover much.
func (p *poller) recordRoundTrip(duration time.Duration) {
	p.stallTimeout.Store(int64(min(max(stallRoundTripCount*duration, minStallTimeout), 2*p.getStallTimeout(), silenceTimeout)))
}

// monitorServer probes the poll's server while requests stall. It returns the server to which
// the poll should move, or nil when ctx ends. It returns connection itself if a stall outlasts
// any failover: that may need the routes of a move, which only the timeout of a poll delivers.
func (p *poller) monitorServer(ctx context.Context, connection *rpc.Client, watch *serverWatch, moveCount int, isStanding bool) *rpc.Client {
	for stallStart, probeTime := time.Now(), time.Now(); ctx.Err() == nil; {
		interval := probeInterval - time.Since(probeTime)
		wasStalled := p.waiterCount.Load() > 0
		if !wasStalled && p.getStallTimeout() > minStallTimeout {
			interval = roundTripInterval
		} else if !wasStalled {
			interval = 2 * catalog.StandingPollDuration
		}
		waitStart := time.Now()
		if !clock.WaitForSignal(ctx, p.stalled, interval) || p.isAnswered.Load() {
			break
		}
		if !wasStalled && p.waiterCount.Load() == 0 && !p.hasExpiredStall.Load() && time.Since(waitStart) < interval {
			continue // The stalled request has its reply. After a failover, that is so for most clients.
		}
		if !wasStalled && !p.hasExpiredStall.Load() {
			stallStart = time.Now()
		}
		if isStanding && time.Since(stallStart) > catalog.PollDuration {
			return connection
		}
		if wasStalled && time.Since(probeTime) < probeInterval && !p.router.failedServers.IsSuspected(connection) {
			continue // The server has answered since this fault began.
		}
		if wasStalled || p.waiterCount.Load() == 0 || p.needsFirstProbe(ctx, connection, watch) {
			if selected := p.selectServer(ctx, connection, moveCount); selected != nil && selected != connection {
				return selected
			}
		}
		probeTime = time.Now()
		clock.Sleep(ctx, min(probePauseFactor*p.getStallTimeout(), probeInterval))
	}
	return nil
}

// needsFirstProbe waits for one more stall timeout, within which most failovers end. Any reply from a
// server that would report one then replaces the probe. All clients would otherwise probe during a takeover.
func (p *poller) needsFirstProbe(ctx context.Context, polled *rpc.Client, watch *serverWatch) bool {
	watcher := watch.watcher.Load()
	if watcher == nil {
		return true
	}
	readCount := polled.GetReadCount() + watcher.GetReadCount()
	isUnconfirmed := func() bool {
		return (p.waiterCount.Load() > 0 || p.hasExpiredStall.Load()) && (watch.watcher.Load() == nil || polled.GetReadCount()+watcher.GetReadCount() == readCount)
	}
	deadline, roundTrip := time.Now().Add(p.getStallTimeout()), p.getStallTimeout()/stallRoundTripCount
	// If polled has stalled a request, its probe would lead to three more and a new poll. The watch makes those needless.
	if clock.Sleep(ctx, time.Until(deadline)-roundTrip) && isUnconfirmed() && p.router.failedServers.IsSuspected(polled) &&
		probeServer(ctx, watcher, roundTrip) != nil {
		return ctx.Err() == nil
	}
	return clock.Sleep(ctx, time.Until(deadline)) && isUnconfirmed()
}

// serverWatch is the call of watchServer.
type serverWatch struct {
	rpc.PendingCall
	// watcher is nil unless the call is in progress.
	watcher atomic.Pointer[rpc.Client]
}

// watchServer asks a second server to answer poll if polled departs, which cannot report its own
// failure. onAnswer must not block. It does not run for an error.
func (p *poller) watchServer(polled *rpc.Client, poll *pb.PollRoutesRequest, onAnswer func(watcher *rpc.Client, update *pb.RouteUpdate)) *serverWatch {
	cache, watch := p.router.cache.Load(), &serverWatch{}
	candidates := slices.DeleteFunc(p.router.listCandidates(), func(connection *rpc.Client) bool { return connection == polled })
	for serverID, server := range cache.servers {
		if server.connection != polled || !server.isLive || len(candidates) == 0 {
			continue
		}
		watch.watcher.Store(candidates[0])
		request := &pb.WatchServerRequest{ServerId: serverID, LiveVersion: server.version, Poll: poll}
		watch.PendingCall = clientrpc.WatchServer.Send(candidates[0], request, func(update *pb.RouteUpdate, err error) {
			if watcher := watch.watcher.Swap(nil); err == nil {
				onAnswer(watcher, update)
			}
		})
		break
	}
	return watch
}

type probeResult struct {
	connection *rpc.Client
	duration   time.Duration
	err        error
}

// selectServer returns the first server that answers a probe, or nil. preferred wins if it answers
// within one more round trip. Others are probed once it has failed or has been silent for the stall
// timeout. That doubles with each earlier move of the poll, so that a slow cluster is not polled in a loop.
func (p *poller) selectServer(ctx context.Context, preferred *rpc.Client, moveCount int) *rpc.Client {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, isPending, preferredAnswered := make(chan probeResult), map[*rpc.Client]bool{}, make(chan struct{}, 1)
	// Only probes use the connection of a seed, whose address may lead to another server by now.
	silences := map[*rpc.Client]silence{}
	recordSilence := func(connection *rpc.Client) {
		if p.router.isSeed(connection) {
			p.router.watchdog.recordUnansweredLookup(connection, silences[connection])
		}
	}
	startProbe := func(connection *rpc.Client) {
		isPending[connection], silences[connection] = true, silence{time.Now(), connection.GetProgress()}
		go func() {
			start := time.Now()
			err := probeServer(ctx, connection, firstReplyTimeout)
			if err == nil && connection == preferred {
				syncutil.SendSignal(preferredAnswered)
			}
			select {
			case results <- probeResult{connection, time.Since(start), err}:
			case <-ctx.Done():
			}
		}()
	}
	startProbe(preferred)
	readCount, silenceStart := preferred.GetReadCount(), time.Now()
	headStart := p.getStallTimeout() << min(moveCount, maxDoublingCount)
	roundEnd := time.After(headStart / stallRoundTripCount)
	backoff := clock.Backoff{Min: p.getStallTimeout() / 2, Max: probeInterval}
	var lastRefusing *rpc.Client
	for roundCount := 0; ; {
		select {
		case result := <-results:
			if result.err == nil {
				p.recordRoundTrip(result.duration)
				// Under an overload the order of replies is random, and a move costs a catalog request.
				select {
				case <-preferredAnswered:
					return preferred
				case <-time.After(result.duration):
					return result.connection
				}
			}
			p.router.failedServers.RecordFailure(result.connection)
			delete(isPending, result.connection)
			if rpc.GetFailure(result.err) == rpc.FailureNone {
				lastRefusing = result.connection
			} else if rpc.GetFailure(result.err) == rpc.FailureTimeout {
				recordSilence(result.connection)
			}
			if roundCount+moveCount > 0 {
				continue // Servers that refuse at once must not shorten the later rounds and moves.
			}
		case <-roundEnd:
			if latestReadCount := preferred.GetReadCount(); latestReadCount != readCount {
				readCount, silenceStart = latestReadCount, time.Now() // It is busy, not silent.
			}
			if roundCount == 0 && time.Since(silenceStart) < headStart {
				roundEnd = time.After(headStart / stallRoundTripCount)
				continue
			}
		case <-ctx.Done():
			return nil
		}
		if roundCount >= maxIdleRoundCount && lastRefusing != nil && (p.waiterCount.Load() > 0 || p.hasExpiredStall.Load()) {
			p.pollUnprobedServer(lastRefusing)
		}
		if roundCount >= maxIdleRoundCount && p.waiterCount.Load() == 0 {
			for connection := range isPending {
				recordSilence(connection)
			}
			return nil
		}
		candidates := slices.DeleteFunc(p.router.listCandidates(), func(connection *rpc.Client) bool { return isPending[connection] })
		if roundCount >= maxIdleRoundCount-2 { // Every cached address may be stale.
			p.router.moveSeedToFront(candidates)
		} else { // A killed process still accepts connections, and each would cost a key share.
			candidates = slices.DeleteFunc(candidates, p.router.cache.Load().isFailed)
		}
		for _, connection := range candidates[:min(len(candidates), hedgeCount)] {
			startProbe(connection)
		}
		roundCount, roundEnd = roundCount+1, time.After(backoff.TakeDelay())
	}
}
