// Package bench runs a workload against a store and reports the result. It is
// the leader: it creates the table, directs the generators through preload,
// trials and final scan, and injects the faults.
//
// Its subpackages, each depending only on earlier ones:
//
//	workload   the file format
//	driver     the interfaces of the store under test
//	dataset    keys, values and the partition of meters between generators
//	traffic    the schedule of requests
//	oracle     the checker
//	measure    latency samples and histograms
//	generator  sends and checks one process's share
//	fleet      the connection from the leader to the generators
//	monitor    samples of the cluster's counters
//	fault      fault injection
//	report     the result
//	native     the driver for regiondb
//	demo       the workload and display of the demo command
package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/fleet"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/generator"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/measure"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/report"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// Options select what Run measures.
type Options struct {
	Workload *workload.Workload
	// RateScale multiplies every rate. A search starts from it.
	RateScale float64
	// FirstWarmup is the least warm-up of the first trial, for a store whose
	// code is compiled at run time.
	FirstWarmup time.Duration
	// IsEcho replaces each request by an echo of the same size.
	IsEcho bool
	// EchoFraction adds that many echoes per single-row read.
	EchoFraction float64
	// A positive ReadP99Limit searches for the highest rate that holds it.
	ReadP99Limit time.Duration
	// A positive SearchDuration is the duration of each trial of that search, after
	// which the workload itself runs on the same table.
	SearchDuration time.Duration
	// UseFailoverTimes takes the times of external faults from the cluster.
	UseFailoverTimes bool
	// A FinalScanDivisor above 1 limits the final scan to that part of each region's meters.
	FinalScanDivisor int
	Observer         Observer

	// isRemote, isBusyWaiting and reservedCPUs are as in generator.Config.
	isRemote      bool
	isBusyWaiting bool
	reservedCPUs  []int
	// isVirtualTime is set by tests that run under testing/synctest.
	isVirtualTime bool
}

// Observer follows a running benchmark. Its methods may be called concurrently.
type Observer interface {
	// ShowEvent announces a phase or a fault.
	ShowEvent(message string)
	// ShowProgress covers the second that ends at the given time, which counts
	// from the end of the warm-up.
	ShowProgress(at time.Duration, progress measure.Progress)
}

// leader holds the state that the phases of one benchmark share.
type leader struct {
	Options
	cluster driver.Cluster
	fleet   *fleet.Fleet
	dataset *dataset.Dataset

	trialCount int
	violations measure.Errors
}

// Run creates a table on the cluster and runs the benchmark. Wrong replies are
// not an error here; the report counts them.
func Run(ctx context.Context, cluster driver.Cluster, generators *fleet.Fleet, options Options) (*report.Report, error) {
	l := &leader{Options: options, cluster: cluster, fleet: generators, dataset: dataset.New(options.Workload)}
	if l.isRemote {
		generators.ObservePhase = l.showPhase
	}
	if err := l.createTable(ctx); err != nil {
		return nil, err
	}
	preload, err := l.preloadTable(ctx)
	if err != nil {
		return nil, fmt.Errorf("preload: %w", err)
	}
	if err := l.ageServers(ctx); err != nil {
		return nil, fmt.Errorf("aging: %w", err)
	}
	runTrials := l.runTrial
	switch {
	case l.SearchDuration > 0:
		runTrials = l.runTrialAfterSearch
	case l.ReadP99Limit > 0:
		runTrials = l.searchRate
	}
	result, err := runTrials(ctx, l.Workload, l.RateScale)
	if err != nil {
		return nil, err
	}
	result.Preload, result.LoadSeconds = preload, preload.Seconds
	result.FinalScan, err = l.verifyTable(ctx)
	if err != nil {
		return nil, err
	}
	if l.FinalScanDivisor > 1 {
		result.AddNote("The final scan is a sample: the first 1/%d of each region's meters.", l.FinalScanDivisor)
	}
	result.WrongCount, result.WrongExamples = l.violations.Count, l.violations.Examples
	return result, generators.FinishBenchmark(ctx)
}

func (l *leader) showEvent(format string, arguments ...any) {
	l.Observer.ShowEvent(fmt.Sprintf(format, arguments...))
}

// showPhase shows the long tail of a phase, and the three generators that finished last.
func (l *leader) showPhase(name string, durations []time.Duration) {
	indexes := make([]int, len(durations))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(left, right int) int { return cmp.Compare(durations[left], durations[right]) })
	getSeconds := func(percent int) float64 { return durations[indexes[(len(indexes)*percent-1)/100]].Seconds() }
	l.showEvent("%s: half of the generators finished in %.1f s, 90%% in %.1f s and all in %.1f s; the last were %v",
		name, getSeconds(50), getSeconds(90), getSeconds(100), indexes[max(0, len(indexes)-3):])
}

// createTable uses a fresh name, so that no existing table is ever touched.
func (l *leader) createTable(ctx context.Context) error {
	table := fmt.Sprintf("bench_%08x", rand.Uint32())
	l.showEvent("creating table %s with %d regions", table, l.Workload.Cluster.Regions)
	if ttlSeconds := l.Workload.Data.TTLSeconds; ttlSeconds > 0 {
		expirer, canExpire := l.cluster.(driver.Expirer)
		if !canExpire {
			return fmt.Errorf("data.ttl_seconds=%d, but the driver of this store sets no TTL; remove the field", ttlSeconds)
		}
		expirer.SetTTL(time.Duration(ttlSeconds) * time.Second)
	}
	var splitKeys [][]byte
	for index := 1; index < l.Workload.Cluster.Regions; index++ {
		splitKeys = append(splitKeys, dataset.AppendPrefix(nil, l.Workload.GetRegionStart(index)))
	}
	if err := l.cluster.CreateTable(ctx, table, splitKeys); err != nil {
		return fmt.Errorf("create table %s: %w", table, err)
	}
	return l.fleet.SetConfig(ctx, generator.Config{
		Workload: l.Workload, Table: table, HistoryEnd: time.Now().Truncate(time.Second), IsEcho: l.IsEcho, IsVirtualTime: l.isVirtualTime,
		IsRemote: l.isRemote, IsBusyWaiting: l.isBusyWaiting, ReservedCPUs: l.reservedCPUs,
	})
}

func (l *leader) verifyTable(ctx context.Context) (report.FinalScan, error) {
	if l.IsEcho {
		return report.FinalScan{}, nil
	}
	l.showEvent("comparing the table with the acknowledged writes")
	start := time.Now()
	verification, err := l.fleet.VerifyMeters(ctx, l.selectFinalScanMeters())
	l.violations.Accumulate(verification.Violations)
	return report.FinalScan{RowCount: verification.RowCount, WrongCount: verification.Violations.Count, Seconds: time.Since(start).Seconds()}, err
}

// selectFinalScanMeters returns at least one meter of each region of the initial table.
func (l *leader) selectFinalScanMeters() []dataset.MeterRange {
	ranges := make([]dataset.MeterRange, l.Workload.Cluster.Regions)
	for index := range ranges {
		start, end := l.Workload.GetRegionStart(index), l.Workload.GetRegionStart(index+1)
		ranges[index] = dataset.MeterRange{Start: start, End: start + 1 + (end-start-1)/max(1, l.FinalScanDivisor)}
	}
	return ranges
}
