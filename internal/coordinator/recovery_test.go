package coordinator_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/wal"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

func TestKilledServersRegionsMoveTogetherAfterItsLease(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 6}, 72, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		time.Sleep(3 * time.Second)
		before := f.listRegions()
		killTime, remainingLease := time.Now(), f.Servers["server-2"].GetRemainingLease()
		require.Positive(t, remainingLease)
		f.KillServer("server-2")
		f.requireRows()
		outage := time.Since(killTime)
		t.Log("simulated outage:", outage)
		require.Greater(t, outage, remainingLease)
		require.Less(t, outage, 500*time.Millisecond)

		versions, owners := map[int64]bool{}, map[string]bool{}
		for index, region := range f.listRegions() {
			if before[index].Server != "server-2" {
				require.Equal(t, before[index].Route.Epoch, region.Route.Epoch)
				continue
			}
			versions[region.Route.Version], owners[region.Server] = true, true
			require.Equal(t, pb.RouteCause_ROUTE_CAUSE_FAILURE, region.Route.Cause)
			require.Contains(t, f.listFileHolders(region), region.Server)
		}
		require.Len(t, versions, 1)
		require.GreaterOrEqual(t, len(owners), 4)
		require.NotZero(t, f.getStatus().UnderReplicatedCount)

		f.waitUntilHealthy()
		f.waitUntil("the dead incarnation is deleted", func() bool { return f.countKeys("incarnation/") == 5 })
		f.requireRows()
		require.Equal(t, uint64(1), f.getLeaderCounters().FenceCount.Load())
	})
}

func TestIsolatedServerIsRecoveredAndRejoins(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 5}, 10, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		f.Fabric.Isolate("server-1")
		f.writeRows("during the cut")
		require.Zero(t, f.countRegionsByServer()["server-1"])
		f.Fabric.Heal()
		f.waitUntil("it has regions again", func() bool { return f.countRegionsByServer()["server-1"] == 2 })
		f.requireRows()
	})
}

func TestIsolatedLeaderFencesNobody(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 3, func(t *testing.T, f *fixture) {
		f.Fabric.Isolate("coordinator-1")
		time.Sleep(10 * time.Second)
		f.writeRows("value")
		f.Fabric.Heal()
		time.Sleep(3 * time.Second)
		require.Zero(t, f.getLeaderCounters().FenceCount.Load())
	})
}

func TestSecondFailureDuringRecovery(t *testing.T) {
	for _, delay := range []time.Duration{0, 3 * time.Millisecond, 400 * time.Millisecond, 850 * time.Millisecond, 905 * time.Millisecond} {
		t.Run(fmt.Sprint("server after ", delay), func(t *testing.T) {
			runCluster(t, memcluster.Options{ServerCount: 5}, 20, func(_ *testing.T, f *fixture) {
				f.writeFilesAndLog()
				f.KillServer("server-1")
				time.Sleep(delay)
				f.KillServer("server-2")
				f.requireRows()
				f.writeRows("after")
			})
		})
		t.Run(fmt.Sprint("leader after ", delay), func(t *testing.T) {
			runCluster(t, memcluster.Options{ServerCount: 5}, 20, func(_ *testing.T, f *fixture) {
				f.writeFilesAndLog()
				f.KillServer("server-1")
				time.Sleep(delay)
				f.KillCoordinator("coordinator-1")
				f.SetLeader("coordinator-2")
				f.requireRows()
			})
		})
	}
}

// loseReplies gives a third of the writing transactions an unknown outcome.
func loseReplies(_ context.Context, txn *metastore.Txn, next func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
	result, err := next()
	if len(txn.Puts)+len(txn.Deletes) > 0 && rand.IntN(3) == 0 {
		return nil, errors.New("the reply was lost")
	}
	return result, err
}

func TestUnknownMetastoreOutcomes(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 5, Interceptor: loseReplies}, 20, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		for index := range 5 {
			require.NoError(t, f.table.MergeRegion(t.Context(), formatKey(0)))
			name := fmt.Sprint("server-", index+1)
			f.KillServer(name)
			f.requireRows()
			f.StartServer(name)
		}
		f.waitUntilHealthy()
		require.Len(t, f.requireAllOpen(), 15)
	})
}

