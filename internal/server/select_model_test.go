package server_test

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// The columns of every schema of a selectModel.
const (
	siteColumn = iota
	meterColumn
	timeColumn
	kwhColumn
	voltsColumn
	qualityColumn
	pulsesColumn
	flagColumn
	modelColumnCount
)

const modelColumns = "site text, meter bigint, time timestamptz, kwh numeric, volts double precision, quality text, pulses bigint binary, flag boolean"

var modelKeys = []string{
	"{site}#{meter:4}#{time:unix}", "{site}#{meter}#{time:unixms}", "r/{meter:3}{site}|{time:unix}", "{site}#{time:unix}#{meter:5}", "{meter:8}{time:unix}{site}",
}

// selectModel draws rows and queries, and evaluates the queries without the servers' code.
type selectModel struct {
	*rand.Rand
	f      *fixture
	schema *schema.Schema
	rows   map[string][]schema.Value
	// sortedKeys are the keys of rows.
	sortedKeys []string
	times      []time.Time
	berlin     *time.Location
	// formulas are those of the last query.
	formulas []aggregate.Formula
}

func drawOne[Element any](m *selectModel, elements ...Element) Element {
	return elements[m.IntN(len(elements))]
}

// newSelectModel stores series around both changes of daylight saving time: files, newer files that correct them, and a memtable.
// With every sixth seed, all rows are in the memtable, from which a reducer gathers them.
func newSelectModel(f *fixture, seed uint64) *selectModel {
	m := &selectModel{Rand: rand.New(rand.NewPCG(seed, 0)), f: f, rows: map[string][]schema.Value{}}
	ctx, template := f.t.Context(), modelKeys[seed%uint64(len(modelKeys))]
	hasFiles := seed%6 != 5
	require.NoError(f.t, f.table.SetSchema(ctx, client.TableSchema{Key: template, Columns: modelColumns, Family: family}))
	info, err := f.table.Describe(ctx)
	require.NoError(f.t, err)
	m.schema, err = schema.Decode(info.Attributes[schema.Attribute])
	require.NoError(f.t, err)
	m.berlin, err = time.LoadLocation("Europe/Berlin")
	require.NoError(f.t, err)
	for _, start := range []time.Time{time.Date(2026, 3, 28, 12, 0, 0, 0, time.UTC), time.Date(2026, 10, 24, 12, 0, 0, 0, time.UTC)} {
		var mutations []*client.Mutation
		for _, site := range []string{"a", "a b"} {
			for _, meter := range []int64{2, 9, 10, 11, 99, 100} {
				gapPercent, jitterSeconds := drawOne(m, 0, 0, 2, 30), drawOne(m, 0, 0, 0, 0, 60)
				for index := range 180 {
					if at := start.Add(time.Duration(900*index+m.IntN(jitterSeconds+1)) * time.Second); m.IntN(100) >= gapPercent {
						mutations = append(mutations, m.writeRow([]schema.Value{schema.NewText(site), schema.NewBigint(meter), schema.NewTimestamp(at.UnixMicro())}, meter%3 == 0))
						m.times = append(m.times, at)
					}
				}
			}
		}
		m.applyMutations(mutations, hasFiles)
	}
	for _, flushes := range []bool{hasFiles, false} {
		var mutations []*client.Mutation
		for _, key := range m.sortedKeys {
			switch m.IntN(300) {
			case 0:
				delete(m.rows, key)
				mutations = append(mutations, client.NewMutation([]byte(key)).DeleteRow())
			case 1:
				m.rows[key][kwhColumn] = schema.Value{}
				mutations = append(mutations, client.NewMutation([]byte(key)).DeleteColumn(family, "kwh"))
			case 2:
				mutations = append(mutations, m.writeRow(m.rows[key][:kwhColumn], true))
			}
		}
		m.applyMutations(mutations, flushes)
	}
	return m
}

func (m *selectModel) applyMutations(mutations []*client.Mutation, flushes bool) {
	_, err := m.f.table.MutateBatch(m.f.t.Context(), mutations)
	require.NoError(m.f.t, err)
	if m.sortedKeys = slices.Sorted(maps.Keys(m.rows)); flushes {
		require.NoError(m.f.t, m.f.table.Flush(m.f.t.Context()))
	}
}

