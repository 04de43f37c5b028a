package rpc

import (
	"bytes"
	"io"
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
			require.Less(t, handledCount.Load()*replyBytes, int64(pauseBacklogBytes+2*replyBatchBytes))
			for len(gate) > 0 {
				(<-gate)(result)
				time.Sleep(10 * time.Millisecond)
			}
			require.EqualValues(t, callCount, answeredCount.Load())
			require.Zero(t, server.creditBytes.Load())
			require.Zero(t, server.heldBytes.Load())
			requireEcho(t, client)
		})
	}
}

// delayGate releases replies after its duration.
type delayGate time.Duration

func (g delayGate) ConfirmLease(onResult func(error)) {
	time.AfterFunc(time.Duration(g), func() { onResult(nil) })
}

func TestCreditIsBoundedAndGoesToFastConnections(t *testing.T) {
	const gateDelay, replyBytes, slowCount = 10 * time.Millisecond, 20_000, 12
	synctest.Test(t, func(t *testing.T) {
		fabric, server, first := startMemoryPair(t)
		fabric.SetDelay(0, 0)
		server.Handle(methodCustom, func(call *Call) {
			call.HoldReply(delayGate(gateDelay))
			call.Reply(make([]byte, replyBytes))
		})
		for range slowCount {
			conn := dialRaw(t, first)
			_, err := conn.Write(bytes.Repeat(appendFrame(nil, header{kind: uint8(methodCustom)}, nil), 1000))
			require.NoError(t, err)
			go func() {
				defer conn.Close()
				for range 120 {
					_, _ = io.CopyN(io.Discard, conn, 32<<10) // A lost connection fails the count below.
					time.Sleep(100 * time.Millisecond)
				}
			}()
		}
		time.Sleep(10 * time.Second)
		require.EqualValues(t, slowCount, server.connectionCount.Load())
		measurePeakCredit := func() (peakBytes int64) {
			for range 20 {
				time.Sleep(gateDelay)
				synctest.Wait()
				peakBytes = max(peakBytes, server.creditBytes.Load())
			}
			return peakBytes
		}
		require.Less(t, measurePeakCredit(), int64(maxConnectionCreditBytes/2))

		startClient := func() *Client {
			client := NewClient(first.network, first.address)
			for range 2000 {
				client.Send(methodCustom, nil, func([]byte, error) {})
			}
			return client
		}
		clients := []*Client{startClient()}
		require.InDelta(t, maxConnectionCreditBytes, measurePeakCredit(), maxConnectionCreditBytes/2)
		for range 9 {
			clients = append(clients, startClient())
		}
		peakBytes := measurePeakCredit()
		require.LessOrEqual(t, peakBytes, int64(maxServerCreditBytes))
		require.Greater(t, peakBytes, int64(maxServerCreditBytes/2))

		for _, client := range clients {
			client.Close()
		}
		time.Sleep(2 * stallTimeout)
		require.Zero(t, server.creditBytes.Load())
		require.Zero(t, server.heldBytes.Load())
	})
}
