package fault

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/monitor"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

func TestUnplannedEvictionMatchesNoKill(t *testing.T) {
	records := []Record{
		{Fault: workload.Fault{AtSeconds: 25, Action: workload.Kill, Count: 1}},
		{Fault: workload.Fault{AtSeconds: 50, Action: workload.Throttle, Count: 1}},
	}
	failovers := []monitor.Failover{
		{Server: "unplanned", At: 9 * time.Second, IsEviction: true},
		{Server: "killed", At: 26 * time.Second},
		{Server: "throttled", At: 55 * time.Second, IsEviction: true},
	}
	MatchExternalFailures(records, failovers, true, nil)
	require.Equal(t, []string{"killed"}, records[0].Nodes)
	require.Equal(t, []string{"throttled"}, records[1].Nodes)
	require.Equal(t, 1, CountFalseFailovers(records, failovers))
}

func TestExternalRollingRestartCountsEachServerOfItsWindowOnce(t *testing.T) {
	records := []Record{{Fault: workload.Fault{AtSeconds: 20, Action: workload.RollingRestart, DurationSeconds: 60}}}
	MatchExternalFailures(records, []monitor.Failover{
		{Server: "earlier", At: 9 * time.Second},
		{Server: "first", At: 25 * time.Second},
		{Server: "second", At: 40 * time.Second},
		{Server: "first", At: 50 * time.Second},
		{Server: "later", At: 81 * time.Second},
	}, false, nil)
	require.Equal(t, []string{"first", "second"}, records[0].Nodes)
	require.Equal(t, 2, records[0].CompletedCount)
	require.Equal(t, 20*time.Second, records[0].Elapsed)
}
