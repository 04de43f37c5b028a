package columnar

import (
	"encoding/binary"
	"slices"
	"time"
)

// SuffixFormat is how a number ends a key. Of two numbers in its range, the greater has the
// greater bytes. The values 1 to MaxDecimalSuffix are that many decimal digits. All are stored.
type SuffixFormat uint8

// The formats.
const (
	// NoSuffix is a key that is all prefix.
	NoSuffix         SuffixFormat = 0
	MaxDecimalSuffix SuffixFormat = maxDigitCount
	// binarySuffix is 8 big-endian bytes.
	binarySuffix = MaxDecimalSuffix + 1
	// timeSuffix is Unix seconds as "2006-01-02T15:04:05", zonedTimeSuffix adds "Z", and
	// spacedTimeSuffix has a space for the "T".
	timeSuffix, zonedTimeSuffix, spacedTimeSuffix = binarySuffix + 1, binarySuffix + 2, binarySuffix + 3

	// minSuffixDigitCount keeps the end of a random hexadecimal key from being taken for a number.
	minSuffixDigitCount = 4
	timeBytes           = len(time.DateTime)
	// endOfTime is the start of the year 10000.
	endOfTime = 253_402_300_800
)

// GetLength returns the bytes of a suffix.
func (f SuffixFormat) GetLength() int {
	switch {
	case f <= MaxDecimalSuffix:
		return int(f)
	case f == binarySuffix:
		return 8
	case f == zonedTimeSuffix:
		return timeBytes + 1
	default:
		return timeBytes
	}
}

// getMaxNumber returns the end of the format's range, which starts at 0.
func (f SuffixFormat) getMaxNumber() uint64 {
	switch {
	case f <= MaxDecimalSuffix:
		return uint64(powersOfTen[f] - 1)
	case f == binarySuffix:
		return 1<<64 - 1
	default:
		return endOfTime - 1
	}
}

// AppendSuffix appends number.
func (f SuffixFormat) AppendSuffix(buffer []byte, number uint64) []byte {
	start, length := len(buffer), f.GetLength()
	buffer = slices.Grow(buffer, length)[:start+length]
	switch suffix := buffer[start:]; {
	case f <= MaxDecimalSuffix:
		putDigits(suffix, number)
	case f == binarySuffix:
		binary.BigEndian.PutUint64(suffix, number)
	default:
		f.putTime(suffix, number%endOfTime)
	}
	return buffer
}

func (f SuffixFormat) putTime(text []byte, seconds uint64) {
	copy(text, "0000-00-00T00:00:00Z")
	if f == spacedTimeSuffix {
		text[10] = ' '
	}
	year, month, day := time.Unix(int64(seconds), 0).UTC().Date()
	putDigits(text[0:4], uint64(year))
	putDigits(text[5:7], uint64(month))
	putDigits(text[8:10], uint64(day))
	putDigits(text[11:13], seconds/3600%24)
	putDigits(text[14:16], seconds/60%60)
	putDigits(text[17:19], seconds%60)
}

func parseDigits(digits []byte) (number uint64, isValid bool) {
	for ; len(digits) >= 8; digits = digits[8:] {
		word := binary.LittleEndian.Uint64(digits) ^ '0'*eachByte
		// A byte above 9 has a high bit set, before or after adding 6.
		if (word|(word+6*eachByte))&(0xf0*eachByte) != 0 {
			return 0, false
		}
		word = (word*10 + word>>8) & 0x00ff00ff00ff00ff
		word = (word*100 + word>>16) & 0x0000ffff0000ffff
		number = 1e8*number + (word*10_000+word>>32)&0xffffffff
	}
	// A branch on each character of a hexadecimal key would be mispredicted.
	var borrows uint64
	for _, character := range digits {
		digit := uint64(character - '0')
		number, borrows = 10*number+digit, borrows|(9-digit)
	}
	return number &^ uint64(int64(borrows)>>63), int64(borrows) >= 0
}

// parseSuffix is the inverse of AppendSuffix.
func (f SuffixFormat) parseSuffix(suffix []byte) (number uint64, isValid bool) {
	switch {
	case len(suffix) != f.GetLength():
		return 0, false
	case f <= MaxDecimalSuffix:
		return parseDigits(suffix)
	case f == binarySuffix:
		return binary.BigEndian.Uint64(suffix), true
	case suffix[4] != '-' || suffix[13] != ':':
		return 0, false
	}
	getField := func(start, end int) int {
		field, _ := parseDigits(suffix[start:end])
		return int(field)
	}
	number = uint64(time.Date(getField(0, 4), time.Month(getField(5, 7)), getField(8, 10), getField(11, 13), getField(14, 16), getField(17, 19), 0, time.UTC).Unix())
	var text [timeBytes + 1]byte
	f.putTime(text[:], number%endOfTime)
	return number, number < endOfTime && string(text[:len(suffix)]) == string(suffix)
}

// findSuffix returns the format and the number with which key ends.
func findSuffix(key []byte) (format SuffixFormat, number uint64) {
	digitCount := 0
	for digitCount < min(len(key), maxDigitCount) && key[len(key)-1-digitCount]-'0' <= 9 {
		digitCount++
	}
	switch {
	case digitCount >= minSuffixDigitCount:
		format = SuffixFormat(digitCount)
	case len(key) > timeBytes && key[len(key)-1] == 'Z' && key[len(key)-4] == ':':
		format = zonedTimeSuffix
	case len(key) >= timeBytes && digitCount == 2 && key[len(key)-9] == 'T':
		format = timeSuffix
	case len(key) >= timeBytes && digitCount == 2 && key[len(key)-9] == ' ':
		format = spacedTimeSuffix
	case len(key) >= 8 && slices.ContainsFunc(key[len(key)-8:], func(character byte) bool { return character < ' ' || character > '~' }):
		format = binarySuffix
	}
	if number, isValid := format.parseSuffix(key[len(key)-format.GetLength():]); isValid {
		return format, number
	}
	return NoSuffix, 0
}
