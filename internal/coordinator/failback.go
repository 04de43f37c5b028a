package coordinator

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

const (
	// A server receives its regions minFailbackDelay after a restart or a fence. The delay doubles
	// with each further one, until the server has run for flapWindow.
	minFailbackDelay = 250 * time.Millisecond
	maxFailbackDelay = flapWindow / 2
	flapWindow       = 10 * time.Minute
	// A return has one concurrent move for each owner, from moveStreamCount to maxFailbackStreamCount. That
	// limits an owner's work, and slows the return on a busy machine. See journal/preferred-owners.md.
	maxFailbackStreamCount = 8
)

// listDisplacedRegions returns the regions that are to return to server, which may be down.
func (c clusterView) listDisplacedRegions(server *pb.Server) (regions []metastore.Region) {
	if server.State != pb.Server_STATE_ACTIVE || server.DiskState == pb.DiskState_DISK_STATE_FULL {
		return nil
	}
	for _, regionID := range slices.Sorted(maps.Keys(c.displacedRegions[server.Id])) {
		if region := c.Regions[regionID]; c.Tables[region.Route.TableId].GetState() == pb.Table_STATE_READY {
			regions = append(regions, region)
		}
	}
	return c.limitUnconfirmedReturns(server, regions)
}

// countReturnable returns how many of its displaced regions server can take within its limit.
func (c clusterView) countReturnable(server *pb.Server) int {
	owned, homeCount := c.regionsByOwner[server.Incarnation], len(c.displacedRegions[server.Id])
	for regionID := range owned {
		if placement.GetPreferredOwner(c.Regions[regionID].Manifest.ReplicaServerIds) == server.Id {
			homeCount++
		}
	}
	return max(planning.RaiseToHomeCount(planning.RestLevel.ComputeCount(c.Servers, len(c.Regions)), homeCount)-len(owned), 0)
}

func (c clusterView) getFailbackTime(serverID uint64) time.Time {
	const maxDoublingCount = 20
	doublingCount := min(max(c.restartCounts[serverID]-1, 0), maxDoublingCount)
	return c.restartTimes[serverID].Add(min(minFailbackDelay<<doublingCount, maxFailbackDelay))
}

// returnRegions moves the displaced regions of a live server back to it, until none is left or it has no room.
func (b *balancer) returnRegions(ctx context.Context, serverID uint64) error {
	for {
		var regions []metastore.Region
		var delay time.Duration
		var maxCount int
		b.tracker.viewCluster(func(c clusterView) {
			if server := c.Servers[serverID]; server.GetLive() && !c.Settings.BalancerPaused {
				regions, delay, maxCount = c.listDisplacedRegions(server), time.Until(c.getFailbackTime(serverID)), c.countReturnable(server)
			}
		})
		if len(regions) == 0 || maxCount == 0 {
			return nil
		}
		if delay <= 0 {
			if err := b.returnReadyRegions(ctx, serverID, regions, maxCount); err != nil {
				return err
			}
		}
		if !clock.Sleep(ctx, minFailbackDelay) {
			return nil
		}
	}
}

// returnReadyRegions moves up to maxCount of those regions whose move copies only the files that the server missed.
func (b *balancer) returnReadyRegions(ctx context.Context, serverID uint64, regions []metastore.Region, maxCount int) error {
	planner := b.loads.newPlanner()
	target := planner.Candidates[serverID]
	if target == nil || !target.IsEligible || b.loads.isUnproven.Get(target.ProcessId) {
		return nil
	}
	sample, err := b.sampler.fetchSample(ctx, target.Incarnation)
	if err != nil || sample.report.IsReadOnly || sample.report.IsLeaseLapsed || sample.report.IsStopping || sample.report.IsConnectingClients {
		return nil //nolint:nilerr // It is still starting, or it has handed the regions over.
	}
	// Copies are throttled, and would occupy every stream while the other regions wait.
	slices.SortStableFunc(regions, func(left, right metastore.Region) int {
		return cmp.Compare(countMissedBytes(left.Manifest, serverID), countMissedBytes(right.Manifest, serverID))
	})
	samples := map[uint64]*serverSample{}
	isOwner := map[uint64]bool{}
	for _, region := range regions {
		isOwner[region.Route.Incarnation] = true
	}
	var moves errgroup.Group
	moves.SetLimit(min(max(moveStreamCount, len(isOwner)), maxFailbackStreamCount))
	for _, region := range regions {
		route := region.Route
		if maxCount == 0 || slices.ContainsFunc(region.Manifest.ReplicaServerIds, planner.IsUnreachable) {
			continue
		}
		if _, isFetched := samples[route.Incarnation]; !isFetched {
			samples[route.Incarnation], _ = b.sampler.fetchSample(ctx, route.Incarnation) // An owner that fails has no sample.
		}
		// The owner's repair refills an empty disk first.
		if open := samples[route.Incarnation].getRegion(route.RegionId, route.Epoch); open.RegionReport != nil && open.UnderReplicatedFileCount == 0 {
			maxCount--
			moves.Go(func() error {
				return b.transitions.moveRegion(ctx, planner, region, target.Server, "its preferred owner is back")
			})
		}
	}
	return moves.Wait()
}

// countMissedBytes returns the size of the files of manifest that serverID lacks.
func countMissedBytes(manifest *pb.Manifest, serverID uint64) (byteCount uint64) {
	for _, reference := range manifest.ListAllFiles() {
		if !slices.Contains(reference.File.ReplicaServerIds, serverID) {
			byteCount += reference.File.SizeBytes
		}
	}
	return byteCount
}
