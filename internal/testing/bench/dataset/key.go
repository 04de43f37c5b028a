// Package dataset defines the keys and values of the benchmark table. Both are
// pure functions of the workload, so every process derives the same ones.
package dataset

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

const (
	digitCount       = 10
	prefixBytes      = digitCount + 1
	statusSuffix     = "status"
	firstReadingTime = 1_700_000_100

	// KeyTemplate describes the keys of readings in a table's schema.
	KeyTemplate = "{meter_id:10}#{time:unix}"
	// KeyBytes is the length of a reading's key.
	KeyBytes = prefixBytes + digitCount
	// Status is the Reading of a meter's status row, which sorts last.
	Status = math.MaxInt32
)

// Row identifies a row. Rows compare in the order of their keys.
type Row struct {
	Meter int
	// Reading counts from 0, the oldest reading.
	Reading int
}

// Compare orders two rows like their keys.
func (r Row) Compare(other Row) int {
	if r.Meter != other.Meter {
		return cmp.Compare(r.Meter, other.Meter)
	}
	return cmp.Compare(r.Reading, other.Reading)
}

func (r Row) String() string {
	if r.Reading == Status {
		return fmt.Sprintf("meter %d status", r.Meter)
	}
	return fmt.Sprintf("meter %d reading %d", r.Meter, r.Reading)
}

// Dataset derives the keys and values of one workload.
type Dataset struct {
	workload.Data
	// Qualifiers holds the name of each column, in ascending order.
	Qualifiers [][]byte
	// HistoryEnd is the time of the newest preloaded reading.
	HistoryEnd time.Time
	seed       uint64
	isDecimal  bool
}

// New returns the dataset of a workload.
func New(w *workload.Workload) *Dataset {
	dataset := &Dataset{Data: w.Data, seed: Hash(uint64(w.Seed), 0), isDecimal: w.Data.ValueFormat == workload.Decimal}
	width := len(fmt.Sprint(w.Data.Columns - 1))
	for column := range w.Data.Columns {
		dataset.Qualifiers = append(dataset.Qualifiers, fmt.Appendf(nil, "c%0*d", width, column))
	}
	return dataset
}

// GetRowBytes returns the logical size of a row with columnCount columns.
func (d *Dataset) GetRowBytes(columnCount int) int {
	return KeyBytes + columnCount*(len(d.Qualifiers[0])+cmp.Or(d.ValueBytes, meanDecimalBytes))
}

// AppendPrefix appends the common prefix of a meter's keys.
func AppendPrefix(buffer []byte, meter int) []byte {
	return append(appendDigits(buffer, meter), '#')
}

// AppendKey appends the key of a row.
func (d *Dataset) AppendKey(buffer []byte, row Row) []byte {
	buffer = AppendPrefix(buffer, row.Meter)
	if row.Reading == Status {
		return append(buffer, statusSuffix...)
	}
	return appendDigits(buffer, d.GetKeyTime(row.Reading))
}

// GetKeyTime returns the Unix seconds in the key of a reading.
func (d *Dataset) GetKeyTime(reading int) int { return firstReadingTime + reading*d.IntervalSeconds }

// FormatColumns returns the columns of a table's schema, for decimal values or those of 8 bytes.
func (d *Dataset) FormatColumns() string {
	columns, typeName := "meter_id bigint, time timestamptz", "bigint binary"
	if d.isDecimal {
		typeName = "numeric"
	}
	for _, qualifier := range d.Qualifiers {
		columns += fmt.Sprintf(", %s %s", qualifier, typeName)
	}
	return columns
}

// AppendAbsentKey appends a key that is never written and directly follows the
// key of row, so that no file can be ruled out by its key bounds.
func (d *Dataset) AppendAbsentKey(buffer []byte, row Row) []byte {
	return append(d.AppendKey(buffer, row), 0)
}

// ParseKey is the inverse of AppendKey.
func (d *Dataset) ParseKey(key []byte) (row Row, isValid bool) {
	meter, isValid := ParseMeter(key)
	if !isValid || meter >= d.Meters {
		return Row{}, false
	}
	suffix := key[prefixBytes:]
	if string(suffix) == statusSuffix {
		return Row{meter, Status}, true
	}
	readingTime, isValid := parseDigits(suffix)
	offset := readingTime - firstReadingTime
	if !isValid || offset < 0 || offset%d.IntervalSeconds != 0 || offset/d.IntervalSeconds >= Status {
		return Row{}, false
	}
	return Row{meter, offset / d.IntervalSeconds}, true
}

// ParseMeter returns the meter whose prefix begins key.
func ParseMeter(key []byte) (meter int, isValid bool) {
	if len(key) < prefixBytes || key[digitCount] != '#' {
		return 0, false
	}
	return parseDigits(key[:digitCount])
}

// appendDigits converts the last eight digits in parallel, within one word.
func appendDigits(buffer []byte, number int) []byte {
	high, word := byte(uint64(number)/100_000_000%100), uint64(number)%100_000_000
	word = word/10_000 | word%10_000<<32
	hundreds := word * 10_486 >> 20 & 0x0000007f0000007f
	word = hundreds | (word-100*hundreds)<<16
	tens := word * 103 >> 10 & 0x000f000f000f000f
	return binary.LittleEndian.AppendUint64(append(buffer, '0'+high/10, '0'+high%10), tens|(word-10*tens)<<8|0x3030303030303030)
}

// parseDigits converts the last eight digits in parallel, within one word.
func parseDigits(digits []byte) (number int, isValid bool) {
	if len(digits) != digitCount {
		return 0, false
	}
	const eachByte = 0x0101010101010101
	first, second, word := digits[0]-'0', digits[1]-'0', binary.LittleEndian.Uint64(digits[2:])^'0'*eachByte
	// A byte above 9 has a high bit set, before or after adding 6.
	if first > 9 || second > 9 || (word|(word+6*eachByte))&(0xf0*eachByte) != 0 {
		return 0, false
	}
	word = (word*10 + word>>8) & 0x00ff00ff00ff00ff
	word = (word*100 + word>>16) & 0x0000ffff0000ffff
	word = (word*10_000 + word>>32) & 0xffffffff
	return (int(first)*10+int(second))*100_000_000 + int(word), true
}
