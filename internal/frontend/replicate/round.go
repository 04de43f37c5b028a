package replicate

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
)

// finalStoreTimeout bounds the last store of the progress, which outlasts the context.
const finalStoreTimeout = 2 * time.Second

// historyInterval is the time after which a round renews the position in the history of the source.
const historyInterval = 3 * time.Second

// copyWriter applies rounds with one writer token. It is unusable after an error.
type copyWriter struct {
	// source finds a table by its name, and these identify the one that is copied.
	sourceClusterID, sourceTableID uint64
	source, table                  *client.Table
	tableName                      string
	sourceCluster                  *client.Client
	store                          *progressStore
	logger                         *slog.Logger
	sourceClock                    sourceClock
	// isSourceCopy is set if the source was itself a copy when the process began.
	isSourceCopy bool
	// unprotectedCopyEndTime is the field of the source's pb.Table at that time.
	unprotectedCopyEndTime int64
	// progress may be ahead of the stored one: the end of a round is stored with the start of the next.
	progress  progress
	lookahead deletionLookahead
	history   *consumer.HistoryGuard
	// historyTime is that of the last renewSourcePosition.
	historyTime time.Time
}

// repeatPendingRound completes the round that an earlier writer has begun. A shorter one would
// write states of rows that are earlier than those in the copy.
func (w *copyWriter) repeatPendingRound(ctx context.Context) error {
	end := w.progress.Pending
	if end == nil {
		return nil
	}
	var changes []client.Change
	for batch, err := range w.source.ReadChanges(ctx, w.progress.Applied, client.ChangeOptions{Follow: true}) {
		if err != nil {
			return err
		}
		covered, _ := end.SplitChanges(batch.Changes)
		if changes = append(changes, covered...); batch.Cursor.HasReached(*end) {
			break
		}
	}
	if err := w.checkSourceHistory(ctx); err != nil {
		return err
	}
	return w.applyPendingRound(ctx, planRound(w.progress.ReplacedRanges, changes, *end, w.progress.HasAppliedRanges))
}

// checkSourceHistory follows each read of the source, and fails if that was reverted to disks that lack changes of the copy.
func (w *copyWriter) checkSourceHistory(ctx context.Context) error {
	if time.Since(w.historyTime) >= historyInterval {
		return w.renewSourcePosition(ctx)
	}
	return describeOtherHistory(w.history.CheckReplies(ctx, &w.progress.SourcePosition))
}

func (w *copyWriter) renewSourcePosition(ctx context.Context) error {
	err := w.history.RenewPosition(ctx, &w.progress.SourcePosition)
	w.historyTime = time.Now()
	return describeOtherHistory(err)
}

func (w *copyWriter) applyRound(ctx context.Context, batch *client.ChangeBatch) error {
	w.history.RecordBatch(&w.progress.SourcePosition, w.tableName, batch)
	if err := w.checkSourceHistory(ctx); err != nil {
		return err
	}
	plan := planRound(w.progress.ReplacedRanges, batch.Changes, batch.Cursor, false)
	w.progress.TimestampMark = new(consumer.RaiseTimestampMark(w.progress.getTimestampMark(), batch.Changes))
	w.progress.Pending, w.progress.HasAppliedRanges = &batch.Cursor, len(plan.rangeChanges) == 0
	w.progress.DividedKeys = plan.replacedKeys
	if err := w.store.storeProgress(ctx, w.progress); err != nil {
		return err
	}
	return w.applyPendingRound(ctx, plan)
}

// newKeyRange includes lastKey.
func newKeyRange(firstKey, lastKey []byte) client.Range {
	return client.Range{Start: firstKey, End: append(slices.Clip(lastKey), 0)}
}

// applyPendingRound applies the changes of key ranges first. The feed delivers a change of
// families in a later batch than every change before it.
func (w *copyWriter) applyPendingRound(ctx context.Context, plan roundPlan) error {
	if !w.progress.HasAppliedRanges {
		if err := w.applyRangeChanges(ctx, plan.rangeChanges); err != nil {
			return err
		}
		w.progress.HasAppliedRanges = true
		if err := w.store.storeProgress(ctx, w.progress); err != nil {
			return err
		}
	}
	if err := w.publishSourceClock(ctx); err != nil {
		return err
	}
	if err := w.writeRows(ctx, plan.rowChanges); err != nil {
		return err
	}
	for _, keys := range plan.replacedKeys {
		if err := w.deleteReplacedRows(ctx, &plan, keys); err != nil {
			return err
		}
	}
	if err := w.recopyExpiredCells(ctx); err != nil {
		return err
	}
	w.progress = progress{
		Applied: *w.progress.Pending, ReplacedRanges: plan.unfinished, TimestampMark: w.progress.TimestampMark, CreatorStartTime: w.progress.CreatorStartTime,
		SourcePosition: w.progress.SourcePosition,
	}
	return nil
}

func (w *copyWriter) applyRangeChanges(ctx context.Context, changes []client.Change) error {
	if index := slices.IndexFunc(changes, func(change client.Change) bool { return change.Kind == client.ChangeFamilies }); index >= 0 {
		if err := w.recordRaisedTTLs(ctx, changes[index:]); err != nil {
			return err
		}
	}
	return w.writeRangeChanges(ctx, changes)
}

// storeFinalProgress follows the last complete round of a feed that has failed.
func (w *copyWriter) storeFinalProgress(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finalStoreTimeout)
	defer cancel()
	return w.store.storeProgress(ctx, w.progress)
}
