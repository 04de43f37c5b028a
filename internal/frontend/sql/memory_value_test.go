package sql

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// Each statement builds over 4 MiB from little input, and has a small result.
func TestComputedValuesAreCharged(t *testing.T) {
	var grantedBytes int64
	session := newMemorySession(SessionOptions{StatementMemoryBytes: 4 << 20, ReserveMemory: func(byteCount int64) {
		if grantedBytes+byteCount > 4<<20 {
			panic(value.Errorf(value.OutOfMemory, "no memory for %d bytes", byteCount))
		}
		grantedBytes += byteCount
	}}, nil)
	const smallNumerics = "array_agg(1e-400 * 1e-400 * 1e-200)"
	const largeArray = "string_to_array(repeat(g::text, 20000), NULL)"
	for _, text := range []string{
		"SELECT " + smallNumerics + "::text IS NULL FROM generate_series(1, 5000)",
		"SELECT " + smallNumerics + "::text[] IS NULL FROM generate_series(1, 5000)",
		"SELECT ('{' || repeat('1,', 200000) || g || '}')::int[] IS NULL FROM generate_series(1, 1) g",
		"SELECT 'x' ~ ('((' || repeat('a?', 100) || '){31}){32}b')",
		"SELECT " + strings.Repeat("("+largeArray+")[length(", 8) + "'a'" + strings.Repeat(")]", 8) + " FROM generate_series(1, 1) g",
		"SELECT " + strings.Repeat("lag(repeat(g::text, 1000000), 0) OVER () IS NULL, ", 8) + "1 FROM generate_series(1, 1) g",
		"SELECT a IS NULL, b IS NULL, c IS NULL FROM (SELECT repeat(g::text, 2000000) AS a, repeat(g::text, 2000000) AS b, repeat(g::text, 2000000) AS c" +
			" FROM generate_series(1, 1) g UNION ALL SELECT '', '', '') s",
		"SELECT FROM " + strings.Repeat("(SELECT * FROM ", 100) + "(SELECT 1" + strings.Repeat(", 1", 1000) + ") s" + strings.Repeat(") s", 100),
	} {
		actual := runQuery(t.Context(), session, text)
		assert.Equal(t, value.OutOfMemory, actual.errorCode, "%.80s: %s", text, actual.errorMessage)
		require.Zero(t, grantedBytes)
	}
}

// The test is not parallel, because it measures the process.
func TestEstimatesCoverPlansAndPatterns(t *testing.T) {
	var grantedBytes int64
	session := newMemorySession(SessionOptions{ReserveMemory: func(byteCount int64) { grantedBytes += byteCount }}, generateTables(1))
	doubling := "SELECT meter_id AS a FROM meters"
	for range 12 {
		doubling = "SELECT a + a AS a FROM (" + doubling + ") s"
	}
	wide := "SELECT *" + strings.Repeat(", *", 200) + " FROM readings"
	for _, text := range []string{wide, "SELECT DISTINCT * FROM (" + wide + " UNION " + wide + ") s", strings.Replace(doubling, "meters", "(SELECT 1 AS meter_id UNION ALL SELECT 2) u", 1) + " WHERE a > 0"} {
		parsed, err := Parse(text)
		require.NoError(t, err)
		statements, initialBytes := make([]*Statement, 20), measureLiveBytes()
		for index := range statements {
			statements[index], err = session.Prepare(t.Context(), parsed[0], nil)
			require.NoError(t, err)
		}
		assert.Less(t, measureLiveBytes()-initialBytes, 20*statements[0].CountPlanBytes()+1<<18, "%.80s", text)
	}
	initialBytes := measureLiveBytes()
	_, err := prepareQuery(t, session, "SELECT count(*) FROM generate_series(1, 20) g WHERE 'x' ~ ('((' || repeat('a?', 20) || '){31}){32}b' || g)").Execute(t.Context(), nil, func([]value.Value) error {
		assert.Less(t, measureLiveBytes()-initialBytes, grantedBytes)
		return nil
	})
	require.NoError(t, err)
}
