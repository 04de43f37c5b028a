package coordinator

import (
	"maps"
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

// runBalancer executes one balancing pass per report interval.
func (l *leader) runBalancer() {
	var plan balancePlan
	// splitFailureTimes is keyed by region id and guarded by l.mutex.
	splitFailureTimes := map[uint64]time.Time{}
	for clock.Sleep(l.ctx, l.getReportInterval()) {
		l.runLocked(func() {
			maps.DeleteFunc(l.exemptions, func(_ uint64, end time.Time) bool { return time.Now().After(end) })
			maps.DeleteFunc(splitFailureTimes, func(_ uint64, failed time.Time) bool { return time.Since(failed) > splitExemption })
		})
		if queryCluster(l.tracker, func(c clusterView) bool {
			return c.Settings.BalancerPaused || time.Since(c.lastMembershipChange) < settleDuration
		}) {
			continue
		}
		planner := l.newPlanner()
		servers, regions := l.collectBalanceInput(planner, splitFailureTimes)
		plan = planBalance(servers, regions, l.config.SplitBytes, plan.isEqualizing)
		l.executeBalancePlan(planner, plan, splitFailureTimes)
	}
}

// collectBalanceInput returns the preferred servers that answer, and those of
// their regions that the balancer may change.
func (l *leader) collectBalanceInput(planner *planner, splitFailureTimes map[uint64]time.Time) (servers []*candidate, regions []*balanceRegion) {
	var exemptions map[uint64]time.Time
	l.runLocked(func() { exemptions = maps.Clone(l.exemptions) })
	snapshot := l.GetCatalog()
	for _, server := range planner.preferred {
		sample := l.reports.getSample(server.Incarnation)
		if sample == nil || time.Since(sample.time) > 2*l.getReportInterval() || sample.report.Impairment != "" {
			continue
		}
		servers = append(servers, server)
		for _, region := range l.listRatedRegions(server.Incarnation) {
			route := region.Route
			open := sample.getRegion(route.RegionId, route.Epoch)
			if open.RegionReport != nil && sample.time.Sub(open.firstSeen) >= settleDuration && exemptions[route.RegionId].IsZero() &&
				snapshot.GetTable(route.TableId).GetState() == pb.Table_STATE_READY {
				regions = append(regions, &balanceRegion{region, open.FileBytes, splitFailureTimes[route.RegionId].IsZero()})
			}
		}
	}
	return servers, regions
}

// executeBalancePlan returns when every step has ended. Each server splits or
// receives one region at a time.
func (l *leader) executeBalancePlan(planner *planner, plan balancePlan, splitFailureTimes map[uint64]time.Time) {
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
			err := l.splitRegion(l.ctx, route, &pb.SplitRegionRequest{ByLoad: split.byLoad}, reason)
			if rpc.GetCode(err) == rpc.CodeInvalid {
				l.runLocked(func() { splitFailureTimes[route.RegionId] = time.Now() })
				return nil
			}
			return err
		}})
	}
	for _, move := range plan.moves {
		stepsByServer[move.target.Id] = append(stepsByServer[move.target.Id], step{move.region.Route.RegionId, func() error {
			return l.moveRegion(l.ctx, planner, move.region.Region, move.target.Server, move.reason)
		}})
	}
	var group sync.WaitGroup
	for _, steps := range stepsByServer {
		group.Go(func() {
			for _, step := range steps {
				if queryCluster(l.tracker, func(c clusterView) bool { return c.Settings.BalancerPaused }) {
					return
				}
				if err := step.execute(); err != nil && l.ctx.Err() == nil {
					l.config.Logger.Info("a balancing step failed", "region", step.regionID, "error", err)
					l.runLocked(func() { l.exemptions[step.regionID] = time.Now().Add(failureExemption) })
					return
				}
			}
		})
	}
	group.Wait()
}
