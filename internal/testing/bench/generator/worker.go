package generator

import (
	"context"
	"math"
	"math/rand/v2"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/measure"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/oracle"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/traffic"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// echoPageBytes is the largest message of an echo that stands for many rows.
const echoPageBytes = 256 << 10

type task struct {
	request traffic.Request
	cohort  *cohort
	sampler *traffic.Sampler
}

// worker holds one request at a time, in buffers that it reuses. A request is
// prepared, sent with a callback or from the worker's goroutine, and finished.
type worker struct {
	*Generator
	source rand.PCG
	random *rand.Rand
	batch  batch
	reader reader
	// blockingTasks wakes the worker's goroutine. It is nil until that is needed.
	blockingTasks chan struct{}
	// onReply receives the result of a request with a callback.
	onReply func(error)
	// yieldThread lets other requests proceed during a long one.
	yieldThread func()

	// The current request.
	task
	client  driver.Client
	writes  []oracle.Write
	outcome measure.Outcome
}

func newWorker(g *Generator) *worker {
	w := &worker{Generator: g, batch: batch{dataset: g.dataset}}
	w.random = rand.New(&w.source)
	w.reader = reader{checker: g.oracle.NewChecker(), visitGetRow: w.checkGetRow, visitScanRow: w.checkScanRow}
	return w
}

// assignTask makes next the current request, and draws its client.
func (w *worker) assignTask(next task) {
	w.source.Seed(next.request.Seed, 0)
	clients := next.cohort.clients.clients
	w.task, w.client, w.outcome = next, clients[w.random.IntN(len(clients))], measure.Outcome{}
}

func (w *worker) isEcho() bool { return w.config.IsEcho || w.sampler.Operation.IsEcho }

// startWithCallback sends a request of one row, if the client can do that
// without blocking, and reports whether it did.
func (w *worker) startWithCallback(ctx context.Context) bool {
	client, hasCallbacks := w.client.(driver.CallbackClient)
	operation, r := w.sampler.Operation, &w.reader
	if !hasCallbacks || w.request.RowCount != 1 || operation.MeterCount > 1 || operation.Type.IsQuery() ||
		operation.Type == workload.Scan || operation.Type == workload.ScanMeters || operation.Type == workload.DeleteRange {
		return false
	}
	switch {
	case w.isEcho():
		requestBytes, replyBytes := w.divideEchoBytes(w.prepareEcho())
		if replyBytes > math.MaxUint16 {
			return false
		}
		client.StartEcho(ctx, r.bytes, requestBytes, uint16(replyBytes), w.onReply)
	case operation.Type.IsWrite():
		if w.prepareWrite() {
			client.StartWrite(ctx, w.buildMutations()[0], w.onReply)
		} else {
			w.onReply(nil)
		}
	case operation.Type == workload.GetLatest:
		client.StartGetFirst(ctx, w.prepareGetLatest(), r.visitScanRow, w.onReply)
	default:
		client.StartGet(ctx, w.prepareGet()[0], w.beginRead(), r.visitGetRow, w.onReply)
	}
	return true
}

// sendBlocking sends any request and waits for its reply.
func (w *worker) sendBlocking(ctx context.Context) error {
	switch operationType := w.sampler.Operation.Type; {
	case w.isEcho():
		return w.sendEcho(ctx)
	case operationType.IsWrite():
		return w.sendWrite(ctx)
	case operationType == workload.Scan:
		return w.sendScan(ctx, w.prepareRangeScan())
	case operationType == workload.ScanMeters:
		return w.scanMeters(ctx)
	case operationType.IsQuery():
		return w.sendQuery(ctx)
	case operationType == workload.GetLatest:
		return w.sendScan(ctx, w.prepareGetLatest())
	default:
		return w.sendGet(ctx)
	}
}

// finishRequest completes the outcome of a request that ended with err.
func (w *worker) finishRequest(err error) {
	w.outcome.Failure = err
	switch operationType := w.sampler.Operation.Type; {
	case err != nil || w.isEcho() || operationType == workload.ScanMeters || operationType.IsQuery():
	case operationType.IsWrite():
		for _, write := range w.writes {
			w.outcome.RowCount += write.RowCount
			w.oracle.Acknowledge(write)
		}
	case operationType == workload.Scan || operationType == workload.GetLatest:
		w.recordViolation(w.reader.scanChecker.CheckEnd())
	default:
		w.checkAbsentRows(len(w.reader.keys))
	}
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

// sampleFirstReading draws the start of the request's readings, so that its meter has them all if possible.
func (w *worker) sampleFirstReading() int {
	return max(0, min(w.sampleRow(w.request.Meter).Reading, w.oracle.GetReadingCount(w.request.Meter)-w.request.RowCount))
}

// sampleOwnMeter draws a further meter of the request from the generator's partition.
func (w *worker) sampleOwnMeter() int {
	for {
		if meter := w.sampler.SampleMeter(w.random, w.request.At); w.partition.Contains(meter) {
			return meter
		}
	}
}

// prepareWrite records one write for each meter of the request, and returns false
// if the meter has no reading for it yet.
func (w *worker) prepareWrite() bool {
	var write oracle.Write
	switch w.sampler.Operation.Type {
	case workload.Append:
		write = w.oracle.BeginAppend(w.request.Meter, w.request.RowCount, w.sampleColumns())
	case workload.DeleteRow, workload.DeleteRange:
		write = w.oracle.BeginUpdate(w.sampleRow(w.request.Meter), w.request.RowCount, oracle.Columns{})
	default:
		write = w.oracle.BeginUpdate(w.sampleRow(w.request.Meter), 1, w.sampleColumns())
	}
	w.writes = w.writes[:0]
	if write.RowCount == 0 {
		return false
	}
	w.writes = append(w.writes, write)
	for len(w.writes) < w.sampler.Operation.MeterCount {
		w.writes = append(w.writes, w.oracle.BeginAppend(w.sampleOwnMeter(), write.RowCount, write.Columns))
	}
	return true
}

func (w *worker) buildMutations() []driver.Mutation {
	w.batch.reset()
	for _, write := range w.writes {
		w.batch.addWrite(write)
	}
	return w.batch.mutations
}

func (w *worker) sendWrite(ctx context.Context) error {
	if !w.prepareWrite() {
		return nil
	}
	if w.sampler.Operation.Type != workload.DeleteRange {
		return w.client.Write(ctx, w.buildMutations())
	}
	first := w.writes[0].First
	last := dataset.Row{Meter: first.Meter, Reading: first.Reading + w.writes[0].RowCount - 1}
	return w.client.DeleteRange(ctx, w.dataset.AppendKey(nil, first), w.dataset.AppendAbsentKey(nil, last))
}

// prepareEcho sets reader.bytes to a key of the request's meter, and returns the
// size of the rows that the request would transfer.
func (w *worker) prepareEcho() (rowBytes int) {
	operation := w.sampler.Operation
	w.reader.bytes = dataset.AppendPrefix(w.reader.bytes[:0], w.request.Meter)
	if operation.Type == workload.DeleteRow || operation.Type == workload.DeleteRange {
		return dataset.KeyBytes
	}
	return operation.MeterCount * w.request.RowCount * w.dataset.GetRowBytes(operation.Columns)
}

func (w *worker) divideEchoBytes(rowBytes int) (requestBytes, replyBytes int) {
	if w.sampler.Operation.Type.IsWrite() {
		return rowBytes, 0
	}
	return dataset.KeyBytes, rowBytes
}

// sendEcho transfers the request's bytes to or from the server of its meter.
func (w *worker) sendEcho(ctx context.Context) error {
	for remainingBytes := w.prepareEcho(); remainingBytes > 0; remainingBytes -= echoPageBytes {
		requestBytes, replyBytes := w.divideEchoBytes(min(remainingBytes, echoPageBytes))
		if err := w.client.Echo(ctx, w.reader.bytes, requestBytes, replyBytes); err != nil {
			return err
		}
	}
	return nil
}
