package generator

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/measure"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/oracle"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/traffic"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// computingClient answers gets with a row's first version, and drops writes.
type computingClient struct {
	driver.Client
	batch batch
}

func (c *computingClient) Get(_ context.Context, key []byte, _ [][]byte, visit driver.RowVisitor) error {
	if row, isValid := c.batch.dataset.ParseKey(key); isValid {
		c.batch.reset()
		c.batch.addWrite(oracle.Write{First: row, RowCount: 1, Columns: oracle.Columns{Count: int32(c.batch.dataset.Columns)}})
		visit(key, c.batch.mutations[0].Cells)
	}
	return nil
}

func (*computingClient) Write(context.Context, []driver.Mutation) error { return nil }

// BenchmarkRequest measures the generator's own work for the main job's gets and
// appends: schedule, keys, values, check and record, plus computing the reply.
func BenchmarkRequest(b *testing.B) {
	w, err := workload.Load("../../../../workloads/kobalt-tenth.json")
	require.NoError(b, err)
	w.Operations, w.WarmupSeconds, w.DurationSeconds = []workload.Operation{w.Operations[0], w.Operations[4]}, 0, 10_000
	g := New(Config{Workload: w, Count: 1}, nil)
	for meter := range w.Data.Meters {
		g.oracle.Preload(meter, w.Data.ReadingsPerMeter)
	}
	samplers, recorder, executor := traffic.NewSamplers(w, nil), measure.NewRecorder(w), newWorker(g)
	schedule := traffic.NewSchedule(w, samplers, 0, traffic.SelectAll)
	current := &cohort{clients: &clientSet{clients: []driver.Client{&computingClient{batch: batch{dataset: dataset.New(w)}}}}}
	b.ReportAllocs()
	for b.Loop() {
		request, _ := schedule.TakeNext()
		g.oracle.SetHorizon(g.oracle.GetTime())
		executor.assignTask(task{request, current, samplers[request.OperationIndex]})
		executor.finishRequest(executor.sendBlocking(b.Context()))
		outcome := executor.outcome
		if outcome.Violation != nil {
			b.Fatal(outcome.Violation)
		}
		outcome.SentAt, outcome.FinishedAt = request.At, request.At
		recorder.Record(&request, &outcome)
	}
}
