package sql

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/testing/postgrestest"
)

// syntaxSamples has each spelling that the matcher knows. The order of every result is defined.
var syntaxSamples = []string{
	`SELECT ALL feeder_id AS a, name b, f.name "C", f.* FROM ONLY public.feeders AS f ORDER BY 1 ASC NULLS LAST, 2 DESC NULLS FIRST OFFSET 1 ROW FETCH NEXT 2 ROWS ONLY`,
	`SELECT DISTINCT ON (name) name FROM feeders * f (id, name) ORDER BY name FETCH FIRST ROW ONLY FOR READ ONLY`,
	`(SELECT feeder_id FROM feeders ORDER BY 1 DESC LIMIT 3 OFFSET 1)`, `(SELECT feeder_id FROM feeders) ORDER BY 1 DESC FOR READ ONLY LIMIT ALL`,
	`WITH RECURSIVE a (n) AS MATERIALIZED (VALUES (1), (3)), b AS NOT MATERIALIZED (TABLE a) (SELECT * FROM b ORDER BY 1 DESC LIMIT 1)`,
	`(SELECT 1 UNION ALL SELECT 2 ORDER BY 1 LIMIT 1) UNION DISTINCT (SELECT 3 INTERSECT SELECT 3) EXCEPT SELECT 4 ORDER BY 1 OFFSET 0 LIMIT 5`,
	`SELECT count(*), count(DISTINCT name), sum(ALL f.feeder_id) FILTER (WHERE true) FROM (feeders f LEFT OUTER JOIN meters m USING (feeder_id)) CROSS JOIN LATERAL generate_series(1, 2) AS g (i)`,
	`SELECT count(*) FROM (feeders a INNER JOIN feeders b ON a.name = b.name) j RIGHT JOIN (SELECT 1) s ON true FULL OUTER JOIN (VALUES (2)) v ON false, LATERAL (SELECT 3) l`,
	`SELECT name, percentile_disc(0.5) WITHIN GROUP (ORDER BY feeder_id DESC), string_agg(name, '-' ORDER BY feeder_id) FROM feeders GROUP BY DISTINCT name HAVING count(*) > 0 ORDER BY 1`,
	`SELECT sum(feeder_id) OVER w, rank() OVER (v ORDER BY feeder_id), count(*) OVER (v) FROM feeders WINDOW v AS (PARTITION BY name), w AS (ORDER BY feeder_id ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING) ORDER BY feeder_id`,
	`SELECT count(*) OVER (ORDER BY feeder_id RANGE UNBOUNDED PRECEDING EXCLUDE NO OTHERS), count(*) OVER (ORDER BY feeder_id RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM feeders ORDER BY 1`,
	`SELECT - 2 * 3 + 4 % 3 - + 007 / 2, 2::float ^ 3, 1.50 + .5 + 1e2, 2 OPERATOR(pg_catalog.+) 3, 2 OPERATOR(*) 3, 1 != 2, 1 <= 2, 'a' || 'b' ~ 'b', 3000000000`,
	`SELECT 1 BETWEEN - 1 AND 2, 1 NOT BETWEEN ASYMMETRIC - - 2.5 AND 3, 2 BETWEEN SYMMETRIC 3 AND 1, 2 NOT BETWEEN SYMMETRIC - 0 AND 1, 1 IN (1, 2), 1 NOT IN (2), (1, 2) < ROW(1, 3)`,
	`SELECT NOT true OR false AND NULL IS NULL, 1 ISNULL, 1 NOTNULL, 1 IS NOT NULL, true IS NOT TRUE, true IS FALSE, NULL IS UNKNOWN, 1 IS DISTINCT FROM 2, 1 IS NOT DISTINCT FROM 2`,
	`SELECT 'a' LIKE 'A', 'a' NOT ILIKE 'A', 'a%' LIKE 'a!%' ESCAPE '!', 'a' NOT LIKE ALL (ARRAY['b']), 1 = SOME (ARRAY[1, 2]), 'b' COLLATE "C" > 'a' COLLATE pg_catalog."C"`,
	`SELECT 1 IN (SELECT 1), 1 NOT IN (SELECT 2), NOT 1 IN (SELECT 2), (NOT true) NOT IN (SELECT true), 1 < ALL (SELECT 2), 1 = ANY (VALUES (1)), NOT EXISTS (SELECT), (ARRAY(SELECT 5))[1], (SELECT 6)`,
	`SELECT (SELECT count(*) FROM feeders) * 2, (SELECT 1 OFFSET 0) rows, (SELECT 2 OFFSET (0) ROWS), (SELECT max(name) FROM feeders f) || 'x', (SELECT 1 FROM feeders LIMIT 1) - 1`,
	`SELECT CASE 1 WHEN 2 THEN 3 ELSE 4 END, CASE WHEN false THEN 1 END, coalesce(NULL, 1), nullif(1, 2), greatest(1, 2), least(3, 4), current_date = current_timestamp::date`,
	`SELECT CAST(CAST(1.5 AS int) AS dec(4, 1))::character varying(2), integer '1', numeric(3, 1) '1.25', 1::smallint::bigint::real::double precision, boolean 't', pg_catalog.int4 '2', '3'::"int8"`,
	`SELECT '{1}'::int[], '{2}'::int ARRAY, '{3}'::int ARRAY[1], '{4}'::int[2], ARRAY[]::text[], interval '2' HOUR, '3'::interval DAY, interval '1 day', time without time zone '01:00'`,
	`SELECT timestamp with time zone '2026-01-01' AT TIME ZONE 'Asia/Tokyo', pg_catalog.timezone('Asia/Dubai', timestamp without time zone '2026-01-01') AT TIME ZONE 'UTC', extract(YEAR FROM date '2026-02-03'), extract('dow' FROM date '2026-02-03')`,
	`SELECT substring('abcdef' FROM 2 FOR 3), substring('abcdef' FOR 2), substring('abcdef' FROM 4), substring('abcdef', 1, 2), position('c' IN 'abc')`,
	`SELECT trim(' a '), trim(BOTH 'x' FROM 'xax'), trim(LEADING FROM ' a '), trim(TRAILING 'xax', 'x'), trim(trim('y' FROM 'yxy') FROM 'xax'), pg_catalog.btrim('xax', 'x')`,
}

