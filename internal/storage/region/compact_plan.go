package region

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/storedfile"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
)

// This file chooses the compactions that nobody has requested.

func (c *compactor) selectPlan(manifest *pb.Manifest) compaction.Plan {
	r := c.region
	r.mutex.Lock()
	requestFloor := r.requestIDs.GetStorageFloor()
	r.mutex.Unlock()
	now, policy := r.durable.GetTime().GetExpiryTime(), r.engine.config.Policy
	if index := r.findNewestDamage(manifest, storedfile.DamageUnreadable); index >= 0 {
		return policy.SelectPlanAbove(manifest, index, now, requestFloor)
	}
	plan := policy.SelectPlan(manifest, now, requestFloor, c.avoidableReadCost.Load())
	// A purge that has begun ends before the next, and a requested full compaction replaces its steps.
	isBusy := manifest.SchemaChange != nil || compaction.AwaitsPurge(manifest.Files)
	purge := c.planPurge(manifest)
	if purge.Priority == 0 && r.needsTombstonePurge(manifest) {
		purge = policy.PlanPurge(manifest, compaction.Deletions{})
	}
	if purge.Priority > 0 && !isBusy {
		purge.BeginsPurge = purge.BeginsPurge && compaction.SelectMarkedFiles(manifest).IsEmpty()
		purge.NeedsFlush, purge.Priority = purge.NeedsFlush || plan.NeedsFlush, max(purge.Priority, plan.Priority)
		return purge
	}
	if index := r.findNewestDamage(manifest, storedfile.DamageInEveryCopy); index >= 0 && plan.Priority == 0 {
		return compaction.Plan{Inputs: compaction.Interval{Start: index, End: index + 1}, Priority: 1}
	}
	if plan.Priority == 0 {
		return c.planOverdueRewrite(manifest, now)
	}
	return plan
}

// planOverdueRewrite returns a compaction for the obsolete data that no file's ExpiryTimestamp covers.
func (c *compactor) planOverdueRewrite(manifest *pb.Manifest, now int64) compaction.Plan {
	r := c.region
	interval := getVersionMergeInterval(manifest.Schema)
	if interval > 0 {
		if plan := c.planVersionMerge(manifest, now-interval); plan.Priority > 0 {
			return plan
		}
	}
	clusterTime, _ := r.engine.config.Clock.ReadTime()
	if index := slices.IndexFunc(manifest.Files, func(reference *pb.FileReference) bool {
		// The ExpiryTimestamp of release 0.3.0 is when a third of the file has expired. With MinVersions, that of 0.4.0 omits versions of wide rows.
		return reference.WriteTimestamp == 0 && (reference.ExpiryTimestamp != 0 || interval > 0) || hasOverdueResults(reference, clusterTime)
	}); index >= 0 {
		return compaction.Plan{Inputs: compaction.Interval{Start: index, End: index + 1}, Priority: 0.5}
	}
	return compaction.Plan{}
}

// planSummary is what the passes over all regions need of a plan.
type planSummary struct {
	manifest *pb.Manifest
	// debtBytes is the input of the compaction that is due.
	debtBytes         uint64
	unmergedFileCount int
}

func (c *compactor) summarizePlan(manifest *pb.Manifest, plan compaction.Plan) *planSummary {
	return &planSummary{manifest, compaction.SumReferencedBytes(plan.Inputs.ListFiles(manifest)), c.region.engine.countUnmergedFiles(manifest)}
}

// updatePlan is selectPlan for the scheduler.
func (c *compactor) updatePlan(manifest *pb.Manifest) compaction.Plan {
	plan := c.selectPlan(manifest)
	c.lastPlan.Store(c.summarizePlan(manifest, plan))
	return plan
}

func (c *compactor) getLastPlan() planSummary {
	if last := c.lastPlan.Load(); last != nil {
		return *last
	}
	return planSummary{}
}

// getDebtBytes returns the input bytes of the compaction that is due.
func (c *compactor) getDebtBytes(manifest *pb.Manifest) uint64 {
	if last := c.getLastPlan(); last.manifest == manifest {
		return last.debtBytes
	}
	return c.summarizePlan(manifest, c.selectPlan(manifest)).debtBytes
}

// awaitsReplica reports whether the region's compactions should wait for a server that is
// expected back, to which their outputs would have to be copied. Those that a command or a
// full disk needs do not wait.
func (c *compactor) awaitsReplica(manifest *pb.Manifest) bool {
	isDown := c.region.engine.config.IsServerDown
	return isDown != nil && slices.ContainsFunc(manifest.ReplicaServerIds, isDown) && c.region.engine.countUnmergedFiles(manifest) < maxDeferredFileCount &&
		c.region.engine.checkSpace() == nil && manifest.SchemaChange == nil && compaction.SelectMarkedFiles(manifest).IsEmpty() &&
		!c.region.needsTombstonePurge(manifest)
}

// ignoresPause reports whether the region is compacted although compaction is paused. Its tombstones would otherwise
// exceed the memory of a read or of the server, or its manifest MaxManifestBytes.
func (r *Region) ignoresPause(manifest *pb.Manifest) bool {
	return !compaction.SelectMarkedFiles(manifest).IsEmpty() || r.writeLoad.manifestBytes.Load() > MaxManifestBytes/2 || r.needsTombstonePurge(manifest)
}

func (c *compactor) runPlan(needsFlush bool) error {
	if needsFlush {
		if err := c.region.Flush(c.region.engine.lifetime); err != nil {
			return err
		}
		defer c.avoidableReadCost.Store(0)
	}
	if c.selectPlan(c.region.GetManifest()).BeginsPurge {
		return c.beginPurge(c.region.engine.lifetime)
	}
	// The files may have changed, so the plan is made again under the lock.
	return c.compactSelectedFiles(c.region.engine.lifetime, func(manifest *pb.Manifest) compaction.Interval {
		if plan := c.selectPlan(manifest); !plan.BeginsPurge {
			return plan.Inputs
		}
		return compaction.Interval{}
	})
}

// CancelDeferrableCompactions ends the compactions that would not start now, because a replica
// has gone down. Each output would be copied whole to a substitute, and back at the replica's return.
func (e *Engine) CancelDeferrableCompactions() {
	for _, r := range e.listRegions() {
		r.mutex.Lock()
		cancel, manifest := r.compactor.cancel, r.manifest
		r.mutex.Unlock()
		if cancel != nil && r.compactor.awaitsReplica(manifest) {
			cancel()
		}
	}
}
