package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// The shortest holds permit splits at 0, 10, 30, 70 and 150 s.
func TestMovingLoadOfAnyShapeIsSplitRarely(t *testing.T) {
	// Each function returns the index of a key for a step of 100 ms. No owner reports these keys as sequential.
	for name, getKeyIndex := range map[string]func(stepIndex, number int) int{
		"newest and recent keys": func(stepIndex, number int) int { return 60_000 + 50*stepIndex + number/20 - number%2*60*number },
		"new range every 20 s":   func(stepIndex, number int) int { return stepIndex/200*10_000 + number },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{ServerCount: 3}, 1, func(t *testing.T, f *fixture) {
				for stepIndex := range 1200 {
					f.sendGets(100*time.Millisecond, func(number int) []byte { return formatKey(getKeyIndex(stepIndex, number)) })
				}
				require.Contains(t, []uint64{1, 2, 3, 4}, f.getLeaderCounters().SplitCount.Load())
			})
		})
	}
}
