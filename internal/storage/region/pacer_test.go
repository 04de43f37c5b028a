package region

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerGivesJobsAQuarterOfTheCoresOnlyWhileThereAreReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sliceCount, sliceTime = 1000, 100 * time.Microsecond
		pacer := newPacer()
		measureSleep := func() time.Duration {
			startTime := time.Now()
			for range sliceCount {
				pacer.finishSlice(time.Now().Add(-sliceTime))
			}
			return time.Since(startTime)
		}
		require.Zero(t, measureSleep())
		pacer.noteRead()
		pacer.advanceTick()
		require.InEpsilon(t, 4*sliceCount*sliceTime/time.Duration(runtime.GOMAXPROCS(0)), measureSleep(), 0.02)
		pacer.advanceTick()
		require.Zero(t, measureSleep())
	})
}
