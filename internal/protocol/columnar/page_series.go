package columnar

import (
	"encoding/binary"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// maxSeriesBytes bounds the records of one encoded series, and with them a reader's memory.
const maxSeriesBytes = 256 << 10

// rowSeries is consecutive rows of one series of keys, whose records differ only in numbers. Each vector is in
// the ascending order of the keys.
type rowSeries struct {
	prefix                     []byte
	format                     SuffixFormat
	isReverse, hasEvenSuffixes bool
	suffixes, timestamps       []int64
	cells                      []seriesCell
	// head is scratch memory.
	head []byte
}

// seriesCell has numbers or, with KindBytes, the value of every row.
type seriesCell struct {
	Format
	numbers []int64
	value   []byte
}

// getMaxRecordBytes includes room for the stores that pass the end of a record.
func (s *rowSeries) getMaxRecordBytes() int {
	byteCount := 2*binary.MaxVarintLen32 + len(s.prefix) + 2*maxNumberBytes
	for index := range s.cells {
		byteCount += maxNumberBytes + len(s.cells[index].value)
	}
	return byteCount
}

// appendRecords stops after the record that reaches maxBytes. It returns the number of records.
func (s *rowSeries) appendRecords(buffer []byte, maxBytes int) (_ []byte, count int) {
	head := append(binary.AppendUvarint(s.head[:0], uint64(len(s.prefix)+s.format.GetLength())), s.prefix...)
	prefixEnd, headBytes, recordBytes := len(head), len(head)+s.format.GetLength(), s.getMaxRecordBytes()
	head = slices.Grow(head, 2*maxNumberBytes)
	s.head = head
	index, step := 0, 1
	if s.isReverse {
		index, step = len(s.suffixes)-1, -1
	}
	// Most keys are the previous one with another last eight digits.
	hasDigitWord, highDigits := s.format >= 8 && s.format <= MaxDecimalSuffix, ^uint64(0)
	// If all values are words, all records have one length, and their cells are stored column by column.
	start, wordRecordBytes := len(buffer), headBytes+9+wordCellBytes*len(s.cells)
	hasWords := wordCellBytes*len(s.cells) < 0x80 && !slices.ContainsFunc(s.cells, func(cell seriesCell) bool { return cell.Format != wordFormat })
	for endBytes := len(buffer) + maxBytes; count < len(s.suffixes) && len(buffer) < endBytes; count, index = count+1, index+step {
		suffix := uint64(s.suffixes[index])
		if !hasDigitWord || suffix/1e8 != highDigits {
			head, highDigits = s.format.AppendSuffix(head[:prefixEnd], suffix), suffix/1e8
		}
		if cap(buffer)-len(buffer) < recordBytes {
			buffer = slices.Grow(buffer, recordBytes)
		}
		record := buffer[len(buffer) : len(buffer)+recordBytes]
		*(*[maxNumberBytes]byte)(record) = [maxNumberBytes]byte(head[:maxNumberBytes])
		if headBytes > maxNumberBytes {
			copy(record, head)
		}
		if hasDigitWord {
			binary.LittleEndian.PutUint64(record[headBytes-8:], spreadDigits(suffix-1e8*highDigits)+'0'*eachByte)
		}
		binary.LittleEndian.PutUint64(record[headBytes:], uint64(s.timestamps[index]))
		if hasWords {
			record[headBytes+8], buffer = byte(wordCellBytes*len(s.cells)), buffer[:len(buffer)+wordRecordBytes]
			continue
		}
		dataStart := len(buffer) + headBytes + 9
		buffer = finishRecord(buffer[:dataStart+putCells(record[headBytes+9:], s.cells, index)], dataStart)
	}
	if hasWords {
		putWordCells(buffer[start+headBytes+9:], wordRecordBytes, s.cells, index-count*step, step)
	}
	return buffer, count
}

const wordCellBytes = 9

var wordFormat = Format{Kind: KindInteger, Length: 8}

// putWordCells stores the cells of the rows from start on, at every multiple of stride in output. A pass takes four columns if it can.
func putWordCells(output []byte, stride int, cells []seriesCell, start, step int) {
	const groupBytes = 4 * wordCellBytes
	for ; len(cells) >= 4; output, cells = output[groupBytes:], cells[4:] {
		first := cells[0].numbers
		second, third, fourth := cells[1].numbers[:len(first)], cells[2].numbers[:len(first)], cells[3].numbers[:len(first)]
		for offset, index := 0, start; offset+groupBytes <= len(output); offset, index = offset+stride, index+step {
			group := (*[groupBytes]byte)(output[offset : offset+groupBytes])
			putWordCell(group[:], first[index])
			putWordCell(group[wordCellBytes:], second[index])
			putWordCell(group[2*wordCellBytes:], third[index])
			putWordCell(group[3*wordCellBytes:], fourth[index])
		}
	}
	for ; len(cells) > 0; output, cells = output[wordCellBytes:], cells[1:] {
		numbers := cells[0].numbers
		for offset, index := 0, start; offset+wordCellBytes <= len(output); offset, index = offset+stride, index+step {
			putWordCell(output[offset:offset+wordCellBytes], numbers[index])
		}
	}
}

func putWordCell(output []byte, number int64) {
	cell := (*[wordCellBytes]byte)(output)
	cell[0] = 8 << cellFlagBits
	binary.BigEndian.PutUint64(cell[1:], uint64(number))
}

// putCells fills data with the cells of the row at index, and returns their length.
func putCells(data []byte, cells []seriesCell, index int) (length int) {
	for position := range cells {
		switch cell := &cells[position]; cell.Kind {
		case KindInteger:
			output := (*[9]byte)(data[length:])
			output[0] = cell.Length << cellFlagBits
			binary.BigEndian.PutUint64(output[1:], uint64(cell.numbers[index])<<((64-8*cell.Length)&63))
			length += 1 + int(cell.Length)
		case KindBytes:
			length = len(append(binary.AppendUvarint(data[:length], uint64(len(cell.value))<<cellFlagBits), cell.value...))
		default:
			valueBytes := cell.putValue((*[maxNumberBytes - 1]byte)(data[length+1:]), cell.numbers[index])
			data[length] = byte(valueBytes) << cellFlagBits
			length += 1 + valueBytes
		}
	}
	return length
}

// finishRecord sets the length of the data that ends buffer, for which one byte precedes dataStart.
func finishRecord(buffer []byte, dataStart int) []byte {
	if len(buffer)-dataStart >= 0x80 {
		return widenDataLength(buffer, dataStart)
	}
	buffer[dataStart-1] = byte(len(buffer) - dataStart)
	return buffer
}

func widenDataLength(buffer []byte, dataStart int) []byte {
	var length [binary.MaxVarintLen64]byte
	return slices.Replace(buffer, dataStart-1, dataStart, binary.AppendUvarint(length[:0], uint64(len(buffer)-dataStart))...)
}

// writeSeries encodes s from its own values alone. The base, slope or width of a block's vector would tell
// a client of rows that it may not read.
func (w *sectionWriter) writeSeries(s *rowSeries) {
	w.writeUvarint(uint64(len(s.suffixes)))
	w.writeBytes(s.prefix)
	w.writeByte(byte(s.format))
	if s.isReverse {
		w.writeByte(1)
	} else {
		w.writeByte(0)
	}
	if s.hasEvenSuffixes {
		w.writeVectorStart(hasScale|hasIndexSlope, uint64(s.suffixes[0]), 0)
		w.writeNumber(uint64(s.suffixes[1] - s.suffixes[0]))
		w.writeNumber(encodeZigZag(1 << slopeFractionBits))
	} else {
		w.writeOffsetVector(s.suffixes)
	}
	w.writeOffsetVector(s.timestamps)
	w.writeUvarint(uint64(len(s.cells)))
	for index := range s.cells {
		cell := &s.cells[index]
		w.writeByte(byte(cell.Kind))
		cell.writeHeader(w)
		if cell.Kind == KindBytes {
			w.writeBytes(cell.value)
		} else {
			w.writeOffsetVector(cell.numbers)
		}
	}
}

// SeriesDecoder is the row.SeriesDecoder for the results of RowDecoder.AppendRecords and
// Block.AppendAsSeries. The zero SeriesDecoder is ready for use.
type SeriesDecoder struct {
	series  rowSeries
	vectors []packedVector
	memory  []int64
	records []byte
	stored  storedSeriesDecoder
}

// DecodeSeries implements row.SeriesDecoder.
func (d *SeriesDecoder) DecodeSeries(data []byte) ([]byte, error) {
	if len(data) > 2 && data[0] == storedSeriesTag {
		return d.stored.decodeSeries(data)
	}
	var input sectionReader
	input.resetInput(data)
	s, count := &d.series, input.readCount(1, MaxRowCount)
	s.prefix, s.format, s.isReverse = input.readBytes(), SuffixFormat(input.readCount(0, int(spacedTimeSuffix))), input.readCount(0, 1) == 1
	d.vectors = resizeSlice(d.vectors, 2+MaxColumnCount)
	d.vectors[0].readHeader(&input, count, plainVectorFlags)
	d.vectors[1].readHeader(&input, count, plainVectorFlags)
	s.cells = resizeSlice(s.cells, input.readCount(1, MaxColumnCount))
	for index := range s.cells {
		cell := &s.cells[index]
		input.require(cell.readHeader(&input) <= kindMask)
		if cell.value, d.vectors[2+index] = nil, zeroVector; cell.Kind == KindBytes {
			cell.value = input.readBytes()
		} else {
			d.vectors[2+index].readHeader(&input, count, plainVectorFlags)
		}
	}
	keyBytes := len(s.prefix) + s.format.GetLength()
	input.require(keyBytes > 0 && keyBytes <= row.MaxKeyBytes && count*s.getMaxRecordBytes() <= maxSeriesBytes)
	if err := input.finishSections("series of a page"); err != nil {
		return nil, err
	}
	d.memory = resizeSlice(d.memory, (2+len(s.cells))*count)
	decodeVector := func(index int) []int64 {
		output := d.memory[index*count:][:count]
		d.vectors[index].decodeRange(data, 0, output)
		return output
	}
	s.suffixes, s.timestamps = decodeVector(0), decodeVector(1)
	for index := range s.cells {
		s.cells[index].numbers = decodeVector(2 + index)
	}
	d.records, _ = s.appendRecords(d.records[:0], maxSeriesBytes)
	return d.records, nil
}
