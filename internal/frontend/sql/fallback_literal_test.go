package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

func TestFallbackPlanKeepsValuesOfTimeLiterals(t *testing.T) {
	const preparedMicroseconds = 1_700_000_000e6
	session := newMemorySession(SessionOptions{}, generateTables(1))
	session.disablesPushdown, session.transactionStart = false, preparedMicroseconds
	parsed, err := Parse(`SELECT extract(epoch FROM timestamptz '2026-01-01 00:00') || ' ' || extract(epoch FROM timestamptz 'today') || ' ' || (timestamptz '2026-01-01 00:00Z')::text || ' ' || count(*)
		FROM readings WHERE quality > repeat('z', 2000000)`)
	require.NoError(t, err)
	statement, err := session.Prepare(t.Context(), parsed[0], nil)
	require.NoError(t, err)
	require.Empty(t, runQuery(t.Context(), session, "SET TIME ZONE 'Asia/Tokyo'").errorCode)

	_, err = statement.executePlan(t.Context(), statement.query, nil, false, func([]value.Value) {})
	require.ErrorIs(t, err, errLongConstants, "the statement needs a fallback plan")
	var texts []string
	_, err = statement.Execute(t.Context(), nil, func(row []value.Value) error {
		texts = append(texts, row[0].GetText())
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, []string{"1767225600.000000 1699920000.000000 2026-01-01 09:00:00+09 0"}, texts)
}
