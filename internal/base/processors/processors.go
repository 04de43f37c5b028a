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
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
)

const (
	sampleInterval = 50 * time.Millisecond
	// Below idleCores, samples would be a large part of the process's work.
	idleCores          = 0.1
	idleSampleInterval = 250 * time.Millisecond
	// targetUtilization bounds the mean over windowDuration.
	targetUtilization = 0.8
	windowDuration    = time.Second
	// A sample is delayed if over maxDelayedFraction of the goroutines that became
	// runnable waited at least maxSchedulingDelay for a processor.
	maxSchedulingDelay = time.Millisecond
	maxDelayedFraction = 0.05
	// minUtilization limits growth from delay. On an oversubscribed machine every
	// sample is delayed, and further threads would only wait for the kernel.
	minUtilization = 0.6
)

var updateRequests = make(chan struct{}, 1)

// RequestUpdate makes FollowLoad apply a higher minimum now, and not at its next sample.
func RequestUpdate() { syncutil.SendSignal(updateRequests) }

var hasShortage atomic.Bool

// ReportShortage counts as a scheduling delay. It is for work that waits for a processor without a goroutine.
func ReportShortage() {
	if !hasShortage.Load() {
		hasShortage.Store(true)
	}
}

// FollowLoad adjusts GOMAXPROCS until ctx ends, between getMinCount and the
// runtime's default. It returns at once if the environment sets GOMAXPROCS. A
// backlog at any Limiter doubles the count, and a garbage collection raises it while it runs.
func FollowLoad(ctx context.Context, getMinCount func() int) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	policy := newPolicy(getMinCount(), runtime.GOMAXPROCS(0))
	var delays delayMeter
	for sampledAt, cpuTime := time.Now(), GetCPUTime(); ; {
		runtime.GOMAXPROCS(policy.count) // stops the world only for a change
		if !clock.WaitForSignal(ctx, updateRequests, clock.GetTimeUntilTick(policy.interval)) {
			return
		}
		previousSampledAt, previousCPUTime := sampledAt, cpuTime
		sampledAt, cpuTime = time.Now(), GetCPUTime()
		policy.setMinCount(getMinCount() + int(loadWorkerCount.Load()))
		isDelayed := delays.takeDelayedFraction() > maxDelayedFraction
		isDelayed = hasShortage.Swap(false) || isDelayed
		policy.addSample(sample{
			duration:   max(sampledAt.Sub(previousSampledAt), sampleInterval),
			cpuTime:    cpuTime - previousCPUTime,
			isDelayed:  isDelayed,
			hasBacklog: backloggedLimiterCount.Load() > 0,
		})
		if IsCollectionDue() {
			CollectGarbage(policy.maxCount)
		}
	}
}

// GetCPUTime returns the user and system time of the process.
func GetCPUTime() time.Duration {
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

// sample describes the process during duration.
type sample struct {
	duration, cpuTime     time.Duration
	isDelayed, hasBacklog bool
}

func (s sample) getBusyCores() float64 { return float64(s.cpuTime) / float64(s.duration) }

// policy grows the count at the first sample with a delay or a backlog, and
// otherwise sets it from the mean of a window. A window removes at most a quarter.
type policy struct {
	count, minCount, maxCount int
	interval                  time.Duration // until the next sample
	window                    sample
}

func newPolicy(minCount, maxCount int) *policy {
	p := &policy{minCount: minCount, maxCount: maxCount, interval: sampleInterval}
	p.startWindow(minCount)
	return p
}

func (p *policy) addSample(s sample) {
	p.window.duration += s.duration
	p.window.cpuTime += s.cpuTime
	p.interval = sampleInterval
	if s.getBusyCores() < idleCores && !s.hasBacklog {
		p.interval = idleSampleInterval
	}
	usefulCount := int(s.getBusyCores()/minUtilization) + 1
	switch {
	case s.hasBacklog:
		p.startWindow(2 * p.count)
	case s.isDelayed && usefulCount >= p.count:
		p.startWindow(min(2*p.count, usefulCount))
	case p.window.duration >= windowDuration:
		p.startWindow(max(int(math.Ceil(p.window.getBusyCores()/targetUtilization)), p.count*3/4))
	}
}

func (p *policy) setMinCount(minCount int) {
	p.minCount = minCount
	if p.count < min(minCount, p.maxCount) {
		p.startWindow(minCount)
	}
}

func (p *policy) startWindow(count int) {
	p.count, p.window = min(max(count, p.minCount), p.maxCount), sample{}
}
