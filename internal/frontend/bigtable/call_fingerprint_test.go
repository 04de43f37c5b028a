package bigtable

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

// dialNewAdapter reaches another gateway under the target of the fixture's, as through a load balancer.
func (f *fixture) dialNewAdapter(hostName string) stubs {
	_, address := f.startAdapter(hostName, nil)
	return f.dialAdapter(address, grpc.WithAuthority(adapterHost+":3"))
}

func TestResendWithCurrentTimestampUndoesNoLaterWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		other, ctx := f.dialNewAdapter("other"), t.Context()
		for _, injectFault := range []func(){
			func() {},
			func() { f.KillServer(f.findOwner("k1")) },
			func() { require.NoError(t, f.native.MoveRegion(ctx, []byte("k1"), "")) },
		} {
			write := formatSetNow("1")
			require.NoError(t, f.mutateRow(ctx, "k1", write))
			f.deleteWrittenRow("k1")
			injectFault()
			time.Sleep(20 * time.Second)
			requireStatus(t, codes.Unknown, "first attempt", other.mutateRow(ctx, "k1", write))
			require.Empty(t, f.readValues(t, ""))

			for _, gateway := range []stubs{other, f.stubs} {
				require.NoError(t, gateway.mutateRow(ctx, "k1", write), "a deliberate repetition")
				f.deleteWrittenRow("k1")
			}
		}
	})
}

func TestResentBatchWithCurrentTimestampAppliesEachEntryOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const setCount = 150
		ctx, entries, expectedCodes := t.Context(), formatEntry("k9", deleteText), make([]int32, 1+setCount)
		for index := range setCount {
			entries += formatEntry(fmt.Sprintf("k%d-%d", index%8, index), formatSetNow("1"))
		}
		require.NoError(t, getError(f.mutateRows(ctx, entries)))
		require.NoError(t, f.mutateRow(ctx, "k9", putText))
		f.deleteWrittenRow("k4-100")
		expectedCodes[0], expectedCodes[101] = int32(codes.Unknown), int32(codes.Unknown)

		entryCodes, err := f.dialNewAdapter("other").mutateRows(ctx, entries)
		require.NoError(t, err)
		require.Equal(t, expectedCodes, entryCodes)
		require.Empty(t, f.readValues(t, `rows { row_keys: "k4-100" }`))
		require.Equal(t, "1", f.readNewestValue("k9"))
	})
}

func TestUnmarkedFirstAttemptThatFollowsItsResendUndoesNoLaterWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		delayed, write, result := f.dialNewAdapter("delayed"), formatSetNow("1"), make(chan error, 1)
		delayed.readValues(t, "")
		f.Fabric.Block("delayed", f.findOwner("k1"))
		go func() { result <- delayed.mutateRow(t.Context(), "k1", write) }()
		time.Sleep(20 * time.Millisecond)
		require.NoError(t, f.mutateRow(t.Context(), "k1", write))
		f.deleteWrittenRow("k1")
		f.Fabric.Heal()
		requireStatus(t, codes.Unknown, "first attempt", <-result)
		require.Empty(t, f.readValues(t, ""))
	})
}

func TestResendThroughProxyUndoesNoLaterWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, write := metadata.AppendToOutgoingContext(t.Context(), "x-forwarded-for", "192.0.2.1"), formatSetNow("1")
		for range 2 {
			require.NoError(t, f.mutateRow(ctx, "k1", write))
			f.deleteWrittenRow("k1")
			for range 3 { // The proxy may lose each Unknown.
				requireStatus(t, codes.Unknown, "first attempt", f.mutateRow(ctx, "k1", write))
				require.Empty(t, f.readValues(t, ""))
			}
			time.Sleep(time.Second)
			require.NoError(t, f.mutateRow(ctx, "k1", formatSetNow("1")), "a repetition with a new timestamp")
			f.deleteWrittenRow("k1")
			time.Sleep(2 * dedup.Window)
		}
	})
}

func TestEqualCallFromAnotherMachineIsNoResend(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, address := f.startAdapter("other", nil)
		otherCaller, _ := f.dialFrom("caller", address, grpc.WithAuthority(adapterHost+":3"))
		write := formatSetNow("1")
		for _, caller := range []stubs{f.stubs, otherCaller} {
			require.NoError(t, caller.mutateRow(t.Context(), "k1", write))
			f.deleteWrittenRow("k1")
		}
	})
}

func TestEqualCallToAnotherTargetIsNoResend(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, address := f.startAdapter("other", nil)
		write := formatSetNow("1")
		for _, caller := range []stubs{f.stubs, f.dialAdapter(address)} {
			require.NoError(t, caller.mutateRow(t.Context(), "k1", write))
			f.deleteWrittenRow("k1")
		}
	})
}

func TestEqualWriteBeyondTheVersionLimitSucceeds(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.native.Alter(t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "a", MaxVersions: 2}}}))
		ctx, write := metadata.AppendToOutgoingContext(t.Context(), "x-forwarded-for", "192.0.2.1"), formatSetNow("1")
		require.NoError(t, f.mutateRow(ctx, "k1", write))
		f.deleteWrittenRow("k1")
		time.Sleep(time.Second)
		require.NoError(t, f.mutateRow(ctx, "k1", formatSetNow("2")))
		requireStatus(t, codes.Unknown, "first attempt", f.dialNewAdapter("other").mutateRow(ctx, "k1", write))
		time.Sleep(time.Second)
		require.NoError(t, f.mutateRow(ctx, "k1", formatSetNow("3")))
		require.NoError(t, f.mutateRow(ctx, "k1", write))
		require.Equal(t, []string{"3", "2"}, f.readValues(t, ""))
	})
}

func TestEqualWriteOfAnotherProxiedCallerApplies(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, write := metadata.AppendToOutgoingContext(t.Context(), "x-forwarded-for", "192.0.2.1"), deleteText+formatSetNow("1")
		require.NoError(t, f.mutateRow(ctx, "k1", write))
		require.NoError(t, f.mutateRow(ctx, "k1", deleteText+formatSetNow("2")))
		err := f.dialNewAdapter("other").mutateRow(ctx, "k1", write)
		openbug.RequireCorrect(t, err == nil, "the second caller's write failed: %v", err)
	})
}
