package bench

import (
	"fmt"
	"io"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/fleet"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/oracle"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/report"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

const everyOperation = `
  {"type": "get", "rate": 100, "meters": {"distribution": "zipf", "exponent": 1.1}, "age": {"distribution": "zipf", "exponent": 1.1}, "absent_fraction": 0.1},
  {"name": "projection", "type": "get", "rate": 20, "columns": 3, "meters": {"distribution": "server"}},
  {"type": "get_status", "rate": 30, "meters": {"distribution": "zipf", "exponent": 1.1}},
  {"type": "get_latest", "rate": 30, "meters": {"distribution": "zipf", "exponent": 1.1}, "absent_fraction": 0.1},
  {"type": "multi_get", "rate": 10, "rows": {"min": 2, "max": 20}, "meters": {"distribution": "zipf", "exponent": 1.1}, "absent_fraction": 0.1},
  {"type": "scan", "rate": 5, "rows": {"min": 10, "max": 200}, "row_delay_microseconds": 5000},
  {"name": "reverse_scan", "type": "scan", "rate": 5, "rows": {"min": 10, "max": 200}, "reverse": true, "columns": 2},
  {"type": "append", "rate": 30, "rows": {"min": 1, "max": 3}, "burst": {"period_seconds": 2, "duration_seconds": 1, "factor": 2}},
  {"name": "partial_append", "type": "append", "rate": 5, "columns": 3},
  {"type": "put_status", "rate": 30, "columns": 2, "meters": {"distribution": "zipf", "exponent": 1.1}},
  {"type": "overwrite", "rate": 20, "meters": {"distribution": "range", "key_fraction": 0.1, "traffic_fraction": 0.9, "shift_seconds": 3}},
  {"type": "delete_row", "rate": 10, "meters": {"distribution": "zipf", "exponent": 1.1}},
  {"type": "delete_range", "rate": 2, "rows": {"min": 2, "max": 9}},
  {"type": "scan_meters", "rate": 5, "rows": {"min": 1, "max": 9}, "meter_count": 7},
  {"name": "upload", "type": "append", "rate": 5, "rows": {"min": 1, "max": 3}, "meter_count": 3}`

// scenario is a benchmark of a memoryStore.
type scenario struct {
	Options
	operations, extraFields string
	generatorCount          int
	// prepare adjusts the store before the run.
	prepare func(*memoryStore)
	// adjustWorkload changes the parsed workload.
	adjustWorkload func(*workload.Workload)
}

// runBenchmark executes the benchmark in virtual time.
func (s scenario) runBenchmark(t *testing.T) (result *report.Report, store *memoryStore) {
	w, err := workload.Parse(fmt.Appendf(nil, `{"name": "test", "seed": 1, "cluster": {"servers": 8, "regions": 16},
	  "data": {"meters": 96, "readings_per_meter": 6, "interval_seconds": 900, "columns": 8, "value_bytes": 11},
	  "clients": 6, "warmup_seconds": 1, "duration_seconds": 20, "operations": [%s] %s}`, s.operations, s.extraFields))
	require.NoError(t, err)
	if s.adjustWorkload != nil {
		s.adjustWorkload(w)
	}
	s.Workload, s.RateScale, s.Observer, s.isVirtualTime = w, 1, lineObserver{io.Discard}, true
	// With one thread, the generator delays requests to send them in groups.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(max(2, runtime.GOMAXPROCS(0))))
	synctest.Test(t, func(t *testing.T) {
		store = newMemoryStore(w.Cluster.Servers)
		if s.prepare != nil {
			s.prepare(store)
		}
		generators := fleet.StartInProcess(t.Context(), max(1, s.generatorCount), store)
		defer generators.Close()
		result, err = Run(t.Context(), store, generators, s.Options)
		require.NoError(t, err)
	})
	return result, store
}

func TestCorrectStorePassesWithAnyGeneratorCount(t *testing.T) {
	const backlog = `, "backlog": {"region_fraction": 0.25, "files": 5, "overwrite_fraction": 0.1, "delete_fraction": 0.1}`
	var readCounts []int64
	for _, generatorCount := range []int{1, 3} {
		result, store := scenario{operations: everyOperation, extraFields: backlog, generatorCount: generatorCount}.runBenchmark(t)
		require.Empty(t, result.WrongExamples)
		require.NoError(t, CheckReport(result))
		require.Zero(t, result.FailedCount)
		for name, operation := range result.Operations {
			require.InEpsilon(t, operation.OfferedRate, operation.AchievedRate, 0.4, name)
			require.Positive(t, operation.RowCount, name)
			require.Len(t, result.Timeline[name], 20)
		}
		var storedRowCount int64
		for _, cells := range store.rows {
			storedRowCount += int64(min(1, len(cells)))
		}
		require.Equal(t, storedRowCount, result.FinalScan.RowCount)
		require.Equal(t, 3, store.calls["flush table"])
		require.Equal(t, 4*5, store.calls["flush"])
		require.Equal(t, store.calls["open"], store.calls["close"])
		readCounts = append(readCounts, result.ReadCount)
	}
	require.Equal(t, readCounts[0], readCounts[1], "the traffic does not depend on the generator count")
}

func TestDefectiveStoreFails(t *testing.T) {
	const (
		gets  = `{"type": "get", "rate": 50}`
		scans = `{"type": "scan", "rate": 5, "rows": {"min": 20, "max": 20}}`
	)
	testCases := []struct {
		defect        defect
		operations    string
		expectedError error
	}{
		{corruptsValues, gets, oracle.ErrWrongValue},
		{ignoresOverwrites, gets + `, {"type": "overwrite", "rate": 20}`, oracle.ErrStaleRow},
		{ignoresOverwrites, gets + `, {"type": "delete_row", "rate": 20}`, oracle.ErrStaleRow},
		{losesAppends, `{"type": "get_latest", "rate": 50}, {"type": "append", "rate": 20}`, oracle.ErrMissingRow},
		{losesAppends, `{"type": "multi_get", "rate": 50, "rows": {"min": 4, "max": 4}}, {"type": "append", "rate": 20}`, oracle.ErrMissingRow},
		{duplicatesScanRows, scans, oracle.ErrDuplicateRow},
		{skipsScanRows, scans, oracle.ErrMissingRow},
	}
	for _, testCase := range testCases {
		for _, generatorCount := range []int{1, 2} {
			result, _ := scenario{operations: testCase.operations, generatorCount: generatorCount, prepare: func(s *memoryStore) { s.defect = testCase.defect }}.runBenchmark(t)
			require.ErrorContains(t, CheckReport(result), testCase.expectedError.Error())
			require.Positive(t, result.FinalScan.WrongCount)
			require.Greater(t, result.WrongCount, result.FinalScan.WrongCount, "the defect also shows during the run")
		}
	}
}

func TestFailedReadsAreSlow(t *testing.T) {
	result, _ := scenario{operations: `{"type": "get", "rate": 50}`, prepare: func(s *memoryStore) { s.defect = failsGets }}.runBenchmark(t)
	require.Positive(t, result.ReadCount)
	require.Equal(t, result.ReadCount, result.FailedCount)
	require.Equal(t, result.ReadCount, result.SlowReadCount)
	require.Zero(t, result.Operations["get"].AchievedRate)
	require.InEpsilon(t, 30_000, result.Reads.All.P50Milliseconds, 0.01)
}

func TestOverloadDoesNotSlowArrivals(t *testing.T) {
	result, _ := scenario{operations: `{"type": "get", "rate": 100}`, prepare: func(s *memoryStore) { s.getLatency = 20 * time.Millisecond }}.runBenchmark(t)
	require.InEpsilon(t, 2000, result.ReadCount, 0.1)
	require.InEpsilon(t, 50, result.Operations["get"].AchievedRate, 0.01)
	require.InEpsilon(t, 21_000, result.Reads.All.MaxMilliseconds, 0.2)
}

const readsAndWrites = `{"type": "get", "rate": 400}, {"type": "append", "rate": 400}`

func requireKillMeasured(t *testing.T, result *report.Report) {
	fault := result.Faults[0]
	require.Len(t, fault.Nodes, 1)
	require.InEpsilon(t, 2000, fault.ReadUnavailableMilliseconds, 0.1)
	require.Equal(t, fault.ReadUnavailableMilliseconds, fault.AffectedReadMaxMilliseconds)
	require.InEpsilon(t, 2000, fault.WriteUnavailableMilliseconds, 0.1)
	require.Zero(t, fault.UnaffectedReadP99Milliseconds)
	require.InEpsilon(t, 400/8, fault.AffectedReadRate, 0.25)
	require.EqualValues(t, 100, fault.CatalogRequestCount)
	require.InEpsilon(t, 2*400/8, result.SlowReadCount, 0.3)
	require.Equal(t, result.SlowReadCount, fault.AffectedSlowReadCount)
	require.Zero(t, result.Reads.Calm.MaxMilliseconds)
	require.Zero(t, result.FalseFailoverCount)
}

func TestKillIsMeasured(t *testing.T) {
	result, _ := scenario{operations: readsAndWrites, extraFields: `, "faults": [{"at_seconds": 5.5, "action": "kill"}]`, generatorCount: 2}.runBenchmark(t)
	requireKillMeasured(t, result)
}

func TestExternalKillIsMeasured(t *testing.T) {
	runExternal := func(killAt time.Duration, useFailoverTimes bool) *report.Report {
		result, _ := scenario{
			Options: Options{UseFailoverTimes: useFailoverTimes}, operations: readsAndWrites, extraFields: `, "faults": [{"at_seconds": 5, "action": "kill"}]`,
			prepare: func(s *memoryStore) {
				s.isExternal = true
				time.AfterFunc(trialStartDelay+time.Second+killAt, func() { _ = s.KillNode("server-3") })
			},
		}.runBenchmark(t)
		return result
	}
	requireKillMeasured(t, runExternal(5200*time.Millisecond, false))
	requireKillMeasured(t, runExternal(13200*time.Millisecond, true))
	require.Equal(t, 1, runExternal(13200*time.Millisecond, false).FalseFailoverCount)
}

func TestEveryFaultReachesTheCluster(t *testing.T) {
	result, store := scenario{operations: everyOperation, extraFields: `, "faults": [
	  {"at_seconds": 1, "action": "restart", "target": "busiest", "count": 2, "duration_seconds": 2},
	  {"at_seconds": 2, "action": "wipe", "duration_seconds": 100},
	  {"at_seconds": 3, "action": "pause", "target": "coordinator_leader", "duration_seconds": 1},
	  {"at_seconds": 4, "action": "isolate"},
	  {"at_seconds": 5, "action": "drain"},
	  {"at_seconds": 6, "action": "add_server", "count": 2},
	  {"at_seconds": 7, "action": "reset_clients"},
	  {"at_seconds": 8, "action": "move_regions", "target": "scanned", "count": 5, "duration_seconds": 5},
	  {"at_seconds": 8, "action": "split_regions", "target": "busiest", "count": 4, "duration_seconds": 5},
	  {"at_seconds": 8, "action": "merge_regions", "count": 3}]`}.runBenchmark(t)
	require.NoError(t, CheckReport(result))
	const bulkClientCount = 5 // four load steps and the final scan
	require.Equal(t, map[string]int{
		"kill": 3, "start": 3, "wipe": 1, "pause": 1, "resume": 1, "isolate": 1, "heal": 1, "drain": 1, "add": 2,
		"move": 5, "split": 4, "merge": 3, "flush table": 3, "open": 2*6 + bulkClientCount, "close": 2*6 + bulkClientCount,
	}, store.calls)
	for _, fault := range result.Faults {
		require.Equal(t, fault.Count, fault.CompletedCount, fault.Action)
	}
	require.Equal(t, []string{"coordinator-1"}, result.Faults[2].Nodes)
	require.Zero(t, result.FalseFailoverCount)
}

func TestEchoTouchesNoData(t *testing.T) {
	result, store := scenario{Options: Options{IsEcho: true}, operations: everyOperation}.runBenchmark(t)
	require.Empty(t, store.rows)
	require.Greater(t, store.calls["echo"], int(result.ReadCount))
	require.Positive(t, result.ReadCount)
}

func TestSearchBracketsTheLimit(t *testing.T) {
	result, _ := scenario{
		Options: Options{ReadP99Limit: 50 * time.Millisecond}, operations: `{"type": "get", "rate": 20}`,
		prepare: func(s *memoryStore) { s.getLatency = 10 * time.Millisecond },
	}.runBenchmark(t)
	// An M/D/1 queue reaches five service times at p99 near 60% utilization.
	require.InDelta(t, 60, result.Operations["get"].OfferedRate, 15)
	require.LessOrEqual(t, result.Reads.Calm.P99Milliseconds, 50.0)
	for _, trial := range result.Search {
		require.Equal(t, trial.RateScale <= result.RateScale, trial.IsHeld)
	}
}

func TestSearchDurationRunsWorkloadAfterTheSearch(t *testing.T) {
	result, _ := scenario{
		Options:    Options{ReadP99Limit: 50 * time.Millisecond, SearchDuration: 10 * time.Second},
		operations: `{"type": "get", "rate": 20}`, extraFields: `, "faults": [{"at_seconds": 2, "action": "pause", "duration_seconds": 1}]`,
		prepare: func(s *memoryStore) { s.getLatency = 10 * time.Millisecond },
	}.runBenchmark(t)
	require.Greater(t, len(result.Search), 2)
	require.EqualValues(t, 1, result.RateScale)
	require.EqualValues(t, 20, result.DurationSeconds)
	require.Len(t, result.Faults, 1)
	require.Equal(t, 1, result.Faults[0].CompletedCount)
}

func TestSampledFinalScanCoversEveryRegion(t *testing.T) {
	const regionCount, rowsPerMeter = 16, 7
	for divisor, metersPerRegion := range map[int]int{2: 3, 4: 2, 1000: 1} {
		result, _ := scenario{Options: Options{FinalScanDivisor: divisor}, operations: `{"type": "get", "rate": 1}`}.runBenchmark(t)
		require.NoError(t, CheckReport(result))
		require.EqualValues(t, regionCount*metersPerRegion*rowsPerMeter, result.FinalScan.RowCount)
		require.Contains(t, fmt.Sprint(result.Notes), fmt.Sprintf("sample: the first 1/%d", divisor))
	}
}
