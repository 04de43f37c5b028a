package region_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
)

func TestMinVersionsKeepsWindowsAndErasesSupersededVersions(t *testing.T) {
	const windowCount = 8
	for name, test := range map[string]struct {
		newValueBytes, expectedFileCount int
		isIngested                       bool
	}{"flushed": {10, windowCount, false}, "ingested": {10, windowCount, true}, "too large to complete": {10_000, 1, false}} {
		t.Run(name, func(t *testing.T) {
			runWithRegion(t, windowConfig, &pb.Family{MinVersions: 1, TtlMicroseconds: 20 * day}, func(h *harness) {
				passDeadline := func() {
					h.clock.AddDuration(compaction.MaxObsoleteAge)
					h.runScheduler(5 * time.Second)
				}
				for window := range windowCount {
					h.clock.AddDuration(windowDuration)
					for meter := range windowRowCount {
						h.applyOperations(formatReadingKey(meter, window), setCell("q", generateValue(readingValueBytes)), setCell("small", "v"))
					}
					h.flushRegion()
					passDeadline()
				}
				passDeadline()
				require.Equal(h.t, windowCount, h.getFileCount())
				require.Less(h.t, h.Engine.GetCounters().CompactedBytes, uint64(3*windowCount*windowBytes))

				numbers, initialBytes := h.listFileNumbers(), h.getFileBytes()
				key, value := formatReadingKey(3, 2), generateValue(test.newValueBytes)
				if test.isIngested {
					h.ingestRow(key, setCell("q", value))
				} else {
					h.applyOperations(key, setCell("q", value))
					h.flushRegion()
				}
				passDeadline()
				require.Equal(h.t, value+" v", h.getValues(key))
				require.Less(h.t, h.getFileBytes(), initialBytes+uint64(test.newValueBytes)-readingValueBytes/2)
				require.InDelta(h.t, test.expectedFileCount, h.getFileCount(), 1)
				for window := 0; window < test.expectedFileCount-1; window++ {
					require.Equal(h.t, window == 2, h.listFileNumbers()[window] != numbers[window], "window %d", window)
				}

				compactionCount := h.Engine.GetCounters().CompactionCount
				h.clock.AddDuration(2 * windowDuration)
				passDeadline()
				require.LessOrEqual(h.t, h.Engine.GetCounters().CompactionCount, compactionCount+1, "only the last window may close")
				require.Len(h.t, listKeys(h.t, h.region), windowCount*windowRowCount)
			})
		})
	}
}
