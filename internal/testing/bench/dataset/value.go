package dataset

import (
	"encoding/binary"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
)

const (
	wordBytes            = 8
	measurementKindCount = 4
)

// Hash combines two numbers with the SplitMix64 finalizer.
func Hash(seed, value uint64) uint64 {
	hash := seed + (value+1)*0x9e3779b97f4a7c15
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return hash ^ hash>>31
}

// Values derives the cell values of one row.
//
// A value is one measurement as decimal text, or a sequence of big-endian 64-bit
// ones, the last truncated to its low bytes. Each measurement is a function of the seed, the
// row and the column, plus the write counter. Two writes of a cell therefore
// differ unless their counters are equal modulo the range of a measurement.
type Values struct {
	meterHash, rowHash uint64
	reading            uint64
	valueBytes         int
	isDecimal          bool
}

// GetValues returns the values of a row.
func (d *Dataset) GetValues(row Row) (values Values) {
	values.meterHash, values.valueBytes, values.isDecimal = Hash(d.seed, uint64(row.Meter)), d.ValueBytes, d.isDecimal
	values.SetReading(row.Reading)
	return values
}

// SetReading selects another row of the same meter.
func (v *Values) SetReading(reading int) {
	v.rowHash, v.reading = Hash(v.meterHash, uint64(reading)), uint64(reading)
	if reading == Status {
		v.reading = 0
	}
}

// IsFirstVersion reports whether cells are all the columns of row, in order, with
// write counter 0. It is the inner loop of a scan's check.
func (d *Dataset) IsFirstVersion(row Row, cells []driver.Cell) bool {
	if len(cells) != len(d.Qualifiers) {
		return false
	}
	values := d.GetValues(row)
	for column, expected := range d.Qualifiers {
		cell := &cells[column]
		if len(cell.Qualifier) != len(expected) {
			return false
		}
		for index, character := range cell.Qualifier { // shorter than a call of bytes.Equal
			if character != expected[index] {
				return false
			}
		}
		if len(cell.Value) == wordBytes && d.ValueBytes == wordBytes {
			if binary.BigEndian.Uint64(cell.Value) != values.getMeasurement(column, 0) {
				return false
			}
		} else if !values.Match(cell.Value, column, 0) {
			return false
		}
	}
	return true
}

// getMeasurement cycles through a rising counter, two noisy gauges and a flag.
func (v *Values) getMeasurement(column, offset int) uint64 {
	field := uint64(column)<<32 | uint64(offset)
	noise := Hash(v.rowHash, field)
	switch (uint(column) + uint(offset)/wordBytes) % measurementKindCount {
	case 0: // energy in watt-hours
		constant := Hash(v.meterHash, field)
		return constant>>38 + v.reading*(256+constant&255) + noise&255
	case 1: // voltage in millivolts
		return 228_000 + noise&4095
	case 2: // current in milliamperes
		return v.meterHash&16383 + noise&1023
	default: // alarm bits, set in 1 of 128 readings
		if noise&127 != 0 {
			return 0
		}
		return 1 << (noise >> 61)
	}
}

// GetNumber returns the first version of a decimal value without its point, or of a value of 8 bytes. A write adds its counter.
func (v *Values) GetNumber(column int) uint64 { return v.getMeasurement(column, 0) }

// Append appends the value that the write with writeCounter gives a column.
func (v *Values) Append(buffer []byte, column int, writeCounter uint32) []byte {
	if v.isDecimal {
		return v.appendDecimal(buffer, column, writeCounter)
	}
	if v.valueBytes == wordBytes {
		return binary.BigEndian.AppendUint64(buffer, v.getMeasurement(column, 0)+uint64(writeCounter))
	}
	for offset := 0; offset < v.valueBytes; offset += wordBytes {
		var word [wordBytes]byte
		binary.BigEndian.PutUint64(word[:], v.getMeasurement(column, offset)+uint64(writeCounter))
		buffer = append(buffer, word[max(0, offset+wordBytes-v.valueBytes):]...)
	}
	return buffer
}

// Match reports whether value equals what Append produces.
func (v *Values) Match(value []byte, column int, writeCounter uint32) bool {
	if v.isDecimal {
		return v.matchDecimal(value, column, writeCounter)
	}
	if len(value) != v.valueBytes {
		return false
	}
	for offset := 0; offset < len(value); offset += wordBytes {
		if v.subtractMeasurement(value, column, offset, writeCounter) != 0 {
			return false
		}
	}
	return true
}

// FindWriteCounter returns the lowest write counter that produces value.
func (v *Values) FindWriteCounter(value []byte, column int) (writeCounter uint32, isValid bool) {
	if v.isDecimal {
		writeCounter = uint32(ParseNumber(value) - v.getMeasurement(column, 0))
	} else {
		writeCounter = uint32(v.subtractMeasurement(value, column, 0, 0))
	}
	return writeCounter, v.Match(value, column, writeCounter)
}

// subtractMeasurement returns the word of value at offset minus its expected
// content, modulo the range of that word.
func (v *Values) subtractMeasurement(value []byte, column, offset int, writeCounter uint32) uint64 {
	expected := v.getMeasurement(column, offset) + uint64(writeCounter)
	rest := value[offset:]
	if len(rest) >= wordBytes {
		return binary.BigEndian.Uint64(rest) - expected
	}
	var word [wordBytes]byte
	copy(word[wordBytes-len(rest):], rest)
	return (binary.BigEndian.Uint64(word[:]) - expected) & (1<<(8*len(rest)) - 1)
}
