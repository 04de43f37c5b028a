package bigtable

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pingconn"
)

func TestOnlyALastingOverloadShedsReads(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		readRows := func() error {
			return getError(receiveAll(f.data.ReadRows(t.Context(), &bigtablepb.ReadRowsRequest{TableName: tableName})))
		}
		f.adapter.callCount.Store(maxCallCount)
		for range 5 {
			requireStatus(t, codes.Unavailable, "calls are in progress", readRows()) // No call succeeds, as in a stall.
			time.Sleep(overloadMemory / 2)
		}
		f.adapter.turnoverCount.Add(minTurnoverCount)
		requireStatus(t, codes.ResourceExhausted, "overloaded", readRows())

		f.adapter.callCount.Store(maxSheddingCallCount)
		requireStatus(t, codes.ResourceExhausted, "overloaded", readRows())
		require.NoError(t, f.mutateRow(t.Context(), "k1", putText))
		time.Sleep(sheddingDuration)
		require.NoError(t, readRows())

		time.Sleep(overloadMemory)
		f.adapter.callCount.Store(fullCallCount)
		require.NoError(t, readRows())
	})
}

func TestUnreadRepliesOfOneCallerRefuseNoOtherCall(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const windowBytes, valueBytes = 64 << 10, 2 << 10
		require.NoError(t, f.mutateRow(t.Context(), "k1", "mutations "+formatSetCell(strings.Repeat("x", valueBytes))))
		stopped, _ := f.dialFrom("stopped", adapterHost+":3", grpc.WithStaticConnWindowSize(windowBytes))
		f.Fabric.Block(adapterHost, "stopped")
		defer f.Fabric.Heal()
		request := &bigtablepb.ReadRowsRequest{TableName: tableName, RowsLimit: 1, Rows: &bigtablepb.RowSet{RowKeys: [][]byte{[]byte("k1")}}}
		for index := range maxCallCount + windowBytes/valueBytes {
			require.NoError(t, getError(stopped.data.ReadRows(t.Context(), request)))
			if index%100 == 0 {
				time.Sleep(10 * time.Millisecond)
			}
		}
		time.Sleep(time.Second)
		require.Len(t, f.readValues(t, ""), 1)
	})
}

func TestBurstIsShedOnlyIfItNeedsNearlyItsTimeout(t *testing.T) {
	var control overloadControl
	require.False(t, control.shouldShed(load{readDelay: 1700 * time.Millisecond, earlierReadDelay: 100 * time.Millisecond, timeout: 2 * time.Second}, true))
	require.True(t, control.shouldShed(load{readDelay: 1700 * time.Millisecond, earlierReadDelay: 200 * time.Millisecond, timeout: 2 * time.Second}, true))
}

func TestReadBehindALastingBacklogIsShedAfterHalfOfItsTimeoutInTheSocket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var control overloadControl
		shouldShed := func(readDelay time.Duration) bool {
			return control.shouldShed(load{readDelay: readDelay, earlierReadDelay: 800 * time.Millisecond, timeout: 2 * time.Second}, true)
		}
		require.False(t, shouldShed(time.Second))
		require.True(t, shouldShed(time.Second+1))
		require.True(t, shouldShed(maxSheddingDelay+1))
		require.False(t, shouldShed(maxSheddingDelay))
		time.Sleep(overloadMemory)
		require.False(t, shouldShed(time.Second))
	})
}

func TestWritesAreShedOnlyIfSheddingReadsLeavesTheOverload(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const timeout = 2 * time.Second
		write := pingconn.Call{FullMethodName: bigtablepb.Bigtable_MutateRow_FullMethodName, Timeout: timeout, ReadDelay: timeout}
		require.Nil(t, f.adapter.checkCall(write))
		time.Sleep(writeSheddingDelay)
		write.ReadDelay = timeout / 2
		require.Nil(t, f.adapter.checkCall(write))
		write.ReadDelay = timeout
		require.Equal(t, shedWriteRefusal.encoded, f.adapter.checkCall(write))
		time.Sleep(overloadMemory + 1)
		require.Nil(t, f.adapter.checkCall(write))
	})
}

func TestShedWriteHasAnUnknownOutcomeAndAnAttemptWithACookiePasses(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.adapter.callCount.Store(fullCallCount)
		for range 2 { // The first round is evidence for reads, and the second for writes.
			time.Sleep(writeSheddingDelay)
			require.NoError(t, f.mutateRow(t.Context(), "k1", putText))
			f.adapter.turnoverCount.Add(minTurnoverCount)
			requireStatus(t, codes.ResourceExhausted, "overloaded", getError(receiveAll(f.data.ReadRows(t.Context(), &bigtablepb.ReadRowsRequest{TableName: tableName}))))
		}
		requireStatus(t, codes.Unknown, "the gateway is overloaded", f.mutateRow(t.Context(), "k2", putText))
		requireStatus(t, codes.Unknown, "expected a value from a gateway", f.mutateRow(metadata.AppendToOutgoingContext(t.Context(), cookieHeader, "x"), "k2", putText))
	})
}

func TestLateReadAmongManyCallsLimitsTheReadsInProgress(t *testing.T) {
	const timeout = time.Second
	busy := load{callCount: maxSheddingCallCount, timeout: timeout}
	for name, testCase := range map[string]struct {
		evidence  load
		isLimited bool
	}{
		"late among many calls": {load{callCount: maxSheddingCallCount, readDelay: timeout, timeout: timeout}, true},
		"late among few calls":  {load{callCount: maxSheddingCallCount - 1, readDelay: timeout, timeout: timeout}, false},
		"delayed but not late":  {load{callCount: fullCallCount, readDelay: timeout / 2, timeout: timeout}, false},
		"a very short timeout":  {load{callCount: fullCallCount, readDelay: maxSheddingDelay, timeout: maxSheddingDelay}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var control overloadControl
			control.shouldShed(testCase.evidence, true)
			for range sheddingDuration / time.Second {
				require.Equal(t, testCase.isLimited, control.shouldShed(busy, true), name)
				require.False(t, control.shouldShed(busy, false), "%s: a write is shed", name)
				require.False(t, control.shouldShed(load{callCount: maxSheddingCallCount - 1, timeout: timeout}, true), name)
				time.Sleep(time.Second)
			}
			require.False(t, control.shouldShed(busy, true), name)
		})
	}
}
