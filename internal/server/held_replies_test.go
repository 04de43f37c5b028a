package server_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestHeldRepliesOfAllConnectionsAreBounded(t *testing.T) {
	const connectionCount, callCount, valueBytes, maxHeldBytes = 400, 3, 30_000, 24 << 20
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		value := strings.Repeat("v", valueBytes)
		f.mutateRow(newPut("a", value))
		owner, request := f.findOwner("a"), encodeGet(f.newTarget("a"))
		connections := make([]*rpc.Client, connectionCount)
		for index := range connections {
			connections[index] = f.connectToServer(owner)
			require.NoError(t, f.callMethod(connections[index], rpc.MethodGet, request))
		}
		budget := f.Servers[owner].GetBudget()
		idleBytes := budget.GetOverdrawnBytes()

		f.cutFromNodes(owner) // The lease stays valid for 20 ms, but no confirmation arrives.
		results := make(chan error, connectionCount*callCount)
		for _, connection := range connections {
			for range callCount {
				connection.Send(rpc.MethodGet, request, func(_ []byte, err error) { results <- err })
			}
		}
		time.Sleep(15 * time.Millisecond)
		heldBytes := budget.GetOverdrawnBytes() - idleBytes
		require.Greater(t, heldBytes, int64(maxHeldBytes/2))
		require.Less(t, heldBytes, int64(maxHeldBytes))

		for range cap(results) {
			require.Contains(t, []rpc.Code{rpc.CodeUnavailable, rpc.CodeOverloaded}, rpc.GetCode(<-results))
		}
		require.Equal(t, value, f.getValue("a"))
	})
}
