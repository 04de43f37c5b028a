package bigtable

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/filter"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// valuePartBytes is the size at which the parts of a wide row stop growing.
const valuePartBytes = 4 << 20

// maxPinAttemptCount bounds the reads of a row whose pin keeps ending.
const maxPinAttemptCount = 10

// isRowTooLarge also holds for a server's other refusals, which a read without values repeats.
func isRowTooLarge(err error) bool {
	return err != nil && (rpc.GetCode(err) == rpc.CodeInvalid || errors.Is(err, admission.ErrTooLarge))
}

// readWideRow sends the first row of keys, whose selected part was refused with cause,
// and removes it from keys. readCount is 1 if keys has no row.
func (r *rowReader) readWideRow(ctx context.Context, keys *client.Range, cause error) (readCount int, _ error) {
	if r.plan.IsSelectionExact() || r.plan.Selection.OmitValues {
		return 0, cause
	}
	selection := r.plan.Selection
	selection.KeysOnly = true
	for first, err := range r.table.Scan(ctx, *keys, client.ScanOptions{Selection: &selection, Reverse: r.isReversed, Limit: 1}) {
		if err == nil {
			extension.BindTable(r.table)
			err = r.sendWideRow(ctx, bytes.Clone(first.Key))
			*keys = r.removeReadKeys(*keys)
		}
		return 0, err
	}
	return 1, nil
}

// sendWideRow pins the row again if its region has moved, split, merged or failed over.
func (r *rowReader) sendWideRow(ctx context.Context, key []byte) (err error) {
	for range maxPinAttemptCount {
		if err = r.sendPinnedRow(ctx, key); !errors.Is(err, client.ErrConflict) {
			break
		}
	}
	return err
}

// sendPinnedRow filters one state of a row without holding all its values. With ErrConflict it has sent nothing.
func (r *rowReader) sendPinnedRow(ctx context.Context, key []byte) error {
	if err := r.checkCallerReads(ctx); err != nil {
		return err
	}
	pinned, err := r.table.PinRow(ctx, key)
	if err != nil {
		return err
	}
	defer pinned.Unpin(context.WithoutCancel(ctx)) //nolint:errcheck // A pin expires by itself.
	selection := r.plan.Selection
	selection.OmitValues = true
	stored, err := pinned.Get(ctx, &selection)
	if err != nil {
		return err
	}
	stored.Key = key
	values := valueReader{pinned: pinned, selection: &r.plan.Selection, cellCount: 1}
	pagesBytes, keptBytes := r.fetchedBytes, 0
	r.fetchedBytes += estimateRowBytes(stored)
	defer func() { r.fetchedBytes = pagesBytes }()
	loadValue := func(cell client.Cell) ([]byte, error) { return values.loadValue(ctx, cell) }
	cells, err := r.evaluator.FilterWithoutValues(ctx, &r.plan, stored, loadValue, func(cell client.Cell) ([]byte, error) {
		value, err := loadValue(cell)
		if err != nil {
			return nil, err
		}
		keptBytes, r.fetchedBytes = keptBytes+len(value), r.fetchedBytes+len(value)
		if keptBytes > row.MaxRowBytes {
			return nil, fmt.Errorf("row %.64q has over %d selected bytes; select fewer columns or versions: %w", key, row.MaxRowBytes, client.ErrInvalid)
		}
		return bytes.Clone(value), r.budget.CheckSize("the result of the filter", keptBytes)
	})
	if err != nil {
		return err
	}
	return r.sendCells(stored, cells, 0)
}

// evaluateWidePredicate is evaluatePredicate without holding all values of the row. It runs within memory.Run.
func (t openedTable) evaluateWidePredicate(ctx context.Context, plan *filter.Plan, key []byte, memory *admission.Reservation) (predicateResult, error) {
	pinned, err := t.PinRow(ctx, key)
	if err != nil {
		return predicateResult{}, err
	}
	defer pinned.Unpin(context.WithoutCancel(ctx)) //nolint:errcheck // A pin expires by itself.
	selection := plan.Selection
	selection.OmitValues = true
	stored, err := pinned.Get(ctx, &selection)
	if err == nil {
		err = memory.Charge(estimateRowBytes(stored))
	}
	if err != nil {
		return predicateResult{}, err
	}
	values := valueReader{pinned: pinned, selection: &plan.Selection, cellCount: 1, conditions: []client.Condition{client.SelectionEquals(&selection, stored)}}
	stored.Key = key
	cells, err := new(filter.Evaluator).FilterWithoutValues(ctx, plan, stored,
		func(cell client.Cell) ([]byte, error) { return values.loadValue(ctx, cell) }, func(client.Cell) ([]byte, error) { return nil, nil })
	return predicateResult{len(cells) > 0, extension.JoinDigestConditions(values.conditions)}, err
}

// valueReader fetches the values of a pinned row in parts, each of consecutive cells.
type valueReader struct {
	pinned    *client.PinnedRow
	selection *client.Selection
	part      []client.Cell
	// cellCount is the length of the next part.
	cellCount uint32
	// conditions, unless nil, gets one for each part, which holds while that part is unchanged.
	conditions []client.Condition
}

func (v *valueReader) loadValue(ctx context.Context, cell client.Cell) ([]byte, error) {
	findCell := func() (int, bool) { return slices.BinarySearchFunc(v.part, cell, filter.CompareCells) }
	if index, isFound := findCell(); isFound {
		return v.part[index].Value, nil
	}
	fromColumn := client.Selection{
		Families: [][]byte{cell.Family}, Qualifiers: client.Range{Start: cell.Qualifier}, TimeRange: v.selection.TimeRange, MaxVersions: v.selection.MaxVersions,
	}
	fromVersion := client.Selection{Columns: []client.Column{cell.GetColumn()}, TimeRange: client.TimeRange{End: max(cell.Timestamp+1, 0)}}
	selections := []client.Selection{fromColumn, fromVersion}
	if len(v.part) > 0 && v.part[len(v.part)-1].GetColumn().Compare(cell.GetColumn()) == 0 {
		selections = selections[1:]
	}
	for _, selection := range selections {
		if err := v.fetchPart(ctx, selection); err != nil {
			return nil, err
		}
		if index, isFound := findCell(); isFound {
			return v.part[index].Value, nil
		}
	}
	return nil, fmt.Errorf("pinned row lacks the cell %s:%.64q with timestamp %d: %w", cell.Family, cell.Qualifier, cell.Timestamp, client.ErrConflict)
}

func (v *valueReader) fetchPart(ctx context.Context, selection client.Selection) error {
	for {
		selection.MaxCells = v.cellCount
		part, err := v.pinned.Get(ctx, &selection)
		if isRowTooLarge(err) && v.cellCount > 1 {
			v.cellCount = max(v.cellCount/8, 1)
			continue
		}
		if err != nil {
			return err
		}
		if v.part = part.Cells; v.conditions != nil {
			v.conditions = append(v.conditions, client.SelectionEquals(&selection, part))
		}
		if partBytes := estimateRowBytes(part) / copyCount; partBytes > 0 {
			v.cellCount = uint32(min(max(valuePartBytes*len(v.part)/partBytes, 1), 8*int(v.cellCount)))
		}
		return nil
	}
}
