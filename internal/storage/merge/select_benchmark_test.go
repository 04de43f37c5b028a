package merge_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/sstable"
)

const billedMeterCount, billedReadingCount = 500, 14 * 96

// newBillingStore has kwh, quality and volts as text, with a gap in one of 500 readings.
func newBillingStore(t require.TestingT, correctedPercent, jitterSeconds int) *store {
	files, random := newStore(t, &pb.Family{Name: "m", MaxVersions: 1}), rand.New(rand.NewPCG(1, 2))
	files.selectsBestCodec, files.cache = true, blockcache.New(256<<20)
	for file, permille := range []int{998, 10 * correctedPercent} {
		files.sources = slices.Insert(files.sources, 0, files.writeFile(func(writer *sstable.Writer) {
			for index := range billedMeterCount * billedReadingCount {
				if random.IntN(1000) >= permille {
					continue
				}
				var builder row.Builder
				var delta row.Delta
				values := []string{strconv.FormatFloat(float64(int(200*random.ExpFloat64()))/1000, 'f', -1, 64), "AE"[min(random.IntN(100)/98, 1):][:1], fmt.Sprintf("%.1f", 230+2*random.NormFloat64())}
				for position, name := range []string{"kwh", "quality", "volts"} {
					builder.AddCell(&row.Cell{Family: []byte("m"), Qualifier: []byte(name), Timestamp: int64(1+file) * 1e15, Value: []byte(values[position])})
				}
				builder.Build(formatReadingKey(index/billedReadingCount, firstReadingSeconds+900*(index%billedReadingCount)+index*index%7919%(jitterSeconds+1)), &delta)
				require.NoError(t, writer.Add(&delta))
			}
		}))
	}
	return files
}

// runSelect returns the number of rows that the reducer has read.
func (s *store) runSelect(query *aggregate.Select, page *row.PageBuilder) (rowCount int) {
	plan, err := aggregate.NewPlan(query)
	require.NoError(s.t, err)
	scan := s.newQuery(new(plan.GetSelection()))
	for keys, isEnd := (row.Range{}), false; !isEnd; {
		reducer := aggregate.NewReducer(plan)
		page.ResetWithReducer(page.GetBuffer()[:0], reducer)
		resumeKey, isLastPage, err := s.reader.Scan(scan, keys, plan.IsReverse, merge.Limits{Bytes: 2 << 20}, page)
		require.NoError(s.t, err)
		if resumeKey, isEnd = reducer.GetResumeKey(keys, resumeKey, isLastPage); plan.IsReverse {
			keys.End = resumeKey
		} else {
			keys.Start = resumeKey
		}
		_, err = reducer.FinishPage(page.GetBuffer())
		require.NoError(s.t, err)
		rowCount += reducer.ValidRowCount
	}
	return rowCount
}

// BenchmarkSelect reports the CPU time for each row in the range of a billing or dashboard query.
func BenchmarkSelect(b *testing.B) {
	const meter, keyTime, kwh, quality, volts = 0, 1, 2, 3, 4
	readings, err := schema.Parse(schema.Definition{Key: "{meter:10}#{time:unix}", Columns: "meter bigint, time timestamptz, kwh numeric, quality text, volts double precision", Family: "m"})
	require.NoError(b, err)
	compare := func(operand aggregate.Operand, operator aggregate.Operator, value schema.Value) aggregate.Predicate {
		return aggregate.Predicate{Operand: operand, Operator: operator, Values: []schema.Value{value}}
	}
	hour := aggregate.Operand{Column: keyTime, Function: aggregate.TimeExtract, Unit: aggregate.UnitHour, TimeZone: "Europe/Berlin"}
	day, weekday := hour, hour
	day.Function, day.Unit, weekday.Unit = aggregate.TimeTruncate, aggregate.UnitDay, aggregate.UnitISODayOfWeek
	peak := &aggregate.Predicate{Children: []aggregate.Predicate{
		compare(hour, aggregate.OperatorGreaterOrEqual, schema.NewBigint(7)), compare(hour, aggregate.OperatorLess, schema.NewBigint(20)), compare(weekday, aggregate.OperatorLess, schema.NewBigint(6)),
	}}
	estimated := new(compare(aggregate.Operand{Column: quality}, aggregate.OperatorEqual, schema.NewText("E")))
	eightDays := aggregate.NewTimeFilter(keyTime, row.TimeRange{Start: (firstReadingSeconds + 6*86400) * 1e6})
	oneDay := aggregate.NewTimeFilter(keyTime, row.TimeRange{Start: (firstReadingSeconds + 12*86400) * 1e6, End: (firstReadingSeconds + 13*86400) * 1e6})
	byMeter, sum := []aggregate.Operand{{Column: meter}}, []aggregate.Aggregate{{Function: aggregate.FunctionSum, Column: kwh}}
	queries := []struct {
		name string
		aggregate.Select
	}{
		{"bill", aggregate.Select{Filter: eightDays, GroupKeys: byMeter, Aggregates: sum}},
		{"time of use", aggregate.Select{Filter: eightDays, GroupKeys: byMeter, Aggregates: []aggregate.Aggregate{sum[0], {Filter: estimated}, {Function: aggregate.FunctionSum, Column: kwh, Filter: peak}}}},
		{"sags", aggregate.Select{Filter: oneDay, GroupKeys: byMeter, Aggregates: []aggregate.Aggregate{{Function: aggregate.FunctionMin, Column: volts}}}},
		{"load curve", aggregate.Select{Filter: oneDay, GroupKeys: []aggregate.Operand{{Column: keyTime}}, Aggregates: sum}},
		{"daily", aggregate.Select{GroupKeys: []aggregate.Operand{{Column: meter}, day}, Aggregates: sum}},
		{"by quality", aggregate.Select{GroupKeys: []aggregate.Operand{{Column: quality}}, Aggregates: sum}},
		{"low volts", aggregate.Select{Filter: new(compare(aggregate.Operand{Column: volts}, aggregate.OperatorLess, schema.NewDouble(224))), Columns: []int{meter, keyTime, volts}}},
		{"all rows", aggregate.Select{Columns: []int{meter, keyTime, kwh, quality, volts}}},
		{"latest", aggregate.Select{Columns: []int{meter, keyTime, kwh}, IsReverse: true, PrefixLimit: 1, PrefixPartCount: 1}},
	}
	for _, set := range []struct {
		name                            string
		correctedPercent, jitterSeconds int
	}{{"plain", 0, 0}, {"corrected", 1, 0}, {"irregular", 0, 60}} {
		b.Run(set.name, func(b *testing.B) {
			files, page := newBillingStore(b, set.correctedPercent, set.jitterSeconds), new(row.PageBuilder)
			for _, query := range queries {
				b.Run(query.name, func(b *testing.B) {
					query.Schema = readings
					files.runSelect(&query.Select, page)
					start, rowCount := getCPUTime(b), 0
					for b.Loop() {
						rowCount += files.runSelect(&query.Select, page)
					}
					b.ReportMetric(float64(getCPUTime(b)-start)/float64(rowCount), "ns/row")
				})
			}
		})
	}
}

