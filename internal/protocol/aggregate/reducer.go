package aggregate

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

const (
	// A page ends after maxPageWork, which is about as many nanoseconds. The others are the cost of a key and of a
	// batch, and those of one term in a row, in an interval of the variable, and in a vector.
	maxPageWork                                                   = 2_000_000
	keyWork, batchWork, rowWork, intervalWork, vectorTermsPerWork = 50, 200, 20, 10, 2
	// A page also ends when its results have maxResultBytes, where a value of a group counts for groupValueBytes.
	maxResultBytes, groupValueBytes = 1 << 20, 48
)

// Reducer is the row.Reducer of one page of a Plan.
//
// It has two inputs, a row and a run of a columnar block, and one set of accumulators. A run is
// divided into batches, and rows are gathered into them. Their rows that the vectors do not decide, the exceptions, take the row path.
type Reducer struct {
	Plan
	// InvalidKey is that of the first row that does not fit, and ValidRowCount rows that were read precede it.
	// Under a Query, InvalidPrefix names its group, unless its key is invalid.
	InvalidKey, InvalidPrefix []byte
	ValidRowCount             int
	// Memory, unless nil, is charged for large results.
	Memory *admission.Reservation

	columns []schema.Column
	// variable is the column of the digits that end a key, or -1. queryColumn is the first that a Query adds.
	variable, queryColumn int
	// keyTimeIndex is the key part that has the time of a Query, or -1.
	keyTimeIndex int
	// cells are stored, and formulas computed.
	cells, formulas []*cellInput
	filter          *condition
	groupKeys       []*operand
	accumulators    []*accumulator
	termCount       int
	keys            keyFilter
	ranking
	// stage is that of the cells that findCell adds.
	stage stage

	// values has the current row's element for each column that the plan reads.
	values []schema.Value
	shape  keyShape
	series seriesState
	// layout is that of the last row outside a block.
	layout []byte
	// key is that of the current row, or nil if that is the block's row at rowIndex.
	key      []byte
	rowIndex int
	batchState

	*groupStorage
	rowKeys    []schema.Value
	groupCount int32
	lastGroup  int32
	identity   []byte

	output                         []byte
	resultCount, resultBytes, work int
	// isFull is set once the page takes no more rows. It then ends at resumeKey.
	isFull    bool
	resumeKey []byte
	err       error
	// memoryErr fails the whole page.
	memoryErr error
}

// NewReducer returns the reducer of a valid plan.
func NewReducer(plan *Plan) *Reducer {
	r := &Reducer{Plan: *plan, variable: -1, lastGroup: -1, groupStorage: groupStoragePool.Get().(*groupStorage)}
	r.keys.plan, r.generation = &r.Plan, 1
	if r.Schema != nil {
		last := r.Schema.KeyParts[len(r.Schema.KeyParts)-1]
		r.columns = slices.Clip(r.Schema.Columns)
		for range r.Formulas {
			r.columns = append(r.columns, formulaColumn)
		}
		if lastType := r.columns[last.Column].Type; last.Width > 0 && last.Separator == "" && (lastType == schema.TypeBigint || lastType == schema.TypeTimestamp) {
			r.variable = last.Column
		}
	}
	if r.Query != nil {
		r.addQuery()
	}
	r.values, r.termCount = make([]schema.Value, len(r.columns)), 1+len(r.Columns)+len(r.SortKeys)+len(r.GroupKeys)+len(r.Aggregates)
	r.filter = r.compileFilter(r.Filter)
	r.stage = stageSortKeys
	for _, key := range r.SortKeys {
		if r.findCell(key.Column); r.bound == nil {
			r.bound = &condition{operand: &operand{Operand: Operand{Column: key.Column}}, scope: r.getScope(key.Column)}
		}
	}
	r.stage = stageResults
	for _, column := range r.Columns {
		r.findCell(column)
	}
	for _, key := range r.GroupKeys {
		compiled := r.compileOperand(key)
		if r.groupKeys = append(r.groupKeys, compiled); key.Column == r.variable {
			r.variableKeys, r.intervalKeys = append(r.variableKeys, compiled), append(r.intervalKeys, 0)
		} else if cell := r.findCell(key.Column); cell != nil {
			r.cellKeys = append(r.cellKeys, cell)
		} else {
			r.constantColumns = append(r.constantColumns, key.Column)
		}
	}
	r.rowKeys, r.constantKeys = make([]schema.Value, len(r.groupKeys)), make([]schema.Value, len(r.groupKeys))
	for _, aggregate := range r.Aggregates {
		a := &accumulator{function: aggregate.Function, filter: r.compileFilter(aggregate.Filter)}
		if a.function != FunctionCountRows {
			if a.column, a.cell = aggregate.Column, r.findCell(aggregate.Column); a.cell != nil && a.function > FunctionCount {
				a.cell.needsNumbers = true
			}
		}
		if last := len(r.accumulators) - 1; last >= 0 && a.function == FunctionMax && a.cell != nil && a.filter == nil &&
			r.Aggregates[last] == (Aggregate{Function: FunctionMin, Column: a.column}) {
			r.accumulators[last].maximum, a.followsMinimum = a, true
		}
		if len(r.accumulators) == len(r.aggregateResults) {
			r.aggregateResults = append(r.aggregateResults, new(aggregateResults))
		}
		a.aggregateResults, r.accumulators = r.aggregateResults[len(r.accumulators)], append(r.accumulators, a)
	}
	slices.SortFunc(r.cells, func(a, b *cellInput) int { return a.Cell.Compare(b.Cell) })
	if r.Query == nil {
		r.locateCells(nil)
	}
	r.planGathering()
	return r
}

