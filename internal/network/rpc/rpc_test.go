package rpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memnet"
)

const (
	methodEcho Method = iota + 1
	methodAsyncEcho
	methodWait
	methodCustom
)

func newEchoServer(t testing.TB) *Server {
	server := NewServer(slog.New(slog.DiscardHandler))
	server.Handle(methodEcho, func(call *Call) { call.Reply(append(call.GetReplyBuffer(), call.Payload...)) })
	server.HandleAsync(methodAsyncEcho, func(_ context.Context, payload []byte) ([]byte, error) { return payload, nil })
	server.HandleAsync(methodWait, func(ctx context.Context, _ []byte) ([]byte, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	t.Cleanup(server.Close)
	return server
}

func openListener(t testing.TB, network transport.Network, address string) net.Listener {
	listener, err := network.Listen(address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func newTestClient(t testing.TB, network transport.Network, listener net.Listener) *Client {
	client := NewClient(network, listener.Addr().String())
	t.Cleanup(client.Close)
	return client
}

func startTCPPair(t testing.TB) (*Server, *Client) {
	server, listener := newEchoServer(t), openListener(t, transport.ClientTCP, "127.0.0.1:0")
	server.Serve(listener)
	return server, newTestClient(t, transport.TCP{}, listener)
}

func startMemoryPair(t *testing.T) (*memnet.Fabric, *Server, *Client) {
	fabric := memnet.New(1)
	fabric.SetDelay(time.Millisecond, 2*time.Millisecond)
	server, listener := newEchoServer(t), openListener(t, fabric.GetHost("server"), ":1")
	server.Serve(listener)
	return fabric, server, newTestClient(t, fabric.GetHost("client"), listener)
}

// dialRaw returns a connection to the peer of client that has completed the handshake.
func dialRaw(t *testing.T, client *Client) net.Conn {
	conn, err := client.network.Dial(t.Context(), client.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, exchangeHandshake(conn, nil))
	return conn
}

func requireEcho(t *testing.T, client *Client) {
	reply, err := client.Call(t.Context(), methodEcho, []byte("ping"))
	require.NoError(t, err)
	require.Equal(t, "ping", string(reply))
}

func requireFailure(t *testing.T, err error, expectedFailure Failure, expectedSent bool) {
	t.Helper()
	var transportError *TransportError
	require.ErrorAs(t, err, &transportError)
	require.Equal(t, expectedFailure, transportError.Failure, "%v", err)
	require.Equal(t, expectedSent, transportError.Sent)
}

func callWithTimeout(t *testing.T, client *Client, method Method) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := client.Call(ctx, method, nil)
	return err
}

func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	_, client := startTCPPair(t)
	var callers sync.WaitGroup
	for caller := range 16 {
		callers.Go(func() {
			for index, size := range []int{0, 1, 2036, 2037, 4096, 40_000, 70_000, 3 << 20, 17, 200} {
				payload := bytes.Repeat([]byte{byte(caller*16 + index)}, size)
				reply, err := client.Call(t.Context(), methodEcho+Method(caller%2), payload)
				assert.NoError(t, err)
				assert.True(t, bytes.Equal(payload, reply), "size %d", size)
			}
		})
	}
	callers.Wait()
}

func TestPayloadLimit(t *testing.T) {
	server, client := startTCPPair(t)
	payload := make([]byte, MaxPayloadBytes+1)
	reply, err := client.Call(t.Context(), methodEcho, payload[1:])
	require.NoError(t, err)
	require.Len(t, reply, MaxPayloadBytes)
	_, err = client.Call(t.Context(), methodEcho, payload)
	require.Equal(t, CodeInvalid, GetCode(err))
	server.Handle(methodCustom, func(call *Call) { call.Reply(payload) })
	_, err = client.Call(t.Context(), methodCustom, nil)
	require.ErrorContains(t, err, "limit is 67108864")
}

func TestPipelinedRequestsKeepTheirOrder(t *testing.T) {
	_, client := startTCPPair(t)
	const callCount = 20_000
	replies := make(chan uint32, callCount)
	for index := range uint32(callCount) {
		client.Send(methodEcho, binary.LittleEndian.AppendUint32(nil, index), func(payload []byte, err error) {
			assert.NoError(t, err)
			replies <- binary.LittleEndian.Uint32(payload)
		})
	}
	for index := range uint32(callCount) {
		require.Equal(t, index, <-replies)
	}
}

func TestErrorsSurviveTheWire(t *testing.T) {
	server, client := startTCPPair(t)
	server.Handle(methodCustom, func(call *Call) {
		call.ReplyError(fmt.Errorf("get: %w", &Error{Code: CodeWrongServer, Message: "moved", Detail: []byte{7}}))
	})
	_, err := client.Call(t.Context(), methodCustom, nil)
	require.Equal(t, &Error{Code: CodeWrongServer, Message: "get: moved", Detail: []byte{7}}, err)
	_, err = client.Call(t.Context(), 200, nil)
	require.Equal(t, CodeInvalid, GetCode(err))
}

func TestMissingHandlerIsRetryableWhileStarting(t *testing.T) {
	server, client := startTCPPair(t)
	server.SetStarting(true)
	requireEcho(t, client)
	require.Equal(t, CodeUnavailable, GetCode(callWithTimeout(t, client, methodCustom)))
	server.SetStarting(false)
	require.Equal(t, CodeInvalid, GetCode(callWithTimeout(t, client, methodCustom)))
}

func TestProcedureReceivesDeadlineAndIdentity(t *testing.T) {
	server, client := startTCPPair(t)
	procedure := Procedure[*pb.Table, *pb.Family]{Method: methodCustom}
	procedure.Handle(server, func(ctx context.Context, table *pb.Table) (*pb.Family, error) {
		_, hasDeadline := ctx.Deadline()
		assert.True(t, hasDeadline)
		assert.Equal(t, transport.RolePlaintext, GetIdentity(ctx).Role)
		return &pb.Family{Name: table.Name}, nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	family, err := procedure.Call(ctx, client, &pb.Table{Name: "meters"})
	require.NoError(t, err)
	require.Equal(t, "meters", family.Name)
	_, err = client.Call(ctx, methodCustom, []byte{0xff})
	require.Equal(t, CodeInvalid, GetCode(err))
}

func TestOversizedFrameEndsOnlyItsConnection(t *testing.T) {
	_, client := startTCPPair(t)
	requireEcho(t, client)
	conn := dialRaw(t, client)
	_, err := conn.Write(bytes.Repeat([]byte{0xff}, headerBytes))
	require.NoError(t, err)
	reply, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Equal(t, CodeInvalid, Code(decodeHeader(reply).kind))
	require.Contains(t, string(reply), "4294967295 bytes")
	requireEcho(t, client)
}

func TestHandshakeFailures(t *testing.T) {
	testCases := []struct {
		name, handshake string
		expectedFailure Failure
	}{
		{"closed before the handshake, as by a relay", "", FailureRefused},
		{"other protocol", "HTTP/1.1", FailureHandshake},
		{"other version", "RGDB\x01\x00\x00\x00", FailureHandshake},
		{"later cluster version", "RGDB\x06\x00\x00\x00", FailureHandshake},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			listener := openListener(t, transport.TCP{}, "127.0.0.1:0")
			go func() {
				if conn, err := listener.Accept(); err == nil {
					_, _ = io.WriteString(conn, testCase.handshake)
					_ = conn.Close()
				}
			}()
			_, err := newTestClient(t, transport.TCP{}, listener).Call(t.Context(), methodEcho, nil)
			requireFailure(t, err, testCase.expectedFailure, false)
		})
	}
}

func TestCrashResetsThenRefusesThenRestartServes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric, _, client := startMemoryPair(t)
		lost, err := client.Connect(t.Context())
		require.NoError(t, err)
		failedIndexes := make(chan int, 20)
		for index := range cap(failedIndexes) {
			client.Send(methodWait, nil, func(_ []byte, err error) {
				assert.Equal(t, FailureReset, GetFailure(err))
				assert.Equal(t, CodeOutcomeUnknown, GetCode(err))
				failedIndexes <- index
			})
		}
		fabric.CrashHost("server")
		<-lost
		for index := range cap(failedIndexes) {
			require.Equal(t, index, <-failedIndexes)
		}
		requireFailure(t, callWithTimeout(t, client, methodEcho), FailureRefused, false)
		newEchoServer(t).Serve(openListener(t, fabric.GetHost("server"), ":1"))
		requireEcho(t, client)
	})
}