// writeRow draws the cells of a row. An irregular one may lack some, or have a value that no vector holds.
func (m *selectModel) writeRow(parts []schema.Value, isIrregular bool) *client.Mutation {
	at := parts[timeColumn].GetInt64()
	key := strings.NewReplacer("{site}", parts[siteColumn].GetText(), "{meter}", parts[meterColumn].String(), "{time:unix}", fmt.Sprint(at/1e6), "{time:unixms}", fmt.Sprint(at/1e3)).Replace(m.schema.Definition.Key)
	for width := range 9 {
		key = strings.Replace(key, fmt.Sprintf("{meter:%d}", width), fmt.Sprintf("%0*d", width, parts[meterColumn].GetInt64()), 1)
	}
	if m.rows[key] == nil {
		m.rows[key] = append(parts, make([]schema.Value, modelColumnCount-len(parts))...)
	}
	texts := []string{
		kwhColumn: strconv.FormatFloat(float64(m.IntN(300)-20)/1000, 'f', -1, 64), voltsColumn: fmt.Sprintf("%d.%d", 228+m.IntN(4), 5*m.IntN(2)),
		qualityColumn: drawOne(m, "A", "A", "A", "A", "E", "M"), pulsesColumn: string(binary.BigEndian.AppendUint64(nil, uint64(m.IntN(50)))), flagColumn: drawOne(m, "t", "false"),
	}
	if isIrregular && m.IntN(30) == 0 {
		texts[kwhColumn], texts[voltsColumn] = drawOne(m, "1e-5", "0.2500", "123456789012345678901.5"), drawOne(m, "2.3e2", "-0")
		texts[pulsesColumn] = string(binary.BigEndian.AppendUint64(nil, math.MaxInt64-uint64(m.IntN(2))))
	}
	mutation := client.NewMutation([]byte(key)).Set(family, "other", []byte("x"))
	for index := kwhColumn; index < modelColumnCount; index++ {
		if column := &m.schema.Columns[index]; !isIrregular || m.IntN(8) > 0 {
			mutation.Set(family, column.Name, []byte(texts[index]))
			m.rows[key][index], _ = column.DecodeCell([]byte(texts[index]))
		}
	}
	return mutation
}

func (m *selectModel) drawColumn() int { return m.IntN(modelColumnCount + len(m.formulas)) }

func (m *selectModel) drawFormulas() {
	m.formulas = nil
	for operands, count := []int{kwhColumn, kwhColumn, pulsesColumn}, drawOne(m, 0, 0, 1, 3); len(m.formulas) < count; {
		formula := aggregate.Formula{Operator: aggregate.FormulaOperator(m.IntN(5)), Left: drawOne(m, operands...), Right: drawOne(m, operands...), Scale: drawOne(m, 0, 1, 2, 5, 18), Mode: schema.RoundingMode(m.IntN(4))}
		if formula.Operator == aggregate.FormulaConstant {
			formula.Constant = drawOne(m, schema.Value{}, schema.NewNumeric(-25, 1), schema.NewNumeric(400, 2), schema.NewNumeric(1<<55, 0), schema.NewNumeric(3, 17))
		}
		operands = append(operands, modelColumnCount+len(m.formulas), modelColumnCount+len(m.formulas))
		m.formulas = append(m.formulas, formula)
	}
}

// getRow returns the values of key, and then those of the formulas.
func (m *selectModel) getRow(key string) []schema.Value {
	values := slices.Clip(m.rows[key])
	for _, formula := range m.formulas {
		result, left, right := formula.Constant, values[formula.Left], values[formula.Right]
		if formula.Operator == aggregate.FormulaRound {
			right = left
		}
		if formula.Operator != aggregate.FormulaConstant && !left.IsNull() && !right.IsNull() {
			result = evaluateFormula(formula, left, right)
		}
		values = append(values, result)
	}
	return values
}

