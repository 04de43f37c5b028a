package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestTrafficPercentilesCoverRecentRequestsOfAllServers(t *testing.T) {
	start := time.Now()
	newCounts := func(counts ...uint64) map[string]*pb.LatencyHistogram {
		return map[string]*pb.LatencyHistogram{"get": {BucketCounts: counts}}
	}
	first := trafficWindow{}.advanceWindow(newCounts(0, 5000, 0), start)
	require.Empty(t, sumTraffic([]trafficWindow{first}).Operations)
	fast := first.advanceWindow(newCounts(980, 5000, 0), start.Add(2*time.Second))
	slow := first.advanceWindow(newCounts(0, 5000, 40), start.Add(4*time.Second))
	gets := sumTraffic([]trafficWindow{fast, slow}).Operations[0]
	require.InDelta(t, 500, gets.Rate, 1e-9)
	require.Less(t, gets.MedianSeconds, 1e-6)
	require.InDelta(t, 3e-6, gets.P99Seconds, 1e-12)
}

func TestReportedRequestRateExcludesScannedRows(t *testing.T) {
	start := time.Now()
	first := buildSample(&pb.ServerReport{Regions: []*pb.RegionReport{{RegionId: 1, Epoch: 1}}}, nil, nil, start)
	report := &pb.ServerReport{Regions: []*pb.RegionReport{{RegionId: 1, Epoch: 1, ReadCount: 20, ScannedRowCount: 100_000}}}
	sample := buildSample(report, nil, first, start.Add(2*time.Second))
	require.InDelta(t, 10, sample.operationRate, 1e-9)
	require.InDelta(t, 50_000, sample.getRegion(1, 1).scannedRowRate, 1e-9)
}
