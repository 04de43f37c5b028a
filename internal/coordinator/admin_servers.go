package coordinator

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

func (a *admin) findServer(name string) (*pb.Server, error) {
	for _, server := range a.tracker.directory.ListServers() {
		if server.Name == name {
			return server, nil
		}
	}
	return nil, rpc.Errorf(rpc.CodeNotFound, "server %.200q does not exist", name)
}

// setServerState stores the state, and returns when the reconcile tasks have
// drained or removed the server.
func (a *admin) setServerState(ctx context.Context, request *pb.AdminRequest, change *pb.SetServerState) error {
	resolved, err := resolveOnce(ctx, a, request.RequestId, func() (*pb.Route, error) {
		server, err := a.findServer(change.GetServer())
		return &pb.Route{ServerId: server.GetId()}, err
	})
	if err != nil {
		return err
	}
	serverID := resolved.ServerId
	var regions []metastore.Region
	if server := a.tracker.directory.GetServer(serverID); server != nil {
		regions = a.tracker.listOwnedRegions(server.Incarnation)
	}
	if err := a.storeServerState(ctx, request, serverID, change.State); err != nil && !errors.Is(err, metastore.ErrNotFound) {
		return err
	}
	if err := a.tracker.mirror.Sync(ctx); err != nil || change.State == pb.Server_STATE_ACTIVE {
		return err
	}
	var server *pb.Server
	err = a.tracker.waitUntil(ctx, func(c clusterView) bool {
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
	return a.waitUntilRegionsOpen(ctx, regions)
}

// storeServerState runs for one request at a time, so that concurrent requests cannot
// each rely on a server that the other takes away.
func (a *admin) storeServerState(ctx context.Context, request *pb.AdminRequest, serverID uint64, state pb.Server_State) error {
	if err := a.serverStateLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer a.serverStateLock.Release(1)
	if err := a.tracker.mirror.Sync(ctx); err != nil {
		return err
	}
	return a.getRequestStore(request).UpdateServer(ctx, serverID, func(server *pb.Server) error {
		server.State = state
		return validateServerState(a.tracker.directory.ListServers(), server, state)
	})
}

// waitUntilRegionsOpen waits for the current regions at the start keys of regions.
func (a *admin) waitUntilRegionsOpen(ctx context.Context, regions []metastore.Region) error {
	keysByTable := map[uint64][][]byte{}
	for _, region := range regions {
		keysByTable[region.Route.TableId] = append(keysByTable[region.Route.TableId], region.Route.StartKey)
	}
	for tableID, keys := range keysByTable {
		if err := a.waitUntilOpen(ctx, tableID, 0, keys...); err != nil && rpc.GetCode(err) != rpc.CodeNotFound {
			return err
		}
	}
	return nil
}

// validateServerState refuses a state that the other servers cannot support.
func validateServerState(servers []*pb.Server, server *pb.Server, state pb.Server_State) error {
	servers = slices.DeleteFunc(slices.Clone(servers), (*pb.Server).IsProvisional)
	activeCount := placement.CountMachines(servers, func(other *pb.Server) bool {
		return other.Id != server.Id && other.State == pb.Server_STATE_ACTIVE
	})
	writableActiveCount := placement.CountMachines(servers, func(other *pb.Server) bool {
		return other.Id != server.Id && other.State == pb.Server_STATE_ACTIVE && !hasUnwritableDisk(other)
	})
	remainingCount := placement.CountMachines(servers, func(other *pb.Server) bool {
		return other.Id != server.Id && other.State != pb.Server_STATE_REMOVING
	})
	switch _, isKnown := pb.Server_State_name[int32(state)]; {
	case !isKnown:
		return rpc.Errorf(rpc.CodeInvalid, "unknown server state %d", state)
	case state != pb.Server_STATE_ACTIVE && activeCount == 0:
		return rpc.Errorf(rpc.CodeInvalid, "no other active server can take the regions of %q", server.Name)
	case state != pb.Server_STATE_ACTIVE && writableActiveCount == 0 && server.Live && !hasUnwritableDisk(server):
		return rpc.Errorf(rpc.CodeInvalid, "no other active server can take the regions of %q: each has a full or failed disk", server.Name)
	case state == pb.Server_STATE_REMOVING && remainingCount < placement.ReplicaCount:
		return rpc.Errorf(rpc.CodeInvalid, "removing %q would leave %d live machines, and every write needs %d",
			server.Name, remainingCount, placement.ReplicaCount)
	case state == pb.Server_STATE_REMOVING:
		return checkDisksAfterRemoval(servers, server)
	}
	return nil
}

func hasUnwritableDisk(server *pb.Server) bool {
	return server.HasFailedDisk || server.HasFullJournal || server.DiskState == pb.DiskState_DISK_STATE_FULL
}

// checkDisksAfterRemoval refuses the removal of a server that writes need because another disk is full or has failed.
func checkDisksAfterRemoval(servers []*pb.Server, removed *pb.Server) error {
	before := slices.DeleteFunc(slices.Clone(servers), func(server *pb.Server) bool { return server.State == pb.Server_STATE_REMOVING })
	after := slices.DeleteFunc(slices.Clone(before), func(server *pb.Server) bool { return server.Id == removed.Id })
	unwritableNames := map[uint64]string{}
	for _, server := range before {
		if server.Live && hasUnwritableDisk(server) {
			unwritableNames[server.Id] = server.Name
		}
	}
	canWrite := func(members []*pb.Server) bool {
		best := placement.NewRing(members).PlaceReplicas(placement.Request{IsExcluded: func(serverID uint64) bool { return unwritableNames[serverID] != "" }})
		return best.IsComplete() && !best.IsConfinedToOneRack
	}
	if canWrite(before) && !canWrite(after) {
		return rpc.Errorf(rpc.CodeInvalid, "removing %q would leave too few live machines or racks that can write: the disk is full or has failed on %s",
			removed.Name, strings.Join(slices.Sorted(maps.Values(unwritableNames)), ", "))
	}
	return nil
}
