package planning

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestRegionSplitsByItsLargestWindowOrItsSize(t *testing.T) {
	isSplit := func(sizeBytes, otherWindowBytes uint64) bool {
		region := &Region{SizeBytes: sizeBytes, OtherWindowBytes: otherWindowBytes}
		region.Route = &pb.Route{RegionId: 1}
		return SplitLimits{WindowBytes: 1000, RegionBytes: 8000}.isExceededBy(region)
	}
	require.False(t, isSplit(700, 0))
	require.True(t, isSplit(1001, 0))
	require.False(t, isSplit(5900, 5200))
	require.True(t, isSplit(5900, 4800))
	require.True(t, isSplit(8001, 7900))
}