func TestRequestReportedAsUnsentIsNeverExecuted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric, server, client := startMemoryPair(t)
		var executionCount atomic.Int32
		server.Handle(methodCustom, func(call *Call) {
			executionCount.Add(1)
			call.Reply(nil)
		})
		fabric.Isolate("server")
		requireFailure(t, callWithTimeout(t, client, methodCustom), FailureTimeout, false)
		fabric.Heal()
		requireEcho(t, client)
		require.Zero(t, executionCount.Load())

		fabric.Block("server", "client")
		requireFailure(t, callWithTimeout(t, client, methodCustom), FailureTimeout, true)
		require.EqualValues(t, 1, executionCount.Load())
		fabric.Heal()
		requireEcho(t, client)
	})
}

func TestHandlerContextEndsWithTheConnection(t *testing.T) {
	server, client := startTCPPair(t)
	ended := make(chan struct{})
	server.HandleAsync(methodCustom, func(ctx context.Context, _ []byte) ([]byte, error) {
		<-ctx.Done()
		close(ended)
		return nil, ctx.Err()
	})
	conn := dialRaw(t, client)
	_, err := conn.Write(appendFrame(nil, header{kind: uint8(methodCustom)}, nil))
	require.NoError(t, err)
	require.NoError(t, conn.Close())
	<-ended
}

func TestSilentServerFillsABoundedQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric, _, client := startMemoryPair(t)
		requireEcho(t, client)
		fabric.Isolate("server")
		results := make(chan error, 20)
		payload := make([]byte, maxQueuedBytes/16)
		for range 18 { // The network has accepted a part of the first.
			client.Send(methodEcho, payload, func(_ []byte, err error) { results <- err })
			synctest.Wait()
		}
		require.Equal(t, CodeOverloaded, GetCode(<-results))
		client.Close()
		requireFailure(t, <-results, FailureCanceled, true)
		requireFailure(t, callWithTimeout(t, client, methodEcho), FailureCanceled, false)
	})
}

func TestClientThatDoesNotReadIsPausedThenResumed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, server, client := startMemoryPair(t)
		const callCount, replyBytes = 100, 256 << 10
		var executionCount atomic.Int32
		server.Handle(methodCustom, func(call *Call) {
			executionCount.Add(1)
			call.Reply(make([]byte, replyBytes))
		})
		conn := dialRaw(t, client)
		_, err := conn.Write(bytes.Repeat(appendFrame(nil, header{kind: uint8(methodCustom)}, nil), callCount))
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.Less(t, executionCount.Load(), int32(12))
		requireEcho(t, client)
		_, err = io.CopyN(io.Discard, conn, callCount*(headerBytes+replyBytes))
		require.NoError(t, err)
	})
}

func TestDetachedCallsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, server, client := startMemoryPair(t)
		responders := make(chan Responder, maxDetachedCalls)
		server.Handle(methodCustom, func(call *Call) { responders <- call.Detach() })
		for range maxDetachedCalls {
			client.Send(methodCustom, nil, func([]byte, error) {})
		}
		require.Equal(t, CodeOverloaded, GetCode(callWithTimeout(t, client, methodCustom)))
		(<-responders).Reply(nil)
		requireEcho(t, client)
	})
}

// exhaustedListener fails its first calls as if no descriptor were free.
type exhaustedListener struct {
	net.Listener
	failureCount int
}

func (l *exhaustedListener) Accept() (net.Conn, error) {
	l.failureCount--
	if l.failureCount >= 0 {
		return nil, syscall.EMFILE
	}
	return l.Listener.Accept()
}

func TestAcceptSurvivesDescriptorExhaustion(t *testing.T) {
	listener := openListener(t, transport.TCP{}, "127.0.0.1:0")
	newEchoServer(t).Serve(&exhaustedListener{listener, 3})
	requireEcho(t, newTestClient(t, transport.TCP{}, listener))
}

// The end of the stream raises no event of its own when it arrives together with data.
func TestEndOfStreamBehindAReplyFailsTheOtherCalls(t *testing.T) {
	listener := openListener(t, transport.TCP{}, "127.0.0.1:0")
	client := newTestClient(t, transport.TCP{}, listener)
	isReading, isClosed, result := make(chan struct{}), make(chan struct{}), make(chan error)
	client.Send(methodEcho, nil, func([]byte, error) {
		close(isReading)
		<-isClosed
	})
	client.Send(methodEcho, nil, func([]byte, error) {})
	client.Send(methodEcho, nil, func(_ []byte, err error) { result <- err })

	conn, err := listener.Accept()
	require.NoError(t, err)
	require.NoError(t, exchangeHandshake(conn, nil))
	_, err = io.CopyN(io.Discard, conn, 3*headerBytes)
	require.NoError(t, err)
	_, err = conn.Write(appendFrame(nil, header{callID: 1}, nil))
	require.NoError(t, err)
	<-isReading
	_, err = conn.Write(appendFrame(nil, header{callID: 2}, nil))
	require.NoError(t, err)
	require.NoError(t, conn.Close())
	close(isClosed)
	requireFailure(t, <-result, FailureReset, true)
}

func TestPoolSharesClientsAndClosesThem(t *testing.T) {
	_, client := startTCPPair(t)
	pool := NewPool(transport.TCP{})
	pooled := pool.GetClient(client.GetAddress())
	require.Same(t, pooled, pool.GetClient(client.GetAddress()))
	lost, err := pooled.Connect(t.Context())
	require.NoError(t, err)
	pooled.Disconnect()
	<-lost
	requireEcho(t, pooled)
	pool.Close()
	requireFailure(t, callWithTimeout(t, pooled, methodEcho), FailureCanceled, false)
}
