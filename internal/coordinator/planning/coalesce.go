package planning

import (
	"bytes"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// An emptied region is coalesced once it has stayed empty for coalesceDelay, unless it has
	// maxCoalescedRate requests a second.
	coalesceDelay    = 15 * time.Second
	maxCoalescedRate = 100
	// maxPairsPerPass bounds the time by which coalescing delays the next pass.
	maxPairsPerPass = 32
)

// RegionPair is an emptied region and an adjacent one, whose owner is to coalesce them.
type RegionPair struct{ Emptied, Neighbor *Region }

// regionBound is the start or the end of a region.
type regionBound struct {
	tableID uint64
	key     string
}

func getRegionBounds(route *pb.Route) (start, end regionBound) {
	return regionBound{route.TableId, string(route.StartKey)}, regionBound{route.TableId, string(route.EndKey)}
}

// CoalescePlanner remembers since when each emptied region has been empty.
type CoalescePlanner struct{ emptiedTimes map[uint64]time.Time }

// PlanPairs returns pairs in which each region appears at most once. It prefers emptied
// neighbors, so that a run of empty regions pauses a region with rows only once.
func (p *CoalescePlanner) PlanPairs(regions []*Region, now time.Time) (pairs []RegionPair) {
	previousTimes := p.emptiedTimes
	p.emptiedTimes = map[uint64]time.Time{}
	var due []*Region
	for _, region := range regions {
		if !region.IsEmptied || region.IsPinned || region.IsFresh || region.RequestRate >= maxCoalescedRate {
			continue
		}
		emptiedTime, isKnown := previousTimes[region.Route.RegionId]
		if !isKnown {
			emptiedTime = now
		}
		p.emptiedTimes[region.Route.RegionId] = emptiedTime
		if now.Sub(emptiedTime) >= coalesceDelay {
			due = append(due, region)
		}
	}
	if len(due) == 0 {
		return nil
	}
	slices.SortFunc(due, func(a, b *Region) int { return bytes.Compare(a.Route.StartKey, b.Route.StartKey) })
	byStart, byEnd := map[regionBound]*Region{}, map[regionBound]*Region{}
	for _, region := range regions {
		if region.RefusesMerge || region.IsPinned || region.IsFresh {
			continue
		}
		start, end := getRegionBounds(region.Route)
		if start.key != "" {
			byStart[start] = region
		}
		if end.key != "" {
			byEnd[end] = region
		}
	}
	isPlanned := map[*Region]bool{}
	for _, region := range due {
		start, end := getRegionBounds(region.Route)
		neighbor, previous := byStart[end], byEnd[start]
		if previous != nil && (neighbor == nil || previous.IsEmptied && !neighbor.IsEmptied) {
			neighbor = previous
		}
		if neighbor != nil && !isPlanned[region] && !isPlanned[neighbor] && len(pairs) < maxPairsPerPass {
			isPlanned[region], isPlanned[neighbor] = true, true
			pairs = append(pairs, RegionPair{region, neighbor})
		}
	}
	return pairs
}
