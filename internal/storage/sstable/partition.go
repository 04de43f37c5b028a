package sstable

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"sort"

	"github.com/kobalt-grid/regiondb/internal/base/invariants"
	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

var maxPartitionKeyCount = invariants.DrawThreshold("small partitions", 8<<10, 2)

const (
	// A partition ends at this limit or at maxPartitionKeyCount. It is then about twice as
	// large as a data block.
	maxPartitionBlockCount = 128
	// Every restartInterval-th separator is stored whole.
	restartInterval = 16

	partitionHeaderBytes = 14
	// blockLengthBits suffice for any stored data block.
	blockLengthBits = 16
)

// These flags of version 4 share a byte with the width of a handle.
const (
	partitionIsColumnar = 0x20 << iota
	partitionHasTimestamps
	partitionHasRuns

	handleBytesMask = partitionIsColumnar - 1
)

// partition is a view of the index and the filter of consecutive data blocks.
//
// A partition of runs has every key, in a columnar.Keys, and so needs no filter. In any other, and in
// some of those, between two blocks is a separator: a key that is at or above every key of the first,
// and below every key of the second. It is stored without the prefix that it shares
// with the previous one:
//
//	m17#1804  m17#1808  m17#181  m18   ->   0 m17#1804   7 8   6 1   2 8
type partition struct {
	count int
	// A handle is an integer of handleBytes: the block's distance from firstOffset, above
	// blockLengthBits of length.
	firstOffset uint64
	handleBytes int
	handles     []byte
	restarts    []byte
	separators  []byte
	// filter is empty if the file has a Bloom filter.
	filter ribbonFilter
	// keyEnds has, for each block, the 16-bit count of the keys of runs up to its end.
	keyEnds, runs []byte
	timestamps    []byte
	flags         byte
	// keys is the view of runs if hasKeys is set. A skip scan searches it for each meter.
	keys    columnar.Keys
	hasKeys bool
	// isReused is set for a view that outlives a read. The keys of a sorted batch mostly have one partition.
	isReused bool
}

// releasePayload leaves p empty and reusable, without references to the cache.
func (p *partition) releasePayload() {
	p.handles, p.restarts, p.separators, p.filter, p.keyEnds, p.runs, p.timestamps = nil, nil, nil, nil, nil, nil, nil
	p.count, p.flags, p.hasKeys, p.isReused = 0, 0, false, true
	p.keys.Release()
}

func (p *partition) hasRuns() bool { return p.flags&partitionHasRuns != 0 }

// isColumnar reports whether every block is.
func (p *partition) isColumnar() bool { return p.flags&partitionIsColumnar != 0 }

// getRestartBytes returns the size of the restart offsets of blockCount-1 separators.
func getRestartBytes(blockCount int) int {
	return 4 * ((blockCount + restartInterval - 2) / restartInterval)
}

// locateSections returns the ends of the handles, the timestamps, and the key ends or the restarts.
func locateSections(count int, flags byte) (handleEnd, timestampEnd, arrayEnd int) {
	handleEnd = partitionHeaderBytes + count*int(flags&handleBytesMask)
	timestampEnd = handleEnd
	if flags&partitionHasTimestamps != 0 {
		timestampEnd += getTimestampBytes(count)
	}
	if flags&partitionHasRuns != 0 {
		return handleEnd, timestampEnd, timestampEnd + 2*count
	}
	return handleEnd, timestampEnd, timestampEnd + getRestartBytes(count)
}

// resetPayload points the partition at a payload that validatePartition has accepted.
func (p *partition) resetPayload(payload []byte) {
	p.count, p.flags, p.firstOffset = int(payload[0]), payload[1], binary.LittleEndian.Uint64(payload[2:])
	handleEnd, timestampEnd, arrayEnd := locateSections(p.count, p.flags)
	filterStart := binary.LittleEndian.Uint32(payload[10:])
	p.handleBytes, p.handles, p.timestamps = int(p.flags&handleBytesMask), payload[partitionHeaderBytes:handleEnd], payload[handleEnd:timestampEnd]
	if p.hasKeys = false; !p.hasRuns() {
		p.restarts, p.separators, p.filter = payload[timestampEnd:arrayEnd], payload[arrayEnd:filterStart], payload[filterStart:]
		return
	}
	restartEnd := min(int(filterStart)+getRestartBytes(p.count), len(payload))
	p.keyEnds, p.runs, p.filter = payload[timestampEnd:arrayEnd], payload[arrayEnd:filterStart], nil
	p.restarts, p.separators = payload[filterStart:restartEnd], payload[restartEnd:]
}

