package rpc

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSustainedOverloadKeepsGoodputAndEndsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const serviceTime, timeout, duration = 100 * time.Millisecond, 10 * time.Second, 5 * time.Minute
		_, server, client := startMemoryPair(t)
		client.limitsBacklog = true
		server.Handle(methodCustom, func(call *Call) {
			time.Sleep(serviceTime)
			call.Reply(make([]byte, replyBatchBytes))
		})
		var successCount atomic.Int64
		var calls sync.WaitGroup
		for start := time.Now(); time.Since(start) < duration; time.Sleep(serviceTime / 2) {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				if _, err := client.Call(ctx, methodCustom, nil); err == nil {
					successCount.Add(1)
				}
			})
		}
		endTime := time.Now()
		calls.Wait()
		require.Greater(t, successCount.Load(), int64(duration/serviceTime)*9/10)
		requireEcho(t, client)
		require.Less(t, time.Since(endTime), timeout)
	})
}

func TestCallsThatWaitInsideTheServerAreNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, server, client := startMemoryPair(t)
		client.limitsBacklog = true
		server.Handle(methodCustom, func(call *Call) { call.Detach() })
		for range 2 * backloggedCallCount {
			client.Send(methodCustom, nil, func([]byte, error) {})
		}
		for range 10 {
			requireEcho(t, client)
			time.Sleep(maxQueueDelay)
		}
	})
}
