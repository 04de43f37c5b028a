package processors

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerRunsForTheIntervalOrAsLongAsItsLastYield(t *testing.T) {
	const stepDuration = time.Microsecond
	defer func(origin time.Time, yield func()) { pacerTimeOrigin, yieldPacedCPU = origin, yield }(pacerTimeOrigin, yieldPacedCPU)
	synctest.Test(t, func(t *testing.T) {
		yieldDurations := []time.Duration{0, 100 * time.Microsecond, 3 * time.Millisecond, 0, 0}
		expectedRunDurations := []time.Duration{pacerInterval, pacerInterval, pacerInterval, 3 * time.Millisecond, pacerInterval}
		pacerTimeOrigin = time.Now()
		resumeTime := time.Now()
		var runDurations []time.Duration
		yieldPacedCPU = func() {
			runDurations = append(runDurations, time.Since(resumeTime))
			time.Sleep(yieldDurations[len(runDurations)-1])
			resumeTime = time.Now()
		}
		var pacer Pacer
		for stepCount := 0; stepCount < 10_000 && len(runDurations) < len(yieldDurations); stepCount++ {
			time.Sleep(stepDuration)
			pacer.CountStep()
		}
		require.Len(t, runDurations, len(expectedRunDurations))
		require.InDeltaSlice(t, expectedRunDurations, runDurations, float64(2*stepsPerClockRead*stepDuration))
	})
}
