package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// stabilizationDelay is how long the balancer leaves a region that has opened. Only a
	// new region on a hot server need not wait.
	stabilizationDelay = 5 * time.Second
	// arrivalDelay is how long a server must have been eligible to receive a region, so that the others of its group count too.
	arrivalDelay = 2 * time.Second
	// regionCapacityDivisor keeps a region so small that its compaction fits the reserve of a full disk.
	regionCapacityDivisor = 64
	// windowsPerRegion windows of the greatest size make a region split too, which bounds the time of its move.
	windowsPerRegion = 8
	// maxCoalescedBytes bounds the retained changes of an emptied region that is coalesced. A snapshot part above it is large.
	maxCoalescedBytes = 1 << 20
)

// collectBalanceInput returns the eligible servers that answer, and their regions.
func (b *balancer) collectBalanceInput(planner *planning.Planner) planning.BalanceInput {
	input := planning.BalanceInput{Time: time.Now(), ReportInterval: b.sampler.getReportInterval()}
	// A step that ends meanwhile still counts as pending, with the same target.
	pendingSteps, homeIDs := b.pendingSteps.Clone(), queryCluster(b.tracker, clusterView.findHomesOfDisplacedRegions)
	for _, step := range pendingSteps {
		planner.AddCopies(step.copyingIDs)
		if executor := planner.Candidates[step.serverID]; executor != nil {
			executor.PendingStepCount++
		}
	}
	snapshot, now, requestRates := b.tracker.getCatalog(), b.timeKeeper.ReadClock(), make(map[uint64]float64, len(b.requestRates))
	b.markArrivals(planner.Eligible)
	for _, server := range planner.Eligible {
		sample := b.sampler.getRecentSample(server.Incarnation)
		if sample == nil || sample.report.Impairment != "" {
			continue
		}
		input.Servers, server.Disk.FreeBytes = append(input.Servers, server), sample.report.DiskFreeBytes
		server.Saturation, server.IsArriving = sample.saturation.getSustained(), server.IsArriving || sample.report.IsConnectingClients
		for _, owned := range b.tracker.listOwnedRegions(server.Incarnation) {
			regionID, table := owned.Route.RegionId, snapshot.GetTable(owned.Route.TableId)
			planner.AddStoredBytes(owned.Manifest)
			region := &planning.Region{RatedRegion: planning.RatedRegion{Region: owned}, OwnerID: server.Id, HomeID: server.Id, IsPinned: true}
			open, isExempt := sample.getRegion(regionID, owned.Route.Epoch), b.exemptions.Get(regionID) || table.GetState() != pb.Table_STATE_READY
			region.MayBeHandedOver = open.RegionReport != nil && !isExempt
			if open.load.windowCount > 0 {
				b.describeRegion(region, open, table, now)
				// The part of a split needs one window, since the load of the whole has lasted.
				isNew := owned.Route.Cause == pb.RouteCause_ROUTE_CAUSE_SPLIT || owned.Route.Epoch == 1 && open.load.windowCount > 1
				region.IsFresh = sample.time.Sub(open.firstSeen) < stabilizationDelay
				region.IsPinned = region.IsFresh && !isNew || isExempt
			} else {
				region.RequestRate, region.PreviousRate = b.requestRates[regionID], b.requestRates[regionID]
			}
			if step, isPending := pendingSteps[regionID]; isPending {
				region.OwnerID, region.HomeID, region.IsPinned, region.MayBeHandedOver = step.serverID, cmp.Or(step.homeID, step.serverID), true, false
			} else if homeID, isDisplaced := homeIDs[regionID]; isDisplaced {
				region.HomeID = homeID
			}
			input.Regions, requestRates[regionID] = append(input.Regions, region), region.RequestRate
		}
	}
	b.markMovingLoads(input.Regions, requestRates)
	b.requestRates, input.SplitLimits = requestRates, b.getSplitLimits(input.Servers)
	return input
}

