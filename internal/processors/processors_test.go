package processors

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// applyDemand feeds sampleCount samples of a load that needs demandCores.
func applyDemand(p *policy, demandCores float64, sampleCount int) {
	for range sampleCount {
		p.addSample(min(demandCores, float64(p.count)), false)
	}
}

func TestCountFollowsDemand(t *testing.T) {
	p := newPolicy(32)
	applyDemand(p, 0.1, 2*windowSampleCount)
	require.Equal(t, minCount, p.count)

	applyDemand(p, 100, 7)
	require.Equal(t, 32, p.count, "saturation must not wait for the end of a window")

	applyDemand(p, 5, 7*windowSampleCount)
	require.Equal(t, 7, p.count)

	applyDemand(p, 0, 5*windowSampleCount)
	require.Equal(t, minCount, p.count)
}

func TestCountNeverExceedsTheRuntimeDefault(t *testing.T) {
	p := newPolicy(1)
	require.Equal(t, 1, p.count)
	applyDemand(p, 100, 2*windowSampleCount)
	require.Equal(t, 1, p.count)
}

func TestBacklogGrowsTheCount(t *testing.T) {
	p := newPolicy(32)
	p.addSample(0.1, true)
	require.Greater(t, p.count, minCount)
}

func TestGateAdmitsHalfOfTheCurrentProcessors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		gate, finish := NewGate(), make(chan struct{})
		defer close(finish)
		var admittedCount atomic.Int32
		gate.Acquire()
		for range 4 {
			go func() {
				gate.Acquire()
				defer gate.Release()
				admittedCount.Add(1)
				<-finish
			}()
		}
		synctest.Wait()
		require.Zero(t, admittedCount.Load())
		require.True(t, gate.HasBacklog())

		runtime.GOMAXPROCS(6)
		gate.Release()
		synctest.Wait()
		require.EqualValues(t, 3, admittedCount.Load())
		require.False(t, gate.HasBacklog())
	})
}
