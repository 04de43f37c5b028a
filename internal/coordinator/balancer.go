package coordinator

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// settleDuration is how long the balancer waits after a server joins, leaves
	// or fails, and after a region opens, so that it sees the resulting load.
	settleDuration = 5 * time.Second
	// failureExemption is how long the balancer skips a region after a failed
	// attempt, and splitExemption how long after its owner found no split key.
	failureExemption = 30 * time.Second
	splitExemption   = 5 * time.Minute
)

// balancer moves, splits and merges the regions of live servers: to even out load, and to
// unload servers that are draining or impaired.
type balancer struct {
	*term
	// exemptions and splitFailureTimes are keyed by region id. A pass skips a
	// region until its exemption ends.
	exemptions          map[uint64]time.Time
	splitFailureTimes   map[uint64]time.Time
	lastImpairmentFence time.Time
}

func newBalancer(t *term) *balancer {
	return &balancer{term: t, exemptions: map[uint64]time.Time{}, splitFailureTimes: map[uint64]time.Time{}}
}

// exemptRegion makes the passes skip regionID for duration.
func (b *balancer) exemptRegion(regionID uint64, duration time.Duration) {
	b.runLocked(func() { b.exemptions[regionID] = time.Now().Add(duration) })
}

// runPasses executes one balancing pass per report interval.
func (b *balancer) runPasses() {
	var plan balancePlan
	var merger mergePlanner
	for clock.Sleep(b.ctx, b.getReportInterval()) {
		b.runLocked(func() {
			maps.DeleteFunc(b.exemptions, func(_ uint64, end time.Time) bool { return time.Now().After(end) })
			maps.DeleteFunc(b.splitFailureTimes, func(_ uint64, failed time.Time) bool { return time.Since(failed) > splitExemption })
		})
		if queryCluster(b.tracker, func(c clusterView) bool {
			return c.Settings.BalancerPaused || time.Since(c.lastMembershipChange) < settleDuration
		}) {
			continue
		}
		planner := b.newPlanner()
		servers, regions := b.collectBalanceInput(planner)
		plan = planBalance(servers, regions, b.config.SplitBytes, plan.isEqualizing)
		b.executeBalancePlan(planner, plan)
		b.executeMerges(planner, slices.DeleteFunc(merger.planMerges(regions, time.Now()), func(merge plannedMerge) bool {
			return plan.isPlanned[merge.emptied] || plan.isPlanned[merge.neighbor]
		}))
	}
}

// collectBalanceInput returns the preferred servers that answer, and those of
// their regions that the balancer may change.
func (b *balancer) collectBalanceInput(planner *planner) (servers []*candidate, regions []*balanceRegion) {
	var exemptions, splitFailureTimes map[uint64]time.Time
	b.runLocked(func() { exemptions, splitFailureTimes = maps.Clone(b.exemptions), maps.Clone(b.splitFailureTimes) })
	snapshot := b.GetCatalog()
	for _, server := range planner.preferred {
		sample := b.reports.getSample(server.Incarnation)
		if sample == nil || time.Since(sample.time) > 2*b.getReportInterval() || sample.report.Impairment != "" {
			continue
		}
		servers = append(servers, server)
		for _, region := range b.listRatedRegions(server.Incarnation) {
			route := region.Route
			open := sample.getRegion(route.RegionId, route.Epoch)
			if open.RegionReport != nil && sample.time.Sub(open.firstSeen) >= settleDuration && exemptions[route.RegionId].IsZero() &&
				snapshot.GetTable(route.TableId).GetState() == pb.Table_STATE_READY {
				regions = append(regions, &balanceRegion{
					ratedRegion: region, sizeBytes: open.FileBytes, canSplit: splitFailureTimes[route.RegionId].IsZero(),
					isEmptied: isEmptied(region.Manifest, open.RegionReport), isUnderReplicated: open.UnderReplicatedFileCount > 0,
				})
			}
		}
	}
	return servers, regions
}

// executeBalancePlan returns when every step has ended. Each server splits or
// receives one region at a time.
func (b *balancer) executeBalancePlan(planner *planner, plan balancePlan) {
	type step struct {
		regionID uint64
		execute  func() error
	}
	stepsByServer := map[uint64][]step{}
	for _, split := range plan.splits {
		route, reason := split.region.Route, "it is large"
		if split.byLoad {
			reason = "it is hot"
		}
		stepsByServer[route.ServerId] = append(stepsByServer[route.ServerId], step{route.RegionId, func() error {
			err := b.splitRegion(b.ctx, route, &pb.SplitRegionRequest{ByLoad: split.byLoad}, reason)
			if rpc.GetCode(err) == rpc.CodeInvalid {
				b.runLocked(func() { b.splitFailureTimes[route.RegionId] = time.Now() })
				return nil
			}
			return err
		}})
	}
	for _, move := range plan.moves {
		stepsByServer[move.target.Id] = append(stepsByServer[move.target.Id], step{move.region.Route.RegionId, func() error {
			return b.moveRegion(b.ctx, planner, move.region.Region, move.target.Server, move.reason)
		}})
	}
	var group sync.WaitGroup
	for _, steps := range stepsByServer {
		group.Go(func() {
			for _, step := range steps {
				if queryCluster(b.tracker, func(c clusterView) bool { return c.Settings.BalancerPaused }) {
					return
				}
				if err := step.execute(); err != nil && b.ctx.Err() == nil {
					b.config.Logger.Info("a balancing step failed", "region", step.regionID, "error", err)
					b.exemptRegion(step.regionID, failureExemption)
					return
				}
			}
		})
	}
	group.Wait()
}
