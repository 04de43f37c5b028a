package region_test

import (
	"testing"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

func TestRowOfAPendingAppendStaysReadableAfterItsCellHasExpired(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runWithPendingAppend(t, func(h *harness) {
		h.advanceTime(70 * time.Second)
		err := h.getReadError("appended", nil)
		openbug.RequireCorrect(h.t, err == nil, "a read is refused while the log is stalled: %v", err)
	})
}
