package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

const (
	timesPerDay = 24 * 60 * 60 / intervalSeconds
	// A scan's pages have a multiple of minPageRows, because the checker bounds the duration of the whole query.
	minPageRows = 51
)

// errWrongAnswer marks a result that the recorded writes do not explain.
var errWrongAnswer = errors.New("wrong answer")

// A queryShape says what a query of readings returns. A single row is a group too.
type queryShape struct {
	// The query selects the meters and the time indexes in these half-open ranges.
	meters, times [2]int
	// A group has metersPerGroup meters and timesPerGroup times. Its id is the lowest row index that would belong to it.
	metersPerGroup, timesPerGroup int
	// order is 1 for ascending ids, -1 for descending ids, and 0 for any order.
	order int
	// isLatestOnly selects only the last row of each meter.
	isLatestOnly bool
}

// A queryResult is one group. Its sums of the columns kwh and wh are both in Wh, and -1 if the query has none.
type queryResult struct{ groupID, rowCount, kwhSum, whSum int64 }

// queryKinds are the calls that readers choose from. Each SQL statement returns a meter, a time and the fields of a queryResult.
var queryKinds = []struct {
	name string
	queryShape
}{
	{"Scan", queryShape{metersPerGroup: 1, timesPerGroup: 1, order: 1}},
	{"Scan", queryShape{metersPerGroup: 1, timesPerGroup: 1, order: -1}},
	{"CountKeyTimes", queryShape{metersPerGroup: meterCount, timesPerGroup: timeCount}},
	{"Aggregate", queryShape{metersPerGroup: 1, timesPerGroup: timesPerDay, order: 1}},
	{"SELECT meter_id, time, 1, kwh, wh FROM %s", queryShape{metersPerGroup: 1, timesPerGroup: 1}},
	{"SELECT meter_id, time, 1, kwh, wh FROM %s ORDER BY 1, 2", queryShape{metersPerGroup: 1, timesPerGroup: 1, order: 1}},
	{"SELECT meter_id, time, 1, kwh, wh FROM %s ORDER BY 1 DESC, 2 DESC", queryShape{metersPerGroup: 1, timesPerGroup: 1, order: -1}},
	{"SELECT DISTINCT ON (meter_id) meter_id, time, 1, kwh, wh FROM %s ORDER BY 1, 2 DESC", queryShape{metersPerGroup: 1, timesPerGroup: 1, order: 1, isLatestOnly: true}},
	{"SELECT 0, 0, count(*), coalesce(sum(kwh), 0), coalesce(sum(wh), 0) FROM %s", queryShape{metersPerGroup: meterCount, timesPerGroup: timeCount}},
	{"SELECT meter_id, 0, count(*), sum(kwh), sum(wh) FROM %s GROUP BY 1", queryShape{metersPerGroup: 1, timesPerGroup: timeCount}},
	{"SELECT 0, date_trunc('hour', time), count(*), sum(kwh), sum(wh) FROM %s GROUP BY 2 ORDER BY 2", queryShape{metersPerGroup: meterCount, timesPerGroup: timesPerDay / 24, order: 1}},
	{"SELECT meter_id, date_trunc('day', time), count(*), sum(kwh), sum(wh) FROM %s GROUP BY 1, 2", queryShape{metersPerGroup: 1, timesPerGroup: timesPerDay}},
}

// drawIndexRange returns all of [0, count), one index, or any range.
func drawIndexRange(random *rand.Rand, count int) [2]int {
	start := random.IntN(count)
	return [][2]int{{0, count}, {start, start + 1}, {start, start + 1 + random.IntN(count-start)}}[random.IntN(3)]
}

func (r *readings) runQueries(ctx context.Context, cluster *client.Client, random *rand.Rand) {
	database := sql.NewDatabase(cluster)
	for clock.Sleep(ctx, drawPause(random, readingPeriod*r.load.options.ThinkTime)) {
		if r.hasSchema.Load() {
			r.sendQuery(ctx, cluster, database, random, drawPause(random, readingPeriod*r.load.options.ThinkTime))
		}
	}
}

// sendQuery records a random query, which waits for pause after one of its results.
func (r *readings) sendQuery(ctx context.Context, cluster *client.Client, database sql.Database, random *rand.Rand, pause time.Duration) {
	kind := queryKinds[random.IntN(len(queryKinds))]
	kind.meters, kind.times = drawIndexRange(random, meterCount), drawIndexRange(random, timeCount)
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	_ = r.recordQuery(ctx, cluster, database, kind.name, kind.queryShape, random, pause) // The history holds the error.
}

// checkAllRows reads the whole table, if it has its schema.
func (r *readings) checkAllRows(ctx context.Context, cluster *client.Client) error {
	if !r.hasSchema.Load() {
		return nil
	}
	kind := queryKinds[0]
	kind.meters, kind.times = [2]int{0, meterCount}, [2]int{0, timeCount}
	return r.recordQuery(ctx, cluster, nil, kind.name, kind.queryShape, rand.New(rand.NewPCG(0, 0)), 0)
}

