package server_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

func TestEachReadNeedsALeaseAfterItsArrival(t *testing.T) {
	runWithAndWithoutConfirmation(t, func(t *testing.T, f *fixture) {
		f.mutateRow(newPut("r", "old"))
		owner, target := f.findOwner("r"), f.newTarget("r")
		connection, requests := f.connectToServer(owner), map[rpc.Method][]byte{rpc.MethodGet: encodeGet(target), rpc.MethodScan: encodeScan(target, 10)}
		others := append(slices.DeleteFunc(f.listServerNames(), func(name string) bool { return name == owner }), coordinatorNames...)
		for method, payload := range requests {
			require.NoError(t, f.callMethod(connection, method, payload))
		}
		f.Fabric.Partition([]string{owner}, others)
		f.mutateRow(newPut("r", "new"))
		for method, payload := range requests {
			require.ErrorContains(t, f.callMethod(connection, method, payload), "lease", "method=%d", method)
		}
	})
}
