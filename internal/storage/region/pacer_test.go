package region

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestPacerGivesJobsAQuarterOfTheCoresOnlyWhileThereAreReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sliceCount, sliceTime = 1000, 100 * time.Microsecond
		pacer := newPacer()
		var kindLimiter *rate.Limiter
		measureSleep := func() time.Duration {
			startTime := time.Now()
			for range sliceCount {
				pacer.finishSlice(time.Now().Add(-sliceTime), kindLimiter)
			}
			return time.Since(startTime)
		}
		require.Zero(t, measureSleep())
		pacer.recordRead()
		pacer.advanceTick()
		require.InEpsilon(t, 4*sliceCount*sliceTime/time.Duration(runtime.GOMAXPROCS(0)), measureSleep(), 0.02)
		kindLimiter = pacer.ingestionLimiter
		require.Greater(t, measureSleep(), 2*sliceCount*sliceTime*98/100)
		kindLimiter = pacer.compactionLimiter
		require.InEpsilon(t, 16*sliceCount*sliceTime, measureSleep(), 0.02)
		pacer.followDebt([]*Region{{manifest: &pb.Manifest{Files: make([]*pb.FileReference, urgentFileCount)}}})
		require.InEpsilon(t, 4*sliceCount*sliceTime/time.Duration(runtime.GOMAXPROCS(0)), measureSleep(), 0.02)
		pacer.advanceTick()
		require.Zero(t, measureSleep())
	})
}
