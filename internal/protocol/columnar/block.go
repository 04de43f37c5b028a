package columnar

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// MaxRowCount bounds the rows of a block.
	MaxRowCount = 1024
	// MaxColumnCount makes a set of a block's columns a uint64.
	MaxColumnCount = 64
	// MaxDeltaBytes bounds the GetSize of a row.
	MaxDeltaBytes = 24 << 10
)

// The state of a row is its row.Flags and these. A row with none of these is plain: it has cells, one
// version of each column and no tombstone.
const (
	// StateOpaque marks a row that is stored whole, and is absent from every column. Only a
	// row.Delta describes it.
	StateOpaque = 0x10
	// StateEmpty marks a row with neither cells nor column tombstones, such as a row tombstone.
	StateEmpty = 0x20
	// StateHasTombstones marks a row that would be plain without its column tombstones.
	StateHasTombstones = 0x40

	storedFlags = row.Complete | row.MultiVersion | row.MultiTimestamp
)

// Block is a view of one encoded block. It is not safe for concurrent use, and must not be copied.
//
// A method that fills an output takes the rows from start on, and they must be in the block.
type Block struct {
	Keys
	// MinTimestamp and MaxTimestamp bound the timestamps of all cells. They are 0 without cells.
	MinTimestamp, MaxTimestamp int64
	// DeltaBytes is the sum of the GetSize of the rows.
	DeltaBytes int
	// Columns are in ascending order.
	Columns []Column
	// Generation increases with each Reset, for callers that keep decoded vectors. LayoutGeneration
	// increases when the names of the Columns change.
	Generation, LayoutGeneration uint64

	// layout is a copy that names all Columns, which are namedCount.
	layout     []byte
	namedCount int
	states     packedVector
	timestamps vector
	// opaqueRows has the tombstones of a row with StateHasTombstones too.
	opaqueRows values
	// ticks is empty, or has those of the rows from tickStart on.
	ticks     []int64
	tickStart int
	value     []byte
}

// Column is one column of the rows of a block that have HasColumnCells.
type Column struct {
	row.Column
	values
	// offsets are the cells' timestamps less their rows' lowest.
	offsets packedVector
	block   *Block
}

// Reset points b at the result of Writer.Finish, in a time that follows the number of columns.
// After an error the block has no rows.
func (b *Block) Reset(data []byte) error {
	var input sectionReader
	input.resetInput(data)
	b.readHeader(&input, MaxRowCount)
	b.MinTimestamp, b.ticks = int64(input.readNumber()), b.ticks[:0]
	b.MaxTimestamp = b.MinTimestamp + int64(input.readNumber())
	b.DeltaBytes, b.Generation = input.readCount(1, b.count*MaxDeltaBytes), b.Generation+1
	b.states.readHeader(&input, b.count, plainVectorFlags)
	b.timestamps.readHeader(&input, b.count, 0)
	b.opaqueRows.readHeader(&input, b.count, &zeroVector, plainVectorFlags)
	if layout := input.readBytes(); string(layout) != string(b.layout) {
		b.setLayout(layout)
	}
	b.Columns = b.Columns[:b.namedCount]
	codes, offsets := &zeroVector, &zeroVector
	for position := range b.Columns {
		column := &b.Columns[position]
		if column.readHeader(&input, b.count, codes, 0)&hasOffsets != 0 {
			column.offsets.readHeader(&input, b.count, plainVectorFlags)
		} else {
			column.offsets.setVector(offsets)
		}
		codes, offsets = &column.codes, &column.offsets
	}
	err := input.finishSections("columnar block")
	if err != nil {
		b.count, b.runCount, b.Columns = 0, 0, b.Columns[:0]
	}
	return err
}

// setLayout names the Columns. Most blocks have the layout of the previous one, and skip that.
func (b *Block) setLayout(layout []byte) {
	b.layout, b.Columns, b.LayoutGeneration = append(b.layout[:0], layout...), b.Columns[:0], b.LayoutGeneration+1
	var names row.ColumnReader
	for names.Reset(b.layout); len(b.Columns) < MaxColumnCount && names.Next(); {
		b.Columns = slices.Grow(b.Columns, 1)[:len(b.Columns)+1]
		column := &b.Columns[len(b.Columns)-1]
		column.block, column.Column = b, names.Column
	}
	b.namedCount = len(b.Columns)
}

// Release leaves b without rows, and without references to its encoding.
func (b *Block) Release() {
	b.Keys.Release()
	b.Columns = b.Columns[:0]
}

// GetEncoding returns the bytes given to Reset.
func (b *Block) GetEncoding() []byte { return b.data }

