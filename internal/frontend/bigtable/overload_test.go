package bigtable

import (
	"testing"
	"testing/synctest"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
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
		f.adapter.successCount.Add(minTurnoverCount)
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

func TestReadIsShedAfterHalfOfItsTimeoutInTheSocket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shedder := readShedder{startTime: time.Now()}
		require.False(t, shedder.shouldShed(0, time.Second, 2*time.Second))
		require.True(t, shedder.shouldShed(0, time.Second+1, 2*time.Second))
		require.True(t, shedder.shouldShed(0, maxSheddingDelay+1, 2*time.Second))
		require.False(t, shedder.shouldShed(0, maxSheddingDelay, 2*time.Second))
		time.Sleep(overloadMemory)
		require.False(t, shedder.shouldShed(0, time.Second, 2*time.Second))
	})
}
