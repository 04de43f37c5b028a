package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

// An upload waits for its turn only while its error matches ErrOverloaded.
func TestTimeoutDuringASlowRefusalMatchesErrOverloaded(t *testing.T) {
	const refusalDelay = 4 * time.Second
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		var attemptCount atomic.Int64
		cluster.intercept = func(uint64, rpc.Method, func() ([]byte, error)) ([]byte, error) {
			if number := attemptCount.Add(1); number > 1 {
				time.Sleep(refusalDelay)
			}
			return nil, rpc.Errorf(rpc.CodeOverloaded, "the queue is full")
		}
		ctx, cancel := context.WithTimeout(t.Context(), refusalDelay/2)
		defer cancel()
		_, err := table.Get(ctx, []byte("key"), nil)
		require.ErrorIs(t, err, ErrOverloaded)
		time.Sleep(refusalDelay)
	})
}

func TestCallStaysShedWhenTheRefusalFollowsItsDeadline(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	err := newContextError(ctx, rpc.ErrShed)
	require.ErrorIs(t, err, ErrOverloaded)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.True(t, rpc.IsShed(err))
	require.False(t, rpc.IsShed(newContextError(ctx, rpc.Errorf(rpc.CodeOverloaded, "the memtables are full"))))
}
