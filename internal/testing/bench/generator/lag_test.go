package generator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/traffic"
)

func TestOnlyLastingLagEndsATrial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &dispatcher{clock: traffic.Clock{Origin: time.Now()}}
		sendFor := func(duration, lag time.Duration) error {
			for start := time.Now(); time.Since(start) < duration; time.Sleep(100 * time.Millisecond) {
				d.recordSendTime(&worker{task: task{request: traffic.Request{At: d.clock.GetTime() - lag}}}, d.clock.GetTime())
			}
			return d.checkLag(d.clock.GetTime() - lag)
		}
		require.NoError(t, sendFor(lagTimeout-time.Second, time.Second))
		require.NoError(t, sendFor(2*lagTimeout, maxLag/2))
		require.ErrorContains(t, sendFor(lagTimeout+time.Second, time.Second), "cannot drive this rate")
		require.NoError(t, sendFor(time.Second, time.Second/2), "the generator is catching up")
		require.ErrorContains(t, sendFor(time.Second, 2*time.Second), "cannot drive this rate")
	})
}