func TestRestartedClusterKeepsItsAssignment(t *testing.T) {
	stops := map[string]func(*fixture, string){
		"kill": (*fixture).KillServer,
		"stop": func(f *fixture, name string) { require.NoError(f.t, f.StopServer(name)) },
	}
	for description, stop := range stops {
		t.Run(description, func(t *testing.T) {
			runCluster(t, memcluster.Options{ServerCount: 6}, 24, func(t *testing.T, f *fixture) {
				f.writeFilesAndLog()
				expectedCounts, names := f.countRegionsByServer(), slices.Sorted(maps.Keys(f.Servers))
				f.SetLeader("")
				time.Sleep(time.Second)
				for _, name := range names {
					stop(f, name)
				}
				f.SetLeader("coordinator-1")
				time.Sleep(5 * time.Second)
				require.Equal(t, uint64(24), f.getStatus().UnavailableRegionCount)
				for _, name := range names {
					f.StartServer(name)
					time.Sleep(500 * time.Millisecond)
				}
				f.requireRows()
				require.Equal(t, expectedCounts, f.countRegionsByServer())
			})
		})
	}
}

// killFirstRegionsHolders kills the three servers with the first region's file,
// and waits until the status names them.
func killFirstRegionsHolders(f *fixture) []string {
	names := f.listFileHolders(f.listRegions()[0])
	for _, name := range names {
		f.KillServer(name)
	}
	f.waitUntil("the status names the machines", func() bool {
		awaited := strings.Join(f.getStatus().Blockers, "\n")
		return !slices.ContainsFunc(names, func(name string) bool { return !strings.Contains(awaited, "machine "+name) })
	})
	return names
}

func TestAwaitedRegionsDoNotDelayOthers(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 8}, 48, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		names := killFirstRegionsHolders(f)
		time.Sleep(5 * time.Second)
		first := f.listRegions()[0]
		require.Nil(t, first.Report)
		require.Contains(t, first.Transition, "await")
		require.NotZero(t, f.getLeaderCounters().RecoveredRegionCount.Load())
		lostRegions := slices.DeleteFunc(f.listRegions(), func(region *pb.RegionStatus) bool {
			return slices.ContainsFunc(f.listFileHolders(region), func(holder string) bool { return !slices.Contains(names, holder) })
		})
		require.Len(t, lostRegions, int(f.getStatus().UnavailableRegionCount))

		for _, name := range names {
			f.StartServer(name)
		}
		f.requireRows()
		f.waitUntilHealthy()
	})
}

func TestAcceptedDataLossNeedsEveryHolderAndSurvivesTheLeader(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 6}, 12, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		require.ErrorContains(t, f.client.AcceptDataLoss(t.Context(), "server-1"), "is live")
		names := killFirstRegionsHolders(f)
		for _, name := range names[:2] {
			require.NoError(t, f.client.AcceptDataLoss(t.Context(), name))
		}
		f.SetLeader("coordinator-2")
		time.Sleep(5 * time.Second)
		require.Nil(t, f.listRegions()[0].Report)

		require.NoError(t, f.client.AcceptDataLoss(t.Context(), names[2]))
		f.waitUntilHealthy()
		f.writeRows("after the loss")
		f.requireRows()
	})
}

// acceptLossAndRestart declares the data of stopped servers lost, and starts them on empty disks at once.
func (f *fixture) acceptLossAndRestart(names []string) {
	for _, name := range names {
		f.waitUntilFenced(name)
		require.NoError(f.t, f.client.AcceptDataLoss(f.t.Context(), name))
	}
	for _, name := range names {
		delete(f.Disks, name)
		f.SpawnServer(name)
	}
	f.waitUntilHealthy()
	f.writeRows("after the loss")
	f.requireRows()
}

func TestAcceptedLossOfFinalLogSurvivesRestartOfItsServers(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 6, func(t *testing.T, f *fixture) {
		f.writeRows("logged")
		// Two machines cannot flush, so the regions keep needing the final log.
		f.KillServer("server-1")
		f.requireRows()
		f.KillServer("server-2")
		f.KillServer("server-3")
		f.StartServer("server-4")
		config := f.GetClientConfig()
		config.Seeds = []string{"server-4" + memcluster.ClientPort}
		var err error
		f.client, err = client.Open(config)
		require.NoError(t, err)
		defer f.client.Close()
		f.acceptLossAndRestart([]string{"server-1", "server-2", "server-3"})
	})
}

func TestAcceptedLossOfFilesSurvivesRestartOfTheirServers(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 6}, 12, func(_ *testing.T, f *fixture) {
		f.writeFilesAndLog()
		f.acceptLossAndRestart(killFirstRegionsHolders(f))
	})
}

func failWrites(operation memfs.Operation, _ string) error {
	if operation == memfs.OperationWrite || operation == memfs.OperationSync {
		return errors.New("input/output error")
	}
	return nil
}

func TestServerWithoutRouteToPeersGivesUpItsRegions(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 5}, 10, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		f.Fabric.Partition([]string{"server-1"}, []string{"server-2", "server-3", "server-4", "server-5"})
		f.writeRows("during the partition")
		time.Sleep(20 * time.Second)
		require.Zero(t, f.countRegionsByServer()["server-1"])
		require.LessOrEqual(t, f.getLeaderCounters().FenceCount.Load(), uint64(1))
		f.requireRows()
	})
}

