package coordinator

import (
	"maps"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/lease"
	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// loadModel supplies the planners with the load and the eligibility of each server.
type loadModel struct {
	tracker     *tracker
	monitor     *lease.Monitor
	sampler     *sampler
	transitions *transitionRunner
	// recoveries holds those in progress, by dead incarnation. The status shows them too.
	recoveries syncutil.Map[uint64, recoveryProgress]
	// wasImpaired holds, by server id, those that must not receive regions yet.
	wasImpaired syncutil.ExpiringMap[uint64, bool]
	// isUnproven holds, by process id, those that have stalled and have not shown their speed since.
	// Of those, hasJustStalled holds the ones within evictionExemption, and isFlapping those that were fenced again a moment ago.
	isUnproven, hasJustStalled, isFlapping syncutil.ExpiringMap[uint64, bool]
}

// newPlanner returns a planner over the current servers. Their loads include
// what the recoveries and moves in progress will add. It treats silentIncarnations as suspects.
func (m *loadModel) newPlanner(silentIncarnations ...uint64) *planning.Planner {
	suspects, _ := m.monitor.GetSuspects()
	suspects = slices.Concat(suspects, silentIncarnations)
	var servers []*pb.Server
	var regionCount int
	var candidates []*planning.Candidate
	m.tracker.viewCluster(func(c clusterView) {
		servers, regionCount = m.tracker.directory.ListServers(), len(c.Regions)
		for _, server := range servers {
			if server.Live && !server.IsProvisional() && !slices.Contains(suspects, server.Incarnation) {
				candidates = append(candidates, &planning.Candidate{
					Server: server, Load: planning.Load{RegionCount: len(c.regionsByOwner[server.Incarnation])}, ReturningCount: len(c.displacedRegions[server.Id]),
				})
			}
		}
	})
	addedLoads := map[uint64][]planning.Load{}
	for _, recovery := range m.recoveries.Clone() {
		for serverID, added := range recovery.addedLoads {
			addedLoads[serverID] = append(addedLoads[serverID], added)
		}
	}
	for _, transition := range m.transitions.inProgress.Clone() {
		addedLoads[transition.targetID] = append(addedLoads[transition.targetID], planning.Load{RegionCount: 1})
	}
	for _, candidate := range candidates {
		candidate.IsImpaired = candidate.IsDemoted() || m.wasImpaired.Get(candidate.Id) || m.isFlapping.Get(candidate.ProcessId)
		candidate.IsEligible = candidate.State == pb.Server_STATE_ACTIVE && !candidate.IsImpaired
		for _, added := range addedLoads[candidate.Id] {
			candidate.AddRegions(added.RegionCount, added.RequestRate)
		}
		if sample := m.sampler.latestSamples.Get(candidate.Incarnation); sample != nil {
			candidate.AddRegions(0, sample.requestRate)
		}
	}
	return planning.NewPlanner(servers, candidates, regionCount)
}

// newRecoveryPlanner is newPlanner in which the unproven servers are not eligible, unless they are half of all. They
// then receive only the regions whose standbys they have, because a slow machine takes seconds to replay a log.
func (m *loadModel) newRecoveryPlanner(silentIncarnations ...uint64) *planning.Planner {
	planner := m.newPlanner(silentIncarnations...)
	unproven := slices.DeleteFunc(slices.Clone(planner.Eligible), func(c *planning.Candidate) bool { return !m.isUnproven.Get(c.ProcessId) })
	if 2*len(unproven) < len(planner.Eligible) {
		for _, candidate := range unproven {
			candidate.IsEligible = false
		}
	}
	return planner
}

// newCreationPlanner is newPlanner for the regions of a new table. If no server is
// eligible, the active ones whose impairment has ended become so, or else the draining ones.
func (m *loadModel) newCreationPlanner() *planning.Planner {
	planner := m.newPlanner()
	for _, state := range []pb.Server_State{pb.Server_STATE_ACTIVE, pb.Server_STATE_DRAINING} {
		m.admitRecoveredServers(planner, state, func(*planning.Candidate) bool { return true })
	}
	return planner
}

// newRequestPlanner is newPlanner for an operator's request that needs one of the servers that isTarget
// accepts. The request does not wait out impairmentExclusion if that covers them all.
func (m *loadModel) newRequestPlanner(isTarget func(serverID uint64) bool) *planning.Planner {
	planner := m.newPlanner()
	m.admitRecoveredServers(planner, pb.Server_STATE_ACTIVE, func(candidate *planning.Candidate) bool {
		return isTarget(candidate.Id) && !candidate.IsDemoted() && m.sampler.getRecentSample(candidate.Incarnation) != nil
	})
	return planner
}

// admitRecoveredServers makes the targets in state that report no impairment eligible, unless a target already is.
func (m *loadModel) admitRecoveredServers(planner *planning.Planner, state pb.Server_State, isTarget func(*planning.Candidate) bool) {
	if slices.ContainsFunc(planner.Eligible, isTarget) {
		return
	}
	for _, serverID := range slices.Sorted(maps.Keys(planner.Candidates)) {
		candidate := planner.Candidates[serverID]
		sample := m.sampler.latestSamples.Get(candidate.Incarnation)
		if isTarget(candidate) && candidate.State == state && sample != nil && sample.report.Impairment == "" {
			candidate.IsEligible, planner.Eligible = true, append(planner.Eligible, candidate)
		}
	}
}
