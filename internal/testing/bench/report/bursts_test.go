package report

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/measure"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/monitor"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

func TestBurstsNameTheirProcessAndItsCounters(t *testing.T) {
	slowReads := measure.SlowReads{}
	addReads := func(startMilliseconds int, count int64, servers, generators string) {
		for server := range strings.FieldsSeq(servers) {
			for generator := range strings.FieldsSeq(generators) {
				key := measure.SlowReadKey{Start: time.Duration(startMilliseconds) * time.Millisecond, Server: server, Generator: generator}
				slowReads[key] = measure.SlowReadGroup{Count: count, MaxLatency: 20 * time.Millisecond}
			}
		}
	}
	addReads(100, 50, "s1", "g1 g2")
	addReads(110, 1, "s1 s2", "g1")
	addReads(130, 5, "s1 s2", "g1 g2")
	addReads(1500, 30, "s1 s2", "g2")
	collections := func(count float64) driver.Counters { return driver.Counters{driver.CollectionCount: count} }
	var result Report
	result.addBursts(&Trial{
		Workload: &workload.Workload{DurationSeconds: 2},
		Summary:  measure.Summary{SlowReads: slowReads, Servers: map[string]*measure.ServerSummary{"s1": nil, "s2": nil}},
		History:  monitor.History{{}, {At: time.Second, Increases: map[string]driver.Counters{"s1": collections(4)}}, {At: 2 * time.Second}},
		GeneratorHistory: monitor.History{
			{Increases: map[string]driver.Counters{"g1": nil, "g2": nil}}, {At: time.Second},
			{At: 2 * time.Second, Increases: map[string]driver.Counters{"g2": collections(7)}},
		},
	})
	var output strings.Builder
	result.Bursts.printSummary(&output)
	require.Equal(t, strings.Fields(`calm slow reads: 102 in bursts of one server, 60 of one generator, 20 in others
		at s reads max ms process GCs ms: paused runnable run queue faults flushes
		0.10 102 20 s1 4 0 0 0 0 0
		1.50 60 20 g2 7 0 0 0 0 0
		0.13 20 20 all 2 0 0 0 0 0
		mean server 1 0 0 0 0 0
		mean generator 1.8 0 0 0 0 0`), strings.Fields(output.String()))
}
