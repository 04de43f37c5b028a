package sql

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/postgrestest"
)

func TestFallbackPlansEqualPostgres(t *testing.T) {
	t.Parallel()
	runSeeds(t, 500, func(t *testing.T, seed uint64, tables map[string]*testTable, cases []testCase) {
		runCluster(t, seed, tables, func(t *testing.T, _ *memcluster.Cluster, _ *client.Client, session *Session) {
			session.firstPlanOptions = planOptions{keepsConstantsLocal: seed%2 == 0, savesMemory: true, joinsSubqueries: seed%3 == 1}
			session.options.StatementMemoryBytes = batchMemoryDivisor * (8 << 10)
			checkCases(t, session, cases)
		})
	})
}

func TestJoinsByKeyEqualPostgres(t *testing.T) {
	t.Parallel()
	connection := postgrestest.Start(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		tables, generator, cases := generateTables(seed), newQueryGenerator(seed), make([]testCase, 500)
		loadPostgres(t, connection, tables)
		for index := range cases {
			text := generator.expandSymbol("lookupQuery", 9)
			cases[index] = testCase{zone: "UTC", text: text, isRandom: true, expected: queryPostgres(t, connection, text)}
			require.Empty(t, cases[index].expected.errorMessage, text)
		}
		runCluster(t, seed, tables, func(t *testing.T, _ *memcluster.Cluster, _ *client.Client, session *Session) {
			checkCases(t, session, cases)
			for _, batchBytes := range []int64{600, 8 << 10} {
				session.firstPlanOptions, session.options.StatementMemoryBytes = planOptions{savesMemory: true, joinsSubqueries: true, readsForward: batchBytes == 600}, batchMemoryDivisor*batchBytes
				checkCases(t, session, cases)
			}
		})
	}
}

// compareWithoutPushdown requires that a session with memoryBytes has the results of one that holds every row.
func compareWithoutPushdown(t *testing.T, tables map[string]*testTable, memoryBytes int64, cases ...[]string) {
	reference := newMemorySession(SessionOptions{}, tables)
	runCluster(t, 1, tables, func(t *testing.T, _ *memcluster.Cluster, cluster *client.Client, _ *Session) {
		session := NewSession(SessionOptions{Database: NewDatabase(cluster), StatementMemoryBytes: memoryBytes})
		for _, arguments := range cases {
			expected := runQuery(t.Context(), reference, arguments[0], arguments[1:]...)
			require.Empty(t, expected.errorCode, "%.200s: %s", arguments[0], expected.errorMessage)
			assert.Equal(t, expected, runQuery(t.Context(), session, arguments[0], arguments[1:]...), "%.200s", arguments[0])
		}
	})
}

