package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// maxUploadBytes bounds the encoded rows of one file, and so what a failure repeats.
const maxUploadBytes = 1 << 30

// SortedRun is the input of [Table.Ingest].
type SortedRun struct {
	// Rows yields mutations in ascending key order. It is called again when an upload
	// must be repeated, and may omit the keys below startKey. It may reuse a mutation
	// once that is yielded. A nil Rows yields nothing.
	//
	// A mutation sets cells and deletes columns, families or its row. A row that exceeds
	// one mutation continues in further ones, which only set cells, in the order of a
	// read: by family, by qualifier, and then newest first.
	Rows func(startKey []byte) iter.Seq2[*Mutation, error]
	// DeletedRanges are deleted atomically with, and just before, the rows in them.
	DeletedRanges []Range
	// BeforeCommit, if set, is called before each file is committed, and its error ends the
	// run. A caller that stores the upload can pass it to [Table.ResolveUpload] after a crash.
	BeforeCommit func(Upload) error
	// OnCommit, if set, is called when the part of the run below endKey is durable.
	// An empty endKey is the end of the table. mutationCount is that of the new part.
	OnCommit func(endKey []byte, mutationCount int)
}

// Ingest writes run as files, which bypass the servers' logs and memtables. Each file
// costs a manifest commit and a short pause of its region's writes, so it suits runs of
// many megabytes. Ingest disjoint runs concurrently to use several servers.
//
// The run applies in key order, one file at a time. A file holds whole rows of one
// region, applies atomically and at most once, and is ordered against other writes as
// one write. A cell without a timestamp gets the time at which its file was first begun. An
// error after the first file matches [ErrOutcomeUnknown].
func (t *Table) Ingest(ctx context.Context, run SortedRun) error {
	i := ingestion{table: t, ctx: ctx, run: run, limitBytes: maxUploadBytes}
	err := i.sendRun()
	for errors.Is(err, errUploadAborted) {
		err = i.prepareRepeat(err)
		if err != nil {
			break
		}
		err = i.sendRun()
	}
	progress := writeState{mayHaveApplied: i.position != nil}
	return t.wrapError("ingest rows from", i.position, progress.markOutcome(err))
}

// ingestion divides a run into uploads.
type ingestion struct {
	table *Table
	ctx   context.Context
	run   SortedRun
	// The run is committed below position, or wholly if isComplete is set.
	position   []byte
	isComplete bool
	// open is nil between uploads.
	open       *upload
	limitBytes int
	// The uploads that start below abortedEnd, which is unbounded if empty, repeat an aborted
	// one with abortedTimestamp. That is zero if there is none.
	abortedEnd        []byte
	abortedTimestamp  int64
	abortedRepairMark []byte
	// stallTime is that of the first abort since the last commit.
	stallTime time.Time
}

// sendRun uploads the run from i.position.
func (i *ingestion) sendRun() error {
	defer func() {
		if i.open != nil {
			// Smaller files commit even if regions change faster than a large one is sent.
			i.limitBytes = max(i.open.sizeBytes/2, stepBytes)
			if i.abortedTimestamp == 0 {
				i.abortedEnd, i.abortedTimestamp, i.abortedRepairMark = i.open.keys.End, i.open.timestamp, i.open.clockRepairMark
			}
			i.open.abortUpload()
			i.open = nil
		}
	}()
	if i.run.Rows != nil {
		if err := i.sendRows(); err != nil {
			return err
		}
	}
	return i.advanceTo(nil)
}

func (i *ingestion) sendRows() error {
	var lastKey []byte
	startKey := i.position
	for mutation, err := range i.run.Rows(startKey) {
		if err != nil {
			return err
		}
		order := bytes.Compare(mutation.key, lastKey)
		if order < 0 {
			return fmt.Errorf("row %.64q follows row %.64q, expected ascending keys: %w", mutation.key, lastKey, ErrInvalid)
		}
		if err := cmp.Or(row.ValidateKey(mutation.key), mutation.mutation.Validate()); err != nil {
			return fmt.Errorf("row %.64q: %w", mutation.key, err)
		}
		if !mutation.id.IsZero() {
			return fmt.Errorf("row %.64q has a request id, which an ingestion cannot honor; use Mutate or MutateBatch: %w", mutation.key, ErrInvalid)
		}
		lastKey = append(lastKey[:0], mutation.key...)
		if len(startKey) > 0 && bytes.Compare(lastKey, startKey) < 0 {
			continue
		}
		if order > 0 {
			if err := i.advanceTo(lastKey); err != nil {
				return err
			}
		}
		if err := i.open.addMutation(mutation); err != nil {
			return err
		}
	}
	return nil
}

