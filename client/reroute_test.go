package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestConnectionOfAReturnedServerIsKeptOnlyIfItHasReplied(t *testing.T) {
	for _, hasReplied := range []bool{false, true} {
		t.Run(fmt.Sprint("hasReplied=", hasReplied), func(t *testing.T) {
			runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
				table := openPollingTables(t, cluster, 1)[0]
				router := &table.client.router
				lost, err := router.cache.Load().servers[2].connection.Connect(t.Context())
				require.NoError(t, err)
				cluster.fabric.Isolate("server-2")
				cluster.publishServer(2, false)
				cluster.assignRange("b", "", 3, pb.RouteCause_ROUTE_CAUSE_FAILURE)
				time.Sleep(minRenewalDelay / 5)
				require.False(t, router.cache.Load().servers[2].isLive)
				cluster.publishServer(2, true)
				cluster.assignRange("b", "", 2, pb.RouteCause_ROUTE_CAUSE_FAILURE)
				router.poller.startPoll()
				time.Sleep(minRenewalDelay / 2)
				require.True(t, router.cache.Load().servers[2].isLive)
				if hasReplied {
					cluster.fabric.Heal()
					requireValue(t, table, "b", "b")
				}
				select {
				case <-lost:
					require.False(t, hasReplied, "a working connection was closed")
				case <-time.After(maxRenewalDelay):
					require.True(t, hasReplied, "the silent connection to the failed process was kept")
				}
				cluster.fabric.Heal()
				requireValue(t, table, "b", "b")
			})
		})
	}
}

func TestEachCallbackRunsOnceDuringRepeatedFailovers(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		const failoverCount, requestCount = 24, 6000
		keys, random := formatKeys(50, 1), rand.New(rand.NewPCG(1, 1))
		cluster.putRows(keys...)
		table := openPollingTables(t, cluster, 1)[0]
		var callbackCounts [requestCount]atomic.Int32
		var appendCount atomic.Int64
		var group sync.WaitGroup
		group.Go(func() {
			for index := range requestCount {
				key, isCanceled := keys[index%len(keys)], index%7 == 0
				ctx, cancel := context.WithCancel(t.Context())
				onRow := func(actual Row, err error) {
					callbackCounts[index].Add(1)
					if cancel(); err != nil && isCanceled {
						assert.ErrorIs(t, err, context.Canceled)
					} else if assert.NoError(t, err) {
						assert.Equal(t, key, string(actual.GetValue("f", "q")))
					}
				}
				switch index % 3 {
				case 0:
					table.StartGet(ctx, []byte(key), nil, onRow)
				case 1:
					table.StartGetFirst(ctx, Range{Start: []byte(key)}, false, nil, onRow)
				default:
					table.StartMutate(t.Context(), NewMutation([]byte("log")).Append("f", "q", []byte("+")), func(_ Result, err error) {
						callbackCounts[index].Add(1)
						appendCount.Add(1)
						assert.NoError(t, err)
					})
				}
				if isCanceled {
					time.AfterFunc(time.Duration(index%40)*time.Millisecond, cancel)
				}
				time.Sleep(200 * time.Microsecond)
			}
		})
		for index := range uint64(failoverCount) {
			ownerID, successorID := index%testServerCount+1, (index+1)%testServerCount+1
			time.Sleep(time.Duration(random.IntN(40)) * time.Millisecond)
			cluster.fabric.Isolate(getHostName(ownerID))
			time.Sleep(time.Duration(random.IntN(40)) * time.Millisecond)
			cluster.publishServer(ownerID, false)
			cluster.assignRange("", "", successorID, pb.RouteCause_ROUTE_CAUSE_FAILURE)
			time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
			cluster.fabric.Heal()
			cluster.publishServer(ownerID, true)
		}
		group.Wait()
		time.Sleep(2 * firstReplyTimeout)
		for index := range callbackCounts {
			require.EqualValues(t, 1, callbackCounts[index].Load(), "index=%d", index)
		}
		actual, err := table.Get(t.Context(), []byte("log"), nil)
		require.NoError(t, err)
		require.Len(t, actual.GetValue("f", "q"), int(appendCount.Load()))
		require.Greater(t, table.client.GetCounters().RetryCount, uint64(failoverCount))
	})
}

func TestReroutedCallbackWriteKeepsItsUnknownOutcome(t *testing.T) {
	runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		table := openPollingTables(t, cluster, 1)[0]
		cluster.interceptOnce(rpc.MethodMutate, func(_ uint64, serve func() ([]byte, error)) ([]byte, error) {
			cluster.fabric.Isolate("server-2")
			return serve()
		})
		cluster.fabric.CrashHost("server-3") // The successor receives no attempt.
		time.AfterFunc(time.Second, func() {
			cluster.publishServer(2, false)
			cluster.assignRange("b", "", 3, pb.RouteCause_ROUTE_CAUSE_FAILURE)
		})
		require.ErrorIs(t, awaitAppend(t.Context(), table, "b"), ErrOutcomeUnknown)
	})
}