func (r *Reducer) compileFilter(p *Predicate) *condition {
	if p == nil {
		return nil
	}
	c := r.compileCondition(p, false)
	r.addVariableConditions(c)
	return c
}

func (r *Reducer) compileOperand(o Operand) *operand {
	r.findCell(o.Column)
	compiled := &operand{Operand: o, query: r.Query}
	if !o.isColumn() {
		compiled.rules, _ = loadRules(o.TimeZone) // Validate has loaded it.
	}
	if o.Column == r.variable {
		r.variableOperands = append(r.variableOperands, compiled)
	}
	return compiled
}

func (r *Reducer) getScope(column int) scope {
	switch {
	case column == r.variable:
		return scopeVariable
	case r.columns[column].KeyIndex < 0:
		return scopeCell
	default:
		return scopeConstant
	}
}

// findCell returns the input of a column, which it adds if necessary, or nil for a key part.
func (r *Reducer) findCell(column int) *cellInput {
	if r.columns[column].KeyIndex >= 0 {
		return nil
	}
	inputs := r.cells
	isFormula := len(r.Formulas) > 0 && column >= len(r.Schema.Columns)
	if isFormula {
		inputs = r.formulas
	}
	for _, cell := range inputs {
		if cell.index == column {
			return cell
		}
	}
	cell := &cellInput{Column: &r.columns[column], index: column, isFirst: r.Query != nil, stage: r.stage}
	if isFormula {
		r.compileFormula(cell)
	} else {
		r.cells = append(r.cells, cell)
	}
	return cell
}

// ReduceRow implements row.Reducer.
func (r *Reducer) ReduceRow(buffer []byte, source *row.Row) []byte {
	record := row.Record{Key: source.Key, Data: source.Data}
	if r.enterLayout(source.Layout); r.isFull {
		return buffer
	}
	if r.hasGroups() && r.countGatherableRows() > 0 && r.gatherRecord(&record, true) {
		r.ValidRowCount++
		return buffer
	}
	r.output = buffer
	r.reduceGatheredRows()
	r.reduceRecord(&record)
	return r.output
}

func (r *Reducer) enterLayout(layout []byte) {
	if len(r.cells) > 0 && r.Query == nil && string(layout) != string(r.layout) {
		r.locateCells(layout)
	}
}

