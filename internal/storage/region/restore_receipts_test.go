package region_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

func TestRangeRestoreOutlastsLaterRestoresOfOtherKeys(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.putRows(0, 24, "restored")
		h.flushRegion()
		snapshot := h.region.GetManifest()
		restoreRow := func(index int) error {
			keys := row.Range{Start: []byte(formatKey(index)), End: []byte(formatKey(index) + strings.Repeat("\x00", 1000))}
			_, err := h.region.RestoreRangeOnce(h.t.Context(), uint64(index+1), newRequestID(startTime+int64(index), uint64(index)<<32), keys, snapshot,
				change.DeletionCheck{}, func(context.Context, *pb.Manifest) error { return nil })
			return err
		}
		for index := 1; index < 24; index++ {
			require.NoError(h.t, restoreRow(index))
		}
		require.Less(h.t, len(h.region.GetManifest().RestoreReceipts), 20)
		h.putRows(0, 24, "later")
		require.NoError(h.t, restoreRow(0))
		require.Equal(h.t, "restored", h.getValues(formatKey(0)))
		for index := 1; index < 24; index++ {
			if err := restoreRow(index); err != nil {
				require.ErrorContains(h.t, err, "forgotten")
				require.Less(h.t, index, 10)
			}
			require.Equal(h.t, "later", h.getValues(formatKey(index)))
		}
	})
}

func TestRangeRestoreOutlastsLaterRestoresOnBothSidesOfItsKeys(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runWithDefaultRegion(t, func(h *harness) {
		const restoreCount = 600
		snapshot := h.region.GetManifest()
		restoreRow := func(index int, sequence int64) error {
			keys := row.Range{Start: []byte(formatKey(index)), End: []byte(formatKey(index + 1))}
			_, err := h.region.RestoreRangeOnce(h.t.Context(), uint64(sequence), newRequestID(startTime+sequence, uint64(sequence)<<32), keys, snapshot,
				change.DeletionCheck{}, func(context.Context, *pb.Manifest) error { return nil })
			return err
		}
		for index := range restoreCount {
			require.NoError(h.t, restoreRow(2*index, int64(index+2)))
			if index%32 == 0 {
				h.compactRegion()
			}
		}
		err := restoreRow(1, 1)
		openbug.RequireCorrect(h.t, err == nil, "the first attempt of the earliest restore has failed: %v", err)
	})
}
