package metastore_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
)

// registerHost registers a server whose name and machine id are hostName, and returns its stored machine id.
func registerHost(t *testing.T, kv metastore.KV, hostName, bootID string) string {
	server, err := metastore.NewStore(kv).RegisterServer(t.Context(), &pb.Server{Name: hostName, MachineId: hostName, BootId: bootID})
	require.NoError(t, err)
	return server.MachineId
}

func TestServersOnOneKernelShareAMachineID(t *testing.T) {
	kv := memkv.New()
	for _, step := range []struct{ hostName, bootID, expectedID string }{
		{"a", "boot-1", "a"},
		{"b", "boot-1", "a"},
		{"a", "boot-1", "a"},
		{"other-host", "boot-2", "other-host"},
		{"with-flag", "", "with-flag"},
		{"of-release-0.5.0", "", "of-release-0.5.0"},
		// The first host reboots, and its containers start in another order.
		{"b", "boot-3", "b"},
		{"a", "boot-3", "b"},
		{"other-host", "boot-4", "other-host"},
	} {
		require.Equal(t, step.expectedID, registerHost(t, kv, step.hostName, step.bootID), "%+v", step)
	}
}

func TestConcurrentRegistrationsShareAMachineID(t *testing.T) {
	kv, hasRegisteredOther := memkv.New(), false
	overtaken := memkv.InterceptTxns(kv, func(_ context.Context, txn *metastore.Txn, next func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
		if len(txn.Puts) > 1 && !hasRegisteredOther {
			hasRegisteredOther = true
			require.Equal(t, "b", registerHost(t, kv, "b", "boot-1"))
		}
		return next()
	})
	require.Equal(t, "b", registerHost(t, overtaken, "a", "boot-1"))
}
