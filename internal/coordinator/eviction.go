package coordinator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/coordinator/serverhealth"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// evictionStreamCount is the number of concurrent handovers from a slow server. Each takes
// about ten of its round trips.
const evictionStreamCount = 32

// evictServer demotes a slow server, and makes one attempt to move each of its regions to the owner that a
// recovery would select. The server keeps its incarnation and its clients. See journal/slow-machines.md.
func (h *healthMonitor) evictServer(ctx context.Context, server *pb.Server, cause string) error {
	if !h.tracker.directory.GetServer(server.Id).IsDemoted() {
		if err := h.setDemotionCause(ctx, server, cause); err != nil {
			return err
		}
		h.events.recordEvent("slow", server.Name, "%s gives up its regions and receives no copies: %s", server.Name, cause)
	}
	planner, regions := h.loads.newPlanner(), h.sampler.listRatedRegions(server.Incarnation)
	planned := slices.DeleteFunc(planner.PlanRecovery(regions, planning.RecoveryPlan{}).NewRegions, func(region metastore.Region) bool {
		return !planner.Candidates[region.Route.ServerId].IsEligible
	})
	h.updateEvidence(server, func(e *serverhealth.Evidence) {
		if e.Eviction = cmp.Or(e.Eviction, serverhealth.Eviction{StartTime: time.Now(), RegionCount: len(regions)}); len(planned) == 0 {
			e.Eviction = serverhealth.Eviction{} // A fence would find no better owner either.
		}
	})
	if len(planned) == 0 {
		clock.Sleep(ctx, reconcileInterval)
		return nil
	}
	current := make(map[uint64]metastore.Region, len(regions))
	for _, region := range regions {
		current[region.Route.RegionId] = region.Region
	}
	_, errs := syncutil.CallEach(planned, evictionStreamCount, func(next metastore.Region) (struct{}, error) {
		region, target := current[next.Route.RegionId], planner.Candidates[next.Route.ServerId].Server
		return struct{}{}, h.balancer.transitions.executeMove(ctx, region.Route, target, &pb.MoveRegionRequest{
			ReplicaServerIds: next.Manifest.ReplicaServerIds, IsHandover: slices.Contains(region.Manifest.ReplicaServerIds, target.Id),
		}, server.Name+" is slow")
	})
	return cmp.Or(errs...)
}
