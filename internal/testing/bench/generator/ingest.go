package generator

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/oracle"
)

// ingestRows loads a step with one sorted run per region. First versions are a function
// of the seed, so a generator writes whole regions, and records its own meters only.
func (g *Generator) ingestRows(ctx context.Context, ingester driver.Ingester, step LoadStep) error {
	var regions []dataset.MeterRange
	// The order is random so that all servers are busy throughout.
	for position, index := range rand.New(rand.NewPCG(0, 0)).Perm(len(step.Meters)) {
		for block := range g.partition.IterateBlocks(step.Meters[index]) {
			for meter := block.Start; meter < block.End; meter++ {
				g.oracle.Preload(meter, step.ReadingCount)
			}
		}
		if position%g.config.Count == g.config.Index {
			regions = append(regions, step.Meters[index])
		}
	}
	var takenCount atomic.Int64
	return g.runBulkWorkers(ctx, func(ctx context.Context, client driver.Client) error {
		for index := takenCount.Add(1) - 1; index < int64(len(regions)); index = takenCount.Add(1) - 1 {
			meters := regions[index]
			if err := ingester.Ingest(ctx, client, g.iterateSortedRows(&step, meters)); err != nil {
				return fmt.Errorf("load meters %d to %d: %w", meters.Start, meters.End-1, err)
			}
		}
		return nil
	})
}

func (g *Generator) iterateSortedRows(step *LoadStep, meters dataset.MeterRange) iter.Seq[driver.Mutation] {
	return func(yield func(driver.Mutation) bool) {
		rows := g.newLoadBatch(step)
		yieldWrite := func(write oracle.Write) bool {
			rows.reset()
			rows.addWrite(write)
			return !slices.ContainsFunc(rows.mutations, func(mutation driver.Mutation) bool { return !yield(mutation) })
		}
		for meter := meters.Start; meter < meters.End; meter++ {
			if !g.yieldFirstVersions(step, meter, step.FirstReading, yieldWrite) {
				return
			}
		}
	}
}
