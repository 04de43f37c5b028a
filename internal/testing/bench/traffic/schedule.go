package traffic

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// Request is one scheduled operation.
type Request struct {
	At             time.Duration
	OperationIndex int
	Meter          int
	RowCount       int
	// Seed fixes the choices that depend on the table's state at send time.
	Seed uint64
}

// stream is the Poisson process of one operation.
type stream struct {
	index   int
	sampler *Sampler
	random  *rand.Rand
	// nextSeconds is the time of the next arrival; +Inf if there is none.
	nextSeconds float64
}

// drawNextArrival draws the next arrival. Bursts thin a process of the peak rate.
func (s *stream) drawNextArrival(endSeconds float64) {
	operation := s.sampler.Operation
	peakFactor := 1.0
	if operation.Burst != nil {
		peakFactor = max(1, operation.Burst.Factor)
	}
	for {
		s.nextSeconds += s.random.ExpFloat64() / (operation.Rate * peakFactor)
		if s.nextSeconds >= endSeconds {
			s.nextSeconds = math.Inf(1)
			return
		}
		if operation.Burst == nil || s.random.Float64()*peakFactor < getBurstFactor(operation.Burst, s.nextSeconds) {
			return
		}
	}
}

func getBurstFactor(burst *workload.Burst, seconds float64) float64 {
	period := float64(burst.PeriodSeconds)
	if seconds-math.Floor(seconds/period)*period < float64(burst.DurationSeconds) {
		return burst.Factor
	}
	return 1
}

// Schedule yields requests in time order.
type Schedule struct {
	streams    []stream
	endSeconds float64
}

// NewSchedule returns the schedule of the operations whose type isSelected
// accepts. Leaving out an operation does not change the others. Each trial
// number gives different arrivals from the same distributions.
func NewSchedule(w *workload.Workload, samplers []*Sampler, trial int, isSelected func(workload.OperationType) bool) *Schedule {
	schedule := &Schedule{endSeconds: float64(w.DurationSeconds)}
	for index, sampler := range samplers {
		if isSelected(sampler.Operation.Type) {
			random := rand.New(rand.NewPCG(dataset.Hash(uint64(w.Seed), uint64(trial)), dataset.Hash(0, uint64(index))))
			added := stream{index: index, sampler: sampler, random: random, nextSeconds: -float64(w.WarmupSeconds)}
			added.drawNextArrival(schedule.endSeconds)
			schedule.streams = append(schedule.streams, added)
		}
	}
	return schedule
}

// SelectAll accepts every operation type.
func SelectAll(workload.OperationType) bool { return true }

// TakeNext returns the next request, or false at the end of the schedule.
func (s *Schedule) TakeNext() (Request, bool) {
	var first *stream
	firstSeconds := math.Inf(1)
	for index := range s.streams {
		if candidate := &s.streams[index]; candidate.nextSeconds < firstSeconds {
			first, firstSeconds = candidate, candidate.nextSeconds
		}
	}
	if first == nil {
		return Request{}, false
	}
	at := workload.Seconds(firstSeconds).ToDuration()
	request := Request{
		At:             at,
		OperationIndex: first.index,
		Meter:          first.sampler.SampleMeter(first.random, at),
		RowCount:       first.sampler.sampleRowCount(first.random),
		Seed:           first.random.Uint64(),
	}
	first.drawNextArrival(s.endSeconds)
	return request, true
}
