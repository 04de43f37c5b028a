package coordinator

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/wal"
)

// batchedRegionDuration is about a third of what a region adds to a reassignment in batches. An incarnation
// has one activation, which waits that long for a late successor.
const batchedRegionDuration = 100 * time.Microsecond

// attemptTakeover makes the first attempt to recover the log, and plans meanwhile. If the log becomes
// final, the same transaction activates their successors. See journal/constant-time-takeover.md.
func (r *reassignment) attemptTakeover(ctx context.Context, maySealDuringFence bool, fenced, confirmed <-chan struct{}) {
	mayActivate := r.recovery.tracker.getClusterVersion() >= clusterversion.V4
	// After the fence, the mirror has the final regions and manifests. Without any, no absent replica is awaited.
	isNeeded := func() bool { return waitForClose(ctx, fenced) && r.hasRegions() }
	planned := make(chan struct{})
	go func() {
		defer close(planned)
		if mayActivate { // Their replies then arrive during the fence.
			r.probes.startProbes(queryCluster(r.recovery.tracker, func(c clusterView) map[uint64]bool { return c.findLivePeers(r.incarnation) }))
		}
		if mayActivate && isNeeded() {
			r.planRegions(ctx)
			// An activation cannot change a manifest.
			r.plan.OldRegions, r.plan.NewRegions = r.selectPlanned(func(old, region metastore.Region) bool { return old.Manifest == region.Manifest })
		}
	}()
	isAnnounced := false // A plan serves one announcement.
	commitFinal := func(state *pb.LogState, txn *metastore.Txn) bool {
		if <-planned; isAnnounced || len(r.plan.NewRegions) == 0 {
			return false
		}
		isAnnounced = true
		return r.commitTakeover(ctx, confirmed, state, txn)
	}
	getLogEntry := func() *metastore.Entry {
		return queryCluster(r.recovery.tracker, func(c clusterView) *metastore.Entry { return c.Logs[r.incarnation] })
	}
	isLogRecovered := (maySealDuringFence || isNeeded()) && wal.RecoverDuringFence(ctx, r.recovery.logs, r.incarnation, getLogEntry, fenced, commitFinal)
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

// findLivePeers returns the other live incarnations in the replica sets of the regions of owner.
func (c clusterView) findLivePeers(owner uint64) map[uint64]bool {
	peers := map[uint64]bool{}
	for regionID := range c.regionsByOwner[owner] {
		for _, serverID := range c.Regions[regionID].Manifest.GetReplicaServerIds() {
			if server := c.Servers[serverID]; server.GetLive() && server.Incarnation != owner {
				peers[server.Incarnation] = true
			}
		}
	}
	return peers
}

// commitTakeover is a wal.FinalCommitter. The seals behind finalLog have ended the replicas' grants,
// and logTxn holds only if they were the seals of all open segments.
func (r *reassignment) commitTakeover(ctx context.Context, confirmed <-chan struct{}, finalLog *pb.LogState, logTxn *metastore.Txn) bool {
	r.announcePlan(finalLog)
	announceTime := time.Since(r.progress.startTime)
	if !waitForClose(ctx, confirmed) { // A reassignment in batches would wait for it too.
		return false
	}
	confirmTime := time.Since(r.progress.startTime)
	r.probes.waitForReplies(ctx, r.plan.NewRegions, ownerReplyDelay+time.Duration(len(r.plan.NewRegions))*batchedRegionDuration)
	replyTime := time.Since(r.progress.startTime)
	_, regions := r.listRepliedRegions()
	isActivated := len(regions) > 0 && r.recordAssignment(ctx, len(regions), r.recovery.store.ActivateSuccessors(ctx, r.incarnation, regions, logTxn))
	r.recovery.logger.Info("takeover steps", "server", r.serverName, "announced_ms", announceTime.Milliseconds(), "confirmed_ms", confirmTime.Milliseconds(),
		"replied_ms", replyTime.Milliseconds(), "planned_count", len(r.plan.NewRegions), "replied_count", len(regions))
	return isActivated && r.recovery.tracker.mirror.Sync(ctx) == nil
}

// announcePlan lets the planned owners load their regions while the expiry and the routes are pending.
// It gives the routes a new move id, which stands for their manifests and for finalLog. That is nil
// if the log is stored already.
func (r *reassignment) announcePlan(finalLog *pb.LogState) {
	moveID, regionsByOwner := rand.Uint64()|1, map[uint64][]metastore.Region{}
	for _, region := range r.plan.NewRegions {
		region.Route.MoveId = moveID
		regionsByOwner[region.Route.Incarnation] = append(regionsByOwner[region.Route.Incarnation], region)
	}
	activationMoveID := queryCluster(r.recovery.tracker, func(c clusterView) uint64 { return c.Activations[r.incarnation].GetMoveId() })
	for owner, regions := range regionsByOwner {
		r.recovery.tasks.goroutines.Go(func() {
			ctx, cancel := context.WithTimeout(r.recovery.tasks.ctx, unreachableTimeout)
			defer cancel()
			for _, batch := range divideIntoBatches(regions) {
				takeover := &pb.Takeover{FailedIncarnation: r.incarnation, FinalLog: finalLog, ActivationMoveId: activationMoveID}
				for _, region := range regions[batch.start:batch.end] {
					takeover.Routes, takeover.Manifests = append(takeover.Routes, region.Route), append(takeover.Manifests, region.Manifest)
					takeover.ManifestRevisions = append(takeover.ManifestRevisions, region.ManifestRevision)
				}
				if _, err := callServer(ctx, r.recovery.caller, owner, noderpc.PrepareRegions.Call, &pb.PrepareRegionsRequest{Takeover: takeover}); err != nil {
					r.recovery.logger.Debug("the owner will replay after the assignment instead", "error", err)
					return
				}
			}
		})
	}
}
