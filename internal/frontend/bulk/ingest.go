package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/spool"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	assemblerBudgetBytes = 192 << 20
	// One worker commits the files of fewer than minCutRegionCount regions in a fraction of a second.
	minCutRegionCount = maxWorkerCount
)

var errStopped = errors.New("the consumer has stopped the iteration")

// ingestRows writes the staged rows as files, one sorted run per key range.
func (s *stager) ingestRows(ctx context.Context, table *client.Table, progress *Progress) error {
	saved, err := s.openCheckpoint(ctx, table)
	if err == nil {
		err = s.recordImport(ctx, table, saved)
	}
	if err != nil {
		return err
	}
	for _, part := range saved.Parts {
		s.result.ResumedRowCount += part.MutationCount
	}
	progress.RowCount.Store(s.result.ResumedRowCount)
	if err := s.splitRegions(ctx, table); err != nil && ctx.Err() == nil {
		s.options.ReportWarning("the import continues with the table's current regions: " + err.Error())
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(s.getIngestWorkerCount())
	// Adjacent parts share a server, so the order is random.
	for _, index := range rand.Perm(len(saved.Parts)) {
		group.Go(func() error { return s.ingestPart(groupContext, table, saved, index, progress) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return s.finishImport(ctx, table, saved.RunID)
}

// listUploadParts cuts s.parts at the starts of regions, so that a small input occupies every worker too.
// A worker commits the files of its regions one at a time, and such a cut adds no file.
func (s *stager) listUploadParts(ctx context.Context, table *client.Table) ([]client.Range, error) {
	if len(s.parts) >= maxWorkerCount {
		return s.parts, nil
	}
	regions, _ := table.ListRegions(ctx) // Without them the import is only slower.
	if len(regions) < minCutRegionCount {
		return s.parts, nil
	}
	shares, err := s.rows.DivideKeys(maxWorkerCount)
	return cutAtRegions(s.parts, shares, regions), err
}

// cutAtRegions cuts parts at the start of each region that contains the start of one of shares.
func cutAtRegions(parts, shares []client.Range, regions []client.Region) []client.Range {
	parts = slices.Clone(parts)
	for _, region := range regions {
		keys := client.Range{Start: region.StartKey, End: region.EndKey}
		if !slices.ContainsFunc(shares, func(share client.Range) bool { return keys.Contains(share.Start) }) {
			continue
		}
		index := slices.IndexFunc(parts, func(part client.Range) bool { return part.Contains(keys.Start) })
		if part := parts[index]; !bytes.Equal(part.Start, keys.Start) {
			parts = slices.Replace(parts, index, index+1, client.Range{Start: part.Start, End: keys.Start}, client.Range{Start: keys.Start, End: part.End})
		}
	}
	return parts
}

// getIngestWorkerCount divides assemblerBudgetBytes among workers that each hold a whole row.
func (s *stager) getIngestWorkerCount() int {
	return min(max(assemblerBudgetBytes/max(s.maxRowMemoryBytes, 1), 1), maxWorkerCount)
}

// estimateAssembledBytes returns the memory of record in a rowAssembler and its mutation, with garbage.
func estimateAssembledBytes(record []byte) int {
	const cellOverheadBytes, copyCount = 256, 4
	decoder := row.NewDecoder(record)
	decoder.ReadBytes()
	return int(decoder.ReadUvarint())*cellOverheadBytes + copyCount*len(record)
}

func (s *stager) ingestPart(ctx context.Context, table *client.Table, saved *checkpoint, index int, progress *Progress) error {
	part := saved.Parts[index]
	if part.IsComplete || ctx.Err() != nil {
		return ctx.Err()
	}
	var baselines []baseline
	if saved.isResumed {
		baselines = part.Baselines
	}
	return extension.WithUnboundedUploadWait(table).Ingest(ctx, client.SortedRun{
		Rows: func(startKey []byte) iter.Seq2[*client.Mutation, error] {
			return s.iterateMutations(ctx, part.Remaining.Intersect(client.Range{Start: startKey}), baselines)
		},
		BeforeCommit: func(pending client.Upload) error {
			part.Pending, part.IsPendingResumed = &pending, saved.isResumed
			return saved.savePart(index, part)
		},
		OnCommit: func(_ []byte, mutationCount int) {
			part.commitPending()
			_ = saved.savePart(index, part) // Otherwise the next run resolves the upload.
			progress.RowCount.Add(int64(mutationCount))
		},
	})
}

// iterateMutations yields the rows of keys as client.SortedRun requires. baselines is nil unless the import is resumed.
func (s *stager) iterateMutations(ctx context.Context, keys client.Range, baselines []baseline) iter.Seq2[*client.Mutation, error] {
	return func(yield func(*client.Mutation, error) bool) {
		mutation := client.NewMutation(nil)
		err := s.visitResumedRows(ctx, keys, baselines, func(merged client.Row) error {
			for cells := range spool.SplitCells(merged.Cells) {
				setCells(mutation.Reset(merged.Key), cells)
				if !yield(mutation, nil) {
					return errStopped
				}
			}
			return nil
		})
		if err != nil && !errors.Is(err, errStopped) {
			yield(nil, err)
		}
	}
}

func replaceServerTimestamps(cells []client.Cell, timestamp int64) {
	for index := range cells {
		if cell := &cells[index]; cell.Timestamp == row.ServerTimestamp {
			cell.Timestamp = timestamp
		}
	}
}

// visitMergedRows visits the staged rows of keys, with their cells in order. It visits a row of s.wideRows
// in several consecutive parts, and any other row once. visit must not retain the row.
func (s *stager) visitMergedRows(ctx context.Context, keys client.Range, visit func(client.Row) error) error {
	return s.visitResumedRows(ctx, keys, nil, visit)
}

// visitResumedRows is visitMergedRows, but replaces row.ServerTimestamp by the timestamp of the row's baseline, unless baselines is nil.
func (s *stager) visitResumedRows(ctx context.Context, keys client.Range, baselines []baseline, visit func(client.Row) error) error {
	getTimestamp := func(key []byte) int64 {
		if baselines != nil {
			if begun := findBaseline(baselines, key); !begun.needsServerTimestamp {
				return begun.Timestamp
			}
		}
		return row.ServerTimestamp
	}
	visitAssembled := func(merged client.Row) error {
		if timestamp := getTimestamp(merged.Key); timestamp != row.ServerTimestamp {
			replaceServerTimestamps(merged.Cells, timestamp)
			merged.Cells = sortCells(merged.Cells)
		}
		return visit(merged)
	}
	for rowIndex, key := range s.wideRows.keys {
		if !keys.Contains(key) {
			continue
		}
		if err := s.assembleRows(ctx, client.Range{Start: keys.Start, End: key}, visitAssembled); err != nil {
			return err
		}
		if err := s.wideRows.visitRow(ctx, rowIndex, getTimestamp(key), visit); err != nil {
			return err
		}
		keys.Start = row.AppendSuccessor(nil, key)
	}
	return s.assembleRows(ctx, keys, visitAssembled)
}

// assembleRows visits each staged row of keys whole.
func (s *stager) assembleRows(ctx context.Context, keys client.Range, visit func(client.Row) error) error {
	assembler := rowAssembler{visit: visit}
	if err := s.rows.VisitRange(keys, func(record []byte, _ spool.Origin) error { return cmp.Or(assembler.addRecord(record), ctx.Err()) }); err != nil {
		return err
	}
	return assembler.yieldRow()
}

// rowAssembler joins the records of each key.
type rowAssembler struct {
	visit func(client.Row) error

	firstRecord      []byte
	current, decoded client.Row
	// sortedCount is the number of cells of current after it was last sorted.
	sortedCount int
}

func (a *rowAssembler) addRecord(record []byte) error {
	if !bytes.Equal(row.GetRecordKey(record), a.current.Key) {
		if err := a.yieldRow(); err != nil {
			return err
		}
		a.firstRecord, a.sortedCount = append(a.firstRecord[:0], record...), 0
		_, err := spool.DecodeRecord(a.firstRecord, &a.current)
		return err
	}
	_, err := spool.DecodeRecord(bytes.Clone(record), &a.decoded)
	a.current.Cells = append(a.current.Cells, a.decoded.Cells...)
	// Memory follows the row's size, however often its cells are repeated.
	if len(a.current.Cells) > 2*a.sortedCount {
		a.current.Cells = sortCells(a.current.Cells)
		a.sortedCount = len(a.current.Cells)
	}
	return err
}

func (a *rowAssembler) yieldRow() error {
	if len(a.current.Cells) == 0 {
		return nil
	}
	return a.visit(client.Row{Key: a.current.Key, Cells: sortCells(a.current.Cells)})
}
