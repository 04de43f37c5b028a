package sstable_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/sstable"
	"github.com/kobalt-grid/regiondb/internal/testing/sstabletest"
)

// formatIrregularKey returns keys that form no runs.
func formatIrregularKey(index int) []byte { return append(formatKey(index), '.') }

// writeIrregularFile is writeFile with formatIrregularKey.
func writeIrregularFile(t *testing.T, rowCount int) *sstabletest.File {
	return writeFile(t, 0, 0, func(writer *sstable.Writer) {
		for index := range rowCount {
			delta := newDelta(2*index, 8)
			delta.Key = formatIrregularKey(2 * index)
			require.NoError(t, writer.Add(delta))
		}
	})
}

// countFalsePositives probes each key of a file with the even indexes, and as many absent ones.
func countFalsePositives(t *testing.T, source *sstable.Reader, rowCount int, formatKey func(int) []byte) (count int) {
	request := merge.Request{MayBlock: true}
	for index := range 2 * rowCount {
		request.SetKey(formatKey(index))
		switch mayContain, err := source.MayContain(&request); {
		case err != nil || index%2 == 0 && !mayContain:
			t.Fatalf("filter lacks key %s: error=%v", request.Key, err)
		case index%2 == 1 && mayContain:
			count++
		}
	}
	return count
}

func TestFilterHasEveryKeyOnBothSidesOfTheBloomLimit(t *testing.T) {
	for _, rowCount := range []int{128 << 10, 128<<10 + 1, 150_000} {
		source := writeIrregularFile(t, rowCount).Open(row.Range{}, blockcache.New(8<<20))
		require.Less(t, countFalsePositives(t, source, rowCount, formatIrregularKey), rowCount/200, "rowCount=%d", rowCount)
	}
}

func TestLargeFileCostsOneReadPerUncachedGet(t *testing.T) {
	const rowCount, getCount = 1_000_000, 1000
	// Half of this cache holds only some of the partitions.
	file, blocks := writeIrregularFile(t, rowCount), blockcache.New(2<<20)
	source := file.Open(row.Range{}, blocks)
	require.Zero(t, file.ReadCount)
	require.NoError(t, source.Warm(t.Context()))
	require.InDelta(t, 7<<17, blocks.GetCounters().ReservedBytes, 1<<17)

	var reader merge.Reader
	query := newQuery(source)
	for parity, expectedReadCount := range []int{getCount, 0} {
		file.ReadCount = 0
		for step := range getCount {
			result, err := reader.GetRow(query, formatIrregularKey(step*(2*rowCount/getCount)+300*parity+parity))
			require.NoError(t, err)
			require.Equal(t, parity == 0, result != nil)
		}
		require.InDelta(t, expectedReadCount, file.ReadCount, getCount/10)
	}
	source.Close()
	require.Zero(t, blocks.GetCounters().ReservedBytes)
}

const readingsPerMeter = 10_000

func formatReadingKey(index int) []byte {
	return fmt.Appendf(nil, "m%010d#%d", index/readingsPerMeter*7919, 1_700_000_000+index%readingsPerMeter*900)
}

// writeReadings writes rows of 108 bytes, and returns the writer's memory before Finish.
func writeReadings(t testing.TB, rowCount int) (_ *sstabletest.File, memoryBytes int64) {
	file := &sstabletest.File{}
	writer, delta := sstable.NewWriter(file, 0), newDelta(0, 70)
	for index := range rowCount {
		delta.Key = formatReadingKey(index)
		for offset := len(delta.Data) - 16; offset < len(delta.Data); offset++ {
			delta.Data[offset] = byte(rand.Uint32())
		}
		_ = writer.Add(delta) // Finish returns the error.
	}
	memoryBytes = writer.GetIndexMemoryBytes()
	_, err := writer.Finish()
	require.NoError(t, err)
	return file, memoryBytes
}

func TestWarmPinsOnlyThePartitionsWithinBounds(t *testing.T) {
	const rowCount, maxBytesPerRow = 400_000, 1.4
	file, writerBytes := writeReadings(t, rowCount)
	require.Less(t, writerBytes, int64(2*rowCount))
	for _, boundedCount := range []int{rowCount, rowCount / 2} {
		blocks := blockcache.New(8 << 20)
		file.ReadCount = 0
		require.NoError(t, file.Open(row.Range{End: formatReadingKey(boundedCount)}, blocks).Warm(t.Context()))
		require.Less(t, float64(blocks.GetCounters().ReservedBytes), maxBytesPerRow*float64(boundedCount)+8<<10)
		require.Zero(t, blocks.GetCounters().UsedBytes, "pinned partitions must not also evict data blocks")
		require.Less(t, file.ReadCount, 10)
	}
}

// BenchmarkLargeFile measures a file of a whole region's rows. The gets' blocks are cached.
func BenchmarkLargeFile(b *testing.B) {
	const rowCount, keyCount = 5_000_000, 50_000
	file, writerBytes := writeReadings(b, rowCount)
	blocks := blockcache.New(1 << 30)
	source := file.Open(row.Range{}, blocks)
	require.NoError(b, source.Warm(b.Context()))
	b.Logf("%d stored bytes, %d in the writer, %d resident after %d reads", file.Len(), writerBytes, blocks.GetCounters().ReservedBytes, file.ReadCount)
	var reader merge.Reader
	query := newQuery(source)
	for suffixLength, name := range []string{"present", "absent"} {
		keys := make([][]byte, keyCount)
		for index := range keys {
			keys[index] = append(formatReadingKey(rand.IntN(rowCount)), make([]byte, suffixLength)...)
			_, err := reader.GetRow(query, keys[index])
			require.NoError(b, err)
		}
		b.Run(name, func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				if result, err := reader.GetRow(query, keys[index%keyCount]); err != nil || (result != nil) != (suffixLength == 0) {
					b.Fatalf("get %q: result=%v, error=%v", keys[index%keyCount], result, err)
				}
			}
		})
	}
}
