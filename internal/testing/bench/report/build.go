package report

import (
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/fault"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/generator"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/measure"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/monitor"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// The generator is the limit when the p99 of its send delay exceeds both
// maxLagMilliseconds and maxLagFraction of the calm read p99.
const (
	maxLagMilliseconds = 1
	maxLagFraction     = 0.25
)

// maxStolenCores is the steal time per second at which tails describe the host.
const maxStolenCores = 0.25

// Trial is everything that was measured in one trial.
type Trial struct {
	Workload                  *workload.Workload
	Summary                   measure.Summary
	Usage                     generator.Usage
	History, GeneratorHistory monitor.History
	// StolenCPUSeconds is the steal time of the leader's machine in the measured window.
	StolenCPUSeconds float64
	// Faults corresponds to Summary.Windows.
	Faults []fault.Record
}

// Build returns the report of a trial, without the fields that concern the
// benchmark as a whole.
func Build(trial *Trial) *Report {
	duration := trial.Workload.DurationSeconds.ToDuration()
	counters := trial.History.GetIncreases(0, duration)
	r := &Report{
		FormatVersion:   formatVersion,
		Workload:        trial.Workload.Name,
		DurationSeconds: duration.Seconds(),
		FailureExamples: trial.Summary.Failures.Examples,
		Notes:           []string{},

		CoordinatorClientRequestCount: trial.Usage.CoordinatorRequestCount,
		ReroutedScanCounts:            trial.Usage.Reroutes,
		ClientCPUSeconds:              trial.Usage.CPUSeconds,
		GatewayCPUSeconds:             trial.Usage.GatewayCPUSeconds,
		GeneratorLagP99Milliseconds:   trial.Summary.Lag.GetPercentiles().P99Milliseconds,
		StolenCPUSeconds:              trial.StolenCPUSeconds,

		ServerCPUSeconds: counters[driver.CPUSeconds],
		ServerPeakRSSMiB: trial.History.GetPeakRSSBytes() / (1 << 20),
		ServerCounters:   counters,
		Storage: Storage{
			FlushCount:           int64(counters[driver.FlushCount]),
			CompactionCount:      int64(counters[driver.CompactionCount]),
			SourcesMergedPerRead: counters[driver.SourcesMergedCount] / max(1, counters[driver.ReadCount]),
			DiskReadBytes:        int64(counters[driver.DiskReadBytes]),
			StoredBytes:          int64(trial.History[len(trial.History)-1].StoredBytes),
		},
	}
	r.addOperations(trial)
	r.Stalls = newStalls(trial.Summary.LongestReads)
	r.addFaults(trial)
	r.addServers(trial)
	r.addBursts(trial)
	r.assessGenerator(trial.Usage.DroppedCount)
	if stolenCores := r.StolenCPUSeconds / r.DurationSeconds; stolenCores > maxStolenCores {
		r.AddNote("The hypervisor withheld %.1f cores from this machine, and the latencies include those stalls.", stolenCores)
	}
	if warmupFailedCount := trial.Summary.Failures.Count - r.FailedCount; warmupFailedCount > 0 {
		r.AddNote("%d operations failed during the warm-up.", warmupFailedCount)
	}
	return r
}

func (r *Report) addOperations(trial *Trial) {
	r.Operations, r.Timeline = map[string]*Operation{}, map[string][]Second{}
	var allReads, calmReads measure.Histogram
	for index, operation := range trial.Workload.Operations {
		summary := &trial.Summary.Operations[index]
		var completedCount int64
		for second, entry := range summary.Seconds {
			completedCount += entry.CompletedCount
			_, slowCount := entry.Latency.CountSamples()
			r.Timeline[operation.Name] = append(r.Timeline[operation.Name], Second{second, entry.CompletedCount, slowCount, entry.Latency.GetPercentiles()})
		}
		r.operationNames = append(r.operationNames, operation.Name)
		r.Operations[operation.Name] = &Operation{
			OfferedRate:    operation.GetMeanRate(trial.Workload.DurationSeconds),
			AchievedRate:   float64(completedCount) / r.DurationSeconds,
			ScheduledCount: summary.ScheduledCount,
			RowCount:       summary.RowCount,
			WrongCount:     summary.WrongCount,
			FailedCount:    summary.FailedCount,
			Latency:        Latency{summary.All.GetPercentiles(), summary.Calm.GetPercentiles()},
		}
		r.FailedCount += summary.FailedCount
		if operation.IsSingleRowRead() {
			r.ReadCount += summary.ScheduledCount
			r.SlowReadCount += summary.SlowCount
			allReads.Accumulate(summary.All)
			calmReads.Accumulate(summary.Calm)
		}
	}
	r.Reads = Latency{allReads.GetPercentiles(), calmReads.GetPercentiles()}
}

func (r *Report) addFaults(trial *Trial) {
	toMilliseconds := func(latency time.Duration) float64 { return float64(latency.Microseconds()) / 1000 }
	r.Faults = []Fault{}
	for index, record := range trial.Faults {
		window := &trial.Summary.Windows[index]
		start, end := record.GetWindow()
		prior := trial.History.GetPriorState(record.Nodes, start)
		measuredSeconds := min(end.Seconds(), r.DurationSeconds) - start.Seconds()
		r.Faults = append(r.Faults, Fault{
			Action:         string(record.Action),
			AtSeconds:      float64(record.AtSeconds),
			Nodes:          record.Nodes,
			Count:          record.Count,
			CompletedCount: record.CompletedCount,
			Errors:         record.Errors.Examples,

			ResidentMiB:           prior.RSSBytes / (1 << 20),
			UnflushedLogMiB:       prior.UnflushedLogBytes / (1 << 20),
			PriorServerCPUSeconds: trial.History.GetIncreases(0, start)[driver.CPUSeconds],
			AffectedSlowReadCount: window.AffectedSlowReadCount,
			StallMilliseconds:     r.Stalls.findLongest(start, end),

			ReadUnavailableMilliseconds:   toMilliseconds(window.MaxReadLatency),
			WriteUnavailableMilliseconds:  toMilliseconds(window.MaxWriteLatency),
			UnaffectedReadP99Milliseconds: window.UnaffectedReads.GetPercentiles().P99Milliseconds,
			AffectedReadMaxMilliseconds:   toMilliseconds(window.MaxAffectedReadLatency),
			AffectedReadRate:              float64(window.AffectedReadCount) / max(measuredSeconds, 1e-3),
			CatalogRequestCount:           int64(trial.History.GetFaultIncreases(start, end)[driver.CatalogRequestCount]),
			Maintenance:                   newMaintenance(&record, trial.History),
			Repair:                        newRepair(trial, start, end),
		})
		if record.Errors.Count > 0 {
			r.AddNote("%s at %g s completed %d of %d times: %s", record.Action, record.AtSeconds, record.CompletedCount, record.Count, record.Errors.Examples[0])
		}
	}
}

func (r *Report) assessGenerator(droppedCount int64) {
	lag := r.GeneratorLagP99Milliseconds
	if lag > max(maxLagMilliseconds, maxLagFraction*r.Reads.Calm.P99Milliseconds) {
		r.IsGeneratorLimited = true
		r.AddNote("The generator is the limit: 1%% of the requests were sent over %.1f ms late, and the latencies include that delay. Give the generators more cores or machines.", lag)
	}
	if droppedCount > 0 {
		r.AddNote("%d requests failed unsent, because a generator had too many in flight.", droppedCount)
	}
}
