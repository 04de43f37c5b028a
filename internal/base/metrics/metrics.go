// Package metrics exports the plain counters of a node's components in the
// Prometheus format, so that the components need not import Prometheus.
package metrics

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
)

// Prefix starts the name of every regiondb metric.
const Prefix = "regiondb_"

// Emit reports one value. A name that ends in _total is a counter, and any
// other is a gauge.
type Emit func(name string, value uint64, help string)

// NewRegistry returns a registry with the process's and the Go runtime's
// metrics, which also calls sample at each scrape.
func NewRegistry(sample func(Emit)) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(sampler(sample),
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

type sampler func(Emit)

// Describe sends nothing, which makes the collector unchecked.
func (sampler) Describe(chan<- *prometheus.Desc) {}

func (s sampler) Collect(samples chan<- prometheus.Metric) {
	s(func(name string, value uint64, help string) {
		valueType := prometheus.GaugeValue
		if strings.HasSuffix(name, "_total") {
			valueType = prometheus.CounterValue
		}
		samples <- prometheus.MustNewConstMetric(prometheus.NewDesc(Prefix+name, help, nil, nil), valueType, float64(value))
	})
}
