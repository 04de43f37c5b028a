package aggregate

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// Rows of memtables and row blocks arrive one by one. Those that continue a series need only the
// end of their key decoded. If their cells are numbers, they are also gathered into a batch.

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
}

// planGathering follows the compilation of the plan.
func (r *Reducer) planGathering() {
	// A batch would round a sum of doubles differently than SQL does.
	sumsDoubles := slices.ContainsFunc(r.accumulators, func(a *accumulator) bool {
		return a.function == FunctionSum && r.columns[a.column].Type == schema.TypeDouble
	})
	for _, cell := range r.cells {
		if cell.gathered.Format = (columnar.Format{Kind: columnar.KindDecimal, Length: 1}); cell.IsBinary {
			cell.gathered.Format = columnar.Format{Kind: columnar.KindInteger, Length: 8}
		}
		if !cell.readsNumbers(cell.gathered.Format) {
			return
		}
	}
	if r.hasGroups() && !r.IsReverse && !sumsDoubles {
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

// gatherRow adds a row of the series to the batch, and reports whether it has.
func (r *Reducer) gatherRow(source *row.Row, variable int64) bool {
	s, keys := &r.series, &r.keys
	if s.gatheredCount == s.maxGatheredCount || r.isFull || !keys.isLocated || !keys.isInside || keys.hasPassed(source.Key, keys.boundary) {
		return false
	}
	if len(r.cells) > 0 && r.Query == nil && string(source.Layout) != string(r.layout) {
		r.locateCells(source.Layout)
	}
	rest := source.Data
	for _, cell := range r.cells {
		if cell.skippedCount < 0 {
			return false
		}
		var value []byte
		value, rest = row.SkipColumns(rest, cell.skippedCount)
		number, isNumber := cell.gathered.ParseValue(value)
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
	r.ValidRowCount++
	return true
}

// reduceGatheredRows precedes any other change of the values or the groups. No such row can fail to fit.
func (r *Reducer) reduceGatheredRows() {
	count := r.series.gatheredCount
	if count == 0 {
		return
	}
	r.series.gatheredCount, r.ValidRowCount, r.batchRowCount, r.variables = 0, r.ValidRowCount-count, count, r.variables[:0]
	r.work += count * keyWork
	r.vectors = nil // The cells leave their block.
	for _, cell := range r.cells {
		cell.stored, cell.hasNumbers, cell.usesDictionary = &cell.gathered, true, false
		cell.codes, cell.numbers, cell.present = nil, cell.gatheredNumbers[:count], nil
	}
	if r.variable >= 0 {
		r.values[r.variable] = newKeyValue(r.columns[r.variable].Type, r.runs[0].first)
	}
	if count >= minBatchRowCount && r.computeMasks() {
		r.work += batchWork + count*r.termCount/vectorTermsPerWork
		r.addRows(0, count)
		return
	}
	for index := range count {
		r.loadRow(index)
		r.reduceValues()
	}
}

// adaptFormats lets the next rows be gathered if their decimals are spelled like the pending ones.
func (r *Reducer) adaptFormats() {
	for _, cell := range r.cells {
		if format, isDecimal := cell.gathered.AdaptToDecimal(cell.pending); isDecimal && cell.isPending && cell.readsNumbers(format) {
			cell.gathered.Format = format
		}
	}
}
