package sstable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"unsafe"

	"github.com/kobalt-grid/regiondb/internal/base/prefetch"
	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// ErrCorrupt marks a file whose bytes are not what a Writer wrote.
var ErrCorrupt = errors.New("corrupt sorted file")

const (
	formatVersion = 4
	magic         = "regiondb"
	// The footer is an uncompressed block: metadata handle, version and magic.
	footerBytes = handleBytes + 4 + len(magic) + trailerBytes
	handleBytes = 12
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
	// The fields up to filter decide most gets, and share a cache line.
	hasRangeTombstones bool
	suffixRange        columnar.SuffixRange
	// filter is the Bloom filter of a small file. A large one of version 1 or 2 has
	// filterBytes in bloomPartitions, from filterOffset on.
	filter merge.Filter
	// keySpan has the bytes of FirstKey, LastKey and suffixes, indexSpan also the start of topIndex, and groupSpan that of partitions.
	keySpan, indexSpan, groupSpan prefetch.Span
	rangeTombstones               []row.Range
	// isClipped is set if the file has rows outside the bounds of its Reader.
	isClipped bool
	suffixes  suffixSummary
	// GetScanProperties needs no field after Properties.
	Properties
	filterBytes, filterOffset   uint64
	topIndex                    index
	sideBlock                   handle
	version                     uint32
	partitions, bloomPartitions pinnedBlocks
	// rangeTombstoneBytes is the memory of rangeTombstones in a Reader.
	rangeTombstoneBytes int
}

// MeasureRanges returns the memory of decoded ranges, which exceeds their encoding.
func MeasureRanges(ranges []row.Range) (sizeBytes int) {
	for _, keys := range ranges {
		sizeBytes += int(unsafe.Sizeof(keys)) + len(keys.Start) + len(keys.End)
	}
	return sizeBytes
}

// A prefetch of maxPrefetchBytes takes about as long as one cache miss.
const maxPrefetchBytes = 1 << 10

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
	return m.suffixRange.Append(row.AppendBytes(row.AppendBytes(buffer, topIndex), m.filter))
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
	rest, _ := decoder.GetRest("metadata block")
	indexEnd := len(payload) - len(rest)
	m.keySpan = prefetch.GetSliceSpan(payload[:min(indexEnd-len(topIndex), maxPrefetchBytes)])
	m.indexSpan = prefetch.GetSliceSpan(payload[:min(indexEnd, maxPrefetchBytes)])
	m.filter = decoder.ReadBytes()
	m.suffixRange.Decode(&decoder)
	if err := decoder.Finish("metadata block"); err != nil {
		return markCorrupt(err)
	}
	if len(m.filter) > 0 && uint64(len(m.filter)) != m.filterBytes {
		return fmt.Errorf("filter has %d bytes, expected %d: %w", len(m.filter), m.filterBytes, ErrCorrupt)
	}
	if err := validateIndex(topIndex); err != nil {
		return err
	}
	m.topIndex.resetPayload(topIndex)
	return nil
}
