package columnar

// FindExtremes returns the lowest and the highest of values, which is not empty.
func FindExtremes(values []int64) (lowest, highest int64) { return findExtremes(values) }

// ParseDigits returns the number of decimal digits, modulo 2⁶⁴.
func ParseDigits(digits []byte) (number uint64, isValid bool) { return parseDigits(digits) }