func TestSortsAndJoinsHoldOneMeterOrBatch(t *testing.T) {
	t.Parallel()
	tables := generateTables(1)
	tables["meters"].writes, tables["readings"].writes, tables["events"].writes = nil, nil, nil
	for meterID := range int64(300) {
		if meterID%50 != 7 {
			tables["meters"].addWrite(false, schema.NewBigint(meterID), schema.Value{}, schema.NewBigint(meterID%3+1), schema.Value{}, schema.Value{}, schema.Value{})
		}
		for step := range int64(2) {
			instant := schema.NewTimestamp(18e14 + 36e8*step)
			tables["readings"].addWrite(false, schema.NewBigint(meterID), instant, schema.NewNumeric((meterID+step)%2, 0), schema.Value{}, schema.Value{}, schema.Value{}, schema.Value{})
		}
		tables["events"].addWrite(false, schema.NewText(fmt.Sprint("kind", meterID/2)), schema.NewBigint(meterID), schema.NewTimestamp(18e14), schema.Value{})
	}
	var cases [][]string
	for _, text := range []string{
		"SELECT sum(kwh) FROM (SELECT *, row_number() OVER (PARTITION BY meter_id ORDER BY time DESC) AS n FROM readings) r WHERE n = 1",
		"SELECT sum(a), sum(b) FROM (SELECT lag(kwh) OVER (PARTITION BY meter_id ORDER BY time) AS a, rank() OVER (PARTITION BY meter_id ORDER BY kwh DESC) AS b FROM readings) r",
		"SELECT count(a) FROM (SELECT lag(time) OVER (PARTITION BY kind ORDER BY meter_id) AS a FROM events) e",
		"SELECT meter_id, time, max(kwh) OVER (PARTITION BY meter_id) FROM readings ORDER BY 1, 2 DESC",
		"SELECT meter_id, max(n) FROM (SELECT meter_id, rank() OVER (PARTITION BY meter_id ORDER BY kwh) AS n FROM readings) r GROUP BY 1 ORDER BY 1",
		"SELECT meter_id, date_trunc('hour', time), sum(sum(kwh)) OVER (PARTITION BY meter_id) FROM readings GROUP BY 1, 2 ORDER BY 1, 2",
		"SELECT DISTINCT ON (meter_id) * FROM readings ORDER BY meter_id, time DESC",
		"SELECT DISTINCT ON (meter_id) * FROM readings ORDER BY meter_id, kwh DESC LIMIT 3",
		"SELECT feeder_id, sum(kwh) FROM readings LEFT JOIN meters USING (meter_id) GROUP BY 1 ORDER BY 1",
		"SELECT count(*) FROM (SELECT * FROM readings LEFT JOIN meters USING (meter_id) LIMIT 2) r",
		"SELECT count(*) FROM readings r WHERE NOT EXISTS (SELECT FROM meters m WHERE m.meter_id = r.meter_id)",
		"SELECT name, sum(kwh) FROM meters LEFT JOIN feeders USING (feeder_id) JOIN readings USING (meter_id) GROUP BY 1 ORDER BY 1",
		"SELECT r.*, feeder_id FROM readings r LEFT JOIN meters USING (meter_id) ORDER BY meter_id DESC, time DESC",
		"SELECT meter_id, feeder_id, max(kwh) FROM readings LEFT JOIN meters USING (meter_id) GROUP BY 1, 2 ORDER BY 1, 2",
		"SELECT m.meter_id, max(time) FROM readings r RIGHT JOIN meters m USING (meter_id) GROUP BY 1 ORDER BY 1",
		"SELECT DISTINCT ON (meter_id) meter_id, feeder_id, kwh FROM meters LEFT JOIN readings USING (meter_id) ORDER BY meter_id, time DESC",
		"SELECT DISTINCT ON (meter_id) meter_id, feeder_id, kwh FROM readings LEFT JOIN meters USING (meter_id) ORDER BY meter_id, time DESC",
		"SELECT meter_id, peak FROM meters LEFT JOIN (SELECT meter_id, max(kwh) AS peak FROM readings GROUP BY 1) r USING (meter_id) ORDER BY 1",
		"SELECT sum(kwh) FROM meters LEFT JOIN (SELECT DISTINCT ON (meter_id) * FROM readings ORDER BY meter_id, time DESC) r USING (meter_id)",
		"SELECT sum(kwh) FROM meters m LEFT JOIN (SELECT *, rank() OVER (PARTITION BY meter_id ORDER BY time DESC) AS n FROM readings) r ON n = 1 AND r.meter_id = m.meter_id",
		"SELECT sum(kwh) FROM readings r JOIN (SELECT meter_id, max(time) AS t FROM readings GROUP BY 1) l ON time = t AND r.meter_id = l.meter_id",
		"SELECT * FROM readings WHERE (meter_id, time) IN (SELECT meter_id, max(time) FROM readings GROUP BY 1) ORDER BY 1",
		"SELECT meter_id, max(time) FROM readings GROUP BY 1 ORDER BY 1",
		"SELECT count(*) FROM meters WHERE feeder_id > 1 AND meter_id IN (SELECT meter_id FROM readings WHERE kwh >= 0)",
	} {
		cases = append(cases, []string{text})
	}
	compareWithoutPushdown(t, tables, 24<<10, cases...)
}

func TestLongListsAndConstantsHaveResults(t *testing.T) {
	t.Parallel()
	tables := generateTables(1)
	sites, err := schema.Parse(schema.Definition{Key: "{area}#{name}", Columns: "area text, name text", Family: testFamily})
	require.NoError(t, err)
	tables["sites"] = &testTable{schema: sites}
	for index := range 30 {
		tables["sites"].addWrite(false, schema.NewText(fmt.Sprint("area", index/2)), schema.NewText([]string{"a", "zzzz{"}[index%2]))
	}
	numbers := make([]string, 40_000)
	for index := range numbers {
		numbers[index] = fmt.Sprint(index + 4)
	}
	list, longName := "{"+strings.Join(numbers, ",")+"}", strings.Repeat("z", 4200)
	compareWithoutPushdown(t, tables, 0,
		[]string{"SELECT count(*) FROM readings WHERE meter_id <> ALL ($1)", list},
		[]string{"SELECT 0 UNION ALL SELECT count(*) FROM readings WHERE pulses = ANY ('" + list + "')"},
		[]string{"SELECT count(*) FROM readings WHERE meter_id = ANY (string_to_array($1, ',')::bigint[]) OR kwh > 5", strings.Trim(list, "{}")},
		[]string{"SELECT avg(kwh) FILTER (WHERE meter_id = ANY ($1)) FROM readings", "{" + strings.Join(numbers[:20_000], ",") + "}"},
		[]string{"SELECT sum(kwh) FILTER (WHERE meter_id IN (SELECT generate_series(4, 40000))), count(*) FROM readings"},
		[]string{"SELECT sum(CASE WHEN meter_id = ANY ($1) THEN kwh END) FROM readings", list},
		[]string{"SELECT count(*) FROM readings JOIN generate_series(1::bigint, 900) g ON pulses = g WHERE meter_id <> ALL ($1)", "{" + strings.Join(numbers[:32_500], ",") + "}"},
		[]string{"SELECT count(*) FROM readings WHERE quality < repeat('z', 2000000)"},
		[]string{"SELECT count(*) FROM sites WHERE name = $1", longName},
		[]string{"SELECT count(*) FROM sites WHERE area = ANY (string_to_array($1, ',')) AND name > $2", "area1,area2," + strings.Join(numbers, ","), longName},
		[]string{"SELECT count(*) FROM sites WHERE area = ANY (string_to_array($1, ',')) AND name IN ('a', $2)", "area1,area2," + strings.Join(numbers, ","), longName[:4000]},
		[]string{"SELECT count(*) FROM sites WHERE name > $1", longName},
		[]string{"SELECT DISTINCT ON (area) * FROM sites WHERE name < $1 ORDER BY area, name DESC", longName},
	)
}