func TestSupportedSyntaxIsAccepted(t *testing.T) {
	session := newMemorySession(SessionOptions{}, generateTables(1))
	for _, text := range syntaxSamples {
		assert.Empty(t, runQuery(t.Context(), session, text).errorMessage, text)
	}
	texts := strings.Split(`;; SELECT 1;; SELECT $2|EXPLAIN SELECT|SET SESSION a.b TO c, 'd', -1, 2.5, on|SET LOCAL a = DEFAULT|SET TIME ZONE -3|SET LOCAL TIME ZONE LOCAL|SET TIME ZONE DEFAULT|`+
		`SET NAMES 'UTF8'|SET SCHEMA 'public'|SET a TO stdout|SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY|SET TRANSACTION ISOLATION LEVEL READ COMMITTED, NOT DEFERRABLE|`+
		`RESET ALL|RESET TIME ZONE|RESET a|SHOW ALL|SHOW TRANSACTION ISOLATION LEVEL|SHOW "TimeZone"|BEGIN WORK READ WRITE DEFERRABLE|START TRANSACTION|END TRANSACTION AND NO CHAIN|ABORT|`+
		`SAVEPOINT work|RELEASE SAVEPOINT a|RELEASE a|ROLLBACK WORK TO SAVEPOINT a|ROLLBACK TO a|DECLARE c NO SCROLL ASENSITIVE CURSOR WITHOUT HOLD FOR (SELECT 1)|`+
		`FETCH c|FETCH NEXT FROM c|FETCH 1 c|FETCH FORWARD ALL IN c|FETCH FORWARD 20 c|CLOSE ALL|CLOSE c|DEALLOCATE PREPARE ALL|DEALLOCATE a|DISCARD TEMPORARY|UNLISTEN *|UNLISTEN a|`+
		`COPY public.t TO STDOUT DELIMITER AS ';' CSV HEADER|COPY (TABLE t) TO STDOUT WITH (FORMAT 'csv', HEADER, DELIMITER ';')|COPY t (a, "B") TO STDOUT NULL AS 'x'|COPY t TO STDOUT (HEADER false)`, "|")
	generator := newQueryGenerator(*firstSeed)
	for range 1000 {
		texts = append(texts, generator.generateQuery())
	}
	for _, text := range texts {
		if _, err := Parse(text); err != nil {
			assert.NotContains(t, err.Error(), value.FeatureNotSupported, text)
		}
	}
}

func TestLostTokensAreRefusedInEveryStatement(t *testing.T) {
	for _, query := range []string{
		"(SELECT a FROM t ORDER BY a) LIMIT 1", "(SELECT a FROM t LIMIT 3) OFFSET 1", "(SELECT a FROM t OFFSET 3) LIMIT 1", "(SELECT a FROM t ORDER BY a) FOR READ ONLY",
		"SELECT * FROM d.public.t", "SELECT * FROM t[1]", "SELECT substring(a FOR 1 FROM 3)", "SELECT numeric(3 ORDER BY 1) '1'", "SELECT int4(3 ORDER BY 1) '1'",
	} {
		for _, format := range []string{"%s", "EXPLAIN %s", "DECLARE c CURSOR FOR %s", "COPY (%s) TO STDOUT", "WITH w AS (%s) TABLE w", "SELECT 1 UNION (%s)", "SELECT 1; SELECT EXISTS (%s); SELECT 2"} {
			_, err := Parse(fmt.Sprintf(format, query))
			assert.Error(t, err, format, query)
		}
	}
	_, err := Parse("SELECT /* comment */ a FROM WHERE b")
	require.ErrorContains(t, err, `syntax error at the end of "select a from where"`)
}

