package replicate

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
)

// The feed has one range deletion for each region of a DeleteRange or a range restore. One without a
// change.DeletionCheck does not identify the call. Those that meet at a region boundary therefore count as one.

const (
	// maxPartInterval is the longest time between a deletion and the others that it is joined with.
	maxPartInterval  = 10 * time.Second
	partPollInterval = 200 * time.Millisecond
)

// joinedDeletion is the range deletions of partCount adjacent regions.
type joinedDeletion struct {
	keys                client.Range
	firstTime, lastTime int64
	partCount           int
	// isInRound is false if every part follows the round.
	isInRound bool
}

func (d joinedDeletion) newChange() client.Change {
	return client.Change{Kind: client.ChangeDeleteRange, Keys: d.keys, Time: d.firstTime}
}

// deletionJoiner collects the range deletions of a round and of the batches after it.
type deletionJoiner struct {
	parts      []joinedDeletion
	isBoundary map[string]bool
}

func (j *deletionJoiner) addBatch(batch *client.ChangeBatch, isInRound bool) {
	for _, position := range batch.Cursor.Positions[1:] {
		j.isBoundary[string(position.Keys.Start)] = true
	}
	for _, change := range batch.Changes {
		// A source that is a copy has only the failed checks, and may apply the other parts first.
		if change.Kind == client.ChangeDeleteRange && (!isCheckedDeletion(change) || isFailedDeletion(change)) && j.touchesBoundary(change.Keys) {
			j.parts = append(j.parts, joinedDeletion{change.Keys.Clone(), change.Time, change.Time, 1, isInRound})
		}
	}
}

func (j *deletionJoiner) touchesBoundary(keys client.Range) bool {
	return j.isBoundary[string(keys.Start)] || j.isBoundary[string(keys.End)]
}

// joinParts returns the deletions that have a part in the round.
func (j *deletionJoiner) joinParts() (deletions []joinedDeletion) {
	slices.SortStableFunc(j.parts, func(left, right joinedDeletion) int { return bytes.Compare(left.keys.Start, right.keys.Start) })
	for _, part := range j.parts {
		index := slices.IndexFunc(deletions, func(left joinedDeletion) bool {
			return bytes.Equal(left.keys.End, part.keys.Start) && max(left.firstTime-part.lastTime, part.firstTime-left.lastTime) <= maxPartInterval.Microseconds()
		})
		if index < 0 || !j.isBoundary[string(part.keys.Start)] {
			deletions = append(deletions, part)
			continue
		}
		left := &deletions[index]
		left.keys.End, left.firstTime, left.lastTime = part.keys.End, min(left.firstTime, part.firstTime), max(left.lastTime, part.lastTime)
		left.partCount, left.isInRound = left.partCount+1, left.isInRound || part.isInRound
	}
	return slices.DeleteFunc(deletions, func(deletion joinedDeletion) bool { return !deletion.isInRound })
}

// listWidestDeletions returns each deletion of the round with all keys that further parts can add.
func (j *deletionJoiner) listWidestDeletions() (changes []client.Change) {
	for _, deletion := range j.joinParts() {
		if j.isBoundary[string(deletion.keys.Start)] {
			deletion.keys.Start = nil
		}
		if j.isBoundary[string(deletion.keys.End)] {
			deletion.keys.End = nil
		}
		changes = append(changes, deletion.newChange())
	}
	return changes
}

// getAwaitedTime returns the last change time at which a deletion of the round can have another part, or zero.
func (j *deletionJoiner) getAwaitedTime() (awaitedTime int64) {
	for _, deletion := range j.joinParts() {
		if j.touchesBoundary(deletion.keys) {
			awaitedTime = max(awaitedTime, deletion.lastTime+maxPartInterval.Microseconds())
		}
	}
	return awaitedTime
}

// deletionLookahead spares later rounds the changes that were read ahead.
type deletionLookahead struct {
	// deletions has every range deletion between the applied cursor and cursor.
	deletions []client.Change
	cursor    client.ChangeCursor
	// catchUpTime, unless zero, is the time of the last deletion for which a round has waited in readLaterParts.
	catchUpTime int64
}

func (l *deletionLookahead) addBatch(batch *client.ChangeBatch) {
	for _, change := range batch.Changes {
		if change.Kind == client.ChangeDeleteRange {
			change.Keys = change.Keys.Clone() // They would retain their page.
			l.deletions = append(l.deletions, change)
		}
	}
	l.cursor = batch.Cursor
}