// hasOnlyRuns reports whether the partition lacks separators, which find the block of a key in less time.
func (p *partition) hasOnlyRuns() bool { return p.hasRuns() && len(p.restarts) == 0 }

var errMalformedPartition = fmt.Errorf("partition is malformed: %w", ErrCorrupt)

func validatePartition(payload []byte) error {
	if len(payload) < partitionHeaderBytes {
		return errMalformedPartition
	}
	count, filterStart := int(payload[0]), int(binary.LittleEndian.Uint32(payload[10:]))
	if _, _, arrayEnd := locateSections(count, payload[1]); count == 0 || filterStart < arrayEnd || filterStart > len(payload) {
		return errMalformedPartition
	}
	var p partition
	p.resetPayload(payload)
	if p.hasRuns() {
		if err := p.validateRuns(); err != nil || p.hasOnlyRuns() {
			return err
		}
	}
	if len(p.restarts) != getRestartBytes(count) || len(p.filter)%ribbonLineBytes != 0 || len(p.filter) == ribbonLineBytes {
		return errMalformedPartition
	}
	rest := p.separators
	for position := range count - 1 {
		if position%restartInterval == 0 && p.getRestartOffset(position/restartInterval) != len(p.separators)-len(rest) {
			return errMalformedPartition
		}
		_, _, rest = decodeSeparator(rest)
		if rest == nil {
			return errMalformedPartition
		}
	}
	return nil
}

func (p *partition) getKeyEnd(position int) int {
	return int(binary.LittleEndian.Uint16(p.keyEnds[2*position:]))
}

func (p *partition) validateRuns() error {
	var keys columnar.Keys
	if keys.Reset(p.runs) != nil || p.getKeyEnd(0) == 0 || p.getKeyEnd(p.count-1) != keys.GetCount() {
		return errMalformedPartition
	}
	for position := 1; position < p.count; position++ {
		if p.getKeyEnd(position) <= p.getKeyEnd(position-1) {
			return errMalformedPartition
		}
	}
	return nil
}

// searchRuns is findBlock for a partition of runs. It also returns the index in that block of the first key at or above key, and
// whether that is key. With prefersPrevious the block is that of the key before it: a series often ends
// with its block, and the search for its newest row would load the next one too.
func (p *partition) searchRuns(key []byte, prefersPrevious bool) (position, rowIndex int, isFound bool) {
	switch { // validateRuns has accepted the runs.
	case p.hasKeys:
	case p.isReused:
		_ = p.keys.ResetRepeatedly(p.runs)
	default:
		_ = p.keys.Reset(p.runs)
	}
	p.hasKeys = true
	rowIndex, isFound = p.keys.Search(key)
	minEnd := rowIndex + 1
	if prefersPrevious {
		minEnd--
	}
	// The search has no branch on the key ends, which would be mispredicted.
	for length := p.count - 1; length > 0; length /= 2 {
		position += (length + 1) / 2 & ((p.getKeyEnd(position+(length-1)/2) - minEnd) >> 63)
	}
	if position > 0 {
		rowIndex -= p.getKeyEnd(position - 1)
	}
	return position, rowIndex, isFound
}

// decodeSeparator returns a nil rest for malformed input.
func decodeSeparator(input []byte) (sharedLength int, suffix, rest []byte) {
	if len(input) >= 2 && input[0]|input[1] < 0x80 && int(input[1]) <= len(input)-2 { // Both lengths have one byte.
		return int(input[0]), input[2:][:input[1]], input[2:][input[1]:]
	}
	shared, sharedBytes := binary.Uvarint(input)
	if sharedBytes <= 0 {
		return 0, nil, nil
	}
	length, lengthBytes := binary.Uvarint(input[sharedBytes:])
	start := sharedBytes + lengthBytes
	if lengthBytes <= 0 || length > uint64(len(input)-start) {
		return 0, nil, nil
	}
	return int(shared), input[start:][:length], input[start:][length:]
}

