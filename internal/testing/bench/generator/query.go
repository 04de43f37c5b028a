package generator

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/oracle"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// openQueries returns nil if the workload has no SQL.
func (g *Generator) openQueries(ctx context.Context) (driver.QueryClient, error) {
	if g.config.IsEcho || !slices.ContainsFunc(g.config.Workload.Operations, func(o workload.Operation) bool { return o.Type.IsQuery() }) {
		return nil, nil
	}
	store, hasSQL := g.store.(driver.QueryStore)
	if !hasSQL {
		return nil, fmt.Errorf("the driver of this store has no SQL; remove the operations %s and %s", workload.SQLCurve, workload.SQLTotals)
	}
	return store.OpenQueries(ctx, g.config.Table, dataset.KeyTemplate, g.dataset.FormatColumns())
}

// sendQuery asks for the count and the sum of one column in each group. A curve has a group for each time of
// some of the generator's meters. Totals have one for each of consecutive meters, which end with the table's at the latest.
func (w *worker) sendQuery(ctx context.Context) error {
	operation, checker, rowCount, columns := w.sampler.Operation, w.reader.checker, w.request.RowCount, w.sampleColumns()
	first := dataset.Row{Meter: min(w.request.Meter, w.dataset.Meters-operation.MeterCount), Reading: w.sampleFirstReading()}
	startTime := w.dataset.GetKeyTime(first.Reading)
	key, output, firstKey, keyStep, groupCount := "meter_id", "meter_id", first.Meter, 1, operation.MeterCount
	condition := fmt.Appendf(nil, "BETWEEN %d AND %d", first.Meter, first.Meter+operation.MeterCount-1)
	meters := []int{w.request.Meter}
	if operation.Type == workload.SQLCurve {
		key, output, firstKey, keyStep, groupCount = "time", "extract(epoch FROM time)::bigint", startTime, w.dataset.IntervalSeconds, rowCount
		condition = fmt.Appendf(nil, "IN (%d", meters[0])
		for len(meters) < operation.MeterCount {
			meters = append(meters, w.sampleOwnMeter())
			condition = strconv.AppendInt(append(condition, ','), int64(meters[len(meters)-1]), 10)
		}
		condition = append(condition, ')')
	}
	text := fmt.Sprintf("SELECT %s, count(%s), sum(%[2]s) FROM %s WHERE meter_id %s AND time >= to_timestamp(%d) AND time < to_timestamp(%d) GROUP BY %s ORDER BY %[7]s",
		output, w.dataset.Qualifiers[columns.First], w.config.Table, condition, startTime, w.dataset.GetKeyTime(first.Reading+rowCount), key)

	results, previousIndex := make([]struct{ count, sum uint64 }, groupCount), -1
	checker.BeginRead(columns)
	err := w.queries.Query(ctx, text, func(fields [][]byte) {
		offset := int(dataset.ParseNumber(fields[0])) - firstKey
		if index := offset / keyStep; index <= previousIndex || index >= groupCount || offset%keyStep != 0 {
			w.recordViolation(fmt.Errorf("group %s=%s is repeated, out of order or not selected: %w", key, fields[0], oracle.ErrUnexpectedRow))
		} else {
			results[index].count, results[index].sum, previousIndex = dataset.ParseNumber(fields[1]), dataset.ParseNumber(fields[2]), index
			w.outcome.RowCount += int(results[index].count)
		}
	})
	if err != nil {
		return err
	}
	totals := make([]oracle.Total, groupCount)
	if operation.Type == workload.SQLCurve {
		slices.Sort(meters)
		for _, first.Meter = range slices.Compact(meters) {
			checker.AddReadings(totals, first, rowCount)
		}
	}
	for index, result := range results {
		if operation.Type == workload.SQLTotals {
			checker.AddReadings(totals[index:index+1], dataset.Row{Meter: firstKey + index, Reading: first.Reading}, rowCount)
		}
		if err := totals[index].Check(result.count, result.sum); err != nil {
			w.recordViolation(fmt.Errorf("group %s=%d from reading %d: %w", key, firstKey+index*keyStep, first.Reading, err))
		}
		if index%rowsPerYield == 0 {
			w.yieldThread()
		}
	}
	return nil
}