// GetStringBytes returns how much of the encoding is bytes that no vector replaces.
func (b *Block) GetStringBytes() int {
	byteCount := b.middles.stringBytes + b.tails.stringBytes + b.opaqueRows.stringBytes
	for index := range b.Columns {
		byteCount += b.Columns[index].stringBytes
	}
	return int(byteCount)
}

// CountTombstones returns the number of rows that have a column tombstone or no cell, and whether any row has a cell.
func (b *Block) CountTombstones() (rowCount int, hasCells bool) {
	if b.HasUniformState() && IsPlainState(b.GetState(0)) {
		return 0, true
	}
	var states [MaxRowCount]int64
	b.DecodeStates(0, states[:b.count])
	for index, state := range states[:b.count] {
		hasRowCells, hasTombstones := HasColumnCells(state), state&StateHasTombstones != 0
		if state&StateOpaque != 0 {
			_, tombstones, data := b.getOpaqueRow(index)
			hasRowCells, hasTombstones = len(data) > 0, len(tombstones) > 0
		}
		if hasTombstones || !hasRowCells {
			rowCount++
		}
		hasCells = hasCells || hasRowCells
	}
	return rowCount, hasCells
}

// FindColumn returns the column with that name, or nil.
func (b *Block) FindColumn(name row.Column) *Column {
	for index := range b.Columns {
		if b.Columns[index].Compare(name) == 0 {
			return &b.Columns[index]
		}
	}
	return nil
}

// GetState returns the state of the row at index.
func (b *Block) GetState(index int) int64 { return int64(b.states.get(b.data, index)) }

// DecodeStates fills output with the states of rows.
func (b *Block) DecodeStates(start int, output []int64) {
	b.states.decodeRange(b.data, start, output)
}

// IsPlainState reports whether a row with state is plain.
func IsPlainState(state int64) bool { return state&(StateOpaque|StateEmpty|StateHasTombstones) == 0 }

// HasColumnCells reports whether a row with state has cells, and has all in the Columns. It
// reads as a plain row does if no older source has its key, so that its tombstones hide nothing.
func HasColumnCells(state int64) bool { return state&(StateOpaque|StateEmpty) == 0 }

// HasUniformState reports whether all rows are known to have the same state.
func (b *Block) HasUniformState() bool { return b.states.isConstant() }

func (b *Block) decodeVector(source *vector, start int, output []int64) {
	if source.flags&hasTickSlope == 0 || len(output) == 0 {
		source.decodeRange(b.data, start, output)
		return
	}
	if x, isEven := b.getEvenTicks(start, start+len(output)); isEven {
		source.decodeWithAbscissas(b.data, start, output, &x)
		return
	}
	if start < b.tickStart || start+len(output) > b.tickStart+len(b.ticks) {
		b.ticks, b.tickStart = resizeSlice(b.ticks, len(output)), start
		b.decodeTicks(start, b.ticks)
	}
	source.decodeWithAbscissas(b.data, start, output, &abscissas{ticks: b.ticks[start-b.tickStart:]})
}

// DecodeRowTimestamps fills output with the MinTimestamp of rows. That of a StateEmpty row is arbitrary.
func (b *Block) DecodeRowTimestamps(start int, output []int64) {
	b.decodeVector(&b.timestamps, start, output)
}

// HasOnlyNumbers reports whether every row of the block is known to have CodeNumber in this column.
func (c *Column) HasOnlyNumbers() bool {
	return c.codes.isConstant() && c.codes.base == CodeNumber && c.Kind != KindBytes
}

// HasCodesOf reports whether each row is known to have the same code in both columns.
func (c *Column) HasCodesOf(other *Column) bool { return c.codes == other.codes }

// DecodeCodes fills output with the codes of rows.
func (c *Column) DecodeCodes(start int, output []int64) {
	c.codes.decodeRange(c.block.data, start, output)
}

// DecodeNumbers fills output with the numbers of rows. Only those of rows with CodeNumber mean anything.
func (c *Column) DecodeNumbers(start int, output []int64) {
	c.block.decodeVector(&c.numbers, start, output)
}

// GetString returns the value for a code from CodeFirstString on.
func (c *Column) GetString(code int64) []byte { return c.getString(c.block.data, code) }

// HasRowTimestamps reports whether every cell is known to have its row's MinTimestamp.
func (c *Column) HasRowTimestamps() bool { return c.offsets.flags == 0 }

// DecodeTimestamps fills output with the timestamps of the column's cells. That of a row with CodeAbsent is arbitrary.
func (c *Column) DecodeTimestamps(start int, output []int64) {
	c.block.DecodeRowTimestamps(start, output)
	if c.HasRowTimestamps() {
		return
	}
	var offsets [128]int64
	for part := range slices.Chunk(output, len(offsets)) {
		c.offsets.decodeRange(c.block.data, start, offsets[:len(part)])
		for index := range part {
			part[index] += offsets[index]
		}
		start += len(part)
	}
}
