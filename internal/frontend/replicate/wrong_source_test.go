package replicate

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestWrongClustersEndNoRunningReplication(t *testing.T) {
	runSites(t, func(f *fixture) {
		result, third := f.startProcess(), startSite(f.T, memcluster.Options{})
		require.NoError(f, third.client.CreateTable(f.Context(), client.TableSpec{Name: tableName, Families: []client.Family{{Name: "a"}}, ChangeRetention: time.Minute}))
		for _, sites := range [][2]site{{f.destination, f.destination}, {f.source, f.source}, {f.destination, f.source}, {third, f.destination}} {
			err := Run(f.Context(), sites[0].client, sites[1].client, tableName, newOptions(true))
			require.ErrorContains(f, err, "check --cluster and --to")
			require.NotContains(f, err.Error(), "drop it")
		}
		f.putRow(f.source.table, "1", "later")
		time.Sleep(3 * time.Second)
		require.Empty(f, result)
		f.requireEqualTables()
	})
}

func TestFirstCopyToEarlierClusterVersionIsRefusedBeforeItsTransfer(t *testing.T) {
	runSites(t, func(f *fixture) {
		f.destination = startSite(f.T, memcluster.Options{ClusterVersion: clusterversion.V3})
		require.ErrorContains(f, f.runOnce(), "upgrade the destination first")
		f.destination.FinalizeUpgrade()
		require.NoError(f, f.runOnce())
		f.requireEqualTables()
	})
}

func TestSourceWithAnotherHistoryChangesNoCopy(t *testing.T) {
	runSites(t, func(f *fixture) {
		var isReplaced atomic.Bool
		f.source = startSite(f.T, memcluster.Options{Interceptor: memcluster.NewHistoryReplacer(&isReplaced)})
		require.NoError(f, f.source.client.CreateTable(f.Context(), client.TableSpec{Name: tableName, Families: []client.Family{{Name: "a"}}, ChangeRetention: time.Minute}))
		f.putRow(f.source.table, "0", "first")
		result := f.startProcess()
		expectedRows := f.scanRows(f.destination.table)
		isReplaced.Store(true)
		time.Sleep(2 * historyInterval)
		f.putRow(f.source.table, "1", "later")
		time.Sleep(historyInterval)
		require.Len(f, result, 1)
		require.ErrorIs(f, <-result, consumer.ErrOtherHistory)
		require.ErrorIs(f, f.runOnce(), consumer.ErrOtherHistory)
		require.Equal(f, expectedRows, f.scanRows(f.destination.table))
	})
}

func TestRoundAfterARestartOfTheSourceAwaitsItsHistory(t *testing.T) {
	for _, isReverted := range []bool{false, true} {
		for _, leaderDelay := range []time.Duration{0, time.Minute} {
			t.Run(fmt.Sprintf("isReverted=%t,leaderDelay=%v", isReverted, leaderDelay), func(t *testing.T) {
				runSites(t, func(f *fixture) {
					var isReplaced, isBlocked atomic.Bool
					f.source = startSite(f.T, memcluster.Options{HasSupervisors: true, Interceptor: memcluster.NewPositionBlocker(&isBlocked, memcluster.NewHistoryReplacer(&isReplaced))})
					require.NoError(f, f.source.client.CreateTable(f.Context(), client.TableSpec{Name: tableName, Families: []client.Family{{Name: "a"}}, ChangeRetention: time.Hour}))
					f.putRow(f.source.table, "0", "first")
					require.NoError(f, f.runOnce())
					result := f.startProcess()
					time.Sleep(time.Second / 2)
					expectedRows := f.scanRows(f.destination.table)
					isReplaced.Store(isReverted)
					isBlocked.Store(leaderDelay > 0)
					f.source.RestartInNewEpoch(nil)
					f.putRow(f.source.OpenClient().Table(tableName), "1", "later")
					time.Sleep(leaderDelay)
					isBlocked.Store(false)
					time.Sleep(10 * time.Second)
					if isReverted {
						require.Len(f, result, 1)
						require.ErrorIs(f, <-result, consumer.ErrOtherHistory)
						require.Equal(f, expectedRows, f.scanRows(f.destination.table))
					} else {
						require.Empty(f, result)
						f.requireEqualTables()
					}
				})
			})
		}
	}
}

func TestNewConnectionsWithinAnEpochNeedNoLeader(t *testing.T) {
	runSites(t, func(f *fixture) {
		require.NoError(f, f.source.table.Alter(f.Context(), client.TableChange{ChangeRetention: new(time.Hour)}))
		f.source.RestartInNewEpoch(nil)
		result := f.startProcess()
		time.Sleep(historyInterval)
		owner := f.source.FindOwner(tableName, []byte("0"))
		f.source.KillCoordinator("coordinator-1")
		f.source.Fabric.Block(memcluster.ClientHost, owner)
		time.Sleep(time.Minute)
		f.source.Fabric.Heal()
		f.putRow(f.source.table, "0", "later")
		time.Sleep(10 * time.Second)
		if len(result) > 0 {
			require.FailNow(f, "the process has ended", "%v", <-result)
		}
		f.requireEqualTables()
	})
}

func TestProcessesWaitWhileEveryServerOfTheSourceIsStarting(t *testing.T) {
	for name, outage := range map[string]time.Duration{"before the process": 20 * time.Second, "during the process": 90 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runSites(t, func(f *fixture) {
				require.NoError(f, f.source.table.Alter(f.Context(), client.TableChange{ChangeRetention: new(time.Hour)}))
				var result <-chan error
				if name == "during the process" {
					result = f.startProcess()
				}
				names := slices.Sorted(maps.Keys(f.source.Servers))
				f.source.KillCoordinator("coordinator-1")
				for _, name := range names {
					f.source.KillServer(name)
					f.source.SpawnServer(name)
				}
				if time.Sleep(time.Second); result == nil {
					f.source.client = f.source.OpenClient()
					result = f.startProcess()
				}
				time.Sleep(outage)
				f.source.StartCoordinator("coordinator-1")
				for _, name := range names {
					require.NoError(f, f.source.AwaitServer(name))
				}
				f.putRow(f.source.table, "1", "later")
				time.Sleep(20 * time.Second)
				if len(result) > 0 {
					require.FailNow(f, "the process has ended", "%v", <-result)
				}
				f.requireEqualTables()
			})
		})
	}
}
