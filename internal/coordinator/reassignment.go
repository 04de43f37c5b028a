package coordinator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
	"github.com/kobalt-grid/regiondb/internal/replication/wal"
)

const (
	// While several servers have restarted within restartWindow, the regions of
	// the others wait for their own server, for at most maxRestartWait.
	restartWindow  = 2 * time.Second
	maxRestartWait = 10 * time.Second
	// The metastore applies transactions one by one. Behind more than concurrentCommitCount
	// large ones, a call could time out and be repeated.
	concurrentCommitCount = 3
	// recoveryRetryInterval is the longest wait between attempts of a blocked
	// recovery. A change of membership ends the wait.
	recoveryRetryInterval = 200 * time.Millisecond
)

// reassignment gives the regions of one fenced incarnation to live servers. One goroutine at a time uses it.
type reassignment struct {
	recovery    *recovery
	incarnation uint64
	serverName  string
	progress    recoveryProgress
	plan        planning.RecoveryPlan
	// activationRevision is that of the incarnation's activation before plan was made, or zero.
	activationRevision int64
	probes             *ownerProbes
}

// reassignRegions closes logRecovered when the log is final, and commits no route before expired is closed.
func (r *reassignment) reassignRegions(ctx context.Context, logRecovered chan<- struct{}, expired <-chan struct{}) error {
	if err := r.repeatUntilDone(ctx, r.finalizeLog); err != nil {
		return err
	}
	close(logRecovered)
	r.progress.isLogRecovered = true
	return r.repeatUntilDone(ctx, func(ctx context.Context) bool {
		r.planRegions(ctx)
		r.announcePlan(nil)
		if !waitForClose(ctx, expired) {
			return false
		}
		r.probes.waitForReplies(ctx, r.plan.NewRegions, ownerReplyDelay)
		return r.assignRegions(ctx)
	})
}

// planRegions updates the plan, and probes its owners.
func (r *reassignment) planRegions(ctx context.Context) {
	r.updatePlan()
	unconfirmed := r.findUnconfirmedRegions(ctx)
	r.plan.OldRegions, r.plan.NewRegions = r.selectPlanned(func(_, region metastore.Region) bool { return !unconfirmed[region.Route.RegionId] })
	r.probes.startProbes(collectOwners(r.plan.NewRegions))
}

func (r *reassignment) selectPlanned(isSelected func(old, region metastore.Region) bool) (oldRegions, newRegions []metastore.Region) {
	for index, region := range r.plan.NewRegions {
		if isSelected(r.plan.OldRegions[index], region) {
			oldRegions, newRegions = append(oldRegions, r.plan.OldRegions[index]), append(newRegions, region)
		}
	}
	return oldRegions, newRegions
}

// listRepliedRegions returns the plan for the owners that have replied.
func (r *reassignment) listRepliedRegions() (oldRegions, newRegions []metastore.Region) {
	return r.selectPlanned(func(_, region metastore.Region) bool { return r.probes.hasReplied(region.Route.Incarnation) })
}

func (r *reassignment) hasRegions() bool {
	return queryCluster(r.recovery.tracker, func(c clusterView) bool { return len(c.regionsByOwner[r.incarnation]) > 0 })
}

func (r *reassignment) publishProgress() { r.recovery.loads.recoveries.Set(r.incarnation, r.progress) }

// setBlocker publishes the progress with current, and records an event if that is new.
func (r *reassignment) setBlocker(current blocker) {
	if current.description != r.progress.blocker.description && current.description != "" {
		r.recovery.events.recordEvent("await", r.serverName, "%s", current.description)
	}
	r.progress.blocker = current
	r.publishProgress()
}