// checkAcceptedQuery requires PostgreSQL's result, in any order, if the engine accepts text.
func checkAcceptedQuery(t *testing.T, connection *pgconn.PgConn, session *Session, text string) (isAccepted bool) {
	actual := runQuery(t.Context(), session, text)
	if require.NotEqual(t, value.InternalError, actual.errorCode, "%q: %s", text, actual.errorMessage); actual.errorCode != "" {
		return false
	}
	expected := queryPostgres(t, connection, text)
	slices.Sort(actual.rows)
	slices.Sort(expected.rows)
	// An error in a value depends on the plan.
	if !strings.HasPrefix(expected.errorCode, "22") || expected.errorCode == value.CharacterNotInRepertoire || expected.errorCode == value.InvalidEscapeSequence {
		if expectedText, actualText := fmt.Sprintf("%q", expected), fmt.Sprintf("%q", actual); expectedText != actualText {
			t.Errorf("%q\nexpected: %s\nactual:   %s", text, expectedText, actualText)
		}
	}
	return true
}

func TestLexicalRulesEqualPostgres(t *testing.T) {
	t.Parallel()
	connection, session, random := postgrestest.Start(t), newMemorySession(SessionOptions{}, nil), rand.New(rand.NewPCG(*firstSeed, 6))
	pieces := append(strings.Fields(`' ' '' " "" \ \ \ \\ \' \v \x \u00e4 \U0001F600 \uD83D \uDE00 \0041 \+00D83D \DE00 \303\244 \400 0 1 7 41 a b e E v x n u& U& ä Ä $ $$ $a$ . .. + - * / < = ! -- /* */ :: UESCAPE`),
		" ", "\n", "\r", "\t", "\f", "\v", "'\n'", "' --\r'", strings.Repeat("a", 61))
	frames := []string{"'%s'", "E'%s'", "E'%s'", "U&'%s'", `1 "%s"`, `1 U&"%s"`, "$a$%s$a$", "1 a%s", "1%s2", "2 %s", "%s", "1 /*%s*/", "1 NOT%sIN (2)"}
	acceptedCount := 0
	for range 10_000 * *seedCount {
		content := ""
		for range 1 + random.IntN(5) {
			content += pickItem(random, pieces...)
		}
		if checkAcceptedQuery(t, connection, session, "SELECT "+fmt.Sprintf(pickItem(random, frames...), content)) {
			acceptedCount++
		}
	}
	require.Greater(t, acceptedCount, 3000)
}

var (
	samplePiecePattern = regexp.MustCompile(`'[^']*'|"[^"]*"|[\w.]+|::|[<>=!|]+|\S`)
	// Without an order, these choose any rows.
	orderDependencePattern = regexp.MustCompile(`LIMIT|OFFSET|FETCH|DISTINCT ON|OVER|string_agg`)
)

// mutateSample deletes, inserts, replaces or parenthesizes runs of tokens.
func mutateSample(random *rand.Rand) string {
	pickRun := func() (pieces []string, start, end int) {
		pieces = samplePiecePattern.FindAllString(pickItem(random, syntaxSamples...), -1)
		start = random.IntN(len(pieces))
		return pieces, start, min(len(pieces), start+1+random.IntN(1+random.IntN(8)))
	}
	pieces, start, end := pickRun()
	other, otherStart, otherEnd := pickRun()
	inserted := other[otherStart:otherEnd]
	return strings.Join(pickItem(random,
		slices.Concat(pieces[:start], pieces[end:]), slices.Concat(pieces[:start], inserted, pieces[end:]), slices.Concat(pieces[:end], inserted, pieces[end:]),
		slices.Concat(pieces[:start], []string{"("}, pieces[start:end], []string{")"}, pieces[end:]),
		slices.Concat([]string{"("}, pieces[:start], []string{")"}, pieces[start:]), slices.Concat([]string{"("}, pieces, []string{")"}, other[otherStart:]),
		slices.Concat(pieces[:start], other[otherStart:]),
	), " ")
}

func TestMutatedSyntaxEqualsPostgres(t *testing.T) {
	t.Parallel()
	tables, random := generateTables(1), rand.New(rand.NewPCG(*firstSeed, 7))
	connection, session := postgrestest.Start(t), newMemorySession(SessionOptions{}, tables)
	loadPostgres(t, connection, tables)
	for _, text := range syntaxSamples {
		checkAcceptedQuery(t, connection, session, text)
	}
	acceptedCount := 0
	for range 30_000 * *seedCount {
		text := mutateSample(random)
		lacksOrder := strings.Count(text, "ORDER BY") < min(2, len(orderDependencePattern.FindAllString(text, -1))) || strings.Contains(text, "( ROWS")
		if lacksOrder && strings.Contains(text, "FROM feeders") || strings.Contains(text, "current_timestamp") {
			continue
		}
		if checkAcceptedQuery(t, connection, session, text) {
			acceptedCount++
		}
	}
	require.Greater(t, acceptedCount, 1000)
}

func BenchmarkParse(b *testing.B) {
	for name, text := range map[string]string{
		"short": "SELECT kwh FROM readings WHERE meter_id = 42 AND time = '2026-10-25 02:30'", "long": "SELECT 1 WHERE 1 IN (0" + strings.Repeat(", 123456", 100_000) + ")",
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := Parse(text)
				require.NoError(b, err)
			}
		})
	}
}
