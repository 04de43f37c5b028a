package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/cluster/protection"
	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// A move, split or merge reads the routes, then checks its marker, and then calls the owner
// with those routes' epochs. An attempt that another has overtaken therefore changes nothing.

// operatorExemption is how long the balancer leaves a region where an operator
// moved it.
const operatorExemption = 10 * time.Minute

func newTableDroppedError(tableID uint64) error {
	return rpc.Errorf(rpc.CodeNotFound, "the table with id %d was dropped", tableID)
}

// findRegion returns the region of tableID that contains key.
func (a *admin) findRegion(tableID uint64, key []byte) (metastore.Region, error) {
	region := queryCluster(a.tracker, func(c clusterView) metastore.Region {
		return c.Regions[c.catalog.FindRoute(tableID, key).GetRegionId()]
	})
	if region.Route == nil {
		return region, newTableDroppedError(tableID)
	}
	return region, nil
}

// resolveRegion returns the route that contained key at the first attempt of
// request, when check accepted it.
func (a *admin) resolveRegion(ctx context.Context, request *pb.AdminRequest, key []byte, check func(*pb.Route) error) (*pb.Route, error) {
	if len(key) > row.MaxKeyBytes {
		return nil, rpc.Errorf(rpc.CodeInvalid, "key has %d bytes, the limit is %d", len(key), row.MaxKeyBytes)
	}
	return resolveOnce(ctx, a, request.RequestId, func() (*pb.Route, error) {
		table, err := a.findAuthorizedTable(request)
		if err != nil {
			return nil, err
		}
		region, err := a.findRegion(table.Id, key)
		if err != nil {
			return nil, err
		}
		return region.Route, check(region.Route)
	})
}

func (a *admin) executeMove(ctx context.Context, request *pb.AdminRequest, move *pb.MoveRegion) error {
	original, err := a.resolveRegion(ctx, request, move.GetKey(), func(*pb.Route) error { return nil })
	if err != nil {
		return err
	}
	err = retryOperation(ctx, func() error {
		region, err := a.findRegion(original.TableId, move.GetKey())
		if err != nil {
			return err
		}
		a.balancer.exemptions.Set(region.Route.RegionId, true, operatorExemption)
		ownerID := region.Route.ServerId
		if a.tracker.getServerName(ownerID) == move.GetTargetServer() || (move.GetTargetServer() == "" && ownerID != original.ServerId) {
			return nil
		}
		if isFinal, err := a.hasFinalOutcome(ctx, request); isFinal || err != nil {
			return err
		}
		planner := a.loads.newRequestPlanner(func(serverID uint64) bool { return serverID != ownerID })
		target, err := a.selectMoveTarget(planner, region, move.GetTargetServer())
		if err != nil {
			return err
		}
		return a.transitions.moveRegion(ctx, planner, region, target, "requested by a client")
	})
	if err != nil {
		return err
	}
	return a.waitUntilOpen(ctx, original.TableId, 0, move.GetKey())
}

// selectMoveTarget returns the server with name, or chooses one if it is empty.
func (a *admin) selectMoveTarget(planner *planning.Planner, region metastore.Region, name string) (*pb.Server, error) {
	if name == "" {
		if target := planner.SelectOwner(region.Manifest, region.Route.ServerId); target != nil {
			return target.Server, nil
		}
		return nil, rpc.Errorf(rpc.CodeInvalid, "no other active server can take region %d", region.Route.RegionId)
	}
	server, err := a.findServer(name)
	switch {
	case err != nil:
		return nil, err
	case planner.IsUnreachable(server.Id):
		return nil, rpc.Errorf(rpc.CodeInvalid, "target server %q is not live", name)
	case server.State != pb.Server_STATE_ACTIVE:
		return nil, rpc.Errorf(rpc.CodeInvalid, "target server %q is draining or being removed", name)
	case server.IsDemoted():
		return nil, rpc.Errorf(rpc.CodeInvalid, "target server %q is evicted: %s", name, server.DemotionCause)
	}
	if sample := a.sampler.getRecentSample(server.Incarnation); sample != nil && sample.report.Impairment != "" {
		return nil, rpc.Errorf(rpc.CodeInvalid, "target server %q is impaired: %s", name, sample.report.Impairment)
	}
	return server, nil
}

