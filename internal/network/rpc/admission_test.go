package rpc

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConnectionsStalledInsideAFrameAreBoundedAndClosed(t *testing.T) {
	for _, payloadBytes := range []int{100, 20 << 20} {
		synctest.Test(t, func(t *testing.T) {
			_, server, client := startMemoryPair(t)
			frame := appendFrame(nil, header{kind: uint8(methodEcho)}, make([]byte, payloadBytes))
			for range 30 {
				_, err := dialRaw(t, client).Write(frame[:min(len(frame)-1, 10_000)])
				require.NoError(t, err)
			}
			requireEcho(t, client)
			require.Equal(t, 31, server.GetConnectionCount())
			time.Sleep(admissionTimeout + stallTimeout + time.Second)
			require.Equal(t, 1, server.GetConnectionCount(), "an idle connection stays open")
			counters := server.budget.Requests.GetCounters()
			require.LessOrEqual(t, counters.PeakBytes, uint64(payloadBytes))
			require.Zero(t, counters.ReservedBytes)
		})
	}
}

func TestRefusedFrameIsSkippedAndItsConnectionContinues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, server, client := startMemoryPair(t)
		lost, err := client.Connect(t.Context())
		require.NoError(t, err)
		competitor, payload := server.budget.Requests.NewReservation(), make([]byte, 9<<20)
		competitor.Resize(defaultBudgetBytes)
		_, err = client.Call(t.Context(), methodEcho, payload)
		require.Equal(t, CodeOverloaded, GetCode(err))
		require.ErrorContains(t, err, "request of 9437184 bytes")
		requireEcho(t, client)
		competitor.Release()
		reply, err := client.Call(t.Context(), methodAsyncEcho, payload)
		require.NoError(t, err)
		require.Len(t, reply, len(payload))
		time.Sleep(2 * stallTimeout)
		select {
		case <-lost:
			t.Fatal("the connection was closed")
		default:
		}
		require.Zero(t, server.budget.Requests.GetCounters().ReservedBytes)
	})
}

func TestSlowConnectionThatProgressesStaysOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, _, client := startMemoryPair(t)
		const partCount = 30
		conn, frame := dialRaw(t, client), appendFrame(nil, header{kind: uint8(methodEcho)}, make([]byte, partCount*minProgressBytes-headerBytes))
		for index := range partCount {
			time.Sleep(stallTimeout / 3)
			_, err := conn.Write(frame[index*minProgressBytes:][:minProgressBytes])
			require.NoError(t, err)
		}
		for range partCount {
			time.Sleep(stallTimeout / 3)
			_, err := io.CopyN(io.Discard, conn, minProgressBytes)
			require.NoError(t, err)
		}
	})
}

func TestUnreadRepliesHoldTheirMemoryUntilTheConnectionIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, server, client := startMemoryPair(t)
		const replyBytes = 9 << 20
		server.Handle(methodCustom, func(call *Call) {
			memory := server.budget.Work.NewReservation()
			memory.Resize(2 * replyBytes)
			call.Detach().ReplyReserved(make([]byte, replyBytes), memory)
		})
		request := appendFrame(nil, header{kind: uint8(methodCustom)}, nil)
		_, err := dialRaw(t, client).Write(append(request, request...))
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.EqualValues(t, 2*replyBytes, server.budget.Work.GetCounters().ReservedBytes)
		time.Sleep(stallTimeout)
		require.Zero(t, server.budget.Work.GetCounters().ReservedBytes)
		require.Zero(t, server.GetConnectionCount())
	})
}

func TestConnectionsBeyondTheLimitWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric, _, _ := startMemoryPair(t)
		server, listener := newEchoServer(t), openListener(t, fabric.GetHost("server"), ":2")
		server.budget.MaxConnectionCount = 1
		server.Serve(listener)
		first, second := newTestClient(t, fabric.GetHost("client"), listener), newTestClient(t, fabric.GetHost("client"), listener)
		requireEcho(t, first)
		requireFailure(t, callWithTimeout(t, second, methodEcho), FailureTimeout, false)
		first.Close()
		requireEcho(t, second)
	})
}
