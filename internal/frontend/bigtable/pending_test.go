package bigtable

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
)

// crashBeforeReply runs send against a gateway whose replies are lost. It returns
// another gateway, which starts with the state that a crash would then leave.
func (f *fixture) crashBeforeReply(send func(context.Context, stubs), options ...grpc.DialOption) stubs {
	directory, copyDirectory := f.t.TempDir(), f.t.TempDir()
	_, address := f.startAdapterWithState("crashed", directory, nil)
	crashed := f.dialAdapter(address, options...)
	crashed.readValues(f.t, "")
	f.Fabric.Block("crashed", "client")
	ctx, cancel := context.WithCancel(f.t.Context())
	var sender sync.WaitGroup
	sender.Go(func() { send(ctx, crashed) })
	time.Sleep(500 * time.Millisecond)
	require.NoError(f.t, os.CopyFS(copyDirectory, os.DirFS(directory)))
	cancel()
	sender.Wait()
	f.Fabric.Heal()
	// A second restart must keep the records.
	restarted, _ := f.startAdapterWithState("restarted", copyDirectory, nil)
	restarted.Close()
	_, address = f.startAdapterWithState("restarted-again", copyDirectory, nil)
	return f.dialAdapter(address, options...)
}

func formatEntry(key, write string) string {
	return fmt.Sprintf("entries { row_key: %q %s }", key, write)
}

func TestResendAfterCrashUndoesNoLaterWrite(t *testing.T) {
	for _, delay := range []time.Duration{0, dedup.Window + 20*time.Second} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			ctx, batch := t.Context(), formatEntry("k1", putText)+formatEntry("k2", putText)+formatEntry("k4", deleteText)+formatEntry("k5", deleteText)
			restarted := f.crashBeforeReply(func(ctx context.Context, crashed stubs) { _, _ = crashed.mutateRows(ctx, batch) })
			require.NoError(t, f.mutateRow(ctx, "k1", deleteText))
			require.NoError(t, f.mutateRow(ctx, "k4", "mutations "+formatSetCell("later")))
			time.Sleep(delay)

			entryCodes, err := restarted.mutateRows(ctx, batch+formatEntry("k7", putText))
			require.NoError(t, err)
			require.Equal(t, []int32{int32(codes.Unknown), 0, int32(codes.Unknown), 0, 0}, entryCodes)
			require.Equal(t, []string{"1", "later", "1"}, f.readValues(t, ""))

			require.NoError(t, restarted.mutateRow(ctx, "k1", putText), "a deliberate write after the unknown outcome")
			require.Equal(t, []string{"1"}, f.readValues(t, `rows { row_keys: "k1" }`))

			// The success for k5 may have gone to another caller, ahead of the resend.
			require.NoError(t, f.mutateRow(ctx, "k5", putText))
			requireStatus(t, codes.Unknown, "first attempt", restarted.mutateRow(ctx, "k5", deleteText))
			require.Equal(t, []string{"1"}, f.readValues(t, `rows { row_keys: "k5" }`))
		})
	}
}

func TestResendWithNewTimestampIsMatchedForNodeClient(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const write = `mutations { set_cell { family_name: "a" column_qualifier: "q" timestamp_micros: %d value: "1" } }`
		restarted := f.crashBeforeReply(func(ctx context.Context, crashed stubs) {
			_ = crashed.mutateRow(ctx, "k1", fmt.Sprintf(write, 1000))
		}, grpc.WithUserAgent("grpc-node-js/1.14.0"))
		require.NoError(t, f.mutateRow(t.Context(), "k1", deleteText))
		requireStatus(t, codes.Unknown, "first attempt", restarted.mutateRow(t.Context(), "k1", fmt.Sprintf(write, 2000)))
		require.Empty(t, f.readValues(t, ""))
	})
}

func TestResendAfterLostReplyUndoesNoLaterWrite(t *testing.T) {
	for name, loseReply := range map[string]func(f *fixture){
		"the reply is late":   func(f *fixture) { f.Fabric.Block(adapterHost, "client") },
		"the call is running": func(f *fixture) { f.blockReplies("k1") },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.readValues(t, "")
				loseReply(f)
				ctx, cancel := context.WithCancel(t.Context())
				time.AfterFunc(15*time.Second, cancel)
				requireStatus(t, codes.Canceled, "canceled", f.mutateRow(ctx, "k1", putText))
				result, err := f.native.Mutate(t.Context(), client.NewMutation([]byte("k1")).If(client.ColumnExists("a", "q")).DeleteRow())
				require.NoError(t, err)
				require.True(t, result.Matched)
				f.Fabric.Heal()
				requireStatus(t, codes.Unknown, "first attempt", f.mutateRow(t.Context(), "k1", putText))
				require.Empty(t, f.readValues(t, ""))
			})
		})
	}
}