func evaluateFormula(formula aggregate.Formula, left, right schema.Value) schema.Value {
	scale := max(left.GetScale(), right.GetScale())
	a, b := left.GetLargeCoefficient(scale), right.GetLargeCoefficient(scale)
	switch formula.Operator {
	case aggregate.FormulaAdd:
		return schema.NewLargeNumeric(a.Add(a, b), scale)
	case aggregate.FormulaSubtract:
		return schema.NewLargeNumeric(a.Sub(a, b), scale)
	case aggregate.FormulaMultiply:
		return schema.NewLargeNumeric(a.Mul(left.GetLargeCoefficient(left.GetScale()), right.GetLargeCoefficient(right.GetScale())), left.GetScale()+right.GetScale())
	}
	divisor := schema.NewBigint(1).GetLargeCoefficient(scale)
	floor, remainder := new(big.Int).DivMod(left.GetLargeCoefficient(scale+formula.Scale), divisor, new(big.Int))
	halfOrder := new(big.Int).Lsh(remainder, 1).Cmp(divisor)
	if remainder.Sign() > 0 && []bool{halfOrder > 0 || halfOrder == 0 && a.Sign() > 0, a.Sign() < 0, false, true}[formula.Mode] {
		floor.Add(floor, big.NewInt(1))
	}
	return schema.NewLargeNumeric(floor, formula.Scale)
}

func (m *selectModel) drawOperand() aggregate.Operand {
	operand := aggregate.Operand{Column: timeColumn, TimeZone: "Europe/Berlin"}
	switch m.IntN(8) {
	case 0:
		operand.Function, operand.Unit = aggregate.TimeExtract, drawOne[aggregate.TimeUnit](m, "hour", "hour", "isodow", "dow", "minute", "doy", "month")
	case 1:
		operand.Function, operand.Unit, operand.IsLocal = aggregate.TimeTruncate, drawOne[aggregate.TimeUnit](m, "hour", "day", "month"), m.IntN(2) == 0
	case 2:
		operand.Function, operand.Stride, operand.Origin = aggregate.TimeBin, drawOne[int64](m, 1800e6, 7777e6), drawOne[int64](m, 0, 2e15+1)
	default:
		return aggregate.Operand{Column: m.drawColumn()}
	}
	return operand
}

func (m *selectModel) evaluateOperand(operand aggregate.Operand, values []schema.Value) schema.Value {
	value := values[operand.Column]
	if operand.Function == aggregate.TimeIdentity {
		return value
	}
	local := time.UnixMicro(value.GetInt64()).In(m.berlin)
	year, month, day := local.Date()
	switch operand.Function {
	case aggregate.TimeExtract:
		fields := []int{local.Hour(), cmp.Or(int(local.Weekday()), 7), int(local.Weekday()), local.Minute(), local.YearDay(), int(month)}
		return schema.NewBigint(int64(fields[slices.Index([]aggregate.TimeUnit{"hour", "isodow", "dow", "minute", "doy", "month"}, operand.Unit)]))
	case aggregate.TimeBin:
		binIndex := new(big.Int).Div(big.NewInt(value.GetInt64()-operand.Origin), big.NewInt(operand.Stride))
		return schema.NewTimestamp(operand.Origin + binIndex.Int64()*operand.Stride)
	}
	location, hour := m.berlin, 0
	if operand.IsLocal {
		location = time.UTC
	}
	if operand.Unit == "month" {
		day = 1
	} else if operand.Unit == "hour" && !operand.IsLocal {
		return schema.NewTimestamp(local.Truncate(time.Hour).UnixMicro())
	} else if operand.Unit == "hour" {
		hour = local.Hour()
	}
	return schema.NewTimestamp(time.Date(year, month, day, hour, 0, 0, 0, location).UnixMicro())
}

// drawConstant returns the operand of some row, or a value near it that no row may have.
func (m *selectModel) drawConstant(operand aggregate.Operand) schema.Value {
	value := m.evaluateOperand(operand, m.getRow(drawOne(m, m.sortedKeys...)))
	switch choice := m.IntN(30); {
	case choice == 0:
		return schema.Value{}
	case choice > 5:
	case value.Type == schema.TypeTimestamp:
		return schema.NewTimestamp(drawOne(m, value.GetInt64()+1, value.GetInt64()-1, -5, math.MaxInt64))
	case value.Type == schema.TypeBigint || value.Type == schema.TypeNumeric:
		return schema.AddNumerics(value, drawOne(m, schema.NewNumeric(5, 5), schema.NewNumeric(0, 2), schema.NewBigint(-1000), schema.NewBigint(math.MaxInt64)))
	case value.Type == schema.TypeDouble:
		return schema.NewDouble(drawOne(m, 229.1, math.NaN(), math.Inf(-1)))
	case value.Type == schema.TypeText:
		return schema.NewText(drawOne(m, "", "a#", "a!", "a|", "b"))
	}
	return value
}

