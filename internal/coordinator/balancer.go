package coordinator

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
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
	// failureExemption is how long the balancer skips a region after a failed
	// attempt, and splitExemption how long after its owner found no split key.
	failureExemption = 30 * time.Second
	splitExemption   = 5 * time.Minute
	// maxOutgoingMoveCount bounds the concurrent moves of a pass from one server. The writes of
	// each region pause for a flush, which would otherwise wait for those of all the others.
	maxOutgoingMoveCount = 6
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
	outerParts                syncutil.ExpiringMap[uint64, *outerPart]
	// pendingSteps holds the steps that have not ended, by region id.
	pendingSteps syncutil.Map[uint64, balanceStep]
	// requestRates holds the rates of the last pass by region id, for the regions that have since moved.
	requestRates map[uint64]float64
	// eligibleTimes holds, by incarnation, the first of the consecutive passes that have found it eligible.
	eligibleTimes map[uint64]time.Time
}

// runPasses plans one pass per report interval, and one as soon as the parts of a split by load can move.
// A pass does not wait for the steps of the earlier ones, so that a long copy delays no relief.
func (b *balancer) runPasses() {
	var balancePlanner planning.Balancer
	var coalescer planning.CoalescePlanner
	var executions sync.WaitGroup
	defer executions.Wait()
	passRequests := make(chan struct{}, 1)
	for clock.WaitForSignal(b.termCtx, passRequests, b.sampler.getReportInterval()) {
		if queryCluster(b.tracker, func(c clusterView) bool { return c.Settings.BalancerPaused }) {
			continue
		}
		planner := b.loads.newPlanner()
		input := b.collectBalanceInput(planner)
		plan := balancePlanner.PlanPass(planner, input)
		pairs := slices.DeleteFunc(coalescer.PlanPairs(input.Regions, input.Time), func(pair planning.RegionPair) bool {
			return plan.IsPlanned[pair.Emptied] || plan.IsPlanned[pair.Neighbor] || planner.Candidates[pair.Neighbor.OwnerID].PendingStepCount > 0
		})
		for _, steps := range b.registerSteps(planner, plan, pairs) {
			executions.Go(func() { b.executeSteps(steps, passRequests) })
		}
	}
}

// balanceStep is one split, move or coalescing of a pass.
type balanceStep struct {
	// serverID counts as executing it, and owns regionIDs afterwards.
	serverID  uint64
	regionIDs []uint64
	// homeID is zero, or the preferred owner after a move.
	homeID uint64
	// copyingIDs holds the servers that send or receive files.
	copyingIDs []uint64
	execute    func() error
	// startsPass is set if the next pass follows at once.
	startsPass bool
}

func newMoveRequest(planner *planning.Planner, move planning.Move) *pb.MoveRegionRequest {
	request := &pb.MoveRegionRequest{ReplicaServerIds: move.ReplicaIDs, KeepsReplicas: move.KeepsReplicas}
	if move.KeepsReplicas && move.GetHomeID() == move.Target.Id {
		// An owner of release 0.6.0 makes an ordinary move, which needs live replicas. A later one reads only the first.
		request.ReplicaServerIds = planner.SelectCopyset(move.Target.Id, move.ReplicaIDs, move.Region.Route.RegionId)
	}
	return request
}

