package metrics

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/cpu"

	"github.com/kobalt-grid/regiondb/internal/base/processors"
)

// LatencyBucketCount is the number of bounded buckets in a request latency histogram.
const LatencyBucketCount = 24

// ListLatencyBounds returns the upper bounds of those buckets, in seconds.
func ListLatencyBounds() []float64 { return prometheus.ExponentialBuckets(1e-6, 2, LatencyBucketCount) }

// LatencyHistogram is a prometheus.Collector that many cores can change without sharing a cache line.
type LatencyHistogram struct {
	description *prometheus.Desc
	stripes     [processors.StripeCount]struct {
		_                 cpu.CacheLinePad
		totalMicroseconds atomic.Uint64
		bucketCounts      [LatencyBucketCount + 1]atomic.Uint64
	}
}

// NewLatencyHistogram returns an empty series of the metric Prefix+name.
func NewLatencyHistogram(name, help string, label Label) *LatencyHistogram {
	return &LatencyHistogram{description: prometheus.NewDesc(Prefix+name, help, nil, prometheus.Labels{label.Name: label.Value})}
}

// ObserveLatency counts one request.
func (h *LatencyHistogram) ObserveLatency(latency time.Duration) {
	stripe := &h.stripes[processors.GetStripeIndex()]
	stripe.totalMicroseconds.Add(uint64(max(latency+time.Microsecond/2, 0) / time.Microsecond))
	stripe.bucketCounts[min(bits.Len64(uint64(max(latency-1, 0)/time.Microsecond)), LatencyBucketCount)].Add(1)
}

// ListBucketCounts returns the count of each bounded bucket, and then that above the last bound.
func (h *LatencyHistogram) ListBucketCounts() []uint64 {
	counts := make([]uint64, LatencyBucketCount+1)
	for stripeIndex := range h.stripes {
		for index := range counts {
			counts[index] += h.stripes[stripeIndex].bucketCounts[index].Load()
		}
	}
	return counts
}

// Describe implements prometheus.Collector.
func (h *LatencyHistogram) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- h.description
}

// Collect implements prometheus.Collector.
func (h *LatencyHistogram) Collect(samples chan<- prometheus.Metric) {
	counts, cumulativeCounts := h.ListBucketCounts(), map[float64]uint64{}
	var boundedCount, totalMicroseconds uint64
	for index, bound := range ListLatencyBounds() {
		boundedCount += counts[index]
		cumulativeCounts[bound] = boundedCount
	}
	for index := range h.stripes {
		totalMicroseconds += h.stripes[index].totalMicroseconds.Load()
	}
	samples <- prometheus.MustNewConstHistogram(h.description, boundedCount+counts[LatencyBucketCount], float64(totalMicroseconds)/1e6, cumulativeCounts)
}
