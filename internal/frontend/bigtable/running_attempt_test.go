package bigtable

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

// In these tests, the connection of a first attempt answers pings after the resend, as an HTTP/2 proxy does.

func TestProxiedResendAppliesOnceWhileItsFirstAttemptRuns(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createAggregateFamilies()
		f.readValues(t, "")
		ctx, write, results := withProxyHeader(t.Context()), formatSetNow("1")+formatAddToCell("sum", 0, 1), make(chan codes.Code)
		f.Fabric.Block(adapterHost, f.findOwner("k1"))
		for range 2 {
			go func() { results <- convertError(f.mutateRow(ctx, "k1", write)).Code() }()
			time.Sleep(20 * time.Millisecond)
		}
		f.Fabric.Heal()
		require.ElementsMatch(t, []codes.Code{codes.OK, codes.Unknown}, []codes.Code{<-results, <-results})
		require.NoError(t, f.modifyFamilies(t.Context(), `modifications { id: "a" drop: true }`))
		require.Equal(t, []int64{1}, f.readIntegers())
	})
}

func TestRunningBatchRepeatsNoEntryOfItsMarkedResend(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const entryCount = clientrpc.MaxBatchSize + 10 // The last entries get their ids after the resend.
		f.createAggregateFamilies()
		var entries strings.Builder
		for index := range entryCount {
			entries.WriteString(formatEntry(fmt.Sprint("k1-", index), formatAddToCell("sum", 0, 1)))
		}
		delayed, result := f.dialNewAdapter("delayed"), make(chan error)
		delayed.readValues(t, "")
		f.Fabric.Block("delayed", f.findOwner("k1"))
		go func() { result <- getError(delayed.mutateRows(withAttempt(t.Context(), 0), entries.String())) }()
		time.Sleep(50 * time.Millisecond)
		require.NoError(t, getError(f.mutateRows(withAttempt(t.Context(), 1), entries.String())))
		f.Fabric.Heal()
		require.NoError(t, <-result)
		require.Equal(t, slices.Repeat([]int64{1}, entryCount), f.readIntegers())
	})
}

func TestEqualEntriesShareOnePingAfterAResend(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const entryCount, linkDelay = 100, 50 * time.Millisecond
		f.createAggregateFamilies()
		increment := formatAddToCell("sum", 0, 1)
		require.NoError(t, f.mutateRow(withAttempt(t.Context(), 1), "k1", increment))
		caller, _ := f.dialFrom("caller", adapterHost+":3")
		f.Fabric.SetLinkDelay("caller", adapterHost, linkDelay, linkDelay)
		startTime := time.Now()
		entryCodes, err := caller.mutateRows(withAttempt(t.Context(), 0), strings.Repeat(formatEntry("k1", increment), entryCount))
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 10*linkDelay)
		require.Equal(t, make([]int32, entryCount), entryCodes)
		require.Equal(t, []int64{1 + entryCount}, f.readIntegers())
	})
}

func TestProxiedFirstAttemptThatFollowsItsMarkedResendUndoesNoLaterWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, write := withProxyHeader(t.Context()), formatSetNow("1")
		require.NoError(t, f.mutateRow(withAttempt(ctx, 1), "k1", write))
		f.deleteWrittenRow("k1")
		time.Sleep(20 * time.Second)
		requireStatus(t, codes.Unknown, "resend", f.mutateRow(withAttempt(ctx, 0), "k1", write))
		require.Empty(t, f.readValues(t, ""))
		require.NoError(t, f.mutateRow(withAttempt(ctx, 0), "k1", formatSetNow("1")), "a repetition with a new timestamp")
		f.deleteWrittenRow("k1")
		time.Sleep(2 * dedup.Window)
		require.NoError(t, f.mutateRow(withAttempt(ctx, 0), "k1", write), "a repetition after the retry window")
		f.deleteWrittenRow("k1")
	})
}

func TestFirstAttemptThatIsDelayedBehindAProxyUndoesNoLaterWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, delayed, result := withProxyHeader(t.Context()), f.dialBalancedGateway("delayed"), make(chan error)
		f.Fabric.SetLinkDelay("delayed-caller", "delayed", 2*time.Second, 2*time.Second)
		go func() { result <- delayed.mutateRow(withAttempt(ctx, 0), "k1", putText) }()
		time.Sleep(time.Second)
		require.NoError(t, f.mutateRow(withAttempt(ctx, 1), "k1", putText))
		f.deleteWrittenRow("k1")
		requireStatus(t, codes.Unknown, "resend", <-result)
		require.Empty(t, f.readValues(t, ""))
		time.Sleep(time.Second)
		require.NoError(t, delayed.mutateRow(withAttempt(ctx, 0), "k1", putText), "a deliberate repetition")
		f.deleteWrittenRow("k1")
	})
}

