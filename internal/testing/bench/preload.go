package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/generator"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/report"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/traffic"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

const (
	// historyFileCount is the number of files over which the newest window of the history is spread.
	historyFileCount = 3
	// flushConcurrency bounds the flush calls in flight for a backlog.
	flushConcurrency = 32
)

// preloadTable writes the history, the backlog and finally the newest reading,
// which stays in the memtable.
func (l *leader) preloadTable(ctx context.Context) (report.Preload, error) {
	if l.IsEcho {
		return report.Preload{}, nil
	}
	start := time.Now()
	rowCount := int64(l.dataset.Meters) * int64(l.dataset.ReadingsPerMeter+1)
	l.showEvent("loading %s rows", humanize.Comma(rowCount))
	if err := l.loadHistory(ctx); err != nil {
		return report.Preload{}, err
	}
	if err := l.loadBacklog(ctx); err != nil {
		return report.Preload{}, fmt.Errorf("backlog: %w", err)
	}
	if err := l.fleet.LoadStep(ctx, generator.LoadStep{Meters: l.getAllMeters(), ReadingCount: min(1, l.dataset.ReadingsPerMeter)}); err != nil {
		return report.Preload{}, err
	}
	regions, err := l.cluster.ListRegions(ctx)
	if err != nil {
		return report.Preload{}, err
	}
	compareFileCounts := func(left, right driver.Region) int { return cmp.Compare(left.FileCount, right.FileCount) }
	preload := report.Preload{
		RowCount:     rowCount,
		LogicalBytes: rowCount * int64(l.dataset.GetRowBytes(l.dataset.Columns)),
		Seconds:      time.Since(start).Seconds(),
		MinFileCount: slices.MinFunc(regions, compareFileCounts).FileCount,
		MaxFileCount: slices.MaxFunc(regions, compareFileCounts).FileCount,
	}
	l.showEvent("loaded in %.1f s", preload.Seconds)
	return preload, l.cluster.SetPaused(ctx, l.Workload.IsCompactionHeld(), l.Workload.IsCompactionHeld())
}

func (l *leader) getAllMeters() []dataset.MeterRange {
	return []dataset.MeterRange{{End: l.dataset.Meters}}
}

// loadHistory writes the files that compaction would leave, oldest first: one for each
// closed window, with all status rows, and then slices of shrinking size, as size tiers
// have. Each slice also has a third of the status rows, so that the files overlap even
// if the history is empty. Compaction pauses after the first slice, which may exceed
// memory many times.
func (l *leader) loadHistory(ctx context.Context) error {
	regions, err := l.cluster.ListRegions(ctx)
	if err != nil {
		return err
	}
	closedWindows := l.dataset.ListClosedWindows()
	step := generator.LoadStep{Meters: l.dataset.GetMeterRanges(regions), IsHistory: true, HasTimestamps: l.dataset.HasTimestamps()}
	remainingCount := max(0, l.dataset.ReadingsPerMeter-1)
	for number := range len(closedWindows) + historyFileCount {
		if number < len(closedWindows) {
			step.ReadingCount, step.StatusModulus = closedWindows[number], 1
		} else {
			step.ReadingCount, step.StatusModulus = remainingCount, historyFileCount
			if laterFileCount := len(closedWindows) + historyFileCount - 1 - number; laterFileCount > 0 {
				step.ReadingCount = max(0, min(remainingCount*3/4, remainingCount-laterFileCount))
			}
		}
		if err := l.cluster.SetPaused(ctx, number > len(closedWindows), true); err != nil {
			return err
		}
		step.Number = number
		if err := l.fleet.LoadStep(ctx, step); err != nil {
			return err
		}
		if number > 0 && number == len(closedWindows) {
			// A flush combines a row with its versions in older files, as after years of writes. An ingestion does not.
			if err := l.fleet.LoadStep(ctx, generator.LoadStep{Meters: step.Meters, StatusModulus: 1}); err != nil {
				return err
			}
		}
		if err := l.cluster.FlushTable(ctx); err != nil {
			return fmt.Errorf("flush table: %w", err)
		}
		step.FirstReading += step.ReadingCount
		remainingCount -= step.ReadingCount
	}
	return nil
}

func (l *leader) loadBacklog(ctx context.Context) error {
	backlog := l.Workload.Backlog
	if backlog == nil {
		return nil
	}
	regions, err := l.findMostReadRegions(ctx, int(math.Ceil(backlog.RegionFraction*float64(l.Workload.Cluster.Regions)-1e-9)))
	if err != nil {
		return err
	}
	l.showEvent("adding %d files to each of %d regions", backlog.Files, len(regions))
	for number := range backlog.Files {
		if err := l.fleet.LoadStep(ctx, generator.LoadStep{Number: number, Meters: regions, ReadingCount: 1, IsBacklog: true}); err != nil {
			return err
		}
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(flushConcurrency)
		for _, region := range regions {
			group.Go(func() error { return l.cluster.FlushRegion(ctx, dataset.AppendPrefix(nil, region.Start)) })
		}
		if err := group.Wait(); err != nil {
			return fmt.Errorf("flush region: %w", err)
		}
	}
	return nil
}

func (l *leader) findMostReadRegions(ctx context.Context, count int) ([]dataset.MeterRange, error) {
	regions, err := l.cluster.ListRegions(ctx)
	if err != nil {
		return nil, err
	}
	ranges := l.dataset.GetMeterRanges(regions)
	samplers := traffic.NewSamplers(l.Workload, l.groupByServer(regions))
	rates := traffic.EstimateLoad(samplers, ranges, 0, func(t workload.OperationType) bool { return !t.IsWrite() })
	rateByStart := map[int]float64{}
	for index, meters := range ranges {
		rateByStart[meters.Start] = rates[index]
	}
	slices.SortStableFunc(ranges, func(left, right dataset.MeterRange) int {
		return cmp.Compare(rateByStart[right.Start], rateByStart[left.Start])
	})
	return ranges[:min(count, len(ranges))], nil
}

// groupByServer orders the servers by their first region.
func (l *leader) groupByServer(regions []driver.Region) traffic.ServerMeters {
	var servers traffic.ServerMeters
	indexByName := map[string]int{}
	for regionIndex, meters := range l.dataset.GetMeterRanges(regions) {
		if meters.Start == meters.End {
			continue
		}
		name := regions[regionIndex].Server
		if _, isKnown := indexByName[name]; !isKnown {
			indexByName[name] = len(servers)
			servers = append(servers, nil)
		}
		servers[indexByName[name]] = append(servers[indexByName[name]], meters)
	}
	return servers
}
