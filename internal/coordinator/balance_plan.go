package coordinator

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
)

// This file decides the balancer's splits and moves. It performs no I/O.
//
// Each kind of imbalance has a threshold that starts the work and a stricter
// goal that ends it, and no move makes its target cross a threshold. So a
// balanced cluster stays as it is.

const (
	// A server is hot when its request rate exceeds the mean by this factor and
	// by minExcessRate. Below that rate a move costs more than it gains.
	hotRateFactor = 1.5
	minExcessRate = 2000
	// A hot server gives up regions until it is within this factor of the mean.
	goalRateFactor = 1.1
	// Region counts are evened out when one deviates from the mean by more than
	// this fraction, and by more than one region.
	countTolerance = 0.15
	// Files are copied only between servers whose counts differ by more than this
	// fraction of the mean.
	copyTolerance = 0.05
	// In one pass a server splits, and sends or receives, at most this many
	// regions, and receives no more after maxMoveBytes must be copied to it.
	maxSplitsPerServer = 2
	maxMovesPerServer  = 8
	maxMoveBytes       = 1 << 30
)

// balanceRegion is a region that the balancer may split or move.
type balanceRegion struct {
	ratedRegion
	sizeBytes uint64
	// canSplit is false after its owner found no split key.
	canSplit  bool
	isEmptied bool
	// isUnderReplicated is set if a server of its replica set may lack files.
	isUnderReplicated bool
}

type plannedSplit struct {
	region *balanceRegion
	byLoad bool
}

type plannedMove struct {
	region *balanceRegion
	target *candidate
	reason string
}

// balancePlan is the work of one pass. Each region appears at most once.
type balancePlan struct {
	splits    []plannedSplit
	moves     []plannedMove
	isPlanned map[*balanceRegion]bool
	// isEqualizing is true while region counts are being evened out.
	isEqualizing bool
}

// balanceServer is a preferred server during planning.
type balanceServer struct {
	*candidate
	// owned holds its movable regions, busiest first, and held the movable
	// regions of other owners whose replica set includes it.
	owned, held []*balanceRegion
	moveCount   int
	copiedBytes uint64
}

func (s *balanceServer) hasBudget() bool {
	return s.moveCount < maxMovesPerServer && s.copiedBytes < maxMoveBytes
}

// balancePass is the state of planBalance.
type balancePass struct {
	balancePlan
	servers     []*balanceServer
	serversByID map[uint64]*balanceServer
	meanCount   float64
	meanRate    float64
	// meanRateChange is the mean rateChange of the servers.
	meanRateChange float64
}

// planBalance plans one pass over servers and their movable regions. wasEqualizing
// is isEqualizing of the previous pass.
func planBalance(servers []*candidate, regions []*balanceRegion, splitBytes uint64, wasEqualizing bool) balancePlan {
	if len(servers) == 0 {
		return balancePlan{}
	}
	var total load
	b := &balancePass{serversByID: map[uint64]*balanceServer{}, balancePlan: balancePlan{isPlanned: map[*balanceRegion]bool{}}}
	for _, candidate := range servers {
		server := &balanceServer{candidate: candidate}
		b.servers, b.serversByID[server.Id] = append(b.servers, server), server
		total.addRegions(server.regionCount, server.requestRate)
		b.meanRateChange += server.rateChange / float64(len(servers))
	}
	b.meanCount, b.meanRate = float64(total.regionCount)/float64(len(servers)), total.requestRate/float64(len(servers))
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
		slices.SortStableFunc(server.owned, func(a, b *balanceRegion) int { return cmp.Compare(b.requestRate, a.requestRate) })
		b.planSplits(server, splitBytes)
		if b.isStillHot(server) {
			b.planLoadMoves(server)
		}
	}
	if wasEqualizing || slices.ContainsFunc(b.servers, b.isCountUneven) {
		b.planCountMoves()
	}
	return b.balancePlan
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
	return b.isHot(server.requestRate) && server.requestRate+server.rateChange > getHotThreshold(b.meanRate+b.meanRateChange)
}

func (b *balancePass) isCountUneven(server *balanceServer) bool {
	return math.Abs(float64(server.regionCount)-b.meanCount) > max(1, countTolerance*b.meanCount)
}

// getSplitBytes gives each region its own limit in the last quarter of maxBytes, so that
// regions of equal age do not split, and then compact, together.
func getSplitBytes(regionID, maxBytes uint64) uint64 {
	return maxBytes - rand.New(rand.NewPCG(regionID, 1)).Uint64N(maxBytes/4+1)
}

