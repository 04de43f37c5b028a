package region_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

func TestExpiredCellOfAPendingAppendIsUnreadableUntilTheLogResumes(t *testing.T) {
	runWithPendingAppend(t, func(h *harness) {
		for _, duration := range []time.Duration{70 * time.Second, time.Hour} {
			h.advanceTime(duration)
			require.ErrorIs(h.t, h.getReadError("appended", nil), region.ErrOverdueCell)
		}
		h.Log.Resume()
		synctest.Wait()
		require.Empty(h.t, h.getValues("appended"))
	})
}
