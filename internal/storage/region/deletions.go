package region

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
	"github.com/kobalt-grid/regiondb/internal/storage/memtable"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

const (
	// Unflushed deletions are measured at most once per measurementInterval.
	measurementInterval = 10 * time.Second
	// fullDiskPurgeAge replaces the age rule while writes are refused for space.
	fullDiskPurgeAge = 2 * time.Second
)

// trackRecordEffects tells the scheduler and the next flush what a record does to active.
func (r *Region) trackRecordEffects(active *writeBuffer, applied *record) {
	delta, isDelta := &applied.delta, applied.kind == recordDelta
	active.hasCells = active.hasCells || isDelta && delta.HasCells()
	if applied.kind == recordDeleteRange {
		active.hasUnmeasuredRanges.Store(true)
	}
	if applied.kind == recordDeleteRange || isDelta && (delta.Flags&row.Complete != 0 || len(delta.Tombstones) > 0) {
		active.deletionCount.Add(1)
		active.deletionTimestamp = cmp.Or(active.deletionTimestamp, applied.timestamp)
	}
}

// startMeasurement finds out how much the unflushed deletions of a region hide. One small log
// record can hide a whole region, so neither the log's cap nor the memtable's size would flush it.
func (s *scheduler) startMeasurement(regions []*Region) {
	if s.runningCounts[measurementJob] > 0 || s.engine.isCompactionPaused.Load() {
		return
	}
	for _, r := range regions {
		set := r.sources.Load()
		if set == nil || time.Since(r.schedule.measurementTime) < measurementInterval {
			continue
		}
		active := set.active
		if count := active.deletionCount.Load(); (count > active.measuredCount+active.measuredCount/8 || active.hasUnmeasuredRanges.Load()) && r.getBufferState().isWritable {
			active.hasUnmeasuredRanges.Store(false)
			r.schedule.measurementTime, active.measuredCount = time.Now(), count
			s.startJob(r, measurementJob, r.measureDeletions)
			return
		}
	}
}

// measureDeletions sets the hiddenBytes of the active buffer.
func (r *Region) measureDeletions() error {
	set, _ := r.acquireSources()
	if set == nil {
		return ErrClosed
	}
	defer set.releaseReference()
	var snapshot memtable.Snapshot
	r.mutex.Lock()
	snapshot.Reset(&set.active.table, set.active.lastTimestamp)
	r.mutex.Unlock()
	var properties merge.ScanProperties
	if err := snapshot.GetScanProperties(&merge.Request{Selection: &row.Selection{}}, &properties); err != nil {
		return err
	}
	set.active.hiddenBytes.Store(estimateHiddenBytes(set.files, set.active.deletionCount.Load(), properties.RangeTombstones))
	return nil
}

// planPurge returns a full compaction if the age rule makes one due for the deletions in
// manifest and in the memtable. Those that free the largest share have the highest priority.
func (r *Region) planPurge(manifest *pb.Manifest) compaction.Plan {
	var deletions compaction.Deletions
	clusterTime, _ := r.engine.config.Clock.ReadTime()
	addDeletions := func(hiddenBytes uint64, timestamp int64) {
		deletions.HiddenBytes += hiddenBytes
		if timestamp != 0 {
			deletions.Age = max(deletions.Age, time.Duration(min(clusterTime-timestamp, compaction.MaxObsoleteAge.Microseconds()))*time.Microsecond)
		} else if hiddenBytes > 0 { // a file of release 0.3.0
			deletions.Age = max(deletions.Age, time.Since(r.engine.startTime))
		}
	}
	for _, reference := range manifest.Files {
		addDeletions(reference.HiddenBytes, reference.DeletionTimestamp)
	}
	plan, regionBytes := compaction.Plan{Inputs: compaction.SelectAllFiles(manifest)}, compaction.SumReferencedBytes(manifest.Files)
	r.mutex.Lock()
	if set := r.sources.Load(); set != nil && set.active.deletionTimestamp != 0 && !plan.Inputs.IsEmpty() {
		plan.NeedsFlush = true
		addDeletions(set.active.hiddenBytes.Load(), set.active.deletionTimestamp)
	}
	r.mutex.Unlock()
	if !deletions.IsPurgeDue(regionBytes, len(r.engine.listRegions())) && (deletions.Age < fullDiskPurgeAge || r.engine.checkSpace() == nil) {
		return compaction.Plan{}
	}
	plan.Priority = float64(len(manifest.Files)) * (1 + 10*min(float64(deletions.HiddenBytes)/float64(regionBytes+1), 1))
	return plan
}

// hasStoredRows reports whether the files of set have a row within their bounds, even a
// deleted or expired one. An unreadable file counts as having none.
func hasStoredRows(ctx context.Context, set *sourceSet) bool {
	return slices.ContainsFunc(set.files, func(listed *file) bool {
		return errors.Is(merge.Compact(ctx, []merge.Source{listed.reader}, nil, merge.Retention{Schema: set.schema}, rowDetector{}), errRowFound)
	})
}

var errRowFound = errors.New("found a row")

// rowDetector is a merge.Output that fails at the first row.
type rowDetector struct{}

func (rowDetector) Add(*row.Delta) error           { return errRowFound }
func (rowDetector) SetRangeTombstones([]row.Range) {}

// estimateHiddenBytes returns how much of older a new file's tombstones hide.
// The result only guides compaction, so an unreadable file counts as nothing.
func estimateHiddenBytes(older []*file, tombstoneCount uint64, rangeTombstones []row.Range) (hiddenBytes uint64) {
	if tombstoneCount == 0 && len(rangeTombstones) == 0 {
		return 0
	}
	var storedBytes, rowCount uint64
	for _, olderFile := range older {
		properties, err := olderFile.reader.GetProperties()
		if err != nil {
			continue
		}
		storedBytes, rowCount = storedBytes+olderFile.reference.File.SizeBytes, rowCount+properties.RowCount
		for _, keys := range rangeTombstones {
			if size, err := olderFile.reader.EstimateSize(keys); err == nil {
				hiddenBytes += size
			}
		}
	}
	return hiddenBytes + min(tombstoneCount, rowCount)*storedBytes/max(rowCount, 1)
}
