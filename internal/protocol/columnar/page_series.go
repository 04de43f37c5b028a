package columnar

import (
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
	// The other fields are the scratch memory of appendRecords.
	head        []byte
	suffixWords []uint64
	shortCells  []shortCell
}

// seriesCell has numbers or, with KindBytes, the value of every row.
type seriesCell struct {
	Format
	numbers []int64
	value   []byte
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
