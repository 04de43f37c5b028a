package rpc

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
)

// callInWindow sends a call as the Go client does, and reports whether it succeeded within timeout.
func callInWindow(client *Client, window Window, timeout time.Duration) bool {
	deadline, expiry := time.Now().Add(timeout), time.After(timeout)
	var turn *Turn
	if window != WindowRow && client.IsWindowFull(window) {
		turn = client.RequestTurn(window, admission.Terms{Timeout: timeout})
		select {
		case <-turn.Decided:
		case <-expiry:
		}
		if !time.Now().Before(deadline) || turn.Err != nil {
			turn.FinishTurn()
			return false
		}
	}
	done := make(chan error, 1)
	pending := client.SendWithTerms(methodCustom, Terms{Terms: admission.Terms{Timeout: time.Until(deadline)}, Window: window}, nil, func(_ []byte, err error) { done <- err })
	turn.FinishTurn()
	select {
	case err := <-done:
		return err == nil
	case <-expiry:
		pending.CancelCall()
		return false
	}
}

// checkOverload offers factor times the capacity of a server that needs serviceTime for a call.
func checkOverload(t *testing.T, client *Client, window Window, serviceTime, timeout time.Duration, factor int) {
	var successCount atomic.Int64
	var calls sync.WaitGroup
	duration := 10 * timeout
	for start := time.Now(); time.Since(start) < duration; time.Sleep(serviceTime / time.Duration(factor)) {
		calls.Go(func() {
			if callInWindow(client, window, timeout) {
				successCount.Add(1)
			}
		})
	}
	endTime := time.Now()
	calls.Wait()
	require.Greater(t, successCount.Load(), int64(duration/serviceTime)*9/10)
	requireEcho(t, client)
	require.Less(t, time.Since(endTime), 2*time.Second+backloggedCallCount*serviceTime)
}

func TestSustainedOverloadKeepsGoodputAndEndsAtOnce(t *testing.T) {
	for serviceTime, timeout := range map[time.Duration]time.Duration{100 * time.Millisecond: 10 * time.Second, time.Millisecond: 200 * time.Millisecond} {
		for _, factor := range []int{2, 5} {
			synctest.Test(t, func(t *testing.T) {
				_, server, client := startMemoryPair(t)
				server.Handle(methodCustom, func(call *Call) {
					time.Sleep(serviceTime)
					call.Reply(make([]byte, replyBatchBytes))
				})
				checkOverload(t, client, WindowRow, serviceTime, timeout, factor)
			})
		}
	}
}

func TestQueueDelayLimitsOnlyItsWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const serviceTime = 10 * time.Millisecond
		_, server, client := startMemoryPair(t)
		var freeTime time.Time
		var maxDelay time.Duration
		server.Handle(methodCustom, func(call *Call) {
			delay := max(time.Until(freeTime), 0)
			freeTime, maxDelay = time.Now().Add(delay+serviceTime), max(maxDelay, delay)
			responder := call.Detach().WithQueueDelay(delay)
			time.AfterFunc(delay+serviceTime, func() { responder.Reply(nil) })
		})
		time.AfterFunc(5*time.Second, func() {
			require.True(t, client.IsWindowFull(WindowWriteBatch))
			require.False(t, client.IsWindowFull(WindowScan))
		})
		checkOverload(t, client, WindowWriteBatch, serviceTime, 2*time.Second, 5)
		require.Less(t, maxDelay, 6*maxTargetDelay)
		for range 2 {
			require.True(t, callInWindow(client, WindowWriteBatch, time.Second))
		}
		require.False(t, client.hasWindows.Load())
	})
}

func TestCallsThatWaitInsideTheServerAreNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, server, client := startMemoryPair(t)
		server.Handle(methodCustom, func(call *Call) { call.Detach() })
		for range 10 * backloggedCallCount {
			client.SendWithTerms(methodCustom, Terms{}, nil, func([]byte, error) {})
			require.Empty(t, client.current.held.waiters)
			time.Sleep(maxTargetDelay)
		}
	})
}

func TestCanceledHeldCallIsNeverSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, server, client := startMemoryPair(t)
		requireEcho(t, client)
		var receivedCount atomic.Int64
		server.Handle(methodCustom, func(call *Call) {
			time.Sleep(100 * time.Millisecond)
			receivedCount.Add(1)
			call.Reply(nil)
		})
		var calls sync.WaitGroup
		unsentCount := 0
		for index := range 400 {
			calls.Add(1)
			pending := client.SendWithTerms(methodCustom, Terms{Terms: admission.Terms{Timeout: time.Hour}}, nil, func(_ []byte, err error) {
				assert.NoError(t, err)
				calls.Done()
			})
			if time.Sleep(10 * time.Millisecond); index%2 == 0 {
				continue
			}
			if isCanceled, isSent := pending.CancelCall(); isCanceled {
				if calls.Done(); !isSent {
					unsentCount++
				}
			}
		}
		calls.Wait()
		requireEcho(t, client)
		require.Greater(t, unsentCount, 100)
		require.EqualValues(t, 400-unsentCount, receivedCount.Load())
	})
}

