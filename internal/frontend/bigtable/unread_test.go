package bigtable

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// sendTimedBatch returns the highest code of the entries.
func sendTimedBatch(t *testing.T, caller stubs, timeout time.Duration, entries string) codes.Code {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	entryCodes, err := caller.mutateRows(ctx, entries)
	require.NoError(t, err)
	caller.readValues(t, "") // The acknowledgment of the ping arrives meanwhile.
	return codes.Code(slices.Max(entryCodes))
}

func TestResendOfDelayedUnreadBatchUndoesNoLaterWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const timeout, delay = 4 * time.Second, 2 * time.Second
		_, address := f.startAdapter("gateway", nil)
		caller, _ := f.dialFrom("caller", address, asPythonClient)
		deadline := time.Now().Add(timeout)
		f.Fabric.Block("caller", "gateway")
		time.AfterFunc(delay, f.Fabric.Heal)
		require.Equal(t, codes.OK, sendTimedBatch(t, caller, timeout, formatEntry("k1", putText)))
		f.deleteWrittenRow("k1")
		time.Sleep(time.Until(deadline))
		require.Equal(t, codes.Unknown, sendTimedBatch(t, caller, timeout, formatEntry("k1", putText)))
		require.Empty(t, f.readValues(t, ""))
	})
}

func TestRepetitionBeforeTheDeadlineAppliesAfterAnIdlePeriod(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const timeout = 2 * time.Second
		_, address := f.startAdapter("gateway", nil)
		caller, _ := f.dialFrom("caller", address, asPythonClient)
		time.Sleep(2 * timeout)
		for range 2 {
			require.Equal(t, codes.OK, sendTimedBatch(t, caller, timeout, formatEntry("k1", putText)))
			f.deleteWrittenRow("k1")
		}
	})
}

func TestBatchThatEndsWithAnEarlierBatchIsNoResend(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const timeout = 2 * time.Second
		_, address := f.startAdapter("gateway", nil)
		caller := f.dialAdapter(address, asPythonClient)
		require.Equal(t, codes.OK, sendTimedBatch(t, caller, timeout, formatEntry("k1", putText)))
		f.deleteWrittenRow("k1")
		time.Sleep(timeout)
		require.Equal(t, codes.OK, sendTimedBatch(t, caller, timeout, formatEntry("k2", putText)+formatEntry("k1", putText)))
		f.deleteWrittenRow("k1")
	})
}

func sendTimedWrite(t *testing.T, caller stubs, timeout time.Duration) codes.Code {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return status.Code(caller.mutateRow(ctx, "k1", putText))
}

func TestLateConfirmationOfDelayedWriteKeepsItsRecord(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const timeout, delay = 4 * time.Second, 3 * time.Second
		_, address := f.startAdapter("gateway", nil)
		caller, _ := f.dialFrom("caller", address, asPythonClient)
		// The acknowledgment arrives after the caller's deadline, and before that of the gateway.
		f.Fabric.SetLinkDelay("caller", "gateway", delay, delay)
		require.Equal(t, codes.OK, sendTimedWrite(t, caller, timeout))
		time.Sleep(delay + time.Second)
		f.deleteWrittenRow("k1")
		require.Equal(t, codes.Unknown, sendTimedWrite(t, caller, timeout))
		require.Empty(t, f.readValues(t, ""))
	})
}

func TestRepeatedWriteWithShortTimeoutAppliesAfterAnIdlePeriod(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const timeout = 300 * time.Millisecond
		_, address := f.startAdapter("gateway", nil)
		caller, _ := f.dialFrom("caller", address, asPythonClient)
		for range 3 {
			require.Equal(t, codes.OK, sendTimedWrite(t, caller, timeout))
			f.deleteWrittenRow("k1")
			time.Sleep(timeout * 3 / 2)
		}
	})
}

func TestCloseByATCPProxyKeepsUnreadRecords(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const timeout = 2 * time.Second
		_, address := f.startAdapterWithConfig("gateway", Config{StateDirectory: t.TempDir(), ExclusiveAddresses: []string{"proxy:3"}})
		caller, connection := f.dialFrom("proxy", address, asPythonClient, grpc.WithAuthority("proxy:3"))
		require.Equal(t, codes.OK, sendTimedBatch(t, caller, timeout, formatEntry("k1", putText)))
		f.deleteWrittenRow("k1")
		connection.Close()
		time.Sleep(timeout)
		require.Equal(t, codes.Unknown, sendTimedBatch(t, caller, timeout, formatEntry("k1", putText)))
		require.Empty(t, f.readValues(t, ""))
	})
}

func TestBatchThatEndsWithTheLastMessageOfAnEarlierBatchIsNoResend(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const timeout = 2 * time.Second
		_, address := f.startAdapter("gateway", nil)
		caller, lastEntry := f.dialAdapter(address, asPythonClient), formatEntry("k1", putText)
		require.Equal(t, codes.OK, sendTimedBatch(t, caller, timeout, strings.Repeat(formatEntry("k4", deleteText), largeBatchEntryCount)+lastEntry))
		f.deleteWrittenRow("k1")
		time.Sleep(timeout)
		require.Equal(t, codes.OK, sendTimedBatch(t, caller, timeout, formatEntry("k2", putText)+lastEntry))
		f.deleteWrittenRow("k1")
	})
}