func (a *admin) executeSplit(ctx context.Context, request *pb.AdminRequest, key []byte) error {
	original, err := a.resolveRegion(ctx, request, key, func(route *pb.Route) error {
		if bytes.Equal(route.StartKey, key) {
			return rpc.Errorf(rpc.CodeInvalid, "split key %q is already the start of region %d", key, route.RegionId)
		}
		return nil
	})
	if err != nil {
		return err
	}
	err = retryOperation(ctx, func() error {
		region, err := a.findRegion(original.TableId, key)
		if err != nil || bytes.Equal(region.Route.StartKey, key) {
			return err
		}
		if isFinal, err := a.hasFinalOutcome(ctx, request); isFinal || err != nil {
			return err
		}
		return a.transitions.splitRegion(ctx, region.Route, &pb.SplitRegionRequest{SplitKey: key}, "requested by a client")
	})
	if err != nil {
		return err
	}
	return a.waitUntilOpen(ctx, original.TableId, 0, original.StartKey, key)
}

// removeBoundary removes the boundary at the end of the region that contains key.
func (a *admin) removeBoundary(ctx context.Context, request *pb.AdminRequest, key []byte) error {
	original, err := a.resolveRegion(ctx, request, key, func(route *pb.Route) error {
		if len(route.EndKey) == 0 {
			return rpc.Errorf(rpc.CodeInvalid, "key %q is in the last region of table %q, which has no next region to merge with", key, request.Table)
		}
		return nil
	})
	if err != nil {
		return err
	}
	err = retryOperation(ctx, func() error {
		// The left region may have been split since the request was resolved.
		left, err := a.findRegion(original.TableId, original.StartKey)
		for err == nil && len(left.Route.EndKey) > 0 && bytes.Compare(left.Route.EndKey, original.EndKey) < 0 {
			left, err = a.findRegion(original.TableId, left.Route.EndKey)
		}
		if err != nil || !bytes.Equal(left.Route.EndKey, original.EndKey) {
			return err
		}
		right, err := a.findRegion(original.TableId, original.EndKey)
		if err != nil || !bytes.Equal(right.Route.StartKey, original.EndKey) {
			return err
		}
		if isFinal, err := a.hasFinalOutcome(ctx, request); isFinal || err != nil {
			return err
		}
		planner := a.loads.newRequestPlanner(func(serverID uint64) bool { return serverID == left.Route.ServerId || serverID == right.Route.ServerId })
		canReceive := func(route *pb.Route) bool {
			owner := planner.Candidates[route.ServerId]
			return owner != nil && owner.IsEligible && owner.Incarnation == route.Incarnation
		}
		switch {
		case left.Route.Incarnation == right.Route.Incarnation, canReceive(left.Route):
			err = a.transitions.coalesceRegions(ctx, planner, right, left.Route, "to be merged")
		case canReceive(right.Route):
			err = a.transitions.coalesceRegions(ctx, planner, left, right.Route, "to be merged")
		default:
			err = rpc.Errorf(rpc.CodeUnavailable, "neither owner of regions %d and %d is active", left.Route.RegionId, right.Route.RegionId)
		}
		return cmp.Or(err, errRepeat)
	})
	if err != nil {
		return err
	}
	return a.waitUntilOpen(ctx, original.TableId, 0, original.EndKey)
}

// maintainRegions flushes or compacts one region, or all regions of a table.
func (a *admin) maintainRegions(ctx context.Context, request *pb.AdminRequest, maintain *pb.MaintainRegions) error {
	table, err := a.findAuthorizedTable(request)
	if err == nil && maintain.GetRepairClock() {
		err = protection.CheckWriter(table, 0)
	}
	if err != nil {
		return err
	}
	if advance := maintain.GetClockAdvance(); advance != nil {
		return a.advanceClocks(ctx, table, advance)
	}
	listRoutes := selectRoutes(table.Id)
	if maintain != nil && maintain.Key != nil {
		listRoutes = selectRoutes(table.Id, maintain.Key)
	}
	if !maintain.GetCompact() || maintain.GetRepairClock() {
		return a.callOwners(ctx, table.Id, listRoutes, &pb.MaintainRegionsRequest{RepairClock: maintain.GetRepairClock()})
	}
	return a.compactRegions(ctx, request, table.Id, false, listRoutes)
}

