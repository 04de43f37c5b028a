package coordinator

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/lease"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/coordinator/serverhealth"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// impairedReportInterval is the time between the reports of an impaired server.
	impairedReportInterval = time.Second
	// impairmentExclusion is how long after its last impairment a server receives no regions.
	impairmentExclusion = time.Minute
	// flappingExclusion is the same after a repeated stall. Owners then have standbys on it again, which a recovery must use.
	flappingExclusion = 5 * time.Second
	// unreachableTimeout is how long a live server may leave its reports unanswered before
	// that counts as an impairment.
	unreachableTimeout = 8 * time.Second

	silenceCause, stopCause = "it is silent", "it has stopped"
)

// healthMonitor collects the evidence about each server, and executes what
// serverhealth.Decide makes of it. The leader fences a failed server only from here.
type healthMonitor struct {
	tracker  *tracker
	store    *metastore.Store
	monitor  *lease.Monitor
	tasks    *taskGroup
	events   *eventLog
	sampler  *sampler
	loads    *loadModel
	recovery *recovery
	balancer *balancer

	openFailures *openFailureDetector

	// mutex guards evidence, which is keyed by server id. It is taken after the mirror's lock.
	mutex    sync.Mutex
	evidence map[uint64]*serverhealth.Evidence
	// changed fires when a symptom is recorded.
	changed syncutil.Broadcast
}

// runDecisions decides after each change of the evidence, until the term ends.
func (h *healthMonitor) runDecisions() {
	for h.tasks.ctx.Err() == nil {
		membershipChanged, evidenceChanged := h.tracker.membershipChanged.WatchNext(), h.changed.WatchNext()
		suspects, suspectsChanged := h.monitor.GetSuspects()
		for _, decision := range h.decideActions(suspects) {
			h.startAction(decision)
		}
		interval := reconcileInterval
		if len(suspects) > 0 {
			interval = serverhealth.SilenceConfirmation / 10
		}
		select {
		case <-membershipChanged:
		case <-evidenceChanged:
		case <-suspectsChanged:
		case <-time.After(interval):
		case <-h.tasks.ctx.Done():
		}
	}
}

func (h *healthMonitor) decideActions(suspects []uint64) (decisions []serverhealth.Decision) {
	h.tracker.viewCluster(func(c clusterView) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		now := time.Now()
		servers, current := []*serverhealth.Evidence{}, map[uint64]*serverhealth.Evidence{}
		for _, server := range h.tracker.directory.ListServers() {
			e := h.evidence[server.Id]
			if e == nil {
				e = &serverhealth.Evidence{}
			} else if e.Server.Incarnation != server.Incarnation {
				e = &serverhealth.Evidence{FenceTime: e.FenceTime, Latency: e.Latency}
			}
			e.Server, e.RegionCount = server, len(c.regionsByOwner[server.Incarnation])
			var cause string
			if slices.Contains(suspects, server.Incarnation) {
				cause, e.IsStopped = silenceCause, h.monitor.HasSurrendered(server.Incarnation)
			}
			if e.IsStopped {
				cause = stopCause
			}
			e.Silence = e.Silence.Observe(cause, now)
			servers, current[server.Id] = append(servers, e), e
		}
		h.evidence, decisions = current, serverhealth.Decide(servers, now)
	})
	return decisions
}

func (h *healthMonitor) startAction(decision serverhealth.Decision) {
	server := decision.Server
	switch decision.Action {
	case serverhealth.Fence:
		h.startFence(server, decision.Cause)
	case serverhealth.Drain:
		h.updateEvidence(server, func(e *serverhealth.Evidence) { e.DrainTime = cmp.Or(e.DrainTime, time.Now()) })
		h.tasks.startTask("drain server", server.Id, func(ctx context.Context, _ uint64) error {
			err := h.balancer.drainRegions(ctx, server, decision.Cause)
			if errors.Is(err, errRepeat) {
				defer h.changed.NotifyAll() // The next decision continues the drain.
				return nil
			}
			return err
		})
	case serverhealth.Evict:
		h.tasks.startTask("evict server", server.Id, func(ctx context.Context, _ uint64) error { return h.evictServer(ctx, server, decision.Cause) })
	case serverhealth.Readmit:
		h.tasks.startTask("readmit server", server.Id, func(ctx context.Context, _ uint64) error { return h.readmitServer(ctx, server, decision.Cause) })
	}
}

