package region_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

func TestUnheldTimestampOfAnEarlierReleaseHidesNoRoundedWrite(t *testing.T) {
	runWithRegion(t, region.Config{NeedsUnboundRequestIDs: func() bool { return true }}, &pb.Family{MaxVersions: 1}, func(h *harness) {
		setAtRoundedTime := func() error {
			now, operation := h.clock.GetMicroseconds(), setCell("q", "rounded")
			operation.Timestamp = row.RoundDown(now, time.Millisecond.Microseconds())
			_, err := h.region.Apply(newRequestID(now, 1), []byte("k"), &row.Mutation{Operations: []row.Operation{operation}, Flags: row.HasRoundingCaller})
			return err
		}
		require.NoError(h.t, setAtRoundedTime())
		h.region.DisableHolds()
		h.advanceTime(20*time.Second + 300*time.Microsecond)
		h.applyOperations("k", setCell("q", "native"))
		h.restartRegion()
		require.ErrorContains(h.t, setAtRoundedTime(), "same millisecond")
	})
}
