package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// getConcurrently reads every key, each of which holds itself, at once.
func getConcurrently(t *testing.T, table *Table, keys []string) {
	var group sync.WaitGroup
	for _, key := range keys {
		group.Go(func() {
			actual, err := table.Get(t.Context(), []byte(key), nil)
			assert.NoError(t, err)
			assert.Equal(t, key, string(actual.GetValue("f", "q")))
		})
	}
	group.Wait()
}

func TestColdStartLoadsLargeTableInFewBatches(t *testing.T) {
	runWithCluster(t, formatKeys(130_000, 1), func(t *testing.T, cluster *fakeCluster, table *Table) {
		keys := formatKeys(500, 260)
		cluster.putRows(keys...)
		getConcurrently(t, table, keys)
		require.Equal(t, Counters{CatalogRequestCount: 4}, table.client.GetCounters())
		time.Sleep(time.Hour)
		require.EqualValues(t, 4, table.client.GetCounters().CatalogRequestCount, "an idle client sent a request")
	})
}

func TestFailoverCostsOnePollAndNoDelay(t *testing.T) {
	for name, injectFault := range map[string]func(*fakeCluster){
		"kill":  func(cluster *fakeCluster) { cluster.fabric.CrashHost("server-2") },
		"pause": func(cluster *fakeCluster) { cluster.fabric.Isolate("server-2") },
	} {
		t.Run(name, func(t *testing.T) {
			keys := formatKeys(400, 1)
			runWithCluster(t, keys, func(t *testing.T, cluster *fakeCluster, table *Table) {
				cluster.putRows(keys...)
				getConcurrently(t, table, keys)
				injectFault(cluster)
				start := time.Now()
				var recovery sync.WaitGroup
				recovery.Go(func() {
					time.Sleep(300 * time.Millisecond)
					cluster.assignRange("", keys[0], 3, pb.RouteCause_ROUTE_CAUSE_MOVE) // must not end the poll
					cluster.recoverServer(2)
				})
				getConcurrently(t, table, keys)
				require.Less(t, time.Since(start), 1825*time.Millisecond, "virtual time; the last batch is published at 1820 ms")
				recovery.Wait()
				time.Sleep(time.Minute)
				require.EqualValues(t, 2, table.client.GetCounters().CatalogRequestCount, "one load and one poll")
				require.Zero(t, table.client.GetCounters().RedirectCount)
			})
		})
	}
}

func TestPollLeavesSilentAndStaleServers(t *testing.T) {
	for name, injectFault := range map[string]func(*fakeCluster, uint64){
		"silent": func(cluster *fakeCluster, serverID uint64) { cluster.fabric.Isolate(getHostName(serverID)) },
		"silent during the poll": func(cluster *fakeCluster, serverID uint64) {
			time.AfterFunc(10*time.Millisecond, func() { cluster.fabric.Isolate(getHostName(serverID)) })
		},
		"stale": (*fakeCluster).restartServer,
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
				tables := make([]*Table, 30) // Each polls a random server.
				for index := range tables {
					tables[index] = cluster.openTable("client", Config{})
					requireValue(t, tables[index], "b", "")
				}
				cluster.putRows("b")
				cluster.cutOffServers = map[uint64]bool{4: true}
				injectFault(cluster, 4)
				cluster.fabric.CrashHost("server-2")
				start := time.Now()
				var group sync.WaitGroup
				for _, table := range tables {
					group.Go(func() {
						getConcurrently(t, table, []string{"b"})
						assert.Less(t, time.Since(start), 1510*time.Millisecond, "virtual time; the route is published at 1500 ms")
						assert.LessOrEqual(t, table.client.GetCounters().CatalogRequestCount, uint64(1+2))
					})
				}
				cluster.recoverServer(2)
				group.Wait()
			})
		})
	}
}

func TestClientRefusesClusterThatWasCreatedAgain(t *testing.T) {
	runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, table *Table) {
		requireValue(t, table, "a", "")
		cluster.clusterID, cluster.replica, cluster.tableID = 2, catalog.NewReplica(), 0
		for serverID := range uint64(testServerCount) {
			cluster.restartServer(serverID + 1)
		}
		cluster.createTable([]string{"b"})

		_, err := table.Mutate(t.Context(), newSet("a", "misplaced"))
		require.ErrorContains(t, err, "of cluster 2, expected cluster 1")
		_, err = table.client.Table("other").Get(t.Context(), []byte("a"), nil)
		require.ErrorIs(t, err, ErrUnavailable)
		require.ErrorIs(t, table.Purge(t.Context()), ErrUnavailable)
		require.Zero(t, cluster.getRequestCount(rpc.MethodAdmin))
		requireValue(t, cluster.openTable("client", Config{}), "a", "")
	})
}