func TestServerWithoutRouteToPeersAndLeaderGivesUpItsRegions(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 5}, 10, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		f.Fabric.Partition([]string{"server-1"}, []string{"coordinator-1", "server-2", "server-3", "server-4", "server-5"})
		start := time.Now()
		f.writeRows("during the partition")
		require.Less(t, time.Since(start), 30*time.Second)
		time.Sleep(2 * time.Minute)
		require.Zero(t, f.countRegionsByServer()["server-1"])
		require.Zero(t, f.getLeaderCounters().FenceCount.Load())
		f.requireRows()
	})
}

func TestLeaderWithoutRouteToMostServersFencesNobody(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 5}, 10, func(t *testing.T, f *fixture) {
		f.Fabric.Partition([]string{"coordinator-1"}, []string{"server-1", "server-2", "server-3"})
		time.Sleep(time.Minute)
		f.writeRows("during the partition")
		f.Fabric.Heal()
		time.Sleep(10 * time.Second)
		require.Zero(t, f.getLeaderCounters().FenceCount.Load())
	})
}

func TestServerWithFailingDiskGivesUpItsRegions(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 5}, 10, func(_ *testing.T, f *fixture) {
		f.Disks["server-1"].SetFault(failWrites)
		f.waitUntil("it has no regions", func() bool {
			f.writeFilesAndLog()
			time.Sleep(time.Second)
			return f.countRegionsByServer()["server-1"] == 0
		})
		f.requireRows()
	})
}

func TestSharedImpairmentFencesNobody(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 5}, 10, func(t *testing.T, f *fixture) {
		f.writeRows("value")
		for _, disk := range f.Disks {
			disk.SetFault(failWrites)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		require.Error(t, f.table.Flush(ctx))
		for _, server := range f.getStatus().Servers {
			require.NotEmpty(t, server.Impairment)
		}
		require.Zero(t, f.getLeaderCounters().FenceCount.Load())
		f.requireRows()
	})
}

func TestUndropSucceedsSoonAfterASharedImpairmentEnds(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 5}, 10, func(t *testing.T, f *fixture) {
		f.writeRows("value")
		for _, disk := range f.Disks {
			disk.SetFault(failWrites)
		}
		flushContext, cancelFlush := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancelFlush()
		require.Error(t, f.table.Flush(flushContext))
		for _, disk := range f.Disks {
			disk.SetFault(nil)
		}
		require.NoError(t, f.table.Drop(t.Context()))
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		require.NoError(t, f.table.Undrop(ctx))
		f.requireRows()
	})
}

func TestDeadLogIsRepairedWhileManifestsNeedIt(t *testing.T) {
	var isFlushBlocked atomic.Bool
	blockFlushes := func(_ context.Context, txn *metastore.Txn, next func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
		isFlush := txn.Background && len(txn.Puts) > 0 && strings.HasPrefix(txn.Puts[0].Key, "manifest/")
		if isFlush && isFlushBlocked.Load() {
			return nil, errors.New("manifest commits are blocked")
		}
		return next()
	}
	runCluster(t, memcluster.Options{ServerCount: 8, Interceptor: blockFlushes}, 8, func(t *testing.T, f *fixture) {
		isFlushBlocked.Store(true)
		f.writeRows("only in a log")
		// Later failures take copies of the logs that earlier ones left behind.
		names := slices.Sorted(maps.Keys(f.Servers))
		for _, name := range names[:5] {
			f.KillServer(name)
			f.requireRows()
			f.waitUntil("no log has a copy on "+name, func() bool {
				index := slices.IndexFunc(f.getStatus().Servers, func(s *pb.ServerStatus) bool { return s.Server.Name == name })
				isReferenced, err := wal.IsServerReferenced(t.Context(), wal.Environment{Metastore: f.Metastore}, f.getStatus().Servers[index].Server.Id)
				require.NoError(t, err)
				return !isReferenced
			})
		}
		require.Greater(t, f.countKeys("incarnation/"), 3)

		isFlushBlocked.Store(false)
		f.waitUntil("the dead incarnations are deleted", func() bool { return f.countKeys("incarnation/") == 3 })
		f.requireRows()
	})
}

func TestStatusNamesTooFewMachinesForWrites(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 0, func(t *testing.T, f *fixture) {
		require.Empty(t, f.getStatus().Blockers)
		f.KillServer("server-1")
		f.waitUntil("the status names the machine count", func() bool {
			return slices.Contains(f.getStatus().Blockers, "writes need live servers with 3 distinct machine ids, and there are 2")
		})
	})
}
