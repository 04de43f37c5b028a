package metastore_test

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
	"github.com/kobalt-grid/regiondb/internal/testing/memnet"
)

func TestOnlyTheFirstInitializationSetsTheVersion(t *testing.T) {
	runWithFaults(t, func(t *testing.T, store *metastore.Store) {
		expectedID, version, err := store.InitializeCluster(t.Context(), clusterversion.V3)
		require.NoError(t, err)
		require.Equal(t, clusterversion.V3, version)

		require.NoError(t, store.UpdateSettings(t.Context(), func(settings *pb.Settings) {
			settings.BalancerPaused, settings.ClusterVersion = true, uint32(clusterversion.V4)
		}))
		id, version, err := store.InitializeCluster(t.Context(), clusterversion.V4)
		require.NoError(t, err)
		require.Equal(t, expectedID, id)
		require.Equal(t, clusterversion.V3, version)
	})
}

// runWithRemote passes two stores of one cluster at V3: the leader's, and a server's, whose
// transactions pass the handlers. interceptor precedes each transaction of both.
func runWithRemote(t *testing.T, interceptor *func(*metastore.Txn), test func(t *testing.T, leader, remote *metastore.Store)) {
	synctest.Test(t, func(t *testing.T) {
		kv := memkv.InterceptTxns(memkv.New(), func(_ context.Context, txn *metastore.Txn, apply func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
			if intercept := *interceptor; intercept != nil {
				intercept(txn)
			}
			return apply()
		})
		fabric, server := memnet.New(1), rpc.NewServer(slog.New(slog.DiscardHandler))
		defer server.Close()
		listener, err := fabric.GetHost("coordinator").Listen("coordinator:1")
		require.NoError(t, err)
		metastore.RegisterHandlers(server, kv)
		server.Serve(listener)
		remote := metastore.NewRemote(fabric.GetHost("server"), metastore.NewCoordinatorDirectory([]string{"coordinator:1"}))
		defer remote.Close()
		_, _, err = metastore.NewStore(kv).InitializeCluster(t.Context(), clusterversion.V3)
		require.NoError(t, err)
		test(t, metastore.NewStore(kv), metastore.NewStore(remote))
	})
}

func newEarlierServer() *pb.Server {
	return &pb.Server{Name: "earlier", Version: &pb.NodeVersion{Release: "0.5.0", MinClusterVersion: 1, MaxClusterVersion: 3}}
}

func putsPrefix(txn *metastore.Txn, prefix string) bool {
	return slices.ContainsFunc(txn.Puts, func(put *metastore.Entry) bool { return strings.HasPrefix(put.Key, prefix) })
}

func TestFinalizationRefusesARegistrationInProgress(t *testing.T) {
	var interceptor func(*metastore.Txn)
	runWithRemote(t, &interceptor, func(t *testing.T, leader, remote *metastore.Store) {
		interceptor = func(txn *metastore.Txn) {
			if putsPrefix(txn, metastore.ServerPrefix) {
				assert.NoError(t, leader.RaiseClusterVersion(t.Context(), clusterversion.V4))
			}
		}
		_, err := remote.RegisterServer(t.Context(), newEarlierServer())
		require.ErrorContains(t, err, "earlier has release 0.5.0, which does not support cluster version 4")
		for _, key := range []string{"cluster/settings", "cluster/id"} {
			entry, err := metastore.GetEntry(t.Context(), leader.GetKV(), key)
			require.NoError(t, err)
			require.EqualValues(t, 4, entry.Value[0], "release 0.5.0 decodes format versions 1 to 3")
		}
	})
}

func TestRegistrationRefusesAFinalizationInProgress(t *testing.T) {
	var interceptor func(*metastore.Txn)
	runWithRemote(t, &interceptor, func(t *testing.T, leader, remote *metastore.Store) {
		// The registration has its id before the finalization begins, and commits after the listing.
		isListed, isRegistered := make(chan struct{}), make(chan struct{})
		interceptor = func(txn *metastore.Txn) {
			if putsPrefix(txn, metastore.ServerPrefix) {
				<-isListed
			} else if putsPrefix(txn, "cluster/settings") {
				close(isListed)
				<-isRegistered
			}
		}
		go func() {
			defer close(isRegistered)
			_, err := remote.RegisterServer(t.Context(), newEarlierServer())
			assert.NoError(t, err)
		}()
		time.Sleep(100 * time.Millisecond)
		require.ErrorIs(t, leader.RaiseClusterVersion(t.Context(), clusterversion.V4), metastore.ErrRejected)
	})
}

func TestSettingsOfALaterClusterVersionAreRefusedByVersion(t *testing.T) {
	entry := metastore.NewPut("cluster/settings", &pb.Settings{ClusterVersion: uint32(clusterversion.Latest) + 1})
	entry.Revision = 1
	require.ErrorContains(t, metastore.DecodeValue(entry, &pb.Settings{}), "does not support cluster version 5")
}
