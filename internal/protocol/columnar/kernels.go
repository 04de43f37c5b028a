package columnar

// kernelMarginBytes is how far a kernel may read or write beyond its packed fields.
const kernelMarginBytes = 16

// countKernelElements returns how many of count elements a kernel takes.
func countKernelElements(count int) int {
	if !hasKernels || count < 2*groupSize {
		return 0
	}
	return count &^ (groupSize - 1)
}

// FindExtremes returns the lowest and the highest of values, which is not empty.
func FindExtremes(values []int64) (lowest, highest int64) {
	if countKernelElements(len(values)) > 0 {
		if lowest, highest, isExact := findExtremesKernel(values); isExact {
			return lowest, highest
		}
	}
	lowest, highest = values[0], values[0]
	for ; len(values) >= 4; values = values[4:] {
		lowest, highest = min(lowest, min(min(values[0], values[1]), min(values[2], values[3]))), max(highest, max(max(values[0], values[1]), max(values[2], values[3])))
	}
	for _, value := range values {
		lowest, highest = min(lowest, value), max(highest, value)
	}
	return lowest, highest
}

// SumNumbers returns the sum of values modulo 2⁶⁴, and the union of their bits.
func SumNumbers(values []int64) (sum, union int64) {
	if count := countKernelElements(len(values)); count > 0 {
		sum, union = sumKernel(values[:count])
		values = values[count:]
	}
	for ; len(values) >= 4; values = values[4:] {
		sum, union = sum+(values[0]+values[1]+(values[2]+values[3])), union|(values[0]|values[1]|(values[2]|values[3]))
	}
	for _, value := range values {
		sum, union = sum+value, union|value
	}
	return sum, union
}

// ParseDigits returns the number of decimal digits, modulo 2⁶⁴.
func ParseDigits(digits []byte) (number uint64, isValid bool) { return parseDigits(digits) }