// recordQuery returns the error of the call. It records a wrong answer without returning it.
func (r *readings) recordQuery(ctx context.Context, cluster *client.Client, database sql.Database, name string, shape queryShape, random *rand.Rand, pause time.Duration) (err error) {
	operation := history.Operation{Kind: history.KindQuery, Client: "readings", Call: r.load.recorder.getTime(), Key: fmt.Sprintf("%s %+v", name, shape)}
	var results []queryResult
	// A pause after one result lets regions change in the middle of a query.
	pauseIndex := random.IntN(1 + random.IntN(meterCount*timeCount/shape.metersPerGroup/shape.timesPerGroup))
	addResult := func(meter, seconds, rowCount int64, kwh, wh string) {
		if len(results) == pauseIndex {
			clock.Sleep(ctx, pause)
		}
		groupID := meter*timeCount + max(0, seconds-firstReadingSeconds)/intervalSeconds
		results = append(results, queryResult{groupID, rowCount, parseScaled(kwh, 1000), parseScaled(wh, 1)})
	}
	if strings.HasPrefix(name, "SELECT") {
		operation.Key = fmt.Sprintf(name, r.drawFromClause(shape, random))
		err = executeSQL(ctx, database, operation.Key, addResult)
	} else {
		err = callTable(ctx, cluster.Table(r.tableName), name, shape, minPageRows*random.IntN(20), addResult)
	}
	verdict := r.load.recorder.checkDeadlineError(ctx, operation.Call, err)
	if err == nil {
		verdict = r.checkResults(shape, results, operation.Call, r.load.recorder.getTime())
	}
	r.load.recorder.recordOperation(operation, verdict)
	return err
}

// parseScaled returns -1 for the empty text, and 0 for any other that is not a number.
func parseScaled(text string, factor float64) int64 {
	if text == "" {
		return -1
	}
	number, _ := strconv.ParseFloat(text, 64)
	return int64(math.Round(number * factor))
}

// fromClauses select the same rows by different plans. Their arguments are the table of readings, that of meters, and the first and last meter.
var fromClauses = []string{
	`%[1]q WHERE meter_id BETWEEN %[3]d AND %[4]d`,
	`%[1]q WHERE volts = 230 AND meter_id BETWEEN %[3]d AND %[4]d`,
	`%[1]q JOIN generate_series(%[3]d, %[4]d) AS meters (id) ON id = meter_id WHERE true`,
	`%[1]q JOIN %[2]q ON id = meter_id WHERE number BETWEEN %[3]d AND %[4]d`,
	`%[2]q JOIN %[1]q ON number = meter_id WHERE id BETWEEN %[3]d AND %[4]d`,
	`%[1]q LEFT JOIN %[2]q ON id = meter_id AND number NOT BETWEEN %[3]d AND %[4]d WHERE id IS NULL`,
	`%[1]q WHERE EXISTS (SELECT FROM %[2]q WHERE id = meter_id AND number BETWEEN %[3]d AND %[4]d)`,
	`%[1]q JOIN (SELECT meter_id AS id, time AS start FROM %[1]q) AS other ON id = meter_id AND start = time WHERE id BETWEEN %[3]d AND %[4]d`,
	`(SELECT *, lag(time) OVER (PARTITION BY meter_id ORDER BY time) AS previous FROM %[1]q WHERE meter_id BETWEEN %[3]d AND %[4]d) AS ordered
		WHERE coalesce(previous < time, true)`,
}

// drawFromClause returns a clause that selects the rows of shape.
func (r *readings) drawFromClause(shape queryShape, random *rand.Rand) string {
	clause := fmt.Sprintf(fromClauses[random.IntN(len(fromClauses))], r.tableName, r.meterTableName, shape.meters[0], shape.meters[1]-1)
	if shape.times == [2]int{0, timeCount} {
		return clause
	}
	formatTime := func(index int) string { return time.Unix(getReadingSeconds(index), 0).UTC().Format(time.RFC3339) }
	return fmt.Sprintf("%s AND time >= '%s' AND time < '%s'", clause, formatTime(shape.times[0]), formatTime(shape.times[1]))
}

func executeSQL(ctx context.Context, database sql.Database, text string, addResult func(meter, seconds, rowCount int64, kwh, wh string)) error {
	parsed, err := sql.Parse(text)
	if err != nil {
		return err
	}
	session := sql.NewSession(sql.SessionOptions{Database: database})
	statement, err := session.Prepare(ctx, parsed[0], nil)
	if err != nil {
		return err
	}
	valueContext := session.NewContext(ctx)
	_, err = statement.Execute(ctx, nil, func(row []value.Value) error {
		formatField := func(index int) string {
			if row[index].IsNull() {
				return "NULL"
			}
			return string(statement.Columns[index].Type.Append(&valueContext, nil, row[index]))
		}
		startTime, _ := time.Parse("2006-01-02 15:04:05-07", formatField(1)) // The constant 0 precedes the first reading.
		addResult(parseScaled(formatField(0), 1), startTime.Unix(), parseScaled(formatField(2), 1), formatField(3), formatField(4))
		return nil
	})
	return err
}

