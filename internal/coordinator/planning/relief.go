package planning

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

const (
	// A split by load makes at most maxPartCount parts, of at least minPartRate and minPartShare of the mean server's rate.
	maxPartCount, minPartRate, minPartShare = 128, 250, 0.04
	// Only a region with minSplitShare of its server's load is split. If a smaller one fits nowhere, the cluster lacks capacity.
	minSplitShare = 0.15
	// It makes at most one part for each server, or in a small cluster about maxSmallPartCount.
	maxSmallPartCount = 16
	// A region with indivisibleShare of its requests on one row has no split that spreads them.
	indivisibleShare = 0.9
	// A saturated server keeps only the indivisible region that has isolationShare of its load.
	isolationShare = 0.6
	// So does a server whose requests on that region take isolationCoreCount, since one thread serves a row.
	isolationCoreCount = 0.65
	// Below idleCoreCount, not even one thread is saturated, so an indivisible region does not delay the others.
	idleCoreCount = 0.6
	// A region that no server has room for moves only if its target then has this share of the source's load.
	maxExchangeShare = 0.8
	// urgentShare of the load of a saturated server leaves it without a copy, if any holder has the processors for it.
	// So does that of a server above urgentRateFactor times the mean, whose reports may not show its queue yet.
	urgentShare, urgentRateFactor = 0.5, 3
	// maxReliefCopyCount bounds the pending copies of large regions from a hot server.
	maxReliefCopyCount = 6
	// The copy of a region below smallRegionBytes is no reason to prefer a server with its files.
	smallRegionBytes = 1 << 20
	// maxPendingStepCount bounds the steps of earlier passes that a receiver may still be executing.
	maxPendingStepCount = 8
)

// planRelief takes load from the hot servers, the hottest first.
func (b *balancePass) planRelief() {
	sources := slices.DeleteFunc(slices.Clone(b.servers), func(server *balanceServer) bool { return !server.isHot })
	slices.SortStableFunc(sources, func(left, right *balanceServer) int { return cmp.Compare(right.rate, left.rate) })
	for _, source := range sources {
		if _, hasSplit := b.splitLoads[source.Id]; hasSplit && source.PendingStepCount > 0 {
			continue
		}
		delete(b.splitLoads, source.Id)
		slices.SortStableFunc(source.owned, func(left, right *Region) int { return cmp.Compare(right.RequestRate, left.RequestRate) })
		moveCount := len(b.Moves)
		if busiest := source.owned[0]; needsIsolation(source, busiest) {
			b.planIsolation(source, busiest)
		} else {
			b.planLoadSteps(source)
		}
		for _, move := range b.Moves[moveCount:] { // A target first works off the backlog that comes with the region.
			b.reliefTimes[source.Id], b.reliefTimes[move.Target.Id] = b.Time, b.Time
		}
	}
}

func needsIsolation(owner *balanceServer, region *Region) bool {
	share := region.getSustainedRate() * owner.scale / owner.rate
	return !isDivisible(region) && share > isolationShare &&
		(owner.isSaturated || share*owner.Saturation.Utilization*owner.Saturation.ProcessorCount > isolationCoreCount)
}

func isDivisible(region *Region) bool {
	return region.CanSplit && !region.HasMovingLoad && region.HottestRowShare < indivisibleShare && !isSingleRow(region)
}

func isSingleRow(region *Region) bool {
	suffix, hasPrefix := bytes.CutPrefix(region.Route.EndKey, region.Route.StartKey)
	return hasPrefix && string(suffix) == "\x00"
}

// planIsolation splits the hot row of busiest from its neighbors, and then moves all other regions of source away.
func (b *balancePass) planIsolation(source *balanceServer, busiest *Region) {
	if busiest.HottestRowShare >= indivisibleShare && busiest.CanSplit && !busiest.IsPinned && !isSingleRow(busiest) {
		b.addSplit(Split{busiest, true, 2})
		return
	}
	for _, region := range source.owned[1:] {
		if region.IsPinned || source.moveCount >= maxUrgentMovesPerServer {
			continue
		}
		// The server's share of the load is gone, so the others may exceed the mean.
		if target := b.selectReceiver(source, region, maxExchangeShare*source.rate); target != nil {
			b.addReliefMove(region, target, "another region saturates its owner")
		}
	}
}

