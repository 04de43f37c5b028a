package region_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

const day = 86400 * second

// interruptions leave every answer of a region unchanged.
var interruptions = []func(*harness){
	func(*harness) {},
	(*harness).restartRegion,
	func(h *harness) { h.compactRegion(); h.restartRegion() },
	func(h *harness) {
		left, right, err := h.SplitRegion(h.region, []byte("m"))
		require.NoError(h.t, err)
		h.setRegion(h.CoalesceRegions(left, right))
	},
}

func TestHeldExpiryStandsStillWhileTimestampsAdvance(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{TtlMicroseconds: 60 * second}, func(h *harness) {
		h.applyOperations("expired", setCell("q", "v"))
		h.advanceTime(2 * time.Minute)
		h.applyOperations("r", setCell("q", "a"))
		h.clusterClock.IsExpiryFrozen.Store(true)
		h.clock.SetMicroseconds(startTime + 365*day)
		require.Equal(h.t, startTime+365*day, h.applyOperations("r", appendValue("b")).Cells[0].Timestamp)
		for index, interrupt := range interruptions {
			interrupt(h)
			h.advanceTime(time.Second)
			require.Equal(h.t, "ab a", h.getValues("r"), index)
			require.Empty(h.t, h.getValues("expired"), index)
		}
		require.NoError(h.t, h.region.SetSchema(h.t.Context(), newSchema(2, &pb.Family{TtlMicroseconds: 50 * second})))
		require.Equal(h.t, "ab a", h.getValues("r"))

		h.clusterClock.IsExpiryFrozen.Store(false)
		h.advanceTime(time.Second)
		require.Equal(h.t, "ab", h.getValues("r"))
	})
}

func TestExpiryStaysHeldWhileTheRegionClockIsInTheFuture(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{TtlMicroseconds: 60 * second}, func(h *harness) {
		h.applyOperations("r", setCell("q", "a"))
		h.clusterClock.IsExpiryFrozen.Store(true)
		h.clock.SetMicroseconds(startTime + day)
		h.applyOperations("r", setCell("q", "b"))
		h.clock.SetMicroseconds(startTime + second)
		h.clusterClock.IsExpiryFrozen.Store(false)
		h.applyOperations("r", setCell("q", "c"))
		require.Equal(h.t, "c b a", h.getValues("r"))
		require.NoError(h.t, h.region.RepairClock(h.t.Context()))
		require.Equal(h.t, "c b a", h.getValues("r"))
		h.advanceTime(2 * time.Minute)
		require.Empty(h.t, h.getValues("r"))
	})
}

// Without a hold, the region follows a step as in release 0.2.0.
func TestRepairClockKeepsVersionsAndRestoresNoExpiredCell(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{TtlMicroseconds: 30 * day}, func(h *harness) {
		h.applyOperations("expired", setCell("q", "v"))
		h.flushRegion()
		h.clock.SetMicroseconds(startTime + 365*day)
		h.applyOperations("r", setCell("q", "a"))
		h.clock.SetMicroseconds(startTime + second)
		h.applyOperations("r", setCell("q", "b"))
		h.applyOperations("fast client", setVersion("q", startTime+365*day+second, "v"))
		h.applyOperations("explicit", setVersion("q", startTime+400*day, "v"))
		require.True(h.t, h.region.HasFutureClock())
		require.ErrorContains(h.t, h.submitMutation(row.RequestID{}, "r", setVersion("q", startTime, "lost")).err, "clock repair")

		require.NoError(h.t, h.region.RepairClock(h.t.Context()))
		h.applyOperations("r", setVersion("q", startTime+second+1, "c"))
		for index, interrupt := range interruptions {
			interrupt(h)
			require.False(h.t, h.region.HasFutureClock(), index)
			require.Equal(h.t, "c b a", h.getValues("r"), index)
			require.Empty(h.t, h.getValues("expired"), index)
			require.Equal(h.t, startTime+second, h.getCells("fast client")[0].Timestamp, index)
			require.Equal(h.t, startTime+400*day, h.getCells("explicit")[0].Timestamp, index)
		}
	})
}