func (m *selectModel) drawComparison(operand aggregate.Operand) aggregate.Predicate {
	predicate := aggregate.Predicate{Operator: aggregate.OperatorIsNull + aggregate.Operator(m.IntN(8)), Operand: operand}
	for count := drawOne(m, 0, 2, 3, 6); len(predicate.Values) < count && predicate.Operator == aggregate.OperatorIn || len(predicate.Values) == 0 && predicate.Operator > aggregate.OperatorIn; {
		predicate.Values = append(predicate.Values, m.drawConstant(operand))
	}
	return predicate
}

func (m *selectModel) drawPredicate(depth int) aggregate.Predicate {
	if depth == 0 || m.IntN(2) == 0 {
		return m.drawComparison(m.drawOperand())
	}
	predicate := aggregate.Predicate{Operator: aggregate.Operator(m.IntN(3))}
	for count := drawOne(m, 0, 2, 2, 2, 3); len(predicate.Children) < count && predicate.Operator != aggregate.OperatorNot || len(predicate.Children) == 0 && predicate.Operator == aggregate.OperatorNot; {
		predicate.Children = append(predicate.Children, m.drawPredicate(depth-1))
	}
	return predicate
}

// The results of evaluatePredicate, such that AND is the minimum.
const isFalse, isUnknown, isTrue = -1, 0, 1

func (m *selectModel) evaluatePredicate(predicate *aggregate.Predicate, values []schema.Value) (result int) {
	switch {
	case predicate == nil:
		return isTrue
	case predicate.Operator == aggregate.OperatorNot:
		return -m.evaluatePredicate(&predicate.Children[0], values)
	case predicate.Operator < aggregate.OperatorNot:
		sign := 1 - 2*int(predicate.Operator)
		result = isTrue
		for index := range predicate.Children {
			result = min(result, sign*m.evaluatePredicate(&predicate.Children[index], values))
		}
		return sign * result
	}
	value := m.evaluateOperand(predicate.Operand, values)
	if result = isFalse; predicate.Operator == aggregate.OperatorIsNull && value.IsNull() {
		return isTrue
	}
	for _, constant := range predicate.Values {
		if value.IsNull() || constant.IsNull() {
			result = max(result, isUnknown)
		} else if order := schema.Compare(value, constant); []bool{order == 0, order == 0, order != 0, order < 0, order <= 0, order > 0, order >= 0}[predicate.Operator-aggregate.OperatorIn] {
			result = isTrue
		}
	}
	return result
}

func (m *selectModel) drawSelect() *aggregate.Select {
	m.drawFormulas()
	query := &aggregate.Select{Schema: m.schema, Formulas: m.formulas, Filter: &aggregate.Predicate{}}
	for range m.IntN(4) {
		query.Filter.Children = append(query.Filter.Children, m.drawComparison(aggregate.Operand{Column: drawOne(m, siteColumn, meterColumn, timeColumn, timeColumn)}))
	}
	if m.IntN(3) == 0 {
		query.Filter.Children = append(query.Filter.Children, m.drawPredicate(2))
	}
	if m.IntN(6) == 0 {
		for range 1 + m.IntN(2) {
			query.SortKeys = append(query.SortKeys, aggregate.SortKey{Column: m.drawColumn(), IsDescending: m.IntN(2) == 0, AreNullsFirst: m.IntN(2) == 0})
			query.Columns = append(query.Columns, query.SortKeys[len(query.Columns)].Column)
		}
		query.Columns, query.TopRowCount = append(query.Columns, meterColumn, timeColumn, m.drawColumn()), drawOne(m, 1, 3, 40)
		return query
	}
	if m.IntN(3) == 0 {
		for range m.IntN(4) {
			query.Columns = append(query.Columns, m.drawColumn())
		}
		query.IsReverse, query.Limit, query.PrefixLimit, query.PrefixPartCount = m.IntN(2) == 0, drawOne(m, 0, 0, 1, 7, 500), drawOne(m, 0, 0, 1, 200), m.IntN(4)
		return query
	}
	for range m.IntN(3) {
		query.GroupKeys = append(query.GroupKeys, m.drawOperand())
	}
	for range 1 + m.IntN(3) {
		added := aggregate.Aggregate{Function: aggregate.Function(m.IntN(5)), Column: m.drawColumn()}
		if added.Function == aggregate.FunctionSum && added.Column < modelColumnCount {
			added.Column = drawOne(m, meterColumn, kwhColumn, kwhColumn, voltsColumn, pulsesColumn)
		}
		if m.IntN(2) == 0 {
			added.Filter = new(m.drawPredicate(2))
		}
		query.Aggregates = append(query.Aggregates, added)
	}
	return query
}

