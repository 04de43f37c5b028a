package aggregate

import (
	"math/bits"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// A batch takes the row path if a number of a Formula may have more bits, or more fraction digits.
const maxFormulaBitCount, maxFormulaScale = 61, 18

// formula makes a cellInput the result of a Formula. Its operands precede it in the Reducer's cells or formulas.
type formula struct {
	*Formula
	operands []*cellInput
	// bitCount bounds the magnitudes of the batch's numbers.
	bitCount int
	// scales has 1 plus the result of computeScale for each row of the batch, or 0. Formulas may share their operands.
	scales []uint8
}

func (r *Reducer) compileFormula(cell *cellInput) {
	cell.formula = &formula{Formula: &r.Formulas[cell.index-len(r.Schema.Columns)]}
	for _, column := range cell.formula.listOperands() {
		operand := r.findCell(column)
		operand.needsNumbers, cell.formula.operands = true, append(cell.formula.operands, operand)
	}
	r.formulas, r.termCount = append(r.formulas, cell), r.termCount+1
}

// computeValue takes the values of the first and the last operand, so it is not for a constant.
func (f *Formula) computeValue(left, right schema.Value) schema.Value {
	switch {
	case left.IsNull() || right.IsNull():
		return schema.Value{}
	case f.Operator == FormulaAdd:
		return schema.AddNumerics(left, right)
	case f.Operator == FormulaSubtract:
		return schema.AddNumerics(left, schema.MultiplyNumerics(right, schema.NewBigint(-1)))
	case f.Operator == FormulaMultiply:
		return schema.MultiplyNumerics(left, right)
	}
	return schema.DivideNumerics(left, schema.NewBigint(1), f.Scale, f.Mode)
}

// getValue returns a formula's value in the batch's row at index, which is not an exception.
func (c *cellInput) getValue(index int) schema.Value {
	if c.stored == nil || c.codes != nil && c.codes[index] != columnar.CodeNumber {
		return schema.Value{}
	}
	number, scale := c.numbers[index], c.computeScale(index)
	if excess := int(c.stored.Scale) - scale; excess > 0 {
		number /= schema.GetPowerOfTen(excess)
	}
	return schema.NewNumeric(number, scale)
}

// computeScale returns the fraction digits of the number in the batch's row at index.
func (c *cellInput) computeScale(index int) int {
	f := c.formula
	switch {
	case !c.hasVaryingScale():
		return int(c.stored.Scale)
	case f == nil:
		return c.convertNumber(c.numbers[index]).GetScale()
	case f.scales[index] == 0:
		left, right := f.operands[0].computeScale(index), f.operands[1].computeScale(index)
		if f.scales[index] = uint8(1 + max(left, right)); f.Operator == FormulaMultiply {
			f.scales[index] = uint8(1 + left + right)
		}
	}
	return int(f.scales[index]) - 1
}

// hasVaryingScale reports whether the values of the batch may differ in their fraction digits. Those of a
// formula then do not follow from its numbers: 0.5 * 0.2 is 0.10.
func (c *cellInput) hasVaryingScale() bool {
	return c.stored != nil && c.stored.MinScale < c.stored.Scale
}

func (c *cellInput) countBits() int {
	if c.formula != nil {
		return c.formula.bitCount
	}
	lowest, highest := columnar.FindExtremes(c.numbers)
	return bits.Len64(uint64(max(^lowest, highest))) + 1
}

// computeVectors follows the loading of the operands, and reports whether the results fit into numbers.
func (c *cellInput) computeVectors(rowCount int) (fits bool) {
	f, format := c.formula, &c.gathered.Format
	c.stored, c.hasNumbers, c.codes, c.present = nil, false, nil, nil
	isNull := f.Operator == FormulaConstant && f.Constant.IsNull()
	for _, operand := range f.operands {
		isNull = isNull || !operand.hasNumbers // Each row lacks it, or is an exception.
		c.present = intersectMasks(&c.presentBuffer, c.present, operand.present)
	}
	c.numbers = resizeSlice(c.numberBuffer, rowCount)
	c.numberBuffer = c.numbers
	scale, minScale := 0, 0
	if !isNull {
		scale, minScale, fits = f.computeNumbers(c.numbers)
	}
	if !fits {
		c.presentBuffer = resizeSlice(c.presentBuffer, rowCount)
		c.present = c.presentBuffer
		clear(c.present)
		return isNull
	}
	c.stored, c.hasNumbers, *format = &c.gathered, true, columnar.Format{Kind: columnar.KindDecimal, Scale: uint8(scale), MinScale: uint8(minScale)}
	if c.hasVaryingScale() {
		f.scales = resizeSlice(f.scales, rowCount)
		clear(f.scales)
	}
	if c.present != nil {
		c.codeBuffer = resizeSlice(c.codeBuffer, rowCount)
		for index, isPresent := range c.present {
			c.codeBuffer[index] = columnar.CodeAbsent + int64(isPresent)*(columnar.CodeNumber-columnar.CodeAbsent)
		}
		c.codes = c.codeBuffer
	}
	return true
}

// computeNumbers returns the most and the fewest fraction digits of a result.
func (f *formula) computeNumbers(numbers []int64) (scale, minScale int, fits bool) {
	if f.Operator == FormulaConstant {
		coefficient, isSmall := f.Constant.GetSmallCoefficient()
		appendRepeated(numbers[:0], coefficient, len(numbers))
		f.bitCount, scale = bits.Len64(uint64(max(coefficient, -coefficient))), f.Constant.GetScale()
		return scale, scale, isSmall && f.bitCount <= maxFormulaBitCount && scale <= maxFormulaScale
	}
	first, last := f.operands[0], f.operands[len(f.operands)-1]
	left, right, leftScale, rightScale := first.numbers[:len(numbers)], last.numbers[:len(numbers)], int(first.stored.Scale), int(last.stored.Scale)
	switch f.Operator {
	case FormulaMultiply:
		f.bitCount, scale, minScale = first.countBits()+last.countBits(), leftScale+rightScale, int(first.stored.MinScale+last.stored.MinScale)
		for index := range numbers {
			numbers[index] = left[index] * right[index]
		}
	case FormulaRound:
		scale, minScale = f.Scale, f.Scale
		factor, divisor := schema.GetPowerOfTen(max(scale-leftScale, 0)), schema.GetPowerOfTen(max(leftScale-scale, 0))
		f.bitCount = max(first.countBits()+bits.Len64(uint64(factor)), bits.Len64(uint64(divisor))) + 1
		positiveOffset, negativeOffset := f.Mode.GetOffsets(divisor)
		for index, number := range left {
			numbers[index] = (number*factor + positiveOffset + (negativeOffset-positiveOffset)&(number>>63)) / divisor
		}
	default:
		scale, minScale = max(leftScale, rightScale), int(max(first.stored.MinScale, last.stored.MinScale))
		leftFactor, rightFactor := schema.GetPowerOfTen(scale-leftScale), schema.GetPowerOfTen(scale-rightScale)
		f.bitCount = max(first.countBits()+bits.Len64(uint64(leftFactor)), last.countBits()+bits.Len64(uint64(rightFactor))) + 1
		if f.Operator == FormulaSubtract {
			rightFactor = -rightFactor
		}
		for index := range numbers {
			numbers[index] = left[index]*leftFactor + right[index]*rightFactor
		}
	}
	return scale, minScale, f.bitCount <= maxFormulaBitCount && scale <= maxFormulaScale
}

// addVaryingValues is addSpans for a formula with a varying scale. A sum that has the highest scale can take vectors.
func (a *accumulator) addVaryingValues(spans []span) {
	for _, rows := range spans {
		for result := &a.results[rows.group]; rows.start < rows.end && (a.function != FunctionSum || result.GetScale() < int(a.cell.stored.Scale)); rows.start++ {
			if a.mask == nil || a.mask[rows.start] != 0 {
				a.addValue(rows.group, a.cell.getValue(int(rows.start)))
			}
		}
		if rows.start < rows.end {
			a.addSums([]span{rows})
		}
	}
}
