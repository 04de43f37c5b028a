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

// GetEntries returns the bytes of the entries at the indexes [start, end).
func (b *Batch) GetEntries(start, end int) []byte {
	return b.Payload[getOffset(b.EntryOffsets, start):getOffset(b.EntryOffsets, end)]
}

// GetKey returns the key of the entry at index.
func (b *Batch) GetKey(index int) []byte {
	return row.GetRecordKey(b.Payload[binary.LittleEndian.Uint16(b.EntryOffsets[2*index:]):])
}

func (b *Batch) getLayout(index int) []byte {
	layoutIndex := int(b.LayoutIndexes[index])
	return b.Payload[getOffset(b.LayoutOffsets, layoutIndex):getOffset(b.LayoutOffsets, layoutIndex+1)]
}

// DecodeDelta sets delta to the entry at index.
func (b *Batch) DecodeDelta(index int, delta *row.Delta) {
	entry := b.GetEntries(index, index+1)
	delta.Tombstones = entry[delta.DecodeRecord(entry):]
	delta.Flags = row.Flags(b.Flags[index] &^ (EntryHasNoCells | EntryHasTombstones))
	delta.Layout = b.getLayout(index)
}

// getMinTimestampAfterKey returns the MinTimestamp of the entry whose key, from
// GetKey, is given. It is the next field of the record.
func getMinTimestampAfterKey(key []byte) int64 {
	return int64(binary.LittleEndian.Uint64(key[len(key) : len(key)+8]))
}
