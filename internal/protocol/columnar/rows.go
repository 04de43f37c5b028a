package columnar

import (
	"encoding/binary"
	"math/bits"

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

// getOpaqueRow returns the fields of a row with StateOpaque, or only the tombstones of one with StateHasTombstones.
func (b *Block) getOpaqueRow(index int) (layout, tombstones, data []byte) {
	stored := row.NewDecoder(b.opaqueRows.getString(b.data, int64(b.opaqueRows.codes.get(b.data, index))))
	return stored.ReadBytes(), stored.ReadBytes(), stored.ReadBytes()
}

// DecodeDelta sets delta to the row at index. Its bytes are appended to buffer, which is returned.
func (b *Block) DecodeDelta(buffer []byte, index int, delta *row.Delta) []byte {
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
		layoutEnd := len(buffer)
		if state&StateHasTombstones != 0 {
			_, tombstones, _ := b.getOpaqueRow(index)
			buffer = append(buffer, tombstones...)
			delta.Tombstones = buffer[layoutEnd:len(buffer):len(buffer)]
		}
		delta.Data, delta.Layout = buffer[dataStart:dataEnd:dataEnd], buffer[dataEnd:layoutEnd:layoutEnd]
	}
	delta.Key = buffer[keyStart:dataStart:dataStart]
	return buffer
}
