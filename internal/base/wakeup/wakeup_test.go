package wakeup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/wakeup"
)

func runInEachMode(t *testing.T, test func(*testing.T, wakeup.Mode)) {
	for name, mode := range map[string]wakeup.Mode{"runtime": wakeup.Runtime, "poller": wakeup.Poller} {
		t.Run(name, func(t *testing.T) { test(t, mode) })
	}
}

func TestSignalIsNeitherLostNorRepeated(t *testing.T) {
	runInEachMode(t, func(t *testing.T, mode wakeup.Mode) {
		const roundCount = 5000
		request, reply := mode.NewSignal(), mode.NewSignal()
		servedCount := 0
		go func() {
			for range roundCount {
				request.Wait()
				servedCount++
				reply.Send()
			}
		}()
		for index := range roundCount {
			request.Send()
			reply.Wait()
			require.Equal(t, index+1, servedCount)
		}
		request.Close()
		reply.Close()
		request.Send()
	})
}

func TestResetReplacesTheDelay(t *testing.T) {
	runInEachMode(t, func(t *testing.T, mode wakeup.Mode) {
		const delay = 20 * time.Millisecond
		timer := mode.NewTimer()
		timer.Reset(0)
		time.Sleep(time.Millisecond)
		start := time.Now()
		timer.Reset(delay)
		timer.Wait()
		require.GreaterOrEqual(t, time.Since(start), delay)

		timer.Reset(time.Hour)
		go timer.Reset(-time.Second)
		timer.Wait()
		timer.Close()
		timer.Reset(0)
	})
}
