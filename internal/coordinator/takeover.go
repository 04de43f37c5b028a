package coordinator

import (
	"context"
	"math/rand/v2"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/wal"
)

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
	waitContext, cancel := context.WithTimeout(ctx, ownerReplyDelay)
	defer cancel()
	if !waitForClose(waitContext, confirmed) {
		return false
	}
	r.probes.waitForReplies(waitContext, r.plan.NewRegions)
	_, regions := r.listRepliedRegions()
	return len(regions) > 0 && r.recordAssignment(ctx, len(regions), r.recovery.store.ActivateSuccessors(ctx, r.incarnation, regions, logTxn)) &&
		r.recovery.tracker.mirror.Sync(ctx) == nil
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
	for owner, regions := range regionsByOwner {
		r.recovery.tasks.goroutines.Go(func() {
			ctx, cancel := context.WithTimeout(r.recovery.tasks.ctx, unreachableTimeout)
			defer cancel()
			for _, batch := range divideIntoBatches(regions) {
				takeover := &pb.Takeover{FailedIncarnation: r.incarnation, FinalLog: finalLog}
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
