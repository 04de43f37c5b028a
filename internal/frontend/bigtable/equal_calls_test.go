package bigtable

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"github.com/kobalt-grid/regiondb/client"
)

func TestSimultaneousEqualCallsLoseNoAcknowledgedInput(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		// In simulated time both ids of a pair have one issue time, so one pair in 256 has equal ids.
		const roundCount, rowCount = 25, 100
		f.createAggregateFamilies()
		f.Fabric.SetDelay(100*time.Microsecond, 100*time.Microsecond)
		callers := []stubs{f.stubs, f.dialNewAdapter("other")}
		var acknowledgedCount atomic.Int64
		for round := range roundCount {
			var calls sync.WaitGroup
			for index := range rowCount * len(callers) {
				write := formatSetNow(fmt.Sprint(round)) + formatAddToCell("sum", 0, 1)
				calls.Go(func() {
					if callers[index%2].mutateRow(withProxyHeader(t.Context()), fmt.Sprint("k", index/2), write) == nil {
						acknowledgedCount.Add(1)
					}
				})
			}
			calls.Wait()
		}
		require.NoError(t, f.modifyFamilies(t.Context(), `modifications { id: "a" drop: true }`))
		var sum int64
		for _, integer := range f.readIntegers() {
			sum += integer
		}
		require.Equal(t, acknowledgedCount.Load(), sum)
	})
}

func withProxyHeader(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, forwardedForHeader, "192.0.2.1")
}

func TestFingerprintedInputSucceedsAfterALostServerReply(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createAggregateFamilies()
		f.readValues(t, "")
		owner, write, result := f.findOwner("k1"), formatSetNow("1")+formatAddToCell("sum", 0, 1), make(chan []int32)
		f.Fabric.Block(owner, adapterHost)
		go func() {
			entryCodes, _ := f.mutateRows(t.Context(), formatEntry("k0", write)+formatEntry("k1", write)+formatEntry("k2", write))
			result <- entryCodes
		}()
		time.Sleep(50 * time.Millisecond)
		f.KillServer(owner)
		require.Equal(t, []int32{0, 0, 0}, <-result)
		require.NoError(t, f.modifyFamilies(t.Context(), `modifications { id: "a" drop: true }`))
		require.Equal(t, []int64{1, 1, 1}, f.readIntegers())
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
		ctx, write := withProxyHeader(t.Context()), formatSetNow("1")
		require.NoError(t, f.mutateRow(ctx, "k1", write))
		time.Sleep(time.Second)
		require.NoError(t, f.mutateRow(ctx, "k1", formatSetNow("2")))
		f.Fabric.Isolate(staleServer)
		setVersionLimit(2)
		for name := range f.Coordinators {
			f.KillCoordinator(name)
		}
		f.Fabric.Heal()
		for index := range 20 { // A gateway asks a random server for the schema.
			requireStatus(t, codes.Unknown, "first attempt", f.dialNewAdapter(fmt.Sprint("gateway-", index)).mutateRow(ctx, "k1", write))
		}
	})
}

func TestCloseByATCPProxyKeepsUnreadRecords(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const timeout = 2 * time.Second
		_, address := f.startAdapter("gateway", nil)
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
		require.Equal(t, codes.OK, sendTimedBatch(t, caller, timeout, strings.Repeat(formatEntry("k4", deleteText), entriesPerMessage)+lastEntry))
		f.deleteWrittenRow("k1")
		time.Sleep(timeout)
		require.Equal(t, codes.OK, sendTimedBatch(t, caller, timeout, formatEntry("k2", putText)+lastEntry))
		f.deleteWrittenRow("k1")
	})
}
