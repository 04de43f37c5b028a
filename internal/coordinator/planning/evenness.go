package planning

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

const (
	// Counts are evened out when one deviates from the mean by more than this fraction, and by more than one region.
	countTolerance = 0.15
	// Files are copied only between servers whose counts differ by more than this fraction of the mean.
	copyTolerance = 0.05
	// maxComparedCount bounds the regions of one server among which a move that copies files is chosen.
	maxComparedCount = 48
	// allTablesID stands for the regions of all tables.
	allTablesID = math.MaxUint64
)

// regionCounts holds the regions of a table that have each server as their home, by its index.
type regionCounts struct {
	tableID uint64
	counts  []int32
	// mean omits the servers that receive no regions.
	mean float64
}

func (b *balancePass) countRegions() {
	b.tableCounts = map[uint64]*regionCounts{allTablesID: {tableID: allTablesID, counts: make([]int32, len(b.servers))}}
	for _, region := range b.Regions {
		if tableID := region.Route.TableId; b.tableCounts[tableID] == nil {
			b.tableCounts[tableID] = &regionCounts{tableID: tableID, counts: make([]int32, len(b.servers))}
		}
		b.addCount(region, b.serversByID[region.HomeID], 1)
	}
}

// addCount accepts a nil server.
func (b *balancePass) addCount(region *Region, server *balanceServer, count int32) {
	if server != nil {
		b.tableCounts[region.Route.TableId].counts[server.index] += count
		b.tableCounts[allTablesID].counts[server.index] += count
	}
}

// planCountMoves evens out each table, and then the totals. While the totals are
// uneven, as after a server is added, a table needs no deviation of its own to start.
func (b *balancePass) planCountMoves() {
	receivers := slices.DeleteFunc(slices.Clone(b.servers), func(server *balanceServer) bool {
		return b.Time.Sub(b.hotTimes[server.Id]) < hotMemory || b.getRoom(server, evennessLimit) < 0 || server.HasFullDisk()
	})
	if len(receivers) == 0 {
		return
	}
	hasPendingSteps := slices.ContainsFunc(b.servers, func(server *balanceServer) bool { return server.PendingStepCount > 0 || server.hasNewParts })
	wasUneven, hasUnevenTotals := b.unevenTableIDs, b.isUneven(b.tableCounts[allTablesID], receivers)
	b.unevenTableIDs = map[uint64]bool{}
	for _, tableID := range slices.Sorted(maps.Keys(b.tableCounts)) {
		table, moveCount := b.tableCounts[tableID], len(b.Moves)
		if b.isUneven(table, receivers) || hasUnevenTotals || wasUneven[tableID] || wasUneven[allTablesID] {
			isExhausted := b.evenOutCounts(table, receivers)
			b.unevenTableIDs[tableID] = isExhausted || hasPendingSteps || len(b.Moves) > moveCount
		}
	}
}

// isUneven also sets table.mean.
func (b *balancePass) isUneven(table *regionCounts, receivers []*balanceServer) bool {
	totalCount, minCount, maxCount := int32(0), int32(math.MaxInt32), slices.Max(table.counts)
	for _, server := range receivers {
		totalCount, minCount = totalCount+table.counts[server.index], min(minCount, table.counts[server.index])
	}
	table.mean = float64(totalCount) / float64(len(receivers))
	return max(float64(maxCount)-table.mean, table.mean-float64(minCount)) > max(1, countTolerance*table.mean)
}

