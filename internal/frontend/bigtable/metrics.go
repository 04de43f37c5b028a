package bigtable

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/kobalt-grid/regiondb/internal/base/metrics"
)

const metricPrefix = metrics.Prefix + "bigtable_"

func (s *Server) registerMetrics() {
	s.callDurations = prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: metricPrefix + "call_duration_seconds", Help: "Duration of Bigtable calls.",
		Buckets: []float64{0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1, 5, 30},
	}, []string{"method", "code"})
	s.registry = prometheus.NewRegistry()
	s.registry.MustRegister(s.callDurations,
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + "calls", Help: "Bigtable calls in progress."},
			func() float64 { return float64(s.callCount.Load()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + "pending_writes", Help: "Writes whose reply the caller has not confirmed."},
			func() float64 { return float64(s.pendingWrites.CountRecords()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + "reserved_bytes", Help: "Memory reserved for Bigtable calls."},
			func() float64 { return float64(s.sumReservedBytes()) }))
}

func (s *Server) sumReservedBytes() uint64 {
	return s.budget.Requests.GetCounters().ReservedBytes + s.budget.Work.GetCounters().ReservedBytes
}

// GetMetrics returns the metrics of the port.
func (s *Server) GetMetrics() prometheus.Gatherer { return s.registry }
