package server

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/overlay"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

const (
	// warmTimeout bounds the optional warming of a move's target.
	warmTimeout = 2 * time.Second
	// quiesceTimeout bounds the time for which a transition refuses writes.
	quiesceTimeout = 10 * time.Second
)

// moveCopy is the first step of a move, which can take minutes. It gives way to a handover.
type moveCopy struct {
	// isReplicaMove is set if the owner stays. Such a move gives way to any transition.
	isReplicaMove bool
	cancel        context.CancelFunc
	// ended is closed when the region has left the transition.
	ended chan struct{}
}

// moveRegion moves a region: it copies the files and warms the target while
// it serves, and then hands the region over. A move to this server only copies the files.
func (s *Server) moveRegion(ctx context.Context, request *pb.MoveRegionRequest) (*pb.Empty, error) {
	target := s.directory.GetServer(request.TargetServerId)
	if !target.GetLive() {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "move to server %d: it is not live", request.TargetServerId)
	}
	if err := s.checkLinkToTarget(ctx, target); err != nil {
		return nil, err
	}
	if request.KeepsReplicas {
		return s.current.Load().handOverRegion(ctx, request.Region, target.Id, placement.GetPreferredOwner(request.ReplicaServerIds))
	}
	copyCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	step := &moveCopy{isReplicaMove: target.Id == s.serverID, cancel: cancel, ended: make(chan struct{})}
	defer close(step.ended)
	return s.runTransition([]*pb.RegionTarget{request.Region}, func(regions []*ownedRegion) error {
		owned := regions[0]
		owned.moveCopy.Store(step)
		err := owned.copyFilesForMove(copyCtx, target, request.ReplicaServerIds)
		owned.moveCopy.Store(nil)
		if copyCtx.Err() != nil && ctx.Err() == nil {
			return rpc.Errorf(rpc.CodeConflict, "move region %d: canceled for a more urgent transition", owned.route.RegionId)
		}
		if err != nil || step.isReplicaMove {
			return err
		}
		return owned.transferOwnership(ctx, target, target.Id)
	})
}

// copyFilesForMove gives the region the replica set replicaIDs. Its preferred owner changes only with the route.
func (o *ownedRegion) copyFilesForMove(ctx context.Context, target *pb.Server, replicaIDs []uint64) error {
	replicaIDs = placement.SetPreferredOwner(replicaIDs, o.owner.server.serverID)
	replicaIDs = placement.SetPreferredOwner(replicaIDs, placement.GetPreferredOwner(o.GetManifest().ReplicaServerIds))
	if !slices.Contains(o.GetManifest().ReplicaServerIds, target.Id) {
		_ = o.RewriteSharedFiles(ctx) // After an error, the move copies those files whole.
	}
	return o.owner.repairer.Relocate(ctx, o.Region, replicaIDs)
}

// cancelMoveCopies ends the moves of targets that give way to a transition, and waits for them.
func (s *Server) cancelMoveCopies(targets []*pb.RegionTarget, isHandover bool) {
	regions, _ := s.current.Load().getRegions(targets) // The transition reports the error.
	for _, owned := range regions {
		if step := owned.moveCopy.Load(); step != nil && (isHandover || step.isReplicaMove) {
			step.cancel()
			<-step.ended
		}
	}
}

// transferOwnership gives a region in transition to target, and adds that to its replica set.
func (o *ownedRegion) transferOwnership(ctx context.Context, target *pb.Server, preferredOwnerID uint64) error {
	s := o.owner.server
	if err := s.warmTarget(ctx, target, o.route, o.GetManifest()); err != nil {
		return err
	}
	// The flush for which writes pause then has nothing to write, unless the region is busy.
	if err := o.Flush(ctx); err != nil {
		return translateError(err)
	}
	if err := s.checkLinkToTarget(ctx, target); err != nil {
		return err
	}
	return o.owner.replaceRegions(ctx, []*ownedRegion{o}, func(manifests []*pb.Manifest) ([]metastore.Region, error) {
		route := deriveRoute(o.route, o.route.RegionId, pb.RouteCause_ROUTE_CAUSE_MOVE)
		route.ServerId, route.Incarnation = target.Id, target.Incarnation
		replicaIDs := manifests[0].ReplicaServerIds
		if !slices.Contains(replicaIDs, target.Id) {
			replicaIDs = placement.NewRing(s.directory.ListServers()).PlaceReplicas(placement.Request{OwnerID: target.Id, CurrentIDs: replicaIDs}).ServerIDs
		}
		manifests[0].ReplicaServerIds = placement.SetPreferredOwner(replicaIDs, preferredOwnerID)
		route.MoveId = rand.Uint64() | 1 // Zero means none.
		o.owner.announceMove(target, route, manifests[0])
		return []metastore.Region{{Route: route, Manifest: manifests[0]}}, nil
	})
}

