package coordinator

import (
	"context"
	"errors"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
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

// fetchImpairment says why a server cannot make progress, or returns "". A server
// that the leader alone cannot reach keeps its lease but can report nothing, so
// a long silence is an impairment too, provided that most other servers answer.
func (l *leader) fetchImpairment(ctx context.Context, incarnation uint64, monitorStart time.Time) (string, error) {
	sample, err := l.fetchSample(ctx, incarnation)
	if err == nil {
		return sample.report.Impairment, nil
	}
	lastReply := monitorStart
	if last := l.reports.getSample(incarnation); last != nil {
		lastReply = last.time
	}
	deadline := lastReply.Add(l.getReportInterval() + unreachableTimeout)
	if time.Now().After(deadline) && hasHealthyMajority(l.tracker.directory.ListServers(), func(server *pb.Server) bool {
		other := l.reports.getSample(server.Incarnation)
		return other != nil && other.time.After(deadline)
	}) {
		return "it does not answer the coordinator leader", nil
	}
	return "", err
}

// unloadImpairedServer takes the regions from a server that has an
// impairment: by moves if it can complete them, and otherwise by a fence. It
// returns when the impairment or the incarnation ends.
func (l *leader) unloadImpairedServer(ctx context.Context, server *pb.Server, monitorStart time.Time) {
	for clock.Sleep(ctx, impairmentPollInterval) {
		impairment, err := l.fetchImpairment(ctx, server.Incarnation, monitorStart)
		if err != nil {
			continue
		}
		if impairment == "" {
			return
		}
		l.runLocked(func() { l.impairmentTimes[server.Id] = time.Now() })
		if len(l.tracker.listOwnedRegions(server.Incarnation)) == 0 || !l.checkHealthyMajority(ctx) {
			continue
		}
		err = errRepeat
		for deadline := time.Now().Add(maxImpairedDrainDuration); errors.Is(err, errRepeat) && time.Now().Before(deadline); {
			err = l.drainRegions(ctx, server, "its owner is impaired: "+impairment, impairedMoveTimeout)
		}
		if err != nil && l.checkHealthyMajority(ctx) && l.reserveImpairmentFence() {
			// The fence ends ctx, so it runs in the context of the term.
			if err := l.fenceIncarnation(l.ctx, server.Incarnation, "it is impaired: "+impairment); err != nil && l.ctx.Err() == nil {
				l.config.Logger.Warn("an impaired server was not fenced", "server", server.Name, "error", err)
			}
		}
	}
}

// checkHealthyMajority evaluates hasHealthyMajority on recent reports of all servers.
func (l *leader) checkHealthyMajority(ctx context.Context) bool {
	samples := l.collectSamples(ctx, l.getReportInterval()/2)
	return ctx.Err() == nil && hasHealthyMajority(l.tracker.directory.ListServers(), func(server *pb.Server) bool {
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

func (l *leader) reserveImpairmentFence() (isReserved bool) {
	l.runLocked(func() {
		if isReserved = time.Since(l.lastImpairmentFence) >= impairmentFenceInterval; isReserved {
			l.lastImpairmentFence = time.Now()
		}
	})
	return isReserved
}
