package coordinator

import (
	"cmp"
	"context"
	"math/rand/v2"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/wal"
)

// attemptTakeover makes the first attempt to recover the log, and plans meanwhile. If the log becomes
// final, the same transaction assigns the regions. See journal/constant-time-takeover.md.
func (r *reassignment) attemptTakeover(ctx context.Context, maySealDuringFence bool, fenced, confirmed <-chan struct{}) {
	// After the fence, the mirror has the final regions and manifests. Without any, no absent replica is awaited.
	isNeeded := func() bool { return waitForClose(ctx, fenced) && r.hasRegions() }
	planned := make(chan struct{})
	go func() {
		defer close(planned)
		if isNeeded() {
			r.planRegions(ctx)
		}
	}()
	commitFinal := func(state *pb.LogState, txn *metastore.Txn) bool {
		<-planned
		return r.commitTakeover(ctx, confirmed, state, txn)
	}
	isLogRecovered := maySealDuringFence && wal.RecoverDuringFence(ctx, r.recovery.logs, r.incarnation, fenced, commitFinal)
	var err error
	if !isLogRecovered && isNeeded() {
		err = wal.RecoverAndCommit(ctx, r.recovery.logs, r.incarnation, commitFinal)
		isLogRecovered = err == nil
	}
	<-planned
	if r.progress.isLogRecovered = isLogRecovered; err != nil {
		// The wait may outlast these choices and replies.
		r.plan, r.progress.addedLoads, r.probes = planning.RecoveryPlan{}, nil, newOwnerProbes(r.recovery.tasks, r.recovery.caller)
		r.setBlocker(r.convertLogError(ctx, err))
	}
}

// commitTakeover is a wal.FinalCommitter. The seals behind finalLog have ended the replicas' grants,
// and logTxn holds only if they were the seals of all open segments.
func (r *reassignment) commitTakeover(ctx context.Context, confirmed <-chan struct{}, finalLog *pb.LogState, logTxn *metastore.Txn) bool {
	waitContext, cancel := context.WithTimeout(ctx, ownerReplyDelay)
	defer cancel()
	if len(r.plan.NewRegions) == 0 || !waitForClose(waitContext, confirmed) {
		return false
	}
	r.probes.waitForReplies(waitContext, r.plan.NewRegions)
	replacements := r.listReplacements()
	if len(replacements) == 0 {
		return false
	}
	replacement := replacements[0]
	replacement.Conditions, replacement.Puts = logTxn.Conditions, logTxn.Puts
	// Each attempt has its own id, which stands for its manifests and for finalLog.
	moveID, requests := rand.Uint64()|1, map[uint64]*pb.PrepareRegionsRequest{}
	for index, region := range replacement.New {
		route := proto.CloneOf(region.Route)
		route.MoveId, replacement.New[index].Route = moveID, route
		request := cmp.Or(requests[route.Incarnation], &pb.PrepareRegionsRequest{Takeover: &pb.Takeover{FailedIncarnation: r.incarnation, FinalLog: finalLog}})
		request.Takeover.Routes, request.Takeover.Manifests = append(request.Takeover.Routes, route), append(request.Takeover.Manifests, region.Manifest)
		requests[route.Incarnation] = request
	}
	r.sendPrepareRequests(requests)
	return r.commitReplacement(ctx, replacement) == nil && r.recovery.tracker.mirror.Sync(ctx) == nil
}
