package aggregate

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// Rows of memtables and row blocks arrive one by one. Those that continue a series need only the
// end of their key decoded. If their cells are numbers or short, they are also gathered into a batch.

// maxGatheredRowCount bounds such a batch.
const maxGatheredRowCount = 256

// seriesState is what the last key that was decoded whole shares with the following ones.
type seriesState struct {
	// A key of minKeyBytes to maxKeyBytes that starts with prefix differs from that one only
	// as the Reducer's shape permits. maxKeyBytes is 0 if no key is known to.
	prefix                   []byte
	minKeyBytes, maxKeyBytes int
	variable                 int64
	// gatheredCount rows have been admitted but not reduced. The Reducer's runs and the gatheredNumbers
	// of its cells describe them. maxGatheredCount is 0 if the plan has no use for batches.
	gatheredCount, maxGatheredCount int
	// gatheredCells are the Reducer's cells up to the last that is not late.
	gatheredCells []*cellInput
}

// planGathering follows the compilation of the plan.
func (r *Reducer) planGathering() {
	// A batch would round a sum of doubles differently than SQL does.
	sumsDoubles := slices.ContainsFunc(r.accumulators, func(a *accumulator) bool {
		return a.function == FunctionSum && r.columns[a.column].Type == schema.TypeDouble
	})
	// Only with such a constant can a formula of gathered numbers overflow.
	hasLongConstant := slices.ContainsFunc(r.Formulas, func(f Formula) bool { return f.Constant.GetText() != "" || f.Constant.GetScale() > maxFormulaScale })
	for index, cell := range r.cells {
		if r.isLate(cell) {
			continue
		}
		if cell.gathered.Format = (columnar.Format{Kind: columnar.KindDecimal, Length: 1}); cell.IsBinary {
			cell.gathered.Format = columnar.Format{Kind: columnar.KindInteger, Length: 8}
		}
		if r.series.gatheredCells = r.cells[:index+1]; !cell.readsNumbers(cell.gathered.Format) {
			if cell.gathered.Format = shortValueFormat; cell.needsNumbers || cell.IsBinary {
				return
			}
			cell.shortValues.enterBlock(shortValueFormat)
		}
	}
	if (r.hasGroups() || r.filter != nil || r.bound != nil) && !r.IsReverse && !sumsDoubles && !hasLongConstant {
		r.series.maxGatheredCount = min(maxGatheredRowCount, maxBatchValueCount/r.termCount)
	}
}

// startSeries follows a readKey whose key fits.
func (r *Reducer) startSeries() {
	s, shape, key := &r.series, &r.shape, r.key
	switch {
	case shape.digitCount > int(columnar.MaxDecimalSuffix):
	case shape.digitCount > 0:
		s.prefix, s.minKeyBytes, s.maxKeyBytes = append(s.prefix[:0], key[:len(key)-shape.digitCount]...), len(key), len(key)
	case r.Schema == nil && shape.groupBytes <= len(key):
		s.prefix, s.minKeyBytes, s.maxKeyBytes = append(s.prefix[:0], key[:shape.groupBytes]...), shape.groupBytes, row.MaxKeyBytes
	}
	if r.variable >= 0 {
		s.variable = r.values[r.variable].GetInt64()
	}
}

// parseSeriesKey returns the variable of a key that continues the series.
func (r *Reducer) parseSeriesKey(key []byte) (variable int64, isInSeries bool) {
	s := &r.series
	if len(key) > s.maxKeyBytes || len(key) < s.minKeyBytes || len(s.prefix) > 0 && string(key[:len(s.prefix)]) != string(s.prefix) {
		return 0, false
	}
	if r.shape.digitCount == 0 {
		return s.variable, true
	}
	number, isValid := columnar.ParseDigits(key[len(s.prefix):])
	if r.shape.multiplier == 0 {
		return s.variable, isValid
	}
	return int64(number) * r.shape.multiplier, isValid
}

// countGatherableRows returns how many more rows the batch can take.
func (r *Reducer) countGatherableRows() int {
	if keys := &r.keys; !keys.isLocated || !keys.isInside {
		return 0
	}
	return r.series.maxGatheredCount - r.series.gatheredCount
}

// gatherRecords takes the leading records that continue the series, and returns their number. With groups, they stay in the batch.
func (r *Reducer) gatherRecords(records []row.Record) (count int) {
	records = records[:min(len(records), r.countGatherableRows())]
	if len(records) == 0 || !r.hasGroups() && (len(records) < minBatchRowCount || r.isOverBudget()) {
		return 0
	}
	reachesBoundary := r.keys.hasPassed(records[len(records)-1].Key, r.keys.boundary)
	for count < len(records) && r.gatherRecord(&records[count], reachesBoundary) {
		count++
	}
	if r.hasGroups() {
		r.ValidRowCount += count
	} else if count > 0 {
		return r.selectRecords(records[:count])
	}
	return count
}

