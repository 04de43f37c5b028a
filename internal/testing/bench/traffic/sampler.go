// Package traffic turns a workload into a schedule of requests.
//
// Invariants:
//   - The schedule is a function of the workload and the initial region owners.
//     Every generator computes all of it and executes the requests for its own
//     meters, so the traffic does not depend on the number of generators.
//   - Times count from the end of the warm-up, and are negative during it.
package traffic

import (
	"math"
	"math/big"
	"math/rand/v2"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// ServerMeters lists, for each server that owns any, its meters at the start.
type ServerMeters [][]dataset.MeterRange

// Sampler draws the parameters of one operation's requests. It is immutable.
type Sampler struct {
	Operation *workload.Operation
	workload  *workload.Workload
	servers   ServerMeters
	meterZipf zipf
	ageZipf   zipf
	// rankStride is coprime to the meter count, so that multiplying by it
	// permutes the meters.
	rankStride int
}

// NewSamplers returns one sampler for each operation of the workload.
func NewSamplers(w *workload.Workload, servers ServerMeters) []*Sampler {
	rankStride := int64(float64(w.Data.Meters)/math.Phi) + 1
	for new(big.Int).GCD(nil, nil, big.NewInt(rankStride), big.NewInt(int64(w.Data.Meters))).Int64() != 1 {
		rankStride++
	}
	samplers := make([]*Sampler, len(w.Operations))
	for index := range w.Operations {
		operation := &w.Operations[index]
		samplers[index] = &Sampler{
			Operation: operation, workload: w, servers: servers, rankStride: int(rankStride),
			meterZipf: newZipf(operation.Meters.Exponent), ageZipf: newZipf(operation.Age.Exponent),
		}
		samplers[index].meterZipf.setRankCount(w.Data.Meters)
	}
	return samplers
}

// SampleMeter draws the meter of a request that is scheduled at the given time.
func (s *Sampler) SampleMeter(random *rand.Rand, at time.Duration) int {
	meterCount := s.workload.Data.Meters
	switch s.Operation.Meters.Distribution {
	case workload.Zipf:
		return (s.meterZipf.sampleIndex(random)*s.rankStride + s.getHotOffset(at, meterCount)) % meterCount
	case workload.Range:
		hot := s.getHotRange(at)
		hotCount := hot.End - hot.Start
		if hotCount == meterCount || random.Float64() < s.Operation.Meters.TrafficFraction {
			return hot.Start + random.IntN(hotCount)
		}
		return (hot.End + random.IntN(meterCount-hotCount)) % meterCount
	case workload.Server:
		regions := s.servers[s.getHotOffset(at, len(s.servers))]
		region := regions[random.IntN(len(regions))]
		return region.Start + random.IntN(region.End-region.Start)
	default:
		return random.IntN(meterCount)
	}
}

// getHotOffset returns the position of the hot set, in [0, count). It depends
// on nothing but the seed and the shift, so that operations share it.
func (s *Sampler) getHotOffset(at time.Duration, count int) int {
	var shiftCount int64
	if period := s.Operation.Meters.ShiftSeconds; period > 0 {
		shiftCount = int64(math.Floor(at.Seconds() / float64(period)))
	}
	// Steps of the golden ratio never return to an earlier position.
	fraction := dataset.Hash(uint64(s.workload.Seed), 1) + uint64(shiftCount)*0x9e3779b97f4a7c15
	return int((fraction >> 32) * uint64(count) >> 32)
}

// getHotRange starts the range at a region boundary where the size allows, so
// that a tenth of the keys is a tenth of the regions.
func (s *Sampler) getHotRange(at time.Duration) dataset.MeterRange {
	meterCount := s.workload.Data.Meters
	hotCount := max(1, int(math.Round(s.Operation.Meters.KeyFraction*float64(meterCount))))
	start := s.getHotOffset(at, meterCount-hotCount+1)
	if regionCount := s.workload.Cluster.Regions; hotCount >= meterCount/regionCount {
		start = s.workload.GetRegionStart(start * regionCount / meterCount)
	}
	return dataset.MeterRange{Start: start, End: start + hotCount}
}

// SampleReading draws one of a meter's readingCount readings.
func (s *Sampler) SampleReading(random *rand.Rand, readingCount int) int {
	if readingCount <= 1 {
		return 0
	}
	if s.Operation.Age.Distribution == workload.Zipf {
		ages := s.ageZipf
		ages.setRankCount(readingCount)
		return readingCount - 1 - ages.sampleIndex(random)
	}
	return random.IntN(readingCount)
}

func (s *Sampler) sampleRowCount(random *rand.Rand) int {
	rows := s.Operation.Rows
	if rows.Min == rows.Max {
		return rows.Min
	}
	return int(math.Round(float64(rows.Min) * math.Pow(float64(rows.Max)/float64(rows.Min), random.Float64())))
}
