package region_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

func TestRequestIDFromBeforeTheFinalizationSuppressesNoOtherRow(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	needsUnboundIDs := true
	runWithRegion(t, region.Config{NeedsUnboundRequestIDs: func() bool { return needsUnboundIDs }}, &pb.Family{MaxVersions: 1}, func(h *harness) {
		id := newRequestID(startTime, 1)
		require.NoError(h.t, h.submitMutation(id, "first", setCell("q", "v")).err)
		needsUnboundIDs = false
		require.NoError(h.t, h.submitMutation(id, "second", setCell("q", "v")).err)
		require.Equal(h.t, "v", h.getValues("first"))
		openbug.RequireCorrect(h.t, h.getValues("second") == "v", "the acknowledged write of the second row was not applied")
	})
}
