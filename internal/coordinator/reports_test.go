package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestRequestRateFollowsCountsWithinOneEpoch(t *testing.T) {
	var sample *serverSample
	now := time.Unix(0, 0)
	addReport := func(epoch, readCount uint64) float64 {
		now = now.Add(2 * time.Second)
		sample = buildSample(&pb.ServerReport{Regions: []*pb.RegionReport{{RegionId: 1, Epoch: epoch, ReadCount: readCount}}}, nil, sample, now)
		return sample.requestRate
	}
	require.Zero(t, addReport(1, 5000))
	require.InDelta(t, 100, addReport(1, 5200), 0.01)
	require.InDelta(t, 200, addReport(1, 5800), 0.01)
	require.Zero(t, addReport(2, 9000))
}
