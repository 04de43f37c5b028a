package replicate

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// A protected copy refuses a range deletion that covers all its rows. A round applies its range
// deletions first, and its regions are at different times, so the copy can lack the rows that the
// source had outside the range. Such a deletion therefore waits for every earlier change.

// findBarrier returns the time of the first range deletion of changes if those deletions
// together cover every row of a protected copy, and otherwise zero.
func (w *copyWriter) findBarrier(ctx context.Context, changes []client.Change) (barrier int64, _ error) {
	var deleted []client.Range
	barrier = math.MaxInt64
	for _, change := range changes {
		if change.Kind == client.ChangeDeleteRange {
			deleted, barrier = append(deleted, change.Keys), min(barrier, change.Time)
		}
	}
	if len(deleted) == 0 {
		return 0, nil
	}
	if isProtected, err := hasProtection(ctx, w.table); !isProtected {
		return 0, err
	}
	var keys client.Range
	for hasDeletedRow := false; ; hasDeletedRow = true {
		key, err := w.findFirstKey(ctx, keys)
		if err != nil || key == nil && !hasDeletedRow {
			return 0, err
		} else if key == nil {
			return barrier, nil
		}
		index := slices.IndexFunc(deleted, func(candidate client.Range) bool { return candidate.Contains(key) })
		if index < 0 {
			return 0, nil
		} else if keys.Start = deleted[index].End; len(keys.Start) == 0 {
			return barrier, nil
		}
	}
}

// applyChangesOfOtherRows replaces the barrier after a backward step, when change times do not order
// the writes of different regions. If the source's own protection has checked each deletion, it makes
// all rows but the copy's first one current, up to the next change of families.
func (w *copyWriter) applyChangesOfOtherRows(ctx context.Context) error {
	if isProtected, err := hasProtection(ctx, w.source); !isProtected {
		return err
	}
	key, err := w.findFirstKey(ctx, client.Range{})
	if key == nil {
		return err
	}
	start, firstRow := w.progress.Applied, newKeyRange(key, key)
	replaceFirstRow := func(cursor client.ChangeCursor, positions []client.ChangePosition) client.ChangeCursor {
		cursor.Positions = slices.Concat(cursor.Clip(client.Range{End: key}).Positions, positions, cursor.Clip(client.Range{Start: firstRow.End}).Positions)
		return cursor
	}
	var held []client.Change
	for batch, err := range w.source.ReadChanges(ctx, replaceFirstRow(start, nil), client.ChangeOptions{}) {
		if err != nil || dividesFamilyChange(batch.Changes) {
			return err
		}
		batch.Cursor = replaceFirstRow(batch.Cursor, start.Clip(firstRow).Positions)
		batch, held = selectRound(held, batch)
		if barrier, err := w.findRefusedDeletion(ctx, batch, 0); barrier != 0 || err != nil {
			return err
		}
		if err := w.applyRound(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

// checkReplacement refuses a round at its barrier if it replaces every row of the copy, unless the
// source's own protection has let that pass, as it does a clock repair. No server sees such a range.
func (w *copyWriter) checkReplacement(ctx context.Context, round *client.ChangeBatch) error {
	if plan := planRound(nil, slices.DeleteFunc(slices.Clone(round.Changes), isPassedDeletion), round.Cursor, false); len(plan.replacedKeys)+len(plan.unfinished) == 0 {
		return nil
	}
	if isProtected, err := hasProtection(ctx, w.source); isProtected || err != nil {
		return err
	}
	return fmt.Errorf("the copy has deletion_protection, which refuses a key range that covers every row; remove it with: regiondb table alter %s --deletion-protection=false: %w",
		w.tableName, client.ErrInvalid)
}

// dividesFamilyChange reports whether changes have a change of families for only some keys.
func dividesFamilyChange(changes []client.Change) bool {
	var reported []row.Range
	for _, change := range changes {
		if change.Kind == client.ChangeFamilies {
			reported = append(reported, row.Range(change.Keys))
		}
	}
	return len(reported) > 0 && !row.IsPartition(reported)
}

func hasProtection(ctx context.Context, table *client.Table) (bool, error) {
	info, err := table.Describe(ctx)
	return len(info.Attributes[row.ProtectionAttribute]) > 0, err
}

// findFirstKey returns nil if the copy has no row in keys.
func (w *copyWriter) findFirstKey(ctx context.Context, keys client.Range) ([]byte, error) {
	for first, err := range w.table.Scan(ctx, keys, client.ScanOptions{Selection: &client.Selection{KeysOnly: true}, Limit: 1}) {
		return bytes.Clone(first.Key), err
	}
	return nil, nil
}
