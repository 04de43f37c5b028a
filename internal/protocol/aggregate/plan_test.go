package aggregate

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

func parseSchema(t require.TestingT, key string) *schema.Schema {
	parsed, err := schema.Parse(schema.Definition{Key: key, Columns: "meter bigint, time timestamptz, kwh numeric, quality text, volts double precision", Family: "m"})
	require.NoError(t, err)
	return parsed
}

func newComparison(column int, operator Operator, values ...schema.Value) Predicate {
	return Predicate{Operator: operator, Operand: Operand{Column: column}, Values: values}
}

func TestOnlyOrderedKeyPartsGiveRanges(t *testing.T) {
	filter := &Predicate{Children: []Predicate{newComparison(0, OperatorGreater, schema.NewNumeric(25, 1)), *NewTimeFilter(1, row.TimeRange{Start: 17e14 + 1})}}
	const skipScan = `Skip scan: for each meter, from "1700000001" on`
	for key, expectedLines := range map[string][]string{
		"{meter:3}#{time:unix}": {`Key ranges: 1, the first from "003" on`, skipScan},
		"{meter}#{time:unix}":   {"Key ranges: all keys", skipScan, "Filter on the servers by: meter"},
	} {
		lines, err := (&Select{Schema: parseSchema(t, key), Filter: filter}).Explain()
		require.NoError(t, err)
		require.Equal(t, expectedLines, lines)
	}
}

// The expected results are those of PostgreSQL 15.
func TestTimeFunctionsAtIrregularLocalTimes(t *testing.T) {
	for _, testCase := range []struct {
		operand        Operand
		time, expected string
	}{
		{Operand{Function: TimeTruncate, Unit: UnitDay, TimeZone: "America/Havana"}, "2020-11-01T04:30:00Z", "2020-11-01T05:00:00Z"},
		{Operand{Function: TimeTruncate, Unit: UnitDay, TimeZone: "America/Sao_Paulo"}, "2017-10-15T12:00:00Z", "2017-10-15T03:00:00Z"},
		{Operand{Function: TimeTruncate, Unit: UnitHour, TimeZone: "Australia/Lord_Howe"}, "2026-04-04T15:10:00Z", "2026-04-04T14:30:00Z"},
		{Operand{Function: TimeTruncate, Unit: UnitWeek, TimeZone: "Europe/Berlin"}, "2026-03-29T21:59:59Z", "2026-03-22T23:00:00Z"},
		{Operand{Function: TimeTruncate, Unit: UnitQuarter, TimeZone: "Asia/Kolkata", IsLocal: true}, "2026-06-30T18:30:00Z", "2026-07-01T00:00:00Z"},
		{Operand{Function: TimeExtract, Unit: UnitISOYear}, "2027-01-03T00:00:00Z", "2026"},
		{Operand{Function: TimeExtract, Unit: UnitYear, TimeZone: "UTC-5"}, "0001-01-01T00:00:00Z", "-1"},
	} {
		instant, err := time.Parse(time.RFC3339, testCase.time)
		require.NoError(t, err)
		compiled := operand{Operand: testCase.operand}
		compiled.rules, err = loadRules(compiled.TimeZone)
		require.NoError(t, err)
		require.Equal(t, testCase.expected, compiled.evaluateTime(instant.UnixMicro()).String(), "%+v", testCase)
	}
}

// buildReadings returns rows that cross a change of daylight saving time, and their block.
func buildReadings(t require.TestingT) (rows []row.Row, block *columnar.Block) {
	var writer columnar.Writer
	for index := range 300 {
		var builder row.Builder
		values := []string{fmt.Sprint(float64(index%23) / 100), "AEM"[index%7%3:][:1], fmt.Sprint(229 + index%3)}
		for position, name := range []string{"kwh", "quality", "volts"} {
			if (index+position)%41 != 0 {
				builder.AddCell(&row.Cell{Family: []byte("m"), Qualifier: []byte(name), Timestamp: 1, Value: []byte(values[position])})
			}
		}
		var delta row.Delta
		builder.Build(fmt.Appendf(nil, "%03d#%d", 8+index/100, 1792850400+900*(index%100+index%100/70)), &delta)
		rows = append(rows, delta.Row)
		writer.Add(&delta)
	}
	block = new(columnar.Block)
	require.NoError(t, block.Reset(writer.Finish(nil)))
	return rows, block
}

