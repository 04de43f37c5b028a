package region

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// This file removes deleted cells from the files. compaction/purge.go has the order of the steps.

// planPurge returns the first step of a purge if the age rule makes one due for the deletions in
// manifest and in the memtable. Those that free the largest share have the highest priority.
func (c *compactor) planPurge(manifest *pb.Manifest) compaction.Plan {
	r := c.region
	policy := r.engine.config.Policy
	deletions := compaction.Deletions{MaxAge: policy.GetMaxDeletionAge(manifest.Schema)}
	clusterTime, _ := r.engine.config.Clock.ReadTime()
	addDeletions := func(hiddenBytes uint64, timestamp int64) {
		deletions.HiddenBytes += hiddenBytes
		if timestamp != 0 {
			deletions.Age = max(deletions.Age, time.Duration(min(clusterTime-timestamp, deletions.MaxAge.Microseconds()))*time.Microsecond)
		} else if hiddenBytes > 0 { // a file of release 0.3.0
			deletions.Age = max(deletions.Age, time.Since(r.engine.startTime))
		}
	}
	for _, reference := range manifest.Files {
		addDeletions(reference.HiddenBytes, reference.DeletionTimestamp)
	}
	needsFlush := false
	r.mutex.Lock()
	if set := r.sources.Load(); set != nil && set.active.deletionTimestamp != 0 && len(manifest.Files) > 0 {
		needsFlush = true
		addDeletions(set.active.hiddenBytes.Load(), set.active.deletionTimestamp)
	}
	r.mutex.Unlock()
	if !deletions.IsPurgeDue(compaction.SumReferencedBytes(manifest.Files), len(r.engine.listRegions())) &&
		(deletions.Age < fullDiskPurgeAge || r.engine.checkSpace() == nil) {
		return compaction.Plan{}
	}
	plan := policy.PlanPurge(manifest, deletions)
	plan.NeedsFlush = needsFlush
	return plan
}

// beginPurge takes the compactor's lock, because the output of a running compaction would lack the mark.
func (c *compactor) beginPurge(ctx context.Context) error {
	if err := c.region.acquireLock(ctx, c.lock); err != nil {
		return err
	}
	defer c.lock.releaseLock()
	return c.region.UpdateManifest(ctx, compaction.BeginPurge)
}

// listDeletingSources returns the files from start on that may hide older cells, newest first.
func (s *sourceSet) listDeletingSources(start int) (sources []merge.Source) {
	for index, reference := range slices.Backward(s.manifest.Files[start:]) {
		if compaction.HasDeletions(reference) {
			sources = append(sources, s.files[start+index].reader)
		}
	}
	return sources
}

// isUntouchedByPurge reports whether inputs is one file that the purge would write again as it is.
// It reads the file up to its first deleted row, even an expired one.
func (j *job) isUntouchedByPurge(set *sourceSet, inputs compaction.Interval) bool {
	reference := set.manifest.Files[inputs.Start]
	if inputs.End-inputs.Start > 1 || !reference.AwaitsPurge || compaction.HasDeletions(reference) || reference.PrecedesSchemaChange || reference.IsMarkedForCompaction {
		return false
	}
	detector := &deletionDetector{pacer: output{job: j}, newer: merge.NewDeletions(set.listDeletingSources(inputs.End))}
	return merge.Compact(j.ctx, set.listFileSources(inputs.Start, inputs.End), nil, merge.Retention{Schema: set.schema}, detector) == nil
}

var errRowDeleted = errors.New("a newer file deletes cells of the row")

// deletionDetector is a merge.Output that fails at the first row for which newer has a tombstone.
type deletionDetector struct {
	pacer output
	newer *merge.Deletions
}

func (d *deletionDetector) Add(delta *row.Delta) error {
	d.pacer.paceBytes(delta.GetSize())
	tombstones, err := d.newer.GetTombstones(delta.Key)
	if len(tombstones) > 0 {
		return errRowDeleted
	}
	return err
}

// CopyBlock implements merge.BlockOutput.
func (d *deletionDetector) CopyBlock(block *columnar.Block) (bool, error) {
	d.pacer.paceBytes(len(block.GetEncoding()))
	isTouched, err := d.newer.MayTouchBlock(block)
	return !isTouched, err
}

func (*deletionDetector) SetRangeTombstones([]row.Range) {}
