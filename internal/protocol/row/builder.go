package row

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
)

// Builder encodes one delta at a time and reuses its buffers. The zero Builder
// is ready for use.
type Builder struct {
	// cells follow those in spilled. Neither has the final encoding, which is
	// relative to the lowest timestamp.
	cells []pendingCell
	// spilled holds, for each cell, its header, the difference of its timestamp to
	// the previous cell's, and its value.
	spilled                                   []byte
	lastSpilledTimestamp, minSpilledTimestamp int64
	// dataBytes is a lower bound of the length of Row.Data.
	dataBytes int

	family     []byte
	qualifier  []byte
	layout     []byte
	data       []byte
	tombstones []byte
}

// maxPendingCellCount bounds Builder.cells, whose elements are several times larger
// than a small cell.
const maxPendingCellCount = 1 << 10

type pendingCell struct {
	timestamp       int64
	value           []byte
	hasOlderVersion bool
}

// Reset discards the cells, the tombstones and the previously built delta.
func (b *Builder) Reset() {
	clear(b.cells)
	b.cells, b.layout, b.tombstones = b.cells[:0], b.layout[:0], b.tombstones[:0]
	b.spilled, b.dataBytes = b.spilled[:0], 0
}

// GetSize returns a lower bound of the bytes of the added cells and their layout.
func (b *Builder) GetSize() int { return len(b.layout) + b.dataBytes }

// GetCapacity returns the bytes of the buffers that grow with a row.
func (b *Builder) GetCapacity() int {
	return cap(b.layout) + cap(b.spilled) + cap(b.data) + cap(b.tombstones)
}

// AddCell adds a cell that sorts after the previous one. The slices of cell
// must stay unchanged until Build returns.
func (b *Builder) AddCell(cell *Cell) {
	switch {
	case len(b.cells) == 0 || string(cell.Family) != string(b.family):
		b.layout = appendFirstColumn(b.layout, cell.Family, cell.Qualifier)
	case string(cell.Qualifier) != string(b.qualifier):
		b.layout = appendNextColumn(b.layout, cell.Qualifier)
	default:
		b.cells[len(b.cells)-1].hasOlderVersion = true
	}
	b.family, b.qualifier = cell.Family, cell.Qualifier
	if len(b.cells) == maxPendingCellCount {
		b.spillCells()
	}
	b.appendCell(cell.Timestamp, cell.Value)
}

func (b *Builder) spillCells() {
	// This keeps the appends of short qualifiers from moving a large layout in one step.
	b.layout = bytesutil.Grow(b.layout, 32*maxPendingCellCount)
	if len(b.spilled) == 0 {
		b.lastSpilledTimestamp, b.minSpilledTimestamp = 0, math.MaxInt64
	}
	for index := range b.cells {
		cell := &b.cells[index]
		b.spilled = binary.AppendUvarint(bytesutil.Grow(b.spilled, 2*binary.MaxVarintLen64+len(cell.value)), cell.getHeader())
		b.spilled = bytesutil.Append(binary.AppendVarint(b.spilled, cell.timestamp-b.lastSpilledTimestamp), cell.value)
		b.lastSpilledTimestamp, b.minSpilledTimestamp = cell.timestamp, min(b.minSpilledTimestamp, cell.timestamp)
	}
	clear(b.cells)
	b.cells = b.cells[:0]
}

// appendSpilledCells appends the final encoding of b.spilled.
func (b *Builder) appendSpilledCells(data []byte, minTimestamp int64, flags *Flags) []byte {
	var cell pendingCell
	for spilled := b.spilled; len(spilled) > 0; {
		header, headerBytes := binary.Uvarint(spilled)
		difference, differenceBytes := binary.Varint(spilled[headerBytes:])
		spilled = spilled[headerBytes+differenceBytes:]
		cell = pendingCell{cell.timestamp + difference, spilled[:header>>cellFlagBits], header&cellHasOlderVersion != 0}
		data, spilled = cell.appendEncoding(data, minTimestamp, flags), spilled[len(cell.value):]
	}
	return data
}

func (c *pendingCell) getHeader() uint64 {
	header := uint64(len(c.value)) << cellFlagBits
	if c.hasOlderVersion {
		header |= cellHasOlderVersion
	}
	return header
}

// appendEncoding appends the cell to Row.Data, and adds the flags that it implies.
func (c *pendingCell) appendEncoding(data []byte, minTimestamp int64, flags *Flags) []byte {
	if c.hasOlderVersion {
		*flags |= MultiVersion
	}
	if c.timestamp == minTimestamp {
		data = binary.AppendUvarint(data, c.getHeader())
	} else {
		*flags |= MultiTimestamp
		data = binary.AppendUvarint(data, c.getHeader()|cellHasTimestamp)
		data = binary.AppendUvarint(data, uint64(c.timestamp-minTimestamp))
	}
	return bytesutil.Append(data, c.value)
}

