package sql

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

func measureLiveBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// Each statement holds all its rows when it emits the first. The test is not parallel, because it measures the process.
func TestBudgetCoversTheLiveHeap(t *testing.T) {
	const slackBytes = 1 << 20
	var texts []string
	for _, groupCount := range []string{"20000", "25000", "31000", "38000"} { // A slice that doubles is almost half empty at one of them.
		texts = append(texts, "SELECT g, count(*), sum(g), min(g), max(g) FROM generate_series(1, "+groupCount+") g GROUP BY 1")
	}
	for _, substring := range []string{
		"left(t, 5)", "substr(t, 2, 3)", "rtrim(t, ' ')", "split_part(t, ' ', 1)", "t::varchar(5)", "t::name", "rpad('', 5, t)", "(string_to_array(t, ' ' || repeat(' ', 999)))[1]", "(('{a,' || t || '}')::text[])[1]",
	} {
		texts = append(texts, "SELECT "+substring+" FROM (SELECT g || repeat(' ', 10000) AS t FROM generate_series(1, 300) g) s ORDER BY 1")
	}
	for _, text := range texts {
		var grantedBytes int64
		session := newMemorySession(SessionOptions{ReserveMemory: func(byteCount int64) { grantedBytes += byteCount }}, nil)
		statement, initialBytes := prepareQuery(t, session, text), measureLiveBytes()
		_, err := statement.Execute(t.Context(), nil, func([]value.Value) error {
			assert.Less(t, measureLiveBytes()-initialBytes, grantedBytes+slackBytes, text)
			return ErrStopped
		})
		require.ErrorIs(t, err, ErrStopped, text)
	}
}
