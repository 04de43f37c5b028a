package generator

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/oracle"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// A batch is sent at loadBatchBytes of keys and values, which are generated loadWriteBytes at a time.
const loadBatchBytes, loadWriteBytes = 128 << 10, 2 << 10

// LoadStep is the data that goes into one file of each region it covers.
type LoadStep struct {
	// Number distinguishes the steps of a benchmark.
	Number int
	Meters []dataset.MeterRange
	// ReadingCount readings are appended to each meter.
	ReadingCount int
	// A positive StatusModulus creates the status row of each meter that is
	// congruent to Number.
	StatusModulus int
	// IsBacklog rewrites the status rows, and overwrites and deletes readings.
	IsBacklog bool
	// IsHistory permits ingestion. Meters then lists the regions, and each meter has
	// FirstReading readings so far.
	IsHistory    bool
	FirstReading int
	// HasTimestamps dates the cells of the history by their readings.
	HasTimestamps bool
}

// LoadRows writes the generator's share of a step.
func (g *Generator) LoadRows(ctx context.Context, step LoadStep) error {
	g.oracle.SetHorizon(g.oracle.GetTime())
	if ingester, canIngest := g.store.(driver.Ingester); canIngest && step.IsHistory {
		return g.ingestRows(ctx, ingester, step)
	}
	return g.processBlocks(ctx, step.Meters, func(ctx context.Context, client driver.Client, blocks iter.Seq[dataset.MeterRange]) error {
		l := loader{Generator: g, client: client, batch: g.newLoadBatch(&step)}
		for block := range blocks {
			for meter := block.Start; meter < block.End; meter++ {
				for write := range g.iterateLoadWrites(&step, meter) {
					if err := l.addWrite(ctx, write, write.Counter > 0); err != nil {
						return err
					}
				}
			}
		}
		return l.sendBatch(ctx)
	})
}

// iterateLoadWrites records and yields a meter's writes in a step.
func (g *Generator) iterateLoadWrites(step *LoadStep, meter int) iter.Seq[oracle.Write] {
	return func(yield func(oracle.Write) bool) {
		firstReading := g.oracle.Preload(meter, step.ReadingCount)
		if step.IsBacklog && !g.yieldBacklogWrites(step, meter, firstReading, yield) {
			return
		}
		g.yieldFirstVersions(step, meter, firstReading, yield)
	}
}

// yieldFirstVersions yields the rows that a step creates for a meter, in key order.
func (g *Generator) yieldFirstVersions(step *LoadStep, meter, firstReading int, yield func(oracle.Write) bool) bool {
	yieldRows := func(reading, rowCount int) bool {
		return yield(oracle.Write{First: dataset.Row{Meter: meter, Reading: reading}, RowCount: rowCount, Columns: g.getAllColumns()})
	}
	maxRowCount := max(1, loadWriteBytes/g.dataset.GetRowBytes(g.dataset.Columns))
	for reading, end := firstReading, firstReading+step.ReadingCount; reading < end; reading += maxRowCount {
		if !yieldRows(reading, min(maxRowCount, end-reading)) {
			return false
		}
	}
	return step.StatusModulus == 0 || meter%step.StatusModulus != step.Number%step.StatusModulus || yieldRows(dataset.Status, 1)
}

func (g *Generator) yieldBacklogWrites(step *LoadStep, meter, readingCount int, yield func(oracle.Write) bool) bool {
	backlog := g.config.Workload.Backlog
	random := rand.New(rand.NewPCG(dataset.Hash(uint64(g.config.Workload.Seed), uint64(step.Number)), uint64(meter)))
	for reading := range readingCount {
		row, draw := dataset.Row{Meter: meter, Reading: reading}, random.Float64()
		if draw >= backlog.DeleteFraction+backlog.OverwriteFraction || g.oracle.IsDeleted(row) {
			continue
		}
		var columns oracle.Columns
		if draw >= backlog.DeleteFraction {
			columns = g.getAllColumns()
		}
		if !yield(g.oracle.BeginUpdate(row, 1, columns)) {
			return false
		}
	}
	return yield(g.oracle.BeginUpdate(dataset.Row{Meter: meter, Reading: dataset.Status}, 1, g.getAllColumns()))
}

// loader sends writes in batches, one batch at a time.
type loader struct {
	*Generator
	client driver.Client
	batch  batch
	// updates are the writes in the batch that the oracle tracks individually.
	updates []oracle.Write
}

// addWrite has the oracle told of the write's acknowledgment if isTracked is set.
func (l *loader) addWrite(ctx context.Context, write oracle.Write, isTracked bool) error {
	l.batch.addWrite(write)
	if isTracked {
		l.updates = append(l.updates, write)
	}
	if len(l.batch.bytes) < loadBatchBytes {
		return nil
	}
	return l.sendBatch(ctx)
}

func (l *loader) sendBatch(ctx context.Context) error {
	if len(l.batch.mutations) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 4*workload.OperationTimeout)
	defer cancel()
	write := l.client.Write
	if writer, canSkipSync := l.client.(driver.UnsyncedWriter); canSkipSync {
		write = writer.WriteUnsynced
	}
	if err := write(ctx, l.batch.mutations); err != nil {
		return fmt.Errorf("load %d rows from key %q: %w", len(l.batch.mutations), l.batch.mutations[0].Key, err)
	}
	for _, write := range l.updates {
		l.oracle.Acknowledge(write)
	}
	l.updates = l.updates[:0]
	l.batch.reset()
	return nil
}
