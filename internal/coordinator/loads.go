package coordinator

import (
	"maps"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// listRatedRegions returns the regions of incarnation with their last rates.
func (t *term) listRatedRegions(incarnation uint64) (rated []planning.RatedRegion) {
	sample := t.samples.Get(incarnation)
	for _, region := range t.tracker.listOwnedRegions(incarnation) {
		rated = append(rated, planning.RatedRegion{Region: region, RequestRate: sample.getRegion(region.Route.RegionId, region.Route.Epoch).requestRate})
	}
	return rated
}

// newPlanner returns a planner over the current servers. Their loads include
// what the recoveries and moves in progress will add.
func (t *term) newPlanner() *planning.Planner {
	suspects, _ := t.monitor.GetSuspects()
	var servers []*pb.Server
	var candidates []*planning.Candidate
	t.tracker.viewCluster(func(c clusterView) {
		servers = t.tracker.directory.ListServers()
		for _, server := range servers {
			if server.Live && !slices.Contains(suspects, server.Incarnation) {
				candidates = append(candidates, &planning.Candidate{Server: server, Load: planning.Load{RegionCount: len(c.regionsByOwner[server.Incarnation])}})
			}
		}
	})
	addedLoads := map[uint64][]planning.Load{}
	for _, recovery := range t.recoveries.Clone() {
		for serverID, added := range recovery.addedLoads {
			addedLoads[serverID] = append(addedLoads[serverID], added)
		}
	}
	for _, transition := range t.transitions.Clone() {
		addedLoads[transition.targetID] = append(addedLoads[transition.targetID], planning.Load{RegionCount: 1})
	}
	for _, candidate := range candidates {
		candidate.IsEligible = candidate.State == pb.Server_STATE_ACTIVE && !candidate.IsDemoted() && !t.wasImpaired.Get(candidate.Id)
		for _, added := range addedLoads[candidate.Id] {
			candidate.AddRegions(added.RegionCount, added.RequestRate)
		}
		if sample := t.samples.Get(candidate.Incarnation); sample != nil {
			candidate.AddRegions(0, sample.requestRate)
			candidate.RateChange = sample.rateChange
		}
	}
	return planning.NewPlanner(t.GetClusterVersion(), servers, candidates)
}

// newCreationPlanner is newPlanner for the regions of a new table. If no server is
// eligible, the active ones whose impairment has ended become so.
func (t *term) newCreationPlanner() *planning.Planner {
	planner := t.newPlanner()
	if len(planner.Eligible) > 0 {
		return planner
	}
	for _, serverID := range slices.Sorted(maps.Keys(planner.Candidates)) {
		candidate := planner.Candidates[serverID]
		sample := t.samples.Get(candidate.Incarnation)
		if candidate.State == pb.Server_STATE_ACTIVE && sample != nil && sample.report.Impairment == "" {
			candidate.IsEligible, planner.Eligible = true, append(planner.Eligible, candidate)
		}
	}
	return planner
}
