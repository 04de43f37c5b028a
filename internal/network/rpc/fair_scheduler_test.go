package rpc

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

func TestBacklogOfAFairServerLetsOtherGoroutinesRun(t *testing.T) {
	checkBacklogLetsOtherGoroutinesRun(t, transport.TCP{})
	checkBacklogLetsOtherGoroutinesRun(t, transport.ClientTCP)
}

func checkBacklogLetsOtherGoroutinesRun(t *testing.T, network transport.TCP) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const requestCount, payloadBytes = 1000, 20
	server, listener := NewFairServer(slog.New(slog.DiscardHandler), admission.NewBudget(defaultBudgetBytes)), openListener(t, network, "127.0.0.1:0")
	t.Cleanup(server.Close)
	var handledCount atomic.Int64
	observedCounts := make(chan int64, 1)
	server.Handle(methodCustom, func(call *Call) {
		if handledCount.Add(1) > 1 {
			call.Detach().Reply(nil)
			return
		}
		call.RunAsync(func(context.Context, []byte) ([]byte, error) {
			observedCounts <- handledCount.Load()
			return nil, nil
		})
	})
	server.Serve(listener)
	conn := dialRaw(t, newTestClient(t, transport.TCP{}, listener))

	var backlog []byte
	for callID := range uint32(requestCount) {
		backlog = appendFrame(backlog, header{callID: callID, kind: uint8(methodCustom)}, make([]byte, payloadBytes))
	}
	_, err := conn.Write(backlog)
	require.NoError(t, err)
	// The scheduler may resume a goroutine that yields, but not repeatedly.
	require.LessOrEqual(t, <-observedCounts, int64(3*quantumBytes/(headerBytes+payloadBytes)))
	_, err = io.ReadFull(conn, make([]byte, requestCount*headerBytes))
	require.NoError(t, err, "every detached reply must be flushed")
}

// resumedConn is a connection with one request, which arrives when resume is closed.
type resumedConn struct {
	net.Conn
	resume <-chan struct{}
}

func (c resumedConn) WatchReadable(onReadable func(transport.LoopWorker) error, onEnd func(error)) {
	<-c.resume
	onEnd(onReadable(nil))
}

func (resumedConn) TryRead(buffer []byte) (int, error) {
	return len(appendFrame(buffer[:0], header{kind: uint8(methodCustom)}, nil)), nil
}

func (resumedConn) TryWrite(data []byte) (byteCount int, done bool) { return len(data), true }

func TestManyConnectionsWithOneRequestEachLetOtherGoroutinesRun(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		const connectionCount, hopCount = 10_000, 8
		server := NewFairServer(slog.New(slog.DiscardHandler), admission.NewBudget(defaultBudgetBytes))
		var handledCount atomic.Int64
		server.Handle(methodCustom, func(call *Call) {
			handledCount.Add(1)
			call.Reply(nil)
		})
		resume := make(chan struct{})
		for range connectionCount {
			conn, served := resumedConn{resume: resume}, &serverConn{server: server}
			served.call.conn = served
			served.writer.attachConnection(conn, nil)
			go served.readRequests(conn, func(error) {})
		}
		synctest.Wait()
		close(resume)
		for range hopCount { // As the messages of a replicated write do.
			runtime.Gosched()
		}
		require.Less(t, handledCount.Load(), int64(connectionCount/2))
		synctest.Wait()
		require.EqualValues(t, connectionCount, handledCount.Load())
	})
}

// backloggedConn is a connection of the event loop whose requests have all arrived.
type backloggedConn struct {
	resumedConn
	requests *bytes.Buffer
}

func (c backloggedConn) WatchReadable(onReadable func(transport.LoopWorker) error, onEnd func(error)) {
	onEnd(onReadable(c))
}

func (backloggedConn) Detach() {}

func (backloggedConn) SetReadDeadline(time.Time) error { return nil }

func (c backloggedConn) TryRead(buffer []byte) (int, error) {
	return copy(buffer, c.requests.Next(len(buffer))), nil
}

func TestQueuedBulkFramesDelayNoLaterRequestOfTheirConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frameCount, payloadBytes = 5, 3 << 10
		server := NewFairServer(slog.New(slog.DiscardHandler), admission.NewBudget(defaultBudgetBytes))
		var isGetHandled atomic.Bool
		server.Handle(MethodMultiGet, func(call *Call) {
			call.ReserveGoroutine()
			call.Detach().Reply(nil)
		})
		server.Handle(MethodGet, func(call *Call) {
			isGetHandled.Store(true)
			call.Reply(nil)
		})
		var requests []byte
		for range frameCount {
			requests = appendFrame(requests, header{kind: uint8(MethodMultiGet)}, make([]byte, payloadBytes))
		}
		conn, served := backloggedConn{requests: bytes.NewBuffer(appendFrame(requests, header{kind: uint8(MethodGet)}, nil))}, &serverConn{server: server}
		served.call.conn = served
		served.writer.attachConnection(conn, nil)
		require.True(t, server.scheduler.yieldingBytes.TryAcquire(passBytes)) // No further quantum begins.
		defer server.scheduler.yieldingBytes.Release(passBytes)
		go served.readRequests(conn, func(error) {})
		synctest.Wait()
		require.True(t, isGetHandled.Load())
	})
}

func TestReadDelayLastsAsLongAsTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := NewFairServer(slog.New(slog.DiscardHandler), admission.NewBudget(defaultBudgetBytes))
		scheduler := server.scheduler
		require.True(t, scheduler.yieldingBytes.TryAcquire(passBytes))
		for _, expectedBytes := range []int{0, quantumBytes} {
			go scheduler.waitForQuantum(expectedBytes)
			time.Sleep(time.Second)
		}
		scheduler.yieldingBytes.Release(quantumOverheadBytes)
		synctest.Wait()
		require.Equal(t, 2*time.Second, server.GetReadDelay())
		scheduler.yieldingBytes.Release(passBytes - quantumOverheadBytes)
		synctest.Wait()
		require.Zero(t, server.GetReadDelay())
	})
}
