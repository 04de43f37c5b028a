package replicate

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
)

const wideRowConcurrency = 16

// writeRows applies each change, which has a row of its own, by one write.
func (w *copyWriter) writeRows(ctx context.Context, changes []client.Change) error {
	if !slices.ContainsFunc(changes, consumer.IsWide) {
		return w.table.ApplyChanges(ctx, changes)
	}
	if err := w.table.ApplyChanges(ctx, slices.DeleteFunc(slices.Clone(changes), consumer.IsWide)); err != nil {
		return err
	}
	var writers errgroup.Group
	writers.SetLimit(wideRowConcurrency)
	for _, change := range changes {
		if consumer.IsWide(change) {
			writers.Go(func() error { return w.writeWideRow(ctx, change) })
		}
	}
	return writers.Wait()
}

// writeWideRow ingests a row that exceeds one mutation, or the memory budget of its server.
func (w *copyWriter) writeWideRow(ctx context.Context, change client.Change) error {
	if mutations := change.AppendMutations(nil); len(mutations) == 1 {
		if _, err := w.table.MutateBatch(ctx, mutations); !errors.Is(err, client.ErrInvalid) {
			return err
		}
	}
	// Only the first mutation of an ingested row may delete.
	if divided := consumer.DivideChange(nil, change); len(divided) > 1 && len(divided[1].DeletedColumns) > 0 {
		cells, err := w.listResultingCells(ctx, change)
		if err != nil {
			return err
		}
		return w.writeWideRow(ctx, client.Change{Kind: client.ChangePut, Key: change.Key, DeletesRow: true, Cells: cells})
	}
	change.Cells = slices.SortedFunc(slices.Values(change.Cells), func(left, right client.Cell) int {
		return cmp.Or(left.GetColumn().Compare(right.GetColumn()), cmp.Compare(right.Timestamp, left.Timestamp))
	})
	var parts []*client.Mutation
	for _, part := range consumer.DivideChange(nil, change) {
		parts = part.AppendMutations(parts)
	}
	return w.table.Ingest(ctx, client.SortedRun{Rows: func([]byte) iter.Seq2[*client.Mutation, error] {
		return func(yield func(*client.Mutation, error) bool) {
			for _, part := range parts {
				if !yield(part, nil) {
					return
				}
			}
		}
	}})
}

// listResultingCells returns the cells that change leaves in its row of the copy, which has no other writer.
func (w *copyWriter) listResultingCells(ctx context.Context, change client.Change) ([]client.Cell, error) {
	current := client.Change{Key: change.Key}
	err := bulk.ScanRows(ctx, w.table, newKeyRange(change.Key, change.Key), client.Selection{}, func(part client.Row) error {
		current.Cells = append(current.Cells, part.Clone().Cells...)
		return nil
	})
	return collapseRow([]client.Change{current, change}, []int{0, 1}).Cells, err
}
