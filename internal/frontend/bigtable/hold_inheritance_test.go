package bigtable

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
)

func TestNativeWriteAtANewOwnerFailsNoLaterRoundedWrite(t *testing.T) {
	for name, changeOwner := range map[string]func(*fixture) error{
		"move":     func(f *fixture) error { return f.native.MoveRegion(f.t.Context(), []byte("k1"), "") },
		"split":    func(f *fixture) error { return f.native.SplitRegion(f.t.Context(), []byte("k5")) },
		"failover": func(f *fixture) error { f.KillServer(f.findOwner("k1")); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.useMicroseconds()
				require.NoError(t, f.mutateRow(t.Context(), "k1", formatSetNow("first")))
				sleepIntoNextMillisecond()
				write := formatSetNow("hidden")
				require.NoError(t, f.setNatively("k1", "previous owner"))
				require.NoError(t, changeOwner(f))
				require.NoError(t, f.setNatively("k0", "updates the route"))

				sleepIntoNextMillisecond()
				require.NoError(t, f.setNatively("k2", "new owner"))
				require.NoError(t, f.mutateRow(t.Context(), "k2", formatSetNow("later")))
				require.Equal(t, "later", f.readNewestValue("k2"))
				requireStatus(t, codes.InvalidArgument, hiddenText, f.mutateRow(t.Context(), "k1", write)) // A slow clock sends the same call.
			})
		})
	}
}

func TestUnheldTimestampOfAMergedRegionHidesNoRoundedWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.useMicroseconds()
		require.NoError(t, f.native.SplitRegion(t.Context(), []byte("k5")))
		require.NoError(t, f.setNatively("k8", "updates the route"))
		require.NoError(t, f.mutateRow(t.Context(), "k1", formatSetNow("first")))
		sleepIntoNextMillisecond()
		require.NoError(t, f.setNatively("k7", "earlier"))
		write := formatSetNow("later")
		require.NoError(t, f.native.MergeRegion(t.Context(), []byte("k1")))
		requireStatus(t, codes.InvalidArgument, hiddenText, f.mutateRow(t.Context(), "k7", write))

		require.NoError(t, f.native.CompactRegion(t.Context(), []byte("k1")))
		require.NoError(t, f.native.MoveRegion(t.Context(), []byte("k1"), ""))
		requireStatus(t, codes.InvalidArgument, hiddenText, f.mutateRow(t.Context(), "k7", write))
	})
}

func TestNativeWriteAfterAMergeFailsNoLaterRoundedWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.useMicroseconds()
		require.NoError(t, f.native.SplitRegion(t.Context(), []byte("k5")))
		require.NoError(t, f.setNatively("k8", "updates the route"))
		for _, key := range []string{"k2", "k7"} { // Both regions then hold native writes.
			require.NoError(t, f.mutateRow(t.Context(), key, formatSetNow("first")))
		}
		sleepIntoNextMillisecond()
		write := formatSetNow("spans the merge")
		require.NoError(t, f.setNatively("k2", "native"))
		require.NoError(t, f.native.MergeRegion(t.Context(), []byte("k1")))
		requireStatus(t, codes.InvalidArgument, hiddenText, f.mutateRow(t.Context(), "k2", write)) // A slow clock sends the same call.
		require.Equal(t, "native", f.readNewestValue("k2"))
		require.NoError(t, f.mutateRow(t.Context(), "k7", write))
		require.Equal(t, "spans the merge", f.readNewestValue("k7"))
		require.NoError(t, f.setNatively("k8", "updates the route"))
		f.readValues(t, "")
		sleepIntoNextMillisecond()
		require.NoError(t, f.setNatively("k1", "native"))
		require.NoError(t, f.mutateRow(t.Context(), "k1", formatSetNow("later")))
		require.Equal(t, "later", f.readNewestValue("k1"))
	})
}