// planSplits splits large regions, and on a hot server the regions that are too
// busy for any server to receive.
func (b *balancePass) planSplits(server *balanceServer, splitBytes uint64) {
	splitCount := 0
	for _, region := range server.owned {
		byLoad := b.isStillHot(server) && region.requestRate > max(b.meanRate, minExcessRate/2)
		if region.canSplit && splitCount < maxSplitsPerServer && (byLoad || region.sizeBytes > getSplitBytes(region.Route.RegionId, splitBytes)) {
			b.splits = append(b.splits, plannedSplit{region, byLoad})
			b.isPlanned[region] = true
			splitCount++
		}
	}
}

// planLoadMoves moves busy regions of a hot server to the least busy servers.
func (b *balancePass) planLoadMoves(source *balanceServer) {
	for _, region := range source.owned {
		excessRate := source.requestRate - goalRateFactor*b.meanRate
		// The small regions that remain could not remove the excess.
		if excessRate <= 0 || !source.hasBudget() || region.requestRate < excessRate/(4*maxMovesPerServer) {
			return
		}
		if b.isPlanned[region] {
			continue
		}
		var target *balanceServer
		for _, server := range b.servers {
			if server.hasBudget() && (target == nil || server.requestRate < target.requestRate) {
				target = server
			}
		}
		if resultRate := target.requestRate + region.requestRate; !b.isHot(resultRate) && resultRate < source.requestRate {
			b.addMove(region, target, "its owner is hot")
		}
	}
}

// planCountMoves moves regions from servers above the mean count to servers
// below it: until no two counts differ by more than one where that needs no
// copy, and otherwise until they are within copyTolerance.
func (b *balancePass) planCountMoves() {
	servers := slices.SortedStableFunc(slices.Values(b.servers), func(a, b *balanceServer) int { return cmp.Compare(a.regionCount, b.regionCount) })
	// The emptiest servers fill first. Otherwise the others would copy regions
	// that a returned server still holds.
	goalCount := int(b.meanCount)
	if servers[0].regionCount == goalCount {
		goalCount++
	}
	for _, target := range servers {
		for target.hasBudget() && target.regionCount < goalCount {
			// A region whose files the target holds moves without a copy.
			region := b.selectCountMove(target, target.held)
			for index := len(servers) - 1; region == nil && index >= 0; index-- {
				if b.canDonate(servers[index], target) && b.isWorthCopying(servers[index], target) {
					region = b.selectCountMove(target, servers[index].owned)
				}
			}
			if region == nil {
				break
			}
			b.addMove(region, target, "region counts are uneven")
			b.isEqualizing = true
		}
	}
}

func (b *balancePass) canDonate(source, target *balanceServer) bool {
	return source.hasBudget() && float64(source.regionCount) > b.meanCount && source.regionCount > target.regionCount+1
}

func (b *balancePass) isWorthCopying(source, target *balanceServer) bool {
	return float64(source.regionCount-target.regionCount) > copyTolerance*b.meanCount
}

// selectCountMove returns the region of the fullest donor that best evens out
// the request rates as well, or nil.
func (b *balancePass) selectCountMove(target *balanceServer, regions []*balanceRegion) (best *balanceRegion) {
	var bestCount int
	var bestError float64
	for _, region := range regions {
		source := b.serversByID[region.Route.ServerId]
		if b.isPlanned[region] || region.isUnderReplicated || region.isEmptied || !b.canDonate(source, target) || b.isHot(target.requestRate+region.requestRate) {
			continue
		}
		idealRate := (source.requestRate - target.requestRate) / float64(source.regionCount-target.regionCount)
		rateError := math.Abs(region.requestRate - idealRate)
		if best == nil || cmp.Or(cmp.Compare(bestCount, source.regionCount), cmp.Compare(rateError, bestError)) < 0 {
			best, bestCount, bestError = region, source.regionCount, rateError
		}
	}
	return best
}

func (b *balancePass) addMove(region *balanceRegion, target *balanceServer, reason string) {
	source := b.serversByID[region.Route.ServerId]
	source.addRegions(-1, -region.requestRate)
	target.addRegions(1, region.requestRate)
	source.moveCount++
	target.moveCount++
	if !slices.Contains(region.Manifest.ReplicaServerIds, target.Id) {
		target.copiedBytes += region.sizeBytes
	}
	b.isPlanned[region] = true
	b.moves = append(b.moves, plannedMove{region, target.candidate, reason})
}
