package generator

import (
	"context"
	"math"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/traffic"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

const (
	agingBatchSize = 1000
	// agingTrialNumber gives the aging other arrivals than any trial.
	agingTrialNumber = -1
)

// AgingStep is the first WriteCount writes of the workload, over all generators.
type AgingStep struct {
	WriteCount int
	Servers    traffic.ServerMeters
}

// SendAgingWrites sends the generator's share of step, in batches and as fast as
// the store takes them.
func (g *Generator) SendAgingWrites(ctx context.Context, step AgingStep) error {
	endless := *g.config.Workload
	endless.DurationSeconds = math.MaxInt32
	samplers := traffic.NewSamplers(&endless, step.Servers)
	schedule := traffic.NewSchedule(&endless, samplers, agingTrialNumber, workload.OperationType.IsWrite)
	var mutex sync.Mutex
	takeTasks := func(tasks []task) []task {
		mutex.Lock()
		defer mutex.Unlock()
		g.oracle.SetHorizon(g.oracle.GetTime())
		for ; step.WriteCount > 0 && len(tasks) < agingBatchSize; step.WriteCount-- {
			if request, hasNext := schedule.TakeNext(); hasNext && g.partition.Contains(request.Meter) {
				tasks = append(tasks, task{request: request, sampler: samplers[request.OperationIndex]})
			}
		}
		return tasks
	}
	return g.runBulkWorkers(ctx, func(ctx context.Context, client driver.Client) error {
		w, l := newWorker(g), loader{Generator: g, client: client, batch: batch{dataset: g.dataset}}
		shared := &cohort{clients: &clientSet{clients: []driver.Client{client}}}
		for tasks := takeTasks(nil); len(tasks) > 0; tasks = takeTasks(tasks[:0]) {
			for _, next := range tasks {
				next.cohort = shared
				w.assignTask(next)
				if err := w.addToLoader(ctx, &l); err != nil {
					return err
				}
			}
		}
		return l.sendBatch(ctx)
	})
}

// addToLoader sends the current write at once if no batch can hold it.
func (w *worker) addToLoader(ctx context.Context, l *loader) error {
	if w.sampler.Operation.Type == workload.DeleteRange {
		err := w.sendWrite(ctx)
		w.finishRequest(err)
		return err
	}
	if !w.prepareWrite() {
		return nil
	}
	for _, write := range w.writes {
		if err := l.addWrite(ctx, write, true); err != nil {
			return err
		}
	}
	return nil
}
