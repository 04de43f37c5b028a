package aggregate

import (
	"math"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// span is the rows [start, end) of a batch, whose selected ones are in one group.
type span struct{ start, end, group int32 }

// accumulator is an aggregate's result for each group of the page.
type accumulator struct {
	function Function
	column   int
	// cell is nil for a key part and for FunctionCountRows.
	cell   *cellInput
	filter *condition
	*aggregateResults
	// A minimum also adds the batches to the maximum of the same rows, if that follows it.
	maximum        *accumulator
	followsMinimum bool
	// mask has the rows of the batch that count.
	mask, maskBuffer []uint8
	// window has the batch if isInWindow is set.
	window     windowSums
	isInWindow bool
}

func (a *accumulator) addGroup() {
	if a.function <= FunctionCount {
		a.counts = append(a.counts, 0)
	} else {
		a.results = append(a.results, schema.Value{})
	}
}

func (a *accumulator) getResult(group int) schema.Value {
	if a.function <= FunctionCount {
		return schema.NewBigint(a.counts[group])
	}
	result := a.results[group]
	if a.function == FunctionSum && result.Type == schema.TypeBigint {
		return schema.NewNumeric(result.GetInt64(), 0)
	}
	return result
}

// addValue adds a value that is not NULL.
func (a *accumulator) addValue(group int32, value schema.Value) {
	if a.function <= FunctionCount {
		a.counts[group]++
		return
	}
	result := &a.results[group]
	if coefficient, isSmall := value.GetSmallCoefficient(); isSmall && a.function == FunctionSum {
		if result.AddCoefficient(coefficient, value.GetScale()) {
			return
		}
	} else if previous, isAlike := result.GetSmallCoefficient(); isSmall && isAlike && result.GetScale() == value.GetScale() {
		if coefficient != previous && (coefficient < previous) == (a.function == FunctionMin) {
			*result = value
		}
		return
	}
	*result = a.function.Combine(*result, value)
}

// addSpans adds rows of the batch, none of which is an exception.
func (r *Reducer) addSpans(a *accumulator, spans []span) {
	switch {
	case a.function <= FunctionCount:
		for _, rows := range spans {
			a.counts[rows.group] += int64(countSelected(a.mask, rows))
		}
	case a.cell == nil:
		for _, rows := range spans {
			r.addKeyParts(a, rows)
		}
	case a.cell.formula != nil && a.cell.hasVaryingScale():
		a.addVaryingValues(spans)
	case !a.cell.hasNumbers || a.followsMinimum: // Without numbers, each row is absent or an exception.
	case a.function == FunctionSum:
		a.addSums(spans)
	default:
		for _, rows := range spans {
			a.addExtreme(rows)
		}
	}
}

// addKeyParts uses that a key part never decreases within a batch.
func (r *Reducer) addKeyParts(a *accumulator, rows span) {
	index, step := rows.start, int32(1)
	if a.function == FunctionMax {
		index, step = rows.end-1, -1
	}
	for ; index >= rows.start && index < rows.end; index += step {
		if a.mask == nil || a.mask[index] != 0 {
			r.loadVariable(int(index))
			if a.addValue(rows.group, r.values[a.column]); a.function != FunctionSum {
				return
			}
		}
	}
}

// maxSummedMagnitude bounds the numbers of which a block's sum fits into an int64.
const maxSummedMagnitude = math.MaxInt64 / columnar.MaxRowCount

func (a *accumulator) addSums(spans []span) {
	cell, numbers, mask, results := a.cell, a.cell.numbers, a.mask, a.results
	scale, isDouble := int(cell.stored.Scale), cell.Type == schema.TypeDouble
	for _, rows := range spans {
		result := &results[rows.group]
		if rows.end-rows.start == 1 && (mask != nil && mask[rows.start] == 0 || result.AddCoefficient(numbers[rows.start], scale)) {
			continue
		}
		sum, magnitude, hasValue := sumNumbers(numbers, mask, rows)
		switch {
		case !hasValue:
		case magnitude > maxSummedMagnitude:
			for index := rows.start; index < rows.end; index++ {
				if a.mask == nil || a.mask[index] != 0 {
					*result = FunctionSum.Combine(*result, cell.convertNumber(cell.numbers[index]))
				}
			}
		case isDouble:
			*result = FunctionSum.Combine(*result, schema.NewDouble(float64(sum)/float64(schema.GetPowerOfTen(scale))))
		case !result.AddCoefficient(sum, scale):
			sumScale := a.findScale(rows, result.GetScale())
			*result = FunctionSum.Combine(*result, schema.NewNumeric(sum/schema.GetPowerOfTen(scale-sumScale), sumScale))
		}
	}
}

// sumNumbers also returns a number that is about as large as the largest magnitude of an addend, and not below it less one.
func sumNumbers(numbers []int64, mask []uint8, rows span) (sum, magnitude int64, hasValue bool) {
	numbers = numbers[rows.start:rows.end]
	if mask == nil {
		// Without negative numbers the union of their bits will do, and costs less.
		if sum, magnitude = columnar.SumNumbers(numbers); magnitude < 0 {
			lowest, highest := columnar.FindExtremes(numbers)
			magnitude = max(^lowest, highest)
		}
		return sum, magnitude, true
	}
	var selection int64
	for index, isSelected := range mask[rows.start:rows.end][:len(numbers)] {
		number := numbers[index] & -int64(isSelected)
		sum, magnitude, selection = sum+number, magnitude|(number^number>>63), selection|int64(isSelected)
	}
	return sum, magnitude, selection != 0
}

// findScale returns the most fraction digits of a selected value, but at least knownScale if the format has as many.
func (a *accumulator) findScale(rows span, knownScale int) int {
	format := &a.cell.stored.Format
	scale := max(int(format.MinScale), min(knownScale, int(format.Scale)))
	for index := rows.start; scale < int(format.Scale) && index < rows.end; {
		if (a.mask == nil || a.mask[index] != 0) && a.cell.numbers[index]%schema.GetPowerOfTen(int(format.Scale)-scale) != 0 {
			scale++
		} else {
			index++
		}
	}
	return scale
}

func (a *accumulator) addExtreme(rows span) {
	numbers, lowest, highest := a.cell.numbers[rows.start:rows.end], int64(math.MaxInt64), int64(math.MinInt64)
	if a.mask == nil {
		lowest, highest = columnar.FindExtremes(numbers)
	} else {
		for index, isSelected := range a.mask[rows.start:rows.end][:len(numbers)] {
			selection := -int64(isSelected)
			number := numbers[index] & selection
			lowest, highest = min(lowest, number|math.MaxInt64&^selection), max(highest, number|math.MinInt64&^selection)
		}
	}
	switch {
	case lowest > highest: // No row is selected.
	case a.function == FunctionMax:
		a.addValue(rows.group, a.cell.convertNumber(highest))
	default:
		if a.addValue(rows.group, a.cell.convertNumber(lowest)); a.maximum != nil {
			a.maximum.addValue(rows.group, a.cell.convertNumber(highest))
		}
	}
}
