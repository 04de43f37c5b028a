package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
	"github.com/kobalt-grid/regiondb/internal/replication/wal"
)

// maxConcurrentDrainCount bounds the concurrent moves from one server.
const maxConcurrentDrainCount = 8

func (l *leader) findServer(name string) (*pb.Server, error) {
	for _, server := range l.tracker.directory.ListServers() {
		if server.Name == name {
			return server, nil
		}
	}
	return nil, rpc.Errorf(rpc.CodeNotFound, "server %.200q does not exist", name)
}

// setServerState stores the state, and returns when the reconcile tasks have
// drained or removed the server.
func (l *leader) setServerState(ctx context.Context, request *pb.AdminRequest, change *pb.SetServerState) error {
	resolved, err := l.resolveOnce(ctx, request.RequestId, func() (*pb.Route, error) {
		server, err := l.findServer(change.GetServer())
		if err != nil {
			return nil, err
		}
		return &pb.Route{ServerId: server.Id}, validateServerState(l.tracker.directory.ListServers(), server, change.State)
	})
	if err != nil {
		return err
	}
	serverID := resolved.ServerId
	var regions []metastore.Region
	if server := l.tracker.directory.GetServer(serverID); server != nil {
		regions = l.tracker.listOwnedRegions(server.Incarnation)
	}
	err = l.getRequestStore(request).UpdateServer(ctx, serverID, func(server *pb.Server) error {
		server.State = change.State
		return nil
	})
	if err != nil && !errors.Is(err, metastore.ErrNotFound) {
		return err
	}
	if err := l.tracker.mirror.Sync(ctx); err != nil || change.State == pb.Server_STATE_ACTIVE {
		return err
	}
	var server *pb.Server
	err = l.tracker.waitUntil(ctx, func(c clusterView) bool {
		server = c.Servers[serverID]
		return server == nil || server.State != change.State ||
			(change.State == pb.Server_STATE_DRAINING && len(c.regionsByOwner[server.Incarnation]) == 0)
	})
	if err != nil {
		return rpc.Errorf(rpc.CodeOutcomeUnknown, "server %q still holds data, and continues to give it up: %w", change.Server, err)
	}
	if server != nil && server.State != change.State {
		return rpc.Errorf(rpc.CodeConflict, "another request set server %q to %v", server.Name, server.State)
	}
	return l.waitUntilRegionsOpen(ctx, regions)
}

// waitUntilRegionsOpen waits for the current regions at the start keys of regions.
func (l *leader) waitUntilRegionsOpen(ctx context.Context, regions []metastore.Region) error {
	keysByTable := map[uint64][][]byte{}
	for _, region := range regions {
		keysByTable[region.Route.TableId] = append(keysByTable[region.Route.TableId], region.Route.StartKey)
	}
	for tableID, keys := range keysByTable {
		if err := l.waitUntilOpen(ctx, tableID, 0, keys...); err != nil && rpc.GetCode(err) != rpc.CodeNotFound {
			return err
		}
	}
	return nil
}

// validateServerState refuses a state that the other servers cannot support.
func validateServerState(servers []*pb.Server, server *pb.Server, state pb.Server_State) error {
	activeCount := placement.CountMachines(servers, func(other *pb.Server) bool {
		return other.Id != server.Id && other.State == pb.Server_STATE_ACTIVE
	})
	remainingCount := placement.CountMachines(servers, func(other *pb.Server) bool {
		return other.Id != server.Id && other.State != pb.Server_STATE_REMOVING
	})
	switch _, isKnown := pb.Server_State_name[int32(state)]; {
	case !isKnown:
		return rpc.Errorf(rpc.CodeInvalid, "unknown server state %d", state)
	case state != pb.Server_STATE_ACTIVE && activeCount == 0:
		return rpc.Errorf(rpc.CodeInvalid, "no other active server can take the regions of %q", server.Name)
	case state == pb.Server_STATE_REMOVING && remainingCount < placement.ReplicaCount:
		return rpc.Errorf(rpc.CodeInvalid, "removing %q would leave %d live machines, and every write needs %d",
			server.Name, remainingCount, placement.ReplicaCount)
	}
	return nil
}

// drainServer moves regions away from a server while it is not active.
func (l *leader) drainServer(ctx context.Context, serverID uint64) error {
	return retryOperation(ctx, func() error {
		server := l.tracker.directory.GetServer(serverID)
		if !server.GetLive() || server.State == pb.Server_STATE_ACTIVE {
			return nil
		}
		return l.drainRegions(ctx, server, "its owner is draining", transitionTimeout)
	})
}

// drainRegions moves one group of regions away from server, each within
// timeout. It returns errRepeat while others remain.
func (l *leader) drainRegions(ctx context.Context, server *pb.Server, reason string, timeout time.Duration) error {
	regions := l.listRatedRegions(server.Incarnation)
	if len(regions) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// A random group keeps a region that cannot move from blocking the others.
	rand.Shuffle(len(regions), func(i, j int) { regions[i], regions[j] = regions[j], regions[i] })
	planner := l.newPlanner()
	var group errgroup.Group
	for _, region := range regions[:min(len(regions), maxConcurrentDrainCount)] {
		target := planner.selectOwner(region.Manifest, server.Id)
		if target == nil {
			return fmt.Errorf("no other active server can take the regions of %s", server.Name)
		}
		target.addRegions(1, region.requestRate)
		group.Go(func() error { return l.moveRegion(ctx, planner, region.Region, target.Server, reason) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return errRepeat
}

// removeServer deletes a REMOVING server once nothing stored refers to it.
// Region owners and log writers replace its copies on their own.
func (l *leader) removeServer(ctx context.Context, serverID uint64) error {
	var server *pb.Server
	isUnused := queryCluster(l.tracker, func(c clusterView) bool {
		server = c.Servers[serverID]
		return server.GetState() == pb.Server_STATE_REMOVING && len(c.regionsByOwner[server.Incarnation]) == 0 &&
			len(c.regionsByHolder[serverID]) == 0
	})
	if !isUnused {
		return nil
	}
	if isReferenced, err := wal.IsServerReferenced(ctx, l.logs, serverID); err != nil || isReferenced {
		return err
	}
	if err := l.fenceIncarnation(ctx, server.Incarnation, "its server leaves the cluster"); err != nil {
		return err
	}
	if err := l.store.DeleteServer(ctx, serverID); err != nil {
		return err
	}
	l.recordEvent("remove", server.Name, "removed %s from the cluster", server.Name)
	return l.tracker.mirror.Sync(ctx)
}
