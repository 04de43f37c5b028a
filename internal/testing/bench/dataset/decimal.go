package dataset

import "strconv"

const (
	// meanDecimalBytes approximates the length of a decimal value, for estimates of sizes.
	meanDecimalBytes = 6
	maxDecimalBytes  = 21
)

// appendDecimal appends a column's measurement as a meter exports it: in thousandths
// with three decimal places, or as an integer if it is the flag.
func (v *Values) appendDecimal(buffer []byte, column int, writeCounter uint32) []byte {
	number := v.getMeasurement(column, 0) + uint64(writeCounter)
	if column%measurementKindCount == measurementKindCount-1 {
		return strconv.AppendUint(buffer, number, 10)
	}
	return append(strconv.AppendUint(buffer, number/1000, 10), '.', byte('0'+number/100%10), byte('0'+number/10%10), byte('0'+number%10))
}

func (v *Values) matchDecimal(value []byte, column int, writeCounter uint32) bool {
	var buffer [maxDecimalBytes]byte
	return string(v.appendDecimal(buffer[:0], column, writeCounter)) == string(value)
}

// ParseNumber inverts appendDecimal. Its result for other text is arbitrary.
func ParseNumber(value []byte) (number uint64) {
	for _, character := range value {
		if character != '.' {
			number = 10*number + uint64(character-'0')
		}
	}
	return number
}
