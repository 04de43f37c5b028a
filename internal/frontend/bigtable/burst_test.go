package bigtable

import (
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
)

func TestUnreadRepliesStayWithinTheirShareOfTheBudget(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const valueBytes, getCount = 30_000, 600
		gateway, address, stopped := f.startSmallGateway(valueBytes)
		f.Fabric.Block("small", "stopped")
		var streams []bigtablepb.Bigtable_ReadRowsClient
		for range getCount {
			stream, err := stopped.data.ReadRows(t.Context(), &bigtablepb.ReadRowsRequest{TableName: tableName, RowsLimit: 1})
			require.NoError(t, err)
			streams = append(streams, stream)
			time.Sleep(5 * time.Millisecond)
		}
		require.Len(t, f.dialAdapter(address).readValues(t, ""), 1, "another connection has its own share")
		f.Fabric.Heal()
		var heldBytes int64
		for _, stream := range streams {
			if _, err := receiveAll(stream, nil); err == nil {
				heldBytes += valueBytes
			} else {
				requireStatus(t, codes.Unavailable, "has not read", err)
			}
		}
		require.Less(t, heldBytes, getUnsentLimit(gateway.budget))
		require.Len(t, stopped.readValues(t, ""), 1, "the replies have been read")
	})
}

func TestBurstOfIncrementsWaitsForMemory(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const callCount = 1000
		_, address := f.startAdapterWithConfig("small", Config{StateDirectory: t.TempDir(), Budget: admission.NewBudget(24 << 20)})
		caller, _ := f.dialFrom("caller", address)
		f.Fabric.SetLinkDelay("small", f.findOwner("k1"), 100*time.Millisecond, 100*time.Millisecond)
		request := parseMessage[bigtablepb.ReadModifyWriteRowRequest](`table_name: %q row_key: "k1" rules { family_name: "a" increment_amount: 1 }`, tableName)
		var callers sync.WaitGroup
		for range callCount {
			callers.Go(func() { assert.NoError(t, getError(caller.data.ReadModifyWriteRow(t.Context(), request))) })
		}
		callers.Wait()
	})
}

func TestEqualConcurrentWritesNeedNoMoreMemoryThanDistinctOnes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const callCount = 2000
		f.Fabric.SetLinkDelay(adapterHost, f.findOwner("k1"), 100*time.Millisecond, 100*time.Millisecond)
		measureBytes := func(keyCount int) uint64 {
			var before, after runtime.MemStats
			var callers sync.WaitGroup
			runtime.ReadMemStats(&before)
			for index := range callCount {
				callers.Go(func() { assert.NoError(t, f.mutateRow(t.Context(), fmt.Sprint("k1-", index%keyCount), deleteText)) })
			}
			callers.Wait()
			runtime.ReadMemStats(&after)
			return after.TotalAlloc - before.TotalAlloc
		}
		distinctBytes := measureBytes(callCount)
		require.Less(t, measureBytes(1), 2*distinctBytes)
	})
}