// registerSteps adds the steps to pendingSteps, and returns them by server.
func (b *balancer) registerSteps(planner *planning.Planner, plan planning.BalancePlan, pairs []planning.RegionPair) map[uint64][]balanceStep {
	stepsByServer := map[uint64][]balanceStep{}
	addStep := func(step balanceStep, regionIDs ...uint64) {
		step.regionIDs = regionIDs
		stepsByServer[step.serverID] = append(stepsByServer[step.serverID], step)
		for _, regionID := range regionIDs {
			b.pendingSteps.Set(regionID, step)
		}
	}
	for _, split := range plan.Splits {
		execute := func() error { return b.executePlannedSplit(split) }
		addStep(balanceStep{serverID: split.Region.OwnerID, execute: execute, startsPass: split.ByLoad}, split.Region.Route.RegionId)
	}
	// A move that keeps its replicas waits for no copy: it comes first on its target, and has other slots on its source.
	for _, keepsReplicas := range []bool{true, false} {
		slotsBySource, slotCount := map[uint64]chan struct{}{}, maxOutgoingMoveCount
		if keepsReplicas {
			slotCount = moveStreamCount // Their flushes are not paced.
		}
		for _, move := range slices.DeleteFunc(slices.Clone(plan.Moves), func(move planning.Move) bool { return move.KeepsReplicas != keepsReplicas }) {
			if slotsBySource[move.Region.OwnerID] == nil {
				slotsBySource[move.Region.OwnerID] = make(chan struct{}, slotCount)
			}
			slots, request := slotsBySource[move.Region.OwnerID], newMoveRequest(planner, move)
			addStep(balanceStep{serverID: move.Target.Id, homeID: move.GetHomeID(), copyingIDs: move.ListCopyingServers(), execute: func() error {
				slots <- struct{}{}
				defer func() { <-slots }()
				return b.transitions.executeMove(b.termCtx, move.Region.Route, move.Target.Server, request, move.Reason)
			}}, move.Region.Route.RegionId)
		}
	}
	for _, pair := range pairs {
		addStep(balanceStep{serverID: pair.Neighbor.OwnerID, execute: func() error {
			return b.transitions.coalesceRegions(b.termCtx, planner, pair.Emptied.Region, pair.Neighbor.Route, "it is empty and will be merged")
		}}, pair.Emptied.Route.RegionId, pair.Neighbor.Route.RegionId)
	}
	return stepsByServer
}

// executeSteps executes moveStreamCount steps of one server at a time. It starts no more
// after a failure, or once the balancer is paused.
func (b *balancer) executeSteps(steps []balanceStep, passRequests chan struct{}) {
	var hasFailed atomic.Bool
	_, _ = syncutil.CallEach(steps, moveStreamCount, func(step balanceStep) (_ struct{}, err error) {
		if !hasFailed.Load() && b.termCtx.Err() == nil && !queryCluster(b.tracker, func(c clusterView) bool { return c.Settings.BalancerPaused }) {
			err = step.execute()
		}
		if err != nil && b.termCtx.Err() == nil {
			hasFailed.Store(true)
			b.logger.Info("a balancing step failed", "region", step.regionIDs[0], "error", err)
			b.exemptions.Set(step.regionIDs[0], true, failureExemption)
		}
		for _, regionID := range step.regionIDs {
			b.pendingSteps.Delete(regionID)
		}
		if step.startsPass {
			syncutil.SendSignal(passRequests)
		}
		return struct{}{}, nil
	})
}

// executePlannedSplit also measures the load of each part of a split by load.
func (b *balancer) executePlannedSplit(split planning.Split) error {
	route, reason := split.Region.Route, "it is large"
	if split.ByLoad {
		reason = "it is hot"
	}
	err := b.transitions.splitRegion(b.termCtx, route, &pb.SplitRegionRequest{ByLoad: split.ByLoad, PartCount: uint32(split.PartCount)}, reason)
	if rpc.GetCode(err) == rpc.CodeInvalid {
		b.lacksSplitKey.Set(route.RegionId, true, splitExemption)
		return nil
	}
	if err != nil || !split.ByLoad {
		return err
	}
	var parts []*pb.RegionTarget
	snapshot := b.tracker.getCatalog()
	for part := snapshot.FindRoute(route.TableId, route.StartKey); part != nil; part = snapshot.FindRoute(route.TableId, part.EndKey) {
		if parts = append(parts, newTarget(part)); len(part.EndKey) == 0 || bytes.Equal(part.EndKey, route.EndKey) {
			break
		}
	}
	if last := len(parts) - 1; last > 0 {
		b.recordOuterPart(route.RegionId, parts[0].RegionId, parts[1].RegionId)
		b.recordOuterPart(route.RegionId, parts[last].RegionId, parts[last-1].RegionId)
	}
	// After an error, the periodic reports measure the parts.
	_ = b.sampler.caller.checkOpen(b.termCtx, route.Incarnation, parts, 0)
	_, _ = b.sampler.fetchSample(b.termCtx, route.Incarnation)
	clock.Sleep(b.termCtx, minFirstLoadWindow)
	_, _ = b.sampler.fetchSample(b.termCtx, route.Incarnation)
	return nil
}