// callTable calls the method of table that name gives.
func callTable(ctx context.Context, table *client.Table, name string, shape queryShape, pageRows int, addResult func(meter, seconds, rowCount int64, kwh, wh string)) error {
	keys := client.Range{Start: formatReadingKey(shape.meters[0] * timeCount), End: formatReadingKey(shape.meters[1] * timeCount)}
	times := client.TimeRange{Start: getReadingSeconds(shape.times[0]) * 1e6, End: getReadingSeconds(shape.times[1]) * 1e6}
	switch name {
	case "Scan":
		options := client.ScanOptions{Reverse: shape.order < 0, KeyTimes: times, PageRows: pageRows, Selection: &client.Selection{MaxVersions: uint32(pageRows % 2)}}
		for row, err := range table.Scan(ctx, keys, options) {
			if err != nil {
				return err
			}
			meter, seconds, _ := strings.Cut(string(row.Key), "#")
			getCell := func(qualifier string) string { return cmp.Or(string(row.GetValue(readingFamily, qualifier)), "NULL") }
			addResult(parseScaled(meter, 1), parseScaled(seconds, 1), 1, getCell("kwh"), getCell("wh"))
		}
	case "Aggregate":
		options := client.AggregateOptions{Family: readingFamily, Qualifier: "kwh", GroupPrefixLength: len("0000#"), GroupPeriod: "day", KeyTimes: times}
		for group, err := range table.Aggregate(ctx, keys, options) {
			if err != nil {
				return err
			}
			addResult(parseScaled(strings.TrimSuffix(string(group.Prefix), "#"), 1), group.StartTime.Unix(), group.Count, group.Sum, "")
		}
	default:
		rowCount, err := table.CountKeyTimes(ctx, keys, times)
		addResult(0, 0, rowCount, "", "")
		return err
	}
	return nil
}

// checkResults requires each group at most once and in order, with a count and sums that one possible value of each row can give.
func (r *readings) checkResults(shape queryShape, results []queryResult, callTime, returnTime time.Duration) error {
	returned := map[int64]queryResult{}
	for index, result := range results {
		if _, isRepeated := returned[result.groupID]; isRepeated || index > 0 && cmp.Compare(results[index-1].groupID, result.groupID)*shape.order > 0 {
			return fmt.Errorf("%w: %+v is repeated or out of order after %+v", errWrongAnswer, result, results[index-1])
		}
		if result.whSum >= 0 && result.whSum != result.kwhSum {
			return fmt.Errorf("%w: %+v has part of an update", errWrongAnswer, result)
		}
		returned[result.groupID] = result
	}
	type bounds struct{ minCount, maxCount, minSum, maxSum int64 }
	expected := map[int64]bounds{}
	var values []int64
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for meter := shape.meters[0]; meter < shape.meters[1]; meter++ {
		for timeIndex := shape.times[1] - 1; timeIndex >= shape.times[0]; timeIndex-- {
			values = r.appendPossibleValues(values[:0], meter*timeCount+timeIndex, callTime, returnTime)
			groupID := int64((meter-meter%shape.metersPerGroup)*timeCount + timeIndex - timeIndex%shape.timesPerGroup)
			result, isReturned := returned[groupID]
			if shape.timesPerGroup == 1 && !slices.Contains(values, result.kwhSum) {
				return fmt.Errorf("%w: row %s has the value %d, expected one of %v, where 0 is absent", errWrongAnswer, formatReadingKey(int(groupID)), result.kwhSum, values)
			}
			if shape.timesPerGroup == 1 && !isReturned && !slices.Contains(values[1:], 0) {
				r.recordExpiry(meter*timeCount+timeIndex, returnTime)
			}
			sum, lowest, highest := expected[groupID], slices.Min(values), slices.Max(values)
			expected[groupID] = bounds{sum.minCount + min(lowest, 1), sum.maxCount + min(highest, 1), sum.minSum + lowest, sum.maxSum + highest}
			if shape.isLatestOnly && isReturned {
				break
			}
		}
	}
	for groupID, limits := range expected {
		result := returned[groupID]
		if result.rowCount < limits.minCount || result.rowCount > limits.maxCount || result.kwhSum >= 0 && (result.kwhSum < limits.minSum || result.kwhSum > limits.maxSum) {
			return fmt.Errorf("%w: the group of row %s is %+v, expected %+v", errWrongAnswer, formatReadingKey(int(groupID)), result, limits)
		}
		delete(returned, groupID)
	}
	for _, result := range returned {
		return fmt.Errorf("%w: %+v is outside the selection", errWrongAnswer, result)
	}
	return nil
}
