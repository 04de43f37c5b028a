package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSuspendIsCountedAtOnceAndWallClockStepIsNot(t *testing.T) {
	var suspendedTime time.Duration
	var measurementCount int
	counter := newSuspendCounter(func() time.Duration {
		measurementCount++
		return suspendedTime
	})
	require.Zero(t, counter.getSuspendedTime(20*time.Microsecond))
	require.Equal(t, 1, measurementCount, "jitter causes no system call")

	require.Zero(t, counter.getSuspendedTime(-time.Hour))
	suspendedTime = 5 * time.Second
	for range 3 {
		require.Equal(t, suspendedTime, counter.getSuspendedTime(suspendedTime-time.Hour))
	}
	require.Equal(t, 3, measurementCount)
}

func BenchmarkReadClock(b *testing.B) {
	for name, readClock := range map[string]func() time.Duration{
		"uptime": GetUptime, "monotonic": func() time.Duration { return time.Since(uptimeOrigin) }, "two_system_calls": measureSuspendedTime,
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				readClock()
			}
		})
	}
}
