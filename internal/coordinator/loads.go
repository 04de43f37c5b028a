package coordinator

import (
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// listRatedRegions returns the regions of incarnation with their last rates.
func (t *term) listRatedRegions(incarnation uint64) (rated []ratedRegion) {
	sample := t.reports.getSample(incarnation)
	for _, region := range t.tracker.listOwnedRegions(incarnation) {
		rated = append(rated, ratedRegion{region, sample.getRegion(region.Route.RegionId, region.Route.Epoch).requestRate})
	}
	return rated
}

// newPlanner returns a planner over the current servers. Their loads include
// what the recoveries and moves in progress will add.
func (t *term) newPlanner() *planner {
	suspects, _ := t.monitor.GetSuspects()
	var servers []*pb.Server
	var candidates []*candidate
	t.tracker.viewCluster(func(c clusterView) {
		servers = t.tracker.directory.ListServers()
		for _, server := range servers {
			if server.Live && !slices.Contains(suspects, server.Incarnation) {
				candidates = append(candidates, &candidate{Server: server, load: load{regionCount: len(c.regionsByOwner[server.Incarnation])}})
			}
		}
	})
	addedLoads := map[uint64]load{}
	addLoad := func(serverID uint64, added load) {
		added.addRegions(addedLoads[serverID].regionCount, addedLoads[serverID].requestRate)
		addedLoads[serverID] = added
	}
	t.runLocked(func() {
		for _, loads := range t.recoveryLoads {
			for serverID, added := range loads {
				addLoad(serverID, added)
			}
		}
		for _, transition := range t.transitions {
			addLoad(transition.targetID, load{regionCount: 1})
		}
		for _, candidate := range candidates {
			candidate.isPreferred = candidate.State == pb.Server_STATE_ACTIVE && candidate.Slowness == "" &&
				time.Since(t.impairmentTimes[candidate.Id]) > impairmentExclusion
		}
	})
	for _, candidate := range candidates {
		candidate.addRegions(addedLoads[candidate.Id].regionCount, addedLoads[candidate.Id].requestRate)
		if sample := t.reports.getSample(candidate.Incarnation); sample != nil {
			candidate.addRegions(0, sample.requestRate)
			candidate.rateChange = sample.rateChange
		}
	}
	return newPlanner(servers, candidates)
}
