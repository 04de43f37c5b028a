package metrics

import (
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"
)

func TestLatencyHistogramMatchesThatOfPrometheus(t *testing.T) {
	actual := NewLatencyHistogram("latency_seconds", "Latency.", Label{"operation", "get"})
	expected := prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: Prefix + "latency_seconds", Help: "Latency.", ConstLabels: prometheus.Labels{"operation": "get"}, Buckets: ListLatencyBounds(),
	})
	var observers sync.WaitGroup
	for exponent := range LatencyBucketCount + 2 {
		observers.Go(func() {
			bound := time.Microsecond << exponent
			for _, latency := range []time.Duration{0, bound - 1, bound + 1, bound + 1, bound * 3 / 2} {
				actual.ObserveLatency(latency)
				expected.Observe(latency.Seconds())
			}
		})
	}
	observers.Wait()
	gatherMetric := func(collector prometheus.Collector) *dto.Metric {
		registry := prometheus.NewPedanticRegistry()
		registry.MustRegister(collector)
		families, err := registry.Gather()
		require.NoError(t, err)
		require.Equal(t, Prefix+"latency_seconds", families[0].GetName())
		return families[0].Metric[0]
	}
	actualMetric, expectedMetric := gatherMetric(actual), gatherMetric(expected)
	require.InDelta(t, expectedMetric.Histogram.GetSampleSum(), actualMetric.Histogram.GetSampleSum(), 1e-6)
	expectedMetric.Histogram.SampleSum, expectedMetric.Histogram.CreatedTimestamp = actualMetric.Histogram.SampleSum, nil
	require.Equal(t, expectedMetric.String(), actualMetric.String())
}
