package region_test

import (
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// countFileReads returns the file reads of one get of each of rowCount rows.
func (h *harness) countFileReads(rowCount int, getExpectedValues func(index int) string) int64 {
	h.t.Helper()
	previousCount := h.Files.GetReadCount()
	for index := range rowCount {
		require.Equal(h.t, getExpectedValues(index), h.getValues(formatKey(index)))
	}
	return h.Files.GetReadCount() - previousCount
}

func TestRowsThatFitTheCacheOnlyAsStoredAreReadOnce(t *testing.T) {
	const rowCount, memoryBytes = 12_000, 16 << 20
	runWithRegion(t, region.Config{MemoryBytes: memoryBytes}, &pb.Family{MaxVersions: 1}, func(h *harness) {
		// Each row is in two files, so that a get decodes two blocks.
		getValue := func(index int, qualifier string) string { return strings.Repeat(qualifier+formatKey(index), 100) }
		for _, qualifier := range []string{"a", "b"} {
			for index := range rowCount {
				h.applyOperations(formatKey(index), setCell(qualifier, getValue(index, qualifier)))
				if index%1000 == 999 { // Below the size that starts a flush, so no write is refused.
					h.flushRegion()
				}
			}
		}
		h.advanceTime(time.Second)
		getValues := func(index int) string { return getValue(index, "a") + " " + getValue(index, "b") }
		require.Greater(t, rowCount*len(getValues(0)), memoryBytes)
		firstReadCount := h.countFileReads(rowCount, getValues)
		require.Less(t, h.countFileReads(rowCount, getValues), firstReadCount/100, "only a full bucket of the cache's table loses a block")
	})
}

func TestCacheGivesUpTheMemoryOfWaitingReplays(t *testing.T) {
	const memoryBytes, bufferedBytes = 64 << 20, 32 << 20
	var replayBytes atomic.Int64
	runWithRegion(t, region.Config{MemoryBytes: memoryBytes, GetReplayBytes: replayBytes.Load}, &pb.Family{MaxVersions: 1}, func(h *harness) {
		measureReservedBytes := func(byteCount int64) int64 {
			replayBytes.Store(byteCount)
			h.advanceTime(time.Second)
			return int64(h.Engine.GetCounters().Cache.ReservedBytes)
		}
		initialBytes := measureReservedBytes(0)
		require.Equal(t, initialBytes+bufferedBytes, measureReservedBytes(bufferedBytes))
		require.Equal(t, initialBytes, measureReservedBytes(0))
	})
}

func TestCacheGivesUpTheOverheadOfRegionsAndStandbys(t *testing.T) {
	const regionBytes, bucketCount, minBucketBytes = 1 << 20, 10, 300
	runWithStandby(t, region.Config{RegionBytes: regionBytes}, func(h *harness) {
		for number := range uint64(bucketCount) {
			require.NoError(h.t, h.submitMutation(newRequestID(startTime-int64(number)*5*second, number), "key", setCell("q", "v")).err)
		}
		h.updateStandby()
		h.advanceTime(2 * time.Second)
		successor, _ := h.GetSuccessor()
		for _, engine := range []*region.Engine{h.Engine, successor} {
			counters := engine.GetCounters()
			require.Greater(h.t, counters.Cache.ReservedBytes-counters.MemtableBytes, uint64(regionBytes+bucketCount*minBucketBytes))
		}
	})
}

func TestPreloadedFilesNeedNoReadAfterFlushSplitOrRestart(t *testing.T) {
	const rowCount = 5000
	value := strings.Repeat("v", 200)
	runWithRegion(t, region.Config{PreloadsFiles: true}, &pb.Family{MaxVersions: 1}, func(h *harness) {
		requireNoRead := func(rowCount int) {
			h.advanceTime(time.Second)
			require.Zero(t, h.countFileReads(rowCount, func(int) string { return value }))
		}
		h.putRows(0, rowCount, value)
		h.flushRegion()
		requireNoRead(rowCount)
		left, _, err := h.SplitRegion(h.region, []byte(formatKey(rowCount/2)))
		h.setRegion(left, err)
		h.restartRegion()
		requireNoRead(rowCount / 2)
	})
}

func TestFilesThatExceedTheCacheAreNotPreloaded(t *testing.T) {
	const rowCount, valueBytes, memoryBytes = 3000, 4000, 8 << 20
	runWithRegion(t, region.Config{MemoryBytes: memoryBytes, PreloadsFiles: true}, &pb.Family{MaxVersions: 1}, func(h *harness) {
		random, value := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
		for index := range rowCount {
			_, _ = random.Read(value) // cannot fail
			h.putRows(index, index+1, string(value))
			if index%100 == 99 {
				h.flushRegion()
			}
		}
		h.compactRegion()
		h.restartRegion()
		h.advanceTime(time.Second)
		require.Less(t, h.Engine.GetCounters().Cache.UsedBytes, uint64(memoryBytes/8))
	})
}
