package region_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

func TestStandbyLoadsTheIndexOfALargeFileOnlyAfterItsPromotion(t *testing.T) {
	const rowCount = 140_000
	runWithStandby(t, region.Config{}, func(h *harness) {
		ingestion := h.beginIngestion(rowCount, setCell("q", "v"))
		require.NoError(h.t, ingestion.Commit(newRequestID(startTime, 1), nil))
		ingestion.Release()
		h.updateStandby()
		h.advanceTime(time.Second)
		successor, _ := h.GetSuccessor()
		require.Less(h.t, successor.GetCounters().Cache.ReservedBytes, h.Engine.GetCounters().Cache.ReservedBytes/20)

		h.promoteStandby()
		require.Equal(h.t, "v", h.getValues(formatKey(0)))
		h.advanceTime(time.Second)
		readCount := h.Files.GetReadCount()
		require.Equal(h.t, "v", h.getValues(formatKey(rowCount-1)))
		require.Equal(h.t, readCount+1, h.Files.GetReadCount())
	})
}
