package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/protocol/change"
)

// ApplyChanges repeats changes on the table, with their timestamps and in order for each row. A
// ChangeFamilies alters the whole table, unless the consumer of another part of the feed has applied
// a later one; see [ChangeCursor.Clip]. Applying a batch again, before any later one, has no
// further effect, but readers may see an earlier state of a row meanwhile. After an error that
// matches [ErrOutcomeUnknown], a delayed write may still overwrite later ones. After any other
// error, no change has applied.
func (t *Table) ApplyChanges(ctx context.Context, changes []Change) error {
	var progress writeState
	var schemaVersion uint64
	rowsStart := 0
	for index := range changes {
		applied := &changes[index]
		if applied.isOfRow() || applied.Kind == ChangeFamilies && applied.SchemaVersion == schemaVersion {
			continue
		}
		err := t.applyRowChanges(ctx, changes[rowsStart:index], &progress)
		rowsStart = index + 1
		switch {
		case err != nil:
		case applied.Kind == ChangeDeleteRange:
			err = t.DeleteRange(ctx, applied.Keys)
		case applied.Kind == ChangeFamilies:
			schemaVersion, err = applied.SchemaVersion, t.replaceFamilies(ctx, applied)
		default:
			err = fmt.Errorf("change %d has unknown kind=%q: %w", index, applied.Kind, ErrInvalid)
		}
		if err != nil {
			return progress.markOutcome(err)
		}
		progress.recordPart(nil)
	}
	return progress.markOutcome(t.applyRowChanges(ctx, changes[rowsStart:], &progress))
}

func (c *Change) isOfRow() bool { return c.Kind == ChangePut || c.Kind == ChangeDelete }

// applyRowChanges skips the other kinds. It divides the rows among concurrent batches, because
// this process encodes each batch on one processor, and a server applies it on one.
func (t *Table) applyRowChanges(ctx context.Context, changes []Change, progress *writeState) error {
	const changesPerBatch, maxBatchCount = 2048, 8
	changes, err := t.omitDroppedFamilies(ctx, changes)
	if err != nil {
		return err
	}
	batches := make([][]*Change, min(len(changes)/changesPerBatch+1, maxBatchCount))
	for index := range changes {
		if next := &changes[index]; next.isOfRow() {
			batchIndex := crc32.ChecksumIEEE(next.Key) % uint32(len(batches))
			batches[batchIndex] = append(batches[batchIndex], next)
		}
	}
	failures := make([]error, len(batches))
	var senders sync.WaitGroup
	for batchIndex, batch := range batches {
		senders.Go(func() {
			mutations := make([]*Mutation, 0, len(batch))
			for len(batch) > 0 {
				var next *Change
				next, batch = combineFragments(batch)
				mutations = next.AppendMutations(mutations)
			}
			_, failures[batchIndex] = t.MutateBatch(ctx, mutations)
		})
	}
	senders.Wait()
	for batchIndex, batch := range batches {
		if len(batch) > 0 {
			progress.recordPart(failures[batchIndex])
		}
	}
	return errors.Join(failures...)
}

// combineFragments returns the first of changes together with those that continue its row
// and write, if they are small enough for every server.
func combineFragments(changes []*Change) (first *Change, rest []*Change) {
	first, count := changes[0], 1
	for count < len(changes) && changes[count].Time == first.Time && changes[count].Index == changes[count-1].Index+1 && bytes.Equal(changes[count].Key, first.Key) {
		count++
	}
	if count == 1 {
		return first, changes[1:]
	}
	combined, sizeBytes := *first, 0
	combined.Cells = nil
	for index, fragment := range changes[:count] {
		sizeBytes += fragment.measureCells()
		if index > 0 && (sizeBytes > change.MaxUndividedRowBytes || fragment.DeletesRow || len(fragment.DeletedFamilies)+len(fragment.DeletedColumns) > 0) {
			return &combined, changes[index:]
		}
		combined.Cells = append(combined.Cells, fragment.Cells...)
	}
	return &combined, changes[count:]
}

func (c *Change) measureCells() (sizeBytes int) {
	for _, cell := range c.Cells {
		sizeBytes += len(cell.Family) + len(cell.Qualifier) + len(cell.Value)
	}
	return sizeBytes
}