func (a *admin) compactRegions(ctx context.Context, request *pb.AdminRequest, tableID uint64, erasesResults bool, listRoutes routeSelector) error {
	// A later attempt, also on another leader, must not mark the regions that are already compacted.
	_, err := resolveOnce(ctx, a, request.RequestId, func() (*pb.Empty, error) {
		return &pb.Empty{}, a.callOwners(ctx, tableID, listRoutes, &pb.MaintainRegionsRequest{MarkForCompaction: true, MarkForErasure: erasesResults})
	})
	if err != nil {
		return err
	}
	return a.callOwners(ctx, tableID, listRoutes, &pb.MaintainRegionsRequest{CompactMarked: true})
}

// callOwners does not retry a region with a lost block, but continues with the other owners.
func (a *admin) callOwners(ctx context.Context, tableID uint64, listRoutes routeSelector, template *pb.MaintainRegionsRequest) error {
	var corruption atomic.Pointer[error]
	err := a.visitOwners(ctx, tableID, listRoutes, func(incarnation uint64, targets []*pb.RegionTarget) error {
		call := proto.CloneOf(template)
		call.Regions = targets
		_, err := callServer(ctx, a.caller, incarnation, noderpc.MaintainRegions.Call, call)
		if rpc.GetCode(err) != rpc.CodeCorrupt {
			return err
		}
		corruption.Store(&err)
		return nil
	})
	if err == nil && corruption.Load() != nil {
		return *corruption.Load()
	}
	return err
}

// waitUntilOpen returns when the regions that contain keys, or without keys all
// regions of the table, have been open with at least schemaVersion.
func (a *admin) waitUntilOpen(ctx context.Context, tableID, schemaVersion uint64, keys ...[]byte) error {
	return a.visitOwners(ctx, tableID, selectRoutes(tableID, keys...), func(incarnation uint64, targets []*pb.RegionTarget) error {
		return a.caller.checkOpen(ctx, incarnation, targets, schemaVersion)
	})
}

// routeSelector returns some routes of a table that the catalog has.
type routeSelector func(*catalog.Snapshot) []*pb.Route

// selectRoutes selects the regions that contain keys, or without keys all regions of the table.
func selectRoutes(tableID uint64, keys ...[]byte) routeSelector {
	return func(snapshot *catalog.Snapshot) (routes []*pb.Route) {
		if len(keys) == 0 {
			return slices.Collect(snapshot.IterateRoutes(tableID))
		}
		for _, key := range keys {
			routes = append(routes, snapshot.FindRoute(tableID, key))
		}
		return routes
	}
}

// visitOwners calls visit concurrently for each owner of the selected regions. It repeats
// failed visits with the current routes, until each region was visited successfully.
func (a *admin) visitOwners(ctx context.Context, tableID uint64, listRoutes routeSelector, visit func(incarnation uint64, targets []*pb.RegionTarget) error) error {
	isVisited := map[uint64]bool{}
	return retryOperation(ctx, func() error {
		snapshot := a.tracker.getCatalog()
		if snapshot.GetTable(tableID) == nil {
			return newTableDroppedError(tableID)
		}
		targetsByOwner := map[uint64][]*pb.RegionTarget{}
		for _, route := range listRoutes(snapshot) {
			if !isVisited[route.RegionId] {
				targetsByOwner[route.Incarnation] = append(targetsByOwner[route.Incarnation], newTarget(route))
			}
		}
		owners := slices.Sorted(maps.Keys(targetsByOwner))
		_, errs := syncutil.CallEach(owners, syncutil.Unlimited, func(incarnation uint64) (struct{}, error) {
			return struct{}{}, visit(incarnation, targetsByOwner[incarnation])
		})
		for index, incarnation := range owners {
			for _, target := range targetsByOwner[incarnation] {
				isVisited[target.RegionId] = errs[index] == nil
			}
		}
		return cmp.Or(errs...)
	})
}

// convertNotFound reports a table that vanished during an operation.
func convertNotFound(err error, tableID uint64) error {
	if errors.Is(err, metastore.ErrNotFound) {
		return newTableDroppedError(tableID)
	}
	return err
}
