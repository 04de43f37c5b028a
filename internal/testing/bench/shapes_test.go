package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/oracle"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

const day = 24 * time.Hour

// setDailyHistory gives each meter readingCount readings, one a day.
func setDailyHistory(w *workload.Workload, readingCount int) {
	w.Data.Meters, w.Data.ReadingsPerMeter, w.Data.IntervalSeconds = 32, readingCount, int(day.Seconds())
}

func TestLongHistoryIsFlushedOncePerWindow(t *testing.T) {
	result, store := scenario{
		operations: everyOperation, generatorCount: 2, adjustWorkload: func(w *workload.Workload) { setDailyHistory(w, 101) },
	}.runBenchmark(t)
	require.NoError(t, CheckReport(result))
	var newestAges []time.Duration
	for _, timestamp := range store.flushedTimestamps {
		newestAges = append(newestAges, store.createdAt.Sub(time.UnixMicro(timestamp)))
	}
	// Three closed windows precede the three size tiers of the newest.
	require.Equal(t, []time.Duration{91 * day, 61 * day, 31 * day, 9 * day, 3 * day, day}, newestAges)
}

func TestShortHistoryHasNoTimestamps(t *testing.T) {
	_, store := scenario{operations: `{"type": "get", "rate": 1}`, adjustWorkload: func(w *workload.Workload) { setDailyHistory(w, 61) }}.runBenchmark(t)
	require.Equal(t, []int64{0, 0, 0}, store.flushedTimestamps)
}

func setDecimalValues(w *workload.Workload) {
	w.Data.ValueFormat, w.Data.ValueBytes = workload.Decimal, 0
}

// setTTL gives each meter 12 daily readings, of which 3 have expired and one expires after delay.
func setTTL(delay time.Duration) func(*workload.Workload) {
	return func(w *workload.Workload) {
		setDailyHistory(w, 12)
		w.Data.TTLSeconds = int((8*day + delay).Seconds())
	}
}

func TestCorrectStorePassesWithDecimalValuesAndTTL(t *testing.T) {
	const operations = everyOperation + `, {"name": "partial_overwrite", "type": "overwrite", "rate": 10, "columns": 3}`
	for _, generatorCount := range []int{1, 3} {
		result, store := scenario{
			operations: operations, extraFields: `, "aging": {"writes_per_server": 20}`, generatorCount: generatorCount,
			adjustWorkload: func(w *workload.Workload) {
				setDecimalValues(w)
				setTTL(5 * time.Second)(w)
			},
		}.runBenchmark(t)
		require.NoError(t, CheckReport(result))
		require.Equal(t, 8*day+5*time.Second, store.ttl)
		require.Regexp(t, `^\d+\.\d{3}$`, string(store.rows["0000000000#status"]["c0"]))
	}
}

func TestRequestsCoverAllTheirMeters(t *testing.T) {
	result, store := scenario{generatorCount: 2, operations: `{"type": "append", "rate": 2, "rows": {"min": 4, "max": 4}, "meter_count": 10}`}.runBenchmark(t)
	require.NoError(t, CheckReport(result))
	upload := result.Operations["append"]
	require.InDelta(t, upload.AchievedRate*20*4*10, upload.RowCount, 0.01)
	require.GreaterOrEqual(t, len(store.rows), 96*7+int(upload.RowCount))

	result, _ = scenario{operations: `{"type": "scan_meters", "rate": 2, "rows": {"min": 4, "max": 4}, "meter_count": 96}`}.runBenchmark(t)
	scans := result.Operations["scan_meters"]
	require.Positive(t, scans.RowCount)
	require.InDelta(t, scans.AchievedRate*20*4*96, scans.RowCount, 0.01)
}

func TestDefectsOfUploadsDecimalValuesAndExpiryAreFound(t *testing.T) {
	const (
		gets       = `{"type": "get", "rate": 50}`
		overwrites = `, {"type": "overwrite", "rate": 20}`
		meterScans = `{"type": "scan_meters", "rate": 5, "rows": {"min": 5, "max": 5}, "meter_count": 8}`
		uploads    = `, {"type": "append", "rate": 5, "meter_count": 4}`
	)
	testCases := []struct {
		defect         defect
		operations     string
		adjustWorkload func(*workload.Workload)
		expectedError  error
	}{
		{losesLastRowOfBatch, gets + uploads, nil, oracle.ErrMissingRow},
		{skipsScanRows, meterScans, nil, oracle.ErrMissingRow},
		{endsScansEarly, meterScans, nil, oracle.ErrMissingRow},
		{duplicatesScanRows, meterScans, nil, oracle.ErrDuplicateRow},
		{corruptsValues, meterScans, setDecimalValues, oracle.ErrWrongValue},
		{dropsTrailingZeros, gets, setDecimalValues, oracle.ErrWrongValue},
		{ignoresOverwrites, gets + overwrites, setDecimalValues, oracle.ErrStaleRow},
		{ignoresTTL, gets, setTTL(0), oracle.ErrExpiredRow},
		{ignoresTTL, meterScans, setTTL(0), oracle.ErrExpiredRow},
		{expiresEarly, gets, setTTL(time.Minute), oracle.ErrMissingRow},
		{expiresEarly, meterScans, setTTL(time.Minute), oracle.ErrMissingRow},
	}
	for index, testCase := range testCases {
		for _, generatorCount := range []int{1, 2} {
			result, _ := scenario{
				operations: testCase.operations, generatorCount: generatorCount, adjustWorkload: testCase.adjustWorkload,
				prepare: func(s *memoryStore) { s.defect = testCase.defect },
			}.runBenchmark(t)
			require.ErrorContains(t, CheckReport(result), testCase.expectedError.Error(), "case %d", index)
			require.Greater(t, result.WrongCount, result.FinalScan.WrongCount, "case %d shows during the run", index)
		}
	}
}