func (p *partition) getRestartOffset(restartIndex int) int {
	return int(binary.LittleEndian.Uint32(p.restarts[4*restartIndex:]))
}

func (p *partition) getHandle(position int) handle {
	var packed uint64
	for _, next := range p.handles[position*p.handleBytes:][:p.handleBytes] {
		packed = packed<<8 | uint64(next)
	}
	return handle{offset: p.firstOffset + packed>>blockLengthBits, length: uint32(packed % (1 << blockLengthBits))}
}

// findBlock returns the position of the only block that can have key. Every key of the
// blocks before it is below key, and every key of those after it is above.
func (p *partition) findBlock(key []byte) int {
	if p.hasOnlyRuns() {
		position, _, _ := p.searchRuns(key, false)
		return position
	}
	restartIndex := sort.Search(len(p.restarts)/4, func(index int) bool {
		_, separator, _ := decodeSeparator(p.separators[p.getRestartOffset(index):])
		return bytes.Compare(separator, key) >= 0
	}) - 1
	if restartIndex < 0 {
		return 0
	}
	// The previous separator is below key, and shares matchedLength bytes with it. So the
	// next is below key too if it shares more with the previous, and above if fewer.
	position, rest, matchedLength := restartIndex*restartInterval, p.separators[p.getRestartOffset(restartIndex):], 0
	for end := min(position+restartInterval, p.count-1); position < end; position++ {
		sharedLength, suffix, following := decodeSeparator(rest)
		if sharedLength < matchedLength || sharedLength == matchedLength && bytes.Compare(suffix, key[matchedLength:]) >= 0 {
			break
		}
		if sharedLength == matchedLength {
			matchedLength += row.GetCommonPrefixLength(suffix, key[matchedLength:])
		}
		rest = following
	}
	return position
}

// appendPartition appends a partition without a filter. runs is nil or has every key. Without it,
// the key of each entry but the last is the separator after its block.
func appendPartition(buffer []byte, entries []indexEntry, flags byte, runs []byte) []byte {
	start, firstOffset := len(buffer), entries[0].block.offset
	handleBytes := (bits.Len64(entries[len(entries)-1].block.offset-firstOffset) + blockLengthBits + 7) / 8
	buffer = binary.LittleEndian.AppendUint64(append(buffer, byte(len(entries)), byte(handleBytes)|flags), firstOffset)
	buffer = binary.LittleEndian.AppendUint32(buffer, 0)
	for _, entry := range entries {
		var packed [8]byte
		binary.BigEndian.PutUint64(packed[:], (entry.block.offset-firstOffset)<<blockLengthBits|uint64(entry.block.length))
		buffer = append(buffer, packed[len(packed)-handleBytes:]...)
	}
	if flags&partitionHasTimestamps != 0 {
		buffer = appendTimestamps(buffer, entries)
	}
	if runs == nil {
		buffer = appendSeparators(buffer, entries[:len(entries)-1])
	} else {
		buffer[start+1] |= partitionHasRuns
		for _, entry := range entries {
			buffer = binary.LittleEndian.AppendUint16(buffer, uint16(entry.keyEnd))
		}
		buffer = append(buffer, runs...)
	}
	binary.LittleEndian.PutUint32(buffer[start+10:], uint32(len(buffer)-start))
	return buffer
}

// appendSeparators appends the restarts and then the keys of entries.
func appendSeparators(buffer []byte, entries []indexEntry) []byte {
	var separators, previous []byte
	for position, entry := range entries {
		if position%restartInterval == 0 {
			buffer, previous = binary.LittleEndian.AppendUint32(buffer, uint32(len(separators))), nil
		}
		sharedLength := row.GetCommonPrefixLength(previous, entry.key)
		separators = row.AppendBytes(binary.AppendUvarint(separators, uint64(sharedLength)), entry.key[sharedLength:])
		previous = entry.key
	}
	return append(buffer, separators...)
}
