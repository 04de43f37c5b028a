package sql

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/testing/postgrestest"
)

func prepareQuery(t testing.TB, session *Session, text string, parameterTypes ...*value.Type) *Statement {
	parsed, err := Parse(text)
	require.NoError(t, err)
	statement, err := session.Prepare(t.Context(), parsed[0], parameterTypes)
	require.NoError(t, err)
	return statement
}

func TestUnsupportedStatementsAreRefused(t *testing.T) {
	session := newMemorySession(SessionOptions{}, generateTables(1))
	for _, text := range readQueries(t, "refused.sql") {
		actual := runQuery(t.Context(), session, text)
		assert.Equal(t, value.FeatureNotSupported, actual.errorCode, "%s: %v", text, actual)
	}
}

// PostgreSQL reads the literal as an interval, and fails.
func TestLiteralBesideATimeIsNotADate(t *testing.T) {
	session := newMemorySession(SessionOptions{}, nil)
	for _, text := range []string{"SELECT time '07:00' + '2027-01-01'", "SELECT '2027-01-01' + time '07:00'"} {
		assert.NotEmpty(t, runQuery(t.Context(), session, text).errorCode, text)
	}
	require.Len(t, runQuery(t.Context(), session, "SELECT time '07:00' + date '2027-01-01'").rows, 1)
}

func TestSettingsAndTransactionsEqualPostgres(t *testing.T) {
	t.Parallel()
	connection, session := postgrestest.Start(t), newMemorySession(SessionOptions{}, nil)
	for text := range strings.SplitSeq(`SET TIME ZONE 'Europe/Berlin'; SET timezone = '+03:30'; SET TIME ZONE -8; SET TIME ZONE 0; SET timezone TO 'gmt-2'; SET TIME ZONE LOCAL;`+
		`BEGIN; SET TIME ZONE 'Asia/Tokyo'; ROLLBACK; START TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY; SET TIME ZONE 'Asia/Tokyo'; SET LOCAL timezone = 'Asia/Dubai';`+
		`SAVEPOINT a; SET TIME ZONE 5; SELECT 1 / 0; SELECT 1; RELEASE a; ROLLBACK TO a; RELEASE a; COMMIT; SET LOCAL timezone = 'UTC'; SAVEPOINT a;`+
		`BEGIN; RESET timezone; ROLLBACK TO b; COMMIT; SET statement_timeout = 120000; SHOW statement_timeout; SET statement_timeout = '90s'; SHOW statement_timeout;`+
		`SET statement_timeout = '2min'; SHOW statement_timeout; SET search_path = "$user", public; SHOW search_path; SET application_name = 'a b'; SHOW application_name; SET datestyle = ISO, MDY; SHOW DATESTYLE; SHOW TRANSACTION ISOLATION LEVEL; RESET ALL; SET TIME ZONE 'Mars/Olympus'`, ";") {
		for _, text := range []string{text, "SHOW TIME ZONE", "SELECT timestamptz '2026-07-01 00:00Z'"} {
			expected, actual := queryPostgres(t, connection, text), runQuery(t.Context(), session, text)
			require.Equal(t, fmt.Sprint(expected.errorCode, expected.columns, expected.rows), fmt.Sprint(actual.errorCode, actual.columns, actual.rows), text)
			require.Equal(t, connection.TxStatus(), session.GetTransactionStatus(), text)
		}
	}
}

