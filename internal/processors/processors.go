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
	"slices"
	"syscall"
	"time"
)

const (
	// minCount lets requests proceed beside one system call or background job.
	minCount       = 2
	sampleInterval = 50 * time.Millisecond
	// saturatedUtilization in one sample means that the demand is unknown.
	saturatedUtilization = 0.95
	// targetUtilization bounds the mean over windowSampleCount samples.
	targetUtilization = 0.75
	windowSampleCount = 10
)

// FollowLoad adjusts GOMAXPROCS until ctx ends, up to the runtime's default. It
// returns at once if the environment sets GOMAXPROCS. A backlog at one of gates
// counts as saturation.
func FollowLoad(ctx context.Context, gates ...*Gate) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	policy := newPolicy(runtime.GOMAXPROCS(0))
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
		busyCores := float64(cpuTime-previousCPUTime) / float64(max(sampledAt.Sub(previousSampledAt), sampleInterval))
		policy.addSample(busyCores, slices.ContainsFunc(gates, (*Gate).HasBacklog))
	}
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// policy grows the count at the first saturated sample, and otherwise sets it
// from the mean of a window. A window removes at most a quarter of it.
type policy struct {
	count, maxCount int
	sampleCount     int
	busyCoreSum     float64
}

func newPolicy(maxCount int) *policy {
	return &policy{count: min(minCount, maxCount), maxCount: maxCount}
}

// addSample takes the number of cores that were busy in the last interval.
func (p *policy) addSample(busyCores float64, hasBacklog bool) {
	p.sampleCount++
	p.busyCoreSum += busyCores
	switch {
	case hasBacklog || busyCores >= saturatedUtilization*float64(p.count):
		p.startWindow(p.count + (p.count+1)/2)
	case p.sampleCount == windowSampleCount:
		p.startWindow(max(int(math.Ceil(p.busyCoreSum/windowSampleCount/targetUtilization)), p.count*3/4))
	}
}

func (p *policy) startWindow(count int) {
	*p = policy{count: min(max(count, minCount), p.maxCount), maxCount: p.maxCount}
}
