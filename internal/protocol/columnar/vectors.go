package columnar

import (
	"iter"
	"math/bits"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Vectors is the selected columns of a Block. It decodes each vector at its first use and keeps
// it, so many short ranges of a block cost no more than one long range.
type Vectors struct {
	Block *Block
	// ColumnSet has the selected columns.
	ColumnSet uint64
	// codes and numbers have an element for each of Block.Columns, which is empty until it is decoded.
	codes, numbers [][]int64
	corrections    []correction
}

// correction replaces the number and the timestamp of the row at index in the column at position.
type correction struct {
	index, position   int32
	number, timestamp int64
}

// Reset selects columnSet of block. The result is valid until the block's next Reset.
func (v *Vectors) Reset(block *Block, columnSet uint64) {
	v.Block, v.ColumnSet, v.corrections = block, columnSet, v.corrections[:0]
	v.codes, v.numbers = resizeSlice(v.codes, len(block.Columns)), resizeSlice(v.numbers, len(block.Columns))
	for position := range block.Columns {
		v.codes[position], v.numbers[position] = v.codes[position][:0], v.numbers[position][:0]
	}
}

// IterateColumns yields the selected columns and their positions in Block.Columns.
func (v *Vectors) IterateColumns() iter.Seq2[int, *Column] {
	return func(yield func(int, *Column) bool) {
		for rest := v.ColumnSet; rest != 0; rest &= rest - 1 {
			if position := bits.TrailingZeros64(rest); !yield(position, &v.Block.Columns[position]) {
				return
			}
		}
	}
}

// HasAllColumns reports whether every column of the block is selected.
func (v *Vectors) HasAllColumns() bool { return bits.OnesCount64(v.ColumnSet) == len(v.Block.Columns) }

// GetCodes returns the code of each row in the column at position.
func (v *Vectors) GetCodes(position int) []int64 {
	if len(v.codes[position]) == 0 {
		v.codes[position] = resizeSlice(v.codes[position], v.Block.count)
		v.Block.Columns[position].DecodeCodes(0, v.codes[position])
	}
	return v.codes[position]
}

// GetNumbers returns the number of each row in the column at position, as DecodeNumbers does.
func (v *Vectors) GetNumbers(position int) []int64 {
	if len(v.numbers[position]) == 0 {
		v.numbers[position] = resizeSlice(v.numbers[position], v.Block.count)
		v.DecodeNumbers(position, 0, v.numbers[position])
	}
	return v.numbers[position]
}

// DecodeNumbers is Column.DecodeNumbers for the column at position, with the corrections of CorrectRow.
func (v *Vectors) DecodeNumbers(position, start int, output []int64) {
	v.Block.Columns[position].DecodeNumbers(start, output)
	for _, next := range v.corrections {
		if index := int(next.index) - start; int(next.position) == position && uint(index) < uint(len(output)) {
			output[index] = next.number
		}
	}
}

// GetCorrectionCount returns the number of replaced numbers. When it grows, earlier results of DecodeNumbers are outdated.
func (v *Vectors) GetCorrectionCount() int { return len(v.corrections) }

// CorrectRow replaces numbers of the row at index by the cells of newer, which has one version of each column
// and one timestamp. positions has the position of each leading cell's column, or -1 to omit it. Unless
// each old and new value is a number of its column, it changes nothing and reports false.
func (v *Vectors) CorrectRow(index int, newer *row.Row, positions []int) bool {
	previousCount, data := len(v.corrections), newer.Data
	for _, position := range positions {
		if len(data) == 0 || data[0]&(0x80|cellHasOffset|cellHasOlderVersion) != 0 || int(data[0]>>cellFlagBits) >= len(data) {
			v.corrections = v.corrections[:previousCount]
			return false
		}
		value := data[1:][:data[0]>>cellFlagBits]
		if data = data[1+len(value):]; position < 0 {
			continue
		}
		column := &v.Block.Columns[position]
		number, isNumber := column.ParseValue(value)
		if !isNumber || column.codes.get(v.Block.data, index) != CodeNumber {
			v.corrections = v.corrections[:previousCount]
			return false
		}
		v.corrections = append(v.corrections, correction{int32(index), int32(position), number, newer.MinTimestamp})
	}
	for _, added := range v.corrections[previousCount:] {
		if numbers := v.numbers[added.position]; len(numbers) > 0 {
			numbers[index] = added.number
		}
	}
	return true
}

// AppendFirstValue appends the value of the first selected cell of the row at index, which has HasColumnCells.
func (v *Vectors) AppendFirstValue(buffer []byte, index int) []byte {
	for position, column := range v.IterateColumns() {
		switch code := v.GetCodes(position)[index]; code {
		case CodeAbsent:
		case CodeNumber:
			return column.AppendValue(buffer, v.GetNumbers(position)[index])
		default:
			return append(buffer, column.GetString(code)...)
		}
	}
	return buffer
}

// DecodeDelta is Block.DecodeDelta, but may omit the cells that are not selected. It has no corrections.
func (v *Vectors) DecodeDelta(buffer []byte, index int, delta *row.Delta) []byte {
	b := v.Block
	state := b.GetState(index)
	// The MinTimestamp of a row with several timestamps may be that of an omitted cell.
	if v.HasAllColumns() || !IsPlainState(state) || row.Flags(state)&row.MultiTimestamp != 0 {
		return b.DecodeDelta(buffer, index, delta)
	}
	keyStart := len(buffer)
	buffer = b.AppendKey(buffer, index)
	dataStart, tick := len(buffer), b.getTick(index)
	var columnSet uint64
	for position, column := range v.IterateColumns() {
		if code := int64(column.codes.get(b.data, index)); code != CodeAbsent {
			buffer = column.appendCell(buffer, code, column.numbers.getElement(b.data, index, tick), 0)
			columnSet |= 1 << position
		}
	}
	dataEnd := len(buffer)
	buffer = b.AppendLayout(buffer, columnSet)
	delta.Key, delta.Data, delta.Layout = buffer[keyStart:dataStart], buffer[dataStart:dataEnd], buffer[dataEnd:]
	delta.MinTimestamp, delta.Flags, delta.Tombstones, delta.Fragments = b.GetRowTimestamp(index), row.Flags(state)&storedFlags, nil, nil
	return buffer
}

// GetRowTimestamp returns the MinTimestamp of the row at index.
func (b *Block) GetRowTimestamp(index int) int64 {
	return b.timestamps.getElement(b.data, index, b.getTick(index))
}
