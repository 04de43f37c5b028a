package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

func TestBatchRetriesNoRepeatableWriteAfterItsSuccessor(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		// The first write is logged, but the lease has lapsed at its reply.
		cluster.interceptOnce(rpc.MethodMutate, func(_ uint64, serve func() ([]byte, error)) ([]byte, error) {
			reply, _ := serve()
			return reply, rpc.Errorf(rpc.CodeOutcomeUnknown, "the lease has lapsed")
		})
		repeatable := newSet("a", "earlier").WithRequestID(NewRequestID(time.Unix(0, 0), []byte("token")))
		results, _ := table.MutateBatch(t.Context(), []*Mutation{repeatable, newSet("a", "later")})
		require.ErrorIs(t, results[0].Err, ErrOutcomeUnknown)
		require.NoError(t, results[1].Err)
		require.Equal(t, 1, cluster.getRequestCount(rpc.MethodMutateBatch))
		requireValue(t, table, "a", "later")
	})
}
