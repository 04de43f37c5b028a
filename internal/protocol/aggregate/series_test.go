package aggregate

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// buildRow takes cells such as "kwh=1 volts=2". The versions of a column are listed newest first.
func buildRow(key, cells string) row.Row {
	var builder row.Builder
	var delta row.Delta
	for index, cell := range strings.Fields(cells) {
		qualifier, value, _ := strings.Cut(cell, "=")
		builder.AddCell(&row.Cell{Family: []byte("m"), Qualifier: []byte(qualifier), Timestamp: int64(9 - index), Value: []byte(value)})
	}
	builder.Build([]byte(key), &delta)
	return delta.Row
}

// reduceAsRecords passes consecutive rows with one layout in one call.
func reduceAsRecords(reducer *Reducer, buffer []byte, rows []row.Row) []byte {
	var records []row.Record
	for index, source := range rows {
		if records = append(records, row.Record{Key: source.Key, Data: source.Data}); index+1 == len(rows) || !bytes.Equal(source.Layout, rows[index+1].Layout) {
			buffer, records = reducer.ReduceRecords(buffer, source.Layout, records), nil
		}
	}
	return buffer
}

func listSeriesPlans(t testing.TB) (plans []Plan) {
	queries := []Query{
		{}, {Encoding: EncodingDecimal, PrefixLength: 3}, {Encoding: EncodingDecimal, PrefixLength: 12}, {Encoding: EncodingDecimal, PrefixLength: 15},
		{Encoding: EncodingDecimal, PrefixLength: 3, Period: PeriodHour, TimeZone: "Europe/Berlin", IsIntervalEnd: true}, {PrefixLength: 3, Period: PeriodDay},
	}
	sum, hour := []Aggregate{{Function: FunctionSum, Column: 2}, {Function: FunctionMax, Column: 4}}, Operand{Column: 1, Function: TimeExtract, Unit: UnitHour}
	for _, template := range []string{"", "{meter:3}#{time:unix}", "{meter}#{time:unixms}", "{time:unix}#{meter:19}", "{meter:3}#{time:unix}#"} {
		var readings *schema.Schema
		if template != "" {
			readings = parseSchema(t, template)
			readings.Definition.SkipsOtherKeys = true
			for _, keys := range [][]Operand{nil, {{Column: 0}}, {{Column: 1}}, {{Column: 0}, hour}, {{Column: 3}, hour}, {{Column: 4}}} {
				plans = append(plans, Plan{Select: Select{Schema: readings, GroupKeys: keys, Aggregates: sum}})
			}
			plans = append(plans, Plan{Select: Select{Schema: readings, Columns: []int{0, 1, 2, 3, 4}}},
				Plan{Select: Select{Schema: readings, Columns: []int{1, 2}, Filter: new(newComparison(3, OperatorEqual, schema.NewText("E")))}},
				Plan{Select: Select{Schema: readings, Columns: []int{1, 4}, SortKeys: []SortKey{{Column: 2}}, TopRowCount: 2}})
		}
		for _, query := range queries {
			plans = append(plans, Plan{Select: Select{Schema: readings}, Query: &query})
		}
	}
	return plans
}

// FuzzSeries checks that the rows of a series have the results of rows that are decoded whole and one by one.
// A row is its key, and optionally "=" and its kwh.
func FuzzSeries(f *testing.F) {
	f.Add("007#1792850400 007#1792850401 007#1792853999 007#1792854000 007#1792854001 007#179285400x 007#1792972800 008#1792972801 008#1792972802 008#17929728020", false)
	f.Add("007#1792850401 007#1792853999 007#1792854001 007#1792972800 007#1792972801", true)
	f.Add("7#1792850400000 7#1792854000000 7#1792854000001 77#1792854000002 777#1792854000002 777#1792854000003 777#1792857600003", false)
	f.Add("007#1792850400# 007#1792850400#1 007#1792850400#2 007#1792857600# 007#1792857601# 007#1792857601000000000 007#1792861201000000000", false)
	f.Add("0 00 007 0071 0072 008 1792850400#0000000000000000001 1792850400#0000000000000000002 1792850400#9999999999999999999", false)
	var series string
	for index, value := range strings.Fields("1 2 3 4 5 6 0.5 7 0.25 8 9 -1.5 2.50 2.50 3.75 1.00 2.00 2.5 1 2 3 007 4 5 6 7 - 8 1 2 3 1e3 4 5 6 7 8 x 1") {
		series += fmt.Sprintf("007#%d=%s ", 1792850400+900*index+index/20*index%3, value)
	}
	f.Add(series, false)
	plans := listSeriesPlans(f)
	f.Fuzz(func(t *testing.T, text string, isReverse bool) {
		var rows []row.Row
		for index, field := range strings.Fields(text) {
			key, value, hasValue := strings.Cut(field, "=")
			cells := fmt.Sprintf("quality=%c volts=%d", "AE"[index/5%2], 229+index%3)
			if !hasValue {
				value = fmt.Sprint(index)
			}
			if value != "-" {
				cells = "kwh=" + value + " " + cells
			}
			if key != "" && len(rows) < 100 {
				rows = append(rows, buildRow(key, cells))
			}
		}
		slices.SortFunc(rows, func(a, b row.Row) int { return bytes.Compare(a.Key, b.Key) })
		if rows = slices.CompactFunc(rows, func(a, b row.Row) bool { return bytes.Equal(a.Key, b.Key) }); isReverse {
			slices.Reverse(rows)
		}
		for _, plan := range plans {
			plan.IsReverse = isReverse
			var expected, actual []byte
			byKey, bySeries, byRecords := NewReducer(&plan), NewReducer(&plan), NewReducer(&plan)
			for index := range rows {
				byKey.series.maxKeyBytes = 0
				expected, actual = byKey.ReduceRow(expected, &rows[index]), bySeries.ReduceRow(actual, &rows[index])
			}
			expected, expectedErr := byKey.FinishPage(expected)
			for reducer, actual := range map[*Reducer][]byte{bySeries: actual, byRecords: reduceAsRecords(byRecords, nil, rows)} {
				actual, err := reducer.FinishPage(actual)
				require.Equal(t, []any{expected, expectedErr, byKey.ValidRowCount}, []any{actual, err, reducer.ValidRowCount}, "plan=%+v, query=%+v", plan, plan.Query)
			}
		}
	})
}

func TestRowsHaveTheNewestVersionOfEachColumn(t *testing.T) {
	reducer := NewReducer(&Plan{Select: Select{Schema: parseSchema(t, "{meter:3}#{time:unix}"), Columns: []int{2, 4}}})
	for _, testCase := range []struct{ cells, expectedValues string }{
		{"a=x kwh=1 kwh=2 quality=A quality=" + strings.Repeat("B", 40) + " volts=3 volts=4", "1 3"},
		{"a=x kwh=5 quality=A volts=6", "5 6"}, {"quality=A volts=7", " 7"}, {"a=x b=y kwh=8 z=9", "8 "},
	} {
		require.NotEmpty(t, reducer.ReduceRow(nil, new(buildRow("007#1792850400", testCase.cells))))
		require.Equal(t, testCase.expectedValues, fmt.Sprint(reducer.values[2], reducer.values[4]))
	}
}
