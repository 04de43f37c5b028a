package region_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

func TestManyTimeRangeDeletesRewriteTheirColumnOnce(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{}, func(h *harness) {
		var sets, deletes []row.Operation
		for timestamp := range int64(100_000) {
			set := setCell("q", "a value of some length")
			set.Timestamp = timestamp
			sets = append(sets, set)
			if timestamp%10 == 3 {
				deletes = append(deletes, row.Operation{
					Kind: row.DeleteColumn, Family: set.Family, Qualifier: set.Qualifier, TimeRange: row.TimeRange{Start: timestamp, End: timestamp + 1},
				})
			}
		}
		h.applyOperations("r", sets...)
		h.flushRegion()
		h.applyOperations("r", deletes...)
		cells := h.getCells("r")
		require.Equal(h.t, 90_000, len(cells))
		require.False(h.t, slices.ContainsFunc(cells, func(cell row.Cell) bool { return cell.Timestamp%10 == 3 }))
	})
}
