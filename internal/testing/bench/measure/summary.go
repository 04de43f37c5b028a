package measure

import (
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// Window is the time that the report attributes to one fault.
type Window struct {
	Start, End time.Duration
	// FaultEnd, if it is after End, extends the count of affected slow reads.
	FaultEnd time.Duration
	// IsDisruption leaves the first workload.DisruptionWindow out of the calm latencies.
	IsDisruption bool
	// AffectsAllRegions counts every slow read as affected.
	AffectsAllRegions bool
	// Affected lists the meters of the faulted nodes, in ascending order.
	Affected []dataset.MeterRange
}

func (w *Window) isAffected(meter int) bool {
	index := sort.Search(len(w.Affected), func(index int) bool { return w.Affected[index].End > meter })
	return index < len(w.Affected) && w.Affected[index].Start <= meter
}

// Grouping defines the subsets of requests that a Summary describes.
type Grouping struct {
	Windows []Window
	// Owners covers all meters, in ascending order, at the start of the trial, and FinalOwners at its end.
	Owners, FinalOwners []Owner
}

func isCalm(windows []Window, at time.Duration) bool {
	return at >= 0 && !slices.ContainsFunc(windows, func(w Window) bool {
		return w.IsDisruption && w.Start <= at && at < w.Start+workload.DisruptionWindow
	})
}

// Summary is the result of one trial, for one generator or accumulated over all.
type Summary struct {
	Operations   []OperationSummary
	Windows      []WindowSummary
	Servers      map[string]*ServerSummary
	SlowReads    SlowReads
	LongestReads LongestReads
	// Lag is the delay from the scheduled to the actual send time.
	Lag Histogram
	// Failures and Violations include the warm-up.
	Failures, Violations Errors
}

// OperationSummary covers one operation in the measured window.
type OperationSummary struct {
	// These count the requests that were scheduled in the window.
	ScheduledCount, FailedCount, SlowCount, WrongCount, RowCount int64
	All, Calm                                                    Histogram
	Seconds                                                      []SecondSummary
}

// SecondSummary covers one second of one operation.
type SecondSummary struct {
	// CompletedCount counts the requests that succeeded during the second.
	CompletedCount int64
	// Latency covers the requests that were scheduled in the second.
	Latency Histogram
}

// WindowSummary covers the single-row requests scheduled in one Window.
type WindowSummary struct {
	MaxReadLatency, MaxWriteLatency          time.Duration
	MaxAffectedReadLatency                   time.Duration
	UnaffectedReads                          Histogram
	AffectedReadCount, AffectedSlowReadCount int64
}

// Summarize returns the results of the trial for the named generator.
func (r *Recorder) Summarize(grouping Grouping, generator string) Summary {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	windows := grouping.Windows
	summary := Summary{Windows: make([]WindowSummary, len(windows)), Lag: r.lag.exportHistogram(), Failures: r.failures, Violations: r.violations}
	summary.Servers, summary.SlowReads = r.summarizeServers(grouping), r.groupSlowReads(grouping, generator)
	summary.LongestReads = r.findLongestReads(grouping.Owners, generator)
	for index := range r.logs {
		log := &r.logs[index]
		summary.Operations = append(summary.Operations, log.summarizeSamples(r.duration, windows))
		for windowIndex := range windows {
			summary.Windows[windowIndex].addSummary(log.summarizeWindow(&windows[windowIndex]))
		}
	}
	return summary
}

func countSeconds(duration time.Duration) int { return int((duration + time.Second - 1) / time.Second) }

func (l *operationLog) summarizeSamples(duration time.Duration, windows []Window) OperationSummary {
	secondCount := countSeconds(duration)
	summary := OperationSummary{RowCount: l.rowCount, WrongCount: l.wrongCount, Seconds: make([]SecondSummary, secondCount)}
	calm, seconds := newDenseHistogram(), make([]denseHistogram, secondCount)
	for index := range seconds {
		seconds[index] = newDenseHistogram()
	}
	for sample, latency := range l.iterateSamples(0) {
		at := sample.getScheduledAt()
		if finishedAt := at + latency; !sample.isFailed() && finishedAt >= 0 && finishedAt < duration {
			summary.Seconds[finishedAt/time.Second].CompletedCount++
		}
		if at < 0 {
			continue
		}
		summary.ScheduledCount++
		if sample.isFailed() {
			summary.FailedCount++
		}
		if latency > SlowReadThreshold {
			summary.SlowCount++
		}
		seconds[at/time.Second].recordLatency(latency, 1)
		if isCalm(windows, at) {
			calm.recordLatency(latency, 1)
		}
	}
	summary.Calm = calm.exportHistogram()
	for index, second := range seconds {
		summary.Seconds[index].Latency = second.exportHistogram()
		summary.All.Accumulate(summary.Seconds[index].Latency)
	}
	return summary
}

func (l *operationLog) summarizeWindow(window *Window) WindowSummary {
	isRead, isWrite := l.operation.IsSingleRowRead(), l.operation.IsSingleRowWrite()
	if !isRead && !isWrite {
		return WindowSummary{}
	}
	var maxLatency, maxAffectedLatency time.Duration
	var affectedCount, affectedSlowCount int64
	unaffected := newDenseHistogram()
	for sample, latency := range l.iterateSamples(0) {
		at := sample.getScheduledAt()
		if latency > SlowReadThreshold && window.Start <= at && at < max(window.End, window.FaultEnd) &&
			(window.AffectsAllRegions || window.isAffected(int(sample.meter))) {
			affectedSlowCount++
		}
		if window.Start <= at && at < window.End {
			maxLatency = max(maxLatency, latency)
			if window.isAffected(int(sample.meter)) {
				affectedCount++
				maxAffectedLatency = max(maxAffectedLatency, latency)
			} else {
				unaffected.recordLatency(latency, 1)
			}
		}
	}
	if isWrite {
		return WindowSummary{MaxWriteLatency: maxLatency}
	}
	return WindowSummary{
		MaxReadLatency: maxLatency, MaxAffectedReadLatency: maxAffectedLatency, UnaffectedReads: unaffected.exportHistogram(),
		AffectedReadCount: affectedCount, AffectedSlowReadCount: affectedSlowCount,
	}
}

// Accumulate adds the summary of another generator in the same trial.
func (s *Summary) Accumulate(other *Summary) {
	for index := range s.Operations {
		s.Operations[index].addSummary(&other.Operations[index])
	}
	for index := range s.Windows {
		s.Windows[index].addSummary(other.Windows[index])
	}
	for name, server := range s.Servers {
		server.Accumulate(other.Servers[name])
	}
	maps.Copy(s.SlowReads, other.SlowReads)
	maps.Copy(s.LongestReads, other.LongestReads)
	s.Lag.Accumulate(other.Lag)
	s.Failures.Accumulate(other.Failures)
	s.Violations.Accumulate(other.Violations)
}

func (s *OperationSummary) addSummary(other *OperationSummary) {
	s.ScheduledCount += other.ScheduledCount
	s.FailedCount += other.FailedCount
	s.SlowCount += other.SlowCount
	s.WrongCount += other.WrongCount
	s.RowCount += other.RowCount
	s.All.Accumulate(other.All)
	s.Calm.Accumulate(other.Calm)
	for index := range s.Seconds {
		s.Seconds[index].CompletedCount += other.Seconds[index].CompletedCount
		s.Seconds[index].Latency.Accumulate(other.Seconds[index].Latency)
	}
}

func (s *WindowSummary) addSummary(other WindowSummary) {
	s.MaxReadLatency = max(s.MaxReadLatency, other.MaxReadLatency)
	s.MaxAffectedReadLatency = max(s.MaxAffectedReadLatency, other.MaxAffectedReadLatency)
	s.MaxWriteLatency = max(s.MaxWriteLatency, other.MaxWriteLatency)
	s.UnaffectedReads.Accumulate(other.UnaffectedReads)
	s.AffectedSlowReadCount += other.AffectedSlowReadCount
	s.AffectedReadCount += other.AffectedReadCount
}
