package region

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/kobalt-grid/regiondb/internal/base/background"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// compactor runs the compactions of one region, one at a time.
type compactor struct {
	region *Region
	// Only the goroutine with lock removes files, so their indexes in the manifest stay valid.
	lock cancelableLock
	// cancel interrupts the last compaction. The region's mutex guards it.
	cancel context.CancelFunc
	// progress is nil between compactions.
	progress atomic.Pointer[compactionProgress]
	// lastPlan is stored by the scheduler.
	lastPlan atomic.Pointer[planSummary]
	// avoidableReadCost is the argument of compaction.SelectPlan.
	avoidableReadCost atomic.Uint64
}

// Compact flushes, and then rewrites all files as one.
func (r *Region) Compact(ctx context.Context) error {
	if err := r.Flush(ctx); err != nil {
		return err
	}
	return r.compactor.compactSelectedFiles(ctx, compaction.SelectAllFiles)
}

// MarkForCompaction flushes, and stores a request for a full compaction with every file. So
// the request survives a move, a split, a merge and a failover. With erasesResults, that compaction
// also removes the cells and keys from the stored results of writes.
func (r *Region) MarkForCompaction(ctx context.Context, erasesResults bool) error {
	if err := r.Flush(ctx); err != nil || len(r.GetManifest().Files) == 0 {
		return err
	}
	return r.UpdateManifest(ctx, func(manifest *pb.Manifest) {
		for _, reference := range manifest.Files {
			reference.IsMarkedForCompaction, reference.IsMarkedForErasure = true, reference.IsMarkedForErasure || erasesResults
		}
	})
}

// CompactMarkedFiles returns when no file is marked. It has no context, so that a caller's
// timeout discards no work.
func (r *Region) CompactMarkedFiles() error {
	return r.compactor.compactSelectedFiles(r.engine.lifetime, compaction.SelectMarkedFiles)
}

// FinishSchemaChange returns when no file precedes a schema change. Like CompactMarkedFiles, it has no context.
func (r *Region) FinishSchemaChange() error {
	return r.compactor.compactSelectedFiles(r.engine.lifetime, compaction.SelectPrecedingFiles)
}

// compactSelectedFiles replaces the files that selectFiles returns by one file, or by the two of a cut.
func (c *compactor) compactSelectedFiles(ctx context.Context, selectFiles func(*pb.Manifest) compaction.Interval) error {
	r := c.region
	if selectFiles(r.GetManifest()).IsEmpty() {
		return nil
	}
	if err := r.acquireLock(ctx, c.lock); err != nil {
		return err
	}
	defer c.lock.releaseLock()
	jobContext, cancel := syncutil.LinkContexts(ctx, r.lifetime)
	defer cancel()
	r.mutex.Lock()
	c.cancel = cancel
	horizon, err := r.requestIDs.Horizon, r.checkWritable()
	r.mutex.Unlock()
	if err == nil {
		err = c.replaceFiles(jobContext, selectFiles, horizon)
	}
	switch {
	case err == nil:
		return nil
	case jobContext.Err() != nil && ctx.Err() == nil:
		return fmt.Errorf("compact region %d: interrupted by a pause or a close: %w", r.id, ErrUnavailable)
	default:
		return fmt.Errorf("compact region %d: %w", r.id, err)
	}
}

