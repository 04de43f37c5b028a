package region_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

func TestStandbyFarBehindTheOthersOfItsOwnerIsReplayedInstead(t *testing.T) {
	const memoryBytes = 100 << 20
	for lagBytes, isPromoted := range map[uint64]bool{1 << 20: true, 2 << 20: false} {
		runWithStandby(t, region.Config{MemoryBytes: memoryBytes}, func(h *harness) {
			h.applyOperations("unfed", setCell("q", "1"))
			other, err := h.CreateRegion(row.Range{}, newSchema(1, &pb.Family{}))
			require.NoError(h.t, err)
			update := h.BuildUpdate(other)
			update.LogPosition += lagBytes
			_, standbys := h.GetSuccessor()
			require.NoError(h.t, standbys.ApplyUpdate(h.t.Context(), update))
			h.restartRegion()
			require.Equal(h.t, isPromoted, h.region.PromotionError == nil, "lagBytes=%d: %v", lagBytes, h.region.PromotionError)
			require.Equal(h.t, []string{"unfed"}, listKeys(h.t, h.region))
		})
	}
}