// gatherRecord adds a row of the series to the batch, and reports whether it has.
func (r *Reducer) gatherRecord(record *row.Record, reachesBoundary bool) bool {
	s, keys := &r.series, &r.keys
	variable, isInSeries := r.parseSeriesKey(record.Key)
	if !isInSeries || reachesBoundary && keys.hasPassed(record.Key, keys.boundary) {
		return false
	}
	rest := record.Data
	for _, cell := range s.gatheredCells {
		var value []byte
		if cell.skippedCount >= 0 {
			value, rest = row.SkipColumns(rest, cell.skippedCount)
		}
		var number int64
		var isNumber bool
		switch {
		case cell.gathered.Kind == columnar.KindBytes: // It is late.
			continue
		case cell.skippedCount < 0:
		case cell.gathered.Format == shortValueFormat:
			number, isNumber = packShortValue(value)
			isNumber = isNumber && cell.shortValues.numbers[uint8(number)] == number
		default:
			number, isNumber = cell.gathered.ParseValue(value)
		}
		if !isNumber {
			return false
		}
		if s.gatheredCount == len(cell.gatheredNumbers) {
			cell.gatheredNumbers = append(cell.gatheredNumbers, 0)
		}
		cell.gatheredNumbers[s.gatheredCount] = number
	}
	if s.gatheredCount++; s.gatheredCount == 1 {
		r.runs = append(r.runs[:0], keyRun{first: variable})
	}
	switch run := &r.runs[len(r.runs)-1]; {
	case run.first+run.step*int64(run.count) == variable:
		run.count++
	case run.count == 1:
		run.step, run.count = variable-run.first, 2
	default:
		r.runs = append(r.runs, keyRun{first: variable, count: 1})
	}
	return true
}

// loadGatheredRows makes them the batch, and reports whether it has masks.
func (r *Reducer) loadGatheredRows() (hasMasks bool) {
	count := r.series.gatheredCount
	r.series.gatheredCount, r.batchRowCount, r.variables = 0, count, r.variables[:0]
	r.work += count*keyWork + batchWork + count*r.termCount/vectorTermsPerWork
	r.vectors = nil // The cells leave their block.
	for _, cell := range r.series.gatheredCells {
		if !r.isLate(cell) {
			isShort := cell.gathered.Format == shortValueFormat
			cell.stored, cell.hasNumbers, cell.usesDictionary, cell.dictionary = &cell.gathered, !isShort, isShort, &cell.shortValues
			cell.codes, cell.numbers, cell.present = nil, cell.gatheredNumbers[:count], nil
		}
	}
	if r.variable >= 0 {
		r.values[r.variable] = newKeyValue(r.columns[r.variable].Type, r.runs[0].first)
	}
	return count >= minBatchRowCount && r.computeMasks()
}

// selectRecords passes those of the gathered records that the masks select to the row path. It returns how many it has read.
func (r *Reducer) selectRecords(records []row.Record) (count int) {
	isMasked := r.loadGatheredRows() && r.selected != nil
	for ; count < len(records) && !r.isFull && r.keys.isInside; count++ {
		if isMasked && r.selected[count] == 0 {
			r.ValidRowCount++
		} else {
			r.reduceRecord(&records[count])
		}
	}
	return count
}

// reduceGatheredRows precedes any other change of the values or the groups. No such row can fail to fit.
func (r *Reducer) reduceGatheredRows() {
	count := r.series.gatheredCount
	if count == 0 {
		return
	}
	if r.ValidRowCount -= count; r.loadGatheredRows() {
		r.addRows(0, count)
		return
	}
	for index := range count {
		r.loadRow(index)
		r.reduceValues()
	}
}

// adaptFormats lets the next rows be gathered if their decimals are spelled like the pending ones, or their short values are equal.
func (r *Reducer) adaptFormats() {
	for _, cell := range r.series.gatheredCells {
		if !cell.isPending || r.isLate(cell) {
			continue
		}
		if cell.gathered.Format == shortValueFormat {
			if number, isShort := packShortValue(cell.pending); isShort && cell.shortValues.isFree(number) {
				cell.listValue(&cell.shortValues, number, cell.pending)
			}
		} else if format, isDecimal := cell.gathered.AdaptToDecimal(cell.pending); isDecimal && cell.readsNumbers(format) {
			cell.gathered.Format = format
		}
	}
}
