package client

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// openPollingTables returns clients with standing polls, each on a random server.
func openPollingTables(t *testing.T, cluster *fakeCluster, clientCount int) []*Table {
	cluster.putRows("b")
	tables := make([]*Table, clientCount)
	for index := range tables {
		tables[index] = cluster.openTable("client", Config{})
	}
	time.Sleep(2 * firstPollDelay)
	for _, table := range tables {
		requireValue(t, table, "b", "b")
	}
	time.Sleep(time.Second)
	return tables
}

func countCatalogRequests(tables []*Table) (requestCount int) {
	for _, table := range tables {
		requestCount += int(table.client.GetCounters().CatalogRequestCount)
	}
	return requestCount
}

func TestRequestAfterTheFailoverOfASilentServerDoesNotWait(t *testing.T) {
	runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		tables := openPollingTables(t, cluster, 40)
		initialPollCount := int(cluster.services[2].GetCounters().PollCount)
		require.NotZero(t, initialPollCount)
		cluster.fabric.Isolate("server-2")
		cluster.recoverServer(2)
		for _, table := range tables {
			start := time.Now()
			requireValue(t, table, "b", "b")
			require.Less(t, time.Since(start), 5*time.Millisecond)
		}
		time.Sleep(time.Second)
		require.LessOrEqual(t, countCatalogRequests(tables), 3*len(tables)+initialPollCount,
			"each client has a load, a poll and its renewal, and the polls of the silent server move once")
	})
}

func TestFailoverReroutesARequestBeforeItsSilenceTimeout(t *testing.T) {
	runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		tables := openPollingTables(t, cluster, 10)
		cluster.fabric.Isolate("server-2")
		var group sync.WaitGroup
		for _, table := range tables {
			group.Go(func() {
				time.Sleep(1490 * time.Millisecond) // The route is published at 1500 ms.
				start := time.Now()
				getConcurrently(t, table, []string{"b"})
				assert.Less(t, time.Since(start), 12*time.Millisecond)
			})
		}
		cluster.recoverServer(2)
		group.Wait()
	})
}

func TestStandingPollIsRenewedOnlyWhileTheClientIsActive(t *testing.T) {
	runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		table := openPollingTables(t, cluster, 1)[0]
		for start := time.Now(); time.Since(start) < 5*catalog.StandingPollDuration/2; time.Sleep(time.Second) {
			requireValue(t, table, "b", "b")
		}
		time.Sleep(time.Hour)
		require.EqualValues(t, 1+3, table.client.GetCounters().CatalogRequestCount)
	})
}

func TestClientThatIsCutFromALiveServerLearnsOfAMove(t *testing.T) {
	runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		table := openPollingTables(t, cluster, 1)[0]
		cluster.fabric.Isolate("server-2")
		cluster.assignRange("b", "", 3, pb.RouteCause_ROUTE_CAUSE_MOVE)
		start := time.Now()
		requireValue(t, table, "b", "b")
		require.Less(t, time.Since(start), 2*catalog.PollDuration+time.Second)
	})
}

func TestPollReportsAddedAndRemovedServers(t *testing.T) {
	runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		table := openPollingTables(t, cluster, 1)[0]
		cluster.startServer(9)
		time.Sleep(catalog.StandingPollDuration)
		require.Len(t, table.client.router.cache.Load().servers, testServerCount+1)

		requireValue(t, table, "b", "b")
		cluster.publishDelta(&pb.CatalogDelta{RemovedServerIds: []uint64{4}})
		time.Sleep(time.Second)
		require.Len(t, table.client.router.cache.Load().servers, testServerCount)
	})
}

