package bulk

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/spool"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// A batch that a large row has extended by over maxExtraBatchBytes stops the scan until it
// is written, and its memory is not reused.
const maxExtraBatchBytes = 1 << 20

// batchEncoder converts one batch of rows after another. Several run at once.
type batchEncoder interface {
	// encodeRow gets a row that exceeds one mutation in several parts.
	encodeRow(part client.Row) error
	// writeBatch ends a batch. The calls of all encoders are in key order.
	writeBatch() error
}

// exporter scans on one goroutine, which is ten times as fast as encoding.
type exporter struct {
	ExportOptions
	ctx      context.Context
	scanner  tableScanner
	families []client.Family
	// binaryNames has the FAMILY:QUALIFIER of each binary column of the schema.
	binaryNames map[string]bool
	// typed is nil for an export of stored keys and cells.
	typed *typedLayout
}

type exportBatch struct {
	records []byte
	encoder batchEncoder
}

// encodeBatches passes all rows to encoderCount encoders, in batches of about batchBytes.
func (e *exporter) encodeBatches(encoderCount, batchBytes int, newEncoder func() batchEncoder) error {
	idle := make(chan *exportBatch, encoderCount+1)
	for range cap(idle) {
		idle <- &exportBatch{encoder: newEncoder()}
	}
	group, ctx := errgroup.WithContext(e.ctx)
	filled, lastWritten := <-idle, make(chan struct{})
	close(lastWritten)
	startBatch := func() error {
		batch, previousWritten, written := filled, lastWritten, make(chan struct{})
		lastWritten = written
		finishBatch := func() error {
			err := batch.encodeAndWrite(ctx, previousWritten)
			if err == nil {
				close(written)
			}
			return err
		}
		if len(batch.records) > batchBytes+maxExtraBatchBytes {
			filled = &exportBatch{encoder: newEncoder()}
			return finishBatch()
		}
		group.Go(func() error {
			defer func() { idle <- batch }()
			return finishBatch()
		})
		filled = <-idle
		filled.records = slices.Grow(filled.records[:0], batchBytes*9/8)
		return ctx.Err()
	}
	var lastKey []byte
	var keyValues []schema.Value
	if e.typed != nil {
		keyValues = make([]schema.Value, len(e.typed.schema.Columns))
	}
	e.scanner.visitRow = func(part client.Row) error {
		for cells := range spool.SplitCells(part.Cells) {
			isNewRow := !bytes.Equal(part.Key, lastKey)
			if isNewRow {
				lastKey = append(lastKey[:0], part.Key...)
				if e.typed == nil || e.typed.schema.DecodeKey(part.Key, keyValues) { // The encoder refuses or omits the others.
					e.Progress.RowCount.Add(1)
				}
			}
			if len(filled.records) >= batchBytes && (isNewRow || !e.Format.isDelimited() && e.typed == nil) {
				if err := startBatch(); err != nil {
					return err
				}
			}
			filled.records = spool.AppendRecord(filled.records, part.Key, cells)
		}
		return nil
	}
	group.Go(func() error {
		if err := e.scanner.scanRange(ctx, e.Keys); err != nil {
			return err
		}
		return startBatch()
	})
	return group.Wait()
}

func (b *exportBatch) encodeAndWrite(ctx context.Context, previousWritten <-chan struct{}) (err error) {
	var part client.Row
	for rest := b.records; len(rest) > 0; {
		rest, err = spool.DecodeRecord(rest, &part)
		if err != nil {
			return err
		}
		if err := b.encoder.encodeRow(part); err != nil {
			return err
		}
	}
	select {
	case <-previousWritten:
		return b.encoder.writeBatch()
	case <-ctx.Done():
		return ctx.Err()
	}
}