// markArrivals sets IsArriving for the servers that have just become eligible, or whose own regions may not return yet.
func (b *balancer) markArrivals(servers []*planning.Candidate) {
	eligibleTimes, now := make(map[uint64]time.Time, len(servers)), time.Now()
	for _, server := range servers {
		eligibleTimes[server.Incarnation] = cmp.Or(b.eligibleTimes[server.Incarnation], now)
		server.IsArriving = now.Sub(eligibleTimes[server.Incarnation]) < arrivalDelay || b.loads.isUnproven.Get(server.ProcessId) ||
			queryCluster(b.tracker, func(c clusterView) bool { return now.Before(c.getFailbackTime(server.Id)) })
	}
	b.eligibleTimes = eligibleTimes
}

// describeRegion sets the load and the state of region from its sample.
func (b *balancer) describeRegion(region *planning.Region, open regionSample, table *pb.Table, now *pb.ClockReading) {
	region.RequestRate, region.PreviousRate = open.load.getRate(), open.load.previousRate
	region.HottestRowShare, region.HasMovingLoad = open.KeyDistribution.GetHottestKeyShare(), open.KeyDistribution.GetIsSequential()
	if region.HasMovingLoad {
		region.SweepRate = open.load.getScanRate()
	}
	region.SizeBytes, region.OtherWindowBytes, region.IsUnderReplicated = open.FileBytes, open.OtherWindowBytes, open.UnderReplicatedFileCount > 0
	region.CanSplit, region.RefusesMerge = !b.lacksSplitKey.Get(open.RegionId), mayRefuseMerge(region.Manifest, now)
	// A merge takes the later TTL clock, and a replay sets one for each region.
	region.IsEmptied = !region.RefusesMerge && isEmptied(region.Manifest, open.RegionReport) && !table.GetFreezesExpiry() &&
		!queryCluster(b.tracker, func(c clusterView) bool { return c.hasSnapshotBoundary(table, region.Route) })
}

// hasSnapshotBoundary reports whether a large part of a snapshot of table starts at either bound of route. Without those
// boundaries, a range restore would link all parts into one region, whose copies and splits could fill the disks.
func (c clusterView) hasSnapshotBoundary(table *pb.Table, route *pb.Route) bool {
	startsLargePart := func(key []byte) bool {
		return len(key) > 0 && slices.ContainsFunc(c.largePartSnapshots[string(key)], func(snapshotID uint64) bool {
			sourceID := c.Snapshots[snapshotID].GetTable().GetId()
			return sourceID == route.TableId || slices.Contains(table.GetFormerIds(), sourceID)
		})
	}
	return startsLargePart(route.StartKey) || startsLargePart(route.EndKey)
}

// findHomesOfDisplacedRegions returns, by region id, the server to which it is to return. It counts
// there, so that no region moves in place of a server that is expected back.
func (c clusterView) findHomesOfDisplacedRegions() map[uint64]uint64 {
	homeIDs := map[uint64]uint64{}
	for _, server := range c.Servers {
		for _, region := range c.listDisplacedRegions(server) {
			homeIDs[region.Route.RegionId] = server.Id
		}
	}
	return homeIDs
}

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

// isEmptied reports whether a region has lost all its rows. A region that never had one
// was split off for rows to come. Merges would gather retained changes on three disks, so those must be few.
func isEmptied(manifest *pb.Manifest, report *pb.RegionReport) bool {
	return manifest.HasHeldRows && report.MemtableBytes == 0 && !manifest.MayHaveRows() &&
		sumReferencedBytes(manifest.ChangeLog.GetFiles()) <= maxCoalescedBytes
}

func sumReferencedBytes(files []*pb.FileReference) (totalBytes uint64) {
	for _, reference := range files {
		totalBytes += reference.ReferencedBytes
	}
	return totalBytes
}

// mayRefuseMerge reports whether a region has a frozen TTL clock that a replay may need, a clock in the future, or
// unconfirmed times within the lifetime of its changes. Lost times from zero are of an accepted loss instead.
func mayRefuseMerge(manifest *pb.Manifest, now *pb.ClockReading) bool {
	discardTime := now.ClusterMicroseconds - manifest.Schema.GetChangeLifetime().Microseconds()
	return now.IsExpiryFrozen && manifest.Schema.HasTTL() && manifest.Schema.GetChangeRetention() > 0 ||
		manifest.TimestampMark-now.ClusterMicroseconds > pb.MaxClockLead.Microseconds() ||
		slices.ContainsFunc(manifest.ChangeLog.GetLostTimes(), func(lost *pb.IssueTimeRange) bool { return lost.Start != 0 && lost.End > discardTime })
}
