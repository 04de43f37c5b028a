package coordinator

import (
	"bytes"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// An emptied region is merged once it has stayed empty for mergeDelay, unless it has
	// maxMergedRate requests a second.
	mergeDelay    = 15 * time.Second
	maxMergedRate = 100
	// maxMergesPerPass run at once.
	maxMergesPerPass = 32
)

// plannedMerge joins an emptied region to an adjacent one, on the owner of that one.
type plannedMerge struct{ emptied, neighbor *balanceRegion }

// isEmptied reports whether a region has lost all its rows. A region that never had one
// was split off for rows to come.
func isEmptied(manifest *pb.Manifest, report *pb.RegionReport) bool {
	return manifest.HasHeldRows && report.MemtableBytes == 0 &&
		!slices.ContainsFunc(manifest.Files, func(reference *pb.FileReference) bool { return !reference.HasOnlyRequests })
}

// regionBound is the start or the end of a region.
type regionBound struct {
	tableID uint64
	key     string
}

func getRegionBounds(route *pb.Route) (start, end regionBound) {
	return regionBound{route.TableId, string(route.StartKey)}, regionBound{route.TableId, string(route.EndKey)}
}

// mergePlanner remembers since when each emptied region has been empty.
type mergePlanner struct{ emptiedTimes map[uint64]time.Time }

// planMerges returns pairs in which each region appears at most once. It prefers emptied
// neighbors, so that a run of empty regions pauses a region with rows only once.
func (p *mergePlanner) planMerges(regions []*balanceRegion, now time.Time) (merges []plannedMerge) {
	previousTimes := p.emptiedTimes
	p.emptiedTimes = map[uint64]time.Time{}
	var due []*balanceRegion
	for _, region := range regions {
		if !region.isEmptied || region.requestRate >= maxMergedRate {
			continue
		}
		emptiedTime, isKnown := previousTimes[region.Route.RegionId]
		if !isKnown {
			emptiedTime = now
		}
		p.emptiedTimes[region.Route.RegionId] = emptiedTime
		if now.Sub(emptiedTime) >= mergeDelay {
			due = append(due, region)
		}
	}
	if len(due) == 0 {
		return nil
	}
	slices.SortFunc(due, func(a, b *balanceRegion) int { return bytes.Compare(a.Route.StartKey, b.Route.StartKey) })
	byStart, byEnd := map[regionBound]*balanceRegion{}, map[regionBound]*balanceRegion{}
	for _, region := range regions {
		start, end := getRegionBounds(region.Route)
		if start.key != "" {
			byStart[start] = region
		}
		if end.key != "" {
			byEnd[end] = region
		}
	}
	isPlanned := map[*balanceRegion]bool{}
	for _, region := range due {
		start, end := getRegionBounds(region.Route)
		neighbor, previous := byStart[end], byEnd[start]
		if previous != nil && (neighbor == nil || previous.isEmptied && !neighbor.isEmptied) {
			neighbor = previous
		}
		if neighbor != nil && !isPlanned[region] && !isPlanned[neighbor] && len(merges) < maxMergesPerPass {
			isPlanned[region], isPlanned[neighbor] = true, true
			merges = append(merges, plannedMerge{region, neighbor})
		}
	}
	return merges
}

// executeMerges returns when every merge has ended.
func (b *balancer) executeMerges(planner *planner, merges []plannedMerge) {
	var group errgroup.Group
	for _, merge := range merges {
		group.Go(func() error {
			err := b.mergeEmptiedRegion(planner, merge)
			if err != nil {
				b.exemptRegion(merge.emptied.Route.RegionId, failureExemption)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil && b.ctx.Err() == nil {
		b.config.Logger.Info("a merge of an empty region failed", "error", err)
	}
}

func (b *balancer) mergeEmptiedRegion(planner *planner, merge plannedMerge) error {
	left, right := merge.emptied.Route, merge.neighbor.Route
	if left.Incarnation != right.Incarnation {
		if err := b.moveRegion(b.ctx, planner, merge.emptied.Region, planner.candidates[right.ServerId].Server, "it is empty and will be merged"); err != nil {
			return err
		}
		left = queryCluster(b.tracker, func(c clusterView) *pb.Route { return c.Regions[left.RegionId].Route })
		if left.GetIncarnation() != right.Incarnation {
			return nil // A later pass plans again.
		}
		if err := b.checkOpen(b.ctx, left.Incarnation, []*pb.RegionTarget{newTarget(left)}, 0); err != nil {
			return err
		}
	}
	if bytes.Compare(left.StartKey, right.StartKey) > 0 {
		left, right = right, left
	}
	return b.mergeRegions(b.ctx, left, right)
}