// repeatUntilDone repeats attempt until it returns true or no region remains,
// which happens when their table is dropped.
func (r *reassignment) repeatUntilDone(ctx context.Context, attempt func(context.Context) bool) error {
	for {
		changed, replied := r.recovery.tracker.membershipChanged.WatchNext(), r.probes.replied.WatchNext()
		if !r.hasRegions() || attempt(ctx) {
			return nil
		}
		select {
		case <-changed:
		case <-replied:
		case <-time.After(recoveryRetryInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (r *reassignment) finalizeLog(ctx context.Context) bool {
	if r.progress.isLogRecovered {
		return true
	}
	logs := r.recovery.logs
	logs.LiveInspectTimeout = min(2*time.Since(r.progress.startTime), unreachableTimeout) // A slow link would fail every attempt.
	err := wal.Recover(ctx, logs, r.incarnation)
	if current := r.convertLogError(ctx, err); current.description != "" {
		r.setBlocker(current)
	}
	return err == nil
}

func (r *reassignment) convertLogError(ctx context.Context, err error) blocker {
	return r.recovery.tracker.convertLogError(ctx, r.incarnation, err, "the log of %s awaits", r.serverName)
}

// updatePlan plans for the current servers, keeping earlier choices.
func (r *reassignment) updatePlan() {
	r.recovery.planMutex.Lock()
	defer r.recovery.planMutex.Unlock()
	r.progress.addedLoads = nil // The new plan replaces them.
	r.publishProgress()
	r.activationRevision = queryCluster(r.recovery.tracker, func(c clusterView) int64 { return c.Activations[r.incarnation].Revision })
	regions := r.recovery.sampler.listRatedRegions(r.incarnation)
	planner := r.recovery.loads.newRecoveryPlanner(r.probes.listSilentOwners()...)
	if time.Since(r.progress.startTime) < maxRestartWait && queryCluster(r.recovery.tracker, func(c clusterView) bool { return c.isRestarting(planner.Candidates) }) {
		// The regions stay out of the plan while their own server is down.
		regions = slices.DeleteFunc(regions, func(region planning.RatedRegion) bool { return planner.IsUnreachable(region.Route.ServerId) })
	}
	// A process that was only stalled may be back already. It would replay the whole log,
	// so its regions go to their standbys and return by moves.
	fenced := queryCluster(r.recovery.tracker, func(c clusterView) *pb.Incarnation { return c.Incarnations[r.incarnation] })
	if returned := planner.Candidates[fenced.GetServerId()]; returned != nil && returned.ProcessId == fenced.ProcessId {
		returned.IsEligible = false
	}
	r.plan = planner.PlanRecovery(regions, r.plan)
	r.progress.addedLoads = r.plan.AddedLoads
	switch {
	case len(planner.Candidates) == 0:
		r.setBlocker(blocker{description: fmt.Sprintf("the regions of %s await a live server", r.serverName)})
	case len(r.plan.AbsentHolderIDs) > 0:
		r.setBlocker(r.recovery.tracker.newBlocker(r.plan.AbsentHolderIDs, "files of the regions of %s await", r.serverName))
	default:
		r.setBlocker(blocker{})
	}
}

// isRestarting reports whether the cluster appears to be starting again after an outage. The first servers to
// return would otherwise receive all regions. They would not if most of candidates have kept running, as at a rack's return.
func (c clusterView) isRestarting(candidates map[uint64]*planning.Candidate) bool {
	var restartCount, runningCount int
	for serverID := range candidates {
		switch elapsed := time.Since(c.restartTimes[serverID]); {
		case elapsed < restartWindow:
			restartCount++
		case elapsed >= maxRestartWait:
			runningCount++
		}
	}
	return restartCount >= min(placement.ReplicaCount, len(c.liveIncarnations)) && 2*runningCount <= len(candidates)
}

// assignRegions commits the plan for the owners that have replied, unless one of them has been
// fenced since, and reports whether no region remains.
func (r *reassignment) assignRegions(ctx context.Context) bool {
	oldRegions, newRegions := r.listRepliedRegions()
	syncutil.CallEach(divideIntoBatches(oldRegions), concurrentCommitCount, func(batch batch) (bool, error) {
		_, err := r.recovery.store.ReplaceRegions(ctx, metastore.Replacement{
			Old: oldRegions[batch.start:batch.end], New: newRegions[batch.start:batch.end], ConfirmedExpiry: r.incarnation, ActivationRevision: r.activationRevision,
		})
		return r.recordAssignment(ctx, batch.end-batch.start, err), nil
	})
	return len(oldRegions) > 0 && r.recovery.tracker.mirror.Sync(ctx) == nil && !r.hasRegions()
}

// recordAssignment reports whether err is nil.
func (r *reassignment) recordAssignment(ctx context.Context, regionCount int, err error) bool {
	if err == nil {
		r.recovery.counters.RecoveredRegionCount.Add(uint64(regionCount))
		r.recovery.events.recordEvent("assign", r.serverName, "reassigned %s %d ms after the start of recovery",
			english.Plural(regionCount, "region", ""), time.Since(r.progress.startTime).Milliseconds())
	} else if ctx.Err() == nil {
		r.recovery.logger.Info("assignment will be planned again", "server", r.serverName, "error", err)
	}
	return err == nil
}
