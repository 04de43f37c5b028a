package bigtable

import (
	"context"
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
	defer f.Fabric.Unblock(adapterHost, "earlier-caller")
	caller, connection := f.dialFrom("earlier-caller", adapterHost+":3")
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

func TestResendPrefersTheRecordOfAnAttemptThatMayStillApply(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		owner := f.separateOwners()
		f.readValues(t, "")
		f.Fabric.Block(adapterHost, "client")
		ctx, cancel := context.WithCancel(t.Context())
		go func() { _ = f.mutateRow(ctx, "k7", deleteText) }()
		time.Sleep(100 * time.Millisecond)
		require.NoError(t, f.setNatively("k7", "earlier"))
		f.Fabric.Block(adapterHost, owner)
		time.AfterFunc(100*time.Millisecond, cancel)
		require.Error(t, f.mutateRow(ctx, "k7", deleteText))
		time.Sleep(100 * time.Millisecond)
		require.Equal(t, 2, f.adapter.pendingWrites.CountRecords())
		f.KillServer(owner)
		f.Fabric.Heal()
		require.NoError(t, f.mutateRow(t.Context(), "k7", deleteText), "the id of the earlier call is a duplicate")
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
