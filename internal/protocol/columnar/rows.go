package columnar

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// The flags in a cell's header in row.Row.Data, below the value's length.
const (
	cellHasOffset       = 1
	cellHasOlderVersion = 2
	cellFlagBits        = 2
)

// AllColumns is the set of every column. Bit i of a set stands for Block.Columns[i].
const AllColumns = ^uint64(0)

// appendColumnName appends to a layout whose last column has previousFamily.
func appendColumnName(layout, previousFamily []byte, name *row.Column) []byte {
	header := uint64(len(name.Qualifier)) << 1
	if previousFamily != nil && string(previousFamily) == string(name.Family) {
		return append(binary.AppendUvarint(layout, header), name.Qualifier...)
	}
	return append(row.AppendBytes(binary.AppendUvarint(layout, header|1), name.Family), name.Qualifier...)
}

// AppendLayout appends the row.Row.Layout of a set of columns.
func (b *Block) AppendLayout(buffer []byte, columnSet uint64) []byte {
	allColumns := uint64(1)<<len(b.Columns) - 1
	if columnSet&allColumns == allColumns {
		return append(buffer, b.layout...)
	}
	return b.appendColumnNames(buffer, columnSet&allColumns)
}

func (b *Block) appendColumnNames(buffer []byte, columnSet uint64) []byte {
	var family []byte
	for ; columnSet != 0; columnSet &= columnSet - 1 {
		name := &b.Columns[bits.TrailingZeros64(columnSet)].Column
		buffer, family = appendColumnName(buffer, family, name), name.Family
	}
	return buffer
}

// appendCell appends a cell of row.Row.Data.
func (c *Column) appendCell(buffer []byte, code, number, offset int64) []byte {
	if code == CodeNumber && offset == 0 { // The header has one byte.
		if c.Kind == KindInteger {
			return c.appendInteger(append(buffer, c.Length<<cellFlagBits), number)
		}
		start := len(buffer)
		buffer = c.AppendValue(append(buffer, 0), number)
		buffer[start] = byte(len(buffer)-start-1) << cellFlagBits
		return buffer
	}
	value := c.GetString(code)
	if code == CodeNumber {
		c.block.value = c.AppendValue(c.block.value[:0], number)
		value = c.block.value
	}
	if offset == 0 {
		return append(binary.AppendUvarint(buffer, uint64(len(value))<<cellFlagBits), value...)
	}
	return append(binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(len(value))<<cellFlagBits|cellHasOffset), uint64(offset)), value...)
}

// getOpaqueRow returns the fields of a row with StateOpaque.
func (b *Block) getOpaqueRow(index int) (layout, tombstones, data []byte) {
	stored := row.NewDecoder(b.opaqueRows.getString(b.data, int64(b.opaqueRows.codes.get(b.data, index))))
	return stored.ReadBytes(), stored.ReadBytes(), stored.ReadBytes()
}

// DecodeDelta sets delta to the row at index. Its bytes are appended to buffer, which is returned.
func (b *Block) DecodeDelta(buffer []byte, index int, delta *row.Delta) []byte {
	b.touchRow(index)
	keyStart := len(buffer)
	buffer = b.AppendKey(buffer, index)
	dataStart, state, tick := len(buffer), b.GetState(index), b.getTick(index)
	delta.Flags, delta.Tombstones, delta.Fragments = row.Flags(state)&storedFlags, nil, nil
	delta.MinTimestamp = b.timestamps.getElement(b.data, index, tick)
	switch {
	case state&StateOpaque != 0:
		layout, tombstones, data := b.getOpaqueRow(index)
		buffer = append(append(append(buffer, data...), layout...), tombstones...)
		fields := row.NewDecoder(buffer[dataStart:])
		delta.Data, delta.Layout, delta.Tombstones = fields.ReadFixed(uint64(len(data))), fields.ReadFixed(uint64(len(layout))), fields.ReadFixed(uint64(len(tombstones)))
	case state&StateEmpty != 0:
		delta.Layout, delta.Data, delta.MinTimestamp = nil, nil, 0
	default:
		var columnSet uint64
		for position := range b.Columns {
			column := &b.Columns[position]
			if code := int64(column.codes.get(b.data, index)); code != CodeAbsent {
				buffer = column.appendCell(buffer, code, column.numbers.getElement(b.data, index, tick), int64(column.offsets.get(b.data, index)))
				columnSet |= 1 << position
			}
		}
		dataEnd := len(buffer)
		buffer = b.AppendLayout(buffer, columnSet)
		delta.Data, delta.Layout = buffer[dataStart:dataEnd:dataEnd], buffer[dataEnd:len(buffer):len(buffer)]
	}
	delta.Key = buffer[keyStart:dataStart:dataStart]
	return buffer
}

// RowDecoder turns a range of a block into records, several times faster than DecodeDelta.
// The zero RowDecoder is ready for Reset.
type RowDecoder struct {
	block              *Block
	start              int
	states, timestamps []int64
	columns            []decodedColumn
	// denseSet has the selected columns that every row of the range has.
	denseSet uint64
	// hasOnlyWords is set if every cell is an 8-byte integer at its row's timestamp, and the data's length takes one byte.
	hasOnlyWords bool
	memory       []int64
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
	d.memory, d.hasOnlyWords = resizeSlice(d.memory, (2+3*columnCount)*count), columnCount*wordCellBytes < 0x80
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
		d.hasOnlyWords = d.hasOnlyWords && decoded.codes == nil && decoded.offsets == nil && column.Kind == KindInteger && column.Length == 8
	}
}

// GetState returns the state of the row at index.
func (d *RowDecoder) GetState(index int) int64 { return d.states[index-d.start] }

// GetColumnSet returns the selected columns that the plain row at index has.
func (d *RowDecoder) GetColumnSet(index int) uint64 {
	columnSet := d.denseSet
	if bits.OnesCount64(columnSet) == len(d.columns) {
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
	keys, position := &d.block.Keys, index-d.start
	keys.enterRun(index)
	buffer = append(binary.AppendUvarint(buffer, uint64(len(keys.prefix)+keys.run.Format.GetLength())), keys.prefix...)
	buffer = keys.run.Format.AppendSuffix(buffer, keys.run.GetSuffix(index))
	buffer = append(binary.LittleEndian.AppendUint64(buffer, uint64(d.timestamps[position])), 0)
	dataStart := len(buffer)
	if d.hasOnlyWords {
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