func (c *compactor) replaceFiles(ctx context.Context, selectFiles func(*pb.Manifest) compaction.Interval, horizon dedup.Horizon) error {
	r := c.region
	set, readPoint := r.acquireFiles()
	if set == nil {
		return ErrClosed
	}
	defer set.releaseReference()
	inputs := selectFiles(set.manifest)
	if inputs.IsEmpty() {
		return nil
	}
	if group := compaction.SelectPrecedingFiles(set.manifest); inputs.Start < group.End && (inputs.Start > 0 || inputs.End < group.End) {
		return fmt.Errorf("inputs=%v has only a part of the %d files that precede a schema change: %w", inputs, group.End, ErrInvalid)
	}
	rewrite := r.engine.newJob(ctx, r.keys, set.manifest, pb.FilePurpose_FILE_PURPOSE_COMPACTION)
	defer rewrite.releaseFiles()
	if !compaction.SelectMarkedFiles(set.manifest).IsEmpty() || set.manifest.SchemaChange != nil {
		rewrite.class = background.ClassBulk // An operator is waiting.
	}
	c.progress.Store(&compactionProgress{rewrite, compaction.SumReferencedBytes(set.manifest.Files[inputs.Start:inputs.End])})
	defer c.progress.Store(nil)
	if rewrite.isUntouchedByPurge(set, inputs) {
		return r.UpdateManifest(ctx, func(manifest *pb.Manifest) { manifest.Files[inputs.Start].AwaitsPurge = false })
	}
	next := &sortedFile{set: set, expiryTime: r.getExpiryTime(set, readPoint)}
	next.cutTimestamp = r.engine.selectCutTimestamp(set, inputs, next.expiryTime)
	files, err := rewrite.compactFiles(inputs, horizon, next)
	if err != nil {
		return err
	}
	hasSeenRow := set.manifest.HasHeldRows || hasStoredRows(ctx, set)
	err = r.commitChange(ctx, manifestUpdate{job: rewrite, update: func(manifest *pb.Manifest) {
		if isMarkedForErasure(manifest.Files) && !isMarkedForErasure(set.manifest.Files) { // The mark is later than this compaction.
			for _, reference := range files {
				reference.IsMarkedForCompaction, reference.IsMarkedForErasure = true, true
			}
		}
		manifest.Files = slices.Replace(manifest.Files, inputs.Start, inputs.End, files...)
		manifest.TimestampMark = max(manifest.TimestampMark, readPoint)
		manifest.HasHeldRows = manifest.HasHeldRows || hasSeenRow
		clearFinishedSchemaChange(manifest)
	}})
	if err != nil {
		return err
	}
	if inputs == compaction.SelectAllFiles(set.manifest) {
		c.avoidableReadCost.Store(0)
	}
	r.engine.counters.compactionCount.Add(1)
	r.engine.counters.compactedBytes.Add(compaction.SumReferencedBytes(files))
	return nil
}

// compactFiles merges inputs, which are files of next.set. The result keeps their oldest deletion
// timestamp, and their request ids that horizon does not cover.
func (j *job) compactFiles(inputs compaction.Interval, horizon dedup.Horizon, next *sortedFile) ([]*pb.FileReference, error) {
	next.olderCount = inputs.Start
	if next.purges = compaction.AwaitsPurge(inputs.ListFiles(next.set.manifest)); next.purges {
		next.deletingSources = next.set.listDeletingSources(inputs.End)
	}
	completesPurge := compaction.CompletesPurge(next.set.manifest, inputs)
	var hiddenBytes uint64
	for _, reference := range inputs.ListFiles(next.set.manifest) {
		next.windowTimestamp = max(next.windowTimestamp, reference.WindowTimestamp)
		if compaction.HasDeletions(reference) && !completesPurge {
			next.deletionTimestamp = min(cmp.Or(next.deletionTimestamp, deletedNow), cmp.Or(reference.DeletionTimestamp, deletedNow))
			hiddenBytes += reference.HiddenBytes
		}
		if inputs != compaction.SelectAllFiles(next.set.manifest) {
			next.writeTimestamp = min(cmp.Or(next.writeTimestamp, noExpiry), max(reference.WriteTimestamp, 1))
		}
		if inheritedTime := getInheritedResultTime(reference); inheritedTime >= horizon.GetStorageFloor() {
			next.inheritedResultTime = max(next.inheritedResultTime, inheritedTime)
		}
	}
	if hiddenBytes > 0 {
		next.measureRowBytes = func(written merge.Source) uint64 {
			return measureInheritedBytes(j.ctx, hiddenBytes, written, next.set.files[:inputs.Start])
		}
	}
	clusterTime, _ := j.engine.config.Clock.ReadTime()
	next.readRequestIDs = func(visit func(dedup.Entry)) error {
		addEntry := horizon.SkipForgotten(clusterTime, dedup.SkipDuplicateEntries(visit))
		for index, input := range next.set.files[inputs.Start:inputs.End] {
			addRequest := addEntry
			if files := next.set.manifest.Files; isMarkedForErasure(files) || hasOverdueResults(files[inputs.Start+index], clusterTime) {
				addRequest = func(entry dedup.Entry) { addEntry(entry.EraseResultData()) }
			}
			if err := input.readRequestIDs(j.ctx, horizon.GetStorageFloor(), addRequest); err != nil {
				return err
			}
		}
		return nil
	}
	j.engine.requireCompleteVersions(inputs, next)
	unexpired := next.set.omitExpiredFiles(inputs, next.expiryTime)
	return j.mergeRows(next.set.listFileSources(unexpired.Start, unexpired.End), next)
}