// advanceTo commits and begins uploads until the open one can take the row with
// nextKey. If that is nil, it commits the rest of the run.
func (i *ingestion) advanceTo(nextKey []byte) (err error) {
	for err == nil {
		switch {
		case i.open == nil:
			startKey, found := i.findNextKey(nextKey)
			if !found {
				return nil
			}
			err = i.openUpload(startKey)
		case nextKey == nil || !i.open.keys.EndsAfter(nextKey):
			err = i.commitUpload()
		case i.open.isFull || i.open.sizeBytes >= i.limitBytes:
			i.open.keys.End = bytes.Clone(nextKey)
			err = i.commitUpload()
		default:
			return nil
		}
	}
	return err
}

// openUpload gives the keys of an aborted upload its timestamp again, so that a write during
// that upload stays newer. Other keys may be in a region whose clock was ahead of it.
func (i *ingestion) openUpload(startKey []byte) (err error) {
	aborted := Range{End: i.abortedEnd}
	if !aborted.EndsAfter(startKey) {
		aborted, i.abortedEnd, i.abortedTimestamp = Range{}, nil, 0
	}
	remainingDeletion := i.clipDeletedRanges(Range{Start: startKey})
	if len(remainingDeletion) > clientrpc.MaxDeletedRangeCount { // No commit can include more.
		slices.SortFunc(remainingDeletion, func(left, right Range) int { return bytes.Compare(left.Start, right.Start) })
		remainingDeletion = remainingDeletion[:clientrpc.MaxDeletedRangeCount]
	}
	i.open, err = i.table.beginUpload(i.ctx, startKey, remainingDeletion, i.abortedTimestamp, i.abortedRepairMark)
	if err == nil {
		i.open.keys = i.open.keys.Intersect(aborted)
	}
	return err
}

// findNextKey returns the first key from i.position that the run deletes or, as rowKey, writes.
func (i *ingestion) findNextKey(rowKey []byte) (key []byte, found bool) {
	key, found = rowKey, rowKey != nil
	for _, keys := range i.clipDeletedRanges(Range{Start: i.position}) {
		if !found || bytes.Compare(keys.Start, key) < 0 {
			key, found = keys.Start, true
		}
	}
	return key, found && !i.isComplete
}

func (i *ingestion) clipDeletedRanges(bounds Range) (clipped []Range) {
	for _, keys := range i.run.DeletedRanges {
		if keys := keys.Intersect(bounds); !keys.IsEmpty() {
			clipped = append(clipped, keys)
		}
	}
	return clipped
}

func (i *ingestion) commitUpload() error {
	committed := i.open
	if i.run.BeforeCommit != nil {
		// The reply to this step has a current ReceiptTimestamp.
		if err := cmp.Or(committed.sendRows(), committed.inFlight.Wait()); err != nil {
			return err
		}
		if err := i.run.BeforeCommit(Upload{committed.id, committed.timestamp, committed.keys, committed.mutationCount, committed.reply.Timestamp}); err != nil {
			return err
		}
	}
	if err := committed.sendCommit(i.clipDeletedRanges(committed.keys)); err != nil {
		return err
	}
	i.open, i.position, i.isComplete = nil, committed.keys.End, len(committed.keys.End) == 0
	i.limitBytes, i.stallTime = min(2*i.limitBytes, maxUploadBytes), time.Time{}
	if i.run.OnCommit != nil {
		i.run.OnCommit(i.position, committed.mutationCount)
	}
	return nil
}

// prepareRepeat waits before the next upload, or fails once uploads have been aborted
// until the deadline or for the client's timeout.
func (i *ingestion) prepareRepeat(abortErr error) error {
	if i.stallTime.IsZero() {
		i.stallTime = time.Now()
	}
	deadline, found := i.ctx.Deadline()
	if !found {
		deadline = i.stallTime.Add(i.table.client.timeout)
	}
	ctx, cancel := context.WithDeadline(i.ctx, deadline)
	defer cancel()
	if !clock.Sleep(ctx, clock.ComputeBackoff(time.Since(i.stallTime), redialInterval)) {
		return newContextError(ctx, abortErr)
	}
	return nil
}
