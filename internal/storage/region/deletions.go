package region

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/memtable"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

const (
	// Unflushed deletions are measured at most once per measurementInterval.
	measurementInterval = 10 * time.Second
	// fullDiskPurgeAge replaces the age rule while writes are refused for space.
	fullDiskPurgeAge = 2 * time.Second
)

// trackRecordEffects tells later writes, the scheduler and the next flush what a record does to the buffer.
// It returns the highest timestamp of the record's cells, or row.ServerTimestamp if it has none.
func (b *writeBuffer) trackRecordEffects(applied *record) (maxCellTimestamp int64) {
	maxCellTimestamp = row.ServerTimestamp
	delta, isDelta := &applied.delta, applied.kind == recordDelta
	if isDelta && delta.HasCells() {
		b.hasCells, maxCellTimestamp = true, delta.MinTimestamp
	}
	if isDelta && delta.Flags&row.MultiTimestamp != 0 {
		var cells row.CellReader
		for cells.Reset(&delta.Row); cells.Next(); {
			maxCellTimestamp = max(maxCellTimestamp, cells.Cell.Timestamp)
		}
	}
	b.maxCellTimestamp = max(b.maxCellTimestamp, maxCellTimestamp)
	deletesCells := isDelta && (delta.Flags&row.Complete != 0 || len(delta.Tombstones) > 0)
	if deletesCells {
		b.deletedKeys.addDeletion(delta)
	}
	if applied.kind == recordDeleteRange || deletesCells {
		b.deletionCount.Add(1)
		b.deletionTimestamp, b.lastDeletionTimestamp = cmp.Or(b.deletionTimestamp, applied.Timestamp), applied.Timestamp
	}
	return maxCellTimestamp
}

// startMeasurement finds out how much the unflushed deletions of a region hide. One small log
// record can hide a whole region, so neither the log's cap nor the memtable's size would flush it.
func (s *scheduler) startMeasurement() {
	if s.engine.isCompactionPaused.Load() {
		return
	}
	if r, set := s.popRegion(measurementJob, 1); r != nil && set.frozen == nil {
		r.schedule.measurementTime, set.active.measuredCount = time.Now(), set.active.deletionCount.Load()
		s.startJob(r, measurementJob, func() error { return r.measureDeletions(r.lifetime) })
	}
}

// measureDeletions sets the hiddenBytes of the active buffer.
func (r *Region) measureDeletions(ctx context.Context) error {
	if err := r.acquireLock(ctx, r.measurementLock); err != nil {
		return err
	}
	defer r.measurementLock.releaseLock()
	set, _ := r.acquireSources()
	if set == nil {
		return ErrClosed
	}
	defer set.releaseReference()
	if set.frozen != nil { // The files lack its rows.
		return nil
	}
	var snapshot memtable.Snapshot
	var rowBytes uint64
	active := set.active
	for isResumed := true; isResumed; { // The sample of a canceled measurement comes first.
		r.mutex.Lock()
		if !r.isActiveBuffer(active) { // Its flush measures it.
			r.mutex.Unlock()
			return nil
		}
		snapshot.Reset(&active.table, active.lastTimestamp)
		if isResumed = active.measuringKeys.totalCount > 0; !isResumed {
			active.measuringKeys, active.deletedKeys = active.deletedKeys, deletionSample{}
		}
		sample, measuredBytes := active.measuringKeys, active.measuredRowBytes
		r.mutex.Unlock()
		rowBytes = sample.measureRowBytes(ctx, measuredBytes, &snapshot, set.files)
		if err := ctx.Err(); err != nil {
			return err // measuringKeys remains for the next measurement or flush.
		}
		r.mutex.Lock()
		if r.isActiveBuffer(active) {
			active.measuringKeys, active.measuredRowBytes = deletionSample{}, rowBytes
		}
		r.mutex.Unlock()
	}
	active.hiddenBytes.Store(estimateHiddenBytes(set.files, active.deletionCount.Load(), listDeletedRanges(&snapshot), rowBytes))
	return nil
}

// isActiveBuffer requires the mutex.
func (r *Region) isActiveBuffer(buffer *writeBuffer) bool {
	set := r.sources.Load()
	return set != nil && set.active == buffer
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

// estimateHiddenBytes returns how much of older is hidden by rangeTombstones, and by tombstoneCount other
// deletions that were measured to hide rowBytes. The result only guides compaction, so an unreadable file counts as nothing.
func estimateHiddenBytes(older []*file, tombstoneCount uint64, rangeTombstones []row.Range, rowBytes uint64) uint64 {
	return estimateRangeBytes(older, rangeTombstones) + max(estimateMeanRowBytes(older, tombstoneCount), rowBytes)
}

func estimateRangeBytes(files []*file, ranges []row.Range) (sizeBytes uint64) {
	for _, listed := range files {
		for _, keys := range ranges {
			rangeBytes, err := listed.reader.EstimateSize(keys)
			if err != nil {
				break
			}
			sizeBytes += rangeBytes
		}
	}
	return sizeBytes
}

// estimateMeanRowBytes returns the size of rowCount average rows of files.
func estimateMeanRowBytes(files []*file, rowCount uint64) uint64 {
	if rowCount == 0 {
		return 0
	}
	var storedBytes, storedCount uint64
	for _, listed := range files {
		if properties, err := listed.reader.GetProperties(); err == nil {
			storedBytes, storedCount = storedBytes+listed.reference.File.SizeBytes, storedCount+properties.RowCount
		}
	}
	return min(rowCount, storedCount) * storedBytes / max(storedCount, 1)
}
