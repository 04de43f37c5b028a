package server_test

import (
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestInvalidRequestNamesItsCauseAndChangesNothing(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		expectedRows := f.putRows(3, "v")
		connection, target, value := f.connectToServer(f.findOwner("row000")), f.newTarget("row000"), []byte("w")
		for _, testCase := range []struct {
			method          rpc.Method
			payload         []byte
			expectedCode    rpc.Code
			expectedMessage string
		}{
			{39, nil, rpc.CodeInvalid, "method 39"},
			{rpc.MethodGet, nil, rpc.CodeInvalid, "get request"},
			{rpc.MethodGet, append(encodeGet(target), 0), rpc.CodeInvalid, "1 trailing bytes"},
			{rpc.MethodGet, encodeGet(f.newTarget("")), rpc.CodeInvalid, "row key length is 0"},
			{rpc.MethodGet, encodeGet(f.newTarget(strings.Repeat("k", row.MaxKeyBytes+1))), rpc.CodeInvalid, "row key length is 4097"},
			{rpc.MethodScan, encodeScan(target, clientrpc.MaxPageRows+1), rpc.CodeInvalid, "maxRows=1048577"},
			{rpc.MethodMultiGet, encodeBatch(encodeGet(target), clientrpc.MaxBatchSize+1), rpc.CodeInvalid, "more than 1000 entries"},
			{rpc.MethodMutate, encodePut(target, "unknown", value), rpc.CodeNotFound, `"unknown"`},
			{rpc.MethodMutate, encodePut(target, family, make([]byte, row.MaxValueBytes+1)), rpc.CodeInvalid, "value length is 16777217"},
			{rpc.MethodMutate, encodePut(clientrpc.Target{TableID: clientrpc.SystemTableID, Key: value}, family, value), rpc.CodeInvalid, "read-only"},
			{rpc.MethodMutateBatch, encodeBatch(encodePut(target, family, value), clientrpc.MaxBatchSize+1), rpc.CodeInvalid, "more than 1000 entries"},
			{rpc.MethodMutateBatch, encodeBatch(encodePut(target, family, value), 2)[1:], rpc.CodeInvalid, "truncated"},
			{rpc.MethodDeleteRange, encodeDeleteRange(target, row.Range{Start: []byte("z"), End: []byte("a")}), rpc.CodeInvalid, "is empty"},
			{clientrpc.Admin.Method, []byte{0xff}, rpc.CodeInvalid, "AdminRequest"},
		} {
			err := f.callMethod(connection, testCase.method, testCase.payload)
			require.ErrorContains(t, err, testCase.expectedMessage)
			require.Equal(t, testCase.expectedCode, rpc.GetCode(err), err)
		}
		require.NoError(t, f.callMethod(connection, rpc.MethodGet, encodeGet(target)))
		require.Equal(t, expectedRows, f.scanTable())
	})
}

func TestUnknownTableAndFamilyAreNotFound(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		_, err := f.client.Table("unknown").Get(t.Context(), []byte("a"), nil)
		require.ErrorIs(t, err, client.ErrTableNotFound)
		err = f.callMethod(f.connectToServer("server-1"), rpc.MethodGet, encodeGet(clientrpc.Target{TableID: f.tableID + 100, Key: []byte("a")}))
		require.Equal(t, rpc.CodeWrongServer, rpc.GetCode(err), "the client resolves the name again: %v", err)

		results, _ := f.table.MutateBatch(t.Context(), []*client.Mutation{newPut("a", "1").Set("unknown", qualifier, nil), newPut("b", "2")})
		require.ErrorIs(t, results[0].Err, client.ErrNotFound)
		require.NoError(t, results[1].Err)
		require.Equal(t, []string{"b=2"}, f.scanTable())
	})
}

