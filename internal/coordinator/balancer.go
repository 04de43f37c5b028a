package coordinator

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/clustertime"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/wal"
)

const (
	// membershipDelay is how long the balancer waits after a server joins, leaves or fails, so
	// that it sees the others of a group. stabilizationDelay is how long it leaves a region that
	// has opened, so that it sees its load.
	membershipDelay    = 2 * time.Second
	stabilizationDelay = 5 * time.Second
	// failureExemption is how long the balancer skips a region after a failed
	// attempt, and splitExemption how long after its owner found no split key.
	failureExemption = 30 * time.Second
	splitExemption   = 5 * time.Minute
	// A load that moves through the key space, as that of ascending keys does, ends up in one half
	// after every split. So for loadSplitMemory, a half is not split by load again while the
	// other has under minSiblingShare of its requests.
	loadSplitMemory = time.Hour
	minSiblingShare = 0.1
	// regionCapacityDivisor keeps a region so small that its compaction fits the reserve of a full disk.
	regionCapacityDivisor = 64
)

// balancer moves, splits and coalesces the regions of live servers: to even out load, and to
// drain servers.
type balancer struct {
	termCtx     context.Context
	splitBytes  uint64
	logger      *slog.Logger
	tracker     *tracker
	store       *metastore.Store
	logs        wal.Environment
	events      *eventLog
	sampler     *sampler
	transitions *transitionRunner
	loads       *loadModel
	timeKeeper  *clustertime.Keeper

	// The keys are region ids. The passes skip an exempt region.
	exemptions, lacksSplitKey syncutil.ExpiringMap[uint64, bool]
	// siblingIDs holds the other half of each recent split by load.
	siblingIDs syncutil.ExpiringMap[uint64, uint64]
}

func (b *balancer) isExempt(regionID uint64) bool { return b.exemptions.Get(regionID) }

// runPasses executes one balancing pass per report interval.
func (b *balancer) runPasses() {
	var plan planning.BalancePlan
	var coalescer planning.CoalescePlanner
	for clock.Sleep(b.termCtx, b.sampler.getReportInterval()) {
		if queryCluster(b.tracker, func(c clusterView) bool {
			return c.Settings.BalancerPaused || time.Since(c.lastMembershipChange) < membershipDelay
		}) {
			continue
		}
		planner := b.loads.newPlanner()
		servers, regions := b.collectBalanceInput(planner)
		plan = planner.PlanBalance(servers, regions, b.getSplitLimits(servers), plan.IsEqualizing)
		b.executePlan(planner, plan, slices.DeleteFunc(coalescer.PlanPairs(regions, time.Now()), func(pair planning.RegionPair) bool {
			return plan.IsPlanned[pair.Emptied] || plan.IsPlanned[pair.Neighbor]
		}))
	}
}

// collectBalanceInput returns the eligible servers that answer, and those of
// their regions that the balancer may change.
func (b *balancer) collectBalanceInput(planner *planning.Planner) (servers []*planning.Candidate, regions []*planning.MovableRegion) {
	snapshot, requestRates, isDisplaced := b.tracker.getCatalog(), map[uint64]float64{}, b.chargeDisplacedRegions(planner)
	now := b.timeKeeper.ReadClock()
	for _, server := range planner.Eligible {
		sample := b.sampler.getRecentSample(server.Incarnation)
		if sample == nil || sample.report.Impairment != "" {
			continue
		}
		servers, server.Disk.FreeBytes = append(servers, server), sample.report.DiskFreeBytes
		for _, region := range b.sampler.listRatedRegions(server.Incarnation) {
			route := region.Route
			open := sample.getRegion(route.RegionId, route.Epoch)
			requestRates[route.RegionId] = region.RequestRate
			planner.AddStoredBytes(region.Manifest)
			if open.RegionReport != nil && sample.time.Sub(open.firstSeen) >= stabilizationDelay && !b.isExempt(route.RegionId) &&
				snapshot.GetTable(route.TableId).GetState() == pb.Table_STATE_READY {
				refusesMerge := mayRefuseMerge(region.Manifest, now)
				// A merge takes the later TTL clock, and a replay sets one for each region.
				canMerge := !refusesMerge && isEmptied(region.Manifest, open.RegionReport) && !snapshot.GetTable(route.TableId).GetFreezesExpiry()
				regions = append(regions, &planning.MovableRegion{
					RatedRegion: region, SizeBytes: open.FileBytes, OtherWindowBytes: open.OtherWindowBytes, CanSplit: !b.lacksSplitKey.Get(route.RegionId),
					IsEmptied: canMerge, IsUnderReplicated: open.UnderReplicatedFileCount > 0,
					IsDisplaced: isDisplaced[route.RegionId], RefusesMerge: refusesMerge,
				})
			}
		}
	}
	for _, region := range regions {
		siblingRate, hasSibling := requestRates[b.siblingIDs.Get(region.Route.RegionId)]
		region.HasMovingLoad = hasSibling && siblingRate < minSiblingShare*region.RequestRate
	}
	return servers, regions
}

// windowsPerRegion windows of the greatest size make a region split too, which bounds the time of its move.
const windowsPerRegion = 8

