package sql

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/testing/postgrestest"
)

// A modifier decides whether a recursive query is valid, and which side USING shows.
func TestTypeModifiersEqualPostgres(t *testing.T) {
	t.Parallel()
	connection, session := postgrestest.Start(t), newMemorySession(SessionOptions{}, nil)
	compareQuery := func(format string, arguments ...any) {
		text := "WITH RECURSIVE base AS (SELECT 2::numeric(5, 2) AS x, 2.0 AS plain, 'a'::varchar(3) AS name)" + fmt.Sprintf(format, arguments...)
		expected, actual := queryPostgres(t, connection, text), runQuery(t.Context(), session, text)
		if actual.errorCode != value.FeatureNotSupported || expected.errorCode == "" {
			assert.Equal(t, fmt.Sprint(expected.errorCode, expected.rows), fmt.Sprint(actual.errorCode, actual.rows), text)
		}
	}
	const recursion = ", r (n, depth) AS (SELECT %s, 1 FROM %s UNION ALL SELECT %s, depth + 1 FROM r, base WHERE depth < 2) SELECT * FROM r"
	const join = " SELECT x FROM (SELECT %s AS x FROM base) a JOIN (SELECT %s AS x FROM base) b USING (x)"
	for _, term := range []string{
		"plain", "x", "(x)", "x::numeric", "plain::numeric(5, 2)", "x::numeric(6, 1)", "+x", "x + 0", "abs(x)", "coalesce(x, 0)", "coalesce(x, x)", "greatest(x, x)", "least(x, 3)",
		"coalesce(x, x::numeric(6, 2))", "coalesce(x::numeric(5), x::numeric(5, 0))", "nullif(x, 0)", "nullif(plain, x + 1)", "CASE WHEN x > 0 THEN plain END", "CASE WHEN true THEN x END",
		"CASE WHEN true THEN x ELSE x END", "CASE x WHEN 0 THEN x WHEN 1 THEN plain ELSE x END", "(SELECT x)", "(SELECT plain)", "(ARRAY[x])[1]", "(ARRAY[x, plain])[1]",
		"(ARRAY[x]::numeric[])[1]", "(ARRAY(SELECT x))[1]", "(SELECT a[1] FROM (SELECT ARRAY[x] AS a) s)",
	} {
		for _, other := range []string{"x", "plain"} {
			compareQuery(recursion, term, "base", other)
			compareQuery(recursion, other, "base", term)
		}
		compareQuery(recursion, term, "base", "n")
		for _, other := range []string{"2", "2.000", "2::numeric(7, 3)"} {
			compareQuery(join, term, other)
			compareQuery(join, other, term)
		}
	}
	for _, term := range []string{"name", `name COLLATE "C"`, "name::varchar", "coalesce(name, 'b')", "greatest(name, name)"} {
		compareQuery(recursion, `name COLLATE "C"`, "base", "("+term+`) COLLATE "C"`)
	}
	for _, source := range []string{
		"(SELECT x FROM base GROUP BY 1) s", "(SELECT DISTINCT x FROM base) s", "(SELECT sum(x) AS x FROM base) s", "(SELECT x FROM base UNION SELECT x FROM base) s",
		"(SELECT x FROM base UNION SELECT 2.00) s", "(VALUES (1::numeric(5, 2))) s (x)", "(VALUES (1::numeric(5, 2)), (1.00)) s (x)", "(SELECT x AS y FROM base) b, LATERAL (SELECT y AS x) s",
		"(SELECT) b LEFT JOIN (SELECT 1::numeric(5, 2) AS x) s ON true", "base FULL JOIN base b USING (x)", "base JOIN (SELECT 2.0 AS x) s USING (x)", "base LEFT JOIN (SELECT 2.0 AS x) s USING (x)",
	} {
		compareQuery(recursion, "x", source, "x")
		compareQuery(recursion, "x", source, "n + 1")
		compareQuery(recursion, "x", "base", "(SELECT x FROM "+source+" LIMIT 1)")
	}
	const cast = "(SELECT g::numeric(5, 2) AS x FROM generate_series(1, 2) g) a"
	for _, key := range []string{"x", "a.x"} {
		compareQuery(" SELECT x FROM %s JOIN (SELECT 2::bigint AS x) b USING (x) GROUP BY %s", cast, key)
		compareQuery(" SELECT x::numeric, +x FROM %s GROUP BY %s ORDER BY 1", cast, key)
	}
	compareQuery(" SELECT DISTINCT x::numeric FROM %s GROUP BY x::numeric ORDER BY x::numeric", cast)
}
