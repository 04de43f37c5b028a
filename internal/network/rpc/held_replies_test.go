package rpc

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// channelGate passes its callbacks to the test.
type channelGate chan func(error)

func (g channelGate) ConfirmLease(onResult func(error)) { g <- onResult }

func TestHeldRepliesWaitForTheirGateAndPauseTheConnection(t *testing.T) {
	const callCount, replyBytes = 200, 10_000
	for _, result := range []error{nil, Errorf(CodeUnavailable, "unconfirmed")} {
		synctest.Test(t, func(t *testing.T) {
			_, server, client := startMemoryPair(t)
			gate := make(channelGate, callCount)
			var handledCount, answeredCount atomic.Int64
			server.Handle(methodCustom, func(call *Call) {
				handledCount.Add(1)
				call.HoldReply(gate)
				call.Reply(append(call.GetReplyBuffer(), bytes.Repeat(call.Payload, replyBytes)...))
			})
			for index := range byte(callCount) {
				client.Send(methodCustom, []byte{index}, func(reply []byte, err error) {
					if result == nil && bytes.Equal(reply, bytes.Repeat([]byte{index}, replyBytes)) || result != nil && GetCode(err) == CodeUnavailable {
						answeredCount.Add(1)
					}
				})
				if index == 0 {
					requireEcho(t, client)
				}
			}
			time.Sleep(time.Second)
			require.Zero(t, answeredCount.Load())
			require.InDelta(t, maxConnectionCreditBytes+pauseBacklogBytes, handledCount.Load()*replyBytes, 2*replyBatchBytes)
			for len(gate) > 0 {
				(<-gate)(result)
				time.Sleep(10 * time.Millisecond)
			}
			require.EqualValues(t, callCount, answeredCount.Load())
			require.Zero(t, server.creditBytes.Load())
			requireEcho(t, client)
		})
	}
}

func TestConnectionsThatEndReturnTheirCredit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, server, first := startMemoryPair(t)
		gate := make(channelGate, 1000)
		server.Handle(methodCustom, func(call *Call) {
			call.HoldReply(gate)
			call.Reply(make([]byte, pauseBacklogBytes))
		})
		var clients []*Client
		for range 10 {
			client := NewClient(first.network, first.address)
			clients = append(clients, client)
			for range 20 {
				client.Send(methodCustom, nil, func([]byte, error) {})
			}
		}
		time.Sleep(time.Second)
		require.InDelta(t, maxServerCreditBytes, server.creditBytes.Load(), 2*pauseBacklogBytes)
		for _, client := range clients {
			client.Close()
		}
		for len(gate) > 0 {
			(<-gate)(nil)
			time.Sleep(10 * time.Millisecond)
		}
		require.Zero(t, server.creditBytes.Load())
	})
}