func appendFirstColumn(layout, family, qualifier []byte) []byte {
	return append(AppendBytes(binary.AppendUvarint(layout, uint64(len(qualifier))<<1|1), family), qualifier...)
}

func appendNextColumn(layout, qualifier []byte) []byte {
	return append(binary.AppendUvarint(layout, uint64(len(qualifier))<<1), qualifier...)
}

// appendCell sets the fields in place: a copy of a struct that was just written
// field by field waits for those stores.
func (b *Builder) appendCell(timestamp int64, value []byte) {
	b.cells = append(b.cells, pendingCell{})
	added := &b.cells[len(b.cells)-1]
	added.timestamp, added.value = timestamp, value
	b.dataBytes += 1 + len(value)
}

// BuildOrdered is Reset, AddCell and Build for operations that set cells of
// ascending columns. It reports false for any others.
func (b *Builder) BuildOrdered(key []byte, operations []Operation, serverTimestamp int64, delta *Delta) bool {
	b.Reset()
	for index := range operations {
		switch operation := &operations[index]; {
		case operation.Kind != SetCell:
			return false
		case index > 0 && string(operations[index-1].Family) == string(operation.Family):
			if bytes.Compare(operations[index-1].Qualifier, operation.Qualifier) >= 0 {
				return false
			}
			b.layout = appendNextColumn(b.layout, operation.Qualifier)
		case index > 0 && bytes.Compare(operations[index-1].Family, operation.Family) > 0:
			return false
		default:
			b.layout = appendFirstColumn(b.layout, operation.Family, operation.Qualifier)
		}
		b.appendCell(operations[index].GetTimestamp(serverTimestamp), operations[index].Value)
	}
	b.Build(key, delta)
	return true
}

// Load is Reset and AddCell for each cell of source, which has one per column. Only
// Overwrite and Build may follow.
func (b *Builder) Load(source *Row) {
	b.Reset()
	b.layout = append(b.layout, source.Layout...)
	var data Decoder
	for data.resetInput(source.Data); !data.IsEmpty(); {
		_, offset, value := data.readCell()
		b.appendCell(source.MinTimestamp+offset, value)
	}
}

// Overwrite replaces the loaded cells by those of newer that are at least as new.
// It reports false if newer has another column. newer has one cell per column.
func (b *Builder) Overwrite(newer *Row) bool {
	var columns ColumnReader
	var cells CellReader
	columns.Reset(b.layout)
	position := 0
	for cells.Reset(newer); cells.Next(); {
		for isFound := false; !isFound; position++ {
			if position == len(b.cells) || !columns.Next() {
				return false
			}
			isFound = string(columns.Column.Qualifier) == string(cells.Cell.Qualifier) && string(columns.Column.Family) == string(cells.Cell.Family)
		}
		if loaded := &b.cells[position-1]; cells.Cell.Timestamp >= loaded.timestamp {
			loaded.timestamp, loaded.value = cells.Cell.Timestamp, cells.Cell.Value
		}
	}
	return true
}

// AddTombstone adds a tombstone whose column is not below the previous one's.
func (b *Builder) AddTombstone(tombstone *Tombstone) {
	b.tombstones = AppendBytes(AppendBytes(b.tombstones, tombstone.Column.Family), tombstone.Column.Qualifier)
	b.tombstones = appendBool(b.tombstones, tombstone.IsFamily)
}

// Build sets delta to the added cells and tombstones. It is valid until Reset.
func (b *Builder) Build(key []byte, delta *Delta) {
	var minTimestamp int64
	for index := range b.cells {
		if timestamp := b.cells[index].timestamp; index == 0 || timestamp < minTimestamp {
			minTimestamp = timestamp
		}
	}
	var flags Flags
	data := bytesutil.Grow(b.data[:0], b.dataBytes)
	if len(b.spilled) > 0 {
		minTimestamp = min(minTimestamp, b.minSpilledTimestamp)
		data = b.appendSpilledCells(data, minTimestamp, &flags)
	}
	for index := range b.cells {
		data = b.cells[index].appendEncoding(data, minTimestamp, &flags)
	}
	b.data = data
	delta.Key, delta.Layout, delta.MinTimestamp, delta.Data = key, b.layout, minTimestamp, data
	delta.Flags, delta.Tombstones, delta.Fragments = flags, b.tombstones, nil
}

// GetLayout returns the layout of the added cells. It is valid until Reset.
func (b *Builder) GetLayout() []byte { return b.layout }
