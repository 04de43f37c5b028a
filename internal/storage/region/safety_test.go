package region_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

func TestReplacedSourcesAreNotPairedWithANewerReadPoint(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.putRows(0, 1, "old")
		view := h.region.AcquireView()
		defer view.Release()
		require.True(h.t, view.CanPinAgain())

		h.flushRegion()
		h.putRows(0, 1, "only in the new memtable")
		require.False(h.t, view.CanPinAgain())
	})
}

// Otherwise a cell that the compaction expired would be absent at a time at
// which it has not expired.
func TestRegionClockStaysAfterACompactionWhenTheLogIsLost(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{MaxVersions: 1, TtlMicroseconds: 10 * second}, func(h *harness) {
		h.putRows(0, 1, "expires")
		h.flushRegion()
		h.advanceTime(20 * time.Second)
		require.NoError(h.t, h.region.CompactNewerFiles(h.t.Context(), 0, 1))

		h.Log.Truncate(math.MaxInt32)
		h.clock.AddDuration(-20 * time.Second)
		h.restartRegion()
		h.putRows(1, 2, "later")
		require.Greater(h.t, h.getCells(formatKey(1))[0].Timestamp, startTime+10*second)
	})
}