// ReduceRecords implements merge.RecordReducer.
func (r *Reducer) ReduceRecords(buffer, layout []byte, records []row.Record) []byte {
	r.output = buffer
	r.enterLayout(layout)
	for keys := &r.keys; len(records) > 0 && !r.isFull; {
		count := r.gatherRecords(records)
		if count == 0 {
			r.reduceGatheredRows()
			if r.reduceRecord(&records[0]); keys.isLocated && !keys.isInside {
				count = sort.Search(len(records)-1, func(index int) bool { return keys.hasPassed(records[index+1].Key, keys.boundary) })
				r.work += count * rowWork
			}
			count++
		}
		records = records[count:]
	}
	return r.output
}

// reduceRecord takes the row path.
func (r *Reducer) reduceRecord(record *row.Record) {
	if !r.admitRow(record.Key) {
		return
	}
	variable, isInSeries := r.parseSeriesKey(record.Key)
	if r.key = record.Key; !isInSeries {
		if !r.readKey(record.Key) {
			return
		}
		r.startSeries()
	} else if r.variable >= 0 {
		r.values[r.variable] = newKeyValue(r.columns[r.variable].Type, variable)
	}
	if r.findCells(record.Data); isInSeries && r.series.maxGatheredCount > 0 {
		r.adaptFormats()
	}
	r.reduceValues()
}

// findCells makes the newest version of each of r.cells pending, or its value NULL.
func (r *Reducer) findCells(rest []byte) {
	for _, cell := range r.cells {
		if cell.isPending = cell.skippedCount >= 0; cell.isPending {
			cell.pending, rest = row.SkipColumns(rest, cell.skippedCount)
		} else {
			r.values[cell.index] = schema.Value{}
		}
	}
}

// locateCells sets the skippedCount of each of r.cells.
func (r *Reducer) locateCells(layout []byte) {
	r.layout = append(r.layout[:0], layout...)
	var names row.ColumnReader
	names.Reset(layout)
	hasName, skippedCount := names.Next(), 0
	for _, cell := range r.cells {
		for hasName && names.Column.Compare(cell.Cell) < 0 {
			hasName, skippedCount = names.Next(), skippedCount+1
		}
		if cell.skippedCount = -1; hasName && names.Column.Compare(cell.Cell) == 0 {
			cell.skippedCount, skippedCount = skippedCount, 0
		}
	}
}

func (r *Reducer) isOverBudget() bool {
	return r.work > maxPageWork || r.resultBytes > maxResultBytes || r.Limit > 0 && r.resultCount == r.Limit
}

// admitRow reports whether the page reads the row with key.
func (r *Reducer) admitRow(key []byte) bool {
	if r.isOverBudget() {
		r.stopAt(key)
		return false
	}
	r.work += keyWork
	return r.keys.admitKey(key)
}

// stopAt ends the page before key.
func (r *Reducer) stopAt(key []byte) {
	if r.isFull, r.resumeKey = true, bytes.Clone(key); r.IsReverse {
		r.resumeKey = append(r.resumeKey, 0)
	}
}

func (r *Reducer) rejectRow(err error) {
	r.err, r.InvalidKey = err, bytes.Clone(r.getKey())
	r.stopAt(r.InvalidKey)
}

func (r *Reducer) getKey() []byte {
	if r.key == nil {
		r.nextKey = r.block.AppendKey(r.nextKey[:0], r.rowIndex)
		return r.nextKey
	}
	return r.key
}

// readKey makes key the current one, sets its values and shape, and reports whether it fits.
func (r *Reducer) readKey(key []byte) (fits bool) {
	if r.key, r.series.maxKeyBytes = key, 0; r.Schema != nil {
		if fits, err := r.DecodeKey(key, r.values); !fits {
			if err != nil {
				r.rejectRow(err)
			}
			return false
		}
		r.shape = keyShape{}
		if last := &r.Schema.KeyParts[len(r.Schema.KeyParts)-1]; last.Separator == "" && (r.Query != nil || r.variable >= 0) {
			r.shape = keyShape{digitCount: last.Width, multiplier: last.Multiplier}
		}
	}
	if r.Query != nil {
		if err := r.readQueryKey(key); err != nil {
			r.rejectRow(err)
		}
	}
	return r.err == nil
}

