package traffic

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

func parseWorkload(t *testing.T, operations string) *workload.Workload {
	w, err := workload.Parse([]byte(`{"name": "test", "seed": 1, "cluster": {"servers": 2, "regions": 10},
	  "data": {"meters": 1000, "readings_per_meter": 5, "interval_seconds": 900, "columns": 8, "value_bytes": 8},
	  "clients": 1, "duration_seconds": 10, "operations": [` + operations + `]}`))
	require.NoError(t, err)
	return w
}

func listRequests(w *workload.Workload, isSelected func(workload.OperationType) bool) []Request {
	servers := ServerMeters{{{Start: 0, End: 100}, {Start: 200, End: 300}}}
	schedule := NewSchedule(w, NewSamplers(w, servers), 0, isSelected)
	var requests []Request
	for request, hasNext := schedule.TakeNext(); hasNext; request, hasNext = schedule.TakeNext() {
		requests = append(requests, request)
	}
	return requests
}

func getFraction(requests []Request, isCounted func(Request) bool) float64 {
	return float64(len(slices.DeleteFunc(slices.Clone(requests), func(r Request) bool { return !isCounted(r) }))) / float64(len(requests))
}

func findHottestMeter(requests []Request, isCounted func(Request) bool) int {
	counts := make([]int, 1000)
	for _, request := range requests {
		if isCounted(request) {
			counts[request.Meter]++
		}
	}
	return slices.Index(counts, slices.Max(counts))
}

func TestZipfMatchesItsDensity(t *testing.T) {
	const rankCount, sampleCount = 20, 400_000
	for _, exponent := range []float64{0.8, 1, 1.1, 3} {
		z, random := newZipf(exponent), rand.New(rand.NewPCG(1, 2))
		z.setRankCount(rankCount)
		var counts [rankCount]float64
		for range sampleCount {
			counts[z.sampleIndex(random)]++
		}
		var total float64
		for index := range rankCount {
			total += math.Pow(float64(index+1), -exponent)
		}
		for index, count := range counts {
			expected := sampleCount * math.Pow(float64(index+1), -exponent) / total
			require.InDelta(t, expected, count, 5*math.Sqrt(expected), "exponent=%v index=%d", exponent, index)
		}
	}
}

func TestArrivalsArePoisson(t *testing.T) {
	requests := listRequests(parseWorkload(t, `{"type": "get", "rate": 6000}, {"type": "append", "rate": 4000}, {"type": "scan", "rate": 0}`), SelectAll)
	require.InEpsilon(t, 100_000, len(requests), 0.02)
	longGapCount := 0
	for index := 1; index < len(requests); index++ {
		gap := requests[index].At - requests[index-1].At
		require.True(t, gap >= 0)
		if gap > 100*time.Microsecond {
			longGapCount++
		}
	}
	require.InDelta(t, 1/math.E, float64(longGapCount)/float64(len(requests)), 0.01)
}

func TestBurstMultipliesRateAtStartOfPeriod(t *testing.T) {
	requests := listRequests(parseWorkload(t, `{"type": "get", "rate": 1000, "burst": {"period_seconds": 5, "duration_seconds": 1, "factor": 6}}`), SelectAll)
	require.InEpsilon(t, 20_000, len(requests), 0.03)
	require.InDelta(t, 0.6, getFraction(requests, func(r Request) bool { return r.At%(5*time.Second) < time.Second }), 0.02)
}

func TestOperationsShareZipfRanksUntilShift(t *testing.T) {
	requests := listRequests(parseWorkload(t, `
	  {"type": "get", "rate": 1000, "meters": {"distribution": "zipf", "exponent": 0.8}},
	  {"type": "append", "rate": 1000, "meters": {"distribution": "zipf", "exponent": 1.2, "shift_seconds": 5}}`), SelectAll)
	hottestRead := findHottestMeter(requests, func(r Request) bool { return r.OperationIndex == 0 })
	require.Equal(t, hottestRead, findHottestMeter(requests, func(r Request) bool { return r.OperationIndex == 1 && r.At < 5*time.Second }))
	require.NotEqual(t, hottestRead, findHottestMeter(requests, func(r Request) bool { return r.OperationIndex == 1 && r.At >= 5*time.Second }))
}

func TestHotRangeCoversWholeRegions(t *testing.T) {
	w := parseWorkload(t, `{"type": "get", "rate": 1000, "meters": {"distribution": "range", "key_fraction": 0.1, "traffic_fraction": 0.9}}`)
	var regions []dataset.MeterRange
	for index := range w.Cluster.Regions {
		regions = append(regions, dataset.MeterRange{Start: w.GetRegionStart(index), End: w.GetRegionStart(index + 1)})
	}
	require.InDelta(t, 900, slices.Max(EstimateLoad(NewSamplers(w, nil), regions, 0, SelectAll)), 10)
}

func TestServerDistributionAndRowCounts(t *testing.T) {
	requests := listRequests(parseWorkload(t, `{"type": "scan", "rate": 1000, "meters": {"distribution": "server"}, "rows": {"min": 100, "max": 10000}}`), SelectAll)
	require.Equal(t, 1.0, getFraction(requests, func(r Request) bool {
		return (r.Meter < 100 || r.Meter >= 200 && r.Meter < 300) && r.RowCount >= 100 && r.RowCount <= 10_000
	}))
	require.InDelta(t, 0.5, getFraction(requests, func(r Request) bool { return r.RowCount < 1000 }), 0.02)
}

func TestSelectionDoesNotChangeOtherOperations(t *testing.T) {
	w := parseWorkload(t, `{"type": "get", "rate": 100}, {"type": "scan", "rate": 10}`)
	expected := slices.DeleteFunc(listRequests(w, SelectAll), func(r Request) bool { return r.OperationIndex != 1 })
	require.Equal(t, expected, listRequests(w, func(t workload.OperationType) bool { return t == workload.Scan }))
}
