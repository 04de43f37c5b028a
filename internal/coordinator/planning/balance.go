package planning

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

const (
	// A server is hot when its request rate exceeds the mean by this factor and
	// by minExcessRate. Below that rate a move costs more than it gains.
	hotRateFactor = 1.5
	minExcessRate = 2000
	// A hot server gives up regions until it is within this factor of the mean.
	targetRateFactor = 1.1
	// Region counts are evened out when one deviates from the mean by more than
	// this fraction, and by more than one region.
	countTolerance = 0.15
	// Files are copied only between servers whose counts differ by more than this
	// fraction of the mean.
	copyTolerance = 0.05
	// In one pass a server splits, and sends or receives, at most this many
	// regions, and receives no more after maxMoveBytes must be copied to it.
	// Counts are exact, so their moves need not wait for the next report.
	maxSplitsPerServer     = 2
	maxMovesPerServer      = 8
	maxCountMovesPerServer = 40
	maxMoveBytes           = 1 << 30
)

// MovableRegion is a region that the balancer may split or move.
type MovableRegion struct {
	RatedRegion
	// OtherWindowBytes is the part of SizeBytes outside the largest time window.
	SizeBytes, OtherWindowBytes uint64
	// CanSplit is false after its owner found no split key.
	CanSplit bool
	// HasMovingLoad is set if the split that made it spread no load, as with ascending keys.
	HasMovingLoad bool
	IsEmptied     bool
	// RefusesMerge is set while its owner may refuse a merge, which it would do only after the neighbor's move.
	RefusesMerge bool
	// IsDisplaced is set while it waits to return to its preferred owner.
	IsDisplaced bool
	// IsUnderReplicated is set if a server of its replica set may lack files.
	IsUnderReplicated bool
}

// Split divides a region by size or by load.
type Split struct {
	Region *MovableRegion
	ByLoad bool
}

// Move gives a region to Target, which may be its owner, and its files to ReplicaIDs.
type Move struct {
	Region     *MovableRegion
	Target     *Candidate
	ReplicaIDs []uint64
	Reason     string
}

// BalancePlan is the work of one pass. Each region appears at most once.
type BalancePlan struct {
	Splits    []Split
	Moves     []Move
	IsPlanned map[*MovableRegion]bool
	// IsEqualizing is true while region counts are being evened out.
	IsEqualizing bool
}

// balanceServer is an eligible server during planning.
type balanceServer struct {
	*Candidate
	// owned holds its movable regions, busiest first, and held the movable
	// regions of other owners whose replica set includes it.
	owned, held []*MovableRegion
	moveCount   int
	copiedBytes uint64
}

func (s *balanceServer) hasBudget(maxMoveCount int) bool {
	return s.moveCount < maxMoveCount && s.copiedBytes < maxMoveBytes
}

// balancePass is the state of PlanBalance.
type balancePass struct {
	BalancePlan
	planner     *Planner
	servers     []*balanceServer
	serversByID map[uint64]*balanceServer
	meanCount   float64
	meanRate    float64
	// meanRateChange is the mean RateChange of the servers.
	meanRateChange  float64
	meanUtilization float64
}

// PlanBalance plans one pass over servers and their movable regions: splits, and then moves
// for request rates, for region counts and for disks. Each step sees the loads that the earlier
// ones leave, and skips their regions. wasEqualizing is IsEqualizing of the previous pass.
func (p *Planner) PlanBalance(servers []*Candidate, regions []*MovableRegion, splitLimits SplitLimits, wasEqualizing bool) BalancePlan {
	if len(servers) == 0 {
		return BalancePlan{}
	}
	var total Load
	var disks DiskUsage
	b := &balancePass{planner: p, serversByID: map[uint64]*balanceServer{}, BalancePlan: BalancePlan{IsPlanned: map[*MovableRegion]bool{}}}
	for _, candidate := range servers {
		server := &balanceServer{Candidate: candidate}
		b.servers, b.serversByID[server.Id] = append(b.servers, server), server
		total.AddRegions(server.RegionCount, server.RequestRate)
		b.meanRateChange += server.RateChange / float64(len(servers))
		disks = DiskUsage{disks.StoredBytes + server.Disk.StoredBytes, disks.FreeBytes + server.Disk.FreeBytes}
	}
	b.meanUtilization = disks.getUtilization(0)
	b.meanCount, b.meanRate = float64(total.RegionCount)/float64(len(servers)), total.RequestRate/float64(len(servers))
	for _, region := range regions {
		owner := b.serversByID[region.Route.ServerId]
		owner.owned = append(owner.owned, region)
		for _, serverID := range region.Manifest.ReplicaServerIds {
			if holder := b.serversByID[serverID]; holder != nil && holder != owner {
				holder.held = append(holder.held, region)
			}
		}
	}
	for _, server := range b.servers {
		slices.SortStableFunc(server.owned, func(a, b *MovableRegion) int { return cmp.Compare(b.RequestRate, a.RequestRate) })
		b.planSplits(server, splitLimits)
		if b.isStillHot(server) {
			b.planLoadMoves(server)
		}
	}
	if wasEqualizing || slices.ContainsFunc(b.servers, b.isCountUneven) {
		b.planCountMoves()
	}
	b.planDiskMoves()
	return b.BalancePlan
}

