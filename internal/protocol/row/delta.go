package row

import (
	"bytes"
	"encoding/binary"
)

// Flags describe a Delta.
type Flags uint8

// The flags of a Delta. Their values are stored in files.
const (
	// Complete hides every older delta of the row. A complete delta without
	// cells is a row tombstone.
	Complete Flags = 1 << iota
	// MultiVersion is set if some column has more than one cell.
	MultiVersion
	// MultiTimestamp is set if some cell's timestamp is above MinTimestamp.
	MultiTimestamp
	// Indirect marks a placeholder of which only Key is meaningful outside its
	// source, which expands it into a list of deltas.
	Indirect
)

// Delta is the net effect of consecutive mutations on one row: first Complete
// and Tombstones delete cells of older deltas, then the delta's own cells are
// set. It has no sequence number; its age is the position of its source.
type Delta struct {
	Row
	Flags Flags
	// Tombstones is a sorted list, iterated with ReadTombstone.
	Tombstones []byte
}

// Append appends a self-contained encoding of the delta.
func (d *Delta) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(d.AppendRecord(buffer), uint64(d.Flags))
	return AppendBytes(AppendBytes(buffer, d.Layout), d.Tombstones)
}

// Decode reads a delta from the start of input and returns the rest.
func (d *Delta) Decode(input []byte) ([]byte, error) {
	decoder := Decoder{input: input, offset: d.DecodeRecord(input)}
	if decoder.offset == 0 {
		decoder.markTruncated()
	}
	d.Flags, d.Layout, d.Tombstones = Flags(decoder.ReadUvarint()), decoder.ReadBytes(), decoder.ReadBytes()
	return decoder.GetRest("row delta")
}

// GetSize returns the sum of the lengths of the delta's fields.
func (d *Delta) GetSize() int { return len(d.Key) + len(d.Layout) + len(d.Data) + len(d.Tombstones) }

// Tombstone deletes the cells of one column, or of a whole family.
type Tombstone struct {
	// Column has an empty Qualifier if IsFamily is set.
	Column   Column
	IsFamily bool
}

// ReadTombstone reads the next element of Delta.Tombstones.
func (d *Decoder) ReadTombstone() Tombstone {
	return Tombstone{
		Column:   Column{Family: d.ReadBytes(), Qualifier: d.ReadBytes()},
		IsFamily: d.ReadUvarint() != 0,
	}
}

// Builder encodes one delta at a time and reuses its buffers. The zero Builder
// is ready for use.
type Builder struct {
	cells      []pendingCell
	family     []byte
	qualifier  []byte
	layout     []byte
	data       []byte
	tombstones []byte
}

type pendingCell struct {
	timestamp       int64
	value           []byte
	hasOlderVersion bool
}

// Reset discards the cells, the tombstones and the previously built delta.
func (b *Builder) Reset() {
	clear(b.cells)
	b.cells, b.layout, b.tombstones = b.cells[:0], b.layout[:0], b.tombstones[:0]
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
	b.appendCell(cell.Timestamp, cell.Value)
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
	data := b.data[:0]
	for index := range b.cells {
		cell := &b.cells[index]
		header := uint64(len(cell.value)) << cellFlagBits
		if cell.hasOlderVersion {
			header |= cellHasOlderVersion
			flags |= MultiVersion
		}
		if cell.timestamp == minTimestamp {
			data = binary.AppendUvarint(data, header)
		} else {
			flags |= MultiTimestamp
			data = binary.AppendUvarint(data, header|cellHasTimestamp)
			data = binary.AppendUvarint(data, uint64(cell.timestamp-minTimestamp))
		}
		data = append(data, cell.value...)
	}
	b.data = data
	delta.Row = Row{Key: key, Layout: b.layout, MinTimestamp: minTimestamp, Data: data}
	delta.Flags, delta.Tombstones = flags, b.tombstones
}

// GetLayout returns the layout of the added cells. It is valid until Reset.
func (b *Builder) GetLayout() []byte { return b.layout }