func TestPollReturnsFirstRegionsWhenOthersLag(t *testing.T) {
	runWithCluster(t, formatKeys(8, 1), func(t *testing.T, cluster *fakeCluster, table *Table) {
		requireValue(t, table, "000001", "")
		cluster.fabric.CrashHost("server-2")
		cluster.publishServer(2, false)
		cluster.assignRange("000001", "000002", 3, pb.RouteCause_ROUTE_CAUSE_FAILURE)
		start := time.Now()
		requireValue(t, table, "000001", "")
		require.Less(t, time.Since(start), 250*time.Millisecond)
	})
}

func TestRedirectNeedsNoCatalogRequest(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		cluster.putRows("a")
		requireValue(t, table, "a", "a")
		cluster.startServer(9)
		cluster.assignRange("", "", 9, pb.RouteCause_ROUTE_CAUSE_MOVE)
		requireValue(t, table, "a", "a")
		require.Equal(t, Counters{CatalogRequestCount: 1, RedirectCount: 1, RetryCount: 1}, table.client.GetCounters())
	})
}

func TestDrainCostsFewRedirects(t *testing.T) {
	for _, testCase := range []struct{ regionCount, maxRedirectCount, maxCatalogRequestCount int }{{400, 1, 2}, {8000, 16, 3}} {
		keys := formatKeys(testCase.regionCount, 1)
		runWithCluster(t, keys, func(t *testing.T, cluster *fakeCluster, table *Table) {
			cluster.putRows(keys...)
			requireValue(t, table, keys[0], keys[0])
			cluster.startServer(8)
			cluster.startServer(9)
			// The second drain must not repeat the routes of the first.
			for _, drainedID := range []uint64{2, 3} {
				for index, route := range cluster.replica.GetSnapshot().ListRoutesOf(drainedID, 0) {
					cluster.assignRange(string(route.StartKey), string(route.EndKey), uint64(8+index%2), pb.RouteCause_ROUTE_CAUSE_MOVE)
				}
				initialCount := table.client.GetCounters().RedirectCount
				for _, index := range rand.Perm(len(keys)) {
					requireValue(t, table, keys[index], keys[index])
				}
				require.LessOrEqual(t, int(table.client.GetCounters().RedirectCount-initialCount), testCase.maxRedirectCount)
			}
			require.LessOrEqual(t, int(table.client.GetCounters().CatalogRequestCount), testCase.maxCatalogRequestCount,
				"the load, the poll that reports the added servers, and in a long run its renewal")
		})
	}
}

func TestMergedRegionReplacesCachedInnerRegions(t *testing.T) {
	runWithCluster(t, []string{"b", "c"}, func(t *testing.T, cluster *fakeCluster, table *Table) {
		requireValue(t, table, "c1", "")
		cluster.assignRange("", "", 1, pb.RouteCause_ROUTE_CAUSE_MERGE)
		for range 1000 {
			requireValue(t, table, "c1", "")
		}
		requireValue(t, table, "b1", "")
		require.Equal(t, Counters{CatalogRequestCount: 1, RedirectCount: 1, RetryCount: 1}, table.client.GetCounters())
	})
}

func TestOverloadEvictsNothingAndEndsWithTypedError(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		cluster.fabric.SetDelay(0, 0) // No attempt is in flight at the deadline.
		cluster.setIntercept(func(uint64, rpc.Method, func() ([]byte, error)) ([]byte, error) {
			return nil, rpc.Errorf(rpc.CodeOverloaded, "queue is full")
		})
		_, err := table.Mutate(t.Context(), NewMutation([]byte("a")).Set("f", "q", nil))
		require.ErrorIs(t, err, ErrOverloaded)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NotErrorIs(t, err, ErrOutcomeUnknown)
		require.ErrorContains(t, err, "queue is full")
		require.EqualValues(t, 2, table.client.GetCounters().CatalogRequestCount, "one load and the standing poll")
		require.Less(t, cluster.getRequestCount(rpc.MethodMutate), 300)
	})
}

func TestRequestOutlastsPartitionWithoutFailover(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		cluster.putRows("a")
		requireValue(t, table, "a", "a")
		cluster.fabric.Isolate("client")
		time.AfterFunc(25*time.Second, cluster.fabric.Heal)
		requireValue(t, table, "a", "a")
	})
}

func TestColdStartPassesSilentSeeds(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		cluster.fabric.Partition([]string{"client"}, []string{"server-2", "server-3", "server-4"})
		requireValue(t, table, "a", "")
	})
}

func TestRefusingSeedsFailAtOnce(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		for serverID := range uint64(testServerCount) {
			cluster.fabric.CrashHost(getHostName(serverID + 1))
		}
		_, err := table.Get(t.Context(), []byte("a"), nil)
		require.ErrorIs(t, err, ErrUnavailable)
		require.NotErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestAdminClientWaitsForTheRestartOfAllServers(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		require.NoError(t, table.Compact(t.Context()))
		for serverID := range uint64(testServerCount) {
			cluster.fabric.CrashHost(getHostName(serverID + 1))
		}
		time.AfterFunc(5*time.Second, func() { cluster.startServer(1) })
		require.NoError(t, table.Compact(t.Context()))
	})
}

