package coordinator

import (
	"cmp"
	"time"

	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
)

const (
	// A load that moves through the key space passes to the first or last part of a split, and each further split only
	// adds regions. So while its neighbor has under minSiblingShare of its rate, that part is not split during its hold.
	// From minSplitHold on, the part has grown, and the rest of the load may still be leaving its neighbor.
	minSiblingShare, minLateSiblingShare = 0.1, 0.5
	minSplitHold, maxSplitHold           = 10 * time.Second, time.Hour
	// The parts of such a part have its hold times splitHoldFactor, or times steadyHoldFactor if its load has stayed or
	// ended. Both exceed 1, which bounds the splits for a moving load even if it is misclassified.
	splitHoldFactor, steadyHoldFactor = 4, 2
	// A load has stayed or ended if, at any time from minSplitHold on, the part has at most
	// minGrowthFactor times its first rate, and its neighbor has minLateSiblingShare of its rate.
	minGrowthFactor = 1.5
)

// outerPart is the first or last part of a split by load. After the split, only the passes use it.
type outerPart struct {
	siblingID uint64
	splitTime time.Time
	hold      time.Duration
	// holdFactor multiplies hold for the parts of this part.
	holdFactor time.Duration
	// firstRate is zero until a report has measured the part.
	firstRate float64
}

// recordOuterPart takes the ids of the region that was split, of its part, and of that one's neighbor.
func (b *balancer) recordOuterPart(wholeID, partID, siblingID uint64) {
	part := &outerPart{siblingID: siblingID, splitTime: time.Now(), hold: minSplitHold, holdFactor: splitHoldFactor}
	if whole := b.outerParts.Get(wholeID); whole != nil {
		part.hold = min(whole.holdFactor*whole.hold, maxSplitHold)
	}
	b.outerParts.Set(partID, part, 2*maxSplitHold)
}

// markMovingLoads sets HasMovingLoad during the hold of a part, and lowers the holdFactor of the parts whose load has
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
		if hasSibling && siblingRate < minShare*region.RequestRate {
			region.HasMovingLoad = region.HasMovingLoad || age < part.hold
		} else if age >= minSplitHold && region.RequestRate <= minGrowthFactor*part.firstRate {
			part.holdFactor = steadyHoldFactor
		}
	}
}
