package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/fault"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/generator"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/measure"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/monitor"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/report"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/traffic"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// trialStartDelay gives the generators time to open their clients.
const trialStartDelay = 300 * time.Millisecond

// runTrial runs one warm-up and measurement.
func (l *leader) runTrial(ctx context.Context, unscaled *workload.Workload, rateScale float64) (*report.Report, error) {
	w := unscaled.ScaleRates(rateScale)
	w.AddEchoes(l.EchoFraction)
	if l.trialCount == 0 {
		w.WarmupSeconds = max(w.WarmupSeconds, workload.Seconds(l.FirstWarmup.Seconds()))
	}
	regions, err := l.cluster.ListRegions(ctx)
	if err != nil {
		return nil, fmt.Errorf("list regions: %w", err)
	}
	trial := generator.Trial{Number: l.trialCount, Workload: w, Servers: l.groupByServer(regions), StartDelay: trialStartDelay}
	// A search finds the generators' limit too. One slow machine among many must not discard a load.
	trial.MayLag = l.ReadP99Limit > 0 || l.isRemote
	l.trialCount++
	clock := traffic.Clock{Origin: time.Now().Add(trialStartDelay + w.WarmupSeconds.ToDuration())}
	l.showEvent("sending %.0f operations/s from %d clients; the measurement starts at %s",
		w.GetTotalRate(), w.Clients, clock.Origin.UTC().Format("2006-01-02T15:04:05.000Z"))

	measured := report.Trial{Workload: w}
	maintenanceErrors, err := l.measureTrial(ctx, trial, clock, &measured)
	if err != nil {
		return nil, err
	}
	isExternal, failovers := l.cluster.GetNodes() == nil, measured.History.ListFailovers(clock)
	if isExternal {
		fault.MatchExternalFailures(measured.Faults, failovers, l.UseFailoverTimes, regions)
	}
	finalRegions, _ := l.cluster.ListRegions(ctx) // Without them, later bursts are attributed to no server.
	grouping := measure.Grouping{Owners: l.listOwners(regions), FinalOwners: l.listOwners(finalRegions)}
	for _, record := range measured.Faults {
		grouping.Windows = append(grouping.Windows, record.GetMeasureWindow(l.dataset))
	}
	measured.Summary, err = l.fleet.SummarizeTrial(ctx, grouping)
	if err != nil {
		return nil, err
	}
	l.violations.Accumulate(measured.Summary.Violations)

	result := report.Build(&measured)
	result.IsEcho, result.RateScale, result.GeneratorCount = l.IsEcho, rateScale, l.fleet.GetSize()
	result.FalseFailoverCount = fault.CountFalseFailovers(measured.Faults, failovers)
	result.Storage.IsPageCacheExcluded = l.cluster.IsPageCacheExcluded()
	if missingCount := measured.History.CountMissingStatuses(); missingCount > len(measured.History)/10 {
		result.AddNote("%d of %d samples of the cluster's status failed, so failovers may be missing from the counts.", missingCount, len(measured.History))
	}
	if maintenanceErrors.Count > 0 {
		result.AddNote("%d flushes or compactions failed: %s", maintenanceErrors.Count, maintenanceErrors.Examples[0])
	}
	if isExternal {
		result.AddNote("The benchmark did not start this cluster: node faults come from outside, its topology and memory are the operator's, and server CPU leaves out the coordinators.")
	}
	return result, nil
}

func (l *leader) listOwners(regions []driver.Region) (owners []measure.Owner) {
	for index, meters := range l.dataset.GetMeterRanges(regions) {
		owners = append(owners, measure.Owner{Server: regions[index].Server, EndMeter: meters.End})
	}
	return owners
}

// measureTrial runs the traffic and, beside it, everything that the leader does.
func (l *leader) measureTrial(ctx context.Context, trial generator.Trial, clock traffic.Clock, measured *report.Trial) (maintenanceErrors measure.Errors, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w := trial.Workload
	injector := fault.Injector{
		Cluster: l.cluster, Workload: w, Dataset: l.dataset, Samplers: traffic.NewSamplers(w, trial.Servers),
		TrialNumber: trial.Number, Clock: clock, Announce: l.Observer.ShowEvent,
	}
	var running sync.WaitGroup
	running.Go(func() { measured.Faults = injector.Run(ctx) })
	running.Go(func() { measured.History = monitor.Run(ctx, l.cluster, w, clock) })
	running.Go(func() { maintenanceErrors = l.maintainRegions(ctx, w, clock) })
	running.Go(func() { measured.GeneratorHistory = l.followProgress(ctx, w, clock) })
	running.Go(func() { measured.StolenCPUSeconds = monitor.MeasureStealTime(ctx, w, clock) })
	measured.Usage, err = l.fleet.RunTrial(ctx, trial)
	if err != nil {
		cancel()
	}
	running.Wait()
	return maintenanceErrors, err
}

// followProgress reports once a second, or less often while the generators are
// slow to answer. It returns their counters.
func (l *leader) followProgress(ctx context.Context, w *workload.Workload, clock traffic.Clock) (history monitor.History) {
	previousCounters := map[string]driver.Counters{}
	previousAt := -w.WarmupSeconds.ToDuration()
	for at := previousAt + time.Second; at <= w.DurationSeconds.ToDuration() && clock.WaitUntil(ctx, at); at += time.Second {
		progress, err := l.fleet.TakeProgress(ctx)
		if err != nil {
			break // the trial fails too, and reports it
		}
		at += (clock.GetTime() - at).Truncate(time.Second)
		secondCount := int64((at - previousAt) / time.Second)
		progress.ReadCount /= secondCount
		progress.WriteCount /= secondCount
		l.Observer.ShowProgress(at, progress)
		previousAt = at
		history = append(history, monitor.Sample{At: at})
		history[len(history)-1].AddCounters(progress.Counters, previousCounters)
	}
	return history
}
