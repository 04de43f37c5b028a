package columnar

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// RowDecoder turns a range of a block into records, several times faster than DecodeDelta.
// It reads only rows that have HasColumnCells, and no tombstones. The zero RowDecoder is ready for Reset.
type RowDecoder struct {
	block      *Block
	start      int
	timestamps []int64
	columns    []decodedColumn
	// denseSet has the selected columns that every row of the range has.
	denseSet uint64
	isDense  bool
	memory   []int64
	// codeVectors and offsetVectors are the distinct ones of columns.
	codeVectors, offsetVectors [][]int64
	// correctionCount is the number of corrections that ApplyCorrections has seen.
	correctionCount int

	// The other fields are the scratch memory of AppendRecords.
	series  rowSeries
	output  sectionWriter
	encoded []byte
}

// decodedColumn has nil for codes or offsets that are all 0.
type decodedColumn struct {
	numbers, codes, offsets []int64
	column                  *Column
	bit                     uint64
}

// CountVectors returns the most vectors that a RowDecoder has for the columns in columnSet.
func (b *Block) CountVectors(columnSet uint64) (count int) {
	for columnSet &= 1<<len(b.Columns) - 1; columnSet != 0; columnSet &= columnSet - 1 {
		column := &b.Columns[bits.TrailingZeros64(columnSet)]
		count += 1 + int(min(column.codes.flags, 1)+min(column.offsets.flags, 1))
	}
	return count + 1
}

// Reset decodes the columns in columnSet of the rows [start, end). It is valid until the block's next Reset.
func (d *RowDecoder) Reset(block *Block, columnSet uint64, start, end int) {
	columnSet &= 1<<len(block.Columns) - 1
	count, columnCount := end-start, bits.OnesCount64(columnSet)
	d.block, d.start, d.denseSet, d.correctionCount, d.columns = block, start, 0, 0, resizeSlice(d.columns, columnCount)
	d.memory, d.codeVectors, d.offsetVectors = resizeSlice(d.memory, block.CountVectors(columnSet)*count), d.codeVectors[:0], d.offsetVectors[:0]
	d.timestamps = d.memory[:count]
	block.DecodeRowTimestamps(start, d.timestamps)
	unused := d.memory[count:]
	decodeUnlessZero := func(source *packedVector, distinct *[][]int64) (output []int64) {
		if source.flags == 0 {
			return nil
		}
		source.decodeRange(block.data, start, unused[:count])
		if slices.ContainsFunc(unused[:count], func(value int64) bool { return value != 0 }) {
			output, unused = unused[:count], unused[count:]
			*distinct = append(*distinct, output)
		}
		return output
	}
	for position := range d.columns {
		decoded, column := &d.columns[position], &block.Columns[bits.TrailingZeros64(columnSet)]
		decoded.column, decoded.bit, columnSet = column, columnSet&-columnSet, columnSet&(columnSet-1)
		decoded.numbers, unused = unused[:count], unused[count:]
		column.DecodeNumbers(start, decoded.numbers)
		if position > 0 && column.codes.flags != 0 && column.HasCodesOf(d.columns[position-1].column) {
			decoded.codes = d.columns[position-1].codes
		} else {
			decoded.codes = decodeUnlessZero(&column.codes, &d.codeVectors)
		}
		if decoded.offsets = decodeUnlessZero(&column.offsets, &d.offsetVectors); decoded.codes == nil {
			d.denseSet |= decoded.bit
		}
	}
	d.isDense = bits.OnesCount64(d.denseSet) == columnCount
}

// ApplyCorrections takes the new corrections of vectors, which has the block and the columns of Reset. A corrected
// row must have had one timestamp, and all its selected cells must be replaced.
func (d *RowDecoder) ApplyCorrections(vectors *Vectors) {
	for _, next := range vectors.corrections[d.correctionCount:] {
		if position := int(next.index) - d.start; uint(position) < uint(len(d.timestamps)) {
			column := &d.columns[bits.OnesCount64(vectors.ColumnSet&(1<<next.position-1))]
			column.numbers[position], d.timestamps[position] = next.number, next.timestamp
		}
	}
	d.correctionCount = len(vectors.corrections)
}

// GetState returns the state of the row at index.
func (d *RowDecoder) GetState(index int) int64 { return d.block.GetState(index) }

// GetColumnSet returns the selected columns that the row at index has.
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