func TestStatementsBeyondLimitsFail(t *testing.T) {
	var grantedBytes int64
	session := newMemorySession(SessionOptions{StatementMemoryBytes: 4 << 20, ReserveMemory: func(byteCount int64) { grantedBytes += byteCount }}, generateTables(1))
	doubling, commonTables := "SELECT meter_id AS x FROM meters", "WITH t0 AS (SELECT 1 AS x)"
	for level := range 60 {
		doubling = "SELECT x + x AS x FROM (" + doubling + ") s"
		commonTables += fmt.Sprintf(", t%d AS (SELECT x FROM t%d UNION ALL SELECT x FROM t%[2]d)", level+1, level)
	}
	for _, testCase := range [][2]string{
		{"SELECT 1" + strings.Repeat("-1", 4<<20), value.ProgramLimitExceeded},
		{"SELECT 1" + strings.Repeat("-1", 500_000), value.StatementTooComplex},
		{"SELECT 1" + strings.Repeat("-1", 2000), value.StatementTooComplex},
		{"SELECT " + strings.Repeat("(", 1_000_000), value.StatementTooComplex},
		{"SELECT " + strings.Repeat("NOT ", 200_000) + "true", value.StatementTooComplex},
		{"SELECT " + strings.Repeat("1 BETWEEN 1 AND NOT ", 50_000) + "true", value.StatementTooComplex},
		{"SELECT " + strings.Repeat("CASE WHEN ", 100_000), value.StatementTooComplex},
		{"SELECT 1" + strings.Repeat(" UNION SELECT 1", 60_000), value.StatementTooComplex},
		{"SELECT 1 FROM meters" + strings.Repeat(" CROSS JOIN (SELECT)", 5000), value.StatementTooComplex},
		{"SELECT " + strings.Repeat("nullif(", 100) + "1" + strings.Repeat(", 2)", 100), value.StatementTooComplex},
		{"SELECT 1" + strings.Repeat("+-", 400_000) + "1", value.StatementTooComplex},
		{"SELECT " + strings.Repeat("NOT ", 100) + "true" + strings.Repeat(" IS TRUE", 5000), value.StatementTooComplex},
		{doubling, value.StatementTooComplex},
		{"SELECT 1" + strings.Repeat(",1", 2000), value.ProgramLimitExceeded},
		{"SELECT repeat('abc', 2000000000)", value.ProgramLimitExceeded},
		{"SELECT btrim(repeat('ä', 50000), repeat('ö', 50000) || 'ä')", value.ProgramLimitExceeded},
		{"SELECT $99999999999", value.UndefinedParameter},
		{"SELECT '\xff'", value.CharacterNotInRepertoire},
		{commonTables + " SELECT count(*) FROM t60", value.OutOfMemory},
		{"SELECT * FROM generate_series(1, 1e9::int) g ORDER BY 1 DESC", value.OutOfMemory},
		{"SELECT DISTINCT g FROM generate_series(1, 1e9::int) g", value.OutOfMemory},
		{"SELECT count(DISTINCT g) FROM generate_series(1, 1e9::int) g", value.OutOfMemory},
		{"SELECT string_agg('a', '') FROM generate_series(1, 1e9::int) g", value.OutOfMemory},
		{"SELECT rank() OVER () FROM generate_series(1, 1e9::int) g", value.OutOfMemory},
		{"SELECT 0 IN (SELECT g FROM generate_series(1, 1e9::int) g)", value.OutOfMemory},
		{"SELECT 1 FROM generate_series(1, 1e9::int) a JOIN generate_series(1, 1e9::int) b ON a = b", value.OutOfMemory},
		{"SELECT 1" + strings.Repeat(", repeat(serial, 100000)", 1000) + " FROM meters", value.OutOfMemory},
	} {
		actual := runQuery(t.Context(), session, testCase[0])
		assert.Equal(t, testCase[1], actual.errorCode, "%.60s: %s", testCase[0], actual.errorMessage)
		require.Zero(t, grantedBytes)
	}
	for text, expectedRow := range map[string]string{
		"SELECT count(*) FROM meters WHERE false" + strings.Repeat(" OR meter_id = 42", 20_000):                     "1",
		"SELECT count(*) FROM meters WHERE meter_id IN (1" + strings.Repeat(", 42", 20_000) + ")":                   "2",
		"SELECT length(" + strings.Repeat("'a'\n", 200_000) + ")":                                                   "200000",
		"SELECT round(stddev(g)) FROM generate_series(1, 300000) g":                                                 "86603",
		"SELECT * FROM generate_series(1, 300000) g ORDER BY 1 DESC LIMIT 1":                                        "300000",
		"SELECT count(*) FROM meters m WHERE 1 IN (SELECT generate_series FROM generate_series(m.meter_id, 20000))": "1",
	} {
		require.Equal(t, []string{expectedRow}, runQuery(t.Context(), session, text).rows, "%.60s", text)
	}
}

func TestResultStreamsUntilCanceled(t *testing.T) {
	session := newMemorySession(SessionOptions{}, nil)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := prepareQuery(t, session, "SELECT * FROM generate_series(1, 1e18::bigint)").Execute(ctx, nil, func([]value.Value) error {
		cancel()
		return nil
	})
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorContains(t, err, value.QueryCanceled)
}

func TestParameterTypesAreDeclaredOrInferred(t *testing.T) {
	session := newMemorySession(SessionOptions{}, generateTables(1))
	statement := prepareQuery(t, session, "SELECT $4 FROM readings WHERE meter_id = $1 AND time > $2 AND pulses = ANY ($3) LIMIT $5", value.Int2)
	require.Equal(t, []*value.Type{value.Int2, value.Timestamptz, value.Int8.Array, value.Text, value.Int8}, statement.ParameterTypes)
	_, err := statement.Execute(t.Context(), nil, nil)
	require.ErrorContains(t, err, "got 0 parameters, expected 5")
}

func TestVirtualRelationHidesTable(t *testing.T) {
	session := newMemorySession(SessionOptions{}, generateTables(1))
	session.options.FindRelation = func(schemaName, name string) *VirtualRelation {
		if schemaName == "public" || name != "feeders" {
			return nil
		}
		return &VirtualRelation{[]Column{{"id", value.Int4}}, func(*value.Context) [][]value.Value { return [][]value.Value{{value.NewInteger(7)}} }}
	}
	require.Equal(t, []string{"7"}, runQuery(t.Context(), session, "SELECT feeder_id FROM feeders v JOIN public.feeders f ON feeder_id = id").rows)
}

// FuzzStatement also plans with pushdown, for which the rows of memoryDatabase are wrong but well-typed.
func FuzzStatement(f *testing.F) {
	for _, text := range append(readQueries(f, "queries.sql"), readQueries(f, "refused.sql")...) {
		f.Add(text)
	}
	tables := generateTables(1)
	tables["readings"].writes = tables["readings"].writes[:20]
	f.Fuzz(func(t *testing.T, text string) {
		for index, text := range []string{text, text, "EXPLAIN " + text} {
			session := newMemorySession(SessionOptions{StatementMemoryBytes: 1 << 20}, tables)
			session.disablesPushdown = index == 0
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
			actual := runQuery(ctx, session, text)
			cancel()
			require.NotEqual(t, value.InternalError, actual.errorCode, actual.errorMessage)
		}
	})
}
