package sstable

import (
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// In versions 1 and 2, a partition has the format of the top index and no filter. A large
// file has a Bloom filter that is split by line number, into blocks of bloomPartitionBytes.
const bloomPartitionBytes = 4 << 10

// convertIndexPartition returns a partition of version 1 or 2 in the current format.
func convertIndexPartition(payload []byte) ([]byte, error) {
	if err := validateIndex(payload); err != nil {
		return nil, err
	}
	var stored index
	stored.resetPayload(payload)
	if stored.count == 0 || stored.count > maxPartitionBlockCount || len(stored.prefix) > row.MaxKeyBytes {
		return nil, errMalformedIndex
	}
	entries := make([]indexEntry, stored.count)
	keys := make([]byte, 0, stored.count*len(stored.prefix)+len(stored.suffixes))
	for position := range entries {
		location, keyStart := stored.getHandle(position), len(keys)
		keys = append(append(keys, stored.prefix...), stored.getSuffix(position)...)
		entries[position] = indexEntry{key: keys[keyStart:], block: location}
		isAscending := position == 0 || location.offset > entries[position-1].block.offset
		if !isAscending || location.length >= 1<<blockLengthBits || location.offset >= 1<<(64-blockLengthBits) {
			return nil, errMalformedIndex
		}
	}
	return appendPartition(nil, entries, 0, nil), nil
}

func (m *metadata) locateBloomPartition(position int) handle {
	length := min(m.filterBytes-uint64(position)*bloomPartitionBytes, bloomPartitionBytes)
	return handle{offset: m.filterOffset + uint64(position)*(bloomPartitionBytes+trailerBytes), length: uint32(length) + trailerBytes}
}

func (r *Reader) probeBloomPartition(file *metadata, request *merge.Request) (bool, error) {
	lineOffset := merge.GetFilterLineOffset(request.KeyHash, file.filterBytes)
	filter, err := r.loadPinnedBlock(&file.bloomPartitions, int(lineOffset/bloomPartitionBytes), request.GetIndexAccess(), request.MayBlock)
	if err != nil {
		return false, err
	}
	lineOffset %= bloomPartitionBytes
	if lineOffset+merge.FilterLineBytes > uint64(len(filter)) {
		return false, r.wrapError(fmt.Errorf("filter of %d bytes has no line at %d: %w", len(filter), lineOffset, ErrCorrupt))
	}
	return request.MatchesFilterLine(filter[lineOffset:]), nil
}
