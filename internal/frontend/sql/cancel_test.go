package sql

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// A countingContext is canceled at the remainingCount-th call of Err.
type countingContext struct {
	context.Context
	cancel         context.CancelFunc
	remainingCount int
}

func (c *countingContext) Err() error {
	if c.remainingCount--; c.remainingCount == 0 {
		c.cancel()
	}
	return c.Context.Err()
}

// Each statement has one step with over 1,000 iterations. It must check its context in them, or it succeeds.
func TestLongStepsCheckForCancellation(t *testing.T) {
	for _, text := range []string{
		"SELECT repeat('a', 3000) ~ '((a?a?a?){31}){32}b'",
		"SELECT repeat('a', 60000) LIKE repeat('%a', 100) || 'b'",
		"SELECT repeat('a', 60000) ILIKE repeat('%a', 100) || 'b'",
		"SELECT ('{' || repeat('1,', 3000) || '1}')::int[] IS NULL",
		"SELECT string_to_array(repeat('1', 3000), NULL)::int[] IS NULL",
		"SELECT string_to_array(repeat('1', 3000), NULL)::text IS NULL",
		"SELECT count(*) FROM generate_series(1, 3000)",
		"SELECT g" + strings.Repeat(", g", 1500) + " FROM generate_series(1, 0) g",
	} {
		ctx, cancel := context.WithCancel(t.Context())
		actual := runQuery(&countingContext{ctx, cancel, 1000}, newMemorySession(SessionOptions{}, nil), text)
		cancel()
		assert.Equal(t, value.QueryCanceled, actual.errorCode, "%.80s: %s", text, actual.errorMessage)
	}
}

// The passes over a plan do not check the context, so each way to repeat a large expression must count toward the limit.
func TestRepeatedLargeExpressionsAreRefused(t *testing.T) {
	large := "SELECT g AS a FROM generate_series(1, 0) g"
	for range 17 {
		large = "SELECT a + a AS a FROM (" + large + ") s"
	}
	session := newMemorySession(SessionOptions{}, nil)
	assert.Empty(t, runQuery(t.Context(), session, "SELECT a, a FROM ("+large+") s ORDER BY 1").errorCode)
	for _, format := range []string{
		"SELECT a" + strings.Repeat(", a", 200) + " FROM (%s) s",
		"SELECT *" + strings.Repeat(", *", 200) + " FROM (%s) s",
		"SELECT a FROM (%s) s ORDER BY 1" + strings.Repeat(", 1", 200),
		"SELECT 1 FROM (%s) s GROUP BY a" + strings.Repeat(", a", 200),
		"SELECT FROM (" + strings.Replace(large, "generate_series(1, 0) g", "(SELECT 1 AS g"+strings.Repeat(" UNION ALL SELECT 1", 200)+") u", 1) + ") s WHERE a > 0%.0s",
	} {
		actual := runQuery(t.Context(), session, fmt.Sprintf(format, large))
		assert.Equal(t, value.StatementTooComplex, actual.errorCode, "%.40s: %s", format, actual.errorMessage)
	}
}
