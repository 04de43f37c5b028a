package sstable

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
)

func TestPartitionFindsTheBlockOfEveryKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// A small alphabet makes keys prefixes of each other, and a long prefix needs two-byte lengths.
		prefix := make([]byte, rapid.SampledFrom([]int{0, 125, 300}).Draw(t, "prefixLength"))
		drawKey := rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 255}), 1, 9), func(suffix []byte) []byte { return slices.Concat(prefix, suffix) })
		keyCount := rapid.IntRange(1, 2*maxPartitionBlockCount).Draw(t, "keyCount")
		keys := rapid.SliceOfN(drawKey, keyCount, keyCount).Draw(t, "keys")
		slices.SortFunc(keys, bytes.Compare)
		keys = slices.CompactFunc(keys, bytes.Equal)
		blockKeys := slices.Collect(slices.Chunk(keys, 2))

		var writer partitionWriter
		location, gapBytes := handle{offset: 1 << 40}, rapid.Uint64Max(1<<36).Draw(t, "gapBytes")
		for _, keys := range blockKeys {
			location = handle{offset: location.getEnd() + gapBytes, length: uint32(rapid.Uint16().Draw(t, "length"))}
			writer.shortenSeparator(keys[0])
			writer.entries = append(writer.entries, indexEntry{key: bytes.Clone(keys[len(keys)-1]), block: location})
		}
		payload := appendPartition(nil, writer.entries, 0, nil)
		require.NoError(t, validatePartition(payload))
		var blocks partition
		blocks.resetPayload(payload)
		for _, key := range append(rapid.SliceOfN(drawKey, 20, 20).Draw(t, "otherKeys"), keys...) {
			position := blocks.findBlock(key)
			require.Equal(t, writer.entries[position].block, blocks.getHandle(position))
			require.True(t, position == 0 || bytes.Compare(blockKeys[position-1][1], key) < 0, "key=%q", key)
			require.True(t, position == blocks.count-1 || bytes.Compare(blockKeys[position+1][0], key) > 0, "key=%q", key)
		}
	})
}

// FuzzPartition checks that a partition of any version which passes validation is safe to use.
func FuzzPartition(f *testing.F) {
	entries := make([]indexEntry, 2*restartInterval+2)
	for position := range entries {
		entries[position] = indexEntry{key: binary.BigEndian.AppendUint16([]byte("key"), uint16(50*position)), block: handle{uint64(9 * position), 9}}
	}
	key := entries[restartInterval+3].key
	f.Add(appendIndex(nil, entries), key, uint64(1))
	f.Add(appendPartition(nil, entries[:1], 0, nil), key, uint64(1))
	f.Add(new(ribbonBuilder).appendFilter(appendPartition(nil, entries, partitionHasTimestamps, nil), []uint64{1 << 63}), key, uint64(1<<63))
	var runs columnar.KeyWriter
	for position := range entries {
		runs.Add(fmt.Appendf(nil, "key%d#%04d", position/9, position*position/20+position))
		entries[position].keyEnd = position + 1
	}
	withRuns := appendPartition(nil, entries, partitionHasTimestamps, runs.Finish(nil))
	f.Add(withRuns, []byte("key2#0040"), uint64(1))
	f.Add(appendSeparators(slices.Clone(withRuns), entries[:len(entries)-1]), key, uint64(1))
	f.Fuzz(func(t *testing.T, payload, key []byte, hash uint64) {
		if converted, err := convertIndexPartition(payload); err == nil {
			require.NoError(t, validatePartition(converted))
			payload = converted
		}
		if err := validatePartition(payload); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		var blocks partition
		blocks.resetPayload(payload)
		require.Less(t, blocks.findBlock(key), blocks.count)
		require.Less(t, blocks.getHandle(blocks.count-1).length, uint32(1<<blockLengthBits))
		blocks.mayHaveTimestamps(blocks.count-1, timestampBounds{0, int64(hash)})
		if blocks.count > 1 {
			blocks.getSeparator(blocks.count - 2)
		}
		if len(blocks.filter) > 0 {
			blocks.filter.mayContainHash(hash)
		}
	})
}
