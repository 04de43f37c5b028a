package generator

import (
	"context"
	"math/rand/v2"

	"github.com/kobalt-grid/regiondb/internal/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/bench/measure"
	"github.com/kobalt-grid/regiondb/internal/bench/oracle"
	"github.com/kobalt-grid/regiondb/internal/bench/traffic"
	"github.com/kobalt-grid/regiondb/internal/bench/workload"
)

// echoPageBytes is the largest message of an echo that stands for many rows.
const echoPageBytes = 256 << 10

type task struct {
	request traffic.Request
	cohort  *cohort
}

// worker executes one request at a time, in buffers that it reuses.
type worker struct {
	*Generator
	tasks  chan task
	source rand.PCG
	random *rand.Rand
	batch  batch
	reader reader

	// The current request.
	client  driver.Client
	sampler *traffic.Sampler
	request traffic.Request
	outcome measure.Outcome
}

func newWorker(g *Generator) *worker {
	w := &worker{Generator: g, tasks: make(chan task, 1), batch: batch{dataset: g.dataset}}
	w.random = rand.New(&w.source)
	w.reader = reader{checker: g.oracle.NewChecker(), visitGetRow: w.checkGetRow, visitScanRow: w.checkScanRow}
	return w
}

// execute sends a request through one of the clients and checks the reply.
func (w *worker) execute(ctx context.Context, clients []driver.Client, sampler *traffic.Sampler, request traffic.Request) measure.Outcome {
	w.source.Seed(request.Seed, 0)
	w.client, w.sampler, w.request, w.outcome = clients[w.random.IntN(len(clients))], sampler, request, measure.Outcome{}
	switch operationType := sampler.Operation.Type; {
	case w.config.IsEcho:
		w.outcome.Failure = w.sendEcho(ctx)
	case operationType.IsWrite():
		w.outcome.Failure = w.sendWrite(ctx)
	case operationType == workload.Scan:
		w.outcome.Failure = w.sendRangeScan(ctx)
	case operationType == workload.GetLatest:
		w.outcome.Failure = w.sendGetLatest(ctx)
	default:
		w.outcome.Failure = w.sendGet(ctx)
	}
	return w.outcome
}

// sampleColumns draws one of the runs into which the operation's column count
// divides a row.
func (w *worker) sampleColumns() oracle.Columns {
	count := w.sampler.Operation.Columns
	runCount := (w.dataset.Columns + count - 1) / count
	return oracle.Columns{First: int32(w.random.IntN(runCount) * count), Count: int32(count)}
}

// sampleRow draws the row of a meter that the operation addresses.
func (w *worker) sampleRow(meter int) dataset.Row {
	if operationType := w.sampler.Operation.Type; operationType == workload.GetStatus || operationType == workload.PutStatus {
		return dataset.Row{Meter: meter, Reading: dataset.Status}
	}
	return dataset.Row{Meter: meter, Reading: w.sampler.SampleReading(w.random, w.oracle.GetReadingCount(meter))}
}

func (w *worker) sendWrite(ctx context.Context) error {
	var write oracle.Write
	operationType := w.sampler.Operation.Type
	switch operationType {
	case workload.Append:
		write = w.oracle.BeginAppend(w.request.Meter, w.request.RowCount, w.sampleColumns())
	case workload.DeleteRow, workload.DeleteRange:
		write = w.oracle.BeginUpdate(w.sampleRow(w.request.Meter), w.request.RowCount, oracle.Columns{})
	default:
		write = w.oracle.BeginUpdate(w.sampleRow(w.request.Meter), 1, w.sampleColumns())
	}
	if write.RowCount == 0 {
		return nil // the meter has no reading yet
	}

	var err error
	if operationType == workload.DeleteRange {
		last := dataset.Row{Meter: write.First.Meter, Reading: write.First.Reading + write.RowCount - 1}
		err = w.client.DeleteRange(ctx, w.dataset.AppendKey(nil, write.First), w.dataset.AppendAbsentKey(nil, last))
	} else {
		w.batch.reset()
		w.batch.addWrite(write)
		err = w.client.Write(ctx, w.batch.mutations)
	}
	if err == nil {
		w.oracle.Acknowledge(write)
		w.outcome.RowCount = write.RowCount
	}
	return err
}

// sendEcho transfers the request's bytes to or from the server of its meter.
func (w *worker) sendEcho(ctx context.Context) error {
	operation := w.sampler.Operation
	w.reader.bytes = dataset.AppendPrefix(w.reader.bytes[:0], w.request.Meter)
	remainingBytes := w.request.RowCount * w.dataset.GetRowBytes(operation.Columns)
	if operation.Type == workload.DeleteRow || operation.Type == workload.DeleteRange {
		remainingBytes = dataset.KeyBytes
	}
	for ; remainingBytes > 0; remainingBytes -= echoPageBytes {
		requestBytes, replyBytes := dataset.KeyBytes, min(remainingBytes, echoPageBytes)
		if operation.Type.IsWrite() {
			requestBytes, replyBytes = replyBytes, 0
		}
		if err := w.client.Echo(ctx, w.reader.bytes, requestBytes, replyBytes); err != nil {
			return err
		}
	}
	return nil
}