func getHotThreshold(meanRate float64) float64 {
	return max(hotRateFactor*meanRate, meanRate+minExcessRate)
}

func (b *balancePass) isHot(requestRate float64) bool {
	return requestRate > getHotThreshold(b.meanRate)
}

// isStillHot reports whether server is hot by its smoothed rate and by its latest
// one. The smoothed rate alone stays high long after a burst has ended.
func (b *balancePass) isStillHot(server *balanceServer) bool {
	return b.isHot(server.RequestRate) && server.RequestRate+server.RateChange > getHotThreshold(b.meanRate+b.meanRateChange)
}

func (b *balancePass) isCountUneven(server *balanceServer) bool {
	return math.Abs(float64(server.RegionCount)-b.meanCount) > max(1, countTolerance*b.meanCount)
}

// SplitLimits are the sizes above which a region splits. That of a time window bounds a compaction.
type SplitLimits struct{ WindowBytes, RegionBytes uint64 }

func (l SplitLimits) isExceededBy(region *MovableRegion) bool {
	return region.SizeBytes > min(getSplitBytes(region.Route.RegionId, l.RegionBytes), region.OtherWindowBytes+getSplitBytes(region.Route.RegionId, l.WindowBytes))
}

// getSplitBytes gives each region its own limit in the last quarter of maxBytes, so that
// regions of equal age do not split, and then compact, together.
func getSplitBytes(regionID, maxBytes uint64) uint64 {
	return maxBytes - rand.New(rand.NewPCG(regionID, 1)).Uint64N(maxBytes/4+1)
}

// planSplits splits large regions, and on a hot server the regions that are too
// busy for any server to receive.
func (b *balancePass) planSplits(server *balanceServer, limits SplitLimits) {
	splitCount := 0
	for _, region := range server.owned {
		byLoad := b.isStillHot(server) && !region.HasMovingLoad && region.RequestRate > max(b.meanRate, minExcessRate/2)
		if region.CanSplit && splitCount < maxSplitsPerServer && (byLoad || limits.isExceededBy(region)) {
			b.Splits = append(b.Splits, Split{region, byLoad})
			b.IsPlanned[region] = true
			splitCount++
		}
	}
}

// planLoadMoves moves busy regions of a hot server to the least busy servers.
func (b *balancePass) planLoadMoves(source *balanceServer) {
	for _, region := range source.owned {
		excessRate := source.RequestRate - targetRateFactor*b.meanRate
		// The small regions that remain could not remove the excess.
		if excessRate <= 0 || !source.hasBudget(maxMovesPerServer) || region.RequestRate < excessRate/(4*maxMovesPerServer) {
			return
		}
		if b.IsPlanned[region] {
			continue
		}
		var target *balanceServer
		for _, server := range b.servers {
			if server.hasBudget(maxMovesPerServer) && b.hasSpace(server, region) && (target == nil || server.RequestRate < target.RequestRate) {
				target = server
			}
		}
		if target == nil {
			continue
		}
		if resultRate := target.RequestRate + region.RequestRate; !b.isHot(resultRate) && resultRate < source.RequestRate {
			b.addOwnerMove(region, target, "its owner is hot")
		}
	}
}

