package client

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

func TestLateRepliesCauseFewProbes(t *testing.T) {
	const clientCount, requestCount, requestInterval = 20, 800, 12 * time.Millisecond
	for _, maxDelay := range []time.Duration{15 * time.Millisecond, 60 * time.Millisecond, 250 * time.Millisecond} {
		keys := []string{"a", "b", "c", "d"}
		runWithCluster(t, keys[1:], func(t *testing.T, cluster *fakeCluster, _ *Table) {
			tables := openPollingTables(t, cluster, clientCount)
			cluster.fabric.SetDelay(0, maxDelay)
			cluster.probeCount.Store(0)
			var group sync.WaitGroup
			group.Add(clientCount * requestCount)
			for index := range requestCount {
				for _, table := range tables {
					table.StartGet(t.Context(), []byte(keys[index%len(keys)]), nil, func(_ Row, err error) {
						assert.NoError(t, err)
						group.Done()
					})
				}
				time.Sleep(requestInterval)
			}
			group.Wait()
			require.Less(t, cluster.probeCount.Load(), int64(clientCount*requestCount/20), "maxDelay=%v", maxDelay)
		})
	}
}

func TestStalledCallbackRequestsNeedNoGoroutines(t *testing.T) {
	const requestCount = 1000
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		table := openPollingTables(t, cluster, 1)[0]
		cluster.fabric.Isolate("server-1")
		initialCount, results := runtime.NumGoroutine(), make(chan error, requestCount)
		for range requestCount {
			table.StartGet(t.Context(), []byte("b"), nil, func(_ Row, err error) { results <- err })
		}
		time.Sleep(silenceTimeout)
		require.Less(t, runtime.NumGoroutine()-initialCount, requestCount/10)
		cluster.recoverServer(1)
		for range requestCount {
			require.NoError(t, <-results)
		}
	})
}

func TestDefaultTimeoutEndsAStalledRequest(t *testing.T) {
	for _, timeout := range []time.Duration{minStallTimeout / 2, 1234 * time.Millisecond, 3 * firstReplyTimeout} {
		runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, _ *Table) {
			table := cluster.openTable("client", Config{Timeout: timeout})
			requireValue(t, table, "a", "")
			cluster.setIntercept(func(_ uint64, _ rpc.Method, serve func() ([]byte, error)) ([]byte, error) {
				time.Sleep(2 * timeout)
				return serve()
			})
			for _, getRow := range []func() (Row, error){
				func() (Row, error) { return table.Get(t.Context(), []byte("a"), nil) },
				func() (Row, error) { return awaitGet(t.Context(), table, "a") },
			} {
				start := time.Now()
				_, err := getRow()
				require.ErrorIs(t, err, ErrUnavailable)
				require.ErrorIs(t, err, context.DeadlineExceeded)
				require.Equal(t, timeout, time.Since(start))
			}
			time.Sleep(2 * timeout)
		})
	}
}

func TestLastingStallOfOneServerCausesFewProbesOfTheOthers(t *testing.T) {
	const clientCount, stallDuration = 40, 2 * time.Second
	runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		tables := openPollingTables(t, cluster, clientCount)
		cluster.fabric.Isolate("server-2")
		cluster.probeCount.Store(0)
		var group sync.WaitGroup
		for start := time.Now(); time.Since(start) < stallDuration; time.Sleep(50 * time.Millisecond) {
			for _, table := range tables {
				group.Go(func() { getConcurrently(t, table, []string{"b"}) })
			}
		}
		assert.Less(t, cluster.probeCount.Load(), int64(clientCount*(stallDuration/probeInterval+3)))
		cluster.recoverServer(2)
		group.Wait()
	})
}
