package measure

import (
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Histogram counts latencies by the upper bound of their bucket, in
// microseconds. Buckets are under 1% wide. It is the sparse, additive form of
// an HDR histogram.
type Histogram map[int64]int64

// Percentiles summarize a histogram. All are zero if it is empty.
type Percentiles struct {
	P50Milliseconds  float64 `json:"p50_ms"`
	P99Milliseconds  float64 `json:"p99_ms"`
	P999Milliseconds float64 `json:"p999_ms"`
	MaxMilliseconds  float64 `json:"max_ms"`
}

// denseHistogram is the form in which latencies are recorded.
type denseHistogram struct {
	*hdrhistogram.Histogram
}

const maxMicroseconds = math.MaxUint32

func newDenseHistogram() denseHistogram {
	return denseHistogram{hdrhistogram.New(1, maxMicroseconds, 2)}
}

func (d denseHistogram) recordLatency(latency time.Duration, count int64) {
	// The value is clamped to the trackable range, so recording cannot fail.
	_ = d.RecordValues(min(max(0, latency.Microseconds()), maxMicroseconds), count)
}

func (d denseHistogram) exportHistogram() Histogram {
	sparse := Histogram{}
	for _, bar := range d.Distribution() {
		if bar.Count > 0 {
			sparse[bar.To] = bar.Count
		}
	}
	return sparse
}

// Accumulate adds the counts of other.
func (h *Histogram) Accumulate(other Histogram) {
	if *h == nil {
		*h = Histogram{}
	}
	for microseconds, count := range other {
		(*h)[microseconds] += count
	}
}

// GetPercentiles returns the percentiles that the report shows.
func (h Histogram) GetPercentiles() Percentiles {
	if len(h) == 0 {
		return Percentiles{}
	}
	dense := newDenseHistogram()
	for microseconds, count := range h {
		dense.recordLatency(time.Duration(microseconds)*time.Microsecond, count)
	}
	getMilliseconds := func(percentile float64) float64 { return float64(dense.ValueAtPercentile(percentile)) / 1000 }
	return Percentiles{getMilliseconds(50), getMilliseconds(99), getMilliseconds(99.9), float64(dense.Max()) / 1000}
}