func TestEqualWritesWithDeliveredRepliesAllApply(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const callerCount = 20
		directory := t.TempDir()
		gateway, address := f.startAdapterWithState("gateway", directory, nil)
		caller, ctx := f.dialAdapter(address), t.Context()
		for _, delay := range []time.Duration{0, 150 * time.Millisecond, 2 * time.Second} {
			require.NoError(t, caller.mutateRow(ctx, "k1", deleteText))
			time.Sleep(delay)
			require.NoError(t, caller.mutateRow(ctx, "k1", putText))
			require.Equal(t, []string{"1"}, f.readValues(t, ""))
		}
		errs := make([]error, callerCount)
		var callers sync.WaitGroup
		for index := range callerCount {
			callers.Go(func() { errs[index] = caller.mutateRow(ctx, "k2", "mutations "+formatSetCell("2")) })
		}
		callers.Wait()
		require.Equal(t, make([]error, callerCount), errs)
		time.Sleep(500 * time.Millisecond)
		require.Zero(t, gateway.pendingWrites.CountRecords())

		require.NoError(t, caller.mutateRow(ctx, "k1", deleteText))
		gateway.Close()
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, entries, "a caller that closes its connection at once confirms its replies")
	})
}

func TestPauseBeyondTheRetryWindowUndoesNoLaterWrite(t *testing.T) {
	for _, isCallerWaiting := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			pausedClock := &pausingClock{pauseDuration: 2 * dedup.Window}
			paused := f.dialGatewayWithClock("paused", pausedClock)
			pausedClock.remainingCount.Store(1)
			go func() { _ = paused.mutateRow(t.Context(), "k1", putText) }()
			time.Sleep(100 * time.Millisecond)
			if !isCallerWaiting { // It resends to a successor of the process.
				f.Fabric.Isolate("paused-caller")
			}
			time.Sleep(pausedClock.pauseDuration + 20*time.Second)
			require.Equal(t, isCallerWaiting, len(f.readValues(t, "")) == 1)
		})
	}
}

func TestEqualWriteBeyondTheVersionLimitSucceeds(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.native.Alter(t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "a", MaxVersions: 2}}}))
		f.leaveSettledRecord(t.Context(), formatEntry("k1", putText)+formatEntry("k2", putText))
		for _, key := range []string{"k1", "k2"} {
			f.deleteWrittenRow(key)
			require.NoError(t, f.mutateRow(t.Context(), key, formatSetAt(time.UnixMilli(2), "2")))
		}
		require.NoError(t, f.mutateRow(t.Context(), "k2", formatSetAt(time.UnixMilli(3), "3")))
		requireStatus(t, codes.Unknown, "first attempt", f.mutateRow(t.Context(), "k1", putText))
		require.NoError(t, f.mutateRow(t.Context(), "k2", putText))
		require.Equal(t, []string{"2", "3", "2"}, f.readValues(t, ""))
	})
}

func TestStaleVersionLimitAcknowledgesNoSkippedWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		setVersionLimit := func(limit int) {
			require.NoError(t, f.native.Alter(t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "a", MaxVersions: limit}}}))
		}
		const staleServer = "server-5"
		require.NoError(t, f.OpenClient().DrainServer(t.Context(), staleServer))
		setVersionLimit(1)
		ctx, write := t.Context(), formatSetNow("1")
		f.leaveSettledRecord(ctx, strings.Repeat(formatEntry("k1", write), 20))
		time.Sleep(time.Second)
		require.NoError(t, f.mutateRow(ctx, "k1", formatSetNow("2")))
		f.Fabric.Isolate(staleServer)
		setVersionLimit(2)
		for name := range f.Coordinators {
			f.KillCoordinator(name)
		}
		f.Fabric.Heal()
		for range 20 { // A gateway asks a random server for the schema.
			requireStatus(t, codes.Unknown, "first attempt", f.mutateRow(ctx, "k1", write))
		}
	})
}
