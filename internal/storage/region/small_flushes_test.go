package region_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

func TestMoreFlushesRunWhileWritesAreRefusedIfAllAreSmall(t *testing.T) {
	for valueBytes, expectedCount := range map[int]int64{20 << 10: 16, 200 << 10: 4} {
		runWithRegion(t, region.Config{MemoryBytes: 16 << 20}, &pb.Family{}, func(h *harness) {
			var flushCount atomic.Int64
			resumed := make(chan struct{})
			defer close(resumed)
			h.Files.SetFinishHook(func(context.Context) error {
				flushCount.Add(1)
				<-resumed
				return nil
			})
			for h.Engine.GetCounters().MemtableBytes < 16<<20*40/100 {
				require.LessOrEqual(h.t, flushCount.Load(), int64(4))
				h.setRegion(h.CreateRegion(row.Range{}, newSchema(1, &pb.Family{})))
				for h.submitMutation(row.RequestID{}, "key", setCell("q", strings.Repeat("v", valueBytes))).err != nil {
					continue // Refusals are random.
				}
				h.advanceTime(time.Second)
			}
			require.Equal(h.t, expectedCount, flushCount.Load(), "valueBytes=%d", valueBytes)
		})
	}
}
