package replicate

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/protocol/change"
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
	for _, next := range changes {
		if isRangeDeletion(next) {
			deleted, barrier = append(deleted, next.Keys), min(barrier, next.Time)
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

// checkProtection returns a barrier after passedBarrier that round must wait for, or zero if round may be applied.
func (w *copyWriter) checkProtection(ctx context.Context, round *client.ChangeBatch, passedBarrier int64) (barrier int64, _ error) {
	if err := w.checkSourceCopy(ctx, round.Changes); err != nil {
		return 0, err
	}
	barrier, result, err := w.findRefusedDeletion(ctx, round, passedBarrier)
	switch {
	case barrier > passedBarrier || err != nil:
		return barrier, err
	case barrier != 0 && result == change.CheckAbsent:
		return 0, w.newRefusal(fmt.Sprintf("the source has not recorded whether the range deletion at %s covered every row", consumer.FormatTime(barrier)))
	case barrier != 0:
		return 0, w.newRefusal(fmt.Sprintf("the range deletions or restores from %s cover every row", consumer.FormatTime(barrier)))
	}
	if barrier, err = w.findBarrier(ctx, round.Changes); barrier <= passedBarrier {
		barrier = 0
	}
	return barrier, err
}

// checkSourceCopy refuses for a protected copy the changes that its source may have received as an
// unprotected copy. That source's feed has a restore of every row as writes of single rows.
func (w *copyWriter) checkSourceCopy(ctx context.Context, changes []client.Change) error {
	hasChangeUpTo := func(endTime int64) bool {
		return slices.ContainsFunc(changes, func(next client.Change) bool { return next.Time <= endTime })
	}
	if !w.isSourceCopy && !hasChangeUpTo(w.unprotectedCopyEndTime) {
		return nil
	}
	if own, err := w.table.DescribeLastKnown(ctx); len(own.Attributes[row.ProtectionAttribute]) == 0 {
		return err
	}
	source, err := extension.LoadTableRecord(w.source, ctx)
	if err == nil {
		err = w.checkSourceIdentity(ctx, source.GetId())
	}
	switch protectionTime := source.FindAttributeTime(row.ProtectionAttribute); {
	case err != nil:
		return err
	case source.Follower == nil && hasChangeUpTo(source.UnprotectedCopyEndTime):
		return w.newRefusal(fmt.Sprintf("the source was an unprotected copy until %s, and may have passed on a restore of every row", consumer.FormatTime(source.UnprotectedCopyEndTime)))
	case source.Follower == nil:
	case len(source.Attributes[row.ProtectionAttribute]) == 0:
		return w.newRefusal("the source is itself a copy, and without a protection of its own it passes on a restore of every row")
	case hasChangeUpTo(protectionTime):
		return w.newRefusal(fmt.Sprintf("the source is itself a copy, and before its protection of %s it may have passed on a restore of every row", consumer.FormatTime(protectionTime)))
	}
	return nil
}

func (w *copyWriter) newRefusal(cause string) error {
	return fmt.Errorf("%s, which the copy's deletion_protection refuses; remove it with: regiondb table alter %s --deletion-protection=false: %w", cause, w.tableName, client.ErrInvalid)
}

// dividesFamilyChange reports whether changes have a change of families for only some keys.
func dividesFamilyChange(changes []client.Change) bool {
	var reported []row.Range
	for _, next := range changes {
		if next.Kind == client.ChangeFamilies {
			reported = append(reported, row.Range(next.Keys))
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
