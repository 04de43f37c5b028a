package server_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestCompactScanHalvesTheReplyAndKeepsTheRows(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		expectedRows := f.putRows(100, "a value that every row shares")
		connection, request := f.connectToServer(f.findOwner("row000")), encodeScan(f.newTarget("row000"), 1000)
		plainReply, err := connection.Call(t.Context(), rpc.MethodScan, request)
		require.NoError(t, err)
		compactReply, err := connection.Call(t.Context(), rpc.MethodCompactScan, request)
		require.NoError(t, err)
		require.Less(t, len(compactReply), len(plainReply)/2)
		require.Equal(t, expectedRows, f.scanTable())
	})
}

func TestClientReadsSeriesOfColumnarRunsAroundPatches(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		expectedRows := make([]string, 600)
		putReading := func(index, number int) {
			key, value := fmt.Sprintf("row#%010d", 900*index), string(binary.BigEndian.AppendUint64(nil, uint64(number)))
			f.mutateRow(newPut(key, value))
			expectedRows[index] = key + "=" + value
		}
		for index := range expectedRows {
			putReading(index, index*index%1000)
		}
		require.NoError(t, f.table.Compact(t.Context()))
		for index := 50; index < len(expectedRows); index += 100 {
			putReading(index, -index)
		}
		require.Equal(t, expectedRows, f.scanTable())
		// A request of release 0.5.0 gets records, and one that accepts series fewer bytes.
		connection, request := f.connectToServer(f.findOwner("row")), encodeScan(f.newTarget("row"), 1000)
		plainReply, err := connection.Call(t.Context(), rpc.MethodScan, request)
		require.NoError(t, err)
		page, _, err := clientrpc.DecodeScanReply(plainReply)
		require.NoError(t, err)
		var reader row.PageReader
		rowCount := 0
		for reader.Reset(page); reader.Next(); {
			rowCount++
		}
		require.Equal(t, len(expectedRows), rowCount)
		seriesReply, err := connection.Call(t.Context(), rpc.MethodScan, append(request, 1))
		require.NoError(t, err)
		require.Less(t, len(seriesReply), len(plainReply))
		slices.Reverse(expectedRows)
		require.Equal(t, expectedRows, f.scanRows(client.Range{}, client.ScanOptions{Reverse: true}))
	})
}
