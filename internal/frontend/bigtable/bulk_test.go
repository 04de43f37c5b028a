package bigtable

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestSingleRowsPassBulkCallsThatWait(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for f.adapter.bulkLimiter.TryAcquire() {
			defer f.adapter.bulkLimiter.Release()
		}
		require.NoError(t, f.mutateRow(t.Context(), "k1", "mutations "+formatSetCell("1")))
		require.Equal(t, []string{"1"}, f.readValues(t, `rows { row_keys: "k1" }`))

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		request := parseMessage[bigtablepb.MutateRowRequest](`table_name: %q row_key: "k2" mutations %s`, tableName, formatSetCell(""))
		request.Mutations[0].GetSetCell().Value = make([]byte, minBulkRequestBytes)
		_, err := f.data.MutateRow(ctx, request)
		require.Error(t, err)
		require.Empty(t, f.readValues(t, `rows { row_keys: "k2" }`))
	})
}

func TestOverloadedGatewayRefusesReadsEarlyAndCompletesTheOthers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const slotInterval, slotCount, timeout = 50 * time.Millisecond, 200, 2 * time.Second
		f.putRows(2, 1)
		limiter := &f.adapter.bulkLimiter
		for limiter.TryAcquire() { // It takes every slot.
		}
		var calls sync.WaitGroup
		calls.Go(func() { // Work takes no simulated time, so this takes every other turn.
			for range slotCount {
				time.AfterFunc(slotInterval, limiter.Release)
				limiter.Acquire("throttle")
			}
			limiter.Release()
		})
		var counts [codes.Unauthenticated]atomic.Int64
		for range 5 * slotCount {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				_, err := f.readCells(ctx, &bigtablepb.ReadRowsRequest{TableName: tableName})
				counts[status.Code(err)].Add(1)
			})
			time.Sleep(slotInterval / 5)
		}
		calls.Wait()
		require.Greater(t, counts[codes.OK].Load(), int64(slotCount*9/10))
		require.Greater(t, counts[codes.ResourceExhausted].Load(), int64(3*slotCount))
	})
}
