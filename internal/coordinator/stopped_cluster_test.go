package coordinator_test

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// killCoordinatorsAtVersion1 leaves the version and the lease rules that release 0.3.0 stored.
func (f *fixture) killCoordinatorsAtVersion1() (coordinatorNames []string) {
	coordinatorNames = slices.Sorted(maps.Keys(f.Coordinators))
	for _, name := range coordinatorNames {
		f.KillCoordinator(name)
	}
	ctx, store := f.t.Context(), metastore.NewStore(f.Metastore)
	clusterID, _, err := store.InitializeCluster(ctx, clusterversion.Latest)
	require.NoError(f.t, err)
	txn := &metastore.Txn{Puts: []*metastore.Entry{metastore.NewPut("cluster/settings", &pb.Settings{}), metastore.NewPut("cluster/id", &pb.Counter{Value: clusterID})}}
	servers, err := store.ListServers(ctx)
	require.NoError(f.t, err)
	for _, server := range servers {
		incarnation, err := store.GetIncarnation(ctx, server.Incarnation)
		require.NoError(f.t, err)
		server.Version, server.LeaseRule, incarnation.LeaseRule = nil, pb.LeaseRule_LEASE_RULE_COORDINATORS, pb.LeaseRule_LEASE_RULE_COORDINATORS
		txn.Puts = append(txn.Puts, metastore.NewPut(metastore.FormatKey("server/", server.Id), server), metastore.NewPut(metastore.FormatKey("incarnation/", incarnation.Id), incarnation))
	}
	_, err = metastore.CommitTxn(ctx, f.Metastore, txn)
	require.NoError(f.t, err)
	return coordinatorNames
}

func (f *fixture) requireStoredVersion(expected clusterversion.Version) {
	f.t.Helper()
	_, version, err := metastore.NewStore(f.Metastore).InitializeCluster(f.t.Context(), clusterversion.Latest)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, version)
}

func TestClusterBelowTheOldestVersionIsRaisedOnlyWhenEveryServerHasStopped(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 4}, 8, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		f.killServers([]string{"server-1", "server-2", "server-3"})
		coordinatorNames := f.killCoordinatorsAtVersion1()
		f.SpawnServer("server-1")
		for _, name := range coordinatorNames {
			f.StartCoordinator(name)
		}
		time.Sleep(10 * time.Second)
		for _, name := range coordinatorNames {
			require.ErrorContains(t, context.Cause(f.Coordinators[name].GetContext()), "server-4 runs at cluster version 1; "+clusterversion.UpgradeStep)
			f.KillCoordinator(name)
		}
		f.requireStoredVersion(1)

		f.KillServer("server-4")
		for _, name := range coordinatorNames {
			f.StartCoordinator(name)
		}
		require.NoError(t, f.AwaitServer("server-1"))
		f.startServers([]string{"server-2", "server-3"})
		f.requireStoredVersion(clusterversion.V3)
		require.ErrorContains(t, f.client.FinalizeUpgrade(t.Context()), "server-4 has release 0.3.0 or earlier, which does not support cluster version 4")
		f.StartServer("server-4")
		f.requireRows()
		f.FinalizeUpgrade()
	})
}

func TestNoLeaderOrServerActsBelowTheOldestVersion(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 4}, 8, func(t *testing.T, f *fixture) {
		f.killServers([]string{"server-1"})
		coordinatorNames := f.killCoordinatorsAtVersion1()
		store := metastore.NewStore(f.Metastore)
		expectedServers, err := store.ListServers(t.Context())
		require.NoError(t, err)
		f.Fabric.Isolate("server-2") // Its probe delays the refusal until releaseCheckTimeout.
		f.SpawnServer("server-1")
		for _, name := range coordinatorNames {
			f.StartCoordinator(name)
		}
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			for name, running := range f.Coordinators {
				require.False(t, running.HasLeader(), name)
			}
		}
		servers, err := store.ListServers(t.Context())
		require.NoError(t, err)
		for index, server := range servers {
			require.Equal(t, expectedServers[index].Incarnation, server.Incarnation, server.Name)
			require.Equal(t, expectedServers[index].Live, server.Live, server.Name)
		}
	})
}
