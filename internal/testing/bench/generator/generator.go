// Package generator sends and checks one process's share of a workload: it
// loads the meters of its partition, runs their traffic open loop, and compares
// them with the table afterwards.
package generator

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/measure"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/oracle"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// Config is the part of a benchmark that all its phases share.
type Config struct {
	Workload *workload.Workload
	Table    string
	// HistoryEnd is the time of the newest preloaded reading.
	HistoryEnd time.Time
	// Index is this generator's number, out of Count.
	Index, Count int
	// IsEcho replaces each request by an echo of the same size.
	IsEcho bool
	// IsVirtualTime avoids the kernel's timers, for runs under testing/synctest.
	IsVirtualTime bool
	// IsRemote is set if the generators run on machines of their own.
	IsRemote bool
	// IsBusyWaiting spends a core on sending each request on time.
	IsBusyWaiting bool
	// ReservedCPUs is empty, or holds by Index the CPU of the thread that sends.
	ReservedCPUs []int
}

// Generator runs one phase at a time; only TakeProgress may overlap another.
type Generator struct {
	config    Config
	store     driver.Store
	dataset   *dataset.Dataset
	partition dataset.Partition
	oracle    *oracle.Oracle
	// queries and recorder belong to the latest trial.
	queries  driver.QueryClient
	recorder atomic.Pointer[measure.Recorder]
}

// New returns a generator for an empty table.
func New(config Config, store driver.Store) *Generator {
	data := dataset.New(config.Workload)
	data.HistoryEnd = config.HistoryEnd
	partition := dataset.NewPartition(config.Workload, config.Index, config.Count)
	g := &Generator{config: config, store: store, dataset: data, partition: partition, oracle: oracle.New(config.Workload, data, partition)}
	g.recorder.Store(measure.NewRecorder(config.Workload))
	return g
}

// TakeProgress returns what has happened since its previous call.
func (g *Generator) TakeProgress() measure.Progress {
	progress, delays := g.recorder.Load().TakeProgress(), processors.GetDelays()
	progress.Counters = map[string]driver.Counters{g.getName(): {
		driver.CollectionCount:             float64(delays.CollectionCount),
		driver.PageFaultCount:              float64(delays.PageFaultCount),
		driver.PauseMilliseconds:           1000 * delays.PauseTime.Seconds(),
		driver.SchedulingDelayMilliseconds: 1000 * delays.SchedulingDelay.Seconds(),
		driver.RunDelayMilliseconds:        1000 * delays.RunDelay.Seconds(),
	}}
	return progress
}

func (g *Generator) getName() string { return fmt.Sprintf("generator-%d", g.config.Index) }

// SummarizeTrial returns the results of the latest trial.
func (g *Generator) SummarizeTrial(grouping measure.Grouping) measure.Summary {
	return g.recorder.Load().Summarize(grouping, g.getName())
}

func (g *Generator) getAllColumns() oracle.Columns {
	return oracle.Columns{Count: int32(g.dataset.Columns)}
}

// bulkWorker processes its share of the blocks.
type bulkWorker func(ctx context.Context, client driver.Client, blocks iter.Seq[dataset.MeterRange]) error

// processBlocks runs workers over the generator's meters within ranges.
func (g *Generator) processBlocks(ctx context.Context, ranges []dataset.MeterRange, work bulkWorker) error {
	// Each worker takes a region's worth of meters at a time, in an order that
	// differs between generators, so that all servers are busy throughout.
	sliceMeterCount := g.dataset.Meters / g.config.Workload.Cluster.Regions
	var slices []dataset.MeterRange
	for _, meters := range ranges {
		for start := meters.Start; start < meters.End; start += sliceMeterCount {
			slices = append(slices, dataset.MeterRange{Start: start, End: min(start+sliceMeterCount, meters.End)})
		}
	}
	order := rand.New(rand.NewPCG(uint64(g.config.Index), 0)).Perm(len(slices))
	var takenCount atomic.Int64
	blocks := func(yield func(dataset.MeterRange) bool) {
		for index := takenCount.Add(1) - 1; index < int64(len(order)); index = takenCount.Add(1) - 1 {
			for block := range g.partition.IterateBlocks(slices[order[index]]) {
				if !yield(block) {
					return
				}
			}
		}
	}

	return g.runBulkWorkers(ctx, func(ctx context.Context, client driver.Client) error { return work(ctx, client, blocks) })
}

// runBulkWorkers runs enough copies of work to keep the servers busy.
func (g *Generator) runBulkWorkers(ctx context.Context, work func(context.Context, driver.Client) error) error {
	client, err := g.store.OpenClient(g.config.Table)
	if err != nil {
		return fmt.Errorf("open client: %w", err)
	}
	defer client.Close()

	// The upper bound limits the memory of batches on a large cluster.
	const minWorkerCount, workersPerThread = 4, 32
	workersPerServer := 4
	if g.config.IsRemote {
		workersPerServer = 20 // A worker mostly waits for round trips.
	}
	workerCount := min(workersPerServer*g.config.Workload.Cluster.Servers/g.config.Count, workersPerThread*runtime.GOMAXPROCS(0))
	group, ctx := errgroup.WithContext(ctx)
	for range max(minWorkerCount, workerCount) {
		group.Go(func() error { return work(ctx, client) })
	}
	return group.Wait()
}
