package region_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

func TestIngestionReplacesNoWriteOfItsUpload(t *testing.T) {
	for _, granularity := range []int64{1, 1000} {
		for _, clockStep := range []int64{0, -second, -600 * second} {
			runWithDefaultRegion(t, func(h *harness) {
				h.region.SetGranularity(granularity)
				for round, interrupt := range interruptions {
					h.clock.SetMicroseconds(startTime)
					h.putRows(0, 2, "earlier")
					h.clock.SetMicroseconds(startTime + clockStep)
					h.beginIngestion(0, row.Operation{}).Release()
					ingestion := h.beginIngestion(2, setCell("q", "ingested"))
					h.putRows(0, 1, "concurrent")
					require.NoError(h.t, ingestion.Commit(newRequestID(startTime+clockStep, uint64(round)<<32), nil))
					ingestion.Release()
					interrupt(h)
					h.region.SetGranularity(granularity)
					require.Equal(h.t, "concurrent", h.getValues(formatKey(0)), "granularity=%d, clockStep=%d", granularity, clockStep)
					require.Equal(h.t, "ingested", h.getValues(formatKey(1)), "granularity=%d, clockStep=%d", granularity, clockStep)
				}
			})
		}
	}
}

func TestUploadBeginsAfterPendingWritesAreAcknowledged(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.Log.Suspend()
		h.submitMutation(row.RequestID{}, formatKey(0), setCell("q", "pending"))
		begun := make(chan *region.Ingestion, 1)
		go func() { begun <- h.beginIngestion(1, setCell("q", "ingested")) }()
		h.advanceTime(1e9)
		require.Empty(h.t, begun)
		h.Log.Resume()
		synctest.Wait()
		(<-begun).Release()
	})
}

func TestClockRepairAbortsAnIngestion(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.clock.SetMicroseconds(startTime + 20*second)
		h.putRows(0, 1, "earlier")
		ingestion := h.beginIngestion(1, setCell("q", "ingested"))
		defer ingestion.Release()
		h.clock.SetMicroseconds(startTime)
		require.NoError(h.t, h.region.RepairClock(h.t.Context()))
		h.putRows(0, 1, "concurrent")
		require.False(h.t, h.region.HasFutureClock())
		h.clock.SetMicroseconds(startTime + 30*second)
		require.ErrorIs(h.t, ingestion.Commit(newRequestID(startTime+30*second, 1), nil), region.ErrIngestionAborted)
	})
}

func TestRangeRestoredFromTheFutureHidesNoWrite(t *testing.T) {
	for _, granularity := range []int64{1, 1000} {
		runWithRegion(t, region.Config{}, &pb.Family{MaxVersions: 1, TtlMicroseconds: 60 * second}, func(h *harness) {
			h.applyOperations("expired", setCell("q", "v"))
			h.flushRegion()
			h.clock.SetMicroseconds(startTime + 600*second + 500)
			h.applyOperations("r", setCell("q", "restored"))
			h.flushRegion()
			snapshot := h.region.GetManifest()
			h.clock.SetMicroseconds(startTime + second)
			h.setRegion(h.CreateRegion(row.Range{}, snapshot.Schema))
			h.region.SetGranularity(granularity)
			h.applyOperations("unaffected", setCell("q", "v"))
			err := h.restoreRange(h.region, newRequestID(startTime+second, 1), row.Range{End: []byte("s")}, snapshot)
			require.NoError(h.t, err)
			require.Equal(h.t, "restored", h.getValues("r"))
			h.applyOperations("r", setCell("q", "later"))
			require.Equal(h.t, "later", h.getValues("r"))
			require.Equal(h.t, []string{"r", "unaffected"}, listKeys(t, h.region))

			require.True(h.t, h.region.HasFutureClock())
			require.NoError(h.t, h.region.RepairClock(h.t.Context()))
			require.Equal(h.t, startTime+second, h.getCells("r")[0].Timestamp)
			require.Equal(h.t, []string{"r", "unaffected"}, listKeys(t, h.region))
		})
	}
}

func TestTimestampInAnotherUnitIsRefused(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{TtlMicroseconds: day}, func(h *harness) {
		for timestamp, expected := range map[int64]string{
			startTime * 1000:           "looks like nanoseconds, but is in Unix microseconds",
			startTime + 101*365*day:    "over 100 years ahead",
			startTime / 1000:           "looks like milliseconds, but is in Unix microseconds",
			startTime / second:         "looks like seconds, but is in Unix microseconds",
			startTime - day - 2*second: `already expired under the TTL of 24h0m0s of family "f"`,
		} {
			operation := setVersion("q", timestamp, "v")
			operation.RefusesExpired = true
			require.ErrorContains(h.t, h.submitMutation(row.RequestID{}, "r", setCell("other", "v"), operation).err, expected)
			ingestion := h.beginIngestion(0, operation)
			require.ErrorContains(h.t, ingestion.AddRows(&rowSequence{0, 1, operation}), expected)
			ingestion.Release()
		}
		require.ErrorIs(h.t, h.submitMutation(row.RequestID{}, "r", setVersion("q", startTime*1000, "v")).err, region.ErrInvalid)
		h.applyOperations("r", setVersion("q", startTime/1000, "accepted without RefusesExpired"))
		require.Empty(h.t, listKeys(t, h.region))
	})
}
