package bigtable

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"

	"github.com/kobalt-grid/regiondb/internal/base/metrics"
)

const metricPrefix = metrics.Prefix + "bigtable_"

func (s *Server) registerMetrics() {
	s.callDurations = prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: metricPrefix + "call_duration_seconds", Help: "Duration of Bigtable calls.",
		Buckets: []float64{0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1, 5, 30},
	}, []string{"method", "code"})
	s.getRefusals = sync.OnceValue(func() prometheus.Observer {
		return s.callDurations.WithLabelValues("ReadRows", shedStatus.Code.String())
	})
	s.registry = prometheus.NewRegistry()
	s.registry.MustRegister(s.callDurations,
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + "calls", Help: "Bigtable calls in progress."},
			func() float64 { return float64(s.callCount.Load()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + "pending_writes", Help: "Writes whose reply the caller has not confirmed."},
			func() float64 { return float64(s.pendingWrites.CountRecords()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + "reserved_bytes", Help: "Memory reserved for Bigtable calls."},
			func() float64 { return float64(s.sumReservedBytes()) }))
}

// selectDurations returns the lookup of a method's histogram by code, which remembers that of a success.
func (s *Server) selectDurations(methodName string) func(codes.Code) prometheus.Observer {
	findDurations := func(code codes.Code) prometheus.Observer {
		return s.callDurations.WithLabelValues(methodName, code.String())
	}
	getSuccesses := sync.OnceValue(func() prometheus.Observer { return findDurations(codes.OK) })
	return func(code codes.Code) prometheus.Observer {
		if code == codes.OK {
			return getSuccesses()
		}
		return findDurations(code)
	}
}

func (s *Server) sumReservedBytes() uint64 {
	return s.budget.Requests.GetCounters().ReservedBytes + s.budget.Work.GetCounters().ReservedBytes
}

// GetMetrics returns the metrics of the port.
func (s *Server) GetMetrics() prometheus.Gatherer { return s.registry }