func TestHeldCallsOfOneMethodDelayNoOtherMethod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, server, client := startMemoryPair(t)
		server.Handle(methodCustom, func(call *Call) {
			time.Sleep(10 * time.Millisecond)
			call.Reply(make([]byte, replyBatchBytes))
		})
		var calls sync.WaitGroup
		defer calls.Wait()
		for range 2000 {
			calls.Go(func() { assert.True(t, callInWindow(client, WindowRow, time.Minute)) })
			time.Sleep(5 * time.Millisecond)
		}
		start, done := time.Now(), make(chan error)
		client.SendWithTerms(methodEcho, Terms{Terms: admission.Terms{Timeout: time.Minute}}, nil, func(_ []byte, err error) { done <- err })
		require.NoError(t, <-done)
		require.Less(t, time.Since(start), 3*maxTargetDelay)
	})
}

func TestTermsReachTheServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, server, client := startMemoryPair(t)
		received := make(chan Terms)
		server.Handle(methodCustom, func(call *Call) {
			received <- call.GetTerms()
			call.Reply(nil)
		})
		client.Send(methodCustom, nil, func([]byte, error) {})
		require.Zero(t, <-received)
		for sent, expected := range map[Terms]Terms{
			{Terms: admission.Terms{Timeout: time.Second, HasBegun: true}}:      {Terms: admission.Terms{Timeout: 1001 * time.Millisecond, HasBegun: true}},
			{Terms: admission.Terms{Timeout: 100 * time.Hour}, IsDelayed: true}: {Terms: admission.Terms{Timeout: maxTermsMilliseconds * time.Millisecond}, IsDelayed: true},
		} {
			client.SendWithTerms(methodCustom, sent, nil, func([]byte, error) {})
			require.Equal(t, expected, <-received)
		}
	})
}

func TestLongRoundTripIsNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const oneWayDelay = 300 * time.Millisecond
		fabric, server, client := startMemoryPair(t)
		fabric.SetDelay(oneWayDelay, oneWayDelay)
		server.Handle(methodCustom, func(call *Call) { call.Reply(nil) })
		var calls sync.WaitGroup
		var failureCount atomic.Int64
		for range 4000 {
			calls.Go(func() {
				if !callInWindow(client, WindowRow, 5*time.Second) {
					failureCount.Add(1)
				}
			})
			time.Sleep(5 * time.Millisecond)
		}
		calls.Wait()
		require.Zero(t, failureCount.Load())
	})
}

func TestHeldCallIsNotShedByAFullSendQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, server, client := startMemoryPair(t)
		requireEcho(t, client)
		server.Handle(methodCustom, func(call *Call) {
			time.Sleep(50 * time.Millisecond)
			call.Reply(make([]byte, replyBatchBytes))
		})
		errs := make(chan error, 100+backloggedCallCount)
		largePayload := make([]byte, MaxPayloadBytes/2)
		for index := range cap(errs) {
			payload := largePayload
			if index < 100 {
				payload = nil
				time.Sleep(10 * time.Millisecond)
			}
			client.SendWithTerms(methodCustom, Terms{Terms: admission.Terms{Timeout: time.Hour}}, payload, func(_ []byte, err error) { errs <- err })
		}
		refusedCount := 0
		for range cap(errs) {
			err := <-errs
			assert.False(t, IsShed(err), "%v", err)
			if GetCode(err) == CodeOverloaded {
				refusedCount++
			}
		}
		require.Positive(t, refusedCount)
	})
}

func TestTurnsThatAreKeptElsewhereLeaveTheBacklogInTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, _, client := startMemoryPair(t)
		requireEcho(t, client)
		client.mutex.Lock()
		client.current.backlog.windows[WindowWriteBatch].size = 100
		client.mutex.Unlock()
		kept, next := client.RequestTurn(WindowWriteBatch, admission.Terms{}), client.RequestTurn(WindowWriteBatch, admission.Terms{})
		<-kept.Decided
		select {
		case <-next.Decided:
			require.Fail(t, "a second turn was admitted without a call in flight")
		default:
		}
		kept.FinishTurn()
		<-next.Decided
		require.NoError(t, next.Err)
	})
}