func TestMillisecondGranularityLetsTheLaterWriteWin(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.clock.SetMicroseconds(startTime + 500)
		h.applyOperations("stored", setCell("q", "old"))
		h.applyOperations("future", setVersion("q", startTime+day+1, "a"))
		h.region.SetGranularity(1000)
		require.Equal(h.t, startTime+500, h.getCells("stored")[0].Timestamp)
		h.applyOperations("stored", setCell("q", "new"))
		require.Equal(h.t, "new", h.getValues("stored"))
		require.Equal(h.t, startTime+day+1000, h.applyOperations("future", appendValue("b")).Cells[0].Timestamp)

		h.clock.SetMicroseconds(startTime + 5700)
		for _, operations := range [][]row.Operation{{setCell("q", "a")}, {appendValue("b")}, {deleteRow(), setCell("q", "c")}} {
			h.applyOperations("r", operations...)
			require.Equal(h.t, startTime+5000, h.getCells("r")[0].Timestamp)
			require.NotEqual(h.t, "explicit", h.getValues("r"))
			h.applyOperations("r", setVersion("q", startTime+5000, "explicit"))
			require.Equal(h.t, "explicit", h.getValues("r"))
			h.flushRegion()
		}
		require.ErrorIs(h.t, h.submitMutation(row.RequestID{}, "r", setVersion("q", startTime+5001, "v")).err, region.ErrInvalid)
	})
}

func TestRequestIDFromTheFutureAffectsNoOtherID(t *testing.T) {
	for _, lead := range []int64{70 * second, 300 * second, 700 * second, day, 1<<62 - startTime} {
		runWithDefaultRegion(t, func(h *harness) {
			futureID := newRequestID(startTime+lead, 1)
			require.NoError(h.t, h.submitBeforeStepBack(futureID, "x", appendValue("a")).err)
			for index, interrupt := range interruptions {
				h.advanceTime(90 * time.Second)
				interrupt(h)
				for _, issueTime := range []int64{h.clock.GetMicroseconds() - 60*second, h.clock.GetMicroseconds() + 600*second} {
					require.NoError(h.t, h.submitMutation(newRequestID(issueTime, 2), "other", setCell("q", "v")).err, "lead=%d, step %d", lead, index)
				}
				h.submitMutation(futureID, "x", appendValue("a"))
				require.Equal(h.t, "a", h.getValues("x"), "lead=%d, step %d", lead, index)
			}
		})
	}
}

func TestForgottenRangesAreBoundedAndCoverEveryForgottenID(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		const idCount = 100
		for index := range int64(idCount) {
			require.NoError(h.t, h.submitBeforeStepBack(newRequestID(startTime+(1+index*index)*day, 1), "r", setCell("q", "v")).err)
		}
		h.advanceTime(90 * time.Second)
		require.Zero(h.t, h.Engine.GetCounters().RequestBytes)
		h.setRegion(h.MoveRegion(h.region))
		require.Len(h.t, h.region.GetManifest().ForgottenRequests, 8)
		for index := range int64(idCount) {
			var stale *dedup.StaleRequestError
			require.ErrorAs(h.t, h.submitMutation(newRequestID(startTime+(1+index*index)*day, 1), "r", setCell("q", "v")).err, &stale)
			require.NoError(h.t, h.submitMutation(newRequestID(stale.RegionTime, 2), "r", setCell("q", "v")).err)
		}
	})
}

func TestRequestFloorInTheFutureIsLowered(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		futureID := newRequestID(startTime+day, 1)
		h.clock.SetMicroseconds(startTime + day)
		h.submitMutation(futureID, "x", appendValue("a"))
		h.advanceTime(90 * time.Second)
		h.flushRegion()
		require.Greater(h.t, h.region.GetManifest().RequestFloor, startTime+day)
		h.clock.SetMicroseconds(startTime + 100*second)
		for index, interrupt := range interruptions {
			interrupt(h)
			require.NoError(h.t, h.submitMutation(newRequestID(startTime+100*second, 1), "x", appendValue("b")).err, index)
			h.submitMutation(futureID, "x", appendValue("a"))
			require.Equal(h.t, "ab", h.getValues("x"), index)
		}
	})
}
