package region_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// A restore that lists the files of the region's latest snapshot doubles their number.
func TestRepeatedRestoresDoNotMultiplyFiles(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.putRows(0, 10, "restored")
		h.flushRegion()
		for round := range uint64(10) {
			snapshot := h.region.GetManifest()
			h.putRows(0, 20, "later")
			_, err := h.region.RestoreRange(h.t.Context(), newRequestID(startTime, round<<32), row.Range{Start: []byte(formatKey(5))}, snapshot, nil)
			require.NoError(h.t, err)
			require.Equal(h.t, "later", h.getValues(formatKey(4)))
			require.Equal(h.t, "restored", h.getValues(formatKey(5)))
			require.Len(h.t, listKeys(t, h.region), 10)
		}
		require.Less(h.t, h.getFileCount(), 100)
	})
}
