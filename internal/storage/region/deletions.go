package region

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/memtable"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

const (
	// Unflushed range tombstones are measured at most once per measurementInterval.
	measurementInterval = 10 * time.Second
	// A purge is a full compaction for tombstones that hide less than 1/hiddenShare of a
	// region. It is due if they hide 1/purgedShare, or when the region has had no deletion
	// for minPurgeDelay plus its size at purgeBytesPerSecond.
	purgedShare   = 16
	minPurgeDelay = 30 * time.Second
	// The purges of a server share a token bucket of bytes written.
	purgeBytesPerSecond = 2 << 20
	purgeBurstBytes     = 4 << 30
)

// idleTimer measures for how long a counter has not changed.
type idleTimer struct {
	count        uint64
	idleDuration time.Duration
}

func (t *idleTimer) advanceTick(count uint64) {
	t.idleDuration += tickInterval
	if count != t.count {
		*t = idleTimer{count: count}
	}
}

// noteRecord tells the scheduler and the next flush what a record does to active.
func (r *Region) noteRecord(active *writeBuffer, applied *record) {
	delta, isDelta := &applied.delta, applied.kind == recordDelta
	active.hasCells = active.hasCells || isDelta && delta.HasCells()
	if applied.kind == recordDeleteRange {
		active.hasUnmeasuredRanges.Store(true)
	}
	if applied.kind == recordDeleteRange || isDelta && (delta.Flags&row.Complete != 0 || len(delta.Tombstones) > 0) {
		active.hasDeletions.Store(true)
		r.counters.deletionCount.Add(1)
	}
}

// startMeasurement finds the range deletions that are worth a flush. One small log record
// can hide a whole region, so neither the log's cap nor the memtable's size would flush it.
func (s *scheduler) startMeasurement(regions []*Region) {
	if s.runningCounts[measurementJob] > 0 || s.engine.isCompactionPaused.Load() {
		return
	}
	for _, r := range regions {
		if set := r.sources.Load(); set != nil && set.active.hasUnmeasuredRanges.Load() &&
			time.Since(r.schedule.measurementTime) >= measurementInterval && r.getBufferState().isWritable {
			set.active.hasUnmeasuredRanges.Store(false)
			r.schedule.measurementTime = time.Now()
			s.startJob(r, measurementJob, r.flushLargeRangeDeletions)
			return
		}
	}
}

func (r *Region) flushLargeRangeDeletions() error {
	set, _ := r.acquireSources()
	if set == nil {
		return ErrClosed
	}
	defer set.releaseReference()
	var snapshot memtable.Snapshot
	r.mutex.Lock()
	snapshot.Reset(&set.active.table, set.active.lastTimestamp)
	r.mutex.Unlock()
	var outline merge.Outline
	err := snapshot.GetOutline(&merge.Request{Selection: &row.Selection{}}, &outline)
	if err != nil || !isWorthReclaiming(estimateHiddenBytes(set.files, 0, outline.RangeTombstones), sumReferencedBytes(set.manifest.Files), purgedShare) {
		return err
	}
	return r.flushMemtables(r.engine.lifetime, true)
}

// startPurge starts the purge that frees the largest share of its region, if no
// compaction runs.
func (s *scheduler) startPurge(regions []*Region) {
	if s.runningCounts[compactionJob] > 0 || s.engine.isCompactionPaused.Load() {
		return
	}
	var chosen *Region
	now, largestShare, writtenBytes := time.Now(), -1.0, uint64(0)
	for _, r := range regions {
		set := r.sources.Load()
		if set == nil || !r.schedule.jobs[compactionJob].canStart(now) {
			continue
		}
		hiddenBytes, totalBytes := sumHiddenBytes(set.manifest.Files), sumReferencedBytes(set.manifest.Files)
		hasEnded := r.schedule.deletions.idleDuration >= minPurgeDelay+time.Duration(totalBytes/purgeBytesPerSecond)*time.Second
		isDue := isWorthReclaiming(hiddenBytes, totalBytes, purgedShare) || hasEnded && (hiddenBytes > 0 || set.active.hasDeletions.Load())
		if share := float64(hiddenBytes) / float64(totalBytes+1); isDue && share > largestShare && r.getBufferState().isWritable {
			chosen, largestShare, writtenBytes = r, share, totalBytes-min(hiddenBytes, totalBytes)
		}
	}
	if chosen == nil {
		return
	}
	hasBudget := s.purgeLimiter.AllowN(now, int(min(writtenBytes, purgeBurstBytes)))
	if hasBudget {
		s.startJob(chosen, compactionJob, chosen.purgeDeletedRows)
	}
}

func (r *Region) purgeDeletedRows() error {
	if err := r.flushMemtables(r.engine.lifetime, true); err != nil || sumHiddenBytes(r.GetManifest().Files) == 0 {
		return err
	}
	return r.compactSelectedFiles(r.engine.lifetime, selectAllFiles)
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
