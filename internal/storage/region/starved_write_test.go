package region_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

func TestMemoryIsKeptForWritesThatHaveBeenRefusedForSeconds(t *testing.T) {
	const memoryBytes = 16 << 20
	runWithRegion(t, region.Config{MemoryBytes: memoryBytes}, &pb.Family{}, func(h *harness) {
		h.Files.SetFinishHook(func(context.Context) error { return errInjected })
		h.advanceTime(time.Minute)
		index := 0
		writeRow := func(age time.Duration) error {
			index++
			id := newRequestID(startTime+(time.Minute-age).Microseconds(), uint64(index))
			return h.submitMutation(id, formatKey(index), setCell("q", strings.Repeat("v", 40<<10))).err
		}
		for h.Engine.GetCounters().MemtableBytes <= memoryBytes*40/100 {
			_ = writeRow(0) // Refusals are random.
		}
		require.ErrorIs(h.t, writeRow(time.Second), region.ErrOverloaded)
		for h.Engine.GetCounters().MemtableBytes <= memoryBytes*42/100 {
			require.NoError(h.t, writeRow(3*time.Second))
		}
		require.ErrorIs(h.t, writeRow(3*time.Second), region.ErrOverloaded)
	})
}

func TestRequestIDsOfNewWritesLeaveMemoryForStarvedOnes(t *testing.T) {
	runWithRegion(t, region.Config{MemoryBytes: 16 << 20}, &pb.Family{MaxVersions: 1}, func(h *harness) {
		h.advanceTime(time.Minute)
		index := 0
		appendValueAt := func(age time.Duration) error {
			index++
			id := newRequestID(startTime+(time.Minute-age).Microseconds(), uint64(index))
			return h.submitMutation(id, "key", setCell("q", strings.Repeat("v", 4000)), appendValue("x")).err
		}
		for refusalCount := 0; refusalCount < 200; {
			require.Less(h.t, index-refusalCount, 2000, "the results have half of the engine's memory")
			if appendValueAt(0) != nil {
				refusalCount++
			} else if index%100 == 0 {
				h.flushRegion()
			}
		}
		h.flushRegion()
		h.advanceTime(time.Second)
		require.NoError(h.t, appendValueAt(3*time.Second))
	})
}