// planCountMoves moves regions from servers above the mean count to servers
// below it: until no two counts differ by more than one where that needs no
// copy, and otherwise until they are within copyTolerance.
func (b *balancePass) planCountMoves() {
	servers := slices.SortedStableFunc(slices.Values(b.servers), func(a, b *balanceServer) int { return cmp.Compare(a.RegionCount, b.RegionCount) })
	// The emptiest servers fill first. Otherwise the others would copy regions
	// that a returned server still holds.
	targetCount := int(b.meanCount)
	if servers[0].RegionCount == targetCount {
		targetCount++
	}
	for _, target := range servers {
		for target.hasBudget(maxCountMovesPerServer) && target.RegionCount < targetCount {
			// A region whose files the target holds moves without a copy.
			region := b.selectCountMove(target, target.held)
			for index := len(servers) - 1; region == nil && index >= 0; index-- {
				if b.hasExcessRegion(servers[index], target) && b.exceedsCopyTolerance(servers[index], target) {
					region = b.selectCountMove(target, servers[index].owned)
				}
			}
			if region == nil {
				break
			}
			b.addOwnerMove(region, target, "region counts are uneven")
			b.IsEqualizing = true
		}
	}
}

func (b *balancePass) hasExcessRegion(source, target *balanceServer) bool {
	return source.hasBudget(maxCountMovesPerServer) && float64(source.RegionCount) > b.meanCount && source.RegionCount > target.RegionCount+1
}

func (b *balancePass) exceedsCopyTolerance(source, target *balanceServer) bool {
	return float64(source.RegionCount-target.RegionCount) > copyTolerance*b.meanCount
}

// selectCountMove returns the region of the fullest source that needs the fewest copies,
// and of those the one that best evens out the request rates, or nil.
func (b *balancePass) selectCountMove(target *balanceServer, regions []*MovableRegion) (best *MovableRegion) {
	var bestCount, bestKeptCount int
	var bestError float64
	copysets := b.planner.listCopysets(target.Id, 0)
	for _, region := range regions {
		source := b.serversByID[region.Route.ServerId]
		if !b.isMovable(region) || !b.hasExcessRegion(source, target) || !b.hasSpace(target, region) || b.isHot(target.RequestRate+region.RequestRate) {
			continue
		}
		idealRate := (source.RequestRate - target.RequestRate) / float64(source.RegionCount-target.RegionCount)
		rateError := math.Abs(region.RequestRate - idealRate)
		keptCount := placement.ReplicaCount
		if currentIDs := region.Manifest.ReplicaServerIds; !slices.Contains(currentIDs, target.Id) {
			keptCount = countCommon(selectClosest(copysets, currentIDs), currentIDs)
		}
		if best == nil || cmp.Or(cmp.Compare(bestCount, source.RegionCount), cmp.Compare(bestKeptCount, keptCount), cmp.Compare(rateError, bestError)) < 0 {
			best, bestCount, bestKeptCount, bestError = region, source.RegionCount, keptCount, rateError
		}
	}
	return best
}

// isMovable reports whether region may move for a reason other than a hot server. No file
// is copied in place of a server that is expected back.
func (b *balancePass) isMovable(region *MovableRegion) bool {
	return !b.IsPlanned[region] && !region.IsUnderReplicated && !region.IsEmptied && !region.IsDisplaced
}

func (b *balancePass) addOwnerMove(region *MovableRegion, target *balanceServer, reason string) {
	b.addMove(region, target, b.planner.SelectCopyset(target.Id, region.Manifest.ReplicaServerIds, region.Route.RegionId), reason)
}

func (b *balancePass) addMove(region *MovableRegion, target *balanceServer, replicaIDs []uint64, reason string) {
	if source := b.serversByID[region.Route.ServerId]; source != target {
		source.AddRegions(-1, -region.RequestRate)
		target.AddRegions(1, region.RequestRate)
		source.moveCount++
		target.moveCount++
	}
	currentIDs := region.Manifest.ReplicaServerIds
	for _, serverID := range slices.Concat(currentIDs, replicaIDs) {
		switch server := b.serversByID[serverID]; {
		case server == nil:
		case !slices.Contains(currentIDs, serverID):
			server.copiedBytes += region.SizeBytes
			server.Disk.addBytes(int64(region.SizeBytes))
		case !slices.Contains(replicaIDs, serverID):
			server.Disk.addBytes(-int64(region.SizeBytes))
		}
	}
	b.IsPlanned[region] = true
	b.Moves = append(b.Moves, Move{region, target.Candidate, replicaIDs, reason})
}
