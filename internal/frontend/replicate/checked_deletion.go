package replicate

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/protocol/change"
)

// A range deletion in the feed has the result that the source's deletion protection had or would have had.
// A protected copy follows one that passed, and refuses one that failed or has no result.
// It completes an incomplete check with its own rows at the time of the deletion.

// maxTimeInversion bounds by how much a write's change time can precede that of an earlier write
// of another region, except around a backward step of cluster time.
const maxTimeInversion = time.Second

func getCheckResult(next *client.Change) change.CheckResult {
	return extension.GetDeletionCheck(next).Result
}

func isRangeDeletion(next client.Change) bool { return next.Kind == client.ChangeDeleteRange }

func isPassedDeletion(next client.Change) bool { return getCheckResult(&next) == change.CheckPassed }

// findRefusedDeletion returns zero unless round may have parts of a call that a protected copy refuses, or
// can check only at a barrier after passedBarrier. It then returns the least time of that call and those parts,
// and the result of its check.
func (w *copyWriter) findRefusedDeletion(ctx context.Context, round *client.ChangeBatch, passedBarrier int64) (firstTime int64, result change.CheckResult, _ error) {
	if !slices.ContainsFunc(round.Changes, isRangeDeletion) {
		return 0, 0, nil
	}
	if isProtected, err := hasProtection(ctx, w.table); !isProtected {
		return 0, 0, err
	}
	// Only the first part of a DeleteRange has the check of the whole call. It was acknowledged before the others began.
	w.lookahead.addRound(round)
	for batch, err := range w.source.ReadChanges(ctx, w.lookahead.cursor, client.ChangeOptions{IgnoresRetention: true}) {
		if err != nil {
			return 0, 0, err
		}
		w.lookahead.addBatch(batch)
	}
	parts := slices.DeleteFunc(slices.Clone(round.Changes), func(next client.Change) bool { return next.Kind != client.ChangeDeleteRange })
	var now *consumer.ClusterTime
	for _, first := range w.lookahead.deletions {
		check := extension.GetDeletionCheck(&first)
		if check.Result == change.CheckPassed {
			continue
		}
		if now == nil {
			loaded, err := consumer.GetClusterTime(ctx, w.sourceCluster, w.tableName)
			if err != nil {
				return 0, 0, err
			}
			now = &loaded
		}
		partTime := findFirstPartTime(first, parts, now.ClockSteps)
		if partTime == 0 || firstTime != 0 && firstTime <= partTime {
			continue
		}
		if check.Result == change.CheckIncomplete && partTime <= passedBarrier {
			first.Keys = client.Range(check.Keys)
			if barrier, err := w.findBarrier(ctx, []client.Change{first}); err != nil {
				return 0, 0, err
			} else if barrier == 0 {
				continue
			}
		}
		firstTime, result = partTime, check.Result
	}
	return firstTime, result, nil
}

// findFirstPartTime returns the least time of first and the deletions that are first or
// may be a later part of its call. It returns zero if deletions has neither.
func findFirstPartTime(first client.Change, deletions []client.Change, clockSteps []client.TimeRange) (partTime int64) {
	minTime, callKeys := first.Time-maxTimeInversion.Microseconds(), extension.GetDeletionCheck(&first).Keys
	for _, step := range clockSteps {
		if first.Time <= step.End {
			minTime = min(minTime, step.Start)
		}
	}
	for _, deletion := range deletions {
		start := deletion.Keys.Start
		isLaterPart := deletion.Time >= minTime && !first.Keys.EndsAfter(start) && callKeys.Contains(start)
		if isLaterPart || deletion.Time == first.Time && first.Keys.Contains(start) {
			partTime = min(cmp.Or(partTime, first.Time), deletion.Time)
		}
	}
	return partTime
}

// writeRangeChanges applies changes of key ranges in order. A deletion that has passed the source's check
// can cover every row of the copy, whose regions are at different times. It then deletes one row by itself.
func (w *copyWriter) writeRangeChanges(ctx context.Context, changes []client.Change) error {
	for {
		index := slices.IndexFunc(changes, isPassedDeletion)
		if index < 0 {
			return w.table.ApplyChanges(ctx, changes)
		} else if err := w.table.ApplyChanges(ctx, changes[:index]); err != nil {
			return err
		}
		keys := changes[index].Keys
		err := w.table.DeleteRange(ctx, keys)
		if errors.Is(err, client.ErrInvalid) && !errors.Is(err, client.ErrOutcomeUnknown) {
			var key []byte
			if key, err = w.findFirstKey(ctx, keys); key != nil {
				keys.Start = newKeyRange(key, key).End
				err = w.table.ApplyChanges(ctx, []client.Change{{Kind: client.ChangeDeleteRange, Keys: keys}, {Kind: client.ChangeDelete, Key: key, DeletesRow: true}})
			}
		}
		if err != nil {
			return err
		}
		changes = changes[index+1:]
	}
}
