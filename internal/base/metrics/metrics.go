// Package metrics exports the plain counters of a node's components in the
// Prometheus format, so that the components need not import Prometheus.
package metrics

import (
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	dto "github.com/prometheus/client_model/go"

	"github.com/kobalt-grid/regiondb/internal/base/processors"
)

// Prefix starts the name of every regiondb metric.
const Prefix = "regiondb_"

// TableLabel is the name of the label that holds a table's name.
const TableLabel = "table"

// ConsumerLabel is the name of the label that holds the name of a consumer of a table's changes.
const ConsumerLabel = "consumer"

// Label distinguishes the series of one metric.
type Label struct{ Name, Value string }

// Emit reports one value. A name that ends in _total is a counter, and any
// other is a gauge.
type Emit func(name string, value uint64, help string, labels ...Label)

// NewRegistry returns a registry with the process's and the Go runtime's
// metrics, which also calls sample at each scrape.
func NewRegistry(sample func(Emit)) *prometheus.Registry {
	registry := NewPlainRegistry(sample)
	registry.MustRegister(sampler(sampleDelays), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

func sampleDelays(emit Emit) {
	delays := processors.GetDelays()
	emit("garbage_collections_total", delays.CollectionCount, "Completed garbage collections.")
	emit("page_faults_total", delays.PageFaultCount, "Page faults of the process.")
	emit("pause_microseconds_total", uint64(delays.PauseTime.Microseconds()), "Time for which the Go runtime stopped all goroutines.")
	emit("scheduling_delay_microseconds_total", uint64(delays.SchedulingDelay.Microseconds()), "Waits of runnable goroutines for a processor.")
	emit("run_delay_microseconds_total", uint64(delays.RunDelay.Microseconds()), "Waits of runnable threads for a CPU.")
}

// NewPlainRegistry returns a registry that only calls sample at each scrape.
func NewPlainRegistry(sample func(Emit)) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(sampler(sample))
	return registry
}

// GatherEtcdMetrics returns what the embedded etcd adds to the default registry.
func GatherEtcdMetrics() ([]*dto.MetricFamily, error) {
	families, err := prometheus.DefaultGatherer.Gather()
	return slices.DeleteFunc(families, func(family *dto.MetricFamily) bool { return !strings.HasPrefix(family.GetName(), "etcd_") }), err
}

type sampler func(Emit)

// Describe sends nothing, which makes the collector unchecked.
func (sampler) Describe(chan<- *prometheus.Desc) {}

func (s sampler) Collect(samples chan<- prometheus.Metric) {
	s(func(name string, value uint64, help string, labels ...Label) {
		labelValues := prometheus.Labels{}
		for _, label := range labels {
			labelValues[label.Name] = label.Value
		}
		valueType := prometheus.GaugeValue
		if strings.HasSuffix(name, "_total") {
			valueType = prometheus.CounterValue
		}
		samples <- prometheus.MustNewConstMetric(prometheus.NewDesc(Prefix+name, help, nil, labelValues), valueType, float64(value))
	})
}