// FuzzPlan checks that no plan that decodes can crash a server, or give other results from vectors than from rows.
func FuzzPlan(f *testing.F) {
	readings, hour := parseSchema(f, "{meter:3}#{time:unix}"), Operand{Column: 1, Function: TimeExtract, Unit: UnitHour, TimeZone: "Europe/Berlin"}
	filter := &Predicate{Operator: OperatorOr, Children: []Predicate{
		{Operator: OperatorLess, Operand: hour, Values: []schema.Value{schema.NewBigint(7)}}, newComparison(3, OperatorIn, schema.NewText("E"), schema.Value{}),
		{Operator: OperatorNot, Children: []Predicate{newComparison(2, OperatorGreater, schema.NewNumeric(5, 2))}}, newComparison(4, OperatorEqual, schema.NewDouble(230)),
	}}
	skip := SkipScan{PartCount: 1, Rest: row.Range{Start: []byte("1792860000"), End: []byte("1792930000")}}
	formulas := []Formula{{Constant: schema.NewNumeric(-25, 1)}, {Operator: FormulaMultiply, Left: 2, Right: 5}, {Operator: FormulaSubtract, Left: 6, Right: 2}, {Operator: FormulaRound, Left: 7, Scale: 1}}
	for _, plan := range []Plan{
		{Select: Select{Formulas: formulas, GroupKeys: []Operand{{Column: 8}}, Aggregates: []Aggregate{{Function: FunctionSum, Column: 6}, {Function: FunctionMin, Column: 7}}}},
		{Select: Select{Formulas: formulas, GroupKeys: []Operand{{Column: 1}}, Aggregates: []Aggregate{{Function: FunctionSum, Column: 7, Filter: filter}, {Function: FunctionCount, Column: 8}}}},
		{Select: Select{Formulas: formulas, SortKeys: []SortKey{{Column: 7}, {Column: 1, IsDescending: true}}, TopRowCount: 3, Columns: []int{0, 1, 3, 8}}},
		{Select: Select{Filter: filter, SortKeys: []SortKey{{Column: 3, IsDescending: true, AreNullsFirst: true}}, TopRowCount: 2, Columns: []int{0, 1}}, Skip: skip},
		{Select: Select{Filter: filter, Columns: []int{0, 1, 2, 3}, Limit: 50, PrefixLimit: 9, PrefixPartCount: 1}, Skip: skip},
		{Select: Select{GroupKeys: []Operand{{Column: 3}, hour}, Aggregates: []Aggregate{{Function: FunctionSum, Column: 2, Filter: filter}, {Function: FunctionMax, Column: 1}}}},
		{Select: Select{Filter: filter, GroupKeys: []Operand{{Column: 1, Function: TimeBin, Stride: 7e9, IsLocal: true, TimeZone: "Europe/Berlin"}}, Aggregates: []Aggregate{{Function: FunctionMin, Column: 4}}}},
		{Select: Select{Filter: &filter.Children[2], GroupKeys: []Operand{{Column: 4}, hour}, Aggregates: []Aggregate{{Function: FunctionSum, Column: 2, Filter: &filter.Children[0]}}}},
		{Select: Select{Aggregates: []Aggregate{{Function: FunctionCount, Column: 2}, {Function: FunctionSum, Column: 2}}}, Skip: skip},
		{Query: &Query{Encoding: EncodingDecimal, Period: PeriodHour, TimeZone: "Europe/Berlin", IsIntervalEnd: true}, Skip: skip},
	} {
		plan.Schema = readings
		encoding, err := plan.Encode()
		require.NoError(f, err)
		f.Add(encoding)
	}
	rows, block := buildReadings(f)
	f.Fuzz(func(t *testing.T, encoding []byte) {
		plan, err := DecodePlan(encoding, nil)
		if err != nil {
			require.ErrorIs(t, err, row.ErrInvalid)
			return
		}
		var vectors columnar.Vectors
		var expected, mixed []byte
		byRow, byVector, byBoth := NewReducer(plan), NewReducer(plan), NewReducer(plan)
		byRow.GetSuffixRange()
		for index := range rows {
			byRow.series.maxKeyBytes = 0
			expected = byRow.ReduceRow(expected, &rows[index])
		}
		if plan.IsReverse || byRow.work > maxPageWork || byRow.resultBytes > maxResultBytes {
			return
		}
		vectors.Reset(block, 7)
		expected, expectedErr := byRow.FinishPage(expected)
		actual, err := byVector.FinishPage(byVector.ReduceRun(byVector.ReduceRun(nil, &vectors, 0, 130), &vectors, 130, len(rows)))
		require.Equal(t, expectedErr, err)
		require.Equal(t, expected, actual)
		for start := 0; start < len(rows); start += 30 {
			mixed = byBoth.ReduceRun(mixed, &vectors, start, start+9)
			mixed = reduceAsRecords(byBoth, byBoth.ReduceRow(mixed, &rows[start+9]), rows[start+10:start+30])
		}
		mixed, err = byBoth.FinishPage(mixed)
		require.Equal(t, expectedErr, err)
		require.Equal(t, expected, mixed)
	})
}

func TestPageOfSkippedRowsEnds(t *testing.T) {
	reducer := NewReducer(&Plan{Select: Select{Schema: parseSchema(t, "{meter}#{time:unix}")}, Skip: SkipScan{PartCount: 1, Rest: row.Range{Start: []byte("2")}}})
	var key []byte
	for meter := 100_000; !reducer.isFull; meter++ {
		require.Less(t, meter, 200_000)
		key = fmt.Appendf(nil, "%d#1700000000", meter)
		require.Empty(t, reducer.ReduceRow(nil, &row.Row{Key: key}))
	}
	resumeKey, isEnd := reducer.GetResumeKey(row.Range{}, nil, true)
	require.False(t, isEnd)
	require.Equal(t, key, resumeKey)
}
