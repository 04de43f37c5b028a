package columnar

import "encoding/binary"

// shortCell is a cell of row.Row.Data, followed by arbitrary bytes.
type shortCell [16]byte

// formatShortCells sets shortCells to the cells of the rows [start, end), row after row, and reports whether all fit.
func (s *rowSeries) formatShortCells(start, end int) bool {
	stride := len(s.cells)
	s.shortCells = resizeSlice(s.shortCells, (end-start)*stride)
	for position := range s.cells {
		output := s.shortCells[position:]
		switch cell := &s.cells[position]; cell.Kind {
		case KindDecimal:
			if !cell.putDecimalCells(output, stride, cell.numbers[start:end]) {
				return false
			}
		case KindInteger:
			for index, number := range cell.numbers[start:end] {
				next := &output[index*stride]
				next[0] = cell.Length << cellFlagBits
				binary.BigEndian.PutUint64(next[1:], uint64(number)<<((64-8*cell.Length)&63))
			}
		case KindFloat:
			for index, number := range cell.numbers[start:end] {
				putWordCell(output[index*stride][:], int64(convertToFloatBits(number, cell.Scale)))
			}
		case KindBytes:
			constant := shortCell{byte(len(cell.value)) << cellFlagBits}
			if copy(constant[1:], cell.value) < len(cell.value) {
				return false
			}
			for index := range end - start {
				output[index*stride] = constant
			}
		}
	}
	return true
}

// minDecimalKernelCount is the number of elements of a vector register.
const minDecimalKernelCount = 4

// decimalPlan is a Format as masks of a word of eight digits, whose first is in the lowest byte.
type decimalPlan struct {
	// optionalLeading has the digits that are omitted if they are leading zeros. optionalTrailing has
	// those that are if they are trailing zeros, in the reverse order.
	optionalLeading, optionalTrailing uint64
	integerMask                       uint64
	integerBits, fractionBits         uint64
}

// putDecimalCells stores the KindDecimal cell of each number at every multiple of stride in output. It reports false, and
// stores arbitrary bytes, without kernels or for a value of over eight digits or seven characters before its point.
func (f Format) putDecimalCells(output []shortCell, stride int, numbers []int64) bool {
	if !hasKernels || f.Length+f.Scale > 8 || len(numbers) < minDecimalKernelCount {
		return false
	}
	point := 8 - uint64(f.Scale)
	plan := decimalPlan{
		optionalLeading: 1<<(8*(point-uint64(f.Length))) - 1, optionalTrailing: 1<<(8*(f.Scale-f.MinScale)) - 1,
		integerMask: 1<<(8*point) - 1, integerBits: 8 * point, fractionBits: 64 - 8*point,
	}
	return decimalKernel(output[:(len(numbers)-1)*stride+1], stride, numbers, &plan)
}