func TestEveryDamagedRequestGetsAReply(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.putRows(3, "v")
		connection, target := f.connectToServer(f.findOwner("row000")), f.newTarget("row000")
		get, put := encodeGet(target), encodePut(target, family, []byte("w"))
		random := rand.New(rand.NewPCG(1, 0))
		for method, payload := range [][]byte{
			rpc.MethodGet: get, rpc.MethodExplainGet: get, rpc.MethodMultiGet: encodeBatch(get, 2), rpc.MethodScan: encodeScan(target, 10),
			rpc.MethodCompactScan: encodeScan(target, 10),
			rpc.MethodMutate:      put, rpc.MethodMutateBatch: encodeBatch(append(clientrpc.AppendPredecessorDistance(nil, 0), put...), 2), rpc.MethodDeleteRange: encodeDeleteRange(target, row.Range{}),
		} {
			for index := range 8 * len(payload) {
				damaged := slices.Clone(payload)
				damaged[index/8] = byte(random.Uint32())
				for _, request := range [][]byte{damaged, payload[:index/8]} {
					err := f.callMethod(connection, rpc.Method(method), request)
					require.Contains(t, []rpc.Code{
						rpc.CodeOK, rpc.CodeInvalid, rpc.CodeNotFound, rpc.CodeWrongServer, rpc.CodeUnavailable, rpc.CodeOutcomeUnknown,
					}, rpc.GetCode(err), "method %d, payload %x: %v", method, request, err)
				}
			}
		}
		f.mutateRow(newPut("z", "last"))
		require.Equal(t, "last", f.getValue("z"))
	})
}

func TestMalformedStreamEndsOnlyItsConnection(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		expectedRows, owner := f.putRows(3, "v"), f.findOwner("row000")
		oversizedHeader := append(binary.LittleEndian.AppendUint32(nil, rpc.MaxPayloadBytes+1), make([]byte, 8)...)
		for name, stream := range map[string]string{
			"other protocol": "GET / HTTP/1.1\r\n\r\n", "other version": "RGDB\x63\x00\x00\x00", "no handshake": "",
			"oversized frame": "RGDB\x02\x00\x00\x00" + string(oversizedHeader),
		} {
			connection, err := f.Fabric.GetHost(memcluster.ClientHost).Dial(t.Context(), owner+memcluster.ClientPort)
			require.NoError(t, err)
			require.NoError(t, connection.SetDeadline(time.Now().Add(failoverTimeout)))
			_, err = io.WriteString(connection, stream)
			require.NoError(t, err)
			_, err = io.ReadAll(connection)
			require.NoError(t, err, "%s: expected the end of the stream", name)
			require.NoError(t, connection.Close())
		}
		require.Equal(t, expectedRows, f.scanTable())
		require.Zero(t, f.client.GetCounters().RetryCount)
	})
}

func TestFullQueueRefusesRequestsAndKeepsTheLease(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.putRows(1, "v")
		owner := f.findOwner("row000")
		// The server holds a request whose route is newer than its catalog.
		future := clientrpc.Target{TableID: f.tableID + 1, RouteVersion: 1 << 40, Key: []byte("a")}
		payload := encodePut(future, family, make([]byte, 4<<20))
		const requestCount = 40
		codes := make(chan rpc.Code)
		for range requestCount {
			connection := f.connectToServer(owner)
			go func() { codes <- rpc.GetCode(f.callMethod(connection, rpc.MethodMutate, payload)) }()
		}
		require.Equal(t, rpc.CodeOverloaded, <-codes, "a refusal precedes the replies to held requests")
		require.Equal(t, "v", f.getValue("row000"))
		counts := map[rpc.Code]int{rpc.CodeOverloaded: 1}
		for range requestCount - 1 {
			counts[<-codes]++
		}
		require.Contains(t, []int{1, 2}, counts[rpc.CodeUnavailable], "one request fits, and the next may follow it")
		require.Equal(t, requestCount-counts[rpc.CodeUnavailable], counts[rpc.CodeOverloaded])

		require.Equal(t, rpc.CodeUnavailable, rpc.GetCode(f.callMethod(f.connectToServer(owner), rpc.MethodMutate, payload)))
		require.NoError(t, f.Servers[owner].CheckHealth())
		require.Equal(t, owner, f.findOwner("row000"))
	})
}
