package coordinator

import (
	"bytes"
	"context"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// transitionTimeout bounds one attempt to move, split or merge, including the
// copy of the region's files.
const transitionTimeout = 10 * time.Minute

// moveStreamCount is the number of concurrent planned moves to or from one server. Each
// flushes one memtable.
const moveStreamCount = 3

// transition is a move, split or merge that a region's owner is executing.
type transition struct {
	description string
	startTime   time.Time
	// targetID is the receiving server of a move, and otherwise zero.
	targetID uint64
	// The owner cancels a replica move for any other transition.
	isReplicaMove bool
}

// transitionRunner has owners move, split and merge regions, for the balancer and for operators.
type transitionRunner struct {
	tracker  *tracker
	counters *Counters
	events   *eventLog
	caller   *serverCaller
	// inProgress is keyed by region id.
	inProgress syncutil.Map[uint64, transition]
}

func newTarget(route *pb.Route) *pb.RegionTarget {
	return &pb.RegionTarget{RegionId: route.RegionId, Epoch: route.Epoch}
}

// runTransition calls execute while routes are marked as in transition, and
// returns when the mirror shows its outcome.
func (r *transitionRunner) runTransition(ctx context.Context, started transition, routes []*pb.Route, execute func(context.Context) error) error {
	started.startTime = time.Now()
	for _, route := range routes {
		if other, isBusy := r.inProgress.SetIfAbsent(route.RegionId, started); !isBusy {
			defer r.inProgress.Delete(route.RegionId)
		} else if !other.isReplicaMove {
			return rpc.Errorf(rpc.CodeConflict, "region %d is %s", route.RegionId, other.description)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, transitionTimeout)
	defer cancel()
	if err := execute(ctx); err != nil {
		return err
	}
	return r.tracker.mirror.Sync(ctx)
}

// moveRegion makes one attempt to move region to target.
func (r *transitionRunner) moveRegion(ctx context.Context, planner *planning.Planner, region metastore.Region, target *pb.Server, reason string) error {
	replicaIDs := planner.SelectCopyset(target.Id, region.Manifest.ReplicaServerIds, region.Route.RegionId)
	return r.executeMove(ctx, region.Route, target, &pb.MoveRegionRequest{ReplicaServerIds: replicaIDs}, reason)
}

// executeMove makes one attempt to give a region to target, which may be its owner. It sets
// request.Region and request.TargetServerId.
func (r *transitionRunner) executeMove(ctx context.Context, route *pb.Route, target *pb.Server, request *pb.MoveRegionRequest, reason string) error {
	if !target.IsDemoted() && r.tracker.directory.GetServer(target.Id).IsDemoted() {
		return rpc.Errorf(rpc.CodeUnavailable, "move region %d: %s was evicted after the move was planned", route.RegionId, target.Name)
	}
	request.Region, request.TargetServerId = newTarget(route), target.Id
	started, outcome := transition{description: "moving to " + target.Name, targetID: target.Id}, "to "+target.Name
	if target.Id == route.ServerId {
		started, outcome = transition{description: "moving a replica", isReplicaMove: true}, "to other replicas"
	}
	return r.runTransition(ctx, started, []*pb.Route{route}, func(ctx context.Context) error {
		if _, err := callServer(ctx, r.caller, route.Incarnation, noderpc.MoveRegion.Call, request); err != nil {
			return err
		}
		r.counters.MoveCount.Add(1)
		r.events.recordEvent("move", r.tracker.getServerName(route.ServerId), "moved region %d %s: %s", route.RegionId, outcome, reason)
		return nil
	})
}

// splitRegion makes one attempt to split a region. It sets request.Region.
func (r *transitionRunner) splitRegion(ctx context.Context, route *pb.Route, request *pb.SplitRegionRequest, reason string) error {
	request.Region = newTarget(route)
	return r.runTransition(ctx, transition{description: "splitting"}, []*pb.Route{route}, func(ctx context.Context) error {
		if _, err := callServer(ctx, r.caller, route.Incarnation, noderpc.SplitRegion.Call, request); err != nil {
			return err
		}
		r.counters.SplitCount.Add(1)
		r.events.recordEvent("split", r.tracker.getServerName(route.ServerId), "split region %d: %s", route.RegionId, reason)
		return nil
	})
}

// coalesceRegions makes one attempt to coalesce region with an adjacent one. It first moves
// region to the neighbor's owner, which must then be a candidate of planner.
func (r *transitionRunner) coalesceRegions(ctx context.Context, planner *planning.Planner, region metastore.Region, neighbor *pb.Route, reason string) error {
	left, right := region.Route, neighbor
	if left.Incarnation != right.Incarnation {
		if err := r.moveRegion(ctx, planner, region, planner.Candidates[right.ServerId].Server, reason); err != nil {
			return err
		}
		left = queryCluster(r.tracker, func(c clusterView) *pb.Route { return c.Regions[left.RegionId].Route })
		if left.GetIncarnation() != right.Incarnation {
			return nil // The caller plans again.
		}
		if err := r.caller.checkOpen(ctx, left.Incarnation, []*pb.RegionTarget{newTarget(left)}, 0); err != nil {
			return err
		}
	}
	if bytes.Compare(left.StartKey, right.StartKey) > 0 {
		left, right = right, left
	}
	request := &pb.CoalesceRegionsRequest{Left: newTarget(left), Right: newTarget(right)}
	return r.runTransition(ctx, transition{description: "merging"}, []*pb.Route{left, right}, func(ctx context.Context) error {
		if _, err := callServer(ctx, r.caller, left.Incarnation, noderpc.CoalesceRegions.Call, request); err != nil {
			return err
		}
		r.counters.MergeCount.Add(1)
		r.events.recordEvent("merge", r.tracker.getServerName(left.ServerId), "merged regions %d and %d", left.RegionId, right.RegionId)
		return nil
	})
}