// AppendRecord appends the selected cells of the row at index, as row.Row.AppendRecord does.
// The record's timestamp is the lowest of the whole row.
func (d *RowDecoder) AppendRecord(buffer []byte, index int) []byte {
	return d.appendCells(d.appendKey(buffer, index), index-d.start)
}

// These numbers of rows repay the preparation of a rowSeries, and also its encoding.
const minBulkRowCount, minEncodedRowCount = 3, 8

// AppendRecords adds to page up to maxCount rows from index on, where step is 1 or -1. It returns their number,
// which is at least one. They have the column set of the first, which must be the page's layout. It stops at about
// maxBytes, and at the end of the decoded rows or of a series.
func (d *RowDecoder) AppendRecords(page *row.PageBuilder, index, step, maxCount, maxBytes int) (count int) {
	if maxBytes = max(maxBytes, 1); page.PermitsSeries {
		maxCount = min(maxCount, maxBytes/row.MinSeriesRowBytes+1)
	}
	count = d.countUniformRows(index-d.start, step, d.countSeriesRows(index, step, maxCount))
	if count < minBulkRowCount {
		page.ExtendPage(d.AppendRecord(page.GetBuffer(), index), 1, 0)
		return 1
	}
	d.selectSeries(index, step, count)
	if limit := maxSeriesBytes / d.series.getMaxRecordBytes(); page.PermitsSeries && min(count, limit) >= minEncodedRowCount {
		if count > limit {
			count = limit
			d.selectSeries(index, step, count)
		}
		d.output.writeSeries(&d.series)
		d.encoded = d.output.finishSections(d.encoded[:0])
		page.AppendSeries(nil, d.encoded, count)
		return count
	}
	if suffixes := d.series.suffixes; d.series.hasEvenSuffixes {
		fillVector(suffixes, suffixes[0], suffixes[1]-suffixes[0])
	}
	buffer, count := d.series.appendRecords(page.GetBuffer(), maxBytes)
	page.ExtendPage(buffer, count, 0)
	return count
}

// countUniformRows returns the number of rows from position on, up to maxCount, that have its codes and no timestamp offset.
func (d *RowDecoder) countUniformRows(position, step, maxCount int) int {
	for _, codes := range d.codeVectors {
		maxCount = countEqualElements(codes, position, step, maxCount, codes[position])
	}
	for _, offsets := range d.offsetVectors {
		maxCount = countEqualElements(offsets, position, step, maxCount, 0)
	}
	return maxCount
}

func countEqualElements(elements []int64, position, step, maxCount int, value int64) (count int) {
	for ; count < maxCount && elements[position] == value; position += step {
		count++
	}
	return count
}

// selectSeries sets series to count uniform rows from index on. Of even suffixes it sets only the first two.
func (d *RowDecoder) selectSeries(index, step, count int) {
	s, start := &d.series, min(index, index+(count-1)*step)-d.start
	run := d.block.GetRunAt(d.start + start)
	s.prefix, s.format, s.isReverse, s.cells, s.timestamps = d.block.prefix, run.Format, step < 0, s.cells[:0], d.timestamps[start:start+count]
	s.suffixes, s.hasEvenSuffixes = resizeSlice(s.suffixes, count), d.start+start+count <= run.End
	if s.hasEvenSuffixes {
		fillVector(s.suffixes[:2], int64(run.GetSuffix(d.start+start)), int64(run.Step))
	} else {
		d.block.DecodeSuffixes(d.start+start, s.suffixes)
	}
	for position := range d.columns {
		switch decoded := &d.columns[position]; {
		case decoded.codes == nil || decoded.codes[start] == CodeNumber:
			s.cells = append(s.cells, seriesCell{Format: decoded.column.Format, numbers: decoded.numbers[start : start+count]})
		case decoded.codes[start] != CodeAbsent:
			s.cells = append(s.cells, seriesCell{value: decoded.column.GetString(decoded.codes[start])})
		}
	}
}

// countSeriesRows returns the number of decoded rows from index on that are in its series, up to maxCount.
func (d *RowDecoder) countSeriesRows(index, step, maxCount int) int {
	start, end := d.block.GetSeries(index)
	if step < 0 {
		return min(maxCount, index+1-max(start, d.start))
	}
	return min(maxCount, min(end, d.start+len(d.timestamps))-index)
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
	return finishRecord(buffer, dataStart)
}
