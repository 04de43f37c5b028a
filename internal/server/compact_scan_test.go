package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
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
