package bigtable

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
)

// pausingClock is the clock of a gateway's request ids.
type pausingClock struct {
	offset, pauseDuration time.Duration
	// The reading that decrements remainingCount to zero follows a sleep of pauseDuration.
	remainingCount atomic.Int64
}

func (c *pausingClock) GetMicroseconds() int64 {
	if c.remainingCount.Add(-1) == 0 {
		time.Sleep(c.pauseDuration)
	}
	return time.Now().Add(c.offset).UnixMicro()
}

// dialGatewayWithClock is dialBalancedGateway for a gateway whose request ids use idClock.
func (f *fixture) dialGatewayWithClock(hostName, stateDirectory string, idClock *pausingClock) stubs {
	_, address := f.startAdapterWithConfig(hostName, Config{StateDirectory: stateDirectory, Client: client.Config{Clock: idClock}})
	caller, _ := f.dialFrom(hostName+"-caller", address, throughBalancer)
	return caller
}

func TestPauseBeforeTheRepetitionOfASkippedWriteUndoesNoLaterWrite(t *testing.T) {
	for name, testCase := range map[string]struct {
		pauseDuration, resendClockOffset time.Duration
	}{
		"equal clocks":                    {2 * time.Second, 0},
		"resend through a lagging clock":  {2 * time.Second, -time.Second},
		"pause exceeds the resend's mark": {2 * dedup.Window, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				ctx, pausedClock := t.Context(), &pausingClock{pauseDuration: testCase.pauseDuration}
				paused := f.dialGatewayWithClock("paused", t.TempDir(), pausedClock)
				second := f.dialGatewayWithClock("second", t.TempDir(), &pausingClock{offset: testCase.resendClockOffset})
				require.NoError(t, f.mutateRow(withAttempt(ctx, 1), "k1", putText), "the resend of an earlier equal call")
				pausedClock.remainingCount.Store(2)
				go func() { _ = paused.mutateRow(withAttempt(ctx, 0), "k1", putText) }()
				time.Sleep(100 * time.Millisecond)
				require.Zero(t, pausedClock.remainingCount.Load())
				f.Fabric.Isolate("paused-caller")
				require.NoError(t, second.mutateRow(withAttempt(ctx, 1), "k1", putText))
				f.deleteWrittenRow("k1")
				time.Sleep(testCase.pauseDuration + 20*time.Second)
				require.Empty(t, f.readValues(t, ""))
			})
		})
	}
}

func TestResendWithTheIDOfASkippedWriteStopsItsRepetition(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, stateDirectory, pausedClock := t.Context(), t.TempDir(), &pausingClock{pauseDuration: 4 * time.Second}
		paused := f.dialGatewayWithClock("paused", stateDirectory, pausedClock)
		successor := f.dialGatewayWithClock("successor", stateDirectory, &pausingClock{})
		require.NoError(t, f.mutateRow(withAttempt(ctx, 1), "k1", putText), "the resend of an earlier equal call")
		pausedClock.remainingCount.Store(2)
		go func() { _ = paused.mutateRow(withAttempt(ctx, 0), "k1", putText) }()
		time.Sleep(100 * time.Millisecond)
		f.Fabric.Isolate("paused-caller")
		require.NoError(t, successor.mutateRow(withAttempt(ctx, 1), "k1", putText))
		f.deleteWrittenRow("k1")
		time.Sleep(20 * time.Second)
		require.Empty(t, f.readValues(t, ""))
	})
}

func TestPauseBeyondTheRetryWindowUndoesNoLaterWrite(t *testing.T) {
	for name, sendAttempt := range map[string]func(ctx context.Context, caller stubs, number int) error{
		"marked": func(ctx context.Context, caller stubs, number int) error {
			return caller.mutateRow(withAttempt(ctx, number), "k1", putText)
		},
		"marked batch": func(ctx context.Context, caller stubs, number int) error {
			return getError(caller.mutateRows(withAttempt(ctx, number), formatEntry("k1", putText)+formatEntry("k7", deleteText)))
		},
		"unmarked": func(ctx context.Context, caller stubs, _ int) error { return caller.mutateRow(ctx, "k1", putText) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				pausedClock := &pausingClock{pauseDuration: 2 * dedup.Window}
				paused, second := f.dialGatewayWithClock("paused", t.TempDir(), pausedClock), f.dialBalancedGateway("second")
				pausedClock.remainingCount.Store(1)
				go func() { _ = sendAttempt(t.Context(), paused, 0) }()
				time.Sleep(100 * time.Millisecond)
				require.Zero(t, pausedClock.remainingCount.Load())
				f.Fabric.Isolate("paused-caller")
				require.NoError(t, sendAttempt(t.Context(), second, 1))
				f.deleteWrittenRow("k1")
				time.Sleep(pausedClock.pauseDuration + 20*time.Second)
				require.Empty(t, f.readValues(t, ""))
			})
		})
	}
}

func TestWriteOfAWaitingCallerAppliesAfterAPause(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		pausedClock := &pausingClock{pauseDuration: 2 * dedup.Window}
		paused := f.dialGatewayWithClock("paused", t.TempDir(), pausedClock)
		pausedClock.remainingCount.Store(1)
		require.NoError(t, paused.mutateRow(withAttempt(t.Context(), 0), "k1", putText))
		f.deleteWrittenRow("k1")
	})
}

func TestPauseBeforeTheRepetitionReachesItsRegionUndoesNoLaterWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const requestDelay = 100 * time.Millisecond
		ctx, delayed := t.Context(), f.dialBalancedGateway("delayed")
		second := f.dialGatewayWithClock("second", t.TempDir(), &pausingClock{offset: -time.Second})
		f.Fabric.SetLinkDelay("delayed", f.findOwner("k1"), requestDelay, requestDelay)
		require.NoError(t, f.mutateRow(withAttempt(ctx, 1), "k1", putText), "the resend of an earlier equal call")
		go func() { _ = delayed.mutateRow(withAttempt(ctx, 0), "k1", putText) }()
		time.Sleep(requestDelay * 3 / 2) // The caller has answered the ping, and the repetition is in flight.
		f.Fabric.Isolate("delayed-caller")
		require.NoError(t, second.mutateRow(withAttempt(ctx, 1), "k1", putText))
		f.deleteWrittenRow("k1")
		time.Sleep(20 * time.Second)
		require.Empty(t, f.readValues(t, ""))
	})
}
