package region_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

// runWithPendingAppend stalls the log at an append to a cell that expires in 30 s.
// The row "early" expires in 10 s, and "late" in 60 s.
func runWithPendingAppend(t *testing.T, check func(*harness)) {
	runWithRegion(t, region.Config{}, &pb.Family{TtlMicroseconds: 60 * second, MaxVersions: 1}, func(h *harness) {
		h.applyOperations("early", setCell("q", "v"))
		h.advanceTime(20 * time.Second)
		h.applyOperations("appended", setCell("q", "v"))
		h.advanceTime(30 * time.Second)
		h.applyOperations("late", setCell("q", "v"))
		h.Log.Suspend()
		defer h.Log.Resume()
		h.submitMutation(row.RequestID{}, "appended", appendValue("w"))
		check(h)
	})
}

func TestCellsExpireUntilTheExpiryOfTheCellOfAPendingAppend(t *testing.T) {
	runWithPendingAppend(t, func(h *harness) {
		h.advanceTime(20 * time.Second)
		require.Empty(h.t, h.getValues("early"))
		require.Equal(h.t, "v", h.getValues("appended"))
		h.advanceTime(20 * time.Second)
		require.ErrorIs(h.t, h.getReadError("appended", nil), region.ErrOverdueCell)
	})
}

func TestOtherRowsStayReadableAfterTheCellOfAPendingAppendHasExpired(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runWithPendingAppend(t, func(h *harness) {
		h.advanceTime(70 * time.Second)
		err := h.getReadError("late", nil)
		openbug.RequireCorrect(h.t, err == nil, "a row without a pending write is unreadable: %v", err)
	})
}