// planLoadSteps brings source down to its limit. It splits the regions that no server
// has room for, and moves others only in a pass without such a split.
func (b *balancePass) planLoadSteps(source *balanceServer) {
	maxRate, maxMoveCount := b.getMaxRate(reliefLimit), min(max(2*maxMovesPerServer, len(b.servers)), maxUrgentMovesPerServer)
	if source.isSaturated {
		maxRate, maxMoveCount = min(b.meanRate, source.rate/source.scale*reliefLimit.utilization), maxUrgentMovesPerServer
	} else if saturation := source.Saturation; saturation.ProcessorCount > 0 && saturation.PeakUtilization*saturation.ProcessorCount < idleCoreCount && !isDivisible(source.owned[0]) {
		maxRate += source.owned[0].RequestRate
	}
	initialRate := source.rate
	if b.planLoadSplits(source, source.rate-maxRate) {
		return
	}
	for _, region := range source.owned {
		rate, excessRate := region.RequestRate*source.scale, source.rate-maxRate
		// The small regions that remain could not remove the excess.
		if excessRate <= 0 || source.moveCount >= maxMoveCount || rate < excessRate/float64(4*maxMoveCount) {
			return
		}
		if !isSteady(region) {
			continue
		}
		// A saturated server below the mean leaves all others above it.
		deficitRate := max(b.meanRate-source.rate, 0) / float64(max(len(b.servers)-1, 1))
		target := b.selectReceiver(source, region, b.getMaxRate(reliefLimit)+deficitRate)
		if region.SizeBytes > smallRegionBytes && !target.holdsFiles(region) {
			if holder := b.selectReceiver(source, region, b.getMaxHolderRate(source, initialRate)); holder.holdsFiles(region) {
				target = holder
			}
		}
		if target == nil && (!isDivisible(region) || rate < max(2*minPartRate, minSplitShare*source.rate)) {
			target = b.selectReceiver(source, region, maxExchangeShare*source.rate)
		}
		// A region whose copy waits counts as moved, and no later pass could give it to a holder. The parts of a split have the same holders.
		if target.holdsFiles(region) || target != nil && (source.CopyCount < maxReliefCopyCount || region.SizeBytes <= smallRegionBytes || region.IsFresh) {
			b.addReliefMove(region, target, "its owner is hot")
		}
	}
}

// getMaxHolderRate returns the rate up to which a holder takes a region of source that would otherwise be copied. The reads
// of source keep its copies at the lowest rate. To end its saturation, the holders may become hot, and pass their own regions on.
func (b *balancePass) getMaxHolderRate(source *balanceServer, initialRate float64) float64 {
	if (source.isSaturated || initialRate > urgentRateFactor*b.meanRate) && source.rate > (1-urgentShare)*initialRate {
		return maxExchangeShare * source.rate
	}
	return min(b.getMaxRate(evennessLimit), maxExchangeShare*source.rate)
}

// addReliefMove copies no file if target has most of them, not even in place of a replica that is down.
func (b *balancePass) addReliefMove(region *Region, target *balanceServer, reason string) {
	if !target.holdsFiles(region) {
		b.addOwnerMove(region, target, reason)
		return
	}
	replicaIDs := placement.SetPreferredOwner(region.Manifest.ReplicaServerIds, target.Id)
	b.addMove(Move{Region: region, Target: target.Candidate, ReplicaIDs: replicaIDs, KeepsReplicas: true, Reason: reason})
}

// isSteady reports whether a step for region would still help when it has ended.
func isSteady(region *Region) bool {
	return !region.IsPinned && 4*region.getSustainedRate() > region.RequestRate
}

// planLoadSplits reports whether it has planned any.
func (b *balancePass) planLoadSplits(source *balanceServer, excessRate float64) bool {
	var maxRoom, totalRoom float64
	for _, server := range b.servers {
		if room := b.getRoom(server, reliefLimit); room > 0 && server != source {
			maxRoom, totalRoom = max(maxRoom, room), totalRoom+room
		}
	}
	splitCount, partRate := 0, max(minPartRate, minPartShare*b.meanRate)
	for _, region := range source.owned {
		rate := region.RequestRate * source.scale
		if excessRate <= 0 || rate <= maxRoom || rate < max(2*partRate, minSplitShare*source.rate) || maxRoom < partRate {
			break
		}
		if isSteady(region) && isDivisible(region) {
			// Three parts for the mean room leave slack for unequal ones. Many parts divide evenly among all servers.
			partCount := int(min(math.Ceil(3*rate*float64(len(b.servers)-1)/totalRoom), rate/partRate, maxPartCount))
			if partCount > len(b.servers) {
				partCount = min(partCount, max(len(b.servers), maxSmallPartCount)) / len(b.servers) * len(b.servers)
			}
			b.addSplit(Split{region, true, max(partCount, 2)})
			excessRate, splitCount = excessRate-rate, splitCount+1
		}
	}
	return splitCount > 0
}

// selectReceiver returns the least loaded server that stays within maxRate and its processors, or nil.
// It prefers one that needs no large copy.
func (b *balancePass) selectReceiver(source *balanceServer, region *Region, maxRate float64) (best *balanceServer) {
	rate, isLarge := region.RequestRate*source.scale, region.SizeBytes > smallRegionBytes
	// The share of an idle region keeps all of them from going to one server.
	getScore := func(server *balanceServer) float64 {
		score := server.rate + float64(server.moveCount)*max(b.meanRate, minExcessRate)/float64(len(source.owned))/2
		if !server.holdsFiles(region) {
			if score++; isLarge || rate < minPartRate/2 {
				score += math.MaxUint32
			}
		}
		return score
	}
	for _, server := range b.servers {
		hasBudget := server.PendingStepCount < maxPendingStepCount && (server.hasBudget(maxUrgentMovesPerServer) || slices.Contains(region.Manifest.ReplicaServerIds, server.Id))
		if hasBudget && !server.isHot && !server.IsArriving && server.rate+rate <= maxRate && rate <= b.getProcessorRoom(server, reliefLimit) &&
			b.canStore(server, region) && (best == nil || getScore(server) < getScore(best)) {
			best = server
		}
	}
	return best
}
