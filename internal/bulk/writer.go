package bulk

import (
	"context"
	"fmt"
	"hash/maphash"
	"iter"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/row"
)

// A batch is sent when it reaches either limit.
const (
	maxBatchRowCount = 1000
	maxBatchBytes    = 1 << 20
)

// cellOverheadBytes approximates the memory of an operation without its data.
const cellOverheadBytes = 100

// batch owns the memory of its mutations.
type batch struct {
	mutations []*client.Mutation
	data      []byte
}

func (b *batch) copyBytes(value []byte) []byte {
	b.data = append(b.data, value...)
	return b.data[len(b.data)-len(value):]
}

// addMutation reuses the mutation that an earlier use of the batch left at its index.
func (b *batch) addMutation(key []byte, cells []client.Cell) {
	index := len(b.mutations)
	b.mutations = slices.Grow(b.mutations, 1)[:index+1]
	if b.mutations[index] == nil {
		b.mutations[index] = client.NewMutation(nil)
	}
	mutation := b.mutations[index].Reset(b.copyBytes(key))
	for index := range cells {
		cell := &cells[index]
		mutation.SetAt(string(cell.Family), string(cell.Qualifier), cell.Timestamp, b.copyBytes(cell.Value))
	}
}

// shard is the write queue of the keys with one hash value.
type shard struct {
	pending   *batch
	byteCount int
	batches   chan *batch
}

// rowWriter writes rows in parallel batches. A key always maps to the same
// shard, and a shard has one batch in flight, so the writes of a key stay in order.
type rowWriter struct {
	ctx    context.Context
	group  *errgroup.Group
	seed   maphash.Seed
	shards []shard
	pool   sync.Pool
}

// startRowWriter returns a writer that the caller must close.
func startRowWriter(ctx context.Context, table *client.Table, shardCount int) *rowWriter {
	w := &rowWriter{seed: maphash.MakeSeed(), shards: make([]shard, shardCount)}
	w.group, w.ctx = errgroup.WithContext(ctx)
	w.pool.New = func() any { return &batch{} }
	for index := range w.shards {
		batches := make(chan *batch)
		w.shards[index] = shard{pending: &batch{}, batches: batches}
		w.group.Go(func() error {
			for next := range batches {
				if _, err := table.MutateBatch(w.ctx, next.mutations); err != nil {
					return fmt.Errorf("write batch: %w", err)
				}
				next.mutations, next.data = next.mutations[:0], next.data[:0]
				w.pool.Put(next)
			}
			return nil
		})
	}
	return w
}

// writeRow copies source into a batch. It fails after any batch has failed.
func (w *rowWriter) writeRow(source client.Row) error {
	target := &w.shards[maphash.Bytes(w.seed, source.Key)%uint64(len(w.shards))]
	for cells, byteCount := range splitCells(source.Cells) {
		target.pending.addMutation(source.Key, cells)
		target.byteCount += len(source.Key) + byteCount + len(cells)*cellOverheadBytes
		if len(target.pending.mutations) == maxBatchRowCount || target.byteCount >= maxBatchBytes {
			if err := w.sendBatch(target); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *rowWriter) sendBatch(source *shard) error {
	select {
	case source.batches <- source.pending:
		source.pending, source.byteCount = w.pool.Get().(*batch), 0
		return nil
	case <-w.ctx.Done():
		return context.Cause(w.ctx)
	}
}

// close returns nil if every row given to writeRow is acknowledged.
func (w *rowWriter) close() (err error) {
	for index := range w.shards {
		if source := &w.shards[index]; err == nil && len(source.pending.mutations) > 0 {
			err = w.sendBatch(source)
		}
		close(w.shards[index].batches)
	}
	if batchErr := w.group.Wait(); batchErr != nil {
		return batchErr
	}
	return err
}

// splitCells yields consecutive groups of cells that each fit one mutation, with
// their sizes in bytes.
func splitCells(cells []client.Cell) iter.Seq2[[]client.Cell, int] {
	return func(yield func([]client.Cell, int) bool) {
		start, byteCount := 0, 0
		for index := range cells {
			cellBytes := len(cells[index].Family) + len(cells[index].Qualifier) + len(cells[index].Value)
			if index-start == row.MaxOperationCount || byteCount+cellBytes > row.MaxMutationBytes {
				if !yield(cells[start:index], byteCount) {
					return
				}
				start, byteCount = index, 0
			}
			byteCount += cellBytes
		}
		yield(cells[start:], byteCount)
	}
}
