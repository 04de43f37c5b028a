package region_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// Each function deletes with about 4 KB of keys.
var heldDeletions = map[string]func(h *harness, index int) error{
	"ranges": func(h *harness, index int) error {
		_, err := h.region.ApplyDeleteRange(row.RequestID{}, row.Range{Start: fmt.Appendf(nil, "%02000da", index), End: fmt.Appendf(nil, "%02000db", index)})
		return err
	},
	"columns": func(h *harness, index int) error {
		var deletions []row.Operation
		for part := range 4 {
			deletions = append(deletions, row.Operation{Kind: row.DeleteColumn, Family: []byte("f"), Qualifier: fmt.Appendf(nil, "%0999d%d", index, part)})
		}
		return h.submitMutation(row.RequestID{}, "queue", deletions...).err
	},
}

func runWithQueueRow(t *testing.T, test func(h *harness)) {
	runWithRegion(t, region.Config{MemoryBytes: 16 << 20}, &pb.Family{MaxVersions: 1}, func(h *harness) {
		h.applyOperations("queue", setCell("live", strings.Repeat("v", 8<<10)))
		h.flushRegion()
		test(h)
	})
}

func TestTombstonesOfManySmallFilesAreCompactedDuringAPause(t *testing.T) {
	for name, deleteKeys := range heldDeletions {
		t.Run(name, func(t *testing.T) {
			runWithQueueRow(t, func(h *harness) {
				for index := range 500 {
					require.NoError(h.t, deleteKeys(h, index))
					if index%25 == 0 {
						h.flushRegion()
						h.advanceTime(time.Second)
						require.Less(h.t, h.getFileCount(), 9)
					}
				}
			})
		})
	}
}

// startBlockedCompaction keeps other compactions waiting until the result is closed.
func (h *harness) startBlockedCompaction() chan<- struct{} {
	resumed := make(chan struct{})
	h.Files.SetFinishHook(func(ctx context.Context) error {
		h.Files.SetFinishHook(nil)
		select {
		case <-resumed:
		case <-ctx.Done():
		}
		return nil
	})
	go func() { assert.NoError(h.t, h.region.Compact(h.t.Context())) }()
	h.advanceTime(time.Second)
	return resumed
}

func TestDeletionsAreRefusedWhileNoCompactionDropsTheirTombstones(t *testing.T) {
	for name, deleteKeys := range heldDeletions {
		t.Run(name, func(t *testing.T) {
			runWithQueueRow(t, func(h *harness) {
				resumed := h.startBlockedCompaction()
				index := 0
				for ; deleteKeys(h, index) == nil; index++ {
					require.Less(h.t, index, 1300, "the tombstones have a third of the engine's memory")
					if index%100 == 0 {
						h.flushRegion()
						h.advanceTime(time.Second)
					}
				}
				require.ErrorIs(h.t, deleteKeys(h, index), region.ErrOverloaded)
				require.ErrorContains(h.t, deleteKeys(h, index), "waiting for a compaction")
				h.applyOperations("other", deleteRow(), setCell("q", "v"))
				close(resumed)
				h.advanceTime(time.Minute)
				require.NoError(h.t, deleteKeys(h, index))
			})
		})
	}
}

func TestCompactionCopiesLargeResultsInParts(t *testing.T) {
	const writeCount, valueBytes = 1000, 4000
	runWithRegion(t, region.Config{MemoryBytes: 16 << 20}, &pb.Family{MaxVersions: 1}, func(h *harness) {
		appendRow := func(index int) row.Result {
			applied := h.submitMutation(newRequestID(startTime, uint64(index)), "key", setCell("q", fmt.Sprintf("%0*d", valueBytes, index)), appendValue("x"))
			require.NoError(h.t, applied.err)
			return applied.result
		}
		results := make([]row.Result, writeCount)
		for index := range results {
			if results[index] = appendRow(index); index%100 == 0 {
				h.flushRegion()
			}
		}
		h.compactRegion()
		require.False(h.t, h.region.GetManifest().Files[0].HasNoResultData)
		require.Greater(h.t, h.region.GetManifest().Files[0].RequestBytes, uint64(writeCount*valueBytes), "only a block that is held whole is compressed")
		h.restartRegion()
		for index, expected := range results {
			require.Equal(h.t, expected, appendRow(index))
		}
	})
}

func TestIngestionOfRangesIsAbortedUntilEarlierOnesArePurged(t *testing.T) {
	runWithQueueRow(t, func(h *harness) {
		resumed := h.startBlockedCompaction()
		ingestRanges := func(number uint64, rangeCount int) error {
			ranges := make([]row.Range, rangeCount)
			for index := range ranges {
				ranges[index] = row.Range{Start: fmt.Appendf(nil, "%d%02000da", number, index), End: fmt.Appendf(nil, "%d%02000db", number, index)}
			}
			ingestion := h.beginIngestion(1, setCell("q", "v"))
			defer ingestion.Release()
			return ingestion.Commit(newRequestID(startTime, number), ranges)
		}
		require.NoError(h.t, ingestRanges(1, 600))
		require.ErrorIs(h.t, ingestRanges(2, 1), region.ErrIngestionAborted)
		require.NoError(h.t, ingestRanges(3, 0))
		close(resumed)
		h.advanceTime(time.Minute)
		require.NoError(h.t, ingestRanges(4, 600))
	})
}