// getSplitLimits lowers the limit of a region if the median disk is small.
func (b *balancer) getSplitLimits(servers []*planning.Candidate) planning.SplitLimits {
	limits := planning.SplitLimits{WindowBytes: b.splitBytes, RegionBytes: windowsPerRegion * b.splitBytes}
	var capacities []uint64
	for _, server := range servers {
		if sample := b.sampler.latestSamples.Get(server.Incarnation); sample != nil && sample.report.DiskCapacityBytes > 0 {
			capacities = append(capacities, sample.report.DiskCapacityBytes)
		}
	}
	if len(capacities) > 0 {
		slices.Sort(capacities)
		limits.RegionBytes = min(limits.RegionBytes, max(capacities[len(capacities)/2]/regionCapacityDivisor, 1<<20))
	}
	return limits
}

// balanceStep is one split, move or coalescing of a pass.
type balanceStep struct {
	regionID uint64
	execute  func() error
}

// executePlan returns when every step has ended. The owner executes a split, and the
// receiving server counts as executing any other step.
func (b *balancer) executePlan(planner *planning.Planner, plan planning.BalancePlan, pairs []planning.RegionPair) {
	stepsByServer := map[uint64][]balanceStep{}
	addStep := func(serverID uint64, region *planning.MovableRegion, execute func() error) {
		stepsByServer[serverID] = append(stepsByServer[serverID], balanceStep{region.Route.RegionId, execute})
	}
	for _, split := range plan.Splits {
		addStep(split.Region.Route.ServerId, split.Region, func() error { return b.executePlannedSplit(split.Region.Route, split.ByLoad) })
	}
	for _, move := range plan.Moves {
		addStep(move.Target.Id, move.Region, func() error {
			return b.transitions.moveToReplicaSet(b.termCtx, move.Region.Route, move.Target.Server, move.ReplicaIDs, move.Reason)
		})
	}
	for _, pair := range pairs {
		addStep(pair.Neighbor.Route.ServerId, pair.Emptied, func() error {
			return b.transitions.coalesceRegions(b.termCtx, planner, pair.Emptied.Region, pair.Neighbor.Route, "it is empty and will be merged")
		})
	}
	var group sync.WaitGroup
	for _, steps := range stepsByServer {
		group.Go(func() { b.executeSteps(steps) })
	}
	group.Wait()
}

// executeSteps executes moveStreamCount steps of one server at a time. It starts no more
// after a failure, or once the balancer is paused.
func (b *balancer) executeSteps(steps []balanceStep) {
	_ = syncutil.RunEach(b.termCtx, slices.All(steps), moveStreamCount, func(unfailed context.Context, _ int, step balanceStep) error {
		if unfailed.Err() != nil || queryCluster(b.tracker, func(c clusterView) bool { return c.Settings.BalancerPaused }) {
			return nil
		}
		err := step.execute()
		if err != nil && b.termCtx.Err() == nil {
			b.logger.Info("a balancing step failed", "region", step.regionID, "error", err)
			b.exemptions.Set(step.regionID, true, failureExemption)
		}
		return err
	})
}

func (b *balancer) executePlannedSplit(route *pb.Route, byLoad bool) error {
	reason := "it is large"
	if byLoad {
		reason = "it is hot"
	}
	err := b.transitions.splitRegion(b.termCtx, route, &pb.SplitRegionRequest{ByLoad: byLoad}, reason)
	if rpc.GetCode(err) == rpc.CodeInvalid {
		b.lacksSplitKey.Set(route.RegionId, true, splitExemption)
		return nil
	}
	if err == nil && byLoad {
		snapshot := b.tracker.getCatalog()
		left := snapshot.FindRoute(route.TableId, route.StartKey)
		right := snapshot.FindRoute(route.TableId, left.GetEndKey())
		b.siblingIDs.Set(left.GetRegionId(), right.GetRegionId(), loadSplitMemory)
		b.siblingIDs.Set(right.GetRegionId(), left.GetRegionId(), loadSplitMemory)
	}
	return err
}

// isEmptied reports whether a region has lost all its rows. A region that never had one
// was split off for rows to come.
func isEmptied(manifest *pb.Manifest, report *pb.RegionReport) bool {
	return manifest.HasHeldRows && report.MemtableBytes == 0 && !manifest.MayHaveRows()
}

// mayRefuseMerge reports whether a region has a frozen TTL clock that a replay may need, a clock in the future, or
// unconfirmed times within the lifetime of its changes. Lost times from zero are of an accepted loss instead.
func mayRefuseMerge(manifest *pb.Manifest, now *pb.ClockReading) bool {
	discardTime := now.ClusterMicroseconds - manifest.Schema.GetChangeLifetime().Microseconds()
	return now.IsExpiryFrozen && manifest.Schema.HasTTL() && manifest.Schema.GetChangeRetention() > 0 ||
		manifest.TimestampMark-now.ClusterMicroseconds > pb.MaxClockLead.Microseconds() ||
		slices.ContainsFunc(manifest.ChangeLog.GetLostTimes(), func(lost *pb.IssueTimeRange) bool { return lost.Start != 0 && lost.End > discardTime })
}
