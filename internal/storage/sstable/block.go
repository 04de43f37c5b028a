package sstable

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/kobalt-grid/regiondb/internal/base/invariants"
	"github.com/kobalt-grid/regiondb/internal/base/prefetch"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

var (
	defaultBlockBytes   = invariants.DrawThreshold("small blocks", 4<<10, 128)
	maxInlineDeltaBytes = invariants.DrawThreshold("wide rows", maxBlockBytes, 64)
)

const (
	// These limits, with maxInlineDeltaBytes, keep every offset in a block within 16 bits.
	maxBlockBytes  = 16 << 10
	maxLayoutCount = math.MaxUint8

	blockHeaderBytes = 11
	blockEntryBytes  = 5
)

// block is a view of a row block. The entries' attributes are in arrays at the
// front, and their records follow back to back in the encoding of a page, so
// that a run of rows is copied with one memmove.
type block struct {
	merge.Batch
	count, layoutCount int
	// hashes has one byte of each key's hash: a get reads only the matching rows.
	hashes []byte
}

// resetPayload points the block at a payload that validateBlock has accepted.
func (b *block) resetPayload(payload []byte) {
	count := int(binary.LittleEndian.Uint16(payload))
	b.Payload, b.count, b.layoutCount = payload, count, int(payload[2])
	b.MinTimestamp = int64(binary.LittleEndian.Uint64(payload[3:]))
	arrays := payload[blockHeaderBytes:]
	b.hashes, b.Flags, b.LayoutIndexes, b.LayoutOffsets = arrays[:count], arrays[count:2*count], arrays[2*count:3*count], arrays[3*count:]
	b.EntryOffsets = b.LayoutOffsets[2*b.layoutCount:]
}

var errMalformedBlock = fmt.Errorf("data block is malformed: %w", ErrCorrupt)

func validateBlock(payload []byte) error {
	if len(payload) < blockHeaderBytes {
		return errMalformedBlock
	}
	count, layoutCount := int(binary.LittleEndian.Uint16(payload)), int(payload[2])
	if count == 0 || blockHeaderBytes+count*blockEntryBytes+2*layoutCount+2 > len(payload) {
		return errMalformedBlock
	}
	var b block
	b.resetPayload(payload)
	for index := range layoutCount + count {
		if end := b.getOffset(index + 1); end < b.getOffset(index) || end > len(payload) {
			return errMalformedBlock
		}
	}
	var record row.Row
	for position := range count {
		if int(b.LayoutIndexes[position]) >= layoutCount ||
			record.DecodeRecord(b.GetEntries(position, position+1)) == 0 || len(record.Key) == 0 {
			return errMalformedBlock
		}
	}
	return nil
}

// getOffset locates each layout, then each entry, then the end.
func (b *block) getOffset(index int) int {
	return int(binary.LittleEndian.Uint16(b.LayoutOffsets[2*index:]))
}

// findKey returns the position of key, or -1.
func (b *block) findKey(key []byte, hash uint64) int {
	for position := 0; ; position++ {
		distance := bytes.IndexByte(b.hashes[position:], byte(hash))
		if distance < 0 {
			return -1
		}
		position += distance
		prefetch.GetSliceSpan(b.GetEntries(position, position+1)).Load() // The cache misses of the key and the cells overlap.
		if bytes.Equal(b.GetKey(position), key) {
			return position
		}
	}
}

// findLowerBound returns the position of the first entry at or above key, or count.
func (b *block) findLowerBound(key []byte) int {
	low, high := 0, b.count
	for low < high {
		if middle := int(uint(low+high) / 2); bytes.Compare(b.GetKey(middle), key) < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// blockBuilder accumulates one row block.
type blockBuilder struct {
	minTimestamp                 int64
	hashes, flags, layoutIndexes []byte
	layouts, entries             []byte
	layoutStarts, entryStarts    []int
}

func (b *blockBuilder) getSize() int {
	return len(b.layouts) + len(b.entries) + blockEntryBytes*len(b.hashes)
}

func getEntryFlags(delta *row.Delta) byte {
	flags := byte(delta.Flags)
	if len(delta.Data) == 0 {
		flags |= merge.EntryHasNoCells
	}
	if len(delta.Tombstones) > 0 {
		flags |= merge.EntryHasTombstones
	}
	return flags
}

func (b *blockBuilder) addDelta(delta *row.Delta, hash uint64) {
	if len(b.hashes) == 0 {
		b.minTimestamp = math.MaxInt64
	}
	if len(delta.Data) > 0 {
		b.minTimestamp = min(b.minTimestamp, delta.MinTimestamp)
	}
	b.hashes, b.flags = append(b.hashes, byte(hash)), append(b.flags, getEntryFlags(delta))
	b.layoutIndexes = append(b.layoutIndexes, b.internLayout(delta.Layout))
	b.entryStarts = append(b.entryStarts, len(b.entries))
	b.entries = append(delta.AppendRecord(b.entries), delta.Tombstones...)
}

func (b *blockBuilder) internLayout(layout []byte) byte {
	end := len(b.layouts)
	for index := len(b.layoutStarts) - 1; index >= 0; index-- {
		if string(b.layouts[b.layoutStarts[index]:end]) == string(layout) {
			return byte(index)
		}
		end = b.layoutStarts[index]
	}
	b.layoutStarts, b.layouts = append(b.layoutStarts, len(b.layouts)), append(b.layouts, layout...)
	return byte(len(b.layoutStarts) - 1)
}

// finishBlock appends the block's payload and empties the builder.
func (b *blockBuilder) finishBlock(buffer []byte) []byte {
	buffer = append(binary.LittleEndian.AppendUint16(buffer, uint16(len(b.hashes))), byte(len(b.layoutStarts)))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(b.minTimestamp))
	buffer = append(append(append(buffer, b.hashes...), b.flags...), b.layoutIndexes...)
	base := blockHeaderBytes + blockEntryBytes*len(b.hashes) + 2*len(b.layoutStarts) + 2
	for _, start := range b.layoutStarts {
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(base+start))
	}
	b.entryStarts = append(b.entryStarts, len(b.entries))
	for _, start := range b.entryStarts {
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(base+len(b.layouts)+start))
	}
	buffer = append(append(buffer, b.layouts...), b.entries...)
	*b = blockBuilder{
		hashes: b.hashes[:0], flags: b.flags[:0], layoutIndexes: b.layoutIndexes[:0],
		layouts: b.layouts[:0], entries: b.entries[:0], layoutStarts: b.layoutStarts[:0], entryStarts: b.entryStarts[:0],
	}
	return buffer
}