// evenOutCounts moves regions from servers above the mean count to servers below it: until no two counts
// differ by more than one where that needs no copy, and otherwise until they are within copyTolerance.
// It reports whether the budget of a server has ended that.
func (b *balancePass) evenOutCounts(table *regionCounts, receivers []*balanceServer) (isExhausted bool) {
	totals := b.tableCounts[allTablesID]
	compareCounts := func(left, right *balanceServer) int {
		return cmp.Or(cmp.Compare(table.counts[left.index], table.counts[right.index]), cmp.Compare(totals.counts[left.index], totals.counts[right.index]))
	}
	minCount := table.counts[slices.MinFunc(receivers, compareCounts).index]
	if slices.Max(table.counts) <= minCount+1 {
		return false
	}
	// The emptiest servers fill first. Otherwise the others would copy regions that a returned server still holds.
	targetCount := max(int32(table.mean), minCount+1)
	sources := slices.DeleteFunc(slices.Clone(b.servers), func(server *balanceServer) bool {
		return float64(table.counts[server.index]) <= table.mean || !slices.ContainsFunc(server.owned, func(region *Region) bool { return table.hasRegion(region) && b.isMovable(region) })
	})
	for _, target := range slices.SortedStableFunc(slices.Values(receivers), compareCounts) {
		for len(sources) > 0 && table.counts[target.index] < targetCount {
			if !target.isAvailable(maxCountMovesPerServer) {
				isExhausted = true
				break
			}
			// A region whose files the target holds moves without a copy.
			region := b.selectCountMove(table, target, target.held, compareCounts)
			if region == nil {
				slices.SortStableFunc(sources, compareCounts)
			}
			for index := len(sources) - 1; region == nil && index >= 0; index-- {
				if source := sources[index]; b.hasExcessRegion(table, source, target) && float64(table.counts[source.index]-table.counts[target.index]) > copyTolerance*table.mean {
					region = b.selectCountMove(table, target, source.owned, compareCounts)
				}
			}
			if region == nil {
				break
			}
			b.addOwnerMove(region, target, "region counts are uneven")
		}
	}
	return isExhausted
}

func (c *regionCounts) hasRegion(region *Region) bool {
	return c.tableID == allTablesID || c.tableID == region.Route.TableId
}

func (b *balancePass) hasExcessRegion(table *regionCounts, source, target *balanceServer) bool {
	count := table.counts[source.index]
	return float64(count) > table.mean && count > table.counts[target.index]+1 && source.isAvailable(maxCountMovesPerServer) && !source.hasNewParts
}

// selectCountMove returns the region of the fullest source that needs the fewest copies,
// and of those the one that best evens out the request rates, or nil.
func (b *balancePass) selectCountMove(table *regionCounts, target *balanceServer, regions []*Region, compareCounts func(left, right *balanceServer) int) (best *Region) {
	var bestSource *balanceServer
	var bestKeptCount, comparedCount int
	var bestError float64
	room, copysets := b.getRoom(target, evennessLimit), b.getSuccessors(target).copysets
	for _, region := range regions {
		if !table.hasRegion(region) {
			continue
		}
		source, ownCounts := b.serversByID[region.OwnerID], b.tableCounts[region.Route.TableId].counts
		// A move for the totals must not make its table less even.
		if source == nil || !b.hasExcessRegion(table, source, target) || ownCounts[source.index] <= ownCounts[target.index] ||
			best != nil && compareCounts(source, bestSource) < 0 ||
			max(region.RequestRate, region.PreviousRate)*source.scale > room || !b.isMovable(region) || !b.canStore(target, region) {
			continue
		}
		idealRate := (source.rate - target.rate) / float64(table.counts[source.index]-table.counts[target.index])
		rateError, keptCount := math.Abs(region.RequestRate-idealRate), len(region.Manifest.ReplicaServerIds)
		isBetter := func() bool {
			return best == nil || cmp.Or(compareCounts(bestSource, source), cmp.Compare(bestKeptCount, keptCount), cmp.Compare(rateError, bestError)) < 0
		}
		if currentIDs := region.Manifest.ReplicaServerIds; !slices.Contains(currentIDs, target.Id) {
			if comparedCount++; comparedCount > maxComparedCount {
				break
			}
			// The closest copyset is a cheap upper bound.
			if keptCount = countCommon(selectClosest(copysets, currentIDs), currentIDs); isBetter() {
				keptCount = countCommon(b.selectReplicaSet(target, region), currentIDs)
			}
		}
		if isBetter() {
			best, bestSource, bestKeptCount, bestError = region, source, keptCount, rateError
		}
	}
	return best
}
