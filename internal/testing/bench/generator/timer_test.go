package generator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPreciseTimerNeverWakesEarly(t *testing.T) {
	precise, err := newPreciseTimer()
	require.NoError(t, err)
	defer precise.close()
	for step := range 200 {
		deadline := time.Now().Add(time.Duration(step-10) * time.Microsecond)
		require.NoError(t, precise.sleepUntil(deadline))
		require.False(t, time.Now().Before(deadline))
	}
}

// BenchmarkTimerDelay reports how late each timer wakes from a 200 µs sleep.
func BenchmarkTimerDelay(b *testing.B) {
	for name, config := range map[string]Config{"precise": {}, "runtime": {IsVirtualTime: true}, "busy": {IsBusyWaiting: true}} {
		b.Run(name, func(b *testing.B) {
			selected, err := newTimer(config)
			require.NoError(b, err)
			defer selected.close()
			var delays []time.Duration
			for b.Loop() {
				deadline := time.Now().Add(200 * time.Microsecond)
				require.NoError(b, selected.sleepUntil(deadline))
				delays = append(delays, time.Since(deadline))
			}
			slices.Sort(delays)
			b.ReportMetric(float64(delays[len(delays)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(delays[len(delays)*99/100].Microseconds()), "p99-µs")
		})
	}
}