// BenchmarkSelectOneDay sums one day of each meter, with two weeks stored and with two years in monthly files.
func BenchmarkSelectOneDay(b *testing.B) {
	readings, err := schema.Parse(schema.Definition{Key: "{meter:10}#{time:unix}", Columns: "meter bigint, time timestamptz, a numeric", Family: "m"})
	require.NoError(b, err)
	for _, set := range []readingSet{{fileCount: 1, readingCount: 14 * 96}, {fileCount: 24, readingCount: 30 * 96}} {
		set.meterCount, set.isDecimal = 100, true
		b.Run(fmt.Sprint("days=", set.fileCount*set.readingCount/96), func(b *testing.B) {
			files, page, end := set.newStore(b), new(row.PageBuilder), int64(firstReadingSeconds+900*set.fileCount*set.readingCount)*1e6
			query := &aggregate.Select{
				Schema: readings, Filter: aggregate.NewTimeFilter(1, row.TimeRange{Start: end - 86400e6, End: end}),
				GroupKeys: []aggregate.Operand{{Column: 1}}, Aggregates: []aggregate.Aggregate{{Function: aggregate.FunctionSum, Column: 2}},
			}
			start, rowCount := getCPUTime(b), 0
			for b.Loop() {
				rowCount += files.runSelect(query, page)
			}
			b.ReportMetric(float64(getCPUTime(b)-start)/float64(rowCount), "ns/row")
		})
	}
}

// BenchmarkSelectRecent sums each meter's last day, before a compaction merges it with earlier ones.
func BenchmarkSelectRecent(b *testing.B) {
	readings, err := schema.Parse(schema.Definition{Key: "{meter:10}#{time:unix}", Columns: "meter bigint, time timestamptz, a numeric", Family: "m"})
	require.NoError(b, err)
	for _, set := range []readingSet{
		{name: "unflushed", fileCount: 1, readingCount: 96, isLive: true}, {name: "runs of 4", fileCount: 24, readingCount: 4},
		{name: "runs of 32", fileCount: 3, readingCount: 32}, {name: "one file", fileCount: 1, readingCount: 96},
	} {
		set.meterCount, set.isDecimal = 2000, true
		b.Run(set.name, func(b *testing.B) {
			files, page := set.newStore(b), new(row.PageBuilder)
			query := &aggregate.Select{
				Schema: readings, Filter: aggregate.NewTimeFilter(1, row.TimeRange{Start: firstReadingSeconds * 1e6}),
				GroupKeys: []aggregate.Operand{{Column: 0}}, Aggregates: []aggregate.Aggregate{{Function: aggregate.FunctionSum, Column: 2}},
			}
			start, rowCount := getCPUTime(b), 0
			for b.Loop() {
				rowCount += files.runSelect(query, page)
			}
			b.ReportMetric(float64(getCPUTime(b)-start)/float64(rowCount), "ns/row")
		})
	}
}

var _ merge.SeekingReducer = (*aggregate.Reducer)(nil)
