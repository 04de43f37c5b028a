package columnar

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// RowDecoder turns a range of a block into records, several times faster than DecodeDelta.
// The zero RowDecoder is ready for Reset.
type RowDecoder struct {
	block              *Block
	start              int
	states, timestamps []int64
	columns            []decodedColumn
	// denseSet has the selected columns that every row of the range has.
	denseSet uint64
	isDense  bool
	// suffixes is empty until getSuffixes.
	suffixes []int64
	// hasWordColumns is set if every column has 8-byte integers, and their length together takes one byte. A word row has
	// a number in each, at the row's timestamp. deviations is empty, or is zero exactly for those rows.
	hasWordColumns bool
	deviations     []int64
	memory         []int64
	// record and digits are the scratch memory of AppendSection.
	record []byte
	digits []int64
}

// decodedColumn has nil for codes or offsets that are all 0.
type decodedColumn struct {
	numbers, codes, offsets []int64
	column                  *Column
	bit                     uint64
}

const wordCellBytes = 9

// Reset decodes the columns in columnSet of the rows [start, end). It is valid until the block's next Reset.
func (d *RowDecoder) Reset(block *Block, columnSet uint64, start, end int) {
	block.touchRow(start)
	columnSet &= 1<<len(block.Columns) - 1
	count, columnCount := end-start, bits.OnesCount64(columnSet)
	d.block, d.start, d.denseSet, d.columns = block, start, 0, resizeSlice(d.columns, columnCount)
	d.memory, d.hasWordColumns, d.deviations = resizeSlice(d.memory, (2+3*columnCount)*count), columnCount*wordCellBytes < 0x80, d.deviations[:0]
	d.states, d.timestamps = d.memory[:count], d.memory[count:2*count]
	block.DecodeStates(start, d.states)
	block.DecodeRowTimestamps(start, d.timestamps)
	unused := d.memory[2*count:]
	decodeUnlessZero := func(source *packedVector) (output []int64) {
		if source.flags == 0 {
			return nil
		}
		source.decodeRange(block.data, start, unused[:count], nil)
		if slices.ContainsFunc(unused[:count], func(value int64) bool { return value != 0 }) {
			output, unused = unused[:count], unused[count:]
			d.addDeviations(output)
		}
		return output
	}
	for position := range d.columns {
		decoded, column := &d.columns[position], &block.Columns[bits.TrailingZeros64(columnSet)]
		decoded.column, decoded.bit, columnSet = column, columnSet&-columnSet, columnSet&(columnSet-1)
		decoded.numbers, unused = unused[:count], unused[count:]
		column.DecodeNumbers(start, decoded.numbers)
		decoded.codes, decoded.offsets = decodeUnlessZero(&column.codes), decodeUnlessZero(&column.offsets)
		if decoded.codes == nil {
			d.denseSet |= decoded.bit
		}
		d.hasWordColumns = d.hasWordColumns && column.Kind == KindInteger && column.Length == 8
	}
	d.isDense, d.suffixes = bits.OnesCount64(d.denseSet) == columnCount, d.suffixes[:0]
}

func (d *RowDecoder) addDeviations(values []int64) {
	if len(d.deviations) == 0 {
		d.deviations = append(d.deviations, values...)
		return
	}
	for position, value := range values {
		d.deviations[position] |= value
	}
}

// countWordRows returns the number of consecutive word rows from position on, up to maxCount.
func (d *RowDecoder) countWordRows(position, step, maxCount int) (count int) {
	if !d.hasWordColumns {
		return 0
	}
	if len(d.deviations) == 0 {
		return maxCount
	}
	for count < maxCount && d.deviations[position+count*step] == 0 {
		count++
	}
	return count
}

// GetState returns the state of the row at index.
func (d *RowDecoder) GetState(index int) int64 { return d.states[index-d.start] }

// GetColumnSet returns the selected columns that the plain row at index has.
func (d *RowDecoder) GetColumnSet(index int) uint64 {
	columnSet := d.denseSet
	if d.isDense {
		return columnSet
	}
	for position := range d.columns {
		if decoded := &d.columns[position]; decoded.codes != nil && decoded.codes[index-d.start] != CodeAbsent {
			columnSet |= decoded.bit
		}
	}
	return columnSet
}

// AppendRecord appends the selected cells of the plain row at index, as row.Row.AppendRecord does.
// The record's timestamp is the lowest of the whole row.
func (d *RowDecoder) AppendRecord(buffer []byte, index int) []byte {
	return d.appendCells(d.appendKey(buffer, index), index-d.start)
}

// minBulkRowCount rows repay the preparation of AppendRecords.
const minBulkRowCount = 4

