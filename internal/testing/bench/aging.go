package bench

import (
	"context"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/generator"
)

// cacheFillStepCount is the number of parts of each region that are read in turn
// until the caches are full.
const cacheFillStepCount = 32

func (l *leader) ageServers(ctx context.Context) error {
	aging := l.Workload.Aging
	if aging == nil || l.IsEcho {
		return nil
	}
	regions, err := l.cluster.ListRegions(ctx)
	if err != nil {
		return err
	}
	step := generator.AgingStep{WriteCount: aging.WritesPerServer * l.Workload.Cluster.Servers, Servers: l.groupByServer(regions)}
	l.showEvent("aging the servers with %s writes", humanize.Comma(int64(step.WriteCount)))
	if err := l.fleet.SendAgingWrites(ctx, step); err != nil || !aging.FillCache {
		return err
	}
	l.showEvent("filling the caches")
	return l.fillCaches(ctx, regions)
}

// fillCaches reads and checks the table until every server has evicted a block.
func (l *leader) fillCaches(ctx context.Context, regions []driver.Region) error {
	initial := l.cluster.GetCounters(ctx)
	for step := range cacheFillStepCount {
		var parts []dataset.MeterRange
		for _, meters := range l.dataset.GetMeterRanges(regions) {
			getBound := func(step int) int { return meters.Start + (meters.End-meters.Start)*step/cacheFillStepCount }
			parts = append(parts, dataset.MeterRange{Start: getBound(step), End: getBound(step + 1)})
		}
		verification, err := l.fleet.VerifyMeters(ctx, parts)
		l.violations.Accumulate(verification.Violations)
		current := l.cluster.GetCounters(ctx)
		hasFreeCache := func(region driver.Region) bool {
			return current[region.Server][driver.CacheEvictedBytes] <= initial[region.Server][driver.CacheEvictedBytes]
		}
		if err != nil || !slices.ContainsFunc(regions, hasFreeCache) {
			return err
		}
	}
	return nil
}
