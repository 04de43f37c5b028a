package region_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

func TestChangeTimeIsBetweenCallAndReplyUnderAnUncertainClock(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		const maxLag = 200 * time.Millisecond
		h.clusterClock.MaxLag.Store(int64(maxLag))
		require.True(h.t, h.submitMutation(row.RequestID{}, "r", setCell("q", "old")).isDone, "a table without a change retention holds no write")
		schema := newSchema(2, &pb.Family{MaxVersions: 1})
		schema.ChangeRetentionMicroseconds = time.Hour.Microseconds()
		require.NoError(h.t, h.region.SetSchema(h.t.Context(), schema))

		latestCallTime := h.clock.GetMicroseconds() + maxLag.Microseconds()
		replies := make(chan error, 1)
		h.region.Mutate(row.RequestID{}, []byte("r"), &row.Mutation{Operations: []row.Operation{setCell("q", "new")}}, func(_ row.Result, err error) { replies <- err })
		h.advanceTime(maxLag - time.Millisecond)
		require.Empty(h.t, replies)
		require.Equal(h.t, "old", h.getValues("r"))
		h.advanceTime(time.Millisecond)
		require.Len(h.t, replies, 1)
		require.NoError(h.t, <-replies)
		require.Equal(h.t, "new", h.getValues("r"))

		view := h.region.AcquireView()
		defer view.Release()
		page, err := view.ReadChanges(change.Query{From: change.Position{Time: change.ProbeTime}}, true)
		require.NoError(h.t, err)
		require.Equal(h.t, latestCallTime+1, page.Next.Time)
	})
}

func runWithChangeRetention(t *testing.T, check func(*harness)) {
	runWithDefaultRegion(t, func(h *harness) {
		schema := newSchema(2, &pb.Family{MaxVersions: 1})
		schema.ChangeRetentionMicroseconds = time.Hour.Microseconds()
		require.NoError(h.t, h.region.SetSchema(h.t.Context(), schema))
		check(h)
	})
}

func TestWriteWaitsForAClockErrorBelowAMillisecond(t *testing.T) {
	runWithChangeRetention(t, func(h *harness) {
		h.clusterClock.MaxLag.Store(int64(500 * time.Microsecond))
		h.region.Mutate(row.RequestID{}, []byte("r"), &row.Mutation{Operations: []row.Operation{setCell("q", "v")}}, func(row.Result, error) {})
		h.advanceTime(499 * time.Microsecond)
		require.Empty(h.t, h.getValues("r"))
		h.advanceTime(time.Microsecond)
		require.Equal(h.t, "v", h.getValues("r"))
	})
}

func TestIngestionIsNotAcknowledgedBeforeItsChangeTime(t *testing.T) {
	runWithChangeRetention(t, func(h *harness) {
		ingestion := h.beginIngestion(1, setCell("q", "v"))
		defer ingestion.Release()
		h.clusterClock.MaxLag.Store(int64(200 * time.Millisecond))
		h.advanceTime(time.Second)
		start, callTime := time.Now(), h.clock.GetMicroseconds()
		require.NoError(h.t, ingestion.Commit(newRequestID(startTime, 1), nil))
		require.LessOrEqual(h.t, h.region.GetManifest().ChangeLog.TimeMark, callTime+time.Since(start).Microseconds())
	})
}

func TestNarrowedErrorBoundsAreNoClockStep(t *testing.T) {
	runWithChangeRetention(t, func(h *harness) {
		for _, maxLag := range []time.Duration{time.Second, 0} {
			h.clusterClock.MaxLag.Store(int64(maxLag))
			h.region.Mutate(row.RequestID{}, []byte("r"), &row.Mutation{Operations: []row.Operation{setCell("q", "v")}}, func(row.Result, error) {})
		}
		h.advanceTime(2 * time.Second)
		h.flushRegion()
		require.Empty(h.t, h.region.GetManifest().ChangeLog.ClockSteps)
		require.True(h.t, h.submitMutation(row.RequestID{}, "r", setCell("q", "v")).isDone)
	})
}

func TestNarrowedErrorBoundsApplyAfterABackwardStep(t *testing.T) {
	runWithChangeRetention(t, func(h *harness) {
		h.clock.SetMicroseconds(startTime - 600*second)
		for _, maxLag := range []time.Duration{time.Second, 0} {
			h.clusterClock.MaxLag.Store(int64(maxLag))
			h.region.Mutate(row.RequestID{}, []byte("r"), &row.Mutation{Operations: []row.Operation{setCell("q", maxLag.String())}}, func(row.Result, error) {})
			h.advanceTime(500 * time.Millisecond)
		}
		require.Equal(h.t, "0s", h.getValues("r"), "the second write waits only for the first")
	})
}
