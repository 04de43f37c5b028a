package bench

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/measure"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/traffic"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// The model of a long-running cluster: a server flushes each of its regions once
// per flushCycleBytes that it ingests, which is the cap on its unflushed log. It
// compacts once per flushesPerCompaction flushes, or less often if that would
// rewrite more than maxWriteAmplification times the flushed bytes.
const (
	flushCycleBytes       = 256 << 20
	flushesPerCompaction  = 4
	maxWriteAmplification = 8
)

// maintainRegions flushes and compacts regions at the rate of that model. A
// freshly loaded table would otherwise do neither for many minutes. It stops
// after one cycle, when the servers' own triggers have taken over. On aged
// servers they have from the start.
func (l *leader) maintainRegions(ctx context.Context, w *workload.Workload, clock traffic.Clock) measure.Errors {
	var bytesPerSecond float64
	for _, operation := range w.Operations {
		if operation.Type.IsWrite() {
			bytesPerSecond += operation.GetMeanRate(w.DurationSeconds) * operation.GetMeanRowCount() * float64(l.dataset.GetRowBytes(operation.Columns))
		}
	}
	if l.IsEcho || w.Aging != nil || bytesPerSecond == 0 {
		return measure.Errors{}
	}
	cycleBytes := flushCycleBytes * float64(w.Cluster.Servers)
	tableBytes := float64(w.Data.Meters) * float64(w.Data.ReadingsPerMeter+1) * float64(l.dataset.GetRowBytes(w.Data.Columns))
	flushInterval := workload.Seconds(cycleBytes / bytesPerSecond / float64(w.Cluster.Regions))
	compactionPeriod := max(flushesPerCompaction, int(tableBytes/cycleBytes/maxWriteAmplification))

	var (
		running  sync.WaitGroup
		mutex    sync.Mutex
		failures measure.Errors
	)
	for step, regionIndex := range rand.New(rand.NewPCG(uint64(w.Seed), uint64(l.trialCount))).Perm(w.Cluster.Regions) {
		at := (workload.Seconds(step)+0.5)*flushInterval - w.WarmupSeconds
		if at >= w.DurationSeconds || !clock.WaitUntil(ctx, at.ToDuration()) {
			break
		}
		name, maintain := "flush", l.cluster.FlushRegion
		if step%compactionPeriod == compactionPeriod-1 && !w.IsCompactionHeld() {
			name, maintain = "compact", l.cluster.CompactRegion
		}
		running.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, workload.OperationTimeout)
			defer cancel()
			err := maintain(ctx, dataset.AppendPrefix(nil, w.GetRegionStart(regionIndex)))
			mutex.Lock()
			defer mutex.Unlock()
			failures.Add(name, err)
		})
	}
	running.Wait()
	return failures
}
