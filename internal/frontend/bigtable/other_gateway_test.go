package bigtable

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

func TestFirstAttemptThatFollowsItsResendUndoesNoLaterWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		_, address := f.startAdapter("delayed", nil)
		delayed, owner := f.dialAdapter(address), f.findOwner("k1")
		delayed.readValues(t, "")
		f.Fabric.Block("delayed", owner)
		result := make(chan error, 1)
		go func() { result <- delayed.mutateRow(withAttempt(ctx, 0), "k1", putText) }()
		time.Sleep(20 * time.Millisecond)
		require.NoError(t, f.mutateRow(withAttempt(ctx, 1), "k1", putText))
		f.deleteWrittenRow("k1")
		f.Fabric.Heal()
		require.ErrorContains(t, <-result, "overtaken")
		require.Empty(t, f.readValues(t, ""))
		require.NoError(t, f.mutateRow(withAttempt(ctx, 0), "k1", putText), "a deliberate second write")
		f.deleteWrittenRow("k1")
	})
}

func TestFirstAttemptThatReachesItsGatewayAfterItsResendUndoesNoLaterWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, delayed := t.Context(), f.dialBalancedGateway("delayed")
		f.Fabric.SetLinkDelay("delayed-caller", "delayed", time.Second, time.Second)
		f.Fabric.Block("delayed", "delayed-caller") // The caller leaves this connection.
		go func() { _ = delayed.mutateRow(withAttempt(ctx, 0), "k1", putText) }()
		require.NoError(t, f.mutateRow(withAttempt(ctx, 1), "k1", putText))
		f.deleteWrittenRow("k1")
		time.Sleep(20 * time.Second)
		require.Empty(t, f.readValues(t, ""))

		entryCodes, err := f.mutateRows(withAttempt(ctx, 0), formatEntry("k1", putText)+formatEntry("k1", deleteText))
		require.NoError(t, err)
		require.EqualValues(t, codes.OK, entryCodes[1])
		require.Empty(t, f.readValues(t, ""), "a skipped entry must not follow its successor")
		entryCodes, err = f.mutateRows(withAttempt(ctx, 0), formatEntry("k1", deleteText)+formatEntry("k1", putText))
		require.NoError(t, err)
		require.Equal(t, []int32{0, 0}, entryCodes)
		f.deleteWrittenRow("k1")
	})
}

func TestMatchedResendKeepsItsCondition(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.mutateRow(withAttempt(t.Context(), 0), "k1", putText))
		f.deleteWrittenRow("k1")
		directory, copyDirectory := t.TempDir(), t.TempDir()
		_, address := f.startAdapterWithState("crashed", directory, nil)
		crashed := f.dialAdapter(address)
		crashed.readValues(t, "")
		f.Fabric.Block("crashed", f.findOwner("k1"))
		ctx, cancel := context.WithCancel(withAttempt(t.Context(), 1))
		defer cancel()
		go func() { _ = crashed.mutateRow(ctx, "k1", putText) }()
		time.Sleep(20 * time.Millisecond)
		require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(directory)))

		_, address = f.startAdapterWithState("restarted", copyDirectory, nil)
		requireStatus(t, codes.Unknown, "first attempt", f.dialAdapter(address).mutateRow(withAttempt(t.Context(), 2), "k1", putText))
		require.Empty(t, f.readValues(t, ""))
		f.Fabric.Heal()
	})
}

func TestUnmarkedResendThroughProxyUndoesNoLaterWrite(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		// The proxy confirms the first reply, and then loses it.
		require.NoError(t, f.mutateRow(withProxyHeader(t.Context()), "k1", putText))
		f.deleteWrittenRow("k1")
		err := f.mutateRow(withProxyHeader(t.Context()), "k1", putText)
		openbug.RequireCorrect(t, len(f.readValues(t, "")) == 0, "the resend (err=%v) restored the deleted row", err)
	})
}
