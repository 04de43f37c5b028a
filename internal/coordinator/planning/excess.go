package planning

import (
	"cmp"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// CountLevel is a number of regions: the greatest of activeFactor times the mean of the active servers,
// presentFactor times the mean of those that are neither down nor evicted, and that mean plus extraCount.
type CountLevel struct{ activeFactor, presentFactor, extraCount float64 }

var (
	// The regions of absent servers go to few successors. One above excessLevel passes regions to their other holders.
	excessLevel = CountLevel{1.47, 1.08, 8}
	// RestLevel is where that ends. No region returns to a server at this level.
	RestLevel = CountLevel{1.38, 1.04, 4}
)

// ComputeCount returns the level in a cluster of servers with regionCount regions.
func (l CountLevel) ComputeCount(servers map[uint64]*pb.Server, regionCount int) int {
	var activeCount, presentCount float64
	for _, server := range servers {
		if server.State == pb.Server_STATE_ACTIVE {
			if activeCount++; server.Live && !server.IsDemoted() {
				presentCount++
			}
		}
	}
	presentMean := float64(regionCount) / max(presentCount, 1)
	return int(max(l.activeFactor*float64(regionCount)/max(activeCount, 1), l.presentFactor*presentMean, presentMean+l.extraCount))
}

// RaiseToHomeCount returns the limit at levelCount of a server that is the home of homeCount regions. It is above
// homeCount, so that all of them can return, even if two servers have each other's.
func RaiseToHomeCount(levelCount, homeCount int) int { return max(levelCount, homeCount+1) }

// planExcessMoves takes regions from the servers above excessLevel, the fullest first.
// The regions keep their homes and their replica sets.
func (b *balancePass) planExcessMoves() {
	// One absent server overfills a successor only in a small cluster, where it is usually restarting.
	if len(b.planner.servers)-len(b.servers) < 2 {
		return
	}
	excessCount := excessLevel.ComputeCount(b.planner.servers, b.planner.regionCount)
	search := excessSearch{b, RestLevel.ComputeCount(b.planner.servers, b.planner.regionCount), map[*balanceServer]bool{}}
	for _, source := range slices.SortedStableFunc(slices.Values(b.servers), func(left, right *balanceServer) int { return cmp.Compare(right.ownedCount, left.ownedCount) }) {
		if source.ownedCount <= excessCount {
			return
		}
		homeCount, stayingCount := int(b.tableCounts[allTablesID].counts[source.index]), source.ownedCount
		for _, region := range source.owned {
			if !b.IsPlanned[region] && search.isAboutToReturn(region) {
				stayingCount--
			}
		}
		if stayingCount <= RaiseToHomeCount(excessCount, homeCount) {
			continue
		}
		for range min(stayingCount-RaiseToHomeCount(search.restCount, homeCount), maxUrgentMovesPerServer) {
			for _, step := range search.findPath(source) {
				b.addMove(Move{
					Region: step.region, Target: step.target.Candidate, ReplicaIDs: step.region.Manifest.ReplicaServerIds,
					KeepsReplicas: true, Reason: "a server has too many regions",
				})
			}
		}
	}
}

// excessSearch finds moves that take one region from a server, and add one to a server below restCount.
type excessSearch struct {
	*balancePass
	restCount int
	// hasNoPath holds the servers that a failed search has reached.
	hasNoPath map[*balanceServer]bool
}

// excessStep gives region to target, which holds its files.
type excessStep struct {
	region *Region
	target *balanceServer
}

// isAboutToReturn reports whether region will leave its owner without a move of the balancer.
func (s excessSearch) isAboutToReturn(region *Region) bool {
	home := s.serversByID[region.HomeID]
	return region.HomeID != region.OwnerID && home != nil && !home.IsArriving && home.ownedCount < s.restCount &&
		!slices.ContainsFunc(region.Manifest.ReplicaServerIds, s.planner.IsUnreachable)
}

// findPath returns the fewest steps, the last one first, or nil. The servers that hold the files
// of source are often successors of the same servers, and must then pass on a region each.
func (s excessSearch) findPath(source *balanceServer) (path []excessStep) {
	if s.hasNoPath[source] {
		return nil
	}
	incomingSteps := map[*balanceServer]excessStep{source: {}}
	for frontier := []*balanceServer{source}; len(frontier) > 0; {
		if frontier = s.extendPaths(frontier, incomingSteps); len(frontier) == 0 {
			break
		}
		// A region of an absent server will move again anyway.
		getScore := func(server *balanceServer) int {
			count, region := server.ownedCount+server.ReturningCount, incomingSteps[server].region
			if count < s.restCount && region.HomeID != region.OwnerID {
				return count - s.restCount
			}
			return count
		}
		if last := slices.MinFunc(frontier, func(left, right *balanceServer) int { return cmp.Compare(getScore(left), getScore(right)) }); getScore(last) < s.restCount {
			for ; last != source; last = s.serversByID[incomingSteps[last].region.OwnerID] {
				path = append(path, incomingSteps[last])
			}
			return path
		}
	}
	for server := range incomingSteps {
		s.hasNoPath[server] = true
	}
	return nil
}

// extendPaths returns the further servers that can take a region of owners, and adds their steps to incomingSteps.
func (s excessSearch) extendPaths(owners []*balanceServer, incomingSteps map[*balanceServer]excessStep) (targets []*balanceServer) {
	for _, isDisplaced := range []bool{true, false} {
		for _, owner := range owners {
			for _, region := range owner.owned {
				if region.HomeID != region.OwnerID != isDisplaced || !region.MayBeHandedOver || s.IsPlanned[region] || s.isAboutToReturn(region) {
					continue
				}
				for _, serverID := range region.Manifest.ReplicaServerIds {
					target := s.serversByID[serverID]
					if _, isReached := incomingSteps[target]; !isReached && !s.hasNoPath[target] && target.holdsFiles(region) &&
						!target.IsArriving && !target.isHot && !target.HasFullDisk() && region.RequestRate <= s.getRoom(target, evennessLimit) {
						incomingSteps[target], targets = excessStep{region, target}, append(targets, target)
					}
				}
			}
		}
	}
	return targets
}
