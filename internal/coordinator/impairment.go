package coordinator

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

const (
	// impairmentPollInterval is the time between reports of an impaired server.
	// The leader acts on the second one.
	impairmentPollInterval = time.Second
	// impairedMoveTimeout is how long an impaired server has for one move.
	impairedMoveTimeout = 3 * time.Second
	// maxImpairedDrainDuration is how long it has for all moves. Its regions may be
	// unavailable meanwhile, and a recovery needs about a second.
	maxImpairedDrainDuration = 5 * time.Second
	// impairmentFenceInterval is the least time between two fences for impairment.
	impairmentFenceInterval = 5 * time.Second
	// impairmentExclusion is how long after its last impairment a server receives
	// no regions.
	impairmentExclusion = time.Minute
	// unreachableTimeout is how long a live server may leave its reports
	// unanswered before that counts as an impairment.
	unreachableTimeout = 8 * time.Second
)

// monitorIncarnation polls the reports of a live incarnation until its fence.
func (b *balancer) monitorIncarnation(ctx context.Context, incarnation uint64) error {
	server, unfenced, err := b.getLiveServer(incarnation)
	if err != nil {
		return nil // Fenced since the reconcile pass.
	}
	ctx, cancel := syncutil.LinkContexts(ctx, unfenced)
	defer cancel()
	start := time.Now()
	// The random first delay spreads the polls of all servers over the interval.
	for delay := rand.N(b.getReportInterval()); clock.Sleep(ctx, delay); delay = b.getReportInterval() {
		if impairment, _ := b.fetchImpairment(ctx, incarnation, start); impairment != "" {
			b.unloadImpairedServer(ctx, server, start)
		}
	}
	return nil
}

// fetchImpairment says why a server cannot make progress, or returns "". A server
// that the leader alone cannot reach keeps its lease but can report nothing, so
// a long silence is an impairment too, provided that most other servers answer.
func (b *balancer) fetchImpairment(ctx context.Context, incarnation uint64, monitorStart time.Time) (string, error) {
	sample, err := b.fetchSample(ctx, incarnation)
	if err == nil {
		return sample.report.Impairment, nil
	}
	lastReply := monitorStart
	if last := b.reports.getSample(incarnation); last != nil {
		lastReply = last.time
	}
	deadline := lastReply.Add(b.getReportInterval() + unreachableTimeout)
	if time.Now().After(deadline) && hasHealthyMajority(b.tracker.directory.ListServers(), func(server *pb.Server) bool {
		other := b.reports.getSample(server.Incarnation)
		return other != nil && other.time.After(deadline)
	}) {
		return "it does not answer the coordinator leader", nil
	}
	return "", err
}

// unloadImpairedServer takes the regions from a server that has an
// impairment: by moves if it can complete them, and otherwise by a fence. It
// returns when the impairment or the incarnation ends.
func (b *balancer) unloadImpairedServer(ctx context.Context, server *pb.Server, monitorStart time.Time) {
	for clock.Sleep(ctx, impairmentPollInterval) {
		impairment, err := b.fetchImpairment(ctx, server.Incarnation, monitorStart)
		if err != nil {
			continue
		}
		if impairment == "" {
			return
		}
		b.runLocked(func() { b.impairmentTimes[server.Id] = time.Now() })
		if len(b.tracker.listOwnedRegions(server.Incarnation)) == 0 || !b.checkHealthyMajority(ctx) {
			continue
		}
		err = errRepeat
		for deadline := time.Now().Add(maxImpairedDrainDuration); errors.Is(err, errRepeat) && time.Now().Before(deadline); {
			err = b.drainRegions(ctx, server, "its owner is impaired: "+impairment, impairedMoveTimeout)
		}
		if err != nil && b.checkHealthyMajority(ctx) && b.reserveImpairmentFence() {
			// The fence ends ctx, so it runs in the context of the term.
			if err := b.fenceIncarnation(b.ctx, server.Incarnation, "it is impaired: "+impairment); err != nil && b.ctx.Err() == nil {
				b.config.Logger.Warn("an impaired server was not fenced", "server", server.Name, "error", err)
			}
		}
	}
}

// checkHealthyMajority evaluates hasHealthyMajority on recent reports of all servers.
func (b *balancer) checkHealthyMajority(ctx context.Context) bool {
	samples := b.collectSamples(ctx, b.getReportInterval()/2)
	return ctx.Err() == nil && hasHealthyMajority(b.tracker.directory.ListServers(), func(server *pb.Server) bool {
		sample := samples[server.Incarnation]
		return sample != nil && sample.report.Impairment == ""
	})
}

// hasHealthyMajority reports whether other servers can do better than an impaired one:
// the healthy machines are enough for a replica set, and are the majority.
// Otherwise the cause is likely to be shared, and fences would spread it.
func hasHealthyMajority(servers []*pb.Server, isHealthy func(*pb.Server) bool) bool {
	healthyCount := placement.CountMachines(servers, isHealthy)
	liveCount := placement.CountMachines(servers, func(*pb.Server) bool { return true })
	return healthyCount >= placement.ReplicaCount && 2*healthyCount > liveCount
}

func (b *balancer) reserveImpairmentFence() (isReserved bool) {
	b.runLocked(func() {
		isReserved = time.Since(b.lastImpairmentFence) >= impairmentFenceInterval
		if isReserved {
			b.lastImpairmentFence = time.Now()
		}
	})
	return isReserved
}
