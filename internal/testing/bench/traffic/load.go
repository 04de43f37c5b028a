package traffic

import (
	"math/rand/v2"
	"sort"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// loadSampleCount is the number of requests per operation in a load estimate.
const loadSampleCount = 20_000

// EstimateLoad returns the request rate of each region at the given time, over
// the operations whose type isSelected accepts. The regions are in key order
// and cover all meters.
func EstimateLoad(samplers []*Sampler, regions []dataset.MeterRange, at time.Duration, isSelected func(workload.OperationType) bool) []float64 {
	random := rand.New(rand.NewPCG(0, 0))
	rates := make([]float64, len(regions))
	for _, sampler := range samplers {
		if !isSelected(sampler.Operation.Type) {
			continue
		}
		for range loadSampleCount {
			meter := sampler.SampleMeter(random, at)
			index := sort.Search(len(regions), func(index int) bool { return regions[index].End > meter })
			rates[index] += sampler.Operation.Rate / loadSampleCount
		}
	}
	return rates
}
