// Package fleet connects a benchmark's leader to its generators, which run in
// the leader's process, in child processes or on other machines.
//
// A generator dials the leader and then answers its calls. The calls carry
// workloads, phases and results: never a command, a path or an address.
package fleet

import (
	"context"
	"fmt"
	"net/rpc"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/generator"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/measure"
)

// Fleet runs each phase on all generators at once and accumulates the results.
type Fleet struct {
	generators []*rpc.Client
	// running counts the generators that the fleet started itself.
	running sync.WaitGroup
	// ObservePhase, if not nil, gets the time that each generator took for a phase
	// that loads or scans rows.
	ObservePhase func(name string, durations []time.Duration)
}

// GetSize returns the number of generators.
func (f *Fleet) GetSize() int { return len(f.generators) }

func callGenerator(ctx context.Context, client *rpc.Client, method string, argument, result any) error {
	select {
	case call := <-client.Go(serviceName+"."+method, argument, result, nil).Done:
		return call.Error
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// callAll calls every generator and folds the results with accumulate, if not nil.
func callAll[Result any](ctx context.Context, f *Fleet, method string, argument any, accumulate func(total, other *Result)) (Result, error) {
	results := make([]Result, len(f.generators))
	start, durations := time.Now(), make([]time.Duration, len(f.generators))
	group, ctx := errgroup.WithContext(ctx)
	for index, client := range f.generators {
		group.Go(func() error {
			if err := callGenerator(ctx, client, method, argument, &results[index]); err != nil {
				return fmt.Errorf("generator %d: %w", index, err)
			}
			durations[index] = time.Since(start)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return *new(Result), err
	}
	if f.ObservePhase != nil && (method == "LoadStep" || method == "SendAgingWrites" || method == "VerifyMeters") {
		f.ObservePhase(method, durations)
	}
	for index := 1; index < len(results) && accumulate != nil; index++ {
		accumulate(&results[0], &results[index])
	}
	return results[0], nil
}

// SetConfig prepares the generators for the other phases.
func (f *Fleet) SetConfig(ctx context.Context, config generator.Config) error {
	_, err := callAll[Empty](ctx, f, "SetConfig", config, nil)
	return err
}

// LoadStep writes one step of the preload.
func (f *Fleet) LoadStep(ctx context.Context, step generator.LoadStep) error {
	_, err := callAll[Empty](ctx, f, "LoadStep", step, nil)
	return err
}

// RunTrial runs the traffic.
func (f *Fleet) RunTrial(ctx context.Context, trial generator.Trial) (generator.Usage, error) {
	return callAll(ctx, f, "RunTrial", trial, func(total, other *generator.Usage) { total.Add(other, 1) })
}

// TakeProgress returns what has happened since its previous call.
func (f *Fleet) TakeProgress(ctx context.Context) (measure.Progress, error) {
	return callAll(ctx, f, "TakeProgress", Empty{}, (*measure.Progress).Accumulate)
}

// SummarizeTrial returns the results of the latest trial.
func (f *Fleet) SummarizeTrial(ctx context.Context, grouping measure.Grouping) (measure.Summary, error) {
	return callAll(ctx, f, "SummarizeTrial", grouping, (*measure.Summary).Accumulate)
}

// SendAgingWrites returns when all writes of step are acknowledged.
func (f *Fleet) SendAgingWrites(ctx context.Context, step generator.AgingStep) error {
	_, err := callAll[Empty](ctx, f, "SendAgingWrites", step, nil)
	return err
}

// VerifyMeters scans and checks the rows of meters.
func (f *Fleet) VerifyMeters(ctx context.Context, meters []dataset.MeterRange) (generator.Verification, error) {
	return callAll(ctx, f, "VerifyMeters", meters, (*generator.Verification).Accumulate)
}

// FinishBenchmark lets the generators exit successfully when the fleet closes.
func (f *Fleet) FinishBenchmark(ctx context.Context) error {
	_, err := callAll[Empty](ctx, f, "FinishBenchmark", Empty{}, nil)
	return err
}

// Close disconnects the generators, which ends them.
func (f *Fleet) Close() {
	for _, client := range f.generators {
		if client != nil {
			client.Close()
		}
	}
	f.running.Wait()
}
