package coordinator

import (
	"cmp"
	"time"

	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
)

const (
	// A load that moves through the key space passes to the first or last part of a split, and each further split only
	// adds regions. It counts as moving if, from minSplitHold on, that part always has minGrowthFactor times its first rate.
	minGrowthFactor = 1.5
	// While its neighbor has under minSiblingShare of its rate, that part is not split for
	// minSplitHold, times splitHoldFactor for each earlier split of the same moving load.
	// From minSplitHold on, the part has grown, and the rest of the load may still be leaving its neighbor.
	minSiblingShare, minLateSiblingShare = 0.1, 0.5
	minSplitHold, maxSplitHold           = 10 * time.Second, time.Hour
	splitHoldFactor                      = 4
)

// outerPart is the first or last part of a split by load. After the split, only the passes use it.
type outerPart struct {
	siblingID uint64
	splitTime time.Time
	hold      time.Duration
	// firstRate is zero until a report has measured the part.
	firstRate float64
}

// recordOuterPart takes the ids of the region that was split, of its part, and of that one's neighbor.
func (b *balancer) recordOuterPart(wholeID, partID, siblingID uint64) {
	part := &outerPart{siblingID: siblingID, splitTime: time.Now(), hold: minSplitHold}
	if whole := b.outerParts.Get(wholeID); whole != nil {
		part.hold = min(splitHoldFactor*whole.hold, maxSplitHold)
	}
	b.outerParts.Set(partID, part, 2*maxSplitHold)
}

// markMovingLoads sets HasMovingLoad during the hold of a part, and forgets the parts whose load has
// stayed or ended. requestRates is keyed by region id.
func (b *balancer) markMovingLoads(regions []*planning.Region, requestRates map[uint64]float64) {
	for _, region := range regions {
		part := b.outerParts.Get(region.Route.RegionId)
		if part == nil {
			continue
		}
		part.firstRate = cmp.Or(part.firstRate, region.RequestRate)
		siblingRate, hasSibling := requestRates[part.siblingID]
		age, minShare := time.Since(part.splitTime), minSiblingShare
		if age >= minSplitHold {
			minShare = minLateSiblingShare
		}
		if age >= minSplitHold && region.RequestRate <= minGrowthFactor*part.firstRate {
			b.outerParts.Set(region.Route.RegionId, nil, 0)
		} else if age < part.hold && hasSibling && siblingRate < minShare*region.RequestRate {
			region.HasMovingLoad = true
		}
	}
}
