package coordinator_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestFinalizationNeedsEveryNodeAndKeepsEarlierReleasesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		earlierServer := "server-2"
		cluster := memcluster.Start(t, memcluster.Options{ServerCount: 4, ClusterVersion: clusterversion.V3, ConfigureServer: func(config *server.Config) {
			if config.Record.Name == earlierServer {
				config.Record.Version = &pb.NodeVersion{Release: "0.5.0", MinClusterVersion: 1, MaxClusterVersion: 3}
			}
		}})
		administrator := cluster.OpenClient()
		requireRefusal := func(expectedCause string) {
			t.Helper()
			require.ErrorContains(t, administrator.FinalizeUpgrade(t.Context()), expectedCause)
			status, err := administrator.GetStatus(t.Context())
			require.NoError(t, err)
			require.EqualValues(t, clusterversion.V3, status.ClusterVersion)
		}
		requireRefusal("server-2 has release 0.5.0, which does not support cluster version 4")
		require.NoError(t, cluster.StopServer("server-2"))
		time.Sleep(time.Second)
		requireRefusal("server-2 has release 0.5.0, which does not support cluster version 4, and is down")

		earlierServer = ""
		cluster.StartServer("server-2")
		cluster.KillCoordinator("coordinator-3")
		requireRefusal("coordinator-3 does not answer")
		cluster.StartCoordinator("coordinator-3")
		require.NoError(t, cluster.StopServer("server-2")) // Its last registration counts.
		time.Sleep(2 * time.Second)
		cluster.FinalizeUpgrade()
		require.NoError(t, administrator.FinalizeUpgrade(t.Context()))
		require.NoError(t, administrator.SetSettings(t.Context(), client.Settings{BalancerPaused: true}))
		status, err := administrator.GetStatus(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, clusterversion.V4, status.ClusterVersion)
		require.Equal(t, clusterversion.Release, status.Servers[1].Version)
		require.Equal(t, clusterversion.Release, status.Coordinators[2].Version)

		earlierServer = "server-2"
		cluster.SpawnServer("server-2")
		require.ErrorContains(t, cluster.AwaitServer("server-2"), "server-2 has release 0.5.0, which does not support cluster version 4")
	})
}

func TestStopCheckNamesWhatAStopWouldEndanger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := memcluster.Start(t, memcluster.Options{ServerCount: 4})
		administrator := cluster.OpenClient()
		spec := client.TableSpec{Name: "meters", Families: []client.Family{{Name: "d"}}, SplitKeys: [][]byte{{1}, {2}, {3}, {4}, {5}, {6}, {7}}}
		require.NoError(t, administrator.CreateTable(t.Context(), spec))
		for key := range byte(8) {
			_, err := administrator.Table("meters").Mutate(t.Context(), client.NewMutation([]byte{key}).Set("d", "v", nil))
			require.NoError(t, err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, administrator.WaitUntilStoppable(ctx, "server-9"), client.ErrNotFound)
		require.NoError(t, administrator.WaitUntilStoppable(ctx, "server-1"))
		require.NoError(t, administrator.CheckStop(ctx, "coordinator-1"))

		require.NoError(t, cluster.StopServer("server-1"))
		cluster.KillCoordinator("coordinator-2")
		time.Sleep(2 * time.Second)
		status, err := administrator.GetStatus(ctx)
		require.NoError(t, err)
		fence := status.Events[slices.IndexFunc(status.Events, func(event client.Event) bool { return event.Kind == "fence" })]
		require.Contains(t, fence.Message, "it has stopped and surrendered its lease")
		err = administrator.CheckStop(ctx, "server-2")
		require.ErrorIs(t, err, client.ErrConflict)
		require.ErrorContains(t, err, "live servers would remain on 2 machines, and a write needs 3")
		require.ErrorContains(t, err, "server-1 (machine server-1) is down")
		require.ErrorContains(t, administrator.CheckStop(ctx, "coordinator-1"), "coordinator-2 does not answer; 1 of 3 coordinators would remain")
		require.NoError(t, administrator.CheckStop(ctx, "coordinator-2"))
		shortCtx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		require.ErrorContains(t, administrator.WaitUntilStoppable(shortCtx, "server-2"), "a write needs 3")

		cluster.StartServer("server-1")
		require.NoError(t, administrator.WaitUntilStoppable(ctx, "server-2"))
		counters, err := administrator.GetServerCounters(ctx, "server-2"+memcluster.ClientPort)
		require.NoError(t, err)
		require.Positive(t, counters["regiondb_regions"])
		require.Equal(t, counters["regiondb_regions"], counters["regiondb_regions_with_standby"])
	})
}

func TestFinalizationWaitsForEveryServer(t *testing.T) {
	for name, isAlreadyRaised := range map[string]bool{"first request": false, "repeated request": true} {
		// The server that forwards the request has the catalog before it replies.
		for _, delayedServer := range []string{"server-1", "server-2", "server-3", "server-4"} {
			t.Run(name+", "+delayedServer, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					cluster := memcluster.Start(t, memcluster.Options{ServerCount: 4, ClusterVersion: clusterversion.V3})
					administrator := cluster.OpenClient()
					time.Sleep(time.Second)
					cluster.DelayLinks(delayedServer, []string{"coordinator-1", "coordinator-2", "coordinator-3"}, 50*time.Millisecond)
					if isAlreadyRaised {
						require.NoError(t, metastore.NewStore(cluster.Metastore).RaiseClusterVersion(t.Context(), clusterversion.Latest))
					}
					require.NoError(t, administrator.FinalizeUpgrade(t.Context()))
					for name, running := range cluster.Servers {
						require.Equal(t, clusterversion.Latest, running.GetClusterVersion(), name)
					}
				})
			})
		}
	}
}
