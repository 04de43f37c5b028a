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
	if r, set := s.popRegion(measurementJob, 1); r != nil {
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
	var snapshot memtable.Snapshot
	r.mutex.Lock()
	snapshot.Reset(&set.active.table, set.active.lastTimestamp)
	active := set.active
	canceledKeys, deletedKeys, rowBytes := active.measuringKeys, active.deletedKeys, active.measuredRowBytes
	if r.isActiveBuffer(active) {
		active.measuringKeys, active.deletedKeys = deletedKeys, deletionSample{}
	}
	r.mutex.Unlock()
	rowBytes += canceledKeys.estimateRowBytes(ctx, set.files) + deletedKeys.estimateRowBytes(ctx, set.files)
	if canceledKeys.shift+deletedKeys.shift > 0 {
		rowBytes = max(rowBytes, estimateDeletedBytes(ctx, &snapshot, set.files))
	}
	if err := ctx.Err(); err != nil {
		return err // measuringKeys remains for the next measurement or flush.
	}
	r.mutex.Lock()
	if r.isActiveBuffer(active) {
		active.measuringKeys, active.measuredRowBytes = deletionSample{}, rowBytes
	}
	r.mutex.Unlock()
	var properties merge.ScanProperties
	if err := snapshot.GetScanProperties(&merge.Request{Selection: &row.Selection{}}, &properties); err != nil {
		return err
	}
	set.active.hiddenBytes.Store(max(estimateHiddenBytes(set.files, set.active.deletionCount.Load(), properties.RangeTombstones), rowBytes))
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
