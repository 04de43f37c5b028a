package coordinator

import (
	"context"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/coordinator/serverhealth"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// Missing standbys keep a slow server's regions on it for at most replayTimeout, which covers their flushes and
	// a report. If no healthy server has a region's files either, the bound is standbyTimeout.
	replayTimeout, standbyTimeout = 4 * time.Second, 15 * time.Second
	// From maxAwaitedLatency on, the slow server delays its requests more than a replay would.
	maxAwaitedLatency = 250 * time.Millisecond
)

// evictServer demotes a slow server, and fences it if a recovery would find a better owner for some region. That
// needs no work of the slow machine, as a move does. See journal/slow-machines.md.
func (h *healthMonitor) evictServer(ctx context.Context, server *pb.Server, cause string) error {
	if !h.tracker.directory.GetServer(server.Id).IsDemoted() {
		if err := h.setDemotionCause(ctx, server, cause); err != nil {
			return err
		}
		h.events.recordEvent("slow", server.Name, "%s gives up its regions and receives no copies: %s", server.Name, cause)
	}
	if !h.waitForStandbys(ctx, server) {
		return nil
	}
	planner := h.loads.newPlanner()
	planned := planner.PlanRecovery(h.sampler.listRatedRegions(server.Incarnation), planning.RecoveryPlan{}).NewRegions
	if slices.ContainsFunc(planned, func(region metastore.Region) bool { return planner.Candidates[region.Route.ServerId].IsEligible }) {
		h.startFence(server, cause)
	}
	return nil
}

// waitForStandbys returns once the regions of server have standbys, or after the timeouts above.
// It reports whether server is still demoted. See journal/overlapping-failures.md.
func (h *healthMonitor) waitForStandbys(ctx context.Context, server *pb.Server) bool {
	for startTime := time.Now(); h.tracker.directory.GetServer(server.Id).IsDemoted(); {
		planner := h.loads.newPlanner()
		isAwaited := planner.NeedsRemoteOpen
		h.updateEvidence(server, func(e *serverhealth.Evidence) {
			if e.Latency < maxAwaitedLatency && time.Since(startTime) < replayTimeout {
				isAwaited = planner.LacksStandby
			}
		})
		if time.Since(startTime) >= standbyTimeout || !slices.ContainsFunc(h.sampler.listRatedRegions(server.Incarnation), isAwaited) {
			return true
		}
		if !clock.Sleep(ctx, recoveryRetryInterval) {
			break
		}
	}
	return false
}

// readmitServer ends a demotion before the end of its probation. The server must still show its speed before its regions return.
func (h *healthMonitor) readmitServer(ctx context.Context, server *pb.Server, cause string) error {
	if !h.tracker.directory.GetServer(server.Id).IsDemoted() {
		return nil
	}
	h.loads.markUnproven(server.ProcessId)
	h.events.recordEvent("healthy", server.Name, "%s is no longer evicted: %s", server.Name, cause)
	defer h.changed.NotifyAll() // The next decision evicts the slower server.
	return h.setDemotionCause(ctx, server, "")
}
