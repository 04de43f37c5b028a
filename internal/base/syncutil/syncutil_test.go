package syncutil_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
)

func TestWaitUntilWakesEveryWaiterOnceTheConditionHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var changed syncutil.Broadcast
		var isReady atomic.Bool
		results := make(chan error, 2)
		for range cap(results) {
			go func() { results <- changed.WaitUntil(t.Context(), isReady.Load) }()
		}
		synctest.Wait()
		changed.NotifyAll()
		synctest.Wait()
		require.Empty(t, results)

		isReady.Store(true)
		changed.NotifyAll()
		require.NoError(t, <-results)
		require.NoError(t, <-results)
	})
}

func TestWaitUntilEndsWithEitherLinkedContext(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for _, parents := range [][2]context.Context{{ended, t.Context()}, {t.Context(), ended}} {
		ctx, cancel := syncutil.LinkContexts(parents[0], parents[1])
		err := new(syncutil.Broadcast).WaitUntil(ctx, func() bool { return false })
		require.ErrorIs(t, err, context.Canceled)
		cancel()
	}
}