// A third of the polls are on the silent rack, and most of those not on the server of the request.
func TestFailoverOfASilentRackReachesEveryClient(t *testing.T) {
	const serverCount, clientCount, failoverDuration = 24, 90, 80 * time.Millisecond
	// The stall, the probe of the poll's server, and the two rounds that may find only silent servers.
	const maxLatency = 6 * minStallTimeout
	for _, requestDelay := range []time.Duration{0, failoverDuration, time.Second} {
		runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
			for serverID := uint64(testServerCount + 1); serverID <= serverCount; serverID++ {
				cluster.startServer(serverID)
			}
			tables := openPollingTables(t, cluster, clientCount)
			initialRequestCount := countCatalogRequests(tables)
			for serverID := uint64(2); serverID <= serverCount; serverID += 3 {
				cluster.fabric.Isolate(getHostName(serverID))
			}
			var group sync.WaitGroup
			for _, table := range tables {
				group.Go(func() {
					time.Sleep(requestDelay)
					start := time.Now()
					getConcurrently(t, table, []string{"b"})
					assert.Less(t, time.Since(start), maxLatency)
					time.Sleep(time.Second)
					getConcurrently(t, table, []string{"b"}) // It renews the poll.
				})
			}
			time.Sleep(failoverDuration)
			for serverID := uint64(2); serverID <= serverCount; serverID += 3 {
				cluster.publishServer(serverID, false)
			}
			cluster.assignRange("b", "", 3, pb.RouteCause_ROUTE_CAUSE_FAILURE)
			group.Wait()
			time.Sleep(time.Second)
			require.LessOrEqual(t, countCatalogRequests(tables)-initialRequestCount, clientCount*8/5)
		})
	}
}

func TestStallsWithoutAFailoverCauseFewPolls(t *testing.T) {
	const clientCount = 20
	for name, testCase := range map[string]struct {
		injectStalls    func(cluster *fakeCluster)
		maxRequestCount int
	}{
		"one server at a time": {func(cluster *fakeCluster) {
			for index, duration := range []time.Duration{20, 50, 200, 500} {
				cluster.fabric.Isolate(getHostName(uint64(index + 1)))
				time.Sleep(duration * time.Millisecond)
				cluster.fabric.Heal()
				time.Sleep(time.Second)
			}
		}, 2 * clientCount},
		"the client": {func(cluster *fakeCluster) {
			cluster.fabric.Isolate("client")
			time.Sleep(500 * time.Millisecond)
			cluster.fabric.Heal()
		}, clientCount},
		"all servers at random": {func(cluster *fakeCluster) {
			cluster.fabric.SetDelay(0, 250*time.Millisecond)
			time.Sleep(3 * time.Second)
		}, 2 * clientCount},
	} {
		t.Run(name, func(t *testing.T) {
			keys := []string{"a", "b", "c", "d"}
			runWithCluster(t, keys[1:], func(t *testing.T, cluster *fakeCluster, _ *Table) {
				cluster.putRows(keys...)
				tables := openPollingTables(t, cluster, clientCount)
				initialRequestCount := countCatalogRequests(tables)
				ctx, cancel := context.WithCancel(t.Context())
				var group sync.WaitGroup
				for _, table := range tables {
					group.Go(func() {
						for clock.Sleep(ctx, 20*time.Millisecond) {
							getConcurrently(t, table, keys)
						}
					})
				}
				testCase.injectStalls(cluster)
				cancel()
				group.Wait()
				require.LessOrEqual(t, countCatalogRequests(tables)-initialRequestCount, testCase.maxRequestCount)
			})
		})
	}
}

func TestNewClientWorksWhileNoServerFollowsTheCoordinators(t *testing.T) {
	runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, table *Table) {
		cluster.putRows("b")
		cluster.cutOffServers = map[uint64]bool{1: true, 2: true, 3: true, 4: true}
		for serverID := range uint64(testServerCount) {
			cluster.restartServer(serverID + 1)
		}
		for range 600 {
			start := time.Now()
			requireValue(t, table, "b", "b")
			require.Less(t, time.Since(start), 5*time.Millisecond)
			time.Sleep(time.Second)
		}
		require.EqualValues(t, 1, table.client.GetCounters().CatalogRequestCount)
	})
}

