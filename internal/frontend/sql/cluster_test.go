package sql

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// loadTable leaves the first writes in a compacted file, later ones in a second file, and the last in the memtable.
func loadTable(t *testing.T, cluster *client.Client, name string, table *testTable) {
	ctx, handle := t.Context(), cluster.Table(name)
	spec := client.TableSpec{Name: name, Families: []client.Family{{Name: testFamily, MaxVersions: 3}}, Attributes: map[string][]byte{schema.Attribute: []byte(table.schema.GetEncoding())}}
	if name == "readings" {
		spec.SplitKeys = [][]byte{[]byte("0000000003#"), []byte("0000000010#1792900800"), []byte("0000000042#1792890000")}
	}
	require.NoError(t, cluster.CreateTable(ctx, spec))
	for index, write := range table.writes {
		mutation := client.NewMutation([]byte(write.key))
		if write.row == nil {
			mutation.DeleteRow()
		} else {
			mutation.Set(testFamily, "outside the schema", nil) // A row of NULLs needs a cell.
		}
		for index, field := range write.row {
			if column := &table.schema.Columns[index]; column.KeyIndex < 0 && field.IsNull() {
				mutation.DeleteColumn(testFamily, column.Name)
			} else if column.KeyIndex < 0 {
				mutation.Set(testFamily, column.Name, column.AppendCell(nil, field))
			}
		}
		_, err := handle.Mutate(ctx, mutation)
		require.NoError(t, err)
		if index == len(table.writes)*80/100 {
			require.NoError(t, handle.Compact(ctx))
		} else if index == len(table.writes)*95/100 {
			require.NoError(t, handle.Flush(ctx))
		}
	}
}

func runCluster(t *testing.T, seed uint64, tables map[string]*testTable, run func(*testing.T, *memcluster.Cluster, *client.Client, *Session)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := memcluster.Start(t, memcluster.Options{ServerCount: 5, Seed: seed})
		clusterClient := cluster.OpenClient()
		for _, name := range slices.Sorted(maps.Keys(tables)) {
			loadTable(t, clusterClient, name, tables[name])
		}
		run(t, cluster, clusterClient, NewSession(SessionOptions{Database: NewDatabase(cluster.OpenClient())}))
	})
}

func TestClusterEqualsPostgres(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1500, func(t *testing.T, seed uint64, tables map[string]*testTable, cases []testCase) {
		runCluster(t, seed, tables, func(t *testing.T, _ *memcluster.Cluster, _ *client.Client, session *Session) {
			checkCases(t, session, cases)
			session.disablesPushdown = true
			checkCases(t, session, cases[:len(cases)/2])
		})
	})
}

// Unlike the comparisons with PostgreSQL, this needs no other program.
func TestPushdownChangesNoResult(t *testing.T) {
	t.Parallel()
	tables, generator := generateTables(*firstSeed), newQueryGenerator(*firstSeed+1<<32)
	reference, cases := newMemorySession(SessionOptions{}, tables), make([]testCase, 500)
	for index := range cases {
		zone, text := pickItem(generator.random, testZones...), generator.generateQuery()
		cases[index] = testCase{zone: zone, text: text, isRandom: true, expected: runQuery(t.Context(), reference, "SET TIME ZONE '"+zone+"'; "+text)}
	}
	runCluster(t, *firstSeed, tables, func(t *testing.T, _ *memcluster.Cluster, _ *client.Client, session *Session) {
		checkCases(t, session, cases)
	})
}

// The generated tables have no equal numbers with different texts.
func TestServersGroupEqualNumbersByTheirTexts(t *testing.T) {
	t.Parallel()
	tables, random := generateTables(*firstSeed), rand.New(rand.NewPCG(*firstSeed, 4))
	for _, write := range tables["readings"].writes {
		if write.row != nil {
			write.row[2] = pickItem(random, schema.NewNumeric(1, 0), schema.NewNumeric(10, 1), schema.NewNumeric(100, 2), schema.NewNumeric(250, 2), schema.Value{})
			write.row[3] = schema.NewDouble(pickItem(random, 0, math.Copysign(0, -1), 230))
		}
	}
	reference := newMemorySession(SessionOptions{}, tables)
	runCluster(t, *firstSeed, tables, func(t *testing.T, _ *memcluster.Cluster, _ *client.Client, session *Session) {
		for text, expectedRowCount := range map[string]int{
			"SELECT kwh::text, count(*) FROM readings GROUP BY 1 ORDER BY 1":                      5,
			"SELECT volts::text, sum(kwh) FROM readings GROUP BY 1 ORDER BY 1":                    3,
			"SELECT count(*) FROM readings GROUP BY kwh ORDER BY kwh":                             3,
			"SELECT count(*) FROM readings GROUP BY volts ORDER BY volts":                         2,
			"SELECT count(DISTINCT kwh), count(DISTINCT kwh::text), sum(kwh * kwh) FROM readings": 1,
			"SELECT count(*) FROM readings WHERE length(kwh::text) = 3":                           1,
		} {
			expected := runQuery(t.Context(), reference, text)
			require.Len(t, expected.rows, expectedRowCount, "%s: %s", text, expected.errorMessage)
			require.Equal(t, expected, runQuery(t.Context(), session, text), text)
			require.Contains(t, strings.Join(runQuery(t.Context(), session, "EXPLAIN "+text).rows, "\n"), "Returns partial groups by", text)
		}
	})
}

func TestClusterEqualsPostgresDuringFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1000, func(t *testing.T, seed uint64, tables map[string]*testTable, cases []testCase) {
		runCluster(t, seed, tables, func(t *testing.T, cluster *memcluster.Cluster, clusterClient *client.Client, session *Session) {
			random, readings := rand.New(rand.NewPCG(seed, 3)), clusterClient.Table("readings")
			var queries sync.WaitGroup
			var isDone atomic.Bool
			queries.Go(func() {
				defer isDone.Store(true)
				checkCases(t, session, cases)
			})
			actions := map[string]func(context.Context, []byte) error{
				"split": readings.SplitRegion, "merge": readings.MergeRegion,
				"move": func(ctx context.Context, key []byte) error { return readings.MoveRegion(ctx, key, "") },
				"kill": func(_ context.Context, key []byte) error {
					owner := cluster.FindOwner("readings", key)
					cluster.KillServer(owner)
					time.Sleep(time.Second)
					cluster.StartServer(owner)
					return nil
				},
			}
			counts := map[string]int{}
			for index := 0; !isDone.Load(); index++ {
				name := []string{"split", "move", "split", "move", "merge", "move", "merge", "kill"}[index%8]
				// A refusal, as of a merge of the last region, changes nothing.
				if actions[name](t.Context(), []byte(pickItem(random, tables["readings"].writes...).key)) == nil && !isDone.Load() {
					counts[name]++
				}
				time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
			}
			queries.Wait()
			t.Log(counts)
			require.Len(t, counts, len(actions), "each kind of fault must happen during the queries")
		})
	})
}

func TestPreparedStatementFollowsTheSchema(t *testing.T) {
	runCluster(t, 1, map[string]*testTable{"feeders": generateTables(1)["feeders"]}, func(t *testing.T, _ *memcluster.Cluster, clusterClient *client.Client, session *Session) {
		setColumns := func(columns string) {
			changed, err := schema.Parse(schema.Definition{Key: "{feeder_id}", Columns: columns, Family: testFamily})
			require.NoError(t, err)
			require.NoError(t, clusterClient.Table("feeders").Alter(t.Context(), client.TableChange{SetAttributes: map[string][]byte{schema.Attribute: []byte(changed.GetEncoding())}}))
		}
		statement := prepareQuery(t, session, "SELECT name FROM feeders WHERE feeder_id = 7")
		readName := func() (name value.Value, err error) {
			_, err = statement.Execute(t.Context(), nil, func(row []value.Value) error {
				name = row[0]
				return nil
			})
			return name, err
		}
		name, err := readName()
		require.NoError(t, err)
		require.False(t, name.IsNull())

		setColumns("feeder_id bigint, name text in m:absent")
		name, err = readName()
		require.NoError(t, err)
		require.True(t, name.IsNull())

		setColumns("feeder_id bigint, name bytea, added text")
		require.Equal(t, []string{"0"}, runQuery(t.Context(), session, "SELECT count(added) FROM feeders").rows)
		_, err = readName()
		require.ErrorContains(t, err, "cached plan must not change result type")

		setColumns("feeder_id bigint, name bigint")
		time.Sleep(schemaLifetime)
		actual := runQuery(t.Context(), session, "SELECT sum(name) FROM feeders WHERE feeder_id = 7")
		require.Equal(t, value.DataException, actual.errorCode)
		require.Contains(t, actual.errorMessage, `row "7"`)

		require.NoError(t, clusterClient.Table("feeders").Drop(t.Context()))
		require.Equal(t, value.UndefinedTable, runQuery(t.Context(), session, "SELECT * FROM feeders").errorCode)
	})
}

func TestSumOfDoublesFailsOnlyOnOverflow(t *testing.T) {
	readings := generateTables(1)["readings"]
	readings.writes = slices.DeleteFunc(readings.writes, func(write testWrite) bool { return write.row == nil })[:6]
	for index, volts := range []float64{1e308, 1e308, 1, math.Inf(1), 2, math.Inf(-1)} {
		readings.writes[index].row[readings.schema.FindColumn("volts")] = schema.NewDouble(volts)
	}
	runCluster(t, 1, map[string]*testTable{"readings": readings}, func(t *testing.T, _ *memcluster.Cluster, _ *client.Client, session *Session) {
		for _, session.disablesPushdown = range []bool{false, true} {
			for condition, expected := range map[string]string{
				"true": "22003[]", "volts < 'Infinity' AND volts > 0": "22003[]", "volts <> 1e308": "[NaN|NaN]",
				"volts <> 1e308 AND volts > 0": "[Infinity|Infinity]", "volts < 3": "[-Infinity|-Infinity]",
			} {
				actual := runQuery(t.Context(), session, "SELECT sum(volts), avg(volts) FROM readings WHERE "+condition)
				require.Equal(t, expected, actual.errorCode+fmt.Sprint(actual.rows), condition)
			}
		}
	})
}

func TestQueriesInKeyOrderHoldOneMeterAtATime(t *testing.T) {
	runCluster(t, 1, map[string]*testTable{"readings": generateTables(1)["readings"]}, func(t *testing.T, _ *memcluster.Cluster, _ *client.Client, session *Session) {
		session.options.StatementMemoryBytes = 40_000
		for text, expectedCode := range map[string]string{
			"SELECT meter_id, date_trunc('minute', time), sum(kwh) FROM readings GROUP BY 1, 2":     "",
			"SELECT meter_id + 0, date_trunc('minute', time), sum(kwh) FROM readings GROUP BY 1, 2": value.OutOfMemory,
			"SELECT lag(kwh) OVER (PARTITION BY meter_id ORDER BY time) FROM readings":              "",
			"SELECT lag(kwh) OVER (PARTITION BY time ORDER BY meter_id) FROM readings":              value.OutOfMemory,
		} {
			require.Equal(t, expectedCode, runQuery(t.Context(), session, text).errorCode, text)
		}
	})
}
