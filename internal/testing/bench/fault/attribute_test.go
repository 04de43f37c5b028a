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