// A killed process keeps its sockets open while the kernel frees its memory. A slow request
// to another server may have begun a selection by then.
func TestPollLeavesAFailedServerDuringTheStallOfAnotherRequest(t *testing.T) {
	for _, hasEarlierStall := range []bool{false, true} {
		runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
			tables := openPollingTables(t, cluster, 40)
			cluster.fabric.Isolate("server-2")
			cluster.recoverServer(2)
			cluster.setIntercept(func(_ uint64, method rpc.Method, serve func() ([]byte, error)) ([]byte, error) {
				if method == rpc.MethodMutate {
					time.Sleep(3 * minStallTimeout)
				}
				return serve()
			})
			for _, table := range tables {
				if hasEarlierStall {
					table.StartMutate(t.Context(), NewMutation([]byte("a")).Set("f", "q", nil), func(_ Result, err error) { assert.NoError(t, err) })
					time.Sleep(time.Millisecond)
				}
				start := time.Now()
				requireValue(t, table, "b", "b")
				require.Less(t, time.Since(start), 5*time.Millisecond)
			}
			time.Sleep(time.Second)
		})
	}
}

func TestWatchOfAStaleServerMovesNoPoll(t *testing.T) {
	runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		cluster.publishServer(2, false)
		cluster.cutOffServers = map[uint64]bool{3: true}
		cluster.restartServer(3)
		cluster.publishServer(2, true)
		// This client loads its routes while server 3 cannot answer, and suspects nobody afterwards.
		cluster.fabric.Isolate("server-3")
		table := cluster.openTable("client", Config{})
		cluster.putRows("b")
		requireValue(t, table, "b", "b")
		cluster.fabric.Heal()
		time.Sleep(2 * suspicionDuration)
		router := &table.client.router
		poll := router.cache.Load().newPollRequest()
		for range 20 {
			watch := router.poller.watchServer(router.cache.Load().servers[2].connection, poll, func(watcher *rpc.Client, _ *pb.RouteUpdate) {
				assert.Nil(t, watcher)
			})
			time.Sleep(time.Second)
			isPending, _ := watch.CancelCall()
			require.True(t, isPending)
		}
		require.Zero(t, cluster.services[3].GetCounters().PollCount, "the stale server has begun the poll of a watch")
	})
}

func TestClientsConnectToAReturningServerInAdvanceAndInTurn(t *testing.T) {
	runWithCluster(t, []string{"b", "c", "d"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		const clientCount, returningID = 400, 4
		cluster.putRows("a", "c")
		tables := openPollingTables(t, cluster, clientCount)
		cluster.fabric.CrashHost(getHostName(returningID))
		cluster.recoverServer(returningID)
		time.Sleep(time.Second)
		for _, table := range tables {
			for _, key := range []string{"a", "b", "c"} {
				requireValue(t, table, key, key)
			}
		}
		time.Sleep(time.Second)
		countConnected := func() (count int) {
			for _, table := range tables {
				if table.client.router.cache.Load().servers[returningID].connection.IsConnected() {
					count++
				}
			}
			return count
		}
		require.Zero(t, countConnected())

		cluster.startServer(returningID)
		time.Sleep(clientCount / 4 * 500 * time.Microsecond) // A quarter of the spread of arrivals.
		require.InDelta(t, clientCount/4, countConnected(), clientCount/6)
		time.Sleep(time.Second)
		require.Equal(t, clientCount, countConnected())
	})
}

func TestClientOfOneServerDoesNotConnectToAnAddedOne(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		for serverID := uint64(testServerCount + 1); serverID <= 12; serverID++ {
			cluster.startServer(serverID)
		}
		table := openPollingTables(t, cluster, 1)[0]
		cluster.startServer(13)
		time.Sleep(time.Second)
		added := table.client.router.cache.Load().servers[13]
		require.True(t, added.isLive)
		require.False(t, added.connection.IsConnected())
	})
}

