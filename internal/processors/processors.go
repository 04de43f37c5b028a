// Package processors fits GOMAXPROCS to the load of the process.
//
// While a Go process has idle processors, each goroutine that wakes starts a
// thread that searches all of them for work. With 32 processors that search
// costs more than a cached get; see journal/processor-share.md.
package processors

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/metrics"
	"slices"
	"syscall"
	"time"
)

const (
	// minCount is the least count that gives the garbage collector a dedicated
	// worker. It leaves a processor to poll the network beside one full Gate.
	minCount       = 4
	sampleInterval = 50 * time.Millisecond
	// targetUtilization bounds the mean over windowSampleCount samples.
	targetUtilization = 0.6
	windowSampleCount = 20
	// A sample is delayed if over maxDelayedFraction of the goroutines that became
	// runnable waited at least maxSchedulingDelay for a processor.
	maxSchedulingDelay = time.Millisecond
	maxDelayedFraction = 0.05
	// minUtilization limits growth from delay. On an oversubscribed machine every
	// sample is delayed, and further processors would only add spinning threads.
	minUtilization = 0.25
)

// FollowLoad adjusts GOMAXPROCS until ctx ends, up to the runtime's default. It
// returns at once if the environment sets GOMAXPROCS. A backlog at one of gates
// doubles the count.
func FollowLoad(ctx context.Context, gates ...*Gate) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	policy := newPolicy(runtime.GOMAXPROCS(0))
	var delays delayMeter
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for sampledAt, cpuTime := time.Now(), getCPUTime(); ; {
		runtime.GOMAXPROCS(policy.count) // stops the world only for a change
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		previousSampledAt, previousCPUTime := sampledAt, cpuTime
		sampledAt, cpuTime = time.Now(), getCPUTime()
		policy.addSample(sample{
			busyCores:  float64(cpuTime-previousCPUTime) / float64(max(sampledAt.Sub(previousSampledAt), sampleInterval)),
			isDelayed:  delays.takeDelayedFraction() > maxDelayedFraction,
			hasBacklog: slices.ContainsFunc(gates, (*Gate).HasBacklog),
		})
	}
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// delayMeter reads the runtime's histogram of scheduling delays. Unlike CPU time,
// it shows a shortage of processors when the host takes cycles from each of them.
type delayMeter struct {
	samples                  [1]metrics.Sample
	totalCount, delayedCount uint64
}

// takeDelayedFraction returns the fraction of the delays since the previous call
// that reached maxSchedulingDelay.
func (m *delayMeter) takeDelayedFraction() float64 {
	m.samples[0].Name = "/sched/latencies:seconds"
	metrics.Read(m.samples[:])
	histogram := m.samples[0].Value.Float64Histogram()
	previousTotalCount, previousDelayedCount := m.totalCount, m.delayedCount
	m.totalCount, m.delayedCount = 0, 0
	for index, count := range histogram.Counts {
		m.totalCount += count
		if histogram.Buckets[index] >= maxSchedulingDelay.Seconds() {
			m.delayedCount += count
		}
	}
	return float64(m.delayedCount-previousDelayedCount) / float64(max(m.totalCount-previousTotalCount, 1))
}

// sample describes one sampleInterval.
type sample struct {
	busyCores             float64
	isDelayed, hasBacklog bool
}

// policy grows the count at the first sample with a delay or a backlog, and
// otherwise sets it from the mean of a window. A window removes at most a quarter.
type policy struct {
	count, maxCount int
	sampleCount     int
	busyCoreSum     float64
}

func newPolicy(maxCount int) *policy {
	return &policy{count: min(minCount, maxCount), maxCount: maxCount}
}

func (p *policy) addSample(s sample) {
	p.sampleCount++
	p.busyCoreSum += s.busyCores
	usefulCount := int(s.busyCores / minUtilization)
	switch {
	case s.hasBacklog:
		p.startWindow(2 * p.count)
	case s.isDelayed && usefulCount >= p.count:
		p.startWindow(min(2*p.count, usefulCount))
	case p.sampleCount == windowSampleCount:
		p.startWindow(max(int(math.Ceil(p.busyCoreSum/windowSampleCount/targetUtilization)), p.count*3/4))
	}
}

func (p *policy) startWindow(count int) {
	*p = policy{count: min(max(count, minCount), p.maxCount), maxCount: p.maxCount}
}
