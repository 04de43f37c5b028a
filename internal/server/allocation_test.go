//go:build !race

package server_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// The in-memory network allocates, so the reference is an echo, which allocates
// nothing over TCP (TestCallAllocatesNothingOnEitherSide in package rpc).
func TestCachedGetAllocatesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Cluster: memcluster.Start(t, memcluster.Options{ServerCount: serverCount}), t: t}
		f.createTable(f.OpenClient())
		f.mutateRow(newPut("flushed", "1"))
		require.NoError(t, f.table.Flush(t.Context()))
		f.mutateRow(newPut("buffered", "2"))

		const requestCount = 1000
		connection, results := f.connectToServer(f.findOwner("flushed")), make(chan error, requestCount)
		onReply := func(_ []byte, err error) { results <- err }
		measureAllocationsPerRequest := func(method rpc.Method, payload []byte) float64 {
			return testing.AllocsPerRun(10, func() {
				for range requestCount {
					connection.Send(method, payload, onReply)
				}
				for range requestCount {
					require.NoError(t, <-results)
				}
			}) / requestCount
		}
		limit := measureAllocationsPerRequest(rpc.MethodEcho, clientrpc.AppendEchoRequest(nil, 40)) + 0.5
		for _, key := range []string{"flushed", "buffered", "absent"} {
			require.Less(t, measureAllocationsPerRequest(rpc.MethodGet, encodeGet(f.newTarget(key))), limit, "get of %q", key)
		}
	})
}