func TestFailoverCostsAnIdleClientNoProbeAndEndsItsConnection(t *testing.T) {
	runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		cluster.putRows("a")
		tables := openPollingTables(t, cluster, 40)
		initialProbeCount := cluster.probeCount.Load()
		cluster.fabric.Isolate("server-2")
		cluster.recoverServer(2)
		time.Sleep(maxRenewalDelay)
		initialRequestCount := countCatalogRequests(tables)
		for _, table := range tables {
			require.False(t, table.client.router.cache.Load().servers[2].connection.IsConnected())
			requireValue(t, table, "a", "a")
		}
		time.Sleep(time.Second)
		require.Equal(t, initialRequestCount+len(tables), countCatalogRequests(tables), "each client renews its poll")
		require.Equal(t, initialProbeCount, cluster.probeCount.Load())
	})
}

func TestFastFailoverCausesNoProbe(t *testing.T) {
	runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		const failoverDuration = 3 * minStallTimeout / 2
		tables := openPollingTables(t, cluster, 40)
		initialProbeCount := cluster.probeCount.Load()
		cluster.fabric.Isolate("server-2")
		var group sync.WaitGroup
		for _, table := range tables {
			group.Go(func() {
				start := time.Now()
				getConcurrently(t, table, []string{"b"})
				assert.Less(t, time.Since(start), failoverDuration+5*time.Millisecond)
			})
		}
		time.Sleep(failoverDuration)
		cluster.publishServer(2, false)
		cluster.assignRange("b", "", 3, pb.RouteCause_ROUTE_CAUSE_FAILURE)
		group.Wait()
		time.Sleep(time.Second)
		require.Equal(t, initialProbeCount, cluster.probeCount.Load())
	})
}

func TestStallThatHasEndedCausesNoProbe(t *testing.T) {
	runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		table := openPollingTables(t, cluster, 1)[0]
		initialProbeCount := cluster.probeCount.Load()
		table.client.router.poller.recordStall(nil)
		time.Sleep(time.Second)
		require.Equal(t, initialProbeCount, cluster.probeCount.Load())
	})
}

func TestClientKeepsItsConnectionToAFencedServerThatAnswers(t *testing.T) {
	runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		cluster.putRows("a", "b")
		table := openPollingTables(t, cluster, 1)[0]
		requireValue(t, table, "b", "b")
		connection := table.client.router.cache.Load().servers[2].connection
		lost, err := connection.Connect(t.Context())
		require.NoError(t, err)
		cluster.recoverServer(2)
		time.Sleep(2 * maxRenewalDelay)
		require.False(t, table.client.router.cache.Load().servers[2].isLive)
		select {
		case <-lost:
			require.Fail(t, "the client has closed the connection")
		default:
		}
	})
}

// Some clients have their poll on the silent server, and their watch reports its failover.
func TestFailoverOfASilentServerMovesNoPoll(t *testing.T) {
	runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		const clientCount, failoverDuration = 120, 80 * time.Millisecond
		tables := openPollingTables(t, cluster, clientCount)
		initialProbeCount, initialRequestCount := cluster.probeCount.Load(), countCatalogRequests(tables)
		cluster.fabric.Isolate("server-2")
		var group sync.WaitGroup
		for _, table := range tables {
			group.Go(func() { getConcurrently(t, table, []string{"b"}) })
		}
		time.Sleep(failoverDuration)
		require.EqualValues(t, clientCount, cluster.probeCount.Load()-initialProbeCount)
		require.Equal(t, initialRequestCount, countCatalogRequests(tables))
		startTime := time.Now()
		cluster.publishServer(2, false)
		cluster.assignRange("b", "", 3, pb.RouteCause_ROUTE_CAUSE_FAILURE)
		group.Wait()
		require.Less(t, time.Since(startTime), 5*time.Millisecond)
	})
}
