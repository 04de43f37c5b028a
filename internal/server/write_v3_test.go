package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestResendRulesOfAnEarlierGatewayAreRefused(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		operations := []row.Operation{{Kind: row.SetCell, Family: []byte(family), Timestamp: row.ServerTimestamp}}
		for name, mutation := range map[string]row.Mutation{
			"claim":            {Condition: row.Condition{Kind: 7, Value: append([]byte{1}, make([]byte, 24)...)}},
			"new fingerprint":  {Condition: row.Condition{Kind: 4}, Operations: operations},
			"call fingerprint": {Flags: 1, Operations: operations},
			"resend version":   {Flags: 8, Operations: operations},
		} {
			request := clientrpc.MutateRequest{Target: f.newTarget("key"), Mutation: mutation}
			err := f.callMethod(f.connectToServer(f.findOwner("key")), rpc.MethodMutate, request.Append(nil))
			require.Equal(t, rpc.CodePermissionDenied, rpc.GetCode(err), name)
			require.ErrorContains(t, err, "upgrade the gateway", name)
		}
		require.Empty(t, f.scanTable())
	})
}
