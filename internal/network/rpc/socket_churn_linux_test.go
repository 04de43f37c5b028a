package rpc

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/network/security"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

const (
	churnTimeout = 30 * time.Second
	// methodSlowEcho blocks its reader, and methodBurstEcho is answered together with those of other connections.
	methodSlowEcho, methodBurstEcho = methodWait, methodCustom
)

// fragmentingConn splits its writes at random offsets, also inside frame headers and TLS records.
type fragmentingConn struct {
	net.Conn
	random *rand.Rand
}

func (c fragmentingConn) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) && err == nil {
		endOffset := len(data)
		if c.random.IntN(2) == 0 {
			endOffset = writtenBytes + 1 + c.random.IntN(endOffset-writtenBytes)
		}
		var byteCount int
		byteCount, err = c.Conn.Write(data[writtenBytes:endOffset])
		if writtenBytes += byteCount; c.random.IntN(8) == 0 {
			time.Sleep(100 * time.Microsecond)
		}
	}
	return writtenBytes, err
}

func startChurnServer(t *testing.T, network transport.Network) (_ *Server, address string) {
	server := NewFairServer(slog.New(slog.DiscardHandler), admission.NewBudget(4*defaultBudgetBytes))
	t.Cleanup(server.Close)
	server.Handle(methodEcho, func(call *Call) { call.Reply(call.Payload) })
	server.Handle(methodAsyncEcho, func(call *Call) {
		payload, responder := bytes.Clone(call.Payload), call.Detach()
		go responder.Reply(payload)
	})
	server.Handle(methodSlowEcho, func(call *Call) {
		time.Sleep(3 * time.Millisecond)
		call.Reply(call.Payload)
	})
	server.Handle(methodBurstEcho, func(call *Call) {
		const burstInterval = 5 * time.Millisecond
		payload, responder := bytes.Clone(call.Payload), call.Detach()
		time.AfterFunc(time.Until(time.Now().Truncate(burstInterval).Add(burstInterval)), func() { responder.Reply(payload) })
	})
	listener := openListener(t, network, "127.0.0.1:0")
	server.Serve(listener)
	return server, listener.Addr().String()
}

// generateRequests returns frames, and their random payloads by call id. Many sizes are next to a limit of the reader.
func generateRequests(random *rand.Rand) (frames []byte, payloads map[uint32][]byte) {
	sizes := []int{0, 8, 30, 30, 100, quantumBytes - headerBytes, quantumBytes, blockingReadBytes - headerBytes, 16<<10 - headerBytes, 150_000}
	methods := []Method{methodEcho, methodEcho, methodEcho, methodAsyncEcho, methodBurstEcho, methodBurstEcho}
	requestCount := 1 + random.IntN(1<<random.IntN(6))
	sizes, payloads = sizes[:1+random.IntN(len(sizes))], map[uint32][]byte{}
	for range requestCount {
		payload := make([]byte, max(sizes[random.IntN(len(sizes))]+random.IntN(3)-1, 0))
		for index := range min(len(payload), 64) {
			payload[random.IntN(len(payload))], payload[index] = byte(random.Uint32()), byte(random.Uint32())
		}
		request := header{callID: random.Uint32(), kind: uint8(methods[random.IntN(len(methods))])}
		if random.IntN(100) == 0 {
			request.kind = uint8(methodSlowEcho)
		}
		frames, payloads[request.callID] = appendFrame(frames, request, payload), payload
	}
	return frames, payloads
}

// checkReplies reads until each of payloads has been echoed exactly once.
func checkReplies(conn net.Conn, payloads map[uint32][]byte) error {
	for encoded := make([]byte, headerBytes); len(payloads) > 0; {
		if _, err := io.ReadFull(conn, encoded); err != nil {
			return fmt.Errorf("%d replies are missing: %w", len(payloads), err)
		}
		reply := decodeHeader(encoded)
		expected, isPending := payloads[reply.callID]
		if !isPending || int(reply.payloadBytes) != len(expected) {
			return fmt.Errorf("reply %+v matches no pending request", reply)
		}
		actual := make([]byte, len(expected))
		if _, err := io.ReadFull(conn, actual); err != nil {
			return err
		}
		if !bytes.Equal(expected, actual) {
			return fmt.Errorf("reply %+v differs from its request", reply)
		}
		delete(payloads, reply.callID)
	}
	return nil
}

// runChurnSession exchanges some groups of requests, and then ends the connection with calls in progress.
// Only the event loop notices an end of the stream behind data without a write, and so mayHalfClose.
func runChurnSession(address string, config *tls.Config, mayHalfClose bool, random *rand.Rand) error {
	socket, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	defer socket.Close()
	var conn net.Conn = fragmentingConn{socket, rand.New(rand.NewPCG(random.Uint64(), 0))}
	if config != nil {
		conn = tls.Client(conn, config)
	}
	if err := cmp.Or(exchangeHandshake(conn, nil), conn.SetDeadline(time.Now().Add(churnTimeout))); err != nil {
		return err
	}
	for range random.IntN(8) {
		frames, payloads := generateRequests(random)
		result := make(chan error, 1)
		go func() { result <- checkReplies(conn, payloads) }()
		_, err := conn.Write(frames)
		if err = errors.Join(err, <-result); err != nil {
			return err
		}
	}
	frames, _ := generateRequests(random)
	if _, err := conn.Write(frames[:min(len(frames), random.IntN(2*blockingReadBytes))]); err != nil {
		return err
	}
	closer, isTLS := conn.(interface{ CloseWrite() error })
	switch ending := random.IntN(3); {
	case ending == 0 || !mayHalfClose:
		return socket.(*net.TCPConn).SetLinger(0)
	case ending == 1 || !isTLS:
		closer = socket.(*net.TCPConn)
	}
	if err := closer.CloseWrite(); err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, conn); isTimeout(err) {
		return fmt.Errorf("the server has not noticed the end of the stream: %w", err)
	}
	return nil
}

// Replies outlive their connections here, and the next connections reuse the descriptors.
func TestChurningConnectionsGetExactlyTheirOwnReplies(t *testing.T) {
	const clientCount, sessionCount = 32, 6
	directory := t.TempDir()
	_, err := security.CreateCertificates(directory, nil, nil)
	require.NoError(t, err)
	node, err := security.Load(filepath.Join(directory, "node"))
	require.NoError(t, err)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, credentials := range []*security.Credentials{nil, node} {
		for _, usesEventLoop := range []bool{false, true} {
			for _, processorCount := range []int{1, 4} {
				t.Run(fmt.Sprintf("TLS %t, event loop %t, %d processors", credentials != nil, usesEventLoop, processorCount), func(t *testing.T) {
					runtime.GOMAXPROCS(processorCount)
					server, address := startChurnServer(t, credentials.NewClientNetwork(transport.TCP{UsesEventLoop: usesEventLoop}))
					var clients sync.WaitGroup
					for range clientCount {
						clients.Go(func() {
							for range sessionCount {
								seed := rand.Uint64()
								assert.NoError(t, runChurnSession(address, credentials.NewDialConfig(), usesEventLoop, rand.New(rand.NewPCG(seed, 0))), "seed %d", seed)
							}
						})
					}
					clients.Wait()
					require.Eventually(t, func() bool {
						return server.GetConnectionCount() == 0 && server.budget.Requests.GetCounters().ReservedBytes == 0
					}, churnTimeout, time.Millisecond)
				})
			}
		}
	}
}
