package sstable

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// index is the top index: it maps the last key of each partition to the partition's handle.
//
// Keys are stored without their common prefix. The next eight bytes of each are
// also in an array of integers, which decides most comparisons of a search.
type index struct {
	count         int
	prefix        []byte
	abbreviations []byte
	handles       []byte
	suffixEnds    []byte
	suffixes      []byte
}

const (
	indexHeaderBytes = 8
	indexEntryBytes  = 8 + handleBytes + 4
)

// resetPayload points the index at a payload that validateIndex has accepted.
func (x *index) resetPayload(payload []byte) {
	x.count = int(binary.LittleEndian.Uint32(payload))
	prefixEnd := indexHeaderBytes + int(binary.LittleEndian.Uint32(payload[4:]))
	x.prefix, x.abbreviations = payload[indexHeaderBytes:prefixEnd], payload[prefixEnd:]
	x.handles = x.abbreviations[8*x.count:]
	x.suffixEnds = x.handles[handleBytes*x.count:]
	x.suffixes = x.suffixEnds[4*x.count:]
}

var errMalformedIndex = fmt.Errorf("index block is malformed: %w", ErrCorrupt)

func validateIndex(payload []byte) error {
	if len(payload) < indexHeaderBytes {
		return errMalformedIndex
	}
	count, prefixLength := uint64(binary.LittleEndian.Uint32(payload)), uint64(binary.LittleEndian.Uint32(payload[4:]))
	if indexHeaderBytes+prefixLength+count*indexEntryBytes > uint64(len(payload)) {
		return errMalformedIndex
	}
	var x index
	x.resetPayload(payload)
	for position := range x.count {
		if end := x.getSuffixEnd(position); end < x.getSuffixEnd(position-1) || end > len(x.suffixes) {
			return errMalformedIndex
		}
	}
	return nil
}

func (x *index) getSuffixEnd(position int) int {
	if position < 0 {
		return 0
	}
	return int(binary.LittleEndian.Uint32(x.suffixEnds[4*position:]))
}

func (x *index) getSuffix(position int) []byte {
	return x.suffixes[x.getSuffixEnd(position-1):x.getSuffixEnd(position)]
}

func (x *index) getHandle(position int) handle { return decodeHandle(x.handles[handleBytes*position:]) }

// abbreviateSuffix returns the first eight bytes of suffix, padded with zeros.
func abbreviateSuffix(suffix []byte) uint64 {
	if len(suffix) >= 8 {
		return binary.BigEndian.Uint64(suffix)
	}
	var padded [8]byte
	copy(padded[:], suffix)
	return binary.BigEndian.Uint64(padded[:])
}

// findLowerBound returns the position of the first entry at or above key, or count.
func (x *index) findLowerBound(key []byte) int {
	if !bytes.HasPrefix(key, x.prefix) {
		if bytes.Compare(key, x.prefix) < 0 {
			return 0
		}
		return x.count
	}
	suffix := key[len(x.prefix):]
	target := abbreviateSuffix(suffix)
	low, high := 0, x.count
	for low < high {
		middle := int(uint(low+high) / 2)
		stored := binary.LittleEndian.Uint64(x.abbreviations[8*middle:])
		if stored < target || stored == target && bytes.Compare(x.getSuffix(middle), suffix) < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

type indexEntry struct {
	key   []byte
	block handle
	// These describe a data block. keyEnd counts the keys of its partition up to its end.
	keyEnd     int
	timestamps timestampBounds
}

func appendIndex(buffer []byte, entries []indexEntry) []byte {
	var prefix []byte
	if len(entries) > 0 {
		first := entries[0].key
		prefix = first[:row.GetCommonPrefixLength(first, entries[len(entries)-1].key)]
	}
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(entries)))
	buffer = append(binary.LittleEndian.AppendUint32(buffer, uint32(len(prefix))), prefix...)
	for _, entry := range entries {
		buffer = binary.LittleEndian.AppendUint64(buffer, abbreviateSuffix(entry.key[len(prefix):]))
	}
	for _, entry := range entries {
		buffer = entry.block.appendEncoding(buffer)
	}
	suffixEnd := 0
	for _, entry := range entries {
		suffixEnd += len(entry.key) - len(prefix)
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(suffixEnd))
	}
	for _, entry := range entries {
		buffer = append(buffer, entry.key[len(prefix):]...)
	}
	return buffer
}