// AppendRecords is AppendRecord for up to maxCount plain rows from index on, where step is 1 or -1. It returns their
// number, which is at least one. It stops at maxBytes, and at the end of the decoded rows, of a series or of a column set.
func (d *RowDecoder) AppendRecords(buffer []byte, index, step, maxCount, maxBytes int) (_ []byte, count int) {
	start := len(buffer)
	buffer = d.appendKey(buffer, index)
	keyBytes, position, format := len(buffer)-start, index-d.start, d.block.run.Format
	buffer = d.appendCells(buffer, position)
	if maxCount = d.countSeriesRows(index, step, maxCount); d.hasWordColumns {
		maxCount = d.countWordRows(position, step, maxCount)
	}
	if maxCount < minBulkRowCount || format > MaxDecimalSuffix {
		return buffer, 1
	}
	// Each key is the first one with other last digits.
	suffixes, digitCount := d.getSuffixes(), 2
	for first, last := suffixes[position]/100, suffixes[position+(maxCount-1)*step]/100; first != last; first, last = first/100, last/100 {
		digitCount += 2
	}
	digitStart := keyBytes - min(digitCount, format.GetLength())
	if !d.hasWordColumns {
		for columnSet := d.GetColumnSet(index); ; {
			if count++; count == maxCount || len(buffer)-start >= maxBytes || !d.isDense && d.GetColumnSet(index+count*step) != columnSet {
				return buffer, count
			}
			buffer, position = append(buffer, buffer[start:start+keyBytes]...), position+step
			putDigits(buffer[len(buffer)-keyBytes+digitStart:], uint64(suffixes[position]))
			buffer = d.appendCells(buffer, position)
		}
	}
	recordBytes := len(buffer) - start
	count = min(maxCount, (maxBytes-1)/recordBytes+1)
	buffer = slices.Grow(buffer, (count-1)*recordBytes)[:start+count*recordBytes]
	records := buffer[start:]
	for length := recordBytes; length < len(records); length *= 2 {
		copy(records[length:], records[:length])
	}
	for offset, index := 0, position; offset < len(records); offset, index = offset+recordBytes, index+step {
		putDigits(records[offset+digitStart:offset+keyBytes], uint64(suffixes[index]))
		binary.LittleEndian.PutUint64(records[offset+keyBytes:], uint64(d.timestamps[index]))
	}
	for column := range d.columns {
		putWords(records[keyBytes+wordCellBytes*(column+1)+1:], recordBytes, d.columns[column].numbers, position, step)
	}
	return buffer, count
}

// countSeriesRows returns the number of decoded rows from index on that are in its series, up to maxCount.
func (d *RowDecoder) countSeriesRows(index, step, maxCount int) int {
	start, end := d.block.GetSeries(index)
	if step < 0 {
		return min(maxCount, index+1-max(start, d.start))
	}
	return min(maxCount, min(end, d.start+len(d.states))-index)
}

// getSuffixes returns those of the decoded rows.
func (d *RowDecoder) getSuffixes() []int64 {
	if block := d.block; len(d.suffixes) == 0 {
		d.suffixes = resizeSlice(d.suffixes, len(d.states))
		if block.tickStart != d.start || len(block.ticks) != len(d.suffixes) {
			block.DecodeSuffixes(d.start, d.suffixes)
			return d.suffixes
		}
		for position, tick := range block.ticks {
			d.suffixes[position] = int64(block.origin) + int64(block.unit)*tick
		}
	}
	return d.suffixes
}

// putWords stores numbers from index on, at every multiple of stride in output.
func putWords(output []byte, stride int, numbers []int64, index, step int) {
	for offset := 0; offset+8 <= len(output); offset, index = offset+stride, index+step {
		binary.BigEndian.PutUint64(output[offset:offset+8], uint64(numbers[index]))
	}
}

func (d *RowDecoder) appendKey(buffer []byte, index int) []byte {
	keys := &d.block.Keys
	keys.enterRun(index)
	buffer = append(binary.AppendUvarint(buffer, uint64(len(keys.prefix)+keys.run.Format.GetLength())), keys.prefix...)
	return keys.run.Format.AppendSuffix(buffer, keys.run.GetSuffix(index))
}

// appendCells appends the rest of a record after its key.
func (d *RowDecoder) appendCells(buffer []byte, position int) []byte {
	buffer = append(binary.LittleEndian.AppendUint64(buffer, uint64(d.timestamps[position])), 0)
	dataStart := len(buffer)
	if d.countWordRows(position, 1, 1) == 1 {
		dataBytes := wordCellBytes * len(d.columns)
		buffer = slices.Grow(buffer, dataBytes)[:dataStart+dataBytes]
		buffer[dataStart-1] = byte(dataBytes)
		for column := range d.columns {
			cell := (*[wordCellBytes]byte)(buffer[dataStart+wordCellBytes*column:])
			cell[0] = 8 << cellFlagBits
			binary.BigEndian.PutUint64(cell[1:], uint64(d.columns[column].numbers[position]))
		}
		return buffer
	}
	for column := range d.columns {
		var code, offset int64
		decoded := &d.columns[column]
		if decoded.codes != nil {
			code = decoded.codes[position]
		}
		if decoded.offsets != nil {
			offset = decoded.offsets[position]
		}
		if code != CodeAbsent {
			buffer = decoded.column.appendCell(buffer, code, decoded.numbers[position], offset)
		}
	}
	dataBytes := len(buffer) - dataStart
	if dataBytes < 0x80 {
		buffer[dataStart-1] = byte(dataBytes)
		return buffer
	}
	var length [binary.MaxVarintLen64]byte
	return slices.Replace(buffer, dataStart-1, dataStart, binary.AppendUvarint(length[:0], uint64(dataBytes))...)
}
