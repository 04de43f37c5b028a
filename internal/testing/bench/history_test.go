package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
