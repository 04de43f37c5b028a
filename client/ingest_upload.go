package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// stepBytes is the size of the rows at which a step is sent. It keeps the request in
// the servers' smallest size class, and delays other requests on its connection little.
const stepBytes = 224 << 10

// errUploadAborted means that an upload has applied nothing and can be repeated.
var errUploadAborted = errors.New("the server ended the upload")

// Upload describes one file of a [SortedRun].
type Upload struct {
	ID uint64
	// Timestamp is that of the file's cells that had none.
	Timestamp     int64
	Keys          Range
	MutationCount int
	// ReceiptTimestamp orders the file after those that its region has already ingested.
	// Without it, [Table.ResolveUpload] counts the files since Timestamp.
	ReceiptTimestamp int64
}

// ResolveUpload reports whether pending was committed. If not, it never will be. A region
// remembers its 16 newest files; for an older one the error matches [ErrOutcomeUnknown].
func (t *Table) ResolveUpload(ctx context.Context, pending Upload) (isCommitted bool, _ error) {
	ended := upload{table: t, ctx: ctx, id: pending.ID, keys: pending.Keys}
	switch err := ended.sendStep(clientrpc.IngestRequest{Step: clientrpc.IngestAbort}, nil); {
	case !errors.Is(err, errUploadAborted):
		return err == nil, t.wrapError("resolve the upload from", pending.Keys.Start, err)
	case max(pending.Timestamp, pending.ReceiptTimestamp) <= ended.reply.Timestamp:
		return false, t.wrapError("resolve the upload from", pending.Keys.Start, fmt.Errorf("its region has ingested too many files since: %w", ErrOutcomeUnknown))
	default:
		return false, nil
	}
}

// upload sends the rows of one file. One step is in flight while the next is filled.
type upload struct {
	table     *Table
	ctx       context.Context
	id        uint64
	timestamp int64
	// clockRepairMark is from the reply to the first step. A repetition sends it back.
	clockRepairMark []byte
	// keys.Start routes every step.
	keys                     Range
	sizeBytes, mutationCount int
	isFull                   bool
	rows                     []byte

	// The other fields belong to the step in flight.
	inFlight          errgroup.Group
	sentRows, payload []byte
	stepCount         uint64
	reply             clientrpc.IngestReply
}

// beginUpload waits for its turn at a server that other uploads fill.
// maxTimestamp is zero, or that of an aborted upload, and bounds the upload's timestamp.
// remainingDeletion is the DeletedRanges of the request.
func (t *Table) beginUpload(ctx context.Context, startKey []byte, remainingDeletion []Range, maxTimestamp int64, abortedRepairMark []byte) (*upload, error) {
	for {
		begun := &upload{table: t, ctx: ctx, id: t.writerToken, keys: Range{Start: bytes.Clone(startKey)}}
		err := begun.sendStep(clientrpc.IngestRequest{
			Step: clientrpc.IngestBegin, ID: row.NewRequestID(time.UnixMicro(maxTimestamp)), DeletedRanges: castSlice[row.Range](remainingDeletion), Rows: abortedRepairMark,
		}, nil)
		if err == nil {
			begun.id, begun.timestamp, begun.keys.End = begun.reply.UploadID, begun.reply.Timestamp, begun.reply.EndKey
			begun.clockRepairMark = []byte(begun.reply.Reason)
			return begun, nil
		}
		if !t.hasUnboundedUploadWait || !errors.Is(err, ErrOverloaded) || ctx.Err() != nil {
			return nil, err
		}
	}
}

func (u *upload) addMutation(mutation *Mutation) error {
	previousBytes := len(u.rows)
	u.rows = clientrpc.AppendIngestedRow(u.rows, mutation.key, &mutation.mutation)
	u.sizeBytes, u.mutationCount = u.sizeBytes+len(u.rows)-previousBytes, u.mutationCount+1
	if previousBytes > 0 && len(u.rows)-previousBytes >= batchFrameBytes { // Together they could exceed the server's limit.
		large := u.rows[previousBytes:]
		u.rows = u.rows[:previousBytes]
		if err := u.sendRows(); err != nil {
			return err
		}
		u.rows = append(u.rows, large...)
	}
	if len(u.rows) < stepBytes {
		return nil
	}
	return u.sendRows()
}

// sendRows starts the step with u.rows, once the previous one is answered.
func (u *upload) sendRows() error {
	if err := u.inFlight.Wait(); err != nil {
		return err
	}
	u.isFull = u.reply.State == clientrpc.UploadFull
	u.rows, u.sentRows = u.sentRows[:0], u.rows
	u.inFlight.Go(func() error {
		return u.sendStep(clientrpc.IngestRequest{Step: clientrpc.IngestRows, Rows: u.sentRows}, nil)
	})
	return nil
}

func (u *upload) sendCommit(deletedRanges []Range) error {
	if err := u.inFlight.Wait(); err != nil {
		return err
	}
	return u.sendStep(clientrpc.IngestRequest{Step: clientrpc.IngestCommit, Rows: u.rows, DeletedRanges: castSlice[row.Range](deletedRanges)}, &writeState{})
}

// abortUpload frees the server's memory before the upload's idle timeout would.
func (u *upload) abortUpload() {
	_ = u.inFlight.Wait() // The caller has an error already.
	if u.reply.State == clientrpc.UploadAborted {
		return
	}
	var cancel context.CancelFunc
	u.ctx, cancel = context.WithTimeout(context.WithoutCancel(u.ctx), silenceTimeout)
	defer cancel()
	_ = u.sendStep(clientrpc.IngestRequest{Step: clientrpc.IngestAbort}, nil)
}

// sendStep sets u.reply. write is nil except for a commit: no other step has an effect.
func (u *upload) sendStep(request clientrpc.IngestRequest, write *writeState) error {
	request.UploadID, request.Index = u.id, u.stepCount
	u.stepCount++
	payload, _, err := u.table.sendRouted(u.ctx, rpc.MethodIngest, clientrpc.Target{Key: u.keys.Start}, write, nil,
		func(payload []byte, target clientrpc.Target) []byte {
			request.Target = target
			if write != nil {
				request.ID = write.getID(&u.table.client.requestIDs)
			}
			if len(request.Rows) <= maxIdleBufferBytes {
				return request.Append(payload)
			}
			u.payload = request.Append(u.payload[:0]) // A call keeps no buffer of this size.
			return u.payload
		})
	if err != nil {
		return err
	}
	if err := u.reply.Decode(payload); err != nil {
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	if u.reply.State == clientrpc.UploadAborted {
		return fmt.Errorf("%w: %s", errUploadAborted, u.reply.Reason)
	}
	return nil
}
