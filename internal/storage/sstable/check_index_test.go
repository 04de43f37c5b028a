package sstable_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/sstable"
	"github.com/kobalt-grid/regiondb/internal/testing/rowsets"
	"github.com/kobalt-grid/regiondb/internal/testing/sstabletest"
)

// listKeys returns nil if the file cannot be read.
func listKeys(source *sstable.Reader) (keys [][]byte) {
	iterator := source.NewIterator(newRequest())
	defer iterator.Close()
	delta, err := iterator.Seek(nil)
	for ; delta != nil; delta, err = iterator.Next() {
		keys = append(keys, bytes.Clone(delta.Key))
	}
	if err != nil {
		return nil
	}
	return keys
}

func TestFileWithForgedChecksumIsRefusedOrFindsItsRows(t *testing.T) {
	acceptedCount, refusedCount := 0, 0
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 0))
		deltas := slices.DeleteFunc(rowsets.GenerateRandom(random, 150), func(delta row.Delta) bool { return delta.GetSize() > 200 })
		if seed%2 == 0 {
			deltas = deltas[:0]
			for index := range 600 {
				deltas = append(deltas, *newDelta(3*index, 8))
			}
		}
		var original sstabletest.File
		writer := sstable.NewWriter(&original, 300)
		writer.SelectsCodecAtRandom = seed%3 > 0
		writeDeltas(t, writer, deltas)
		blocks := sstable.ListStoredBlocks(original.Bytes())
		for range 100 {
			content, bounds := bytes.Clone(original.Bytes()), blocks[random.IntN(len(blocks))]
			if random.IntN(4) > 0 { // the last partition, or the metadata
				bounds = blocks[len(blocks)-2-random.IntN(2)]
			}
			content[bounds[0]+random.IntN(bounds[1]-bounds[0]-4)] ^= 1 << random.IntN(8)
			sstable.RecomputeChecksum(content, bounds)
			source := (&sstabletest.File{Buffer: *bytes.NewBuffer(content)}).Open(row.Range{}, blockcache.New(1<<20))
			source.MarkForeign()
			checkShare := func(index, count int) error { return source.CheckIndex(index, count, func(int) error { return nil }) }
			isRefused := checkShare(0, 1) != nil
			require.Equal(t, isRefused, errors.Join(checkShare(0, 3), checkShare(1, 3), checkShare(2, 3)) != nil, "seed=%d", seed)
			if isRefused {
				refusedCount++
				continue
			}
			acceptedCount++
			request, keys := newRequest(), listKeys(source)
			for index, key := range keys {
				request.SetKey(key)
				found, err := source.Get(request, nil)
				if err != nil || len(found) == 0 {
					t.Fatalf("seed=%d: get of key %q returns %d rows, error=%v", seed, key, len(found), err)
				}
				if index%16 == 0 {
					iterator := source.NewIterator(newRequest())
					delta, err := iterator.Seek(key)
					require.True(t, err == nil && delta != nil && bytes.Equal(key, delta.Key), "seed=%d, key=%q", seed, key)
					iterator.Close()
				}
			}
		}
	}
	t.Logf("%d files were accepted, and %d refused", acceptedCount, refusedCount)
	require.Greater(t, acceptedCount, 100)
}

func TestSharesOfAnIndexCheckCoverEachBlockOnce(t *testing.T) {
	var deltas []row.Delta
	for index := range 40_000 {
		deltas = append(deltas, *newDelta(3*index, 100))
	}
	var file sstabletest.File
	writeDeltas(t, sstable.NewWriter(&file, 300), deltas)
	source := file.Open(row.Range{}, blockcache.New(0))
	countBlocks := func(shareIndex, shareCount int) (blockCount int) {
		require.NoError(t, source.CheckIndex(shareIndex, shareCount, func(int) error { blockCount++; return nil }))
		require.Positive(t, blockCount)
		return blockCount
	}
	require.Equal(t, countBlocks(0, 1), countBlocks(0, 3)+countBlocks(1, 3)+countBlocks(2, 3))
}