func TestClientWithOnlyRefusedCallsWaitsForTheRestartOfAllServers(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		_, err := table.client.Table("absent").Get(t.Context(), []byte("a"), nil)
		require.ErrorIs(t, err, ErrTableNotFound)
		for serverID := range uint64(testServerCount) {
			cluster.fabric.CrashHost(getHostName(serverID + 1))
		}
		time.AfterFunc(5*time.Second, func() { cluster.startServer(1) })
		require.NoError(t, table.Compact(t.Context()))
	})
}

func TestHandleFollowsTableName(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		cluster.putRows("a")
		requireValue(t, table, "a", "a")
		cluster.createTable([]string{"a"})
		requireValue(t, table, "a", "")
		cluster.publishDelta(&pb.CatalogDelta{HasTables: true})
		_, err := table.Get(t.Context(), []byte("a"), nil)
		require.ErrorIs(t, err, ErrTableNotFound)
		require.ErrorIs(t, err, ErrNotFound)
	})
}

func TestCloseEndsWaitingRequests(t *testing.T) {
	runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, table *Table) {
		requireValue(t, table, "a", "")
		cluster.fabric.CrashHost("server-1")
		cluster.fabric.Isolate("server-2")
		time.AfterFunc(1500*time.Millisecond, func() { _ = table.client.Close() })
		var group sync.WaitGroup
		for _, key := range []string{"a", "b"} {
			group.Go(func() {
				_, err := table.Get(t.Context(), []byte(key), nil)
				assert.ErrorIs(t, err, ErrClosed)
			})
		}
		group.Wait()
	})
}

func TestCatalogIsReadableAsTable(t *testing.T) {
	runWithCluster(t, []string{"b", "c"}, func(t *testing.T, cluster *fakeCluster, table *Table) {
		system := table.client.Table(clientrpc.SystemTableName)
		require.Equal(t, []string{"readings,", "readings,b", "readings,c"}, scanKeys(t, system, Range{}, ScanOptions{PageRows: 1}, nil))
		cluster.fabric.CrashHost("server-1")
		cluster.fabric.CrashHost("server-2")
		inner := Range{Start: []byte("readings,a"), End: []byte("z")}
		require.Equal(t, []string{"readings,c", "readings,b"}, scanKeys(t, system, inner, ScanOptions{Reverse: true, PageRows: 1}, nil))
		actual, err := system.Get(t.Context(), []byte("readings,b"), nil)
		require.NoError(t, err)
		require.Equal(t, "server-2", string(actual.GetValue("route", "server")))
		require.Equal(t, "c", string(actual.GetValue("route", "end_key")))
	})
}

func TestAdminChangeWaitsForLiveServerButLeavesSilentOne(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		cluster.interceptOnce(clientrpc.Admin.Method, func(uint64, func() ([]byte, error)) ([]byte, error) {
			time.Sleep(30 * time.Second)
			return nil, nil
		})
		require.NoError(t, table.Compact(t.Context()))
		require.Equal(t, 1, cluster.getRequestCount(clientrpc.Admin.Method))

		cluster.interceptOnce(clientrpc.Admin.Method, func(serverID uint64, _ func() ([]byte, error)) ([]byte, error) {
			cluster.fabric.Isolate(getHostName(serverID))
			return nil, errors.New("never delivered")
		})
		require.NoError(t, table.Compact(t.Context()))
		require.Equal(t, 3, cluster.getRequestCount(clientrpc.Admin.Method))
	})
}

func TestInvalidArgumentsSendNothing(t *testing.T) {
	_, err := Open(Config{Seeds: []string{"no-port"}})
	require.ErrorIs(t, err, ErrInvalid)
	runWithCluster(t, nil, func(t *testing.T, _ *fakeCluster, table *Table) {
		_, err := table.Get(t.Context(), nil, nil)
		require.ErrorIs(t, err, ErrInvalid)
		_, err = table.Mutate(t.Context(), NewMutation([]byte("a")))
		require.ErrorIs(t, err, ErrInvalid)
		require.ErrorIs(t, table.Grant(t.Context(), "billing", "all"), ErrInvalid)
		require.ErrorIs(t, table.Alter(t.Context(), TableChange{SetFamilies: []Family{{Name: "f", MaxVersions: -1}}}), ErrInvalid)
		require.Zero(t, table.client.GetCounters())
	})
}

func TestRouteToRemovedServerIsReplaced(t *testing.T) {
	runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, table *Table) {
		cluster.fabric.CrashHost("server-2")
		cluster.publishDelta(&pb.CatalogDelta{RemovedServerIds: []uint64{2}})
		var recovery sync.WaitGroup
		recovery.Go(func() {
			time.Sleep(3 * time.Second)
			cluster.assignRange("b", "", 3, pb.RouteCause_ROUTE_CAUSE_FAILURE)
		})
		requireValue(t, table, "b", "")
		recovery.Wait()
	})
}
