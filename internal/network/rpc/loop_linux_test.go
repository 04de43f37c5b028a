package rpc

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

// loopListener counts the callbacks of its connections that are in progress after a Detach.
type loopListener struct {
	net.Listener
	detachedCount, totalDetachedCount atomic.Int64
}

type loopObserver struct {
	net.Conn
	transport.NonBlockingReader
	listener *loopListener
}

type workerFunc func()

func (f workerFunc) Detach() { f() }

func (l *loopListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return loopObserver{conn, conn.(transport.NonBlockingReader), l}, nil
}

func (o loopObserver) WatchReadable(onReadable func(transport.LoopWorker) error, onEnd func(error)) {
	o.NonBlockingReader.WatchReadable(func(worker transport.LoopWorker) error {
		var detachedCount int64
		defer func() { o.listener.detachedCount.Add(-detachedCount) }()
		return onReadable(workerFunc(func() {
			detachedCount++
			o.listener.detachedCount.Add(1)
			o.listener.totalDetachedCount.Add(1)
			if worker != nil {
				worker.Detach()
			}
		}))
	}, onEnd)
}

func startLoopServer(t *testing.T, handler Handler) (*Server, *loopListener, *Client) {
	server := NewFairServer(slog.New(slog.DiscardHandler), admission.NewBudget(defaultBudgetBytes))
	t.Cleanup(server.Close)
	server.Handle(methodEcho, func(call *Call) { call.Reply(call.Payload) })
	server.Handle(methodCustom, handler)
	listener := &loopListener{Listener: openListener(t, transport.ClientTCP, "127.0.0.1:0")}
	server.Serve(listener)
	return server, listener, newTestClient(t, transport.ClientTCP, listener)
}

func TestSmallRequestsStayInTheLoop(t *testing.T) {
	_, listener, client := startLoopServer(t, func(call *Call) {
		call.GetConnectionContext()
		call.Detach()
	})
	client.Send(methodCustom, nil, func([]byte, error) {})
	for range 2 * samplingPeriod {
		requireEcho(t, client)
	}
	require.Zero(t, listener.totalDetachedCount.Load())
}

func TestIdleConnectionsHaveNoGoroutine(t *testing.T) {
	const connectionCount = 200
	server, _, client := startLoopServer(t, nil)
	initialCount := runtime.NumGoroutine()
	for range connectionCount {
		dialRaw(t, client)
	}
	require.Eventually(t, func() bool {
		return server.GetConnectionCount() == connectionCount && runtime.NumGoroutine() < initialCount+connectionCount/2
	}, time.Minute, time.Millisecond)
	server.Close()
	require.Zero(t, server.GetConnectionCount())
}

func TestConnectionWithUnreadRepliesWaitsOutsideTheLoop(t *testing.T) {
	const callCount, replyBytes = 100, 1 << 20
	_, listener, client := startLoopServer(t, func(call *Call) { call.Reply(make([]byte, replyBytes)) })
	conn := dialRaw(t, client)
	_, err := conn.Write(bytes.Repeat(appendFrame(nil, header{kind: uint8(methodCustom)}, nil), callCount))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return listener.detachedCount.Load() == 1 }, stallTimeout, time.Millisecond)
	requireEcho(t, client)
	_, err = io.CopyN(io.Discard, conn, callCount*(headerBytes+replyBytes))
	require.NoError(t, err)
}

func TestLargeFramesAndBacklogsLeaveTheLoop(t *testing.T) {
	for name, frames := range map[string][]byte{
		"the header of a frame that needs admission": appendFrame(nil, header{kind: uint8(methodEcho)}, make([]byte, 1<<20))[:headerBytes],
		"over a quantum of requests":                 bytes.Repeat(appendFrame(nil, header{kind: uint8(methodEcho)}, make([]byte, 4)), quantumBytes/16+1),
	} {
		_, listener, client := startLoopServer(t, nil)
		_, err := dialRaw(t, client).Write(frames)
		require.NoError(t, err)
		require.Eventually(t, func() bool { return listener.totalDetachedCount.Load() > 0 }, time.Minute, time.Millisecond, name)
	}
}
