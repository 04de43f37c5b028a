package bench

import (
	"context"
	"math"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/report"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

const (
	// searchPrecision is the ratio of the lowest rate that failed to the highest
	// that held, at which a search ends.
	searchPrecision     = 1.1
	maxSearchTrialCount = 12
	// minAchievedFraction of the scheduled requests must finish in the window.
	minAchievedFraction = 0.98
)

// searchRate doubles or halves the rate until one trial holds ReadP99Limit and
// another does not, and then bisects. It returns the best trial that held.
func (l *leader) searchRate(ctx context.Context, w *workload.Workload, rateScale float64) (*report.Report, error) {
	var (
		best, lowestFailed *report.Report
		trials             []report.SearchTrial
	)
	for range maxSearchTrialCount {
		result, err := l.runTrial(ctx, w, rateScale)
		if err != nil {
			return nil, err
		}
		scheduledRate, achievedRate := result.GetTotalRates()
		p99 := result.Reads.Calm.P99Milliseconds
		isHeld := p99 <= l.ReadP99Limit.Seconds()*1000 && result.FailedCount == 0 && achievedRate >= minAchievedFraction*scheduledRate
		l.showEvent("rate scale %.3g: %.0f operations/s, read p99 %.2f ms, held: %t", rateScale, achievedRate, p99, isHeld)
		trials = append(trials, report.SearchTrial{
			RateScale: rateScale, AchievedRate: achievedRate, ReadP99Milliseconds: p99,
			ServerCPUSeconds: result.ServerCPUSeconds, IsGeneratorLimited: result.IsGeneratorLimited, IsHeld: isHeld,
		})
		if isHeld {
			best = result
		} else {
			lowestFailed = result
		}
		if best != nil && lowestFailed != nil && lowestFailed.RateScale <= best.RateScale*searchPrecision {
			break
		}
		switch {
		case lowestFailed == nil:
			rateScale *= 2
		case best == nil:
			rateScale /= 2
		default:
			rateScale = math.Sqrt(best.RateScale * lowestFailed.RateScale)
		}
	}
	switch {
	case best == nil:
		best = lowestFailed
		best.AddNote("No rate held a read p99 of %v. The figures are those of the lowest rate tried.", l.ReadP99Limit)
	case lowestFailed != nil && lowestFailed.IsGeneratorLimited:
		best.AddNote("The generator was the limit at rate scale %.3g, so the cluster may hold more than this.", lowestFailed.RateScale)
	}
	best.Search = trials
	return best, nil
}

// runTrialAfterSearch searches with trials of SearchDuration without faults, and
// then runs w. Its report is that of w, with the trials of the search.
func (l *leader) runTrialAfterSearch(ctx context.Context, w *workload.Workload, rateScale float64) (*report.Report, error) {
	shortened := *w
	shortened.DurationSeconds, shortened.Faults = workload.Seconds(l.SearchDuration.Seconds()), nil
	best, err := l.searchRate(ctx, &shortened, rateScale)
	if err != nil {
		return nil, err
	}
	result, err := l.runTrial(ctx, w, rateScale)
	if err != nil {
		return nil, err
	}
	result.Search = best.Search
	return result, nil
}
