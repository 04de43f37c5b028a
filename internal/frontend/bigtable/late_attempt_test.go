package bigtable

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
)

func TestFirstAttemptThatFollowsItsResendAtOneGatewayUndoesNoLaterWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		delayed, _ := f.dialFrom("caller", adapterHost+":3")
		f.Fabric.SetLinkDelay("caller", adapterHost, time.Second, time.Second)
		f.Fabric.Block(adapterHost, "caller") // The caller leaves this connection.
		go func() { _ = delayed.mutateRow(t.Context(), "k1", putText) }()
		require.NoError(t, f.mutateRow(t.Context(), "k1", putText))
		f.deleteWrittenRow("k1")
		time.Sleep(20 * time.Second)
		require.Empty(t, f.readValues(t, ""))
	})
}

// leaveSettledRecord applies entries through the fixture's gateway, which loses the reply.
func (f *fixture) leaveSettledRecord(ctx context.Context, entries string) {
	caller, connection := f.dialFrom("earlier-caller", adapterHost+":3", throughBalancer)
	f.Fabric.Block(adapterHost, "earlier-caller")
	go func() { _, _ = caller.mutateRows(ctx, entries) }()
	time.Sleep(time.Second)
	connection.Close()
	time.Sleep(time.Second)
	require.NotZero(f.t, f.adapter.pendingWrites.CountRecords())
}

// separateOwners gives the rows k1 and k7 different owners, and returns that of k7.
func (f *fixture) separateOwners() string {
	if f.findOwner("k1") == f.findOwner("k7") {
		require.NoError(f.t, f.native.MoveRegion(f.t.Context(), []byte("k7"), ""))
	}
	return f.findOwner("k7")
}

var twoRegionDeletions = formatEntry("k1", deleteText) + formatEntry("k7", deleteText)

func TestRecordOfAnotherCallAcknowledgesNoUnmarkedResend(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		owner := f.separateOwners()
		f.leaveSettledRecord(t.Context(), twoRegionDeletions)
		first := f.dialBalancedGateway("first")
		f.Fabric.Block("first", owner)
		// The earlier call's claim gives this one Unknown, and is then released.
		require.NoError(t, f.setNatively("k1", "1"))
		require.Equal(t, codes.Unknown, sendTimedBatch(t, f.dialBalancedGateway("third"), time.Minute, twoRegionDeletions))
		time.Sleep(100 * time.Millisecond)
		go func() { _, _ = first.mutateRows(t.Context(), twoRegionDeletions) }()
		time.Sleep(50 * time.Millisecond)
		f.Fabric.Isolate("first")
		require.Empty(t, f.readValues(t, ""), "the first attempt has deleted k1")
		require.Equal(t, codes.Unknown, sendTimedBatch(t, f.dialAdapter(adapterHost+":3", throughBalancer), time.Minute, twoRegionDeletions))
	})
}

func TestMarkedResendWithTheRecordOfAnotherCallStopsItsFirstAttempt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, pausedClock := t.Context(), &pausingClock{pauseDuration: 2 * time.Second}
		f.leaveSettledRecord(withAttempt(ctx, 0), formatEntry("k7", deleteText))
		paused := f.dialGatewayWithClock("paused", t.TempDir(), pausedClock)
		pausedClock.remainingCount.Store(1)
		go func() { _ = paused.mutateRow(withAttempt(ctx, 0), "k7", deleteText) }()
		time.Sleep(100 * time.Millisecond)
		f.Fabric.Isolate("paused-caller")
		require.NoError(t, f.mutateRow(withAttempt(ctx, 1), "k7", deleteText))
		require.NoError(t, f.setNatively("k7", "later"))
		time.Sleep(20 * time.Second)
		require.Equal(t, []string{"later"}, f.readValues(t, ""))
	})
}

func TestResendPrefersTheRecordOfAnAttemptThatMayStillApply(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		owner := f.separateOwners()
		f.leaveSettledRecord(t.Context(), twoRegionDeletions)
		require.NoError(t, f.setNatively("k7", "earlier"))
		f.Fabric.Block(adapterHost, owner)
		ctx, cancel := context.WithCancel(withAttempt(t.Context(), 0))
		time.AfterFunc(100*time.Millisecond, cancel)
		require.Error(t, f.mutateRow(ctx, "k7", deleteText))
		f.KillServer(owner)
		f.Fabric.Heal()
		require.NoError(t, f.mutateRow(withAttempt(t.Context(), 1), "k7", deleteText), "the id of the earlier call is a duplicate")
		require.Empty(t, f.readValues(t, ""))
	})
}

func TestResendOfAnUnreadUnknownOutcomeSendsTheFirstID(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const timeout = time.Second
		owner, caller := f.separateOwners(), f.dialAdapter(adapterHost+":3", asPythonClient)
		require.NoError(t, f.setNatively("k7", "earlier"))
		caller.readValues(t, "")
		f.Fabric.Block(adapterHost, owner)
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		entryCodes, err := caller.mutateRows(ctx, twoRegionDeletions)
		require.NoError(t, err)
		require.EqualValues(t, codes.Unknown, entryCodes[1])
		f.KillServer(owner)
		f.Fabric.Heal()
		time.Sleep(timeout)
		require.Equal(t, codes.OK, sendTimedBatch(t, caller, time.Minute, twoRegionDeletions))
		require.Empty(t, f.readValues(t, ""), "the resend has applied the first attempt's id, so that attempt is a duplicate")
	})
}

func TestBalancedResendSucceedsAtTheGatewayOfItsFirstAttempt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory, copyDirectory := t.TempDir(), t.TempDir()
		crashed := f.dialGatewayWithClock("crashed", directory, &pausingClock{})
		f.Fabric.Block("crashed", "crashed-caller")
		go func() { _ = crashed.mutateRow(t.Context(), "k1", putText) }()
		time.Sleep(50 * time.Millisecond)
		f.Fabric.SetLinkDelay("crashed", f.findOwner("k1"), time.Minute, time.Minute)
		require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(directory)))
		restarted := f.dialGatewayWithClock("restarted", copyDirectory, &pausingClock{})
		require.NoError(t, restarted.mutateRow(t.Context(), "k1", putText), "the open claim is that of a predecessor")

		caller := f.dialBalancedGateway("running")
		f.Fabric.Block("running", f.separateOwners())
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(100*time.Millisecond, cancel)
		require.Error(t, getError(caller.mutateRows(ctx, twoRegionDeletions)))
		time.Sleep(100 * time.Millisecond)
		f.Fabric.Heal()
		require.Equal(t, codes.OK, sendTimedBatch(t, caller, time.Minute, twoRegionDeletions), "the claim with an unknown outcome is the gateway's own")
	})
}

func TestBatchAppliesInOrderAfterTheResendOfAnEqualEntry(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.mutateRow(withAttempt(t.Context(), 1), "k1", deleteText))
		for _, value := range []string{"1", "2"} {
			entryCodes, err := f.mutateRows(withAttempt(t.Context(), 0), formatEntry("k1", deleteText)+formatEntry("k1", "mutations "+formatSetCell(value)))
			require.NoError(t, err)
			require.Equal(t, []int32{0, 0}, entryCodes)
			require.Equal(t, []string{value}, f.readValues(t, ""))
		}
	})
}
