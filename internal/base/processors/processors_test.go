package processors

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	minCount          = 2
	windowSampleCount = int(windowDuration / sampleInterval)
)

func newSample(busyCores float64, isDelayed bool) sample {
	return sample{duration: sampleInterval, cpuTime: time.Duration(busyCores * float64(sampleInterval)), isDelayed: isDelayed}
}

// applyDemand feeds sampleCount samples of a load that needs demandCores, on a
// host that gives each processor hostFraction of a core.
func applyDemand(p *policy, demandCores, hostFraction float64, sampleCount int) {
	for range sampleCount {
		availableCores := hostFraction * float64(p.count)
		p.addSample(newSample(min(demandCores, availableCores), demandCores >= availableCores))
	}
}

func TestCountFollowsDemand(t *testing.T) {
	p := newPolicy(minCount, 32)
	applyDemand(p, 0.1, 1, 2*windowSampleCount)
	require.Equal(t, minCount, p.count)

	applyDemand(p, 100, 1, 5)
	require.Equal(t, 32, p.count, "growth must not wait for the end of a window")

	applyDemand(p, 5, 1, 7*windowSampleCount)
	require.Equal(t, 7, p.count)

	applyDemand(p, 0, 1, 5*windowSampleCount)
	require.Equal(t, minCount, p.count)
}

func TestCountGrowsWhileTheHostTakesAThirdOfEachCore(t *testing.T) {
	p := newPolicy(minCount, 32)
	applyDemand(p, 6, 0.65, windowSampleCount)
	require.Equal(t, 10, p.count, "the least count that supplies over 6 cores")
}

func TestDelayWithoutCPUTimeAddsNoProcessors(t *testing.T) {
	p := newPolicy(minCount, 32)
	for range 3 * windowSampleCount {
		p.addSample(newSample(0.9, true))
	}
	require.Equal(t, minCount, p.count)
}

func TestCountNeverExceedsTheRuntimeDefault(t *testing.T) {
	p := newPolicy(minCount, 1)
	require.Equal(t, 1, p.count)
	applyDemand(p, 100, 1, 2*windowSampleCount)
	require.Equal(t, 1, p.count)
}

func TestBacklogGrowsTheCount(t *testing.T) {
	p := newPolicy(minCount, 32)
	p.addSample(sample{duration: sampleInterval, hasBacklog: true})
	require.Equal(t, 2*minCount, p.count)
	require.Equal(t, sampleInterval, p.interval)
}

func TestIdleProcessIsSampledLessOften(t *testing.T) {
	p := newPolicy(minCount, 32)
	p.addSample(newSample(idleCores/2, false))
	require.Equal(t, idleSampleInterval, p.interval)
	p.addSample(newSample(2*idleCores, false))
	require.Equal(t, sampleInterval, p.interval)
}

func TestDelayMeterSeesGoroutinesThatWaitForAProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var meter delayMeter
	meter.takeDelayedFraction()
	var goroutines sync.WaitGroup
	for range 256 { // The runtime records one delay in eight.
		goroutines.Go(func() {
			for start := time.Now(); time.Since(start) < maxSchedulingDelay/4; {
				continue
			}
		})
	}
	goroutines.Wait()
	require.Greater(t, meter.takeDelayedFraction(), maxDelayedFraction)
}

func TestLimiterAdmitsHalfOfTheCurrentProcessors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		limiter, finish := NewLimiter(), make(chan struct{})
		defer close(finish)
		var admittedCount atomic.Int32
		limiter.Acquire()
		for range 4 {
			go func() {
				limiter.Acquire()
				defer limiter.Release()
				admittedCount.Add(1)
				<-finish
			}()
		}
		synctest.Wait()
		require.Zero(t, admittedCount.Load())
		require.EqualValues(t, 1, backloggedLimiterCount.Load())

		runtime.GOMAXPROCS(6)
		limiter.Release()
		synctest.Wait()
		require.EqualValues(t, 3, admittedCount.Load())
		require.Zero(t, backloggedLimiterCount.Load())
	})
}

func TestCountFollowsChangedMinimum(t *testing.T) {
	p := newPolicy(minCount, 6)
	p.setMinCount(8)
	require.Equal(t, 6, p.count)
	applyDemand(p, 0.2, 1, 3*windowSampleCount)
	require.Equal(t, 6, p.count)
	p.setMinCount(minCount)
	applyDemand(p, 0.2, 1, 4*windowSampleCount)
	require.Equal(t, minCount, p.count)
}

func TestCollectionIsDueBeforeTheRuntimeStartsOne(t *testing.T) {
	const liveBytes, goalBytes = 500 << 20, 1000 << 20
	require.False(t, isCollectionDue(liveBytes, 800<<20, goalBytes))
	require.True(t, isCollectionDue(liveBytes, 845<<20, goalBytes))
	require.False(t, isCollectionDue(3000<<20, 5700<<20, 6000<<20), "a large heap uses most of its headroom")
	require.True(t, isCollectionDue(3000<<20, 5750<<20, 6000<<20))
	require.False(t, isCollectionDue(4<<20, 8<<20, 8<<20), "a small heap is left to the runtime")
	require.False(t, isCollectionDue(liveBytes, goalBytes, liveBytes/2), "so is one above the memory limit")
}
