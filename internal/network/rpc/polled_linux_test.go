package rpc

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

// startPolledServer returns a fair server whose poller has one loop.
func startPolledServer(t *testing.T) (*Server, *transport.Poller, net.Listener) {
	poller, err := transport.StartPoller()
	require.NoError(t, err)
	server := NewFairServer(slog.New(slog.DiscardHandler), admission.NewBudget(defaultBudgetBytes))
	t.Cleanup(server.Close)
	server.Handle(methodEcho, func(call *Call) {
		assert.NotNil(t, call.conn.polled)
		call.Reply(call.Payload)
	})
	listener := openListener(t, transport.TCP{Poller: poller}, "127.0.0.1:0")
	server.Serve(listener)
	return server, poller, listener
}

func TestPolledServerEchoesEverySizeWhileItsLoopCountChanges(t *testing.T) {
	_, poller, listener := startPolledServer(t)
	var callers sync.WaitGroup
	for clientIndex := range 8 {
		client := newTestClient(t, transport.TCP{}, listener)
		for range 4 {
			callers.Go(func() {
				for index := range 100 {
					poller.SetLoopCount(1 + index/10%2)
					payload := bytes.Repeat([]byte{byte(clientIndex), byte(index)}, 1<<(index%18)-1)
					reply, err := client.Call(t.Context(), methodEcho, payload)
					assert.NoError(t, err)
					assert.True(t, bytes.Equal(payload, reply), "the echo of %d bytes differs", len(payload))
				}
			})
		}
	}
	callers.Wait()
	require.Positive(t, poller.TakeBusyTime())
}

func TestPeerThatReadsNoRepliesDoesNotBlockTheLoop(t *testing.T) {
	const requestCount, replyBytes = 64, 1 << 20 // The requests fit one quantum.
	server, _, listener := startPolledServer(t)
	server.Handle(methodCustom, func(call *Call) { call.Reply(make([]byte, replyBytes)) })
	client := newTestClient(t, transport.TCP{}, listener)
	stalled := dialRaw(t, client)
	waitUntilPolled(t, stalled)
	_, err := stalled.Write(bytes.Repeat(appendFrame(nil, header{kind: uint8(methodCustom)}, nil), requestCount))
	require.NoError(t, err)
	_, err = stalled.Read(make([]byte, 1))
	require.NoError(t, err)

	requireEcho(t, client)
	_, err = io.CopyN(io.Discard, stalled, requestCount*(headerBytes+replyBytes)-1)
	require.NoError(t, err, "the echo must not have waited for the end of the stalled connection")
}

func TestPolledServerFindsAnEndThatArrivesWithARequest(t *testing.T) {
	server, _, listener := startPolledServer(t)
	isBlocking, unblock, isCanceled := make(chan struct{}), make(chan struct{}), make(chan struct{})
	server.Handle(methodCustom, func(call *Call) {
		close(isBlocking)
		<-unblock
		call.Reply(nil)
	})
	server.HandleAsync(methodWait, func(ctx context.Context, _ []byte) ([]byte, error) {
		<-ctx.Done()
		close(isCanceled)
		return nil, ctx.Err()
	})
	client := newTestClient(t, transport.TCP{}, listener)
	blocking, closing := dialRaw(t, client), dialRaw(t, client)
	waitUntilPolled(t, blocking)
	waitUntilPolled(t, closing)

	// While the only loop is blocked, the request and the end become one event.
	_, err := blocking.Write(appendFrame(nil, header{kind: uint8(methodCustom)}, nil))
	require.NoError(t, err)
	<-isBlocking
	_, err = closing.Write(appendFrame(nil, header{kind: uint8(methodWait)}, nil))
	assert.NoError(t, err)
	assert.NoError(t, closing.Close())
	close(unblock)
	<-isCanceled
}

func TestPolledConnectionHasDeadlines(t *testing.T) {
	poller, err := transport.StartPoller()
	require.NoError(t, err)
	listener := openListener(t, transport.TCP{Poller: poller}, "127.0.0.1:0")
	dialed, err := transport.TCP{}.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	conn, err := listener.Accept()
	require.NoError(t, err)
	reader, buffer := conn.(transport.NonBlockingReader), make([]byte, 64<<20)

	for name, operation := range map[string]func() error{
		"Read":  func() error { _, err := conn.Read(buffer); return err },
		"Write": func() error { _, err := conn.Write(buffer); return err },
	} {
		require.NoError(t, conn.SetDeadline(time.Now().Add(10*time.Millisecond)))
		require.ErrorIs(t, operation(), os.ErrDeadlineExceeded, name)
	}
	err = reader.WatchReadable(func() error { _, err := reader.TryRead(buffer); return err })
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, conn.SetDeadline(time.Time{}))
	time.AfterFunc(10*time.Millisecond, func() { _ = conn.Close() })
	_, err = conn.Write(buffer)
	require.ErrorIs(t, err, net.ErrClosed)
}

// waitUntilPolled exchanges echoes, since a connection's own goroutine may read its first requests.
func waitUntilPolled(t *testing.T, conn net.Conn) {
	for range 10 {
		_, err := conn.Write(appendFrame(nil, header{kind: uint8(methodEcho)}, nil))
		require.NoError(t, err)
		_, err = io.ReadFull(conn, make([]byte, headerBytes))
		require.NoError(t, err)
	}
}
