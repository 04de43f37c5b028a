package coordinator

import (
	"context"
	"fmt"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/wal"
)

// maxConcurrentDrainCount bounds the concurrent moves from an impaired server.
const maxConcurrentDrainCount = 8

// drainServer moves regions away from a server while it is not active.
func (b *balancer) drainServer(ctx context.Context, serverID uint64) error {
	return retryOperation(ctx, func() error {
		server := b.tracker.directory.GetServer(serverID)
		if !server.GetLive() || server.State == pb.Server_STATE_ACTIVE {
			return nil
		}
		return b.drainRegions(ctx, server, "it is draining")
	})
}

// drainRegions moves one group of regions away from server. It returns errRepeat
// while others remain.
func (b *balancer) drainRegions(ctx context.Context, server *pb.Server, cause string) error {
	regions := b.sampler.listRatedRegions(server.Incarnation)
	if len(regions) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, transitionTimeout)
	defer cancel()
	// A random group keeps a region that cannot move from blocking the others.
	rand.Shuffle(len(regions), func(i, j int) { regions[i], regions[j] = regions[j], regions[i] })
	var planner *planning.Planner
	var group errgroup.Group
	if server.State == pb.Server_STATE_ACTIVE {
		planner = b.loads.newPlanner()
	} else {
		planner = b.loads.newRequestPlanner(func(serverID uint64) bool { return serverID != server.Id })
		group.SetLimit(moveStreamCount) // An operator's drain is not urgent.
	}
	for _, region := range regions[:min(len(regions), maxConcurrentDrainCount)] {
		target := planner.SelectOwner(region.Manifest, server.Id)
		if target == nil {
			return fmt.Errorf("no other active server can take the regions of %s", server.Name)
		}
		target.AddRegions(1, region.RequestRate)
		group.Go(func() error {
			return b.transitions.moveRegion(ctx, planner, region.Region, target.Server, server.Name+" gives it up: "+cause)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return errRepeat
}

// removeServer deletes a REMOVING server once nothing stored refers to it.
// Region owners and log writers replace its copies on their own.
func (b *balancer) removeServer(ctx context.Context, serverID uint64) error {
	var server *pb.Server
	var revision int64
	isUnused := func(c clusterView) bool {
		server, revision = c.Servers[serverID], c.Revision
		return server.GetState() == pb.Server_STATE_REMOVING && len(c.regionsByOwner[server.Incarnation]) == 0 &&
			len(c.regionsByHolder[serverID]) == 0 && len(c.partsByHolder[serverID]) == 0
	}
	if !queryCluster(b.tracker, isUnused) {
		return nil
	}
	// A restore or an ingestion commits its files long after their copies are synced.
	isDown := func(other *pb.Server) bool {
		return !other.Live || b.loads.wasImpaired.Get(other.Id) && b.sampler.getRecentSample(other.Incarnation) == nil
	}
	if !isDown(server) {
		if isHolding, err := b.sampler.caller.hasUncommittedCopies(ctx, server, isDown); err != nil || isHolding {
			return err
		}
		if err := b.tracker.mirror.Sync(ctx); err != nil || !queryCluster(b.tracker, isUnused) {
			return err
		}
	}
	if isReferenced, err := wal.IsServerReferenced(ctx, b.logs, serverID); err != nil || isReferenced {
		return err
	}
	if err := b.store.DeleteServer(ctx, serverID, revision); err != nil {
		return err
	}
	b.events.recordEvent("remove", server.Name, "removed %s from the cluster", server.Name)
	return b.tracker.mirror.Sync(ctx)
}
