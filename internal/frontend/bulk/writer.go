package bulk

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	runBytesPerSender = 2 << 20
	maxBatchRowCount  = 1000
	// maxBatchBytes is small enough that the records of a batch fit one mutation.
	maxBatchBytes = 256 << 10
	// maxReusedCellCount bounds the mutations whose memory a sender keeps.
	maxReusedCellCount = 64
	// runCount has one run for each stage: filling, sorting and sending.
	runCount = 3
)

// rowWriter writes rows in sorted runs. The writes of a key stay in order,
// because a run begins after the previous one is acknowledged, and within a run
// one sender has all records of a key.
type rowWriter struct {
	ctx      context.Context
	group    *errgroup.Group
	runBytes int
	pending  *run
	record   []byte
	// The runs circulate through these channels, which can each hold all of them.
	filledRuns, sortedRuns, emptyRuns chan *run
}

// startRowWriter returns a writer that the caller must close.
func startRowWriter(ctx context.Context, table *client.Table, senderCount int) *rowWriter {
	w := &rowWriter{
		runBytes: senderCount * runBytesPerSender, pending: &run{},
		filledRuns: make(chan *run, runCount), sortedRuns: make(chan *run, runCount), emptyRuns: make(chan *run, runCount),
	}
	for range runCount - 1 {
		w.emptyRuns <- &run{}
	}
	w.group, w.ctx = errgroup.WithContext(ctx)
	w.group.Go(func() error {
		defer close(w.sortedRuns)
		for next := range w.filledRuns {
			next.sortRecords()
			w.sortedRuns <- next
		}
		return nil
	})
	w.group.Go(func() error {
		senders := make([]batchSender, senderCount)
		for next := range w.sortedRuns {
			if err := sendRun(w.ctx, table, next, senders); err != nil {
				return err
			}
			next.resetRun()
			w.emptyRuns <- next
		}
		return nil
	})
	return w
}

// writeRow copies source into a run. It fails some time after a write has failed.
func (w *rowWriter) writeRow(source client.Row) error {
	for cells := range splitCells(source.Cells) {
		w.record = appendRecord(w.record[:0], source.Key, cells)
		if err := w.writeRecord(w.record); err != nil {
			return err
		}
	}
	return nil
}

func (w *rowWriter) writeRecord(record []byte) error {
	if len(w.pending.data) >= w.runBytes {
		select {
		case next := <-w.emptyRuns:
			w.filledRuns <- w.pending
			w.pending = next
		case <-w.ctx.Done():
			return context.Cause(w.ctx)
		}
	}
	w.pending.addRecord(record, 0)
	return nil
}

// finishWrites returns nil if every row that writeRow accepted is acknowledged.
func (w *rowWriter) finishWrites() error {
	w.filledRuns <- w.pending
	close(w.filledRuns)
	return w.group.Wait()
}

// sendRun gives each sender one key range of a sorted run.
func sendRun(ctx context.Context, table *client.Table, source *run, senders []batchSender) error {
	group, ctx := errgroup.WithContext(ctx)
	for index, remaining := 0, source.records; len(remaining) > 0; index++ {
		end := max(len(remaining)/(len(senders)-index), 1)
		for end < len(remaining) && bytes.Equal(source.getKey(remaining[end-1]), source.getKey(remaining[end])) {
			end++
		}
		records := remaining[:end]
		remaining = remaining[end:]
		group.Go(func() (err error) {
			for len(records) > 0 && err == nil {
				if records, err = senders[index].buildBatch(source, records); err == nil {
					_, err = table.MutateBatch(ctx, senders[index].mutations)
				}
			}
			return err
		})
	}
	return group.Wait()
}

// batchSender is the reusable memory of one sequence of batches.
type batchSender struct {
	mutations        []*client.Mutation
	decoded          client.Row
	hasLargeMutation bool
}

// buildBatch sets mutations from the first records, and returns the others.
// Records of one key share a mutation, which saves a log record for each.
func (s *batchSender) buildBatch(source *run, records []recordSpan) ([]recordSpan, error) {
	s.mutations = s.mutations[:0]
	if s.hasLargeMutation {
		s.mutations, s.hasLargeMutation = nil, false
	}
	var mutation *client.Mutation
	for byteCount, cellCount := 0, 0; len(records) > 0 && len(s.mutations) < maxBatchRowCount; records = records[1:] {
		record, previousKey := source.getRecord(records[0]), s.decoded.Key
		byteCount += len(record)
		if byteCount > maxBatchBytes && mutation != nil {
			break
		}
		if _, err := decodeRecord(record, &s.decoded); err != nil {
			return nil, err
		}
		if mutation == nil || !bytes.Equal(s.decoded.Key, previousKey) {
			mutation, cellCount = s.addMutation(s.decoded.Key), 0
		}
		cellCount += len(s.decoded.Cells)
		s.hasLargeMutation = s.hasLargeMutation || cellCount > maxReusedCellCount
		setCells(mutation, sortCells(s.decoded.Cells), row.ServerTimestamp)
	}
	return records, nil
}

// addMutation reuses the mutation that an earlier batch left at the next index.
func (s *batchSender) addMutation(key []byte) *client.Mutation {
	index := len(s.mutations)
	s.mutations = slices.Grow(s.mutations, 1)[:index+1]
	if s.mutations[index] == nil {
		s.mutations[index] = client.NewMutation(nil)
	}
	return s.mutations[index].Reset(key)
}
