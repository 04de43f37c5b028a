package processors

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// applyDemand feeds sampleCount samples of a load that needs demandCores.
func applyDemand(p *policy, demandCores float64, sampleCount int) {
	for range sampleCount {
		p.addSample(min(demandCores, float64(p.count)))
	}
}

func TestCountFollowsDemand(t *testing.T) {
	p := newPolicy(32)
	applyDemand(p, 0.1, 2*windowSampleCount)
	require.Equal(t, minCount, p.count)

	applyDemand(p, 100, 7)
	require.Equal(t, 32, p.count, "saturation must not wait for the end of a window")

	applyDemand(p, 5, 2*windowSampleCount)
	require.Equal(t, 7, p.count)

	applyDemand(p, 0, 2*windowSampleCount)
	require.Equal(t, minCount, p.count)
}

func TestCountNeverExceedsTheRuntimeDefault(t *testing.T) {
	p := newPolicy(1)
	require.Equal(t, 1, p.count)
	applyDemand(p, 100, 2*windowSampleCount)
	require.Equal(t, 1, p.count)
}
