package report

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/measure"
)

// printedServerCount bounds the servers in the text of a report.
const printedServerCount = 5

// Distribution describes the latencies of one kind of request.
type Distribution struct {
	Count        int64   `json:"count"`
	SlowFraction float64 `json:"slow_fraction"`
	measure.Percentiles
}

// CalmRequests describes the single-row requests outside the windows of disruptions.
type CalmRequests struct {
	Reads  Distribution `json:"reads"`
	Echoes Distribution `json:"echoes,omitzero"`
	Writes Distribution `json:"writes"`
	// ExcessSlowReadCount is the slow reads beyond the echoes' slow fraction.
	ExcessSlowReadCount int64 `json:"excess_slow_read_count"`
}

// Server describes the requests for the regions that one server owned at the start.
type Server struct {
	Name string `json:"name"`
	CalmRequests
	// Counters holds the increase of each of the server's cumulative counters.
	Counters driver.Counters `json:"counters"`
}

func newDistribution(latencies measure.Histogram) Distribution {
	count, slowCount := latencies.CountSamples()
	return Distribution{count, float64(slowCount) / float64(max(count, 1)), latencies.GetPercentiles()}
}

func newCalmRequests(summary *measure.ServerSummary) CalmRequests {
	reads, echoes := newDistribution(summary.Reads), newDistribution(summary.Echoes)
	excessCount := math.Round((reads.SlowFraction - echoes.SlowFraction) * float64(reads.Count))
	return CalmRequests{reads, echoes, newDistribution(summary.Writes), int64(excessCount)}
}

func (r *Report) addServers(trial *Trial) {
	var total measure.ServerSummary
	for name, summary := range trial.Summary.Servers {
		total.Accumulate(summary)
		counters := trial.History.GetIncreases(0, trial.Workload.DurationSeconds.ToDuration(), name)
		r.Servers = append(r.Servers, Server{name, newCalmRequests(summary), counters})
	}
	r.Calm = newCalmRequests(&total)
	slices.SortFunc(r.Servers, func(left, right Server) int {
		return cmp.Or(cmp.Compare(right.ExcessSlowReadCount, left.ExcessSlowReadCount), cmp.Compare(left.Name, right.Name))
	})
}

func (r *Report) printEchoComparison(output io.Writer) {
	if r.Calm.Echoes.Count == 0 {
		return
	}
	table := newTable(output)
	fmt.Fprintln(table, "calm\tp99 ms: read\techo\tslow: reads\techoes\texcess\tcores\tdisk MiB/s\tcompactions\t")
	for _, s := range append([]Server{{"all servers", r.Calm, r.ServerCounters}}, r.Servers[:min(len(r.Servers), printedServerCount)]...) {
		fmt.Fprintf(table, "%s\t%.2f\t%.2f\t%.2f%%\t%.2f%%\t%d\t%.2f\t%.1f\t%.0f\t\n", s.Name, s.Reads.P99Milliseconds, s.Echoes.P99Milliseconds,
			100*s.Reads.SlowFraction, 100*s.Echoes.SlowFraction, s.ExcessSlowReadCount, s.Counters[driver.CPUSeconds]/r.DurationSeconds,
			s.Counters[driver.DiskReadBytes]/r.DurationSeconds/(1<<20), s.Counters[driver.CompactionCount])
	}
	table.Flush()
	fmt.Fprintln(output)
}
