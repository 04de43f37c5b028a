package bigtable

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pending"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

func TestEqualCallWithTheSameRequestIDIsSkipped(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		id := client.NewRequestID(time.Now(), []byte("equal calls"))
		isSkipped := func(callNonce uint64) bool {
			mutation := client.NewMutation([]byte("k1")).Set("a", "q", nil).WithRequestID(id)
			extension.SkipResend(mutation, 0, callNonce)
			result, err := f.native.Mutate(t.Context(), mutation)
			require.NoError(t, err)
			return result.Matched
		}
		for _, changeOwner := range []func(){
			func() {},
			func() { f.KillServer(f.findOwner("k1")) },
			func() { require.NoError(t, f.native.MoveRegion(t.Context(), []byte("k1"), "")) },
		} {
			changeOwner()
			require.False(t, isSkipped(row.MaxCallNonce), "the first call and its retries")
			require.True(t, isSkipped(1), "another gateway's call")
		}
	})
}

// Claims separate the issue times of simultaneous calls, so this test sets the request id that two gateways may both draw.
func TestEqualCallsOfTwoGatewaysGetDifferentNonces(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(forwardedForHeader, "192.0.2.1"))
		id := client.NewRequestID(time.Now(), []byte("equal calls"))
		request := parseMessage[bigtablepb.MutateRowRequest](`row_key: "k1" %s`, formatSetNow("1"))
		for _, hostName := range []string{"first", "second"} {
			gateway, _ := f.startAdapter(hostName, nil)
			mutation := client.NewMutation(request.RowKey).Set("a", "q", nil).WithRequestID(id)
			endCall := gateway.fingerprintCall(ctx, []rowWrite{request}, []pending.Write{{Mutation: mutation}}, nil)
			for attemptIndex := range 2 {
				result, err := f.native.Mutate(t.Context(), mutation)
				require.NoError(t, err)
				require.Equal(t, hostName == "second", result.Matched, "whether the region skipped attempt %d of gateway %q", attemptIndex, hostName)
			}
			endCall()
		}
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
		require.Equal(t, codes.OK, sendTimedBatch(t, caller, timeout, strings.Repeat(formatEntry("k4", deleteText), largeBatchEntryCount)+lastEntry))
		f.deleteWrittenRow("k1")
		time.Sleep(timeout)
		require.Equal(t, codes.OK, sendTimedBatch(t, caller, timeout, formatEntry("k2", putText)+lastEntry))
		f.deleteWrittenRow("k1")
	})
}

func TestUnknownOutcomeHasHeadersBeforeItsTrailers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, request := withProxyHeader(t.Context()), parseMessage[bigtablepb.MutateRowRequest](`table_name: %q row_key: "k1" %s`, tableName, formatSetNow("1"))
		require.NoError(t, getError(f.data.MutateRow(ctx, request)))
		f.deleteWrittenRow("k1")
		var headers metadata.MD
		requireStatus(t, codes.Unknown, "first attempt", getError(f.data.MutateRow(ctx, request, grpc.Header(&headers))))
		require.NotEmpty(t, headers, "nginx confirms no reply without them")
	})
}