func TestLateFirstAttemptWithoutForwardingHeaderUndoesNoLaterWrite(t *testing.T) {
	for _, userAgent := range []string{javaUserAgent, nodeUserAgent} {
		t.Run(userAgent, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				ctx, caller, first := t.Context(), f.dialHTTP2Proxy(userAgent), formatSetNow("1")
				time.Sleep(time.Second)
				resend := first
				if userAgent == nodeUserAgent {
					resend = formatSetNow("1")
				}
				require.NoError(t, caller.mutateRow(withAttempt(ctx, 1), "k1", resend))
				time.Sleep(time.Second)
				require.NoError(t, caller.mutateRow(withAttempt(ctx, 0), "k1", formatSetNow("1")), "a new call with an equal value")
				require.NoError(t, f.mutateRow(ctx, "k1", deleteText))
				requireStatus(t, codes.Unknown, "resend", caller.mutateRow(withAttempt(ctx, 0), "k1", first))
				require.Empty(t, f.readValues(t, ""))
				require.NoError(t, caller.mutateRow(withAttempt(ctx, 0), "k1", formatSetNow("1")), "a repetition with a new timestamp")
				f.deleteWrittenRow("k1")
			})
		})
	}
}

func TestLateProxiedFirstAttemptWithoutCurrentTimestampUndoesNoLaterWrite(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.mutateRow(withAttempt(t.Context(), 1), "k1", putText))
		f.deleteWrittenRow("k1")
		time.Sleep(time.Second)
		err := f.dialHTTP2Proxy(javaUserAgent).mutateRow(withAttempt(t.Context(), 0), "k1", putText)
		openbug.RequireCorrect(t, len(f.readValues(t, "")) == 0, "the first attempt (err=%v) restored the deleted row", err)
	})
}

func TestProxiedResendAfterATimeoutUndoesNoLaterWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.native.SplitRegion(t.Context(), []byte("k2")))
		if f.findOwner("k1") == f.findOwner("k2") {
			require.NoError(t, f.native.MoveRegion(t.Context(), []byte("k2"), ""))
		}
		caller, ctx := f.dialBalancedGateway("first"), withProxyHeader(t.Context())
		// The claim is in the region of k1, which stays reachable.
		entries := formatEntry("k1", deleteText) + formatEntry("k2", formatSetNow("1"))
		requireCodes := func(expectedCode codes.Code) {
			ctx, cancel := context.WithTimeout(ctx, 20*time.Millisecond)
			defer cancel()
			entryCodes, err := caller.mutateRows(ctx, entries)
			require.NoError(t, err)
			require.Equal(t, []int32{0, int32(expectedCode)}, entryCodes)
			f.Fabric.Heal()
			time.Sleep(time.Second)
		}
		f.Fabric.Block(f.findOwner("k2"), "first")
		requireCodes(codes.Unknown) // The proxy confirms this reply, and then loses it.
		f.deleteWrittenRow("k2")
		requireCodes(codes.Unknown)
		require.Empty(t, f.readValues(t, ""))
		entries = formatEntry("k1", deleteText) + formatEntry("k2", formatSetNow("1"))
		requireCodes(codes.OK) // A repetition with a new timestamp applies.
		f.deleteWrittenRow("k2")
	})
}

func TestLateFirstAttemptAfterATimedOutResendUndoesNoLaterWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		caller, ctx, write := f.dialBalancedGateway("first"), withProxyHeader(t.Context()), formatSetNow("1")
		f.Fabric.Block(f.findOwner("k1"), "first")
		resendContext, cancel := context.WithTimeout(withAttempt(ctx, 1), 20*time.Millisecond)
		defer cancel()
		requireStatus(t, codes.Unknown, "", caller.mutateRow(resendContext, "k1", write))
		f.Fabric.Heal()
		time.Sleep(time.Second)
		require.NoError(t, caller.mutateRow(withAttempt(ctx, 2), "k1", write))
		f.deleteWrittenRow("k1")
		time.Sleep(time.Second)
		requireStatus(t, codes.Unknown, "resend", caller.mutateRow(withAttempt(ctx, 0), "k1", write))
		require.Empty(t, f.readValues(t, ""))
	})
}

func TestLateFirstAttemptAfterTheUnknownOfAMarkedResendUndoesNoLaterWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, write := withProxyHeader(t.Context()), formatSetNow("1")
		require.NoError(t, f.mutateRow(withAttempt(ctx, 1), "k1", write))
		f.deleteWrittenRow("k1")
		for _, attemptIndex := range []int{2, 0} {
			time.Sleep(time.Second)
			requireStatus(t, codes.Unknown, "", f.mutateRow(withAttempt(ctx, attemptIndex), "k1", write))
			require.Empty(t, f.readValues(t, ""))
		}
	})
}

func TestProxiedResendsThatWaitForOneClaimUndoNoLaterWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, entry, results := withProxyHeader(t.Context()), formatEntry("k1", formatSetNow("1")), make(chan []int32)
		first, second := f.dialBalancedGateway("first"), f.dialBalancedGateway("second")
		f.Fabric.Block("first", "first-caller")
		go func() { _, _ = first.mutateRows(ctx, entry) }()
		time.Sleep(50 * time.Millisecond)
		f.Fabric.Isolate("first")
		f.deleteWrittenRow("k1")
		for _, timeout := range []time.Duration{2 * time.Second, time.Minute, time.Minute} {
			go func() {
				ctx, cancel := context.WithTimeout(ctx, timeout)
				defer cancel()
				entryCodes, _ := second.mutateRows(ctx, entry)
				results <- entryCodes
			}()
			time.Sleep(time.Second)
		}
		for range 3 {
			require.Equal(t, []int32{int32(codes.Unknown)}, <-results)
		}
		require.Empty(t, f.readValues(t, ""))
	})
}