// decodeCells decodes the pending cells of a stage, computes its formulas, and reports whether all fit.
func (r *Reducer) decodeCells(current stage) (fits bool) {
	for _, cell := range r.cells {
		if !cell.isPending || cell.stage != current {
			continue
		}
		if r.values[cell.index], fits = cell.DecodeCell(cell.pending); !fits {
			if r.rejectRow(cell.NewCellError(r.getKey(), cell.pending)); r.Query != nil {
				r.evaluateGroupKeys()
				r.InvalidPrefix = appendGroupPrefix(nil, r.rowKeys)
			}
			return false
		}
		r.work += len(cell.pending) / 4
	}
	for _, cell := range r.formulas {
		if f := cell.formula; cell.stage == current && len(f.operands) == 0 {
			r.values[cell.index] = f.Constant
		} else if cell.stage == current {
			result := f.computeValue(r.values[f.Left], r.values[f.operands[len(f.operands)-1].index])
			if result.IsOverflowed() {
				r.rejectRow(fmt.Errorf("row %q: %w", r.getKey(), schema.ErrNumericOverflow))
				return false
			}
			r.values[cell.index], r.work = result, r.work+rowWork*len(result.GetText())
		}
	}
	return true
}

// reduceValues is the row path. A cell that only a rejected row has is not read, so a filter can exclude an invalid row.
func (r *Reducer) reduceValues() {
	r.work += r.termCount * rowWork
	if r.filter != nil && !r.decodeCells(stageFilter) {
		return
	}
	isSelected := r.filter == nil || r.filter.evaluate(r.values)
	if isSelected && r.bound != nil {
		isSelected = r.decodeCells(stageSortKeys) && r.rankRow()
	}
	if isSelected && !r.decodeCells(stageResults) {
		return
	}
	if isSelected && !r.hasGroups() {
		r.appendRow()
	} else if isSelected {
		group := r.findGroup()
		for _, a := range r.accumulators {
			if value := r.values[a.column]; (a.cell == nil || !value.IsNull()) && (a.filter == nil || a.filter.evaluate(r.values)) {
				if a.function > FunctionSum {
					r.resultBytes += max(len(value.GetText())-len(a.results[group].GetText()), 0)
				}
				a.addValue(group, value)
			}
		}
	}
	r.ValidRowCount += convertFlag(r.err == nil)
}

func (r *Reducer) appendRow() {
	byteCount, start := 0, len(r.output)
	for _, column := range r.Columns {
		byteCount += len(r.values[column].GetText())
	}
	if err := r.checkResultSize(byteCount); err != nil {
		r.rejectRow(fmt.Errorf("row %q: %w", r.getKey(), err))
	}
	if r.err != nil || !r.reserveResultBytes(byteCount) {
		return
	}
	r.output = appendNumbers(r.output, len(r.Columns))
	for _, column := range r.Columns {
		r.output = r.values[column].AppendEncoding(r.output)
	}
	r.resultCount, r.resultBytes = r.resultCount+1, r.resultBytes+len(r.output)-start
	if r.PrefixLimit > 0 {
		r.keys.countResult(r.getKey())
	}
}

// GetResumeKey returns where the next page of keys starts, given where the scan of this one has stopped.
func (r *Reducer) GetResumeKey(keys row.Range, scanResumeKey []byte, isScanEnd bool) (resumeKey []byte, isEnd bool) {
	seekKey, isExhausted := r.GetSeekKey()
	switch {
	case r.isFull:
		return r.resumeKey, false
	case isScanEnd || isExhausted:
		return nil, true
	case seekKey == nil || r.keys.hasPassed(scanResumeKey, seekKey):
		return bytes.Clone(scanResumeKey), false
	case r.IsReverse:
		return clipBound(seekKey), bytes.Compare(clipBound(seekKey), keys.Start) <= 0
	default:
		return clipBound(seekKey), !keys.EndsAfter(seekKey)
	}
}
