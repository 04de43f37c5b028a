package region_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestPartsOfASplitShareTheirRequestIDsOnAnotherServer(t *testing.T) {
	const idCount = 2000
	runWithDefaultRegion(t, func(h *harness) {
		for number := range idCount {
			require.NoError(h.t, h.submitMutation(newRequestID(startTime-int64(number), uint64(number)), formatKey(number), setCell("q", "v")).err)
		}
		successor, _ := h.GetSuccessor()
		var onePartBytes uint64
		for index := 1; index <= 8; index++ {
			left, right, err := h.SplitRegion(h.region, []byte(formatKey(index*100)))
			h.setRegion(left, err)
			h.compactRegion() // The part has a file of its own.
			manifest := proto.CloneOf(left.GetManifest())
			manifest.Logs = nil
			opened, err := successor.Open(h.t.Context(), &pb.Route{RegionId: uint64(100 + index)}, manifest, nil)
			require.NoError(h.t, err)
			h.t.Cleanup(opened.Close)
			h.advanceTime(time.Second)
			if h.region = right; index == 1 {
				onePartBytes = successor.GetCounters().RequestBytes
			}
		}
		require.Greater(h.t, onePartBytes, uint64(idCount*24))
		require.InEpsilon(h.t, onePartBytes, successor.GetCounters().RequestBytes, 0.1)
	})
}
