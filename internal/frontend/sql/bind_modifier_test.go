package sql

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/testing/postgrestest"
)

// The map tells whether the engine knows a term's modifier. If it knows both, it may refuse only what PostgreSQL refuses.
func TestModifiersOfRecursiveQueriesEqualPostgres(t *testing.T) {
	t.Parallel()
	connection, session := postgrestest.Start(t), newMemorySession(SessionOptions{}, nil)
	terms := map[string]bool{
		"plain": true, "x": true, "(x)": true, "x::numeric": true, "plain::numeric(5, 2)": true, "x::numeric(6, 2)": true, "+x": true, "x + 0": true, "abs(x)": true,
		"coalesce(x, 0)": true, "coalesce(x, x)": true, "greatest(x, x)": true, "coalesce(plain, 0)": true, "CASE WHEN x > 0 THEN plain END": true, "(SELECT plain)": true,
		"coalesce(x, x::numeric(6, 2))": true, "coalesce(x::numeric(5), x::numeric(5, 0))": true, "nullif(x, 0)": false, "CASE WHEN true THEN x ELSE x END": false, "(SELECT x)": false, "(ARRAY[x])[1]": false,
	}
	compareQuery := func(source, first, second string, isKnown bool) {
		text := fmt.Sprintf("WITH RECURSIVE base AS (SELECT 1.5::numeric(5, 2) AS x, 2.5 AS plain), r (n, depth) AS (SELECT %s, 1 FROM %s UNION ALL "+
			"SELECT %s, depth + 1 FROM r, base WHERE depth < 2) SELECT * FROM r", first, source, second)
		expected, actual := queryPostgres(t, connection, text), runQuery(t.Context(), session, text)
		if actual.errorCode != value.FeatureNotSupported || isKnown && expected.errorCode == "" {
			assert.Equal(t, fmt.Sprint(expected.errorCode, expected.rows), fmt.Sprint(actual.errorCode, actual.rows), text)
		}
	}
	for term, isKnown := range terms {
		for _, other := range []string{"x", "plain"} {
			compareQuery("base", term, other, isKnown)
			compareQuery("base", other, term, isKnown)
		}
		compareQuery("base", term, "n", isKnown)
	}
	for _, source := range []string{
		"(SELECT x FROM base GROUP BY 1) s", "(SELECT DISTINCT x FROM base) s", "(SELECT sum(x) AS x FROM base) s", "(SELECT x FROM base UNION SELECT x FROM base) s",
		"(SELECT x FROM base UNION SELECT 1.50) s", "(VALUES (1::numeric(5, 2))) s (x)", "(VALUES (1::numeric(5, 2)), (1.00)) s (x)", "(SELECT x AS y FROM base) b, LATERAL (SELECT y AS x) s",
		"(SELECT) b LEFT JOIN (SELECT 1::numeric(5, 2) AS x) s ON true", "base FULL JOIN base b USING (x)", "base JOIN (SELECT 1.5 AS x) s USING (x)",
		"(SELECT 1 AS x) b JOIN (SELECT 1::numeric(5, 2) AS x) s USING (x)", "(SELECT 1 AS x) b JOIN (SELECT 1.0 AS x) s USING (x)", "base JOIN (SELECT 1.5::numeric(6, 3) AS x) s USING (x)",
	} {
		compareQuery(source, "x", "x", true)
		compareQuery(source, "x", "n + 1", true)
		compareQuery("base", "x", "(SELECT x FROM "+source+" LIMIT 1)", false)
	}
}
