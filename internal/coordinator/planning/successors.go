package planning

import (
	"cmp"
	"math"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

// successorLimit is what a successor may receive beyond its share of the copysets: fraction of the
// share of one peer, plus extraCount. The fraction grows as the standard deviation does for a larger share.
type successorLimit struct{ fraction, extraCount float64 }

var (
	// Above crowdedLimit, a server's regions move to its other copysets until all are within spreadLimit.
	crowdedLimit = successorLimit{0.65, 3}
	spreadLimit  = successorLimit{0.25, 1}
)

const (
	// No replica moves for the successors while over one server in absentDivisor is unusable,
	// since the copysets are then temporary.
	absentDivisor = 10
	// minSpreadServerCount is the fewest servers of which a successor can own over 1.5 times its share after two failures.
	minSpreadServerCount = 7
	// A pass counts the successors of one server in successorCheckPeriod, and of those that are being spread.
	successorCheckPeriod = 8
)

// successorShares says where the regions of one owner go when it fails.
type successorShares struct {
	copysets [][]uint64
	// shares holds the fraction of the copysets, and counts the regions, of each successor.
	shares map[uint64]float64
	counts map[uint64]int
	// regionCount is at least the mean, so that a server that is being filled has its final limits.
	regionCount float64
}

func (s *successorShares) isAbove(limit successorLimit, successorID uint64, addedCount int) bool {
	const peerShare = 1.0 / (2 * placement.CopysetCount)
	share := max(s.shares[successorID], peerShare)
	return float64(s.counts[successorID]+addedCount) > (share+limit.fraction*math.Sqrt(share*peerShare))*s.regionCount+limit.extraCount
}

func (s *successorShares) getExcessCount(successorID uint64) float64 {
	return float64(s.counts[successorID]) - s.shares[successorID]*s.regionCount
}

func (b *balancePass) getSuccessors(owner *balanceServer) *successorShares {
	if owner.successors != nil {
		return owner.successors
	}
	owner.successors = &successorShares{
		copysets: b.planner.listCopysets(owner.Id, 0), shares: map[uint64]float64{}, counts: map[uint64]int{},
		regionCount: max(float64(len(owner.owned)), float64(len(b.Regions))/float64(len(b.servers))),
	}
	for _, copyset := range owner.successors.copysets {
		var buffer [placement.ReplicaCount]*pb.Server
		choices := placement.ListSuccessorChoices(owner.Server, b.planner.appendEligibleServers(buffer[:0], copyset))
		for _, choice := range choices {
			owner.successors.shares[choice.Id] += 1 / float64(placement.CopysetCount*len(choices))
		}
	}
	for _, region := range owner.owned {
		if region.HomeID == owner.Id && !b.IsPlanned[region] {
			b.addSuccession(owner, region, region.Manifest.ReplicaServerIds, 1)
		}
	}
	return owner.successors
}

func (b *balancePass) addSuccession(owner *balanceServer, region *Region, replicaIDs []uint64, count int) {
	b.getSuccessors(owner).counts[b.planner.selectSuccessor(region.Route.RegionId, owner.Server, replicaIDs)] += count
}

// crowdsSuccessor reports whether region, on replicaIDs, would bring a successor of owner above limit.
func (b *balancePass) crowdsSuccessor(limit successorLimit, owner *balanceServer, region *Region, replicaIDs []uint64) bool {
	return len(b.planner.servers) >= minSpreadServerCount &&
		b.getSuccessors(owner).isAbove(limit, b.planner.selectSuccessor(region.Route.RegionId, owner.Server, replicaIDs), 1)
}

// selectReplicaSet returns the replica set of region on target. One that must change becomes the
// copyset that needs the fewest copies, of those that crowd no successor.
func (b *balancePass) selectReplicaSet(target *balanceServer, region *Region) (best []uint64) {
	currentIDs, copysets := region.Manifest.ReplicaServerIds, b.getSuccessors(target).copysets
	if slices.Contains(currentIDs, target.Id) {
		return b.planner.selectReplicas(target.Id, currentIDs, region.Route.RegionId)
	}
	bestScore := -1
	for offset := range uint64(len(copysets)) {
		copyset := copysets[(region.Route.RegionId+offset)%uint64(len(copysets))]
		score := countCommon(copyset, currentIDs)
		if score+placement.ReplicaCount > bestScore && !b.crowdsSuccessor(spreadLimit, target, region, copyset) {
			score += placement.ReplicaCount
		}
		if score > bestScore {
			best, bestScore = copyset, score
		}
	}
	return best
}

// planSuccessorMoves gives one region of each server with a crowded successor another copyset.
func (b *balancePass) planSuccessorMoves() {
	serverCount := len(b.planner.servers)
	if serverCount < minSpreadServerCount || (serverCount-len(b.servers))*absentDivisor > serverCount ||
		slices.ContainsFunc(b.Regions, func(region *Region) bool {
			return region.HomeID != region.OwnerID && b.serversByID[region.HomeID] != nil
		}) {
		return
	}
	for _, owner := range b.servers {
		if owner.PendingStepCount > 0 || owner.CopyCount >= maxCopyCount || !b.spreadingServerIDs[owner.Id] && (owner.index+b.passCount)%successorCheckPeriod != 0 {
			continue
		}
		// While a holder is absent, the other one of its regions is their successor.
		if slices.ContainsFunc(owner.owned, func(region *Region) bool {
			return slices.ContainsFunc(region.Manifest.ReplicaServerIds, func(serverID uint64) bool { return b.serversByID[serverID] == nil })
		}) {
			continue
		}
		limit, successors := crowdedLimit, b.getSuccessors(owner)
		if b.spreadingServerIDs[owner.Id] {
			limit = spreadLimit
		}
		var crowdedIDs []uint64
		for successorID := range successors.counts {
			if successors.isAbove(limit, successorID, 0) {
				crowdedIDs = append(crowdedIDs, successorID)
			}
		}
		slices.SortFunc(crowdedIDs, func(left, right uint64) int {
			return cmp.Or(cmp.Compare(successors.getExcessCount(right), successors.getExcessCount(left)), cmp.Compare(left, right))
		})
		b.spreadingServerIDs[owner.Id] = len(crowdedIDs) > 0
		for _, crowdedID := range crowdedIDs {
			if b.planSuccessorMove(owner, crowdedID) {
				break
			}
		}
	}
}

// planSuccessorMove gives the region of crowdedID that needs the fewest copies a successor below its share, and reports whether it can.
func (b *balancePass) planSuccessorMove(owner *balanceServer, crowdedID uint64) bool {
	var best *Region
	var bestIDs []uint64
	var bestKeptCount int
	for _, region := range owner.owned {
		regionID, currentIDs := region.Route.RegionId, region.Manifest.ReplicaServerIds
		if b.planner.selectSuccessor(regionID, owner.Server, currentIDs) != crowdedID || !b.isMovable(region) {
			continue
		}
		for _, copyset := range owner.successors.copysets {
			keptCount := countCommon(copyset, currentIDs)
			if keptCount > bestKeptCount && owner.successors.getExcessCount(b.planner.selectSuccessor(regionID, owner.Server, copyset)) < 0 && b.acceptsCopies(region, copyset) {
				best, bestIDs, bestKeptCount = region, copyset, keptCount
			}
		}
	}
	if best != nil {
		b.addMove(Move{Region: best, Target: owner.Candidate, ReplicaIDs: bestIDs, Reason: "too many regions of its owner have one successor"})
	}
	return best != nil
}

// acceptsCopies reports whether replicaIDs are as safe as the replica set of region, and have room for it.
func (b *balancePass) acceptsCopies(region *Region, replicaIDs []uint64) bool {
	currentIDs := region.Manifest.ReplicaServerIds
	// The emptiest disk must not become a target for the replicas of the fullest.
	for _, serverID := range currentIDs {
		if holder := b.serversByID[serverID]; holder != nil && !slices.Contains(replicaIDs, serverID) && !b.mayLoseCopy(holder, region) {
			return false
		}
	}
	return len(replicaIDs) == placement.ReplicaCount && !slices.ContainsFunc(replicaIDs, func(serverID uint64) bool {
		holder := b.serversByID[serverID]
		return holder == nil || !slices.Contains(currentIDs, serverID) && (holder.isHot || !holder.mayCopy() || !b.isAmongEmptiest(holder, region))
	}) && b.planner.ring.CountRacks(replicaIDs) >= b.planner.ring.CountRacks(currentIDs)
}