// announceMove lets target load the region while the move commits, and open it without
// reading the metastore. After an error, target does both when it sees the route.
func (n *incarnation) announceMove(target *pb.Server, route *pb.Route, manifest *pb.Manifest) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.startTask(func() {
		ctx, cancel := context.WithTimeout(n.ctx, warmTimeout)
		defer cancel()
		request := &pb.PrepareRegionsRequest{Routes: []*pb.Route{route}, Manifest: manifest}
		_, _ = noderpc.PrepareRegions.Call(ctx, n.server.controlPool.GetClient(target.PeerAddress), request)
	})
}

// checkLinkToTarget refuses a move across a cut until target has found its own route to this server, whose
// files it may have to read. A server that depends on relays must give up its regions without that delay.
func (s *Server) checkLinkToTarget(ctx context.Context, target *pb.Server) error {
	if !slices.Contains(s.peerNetwork.ListAddresses(overlay.StateRelayed), target.PeerAddress) || s.getLinkImpairment() != "" {
		return nil
	}
	return s.probePeer(ctx, target, &pb.ProbeServerRequest{ProbedServerId: s.serverID})
}

// warmTarget fails only if target also refuses an empty update of its standbys. It is then
// stopping, or it is unreachable, and would miss the final flush of the move.
func (s *Server) warmTarget(ctx context.Context, target *pb.Server, route *pb.Route, manifest *pb.Manifest) error {
	peer := s.controlPool.GetClient(target.PeerAddress)
	warmCtx, cancelWarm := context.WithTimeout(ctx, warmTimeout)
	defer cancelWarm()
	_, err := noderpc.PrepareRegions.Call(warmCtx, peer, &pb.PrepareRegionsRequest{Routes: []*pb.Route{route}, Manifest: manifest, WarmOnly: true})
	if err == nil {
		return nil
	}
	probeCtx, cancelProbe := context.WithTimeout(ctx, warmTimeout)
	defer cancelProbe()
	if _, err := noderpc.UpdateStandbys.Call(probeCtx, peer, &pb.UpdateStandbysRequest{}); err != nil {
		return rpc.Errorf(rpc.CodeUnavailable, "move region %d to %s: %v", route.RegionId, target.Name, err)
	}
	s.logger.Warn("warm the target of a move", "region", route.RegionId, "target", target.Name, "error", err)
	return nil
}

// coalesceRegions replaces two adjacent regions of this server by one.
func (s *Server) coalesceRegions(ctx context.Context, request *pb.CoalesceRegionsRequest) (*pb.Empty, error) {
	targets := []*pb.RegionTarget{request.Left, request.Right}
	merged, err := s.current.Load().getRegions(targets)
	if err != nil {
		return nil, err
	}
	// A merge needs these rewrites, and its pause would cancel them.
	if err := errors.Join(merged[0].FinishSchemaChange(), merged[1].FinishSchemaChange(), ctx.Err()); err != nil {
		return nil, err
	}
	return s.runTransition(targets, func(regions []*ownedRegion) error {
		left, right := regions[0].route, regions[1].route
		if left.TableId != right.TableId || len(left.EndKey) == 0 || !bytes.Equal(left.EndKey, right.StartKey) {
			return rpc.Errorf(rpc.CodeInvalid, "merge regions %d and %d: they are not adjacent", left.RegionId, right.RegionId)
		}
		// Without cluster time no clock counts as in the future, and expiry counts as frozen.
		if !s.clusterTime.HasTime() {
			return rpc.Errorf(rpc.CodeUnavailable, "merge regions %d and %d: no coordinator has sent cluster time yet", left.RegionId, right.RegionId)
		}
		if regions[0].HasFutureClock() || regions[1].HasFutureClock() {
			return rpc.Errorf(rpc.CodeInvalid, "merge regions %d and %d: the clock of one is in the future; run `regiondb clock repair` first",
				left.RegionId, right.RegionId)
		}
		// The merged region would refuse the valid cursors of one region in the unconfirmed times of the other.
		if !slices.Equal(regions[0].ListUnconfirmedTimes(), regions[1].ListUnconfirmedTimes()) {
			return rpc.Errorf(rpc.CodeInvalid, "merge regions %d and %d: one was recovered after a `declare-gone`, so the merge could end change feeds; "+
				"repeat it 1.5 times the change retention after that recovery", left.RegionId, right.RegionId)
		}
		coalescedID, err := s.metastore.AllocateRegionIDs(ctx, 1)
		if err != nil {
			return err
		}
		return regions[0].owner.replaceRegions(ctx, regions, func(manifests []*pb.Manifest) ([]metastore.Region, error) {
			route := deriveRoute(left, coalescedID, pb.RouteCause_ROUTE_CAUSE_MERGE)
			route.EndKey, route.Epoch = right.EndKey, max(left.Epoch, right.Epoch)+1
			manifest, err := region.CoalesceManifests(manifests[0], manifests[1])
			if _, isExpiryFrozen := s.clusterTime.ReadTime(); err == nil && isExpiryFrozen && manifest.Schema.HasTTL() {
				err = keepFrozenClock(manifest, manifests[0], manifests[1])
			}
			return []metastore.Region{{Route: route, Manifest: manifest}}, err
		})
	})
}

