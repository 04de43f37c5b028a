package processors

import (
	"runtime/metrics"
	"syscall"
	"time"
)

// schedulingSamplePeriod is the runtime's: it times every eighth wait of a goroutine for a processor.
const schedulingSamplePeriod = 8

// Delays holds cumulative measures of what keeps the goroutines of the process from running.
type Delays struct {
	CollectionCount, PageFaultCount uint64
	// PauseTime is how long the world was stopped. SchedulingDelay sums the waits of goroutines
	// for a processor. Both are lower bounds from histograms.
	PauseTime, SchedulingDelay time.Duration
	// RunDelay is the result of GetRunDelay.
	RunDelay time.Duration
}

// GetDelays returns the values since the start of the process.
func GetDelays() Delays {
	samples := [...]metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/sched/latencies:seconds"},
		{Name: "/sched/pauses/total/gc:seconds"}, {Name: "/sched/pauses/total/other:seconds"},
	}
	metrics.Read(samples[:])
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on invalid arguments
	return Delays{
		CollectionCount: samples[0].Value.Uint64(),
		PageFaultCount:  uint64(usage.Minflt + usage.Majflt),
		SchedulingDelay: schedulingSamplePeriod * sumDurations(samples[1]),
		PauseTime:       sumDurations(samples[2]) + sumDurations(samples[3]),
		RunDelay:        GetRunDelay(),
	}
}

func sumDurations(sample metrics.Sample) (total time.Duration) {
	histogram := sample.Value.Float64Histogram()
	for index, count := range histogram.Counts {
		total += time.Duration(count) * time.Duration(max(0, histogram.Buckets[index])*float64(time.Second))
	}
	return total
}
