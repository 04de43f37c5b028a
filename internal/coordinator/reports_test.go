package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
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
	require.InDelta(t, 300, addReport(1, 5800), 0.01)
	require.InDelta(t, 200, sample.operationRate, 0.01)
	require.Zero(t, addReport(2, 9000))
}

func TestScanCostsAtMostTheProcessorTimeOfItsServer(t *testing.T) {
	var sample *serverSample
	for second := uint64(2); second <= 6; second += 2 {
		sample = buildSample(&pb.ServerReport{
			Regions:    []*pb.RegionReport{{RegionId: 1, Epoch: 1, ScanMicroseconds: second * 3e6}, {RegionId: 2, Epoch: 1, ScanMicroseconds: second * 1e6}},
			Saturation: &pb.SaturationReport{UptimeMicroseconds: int64(second * 1e6), BusyMicroseconds: second * 1e6, ProcessorCount: 2, RefusalCount: second * 100},
		}, nil, sample, time.Unix(int64(second), 0))
	}
	require.InDelta(t, pb.GetScanCost(0, 0.75e6), sample.regions[1].load.getRate(), 1)
	require.Equal(t, planning.Saturation{Utilization: 0.5, PeakUtilization: 0.5, ProcessorCount: 2, IsQueueing: true}, sample.saturation.getSustained())
}
