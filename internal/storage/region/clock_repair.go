package region

import (
	"context"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
)

// RepairClock sets a clock that is in the future back to cluster time. It rewrites
// all files while writes pause, so that no expired cell returns, and no cell with a
// timestamp from that clock hides a later write.
func (r *Region) RepairClock(ctx context.Context) error {
	if !r.HasFutureClock() {
		return nil
	}
	return r.rewriteWithoutWrites(ctx, r.rewriteFutureTimestamps)
}

// rewriteWithoutWrites calls rewrite with empty memtables and the compactor's lock.
func (r *Region) rewriteWithoutWrites(ctx context.Context, rewrite func(context.Context) error) error {
	ctx, cancel := syncutil.LinkContexts(ctx, r.lifetime)
	defer cancel()
	if err := r.pauseWrites(ctx, true); err != nil {
		return err
	}
	defer r.resumeWrites()
	if err := r.acquireLock(ctx, r.compactor.lock); err != nil {
		return err
	}
	defer r.compactor.lock.releaseLock()
	if err := rewrite(ctx); err != nil {
		return fmt.Errorf("repair the clock of region %d: %w", r.id, err)
	}
	return nil
}

// rewriteFutureTimestamps requires empty memtables and the compactor's lock.
func (r *Region) rewriteFutureTimestamps(ctx context.Context) error {
	set, readPoint := r.acquireSources()
	if set == nil {
		return ErrClosed
	}
	defer set.releaseReference()
	r.mutex.Lock()
	now, horizon := r.clock.GetWriteTime(), r.requestIDs.Horizon
	r.mutex.Unlock()
	if !regionclock.IsInFuture(readPoint, now.ClusterTime) {
		return nil
	}
	rewrite := r.engine.newJob(ctx, r.keys, set.manifest, pb.FilePurpose_FILE_PURPOSE_COMPACTION)
	defer rewrite.releaseFiles()
	rewrite.isPaced = false
	// A client that shared the wrong time may have been slightly ahead of the region.
	rewriter, expiryTime := &timestampRewriter{futureTime: readPoint + pb.MaxClockLead.Microseconds(), now: now}, r.getExpiryTime(set, readPoint)
	next := &sortedFile{set: set, expiryTime: expiryTime, resetExpiryTime: min(now.ClusterTime, expiryTime), rewriter: rewriter}
	files, err := rewrite.compactFiles(compaction.SelectAllFiles(set.manifest), horizon, next)
	if err != nil {
		return err
	}
	rewrite.deletionCheck = change.DeletionCheck{Result: change.CheckPassed, Keys: r.keys}
	changes, err := rewrite.writeRowChanges([]row.Range{r.keys}, files, merge.Retention{Schema: set.schema, Now: next.resetExpiryTime}, nil)
	if err != nil {
		return err
	}
	err = r.commitChange(ctx, manifestUpdate{job: rewrite, changes: changes, setsClock: true, datesCells: true, update: func(manifest *pb.Manifest) {
		manifest.Files, manifest.SchemaChange, manifest.TimestampMark = files, nil, now.ClusterTime
		manifest.ClockRepairMark = max(manifest.ClockRepairMark+1, readPoint)
	}})
	if err == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.clock.FinishRepair()
		if r.sources.Load() != nil {
			// An earlier view has a read point in the future, and would see later writes in its memtable.
			r.replaceSources(r.manifest, r.newWriteBuffer(), nil)
		}
	}
	return err
}

// timestampRewriter moves the timestamps in (now.ClusterTime, futureTime] to the
// present. The versions of a column stay distinct and in order.
type timestampRewriter struct {
	futureTime int64
	now        regionclock.WriteTime
	// column is that of the row's previous cell, and maxTimestamp bounds its next version.
	column       row.Column
	maxTimestamp int64
	// fragments yields the rest of a wide row.
	fragments row.FragmentReader
	builder   row.Builder
	rewritten row.Delta
}

// rewriteRow takes a complete row. The result is valid until the next call.
func (w *timestampRewriter) rewriteRow(source *row.Delta) (*row.Delta, error) {
	w.column, w.fragments = row.Column{}, source.Fragments
	if source.Fragments != nil {
		return &row.Delta{Row: row.Row{Key: source.Key}, Flags: row.Complete, Fragments: w}, nil
	}
	err := w.rewriteCells(&source.Row)
	w.rewritten.Flags |= row.Complete
	return &w.rewritten, err
}

// ReadFragment implements row.FragmentReader.
func (w *timestampRewriter) ReadFragment() (*row.Row, error) {
	fragment, err := w.fragments.ReadFragment()
	if fragment == nil || err != nil {
		return nil, err
	}
	err = w.rewriteCells(fragment)
	w.builder = row.Builder{} // The fragment keeps the buffers, because its bytes must not change.
	return &w.rewritten.Row, err
}

// rewriteCells sets w.rewritten to the row's next cells.
func (w *timestampRewriter) rewriteCells(source *row.Row) error {
	w.builder.Reset()
	var cells row.CellReader
	for cells.Reset(source); cells.Next(); {
		cell := cells.Cell
		if cell.GetColumn().Compare(w.column) != 0 {
			w.column, w.maxTimestamp = cell.GetColumn(), w.now.ClusterTime
		}
		if cell.Timestamp > w.maxTimestamp && cell.Timestamp <= w.futureTime {
			cell.Timestamp = row.RoundDown(w.maxTimestamp, w.now.Granularity)
		}
		w.maxTimestamp = min(w.maxTimestamp, cell.Timestamp-1)
		w.builder.AddCell(&cell)
	}
	w.builder.Build(source.Key, &w.rewritten)
	return cells.Err()
}