// evaluateSelect returns rows, or one partial group for each row.
func (m *selectModel) evaluateSelect(query *aggregate.Select) (results [][]schema.Value) {
	keys, prefixCounts := slices.Clone(m.sortedKeys), map[[3]schema.Value]int{}
	if query.IsReverse {
		slices.Reverse(keys)
	}
	for _, key := range keys {
		values := m.getRow(key)
		if m.evaluatePredicate(query.Filter, values) != isTrue || query.Limit > 0 && len(results) == query.Limit {
			continue
		}
		var prefix [3]schema.Value
		for index, column := range m.schema.ListKeyColumns(query.PrefixPartCount) {
			prefix[index] = values[column]
		}
		if query.PrefixLimit > 0 {
			if prefixCounts[prefix]++; prefixCounts[prefix] > query.PrefixLimit {
				continue
			}
		}
		var result []schema.Value
		for _, column := range query.Columns {
			result = append(result, values[column])
		}
		for _, operand := range query.GroupKeys {
			result = append(result, m.evaluateOperand(operand, values))
		}
		for _, function := range query.Aggregates {
			value := values[function.Column]
			if function.Function == aggregate.FunctionCountRows {
				value = schema.NewBigint(1)
			}
			if m.evaluatePredicate(function.Filter, values) != isTrue {
				value = schema.Value{}
			}
			if function.Function <= aggregate.FunctionCount {
				value = schema.NewBigint(int64(min(value.Type, 1)))
			} else if function.Function == aggregate.FunctionSum && value.Type == schema.TypeBigint {
				value = schema.NewNumeric(value.GetInt64(), 0)
			}
			result = append(result, value)
		}
		results = append(results, result)
	}
	return results
}

// keepTopRows takes results that start with the sort keys.
func keepTopRows(query *aggregate.Select, results [][]schema.Value) [][]schema.Value {
	slices.SortStableFunc(results, func(a, b []schema.Value) (order int) {
		for index, key := range slices.Backward(query.SortKeys) {
			signs := map[bool]int{false: 1, true: -1}
			if left, right := a[index], b[index]; left.IsNull() != right.IsNull() {
				order = signs[left.IsNull() == key.AreNullsFirst]
			} else if !left.IsNull() {
				order = cmp.Or(signs[key.IsDescending]*schema.Compare(left, right), order)
			}
		}
		return order
	})
	return results[:min(len(results), query.TopRowCount)]
}

// formatResults combines partial groups. The doubles are multiples of a half, so their sums are exact.
func formatResults(query *aggregate.Select, results [][]schema.Value) (lines []string) {
	if query.SortKeys != nil {
		results = keepTopRows(query, results)
	}
	groups := map[string]int{}
	var combined [][]schema.Value
	for _, result := range results {
		var identity []byte
		for _, value := range result[:len(query.GroupKeys)] {
			identity = value.AppendEncoding(identity)
		}
		position, isFound := groups[string(identity)]
		if !isFound || len(query.Aggregates) == 0 {
			groups[string(identity)], combined = len(combined), append(combined, slices.Clone(result))
			continue
		}
		for index, function := range query.Aggregates {
			value := &combined[position][len(query.GroupKeys)+index]
			*value = function.Function.Combine(*value, result[len(query.GroupKeys)+index])
		}
	}
	for _, result := range combined {
		var line strings.Builder
		for _, value := range result {
			line.WriteString(value.Type.String() + " " + value.String() + ", ")
		}
		lines = append(lines, line.String())
	}
	return lines
}
