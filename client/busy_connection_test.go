package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

func TestSlowCallOnABusyConnectionIsNotSentAgain(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		cluster.interceptOnce(rpc.MethodGet, func(_ uint64, serve func() ([]byte, error)) ([]byte, error) {
			time.Sleep(3 * firstReplyTimeout)
			return serve()
		})
		slowResult := make(chan error, 1)
		table.StartGet(t.Context(), []byte("slow"), nil, func(_ Row, err error) { slowResult <- err })
		for range 20 {
			time.Sleep(firstReplyTimeout / 5)
			_, err := table.Get(t.Context(), []byte("fast"), nil)
			require.NoError(t, err)
		}
		require.NoError(t, <-slowResult)
		require.Zero(t, table.client.GetCounters().RetryCount)
	})
}

func TestServerWithALongBacklogIsNotRedialedByEveryRequest(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		requireValue(t, table, "a", "")
		cluster.setIntercept(func(_ uint64, _ rpc.Method, serve func() ([]byte, error)) ([]byte, error) {
			time.Sleep(firstReplyTimeout * 5 / 2)
			return serve()
		})
		results := make(chan error, 60)
		for range cap(results) {
			table.StartGet(t.Context(), []byte("a"), nil, func(_ Row, err error) { results <- err })
			time.Sleep(time.Second)
		}
		for range cap(results) {
			require.NoError(t, <-results)
		}
	})
}
