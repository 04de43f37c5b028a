package sql

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/testing/localclustertest"
)

var (
	meterCount = flag.Int("sql.meter-count", 20_000, "the meters of BenchmarkQueries")
	dayCount   = flag.Int("sql.day-count", 2, "the days of readings of BenchmarkQueries")
)

func loadReadings(b *testing.B, cluster *client.Client) {
	ctx, random, start := b.Context(), rand.New(rand.NewPCG(1, 1)), time.Date(2027, 1, 9-*dayCount, 0, 0, 0, 0, time.UTC).Unix()
	for name, definition := range map[string]client.TableSchema{
		"readings": {Key: "{meter_id:10}#{time:unix}", Columns: "meter_id bigint, time timestamptz, kwh numeric, volts numeric, quality text"},
		"meters":   {Key: "{meter_id:10}", Columns: "meter_id bigint, serial text, feeder_id bigint"},
	} {
		spec := client.TableSpec{Name: name, Families: []client.Family{{Name: "m"}}}
		for index := 1; index < 6 && name == "readings"; index++ {
			spec.SplitKeys = append(spec.SplitKeys, fmt.Appendf(nil, "%010d", *meterCount*index/6))
		}
		require.NoError(b, cluster.CreateTable(ctx, spec))
		require.NoError(b, cluster.Table(name).SetSchema(ctx, definition))
	}
	batches := map[string][]*client.Mutation{}
	for meterID := range *meterCount {
		batches["meters"] = append(batches["meters"], client.NewMutation(fmt.Appendf(nil, "%010d", meterID)).
			Set("m", "serial", fmt.Append(nil, "S-", meterID)).Set("m", "feeder_id", fmt.Append(nil, random.IntN(40))))
		for index := range int64(96 * *dayCount) {
			batches["readings"] = append(batches["readings"], client.NewMutation(fmt.Appendf(nil, "%010d#%d", meterID, start+900*index)).
				Set("m", "kwh", fmt.Appendf(nil, "%.3f", random.ExpFloat64()/5)).Set("m", "volts", fmt.Appendf(nil, "%.1f", 230+3*random.NormFloat64())).
				Set("m", "quality", []byte{"AE"[random.IntN(50)/49]}))
		}
		if len(batches["readings"]) < 20_000 && meterID < *meterCount-1 {
			continue
		}
		for name, batch := range batches {
			_, err := cluster.Table(name).MutateBatch(ctx, batch)
			require.NoError(b, err)
		}
		clear(batches)
	}
	require.NoError(b, cluster.Table("readings").Compact(ctx))
	require.NoError(b, cluster.Table("meters").Compact(ctx))
}

func readProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkQueries reports the CPU time of the engine and its client. The servers are other processes.
func BenchmarkQueries(b *testing.B) {
	cluster, err := localclustertest.StartCluster(b, localcluster.Options{ServerCount: 3}).OpenClient()
	require.NoError(b, err)
	defer cluster.Close()
	loadReadings(b, cluster)
	session := NewSession(SessionOptions{Database: NewDatabase(cluster)})
	measure := func(name string, run func() (rowCount int, err error)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			start := readProcessorTime()
			for b.Loop() {
				if rowCount, err := run(); rowCount == 0 || err != nil {
					b.Fatal(rowCount, err)
				}
			}
			b.ReportMetric(float64((readProcessorTime()-start).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
	execute := func(statement *Statement) (rowCount int, err error) {
		_, err = statement.Execute(b.Context(), []value.Value{value.NewInteger(rand.Int64N(int64(*meterCount)))}[:len(statement.ParameterTypes)], func([]value.Value) error {
			rowCount++
			return nil
		})
		return rowCount, err
	}
	const day, oneRow = "time >= '2027-01-08' AND time < '2027-01-09'", "SELECT * FROM readings WHERE meter_id = $1 AND time = '2027-01-08'"
	measure("native get", func() (int, error) {
		_, err := cluster.Table("readings").Get(b.Context(), fmt.Appendf(nil, "%010d#1799366400", rand.IntN(*meterCount)), nil)
		return 1, err
	})
	measure("one row unprepared", func() (int, error) { return execute(prepareQuery(b, session, oneRow)) })
	for _, query := range [][2]string{
		{"one row", oneRow},
		{"last day", "SELECT * FROM readings WHERE meter_id = $1 AND " + day},
		{"daily totals", "SELECT date_trunc('day', time), sum(kwh) FROM readings WHERE meter_id = $1 GROUP BY 1"},
		{"latest reading", "SELECT * FROM readings WHERE meter_id = $1 ORDER BY time DESC LIMIT 1"},
		{"feeder curve", "SELECT time, sum(kwh) FROM readings JOIN meters USING (meter_id) WHERE feeder_id = 7 AND " + day + " GROUP BY 1 ORDER BY 1"},
		{"all feeder curves", "SELECT feeder_id, time, sum(kwh) FROM readings JOIN meters USING (meter_id) WHERE " + day + " GROUP BY 1, 2"},
		{"totals", "SELECT meter_id, sum(kwh) FROM readings WHERE time >= '2027-01-01' GROUP BY 1"},
		{"bill", "SELECT meter_id, sum(kwh), count(*) FILTER (WHERE quality = 'E'), " +
			"sum(kwh) FILTER (WHERE extract(hour FROM time AT TIME ZONE 'Europe/Berlin') BETWEEN 7 AND 19) FROM readings WHERE time >= '2027-01-01' GROUP BY 1"},
		{"bill with case", "SELECT meter_id, sum(kwh * CASE WHEN extract(hour FROM time) BETWEEN 7 AND 19 THEN 0.32 ELSE 0.21 END) FROM readings WHERE time >= '2027-01-01' GROUP BY 1"},
		{"sags", "SELECT meter_id, min(volts) FROM readings WHERE " + day + " GROUP BY 1 ORDER BY 2 LIMIT 100"},
		{"gaps", "SELECT m.meter_id, 97 - count(r.time) FROM meters m LEFT JOIN readings r ON r.meter_id = m.meter_id AND " + day + " GROUP BY 1 HAVING count(r.time) < 97"},
		{"serial", "SELECT * FROM meters WHERE serial = 'S-42'"},
		{"system curve", "SELECT time, sum(kwh) FROM readings WHERE " + day + " GROUP BY 1 ORDER BY 1"},
		{"latest readings", "SELECT DISTINCT ON (meter_id) * FROM readings ORDER BY meter_id, time DESC"},
		{"rows in the engine", "SELECT sum(kwh * volts) FROM readings WHERE " + day},
	} {
		statement := prepareQuery(b, session, query[1])
		measure(query[0], func() (int, error) { return execute(statement) })
	}
}
