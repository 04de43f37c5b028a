package sstable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/kobalt-grid/regiondb/internal/merge"
	"github.com/kobalt-grid/regiondb/internal/row"
)

// ErrCorrupt marks a file whose bytes are not what a Writer wrote.
var ErrCorrupt = errors.New("corrupt sorted file")

const (
	formatVersion = 1
	magic         = "regiondb"
	// The footer is an uncompressed block: metadata handle, version and magic.
	footerBytes = handleBytes + 4 + len(magic) + trailerBytes
	// A block's trailer is its codec and its checksum.
	trailerBytes = 5
	handleBytes  = 12
	// maxDecodedBytes bounds the allocation that a block's header can cause.
	maxDecodedBytes = 1 << 30
	// A filter above maxResidentFilterBytes is split by line number, so a probe
	// finds its partition without a search.
	maxResidentFilterBytes = 256 << 10
	filterPartitionBytes   = 4 << 10
)

const (
	codecNone = iota
	codecS2
)

// handle locates a stored block, trailer included.
type handle struct {
	offset uint64
	length uint32
}

func (h handle) getEnd() uint64 { return h.offset + uint64(h.length) }

func (h handle) appendEncoding(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(buffer, h.offset), h.length)
}

// decodeHandle returns the zero handle, which no read accepts, for short input.
func decodeHandle(input []byte) handle {
	if len(input) < handleBytes {
		return handle{}
	}
	return handle{offset: binary.LittleEndian.Uint64(input), length: binary.LittleEndian.Uint32(input[8:])}
}

// computeChecksum is seeded with the offset, so that a misplaced block fails it.
func computeChecksum(content []byte, offset uint64) uint32 {
	return crc32.Update(uint32(offset), crc32.MakeTable(crc32.Castagnoli), content)
}

// appendStoredBlock appends payload and a trailer. It compresses if mayCompress
// is set and that saves an eighth.
func appendStoredBlock(buffer, payload []byte, offset uint64, mayCompress bool) []byte {
	start, codec := len(buffer), byte(codecNone)
	if mayCompress {
		buffer = slices.Grow(buffer, s2.MaxEncodedLen(len(payload)))
		if encoded := s2.Encode(buffer[start:cap(buffer)], payload); len(encoded) < len(payload)-len(payload)/8 {
			payload, codec = encoded, codecS2
		}
	}
	buffer = append(append(buffer, payload...), codec)
	return binary.LittleEndian.AppendUint32(buffer, computeChecksum(buffer[start:], offset))
}

func verifyStoredBlock(stored []byte, offset uint64) error {
	end := len(stored) - 4
	if end < 1 || binary.LittleEndian.Uint32(stored[end:]) != computeChecksum(stored[:end], offset) {
		return fmt.Errorf("block at offset %d, length %d: checksum mismatch: %w", offset, len(stored), ErrCorrupt)
	}
	return nil
}

// decodeStoredBlock returns the payload of a verified block in buffer's memory.
func decodeStoredBlock(buffer, stored []byte) ([]byte, error) {
	content, codec := stored[:len(stored)-trailerBytes], stored[len(stored)-trailerBytes]
	if codec == codecNone {
		return append(buffer[:0], content...), nil
	}
	if length, err := s2.DecodedLen(content); err != nil || codec != codecS2 || length > maxDecodedBytes {
		return nil, fmt.Errorf("block with codec %d and decoded length %d: %w", codec, length, ErrCorrupt)
	}
	payload, err := s2.Decode(buffer, content)
	return payload, markCorrupt(err)
}

func markCorrupt(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil
}

// Properties summarize a whole file.
type Properties struct {
	// RowCount counts deltas, and TombstoneCount those that have a tombstone or
	// no cell.
	RowCount, TombstoneCount uint64
	// DataBytes is the size of the deltas before compression.
	DataBytes uint64
	// MinTimestamp and MaxTimestamp are zero if the file has no cell.
	MinTimestamp, MaxTimestamp int64
	FirstKey, LastKey          []byte
}

// metadata is the part of a file that stays in memory.
type metadata struct {
	// filter is the whole filter if it is resident. Otherwise filterOffset is that
	// of the first partition.
	filter          merge.Filter
	rangeTombstones []row.Range
	filterBytes     uint64
	filterOffset    uint64
	suffixes        suffixSummary
	Properties
	topIndex  index
	sideBlock handle
	// isClipped is set if the file has rows outside the bounds of its Reader.
	isClipped bool
	// pinnedFilter and pinnedIndex have an element for each partition.
	pinnedFilter, pinnedIndex []pinnedBlock
}

func appendRanges(buffer []byte, ranges []row.Range) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(ranges)))
	for _, keys := range ranges {
		buffer = keys.Append(buffer)
	}
	return buffer
}

func readRanges(decoder *row.Decoder) []row.Range {
	var ranges []row.Range
	for range decoder.ReadCount() {
		ranges = append(ranges, decoder.ReadRange())
	}
	return ranges
}

func (m *metadata) appendEncoding(buffer, topIndex []byte) []byte {
	for _, value := range []uint64{
		m.RowCount, m.TombstoneCount, m.DataBytes, uint64(m.MinTimestamp), uint64(m.MaxTimestamp),
		m.filterBytes / merge.FilterLineBytes, m.filterOffset, uint64(m.suffixes.prefixLength),
	} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	buffer = row.AppendBytes(row.AppendBytes(m.sideBlock.appendEncoding(buffer), m.FirstKey), m.LastKey)
	buffer = appendRanges(appendRanges(buffer, m.suffixes.intervals), m.rangeTombstones)
	return row.AppendBytes(row.AppendBytes(buffer, topIndex), m.filter)
}

func (m *metadata) decodePayload(payload []byte) error {
	decoder := row.NewDecoder(payload)
	m.RowCount, m.TombstoneCount, m.DataBytes = decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint()
	m.MinTimestamp, m.MaxTimestamp = decoder.ReadInt64(), decoder.ReadInt64()
	m.filterBytes, m.filterOffset = decoder.ReadUvarint()*merge.FilterLineBytes, decoder.ReadUvarint()
	m.suffixes.prefixLength = int(min(decoder.ReadUvarint(), maxPrefixLength))
	m.sideBlock, m.FirstKey, m.LastKey = decodeHandle(decoder.ReadFixed(handleBytes)), decoder.ReadBytes(), decoder.ReadBytes()
	m.suffixes.intervals, m.rangeTombstones = readRanges(&decoder), readRanges(&decoder)
	topIndex := decoder.ReadBytes()
	m.filter = decoder.ReadBytes()
	if err := decoder.Finish("metadata block"); err != nil {
		return markCorrupt(err)
	}
	if len(m.filter)%merge.FilterLineBytes != 0 {
		return fmt.Errorf("filter length %d is not a multiple of %d: %w", len(m.filter), merge.FilterLineBytes, ErrCorrupt)
	}
	if err := validateIndex(topIndex); err != nil {
		return err
	}
	m.topIndex.resetPayload(topIndex)
	return nil
}
