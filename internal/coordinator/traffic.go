package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/metrics"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// The status has the traffic of the last two minutes.
	trafficInterval       = 2 * time.Second
	maxTrafficSampleCount = 60
	// minTrafficWindow keeps frequent reports from making rates of few requests.
	minTrafficWindow = time.Second
)

// bucketRates holds requests per second by latency bucket. The last bucket has
// no upper bound.
type bucketRates [metrics.LatencyBucketCount + 1]float64

// trafficWindow is a server's traffic between two of its reports, by operation.
type trafficWindow struct {
	endTime   time.Time
	endCounts map[string]*pb.LatencyHistogram
	rates     map[string]bucketRates
}

// advanceWindow returns the window from the end of w to a report with counts.
func (w trafficWindow) advanceWindow(counts map[string]*pb.LatencyHistogram, now time.Time) trafficWindow {
	elapsed := now.Sub(w.endTime)
	if elapsed < minTrafficWindow {
		return w
	}
	next := trafficWindow{endTime: now, endCounts: counts, rates: map[string]bucketRates{}}
	for operation, previous := range w.endCounts {
		var rates bucketRates
		current := counts[operation].GetBucketCounts()
		for index := range min(len(rates), len(current), len(previous.BucketCounts)) {
			rates[index] = max(0, float64(current[index])-float64(previous.BucketCounts[index])) / elapsed.Seconds()
		}
		next.rates[operation] = rates
	}
	return next
}

// recordTraffic samples the cluster's traffic from the cached reports until the term ends.
func (r *statusReporter) recordTraffic() {
	var history []*pb.TrafficSample
	for clock.Sleep(r.termCtx, trafficInterval) {
		var windows []trafficWindow
		for _, server := range r.tracker.directory.ListServers() {
			if sample := r.sampler.getRecentSample(server.Incarnation); server.Live && sample != nil {
				windows = append(windows, sample.traffic)
			}
		}
		history = append(history[max(0, len(history)+1-maxTrafficSampleCount):], sumTraffic(windows))
		r.traffic.Store(new(slices.Clip(history)))
	}
}

// sumTraffic adds histograms, because the percentiles of servers cannot be combined.
func sumTraffic(windows []trafficWindow) *pb.TrafficSample {
	totals := map[string]bucketRates{}
	for _, window := range windows {
		for operation, rates := range window.rates {
			for index, rate := range totals[operation] {
				rates[index] += rate
			}
			totals[operation] = rates
		}
	}
	sample := &pb.TrafficSample{}
	for _, operation := range slices.Sorted(maps.Keys(totals)) {
		rates := totals[operation]
		sample.Operations = append(sample.Operations, &pb.OperationTraffic{
			Operation: operation, Rate: rates.sumRates(), MedianSeconds: rates.findQuantile(0.5), P99Seconds: rates.findQuantile(0.99),
		})
	}
	return sample
}

func (r *bucketRates) sumRates() (total float64) {
	for _, rate := range r {
		total += rate
	}
	return total
}

// findQuantile interpolates within a bucket. It returns 0 if there is no request.
func (r *bucketRates) findQuantile(quantile float64) float64 {
	rank, lowerBound := quantile*r.sumRates(), 0.0
	if rank == 0 {
		return 0
	}
	for index, upperBound := range metrics.ListLatencyBounds() {
		if rank <= r[index] {
			return lowerBound + (upperBound-lowerBound)*rank/r[index]
		}
		rank, lowerBound = rank-r[index], upperBound
	}
	return lowerBound
}