// addRound returns the deletions after round that were read already, with a cursor that covers both.
func (l *deletionLookahead) addRound(round *client.ChangeBatch) *client.ChangeBatch {
	known := &client.ChangeBatch{Cursor: round.Cursor}
	known.Cursor.Positions = nil
	for _, position := range round.Cursor.Positions {
		pieces := l.cursor.Clip(position.Keys)
		if pieces.GetLastTime() <= position.Time {
			pieces.Positions = []client.ChangePosition{position}
		}
		for _, piece := range pieces.Positions {
			if cmp.Or(cmp.Compare(piece.Time, position.Time), cmp.Compare(piece.Index, position.Index)) < 0 {
				piece.Time, piece.Index = position.Time, position.Index
			}
			known.Cursor.Positions = append(known.Cursor.Positions, piece)
		}
	}
	_, known.Changes = round.Cursor.SplitChanges(l.deletions)
	l.deletions = nil
	l.addBatch(round)
	l.addBatch(known)
	return known
}

// readLaterParts reads from the end of round up to the awaited time. After a backward step of cluster time
// idle regions do not reach that, so it also ends maxPartInterval after it has found the last part.
func (j *deletionJoiner) readLaterParts(ctx context.Context, source *client.Table, round *client.ChangeBatch, lookahead *deletionLookahead) error {
	j.addBatch(lookahead.addRound(round), false)
	for _, change := range round.Changes {
		if change.Kind == client.ChangeDeleteRange {
			lookahead.catchUpTime = max(lookahead.catchUpTime, change.Time)
		}
	}
	for awaitedTime, deadline := j.getAwaitedTime(), time.Now().Add(maxPartInterval); lookahead.cursor.GetWatermark() < awaitedTime; {
		start := time.Now()
		for batch, err := range source.ReadChanges(ctx, lookahead.cursor, client.ChangeOptions{IgnoresRetention: true}) {
			if err != nil {
				return err
			}
			j.addBatch(batch, false)
			if latest := j.getAwaitedTime(); latest != awaitedTime {
				awaitedTime, deadline = latest, time.Now().Add(maxPartInterval)
			}
			if lookahead.addBatch(batch); batch.Cursor.GetWatermark() >= awaitedTime {
				return nil
			}
		}
		if start.After(deadline) || !clock.Sleep(ctx, partPollInterval) {
			break
		}
	}
	return ctx.Err()
}

// findCoveringDeletion returns the first time of a deletion in several regions that has a part in
// round and covers every row of a protected copy, or zero. A protected source has checked each call itself.
func (w *copyWriter) findCoveringDeletion(ctx context.Context, round *client.ChangeBatch) (firstTime int64, _ error) {
	if !slices.ContainsFunc(round.Changes, isRangeChange) {
		return 0, nil
	}
	joiner := deletionJoiner{isBoundary: map[string]bool{}}
	joiner.addBatch(&client.ChangeBatch{Cursor: w.progress.Applied}, false) // Its regions may have merged since.
	if joiner.addBatch(round, true); len(joiner.parts) == 0 {
		return 0, nil
	}
	if isProtected, err := hasProtection(ctx, w.table); !isProtected {
		return 0, err
	}
	if isProtected, err := hasProtection(ctx, w.source); isProtected || err != nil {
		return 0, err
	}
	if barrier, err := w.findBarrier(ctx, joiner.listWidestDeletions()); barrier == 0 {
		return 0, err
	}
	if err := joiner.readLaterParts(ctx, w.source, round, &w.lookahead); err != nil {
		return 0, err
	}
	for _, deletion := range joiner.joinParts() {
		if deletion.partCount == 1 || firstTime != 0 && firstTime < deletion.firstTime {
			continue
		}
		if barrier, err := w.findBarrier(ctx, []client.Change{deletion.newChange()}); err != nil {
			return 0, err
		} else if barrier != 0 {
			firstTime = barrier
		}
	}
	return firstTime, nil
}

// checkProtection returns a barrier after passedBarrier that round must wait for, or zero if round may be applied.
func (w *copyWriter) checkProtection(ctx context.Context, round *client.ChangeBatch, passedBarrier int64) (barrier int64, err error) {
	if barrier, err = w.findRefusedDeletion(ctx, round, passedBarrier); barrier == 0 && err == nil {
		barrier, err = w.findCoveringDeletion(ctx, round)
	}
	if barrier > passedBarrier || err != nil {
		return barrier, err
	} else if barrier != 0 {
		return 0, fmt.Errorf("the range deletions or restores from %s cover every row, which the copy's deletion_protection refuses; "+
			"remove it with: regiondb table alter %s --deletion-protection=false: %w", time.UnixMicro(barrier).UTC().Format(time.RFC3339Nano), w.tableName, client.ErrInvalid)
	}
	if barrier, err = w.findBarrier(ctx, round.Changes); barrier == 0 || barrier > passedBarrier {
		return barrier, err
	}
	return 0, w.checkReplacement(ctx, round)
}

// divideCursor returns an equivalent of cursor that also has the boundaries of earlier.
func divideCursor(cursor, earlier client.ChangeCursor) client.ChangeCursor {
	var positions []client.ChangePosition
	for _, position := range earlier.Positions {
		positions = append(positions, cursor.Clip(position.Keys).Positions...)
	}
	cursor.Positions = positions
	return cursor
}
