package measure

import (
	"sort"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// Owner is the server that owns the meters from the previous Owner's EndMeter to its own, exclusively.
type Owner struct {
	Server   string
	EndMeter int
}

// findServer returns the owner of the sample's meter, or "" if there is none.
func findServer(owners []Owner, s sample) string {
	if index := sort.Search(len(owners), func(index int) bool { return owners[index].EndMeter > int(s.meter) }); index < len(owners) {
		return owners[index].Server
	}
	return ""
}

// ServerSummary holds the calm latencies of the single-row requests to one server.
type ServerSummary struct{ Reads, Echoes, Writes Histogram }

// Accumulate adds the latencies of other.
func (s *ServerSummary) Accumulate(other *ServerSummary) {
	s.Reads.Accumulate(other.Reads)
	s.Echoes.Accumulate(other.Echoes)
	s.Writes.Accumulate(other.Writes)
}

func (r *Recorder) summarizeServers(grouping Grouping) map[string]*ServerSummary {
	reads := r.groupByServer(grouping, (*workload.Operation).IsSingleRowRead)
	echoes := r.groupByServer(grouping, func(operation *workload.Operation) bool { return operation.IsEcho })
	writes := r.groupByServer(grouping, (*workload.Operation).IsSingleRowWrite)
	servers := map[string]*ServerSummary{}
	for name := range reads {
		servers[name] = &ServerSummary{reads[name].exportHistogram(), echoes[name].exportHistogram(), writes[name].exportHistogram()}
	}
	return servers
}

// groupByServer returns the calm latencies of the operations that isSelected accepts.
func (r *Recorder) groupByServer(grouping Grouping, isSelected func(*workload.Operation) bool) map[string]denseHistogram {
	owners, histograms := grouping.Owners, map[string]denseHistogram{}
	for _, owner := range owners {
		if _, found := histograms[owner.Server]; !found {
			histograms[owner.Server] = newDenseHistogram()
		}
	}
	for _, log := range r.logs {
		if !isSelected(log.operation) {
			continue
		}
		for sample, latency := range log.iterateSamples(0) {
			if histogram, found := histograms[findServer(owners, sample)]; found && isCalm(grouping.Windows, sample.getScheduledAt()) {
				histogram.recordLatency(latency, 1)
			}
		}
	}
	return histograms
}

// CountSamples returns the number of all latencies, and of those in buckets that end
// above SlowReadThreshold.
func (h Histogram) CountSamples() (totalCount, slowCount int64) {
	for microseconds, count := range h {
		totalCount += count
		if microseconds > SlowReadThreshold.Microseconds() {
			slowCount += count
		}
	}
	return totalCount, slowCount
}