// keepFrozenClock gives merged the TTL clock of the region that has rows, so that no cell expires or returns.
// A replay of changes can restore the other region's rows, and then needs that region's clock too.
func keepFrozenClock(merged, left, right *pb.Manifest) error {
	switch isReplayable := merged.Schema.GetChangeRetention() > 0; {
	case !isReplayable && !left.MayHaveRows():
		merged.ExpiryLimit = max(right.GetExpiryTime(), 1)
	case !isReplayable && !right.MayHaveRows() || left.GetExpiryTime() == right.GetExpiryTime():
		merged.ExpiryLimit = max(left.GetExpiryTime(), 1)
	default:
		return fmt.Errorf("merge regions %d and %d: both have rows or retain changes, and their expiry is frozen at different times; "+
			"check the time in `regiondb status`, and run `regiondb clock confirm` first: %w", left.RegionId, right.RegionId, region.ErrInvalid)
	}
	return nil
}

func deriveRoute(parent *pb.Route, regionID uint64, cause pb.RouteCause) *pb.Route {
	route := proto.CloneOf(parent)
	route.RegionId, route.Epoch, route.Cause, route.MoveId = regionID, parent.Epoch+1, cause, 0
	return route
}

// runTransition runs transition while the regions are in no other one.
func (s *Server) runTransition(targets []*pb.RegionTarget, transition func([]*ownedRegion) error) (*pb.Empty, error) {
	s.cancelMoveCopies(targets, false)
	regions, err := s.current.Load().getRegions(targets)
	if err != nil {
		return nil, err
	}
	for _, owned := range regions {
		if !owned.isInTransition.CompareAndSwap(false, true) {
			return nil, rpc.Errorf(rpc.CodeConflict, "region %d is in another move, split or merge", owned.route.RegionId)
		}
		defer owned.isInTransition.Store(false)
	}
	s.recordTransition()
	return &pb.Empty{}, transition(regions)
}

// replaceRegions is the common end of a move, a split and a merge. It flushes
// the regions, stops serving them, and swaps them for the new regions in one
// transaction. The owners of those open them from the catalog.
func (n *incarnation) replaceRegions(
	ctx context.Context, regions []*ownedRegion, deriveNewRegions func([]*pb.Manifest) ([]metastore.Region, error),
) error {
	replacement := metastore.Replacement{Caller: n.id}
	manifests, err := quiesceRegions(ctx, regions)
	if err == nil {
		replacement.New, err = deriveNewRegions(manifests)
	}
	if err == nil {
		err = checkManifestSizes(replacement.New)
	}
	if err != nil {
		n.resumeRegions(regions)
		return translateError(err)
	}
	for _, owned := range regions {
		owned.isRetired.Store(true)
		replacement.Old = append(replacement.Old, metastore.Region{Route: owned.route, ManifestRevision: owned.manifestRevision.Load()})
	}
	// Only the end of the incarnation may leave the outcome unknown.
	_, err = n.server.metastore.ReplaceRegions(n.ctx, replacement)
	if errors.Is(err, metastore.ErrRejected) || errors.Is(err, metastore.ErrInvalid) {
		n.resumeRegions(regions)
		return rpc.Errorf(rpc.CodeUnavailable, "%w", err)
	}
	for _, owned := range regions {
		if err == nil {
			n.removeRegions(owned)
		} else {
			owned.resolveLoss(err)
		}
	}
	return err
}

// checkManifestSizes refuses a merge, and a split, whose longer bounds are repeated for each file.
func checkManifestSizes(created []metastore.Region) error {
	for _, next := range created {
		if sizeBytes := proto.Size(next.Manifest); sizeBytes > region.MaxManifestBytes && next.Route.Cause != pb.RouteCause_ROUTE_CAUSE_MOVE {
			return fmt.Errorf("the file list of the new region would have %d bytes, limit %d; run `regiondb region compact` first: %w",
				sizeBytes, region.MaxManifestBytes, region.ErrInvalid)
		}
	}
	return nil
}

func quiesceRegions(ctx context.Context, regions []*ownedRegion) ([]*pb.Manifest, error) {
	ctx, cancel := context.WithTimeout(ctx, quiesceTimeout)
	defer cancel()
	manifests, errs := syncutil.CallEach(regions, syncutil.Unlimited, func(owned *ownedRegion) (*pb.Manifest, error) { return owned.Quiesce(ctx) })
	return manifests, cmp.Or(errs...)
}

func (n *incarnation) resumeRegions(regions []*ownedRegion) {
	n.mutex.Lock()
	for _, owned := range regions {
		if n.regionsByID.Get(owned.route.RegionId) == owned {
			owned.isRetired.Store(false)
			owned.Resume()
		}
	}
	n.mutex.Unlock()
	n.server.changed.NotifyAll()
}
