package rpc

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

// countingListener counts the reads of its connections, less one per readiness event.
type countingListener struct {
	net.Listener
	extraReadCount atomic.Int64
}

type countingConn struct {
	net.Conn
	reader         transport.NonBlockingReader
	extraReadCount *atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return countingConn{conn, conn.(transport.NonBlockingReader), &l.extraReadCount}, nil
}

func (c countingConn) WatchReadable(onReadable func(transport.LoopWorker) error, onEnd func(error)) {
	c.reader.WatchReadable(func(worker transport.LoopWorker) error {
		c.extraReadCount.Add(-1)
		return onReadable(worker)
	}, onEnd)
}

func (c countingConn) TryRead(buffer []byte) (int, error) {
	c.extraReadCount.Add(1)
	return c.reader.TryRead(buffer)
}

func TestRequestNeedsOneReadAfterAWatchingCallHasEnded(t *testing.T) {
	const requestCount = 100
	server, listener := newEchoServer(t), &countingListener{Listener: openListener(t, transport.TCP{}, "127.0.0.1:0")}
	server.Serve(listener)
	client := newTestClient(t, transport.TCP{}, listener)
	_, err := client.Call(t.Context(), methodAsyncEcho, nil)
	require.NoError(t, err)
	for range requestCount {
		requireEcho(t, client)
	}
	require.Less(t, listener.extraReadCount.Load(), int64(requestCount/10))
}
