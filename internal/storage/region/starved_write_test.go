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
