package console

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

const (
	sampleInterval = 2 * time.Second
	maxSampleCount = 60
	// A plot's vertical axis is logarithmic, from 1 µs to 1 s.
	plotWidth, plotHeight = 240, 96
	plotDecadeCount       = 6
)

// latencyHistory keeps the recent percentiles of each operation.
type latencyHistory struct {
	stop context.CancelFunc

	mutex    sync.Mutex
	previous map[string]*dto.Histogram
	samples  map[string][]latencySample
}

// latencySample covers one sampleInterval. Durations are in seconds.
type latencySample struct{ rate, median, p99 float64 }

func startLatencyHistory(source prometheus.Gatherer) *latencyHistory {
	ctx, stop := context.WithCancel(context.Background())
	h := &latencyHistory{stop: stop, previous: map[string]*dto.Histogram{}, samples: map[string][]latencySample{}}
	go func() {
		for ticks := time.Tick(sampleInterval); source != nil; {
			select {
			case <-ticks:
				families, _ := source.Gather() // Gathering plain histograms cannot fail.
				h.addSamples(families)
			case <-ctx.Done():
				return
			}
		}
	}()
	return h
}

func (h *latencyHistory) addSamples(families []*dto.MetricFamily) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, family := range families {
		for _, metric := range family.Metric {
			operation, current := metric.Label[0].GetValue(), metric.Histogram
			previous := h.previous[operation]
			samples := append(h.samples[operation], latencySample{
				rate:   float64(current.GetSampleCount()-previous.GetSampleCount()) / sampleInterval.Seconds(),
				median: findQuantile(previous, current, 0.5),
				p99:    findQuantile(previous, current, 0.99),
			})
			h.previous[operation], h.samples[operation] = current, samples[max(0, len(samples)-maxSampleCount):]
		}
	}
}

// findQuantile interpolates over the observations between two snapshots of a
// histogram. It returns 0 when there are none.
func findQuantile(previous, current *dto.Histogram, quantile float64) float64 {
	rank := quantile * float64(current.GetSampleCount()-previous.GetSampleCount())
	var lowerBound, lowerCount float64
	for index := 0; rank > 0 && index < len(current.Bucket); index++ {
		bucket := current.Bucket[index]
		count := float64(bucket.GetCumulativeCount())
		if previous != nil {
			count -= float64(previous.Bucket[index].GetCumulativeCount())
		}
		if count >= rank {
			return lowerBound + (bucket.GetUpperBound()-lowerBound)*(rank-lowerCount)/(count-lowerCount)
		}
		lowerBound, lowerCount = bucket.GetUpperBound(), count
	}
	return lowerBound
}

// plot is one operation's history as SVG paths, with its latest values.
type plot struct {
	Operation           string
	MedianPath, P99Path string
	Rate                float64
	Median, P99         time.Duration
}

func (h *latencyHistory) buildPlots() []plot {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var plots []plot
	for _, operation := range slices.Sorted(maps.Keys(h.samples)) {
		samples := h.samples[operation]
		latest := samples[len(samples)-1]
		plots = append(plots, plot{
			Operation:  strings.ReplaceAll(operation, "_", " "),
			MedianPath: buildPath(samples, func(sample latencySample) float64 { return sample.median }),
			P99Path:    buildPath(samples, func(sample latencySample) float64 { return sample.p99 }),
			Rate:       latest.rate, Median: roundToMicroseconds(latest.median), P99: roundToMicroseconds(latest.p99),
		})
	}
	return plots
}

// buildPath ends at the right edge, and leaves a gap where there was no request.
func buildPath(samples []latencySample, getSeconds func(latencySample) float64) string {
	var path strings.Builder
	command := "M"
	for index, sample := range samples {
		if sample.rate == 0 {
			command = "M"
			continue
		}
		x := plotWidth - (len(samples)-1-index)*plotWidth/maxSampleCount
		y := min(plotHeight, max(0, -math.Log10(getSeconds(sample))*plotHeight/plotDecadeCount))
		fmt.Fprintf(&path, "%s%d %.1fh0", command, x, y)
		command = "L"
	}
	return path.String()
}

func roundToMicroseconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(time.Microsecond)
}