func (h *healthMonitor) startFence(server *pb.Server, cause string) {
	h.tasks.startTask(recoveryTask, server.Incarnation, func(ctx context.Context, incarnation uint64) error {
		if cause == silenceCause || cause == stopCause { // A process that was only paused registers again.
			h.loads.isFlapping.Set(server.ProcessId, h.loads.isUnproven.Get(server.ProcessId), flappingExclusion)
			h.loads.markUnproven(server.ProcessId)
		}
		h.updateEvidence(server, func(e *serverhealth.Evidence) { e.FenceTime = time.Now() })
		return h.recovery.recoverIncarnation(ctx, incarnation, cause)
	})
}

func (h *healthMonitor) setDemotionCause(ctx context.Context, server *pb.Server, cause string) error {
	if err := h.store.UpdateServer(ctx, server.Id, func(stored *pb.Server) error {
		stored.DemotionCause = cause
		return nil
	}); err != nil {
		return err
	}
	return h.tracker.mirror.Sync(ctx)
}

// updateEvidence ignores a server that has taken another incarnation.
func (h *healthMonitor) updateEvidence(server *pb.Server, update func(*serverhealth.Evidence)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if e := h.evidence[server.Id]; e != nil && e.Server.Incarnation == server.Incarnation {
		update(e)
	}
}

// pollReports records the reports of a live incarnation until its fence. A server that the
// leader alone cannot reach keeps its lease but can report nothing, so that is an impairment too.
func (h *healthMonitor) pollReports(ctx context.Context, server *pb.Server) error {
	replyTime := time.Now()
	// The random first delay spreads the polls of all servers over the interval.
	for delay := rand.N(h.sampler.getReportInterval()); clock.Sleep(ctx, delay); {
		delay = h.sampler.getReportInterval()
		impairment := unreachableImpairment
		if sample, err := h.sampler.fetchSample(ctx, server.Incarnation); err == nil {
			impairment, replyTime = cmp.Or(sample.report.Impairment, h.openFailures.describeFailure(ctx, sample)), sample.time
		} else if time.Since(replyTime) < delay+unreachableTimeout {
			continue
		}
		h.updateEvidence(server, func(e *serverhealth.Evidence) {
			e.Impairment, e.ReportTime = e.Impairment.Observe(impairment, time.Now()), replyTime
			if impairment == "" {
				e.DrainTime = time.Time{}
			}
		})
		if impairment != "" {
			delay = impairedReportInterval
			h.loads.wasImpaired.Set(server.Id, true, impairmentExclusion)
			h.changed.NotifyAll()
		}
	}
	return nil
}

// publishReachability keeps IsUnreachable current in the record of a live incarnation. Such a server
// keeps its lease through its outbound connections, and would otherwise count as a live rack.
func (h *healthMonitor) publishReachability(ctx context.Context, server *pb.Server) error {
	for clock.Sleep(ctx, h.sampler.getReportInterval()) {
		isUnreachable := h.sampler.getRecentSample(server.Incarnation) == nil && h.confirmUnreachable(ctx, server.Incarnation)
		if ctx.Err() != nil || h.tracker.directory.GetServer(server.Id).GetIsUnreachable() == isUnreachable {
			continue
		}
		if err := h.store.UpdateServer(ctx, server.Id, func(stored *pb.Server) error {
			if stored.Incarnation == server.Incarnation {
				stored.IsUnreachable = isUnreachable
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// confirmUnreachable reports whether incarnation answers no call for unreachableTimeout. One call
// may take all of that time, so a server that only exceeds reportTimeout is reachable.
func (h *healthMonitor) confirmUnreachable(ctx context.Context, incarnation uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, unreachableTimeout)
	defer cancel()
	for {
		if _, err := h.sampler.caller.fetchReport(ctx, incarnation, &pb.ServerReportRequest{}); err == nil {
			return false
		}
		if !clock.Sleep(ctx, impairedReportInterval) {
			return h.sampler.getRecentSample(incarnation) == nil
		}
	}
}
