package merge

import (
	"encoding/binary"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// The flags of an entry of a Batch besides its row.Flags. Their values are stored in files.
const (
	EntryHasNoCells    = 0x40
	EntryHasTombstones = 0x80
)

// rowTombstoneFlags are the flags of an entry that deletes its row.
const rowTombstoneFlags = byte(row.Complete) | EntryHasNoCells

// Batch is consecutive entries of one source in ascending key order, such as a
// block of a file. An entry is an encoded delta: its record, as in a page, and then
// its tombstones. The merge orders, skips and copies entries without decoding them.
type Batch struct {
	// Payload holds the layouts and the entries.
	Payload []byte
	// EntryOffsets and LayoutOffsets have a 16-bit offset in Payload for each entry
	// or layout, and one for the end of the last.
	EntryOffsets, LayoutOffsets []byte
	// Flags and LayoutIndexes have one element per entry.
	Flags, LayoutIndexes []byte
	// MinTimestamp is the lowest timestamp of any cell.
	MinTimestamp int64
}

func getOffset(offsets []byte, index int) int {
	return int(offsets[2*index+1])<<8 | int(offsets[2*index])
}

// locateRecordKey returns the offsets of the key of the valid record at offset.
func locateRecordKey(input []byte, offset int) (start, end int) {
	length := int(input[offset] & 0x7f)
	for shift := 7; input[offset] >= 0x80; shift += 7 {
		offset++
		length |= int(input[offset]&0x7f) << shift
	}
	return offset + 1, offset + 1 + length
}

// GetEntries returns the bytes of the entries at the indexes [start, end).
func (b *Batch) GetEntries(start, end int) []byte {
	return b.Payload[getOffset(b.EntryOffsets, start):getOffset(b.EntryOffsets, end)]
}

// GetKey returns the key of the entry at index.
func (b *Batch) GetKey(index int) []byte {
	start, end := locateRecordKey(b.Payload, int(binary.LittleEndian.Uint16(b.EntryOffsets[2*index:])))
	return b.Payload[start:end]
}

func (b *Batch) getLayout(index int) []byte {
	layoutIndex := int(b.LayoutIndexes[index])
	return b.Payload[getOffset(b.LayoutOffsets, layoutIndex):getOffset(b.LayoutOffsets, layoutIndex+1)]
}

// DecodeDelta sets delta to the entry at index.
func (b *Batch) DecodeDelta(index int, delta *row.Delta) {
	entry := b.GetEntries(index, index+1)
	delta.Tombstones = entry[delta.DecodeRecord(entry):]
	delta.Flags, delta.Layout = b.getRowFlags(index), b.getLayout(index)
}

// CopyDelta is DecodeDelta for a copy of the entry and its layout, which it appends to buffer.
func (b *Batch) CopyDelta(buffer []byte, index int, delta *row.Delta) []byte {
	entry, layout := b.GetEntries(index, index+1), b.getLayout(index)
	start, entryStart := len(buffer), len(buffer)+len(layout)
	buffer = append(append(buffer, layout...), entry...)
	delta.Tombstones = buffer[entryStart+delta.DecodeRecord(buffer[entryStart:]):]
	delta.Flags, delta.Layout = b.getRowFlags(index), buffer[start:entryStart:entryStart]
	return buffer
}

func (b *Batch) getRowFlags(index int) row.Flags {
	return row.Flags(b.Flags[index] &^ (EntryHasNoCells | EntryHasTombstones))
}

// entry is the header of one entry of a Batch, in half a processor cache line.
type entry struct {
	sortKey sortKey
	// These are offsets in Batch.Payload. The record's MinTimestamp follows the key.
	start, keyStart, keyEnd, end uint16
	index                        uint16
	flags, layoutIndex           byte
}

// readEntries fills entries from the last element down, with the entries from index on,
// except for their sortKeys. step is 1, or -1 in reverse.
func (b *Batch) readEntries(entries []entry, index, step int) {
	for position := len(entries) - 1; position >= 0; position-- {
		next := &entries[position]
		offsets := binary.LittleEndian.Uint32(b.EntryOffsets[2*index : 2*index+4])
		next.start, next.end = uint16(offsets), uint16(offsets>>16)
		keyStart, keyEnd := locateRecordKey(b.Payload, int(next.start))
		next.keyStart, next.keyEnd = uint16(keyStart), uint16(keyEnd)
		next.index, next.flags, next.layoutIndex = uint16(index), b.Flags[index], b.LayoutIndexes[index]
		index += step
	}
}