// The key of meter 20 does not fit the schema, and so fails each query that reads it.
func TestDisjunctionsReadOnlyTheirKeys(t *testing.T) {
	t.Parallel()
	tables := generateTables(1)
	var keys []string
	reference := newMemorySession(SessionOptions{}, tables)
	for _, row := range runQuery(t.Context(), reference, "SELECT meter_id, time FROM readings WHERE pulses > 0").rows {
		keys = append(keys, "("+strings.Replace(row, "|", ", '", 1)+"')")
	}
	runCluster(t, 1, tables, func(t *testing.T, _ *memcluster.Cluster, cluster *client.Client, session *Session) {
		mutation := client.NewMutation([]byte("0000000020#status"))
		mutation.Set(testFamily, "state", nil)
		_, err := cluster.Table("readings").Mutate(t.Context(), mutation)
		require.NoError(t, err)
		_, err = cluster.Table("meters").Mutate(t.Context(), mutation)
		require.NoError(t, err)
		require.NotEmpty(t, runQuery(t.Context(), session, "SELECT * FROM readings").errorCode)
		joined := "SELECT count(serial) FROM readings LEFT JOIN meters USING (meter_id) WHERE (meter_id, time) IN (" + strings.Join(keys, ", ") + ")"
		assert.Equal(t, runQuery(t.Context(), reference, joined), runQuery(t.Context(), session, joined))
		for _, condition := range []string{
			"(meter_id, time) IN (" + keys[0] + ", " + keys[len(keys)-1] + ")", "(meter_id, time) IN (" + strings.Join(keys, ", ") + ")",
			"meter_id BETWEEN 2 AND 4 OR meter_id BETWEEN 3 AND 11 OR meter_id > 41", "meter_id = 1 AND length(quality) = 1 OR meter_id = 42 AND kwh > 1",
			"(meter_id, time) > (42, '2026-10-25')", "meter_id < 100 AND (meter_id < 4 OR meter_id > 30)",
			"(meter_id, time) IN (VALUES " + strings.ReplaceAll(strings.Join(keys, ", "), "')", "'::timestamptz)") + ")",
			"(time, meter_id) IN (SELECT max(time), meter_id FROM readings WHERE meter_id IN (3, 42) GROUP BY 2)",
		} {
			for _, text := range []string{"SELECT * FROM readings WHERE " + condition + " ORDER BY 1 DESC, 2 DESC", "SELECT count(*) FROM readings WHERE " + condition} {
				assert.Equal(t, runQuery(t.Context(), reference, text), runQuery(t.Context(), session, text), "%.200s", text)
			}
		}
	})
}

func TestLongListOfALaterKeyPartBecomesRanges(t *testing.T) {
	session := newMemorySession(SessionOptions{}, generateTables(1))
	session.disablesPushdown = false
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(rand.New(rand.NewPCG(1, 1)).Perm(40_000)), "[]"), " ", ",")
	actual := runQuery(t.Context(), session, "EXPLAIN SELECT * FROM events WHERE kind = 'sag' AND meter_id = ANY ($1)", "{"+list+"}")
	require.Contains(t, strings.Join(actual.rows, "\n"), "Key ranges: 40000,", actual.errorMessage)
}

type keyFilterCounter struct {
	Database
	filterCount int
}

func (d *keyFilterCounter) SelectRows(ctx context.Context, tableName string, tableID uint64, query *aggregate.Select) iter.Seq2[[]schema.Value, error] {
	if query.KeyFilter != nil {
		d.filterCount++
	}
	return d.Database.SelectRows(ctx, tableName, tableID, query)
}

func TestScanForEachMeterDerivesNoFurtherRanges(t *testing.T) {
	database := &keyFilterCounter{Database: newMemorySession(SessionOptions{}, generateTables(1)).options.Database}
	for condition, filterCount := range map[string]int{"r.meter_id = m.meter_id": 0, "r.time = m.installed": 9} {
		database.filterCount = 0
		actual := runQuery(t.Context(), NewSession(SessionOptions{Database: database}),
			"SELECT (SELECT count(*) + m.meter_id FROM readings r WHERE "+condition+" AND (r.meter_id < 3 OR r.meter_id > 50)) FROM meters m")
		require.Empty(t, actual.errorCode, actual.errorMessage)
		require.Equal(t, filterCount, database.filterCount, condition)
	}
}
