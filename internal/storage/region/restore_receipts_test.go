package region_test

import (
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/testing/regiontest"
)

// restoreRange replaces keys of target by the rows of source, as a restore of its own for each id.
func (h *harness) restoreRange(target *regiontest.Region, id row.RequestID, keys row.Range, source *pb.Manifest) error {
	_, err := target.RestoreRangeOnce(h.t.Context(), uint64(crc32.ChecksumIEEE(id[:]))+1, id, keys, source, change.DeletionCheck{}, nil)
	return err
}

func TestRepeatedRangeRestoreIsSkippedOrRefused(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		const restoreCount, receiptCount = 24, 8
		h.putRows(0, restoreCount, "restored")
		h.flushRegion()
		snapshot := h.region.GetManifest()
		restoreRow := func(index int) error {
			keys := row.Range{Start: []byte(formatKey(index)), End: []byte(formatKey(index + 1))}
			return h.restoreRange(h.region, newRequestID(startTime+int64(index), uint64(index)<<32), keys, snapshot)
		}
		for index := range restoreCount {
			require.NoError(h.t, restoreRow(index))
		}
		require.Len(h.t, h.region.GetManifest().RestoreReceipts, receiptCount+1)
		h.putRows(0, restoreCount, "later")
		for index := range restoreCount {
			if err := restoreRow(index); index < restoreCount-receiptCount {
				require.ErrorContains(h.t, err, "forgotten")
			} else {
				require.NoError(h.t, err)
			}
			require.Equal(h.t, "later", h.getValues(formatKey(index)))
		}
	})
}
