package coordinator

import (
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// listRatedRegions returns the regions of incarnation with their last rates.
func (l *leader) listRatedRegions(incarnation uint64) (rated []ratedRegion) {
	sample := l.reports.getSample(incarnation)
	for _, region := range l.tracker.listOwnedRegions(incarnation) {
		rated = append(rated, ratedRegion{region, sample.getRegion(region.Route.RegionId, region.Route.Epoch).requestRate})
	}
	return rated
}

// newPlanner returns a planner over the current servers. Their loads include
// what the recoveries and moves in progress will add.
func (l *leader) newPlanner() *planner {
	suspects, _ := l.monitor.GetSuspects()
	var servers []*pb.Server
	var candidates []*candidate
	l.tracker.viewCluster(func(c clusterView) {
		servers = l.tracker.directory.ListServers()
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
	l.runLocked(func() {
		for _, progress := range l.recoveries {
			for serverID, added := range progress.addedLoads {
				addLoad(serverID, added)
			}
		}
		for _, transition := range l.transitions {
			addLoad(transition.targetID, load{regionCount: 1})
		}
		for _, candidate := range candidates {
			candidate.isPreferred = candidate.State == pb.Server_STATE_ACTIVE && time.Since(l.impairmentTimes[candidate.Id]) > impairmentExclusion
		}
	})
	for _, candidate := range candidates {
		candidate.addRegions(addedLoads[candidate.Id].regionCount, addedLoads[candidate.Id].requestRate)
		if sample := l.reports.getSample(candidate.Incarnation); sample != nil {
			candidate.addRegions(0, sample.requestRate)
			candidate.rateChange = sample.rateChange
		}
	}
	return newPlanner(servers, candidates)
}
