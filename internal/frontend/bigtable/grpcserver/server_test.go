package grpcserver

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const echoMethod, waitMethod, failMethod = "/test/Echo", "/test/Wait", "/test/Fail"

const maxEchoBytes = 3 * connectionWindowBytes

func readRequest(stream *Stream) ([]byte, error) {
	length, _, err := stream.ReadPrefix()
	if err != nil {
		return nil, err
	}
	if length > maxEchoBytes {
		return nil, io.ErrShortBuffer
	}
	return stream.ReadBody(stream.Context(), length)
}

// newHandler runs a call on a goroutine.
func newHandler(runCall func(*Stream) *status.Status) Handler {
	return func(stream *Stream) { go func() { stream.Finish(EncodeStatus(runCall(stream))) }() }
}

func newServer(listener net.Listener) *Server {
	return &Server{Listener: listener, HeaderNames: []string{"kept"}, Handlers: map[string]Handler{
		echoMethod: newHandler(func(stream *Stream) *status.Status {
			body, err := readRequest(stream)
			if err == nil {
				err = stream.QueueMessage(body, nil)
			}
			return status.Convert(err)
		}),
		waitMethod: newHandler(func(stream *Stream) *status.Status {
			<-stream.Context().Done()
			return status.FromContextError(stream.Context().Err())
		}),
		failMethod: newHandler(func(stream *Stream) *status.Status {
			var message wrapperspb.StringValue
			body, err := readRequest(stream)
			if err := errors.Join(err, proto.Unmarshal(body, &message)); err != nil {
				return status.Convert(err)
			}
			return status.New(codes.Aborted, message.Value)
		}),
	}}
}

func dialLoopbackServer(t *testing.T, configure ...func(*Server)) *grpc.ClientConn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := newServer(listener)
	for _, change := range configure {
		change(server)
	}
	var serving sync.WaitGroup
	serving.Go(func() { assert.NoError(t, server.Serve()) })
	conn, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithNoProxy(), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(64<<20)))
	require.NoError(t, err)
	t.Cleanup(func() {
		conn.Close()
		server.Shutdown(time.Minute)
		serving.Wait()
	})
	return conn
}

func TestConcurrentCallsOfEverySizeShareAConnection(t *testing.T) {
	conn := dialLoopbackServer(t)
	source := make([]byte, 2*connectionWindowBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(source)
	var callers sync.WaitGroup
	for _, centerLength := range []int{16, maxFrameBytes, defaultWindowBytes, 1 << 20} {
		for length := centerLength - 16; length <= centerLength; length++ {
			callers.Go(func() {
				var reply wrapperspb.BytesValue
				assert.NoError(t, conn.Invoke(t.Context(), echoMethod, wrapperspb.Bytes(source[length:2*length]), &reply))
				assert.True(t, bytes.Equal(source[length:2*length], reply.Value), "length=%d", length)
			})
		}
	}
	var reply wrapperspb.BytesValue
	require.NoError(t, conn.Invoke(t.Context(), echoMethod, wrapperspb.Bytes(source), &reply))
	require.True(t, bytes.Equal(source, reply.Value))
	callers.Wait()
}

func TestStatusKeepsItsMessage(t *testing.T) {
	conn := dialLoopbackServer(t)
	for _, message := range []string{"", "100% of\n\"Zürich\" %41", strings.Repeat("€", maxFrameBytes)} {
		result := status.Convert(conn.Invoke(t.Context(), failMethod, wrapperspb.String(message), nil))
		require.Equal(t, codes.Aborted, result.Code())
		require.Equal(t, message, result.Message())
	}
}

func TestLongHeaderIsIgnored(t *testing.T) {
	ctx := metadata.AppendToOutgoingContext(t.Context(), "x-goog-request-params", strings.Repeat("t", 10*maxFrameBytes))
	require.NoError(t, dialLoopbackServer(t).Invoke(ctx, echoMethod, wrapperspb.String("a"), &wrapperspb.StringValue{}))
}

// pipeListener accepts one connection without buffers.
type pipeListener struct {
	net.Listener
	conns     chan net.Conn
	closeOnce sync.Once
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if conn, isOpen := <-l.conns; isOpen {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error {
	l.closeOnce.Do(func() { close(l.conns) })
	return nil
}

// frameCaller sends single frames, in simulated time.
type frameCaller struct {
	*http2.Framer
	t      testing.TB
	server *Server
	socket net.Conn
}

func runWithCaller(t *testing.T, test func(c *frameCaller)) {
	synctest.Test(t, func(t *testing.T) {
		socket, accepted := net.Pipe()
		listener := &pipeListener{conns: make(chan net.Conn)}
		c := &frameCaller{http2.NewFramer(socket, socket), t, newServer(listener), socket}
		c.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
		go func() { assert.NoError(t, c.server.Serve()) }()
		listener.conns <- accepted
		_, err := io.WriteString(socket, http2.ClientPreface)
		require.NoError(t, err)
		require.NoError(t, c.WriteSettings())
		require.Equal(t, []string{"SETTINGS", "WINDOW_UPDATE", "SETTINGS"}, c.readFrames())
		test(c)
		socket.Close()
		c.server.Shutdown(time.Minute)
		time.Sleep(2 * ackDelay)
	})
}

// readFrames describes the frames that arrive without a pause of 1 ms.
func (c *frameCaller) readFrames() (descriptions []string) {
	for {
		_ = c.socket.SetReadDeadline(time.Now().Add(time.Millisecond)) // The read reports a closed pipe.
		frame, err := c.ReadFrame()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return descriptions
		} else if err != nil {
			return append(descriptions, err.Error())
		}
		description := frame.Header().Type.String()
		switch frame := frame.(type) {
		case *http2.MetaHeadersFrame:
			if index := slices.IndexFunc(frame.Fields, func(field hpack.HeaderField) bool { return field.Name == "grpc-status" }); index >= 0 {
				description = "status " + frame.Fields[index].Value
			}
		case *http2.DataFrame:
			description += " " + string(frame.Data())
		case *http2.RSTStreamFrame:
			description = frame.ErrCode.String()
		case *http2.GoAwayFrame:
			description += fmt.Sprint(" ", frame.ErrCode, " ", frame.LastStreamID)
		case *http2.PingFrame:
			if frame.IsAck() {
				description = "ACK"
			}
		}
		descriptions = append(descriptions, description)
	}
}

// sendHeaders takes further fields as pairs of a name and a value, and splits them over two frames.
func (c *frameCaller) sendHeaders(streamID uint32, method string, fields ...string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	encoder.SetMaxDynamicTableSize(0)
	for pair := range slices.Chunk(append([]string{":method", "POST", ":path", method, "content-type", contentType}, fields...), 2) {
		require.NoError(c.t, encoder.WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1]}))
	}
	require.NoError(c.t, c.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Next(block.Len() / 2)}))
	require.NoError(c.t, c.WriteContinuation(streamID, true, block.Bytes()))
}

func (c *frameCaller) sendCall(streamID uint32, method, body string, fields ...string) {
	c.sendHeaders(streamID, method, fields...)
	require.NoError(c.t, c.WriteData(streamID, true, encodeMessage(body)))
}

func encodeMessage(body string) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
}

func (c *frameCaller) requireFrames(expectedDescriptions ...string) {
	c.t.Helper()
	require.Equal(c.t, expectedDescriptions, c.readFrames())
}

func TestReplyFollowsTheCallersWindow(t *testing.T) {
	runWithCaller(t, func(c *frameCaller) {
		require.NoError(c.t, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 3}))
		c.sendCall(1, echoMethod, "abcdef")
		c.requireFrames("SETTINGS", "HEADERS", "DATA \x00\x00\x00")
		require.NoError(c.t, c.WriteWindowUpdate(1, 4))
		c.requireFrames("DATA \x00\x06ab")
		require.NoError(c.t, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1}))
		require.NoError(c.t, c.WriteWindowUpdate(1, 3))
		c.requireFrames("SETTINGS", "DATA c")
		require.NoError(c.t, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 100}))
		c.requireFrames("SETTINGS", "DATA def", "status 0")
	})
}

func TestInvalidCallFailsAlone(t *testing.T) {
	runWithCaller(t, func(c *frameCaller) {
		c.sendCall(1, "/test/Missing", "")
		c.requireFrames("status 12", "NO_ERROR")
		c.sendCall(3, echoMethod, "", "grpc-timeout", "5 s")
		c.requireFrames("status 3", "NO_ERROR")
		c.sendCall(5, echoMethod, "", "content-type", "text/plain")
		c.requireFrames("status 3", "NO_ERROR")

		c.sendHeaders(7, echoMethod)
		require.NoError(c.t, c.WriteData(7, true, encodeMessage("truncated")[:8]))
		c.requireFrames("status 2")

		c.sendHeaders(9, waitMethod)
		for range defaultWindowBytes/maxFrameBytes + 1 {
			require.NoError(c.t, c.WriteData(9, false, make([]byte, maxFrameBytes)))
		}
		c.requireFrames("FLOW_CONTROL_ERROR")

		c.sendHeaders(11, echoMethod)
		require.NoError(c.t, c.WriteDataPadded(11, true, encodeMessage("a"), make([]byte, 9)))
		c.requireFrames("WINDOW_UPDATE", "HEADERS", "DATA "+string(encodeMessage("a")), "status 0")
	})
}

func TestReusedStreamIDEndsTheConnection(t *testing.T) {
	runWithCaller(t, func(c *frameCaller) {
		c.sendCall(3, waitMethod, "")
		c.sendHeaders(1, echoMethod)
		require.Contains(c.t, c.readFrames(), io.EOF.Error())
	})
}

func TestCallEndsAtItsTimeout(t *testing.T) {
	runWithCaller(t, func(c *frameCaller) {
		c.sendCall(1, waitMethod, "", "grpc-timeout", "99999999H")
		c.sendCall(3, waitMethod, "", "grpc-timeout", "2000m")
		time.Sleep(1990 * time.Millisecond)
		c.requireFrames()
		time.Sleep(10 * time.Millisecond)
		c.requireFrames("CANCEL")
	})
}

func TestCancellationReleasesQueuedMessagesBeforeTheNextCall(t *testing.T) {
	runWithCaller(t, func(c *frameCaller) {
		contexts, releases := make(chan context.Context, 1), make(chan struct{}, 10)
		c.server.Handlers["/test/Stream"] = newHandler(func(stream *Stream) *status.Status {
			contexts <- stream.Context()
			for stream.QueueMessage(make([]byte, SendQuotaBytes), func([]byte) { releases <- struct{}{} }) == nil {
				stream.Flush()
			}
			return nil
		})
		c.server.Handlers["/test/Check"] = newHandler(func(*Stream) *status.Status { return status.FromContextError((<-contexts).Err()) })
		require.NoError(c.t, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0}))
		c.sendCall(1, "/test/Stream", "")
		c.requireFrames("SETTINGS", "HEADERS")
		require.NoError(c.t, c.WriteRSTStream(1, http2.ErrCodeCancel))
		c.sendCall(3, "/test/Check", "")
		c.requireFrames("status 1")
		require.Len(c.t, releases, 2)
	})
}

func TestUnreadOutputStopsTheReader(t *testing.T) {
	runWithCaller(t, func(c *frameCaller) {
		const pingFrameBytes = 17
		require.NoError(c.t, c.socket.SetWriteDeadline(time.Now().Add(ackDelay/2)))
		pingCount := 0
		for pingCount < maxOutputBytes && c.WritePing(false, [8]byte{}) == nil {
			pingCount++
		}
		require.Less(c.t, pingCount*pingFrameBytes, 3*maxOutputBytes)
		ackCount := len(c.readFrames())
		time.Sleep(2 * ackDelay)
		require.Equal(c.t, pingCount, ackCount+len(c.readFrames()))
	})
}

func TestAcknowledgmentIsLateAndSharesAWrite(t *testing.T) {
	runWithCaller(t, func(c *frameCaller) {
		require.NoError(c.t, c.WritePing(false, [8]byte{1}))
		c.sendCall(1, failMethod, "")
		c.requireFrames("status 10")
		time.Sleep(ackDelay)
		c.requireFrames()
		c.sendCall(3, failMethod, "")
		require.ElementsMatch(c.t, []string{"status 10", "ACK"}, c.readFrames())

		require.NoError(c.t, c.WritePing(false, [8]byte{2}))
		time.Sleep(2 * ackDelay)
		c.requireFrames("ACK")
	})
}

func TestShutdownFinishesCallsAndRefusesNewOnes(t *testing.T) {
	for timeout, expectedFrames := range map[time.Duration][]string{time.Minute: {"CANCEL"}, time.Second: {io.EOF.Error()}} {
		runWithCaller(t, func(c *frameCaller) {
			c.sendCall(1, waitMethod, "", "grpc-timeout", "2S")
			synctest.Wait()
			go c.server.Shutdown(timeout)
			c.requireFrames("GOAWAY NO_ERROR 2147483647", "PING")
			c.sendCall(3, failMethod, "")
			c.requireFrames("status 10")
			require.NoError(c.t, c.WritePing(true, [8]byte{7: 1}))
			c.requireFrames("GOAWAY NO_ERROR 3")
			c.sendCall(5, echoMethod, "")
			c.requireFrames("REFUSED_STREAM")
			time.Sleep(2 * time.Second)
			c.requireFrames(expectedFrames...)
			time.Sleep(lingerTimeout)
			c.requireFrames(io.EOF.Error())
		})
	}
}

func TestDeadlineEndsDerivedContextsAndUnreadReplies(t *testing.T) {
	runWithCaller(t, func(c *frameCaller) {
		errs := make(chan error, 2)
		c.server.Handlers["/test/Derive"] = newHandler(func(stream *Stream) *status.Status {
			ctx, cancel := context.WithCancel(stream.Context())
			defer cancel()
			<-ctx.Done()
			errs <- ctx.Err()
			return nil
		})
		require.NoError(c.t, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0}))
		c.sendCall(1, "/test/Derive", "", "grpc-timeout", "3S")
		c.sendCall(3, echoMethod, "unread", "grpc-timeout", "1S")
		c.sendCall(5, "/test/Derive", "", "grpc-timeout", "9S")
		c.requireFrames("SETTINGS", "HEADERS")
		require.NoError(c.t, c.WriteRSTStream(5, http2.ErrCodeCancel))
		require.ErrorIs(c.t, <-errs, context.Canceled)
		time.Sleep(time.Second)
		c.requireFrames("CANCEL")
		require.ErrorIs(c.t, <-errs, context.DeadlineExceeded)
		c.requireFrames("CANCEL")
	})
}

func TestEachCallHasItsOwnMetadata(t *testing.T) {
	conn := dialLoopbackServer(t, func(server *Server) {
		server.Handlers[failMethod] = newHandler(func(stream *Stream) *status.Status {
			incoming, _ := metadata.FromIncomingContext(stream.Context())
			return status.New(codes.Aborted, fmt.Sprint(map[string][]string(incoming)))
		})
	})
	for _, values := range [][]string{{"a"}, {"a"}, {"b"}, {"b", "c"}, nil, {"a"}} {
		ctx, expected := metadata.NewOutgoingContext(t.Context(), metadata.MD{"kept": values, "other": {"x"}}), map[string][]string{}
		if values != nil {
			expected["kept"] = values
		}
		require.Equal(t, fmt.Sprint(expected), status.Convert(conn.Invoke(ctx, failMethod, wrapperspb.String(""), nil)).Message())
	}
}

func TestReplyBeginsWithTheSizeOfAReducedTable(t *testing.T) {
	runWithCaller(t, func(c *frameCaller) {
		c.ReadMetaHeaders = nil
		require.NoError(c.t, c.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize}))
		c.requireFrames("SETTINGS")
		c.sendCall(1, failMethod, "")
		require.NoError(c.t, c.socket.SetReadDeadline(time.Time{}))
		frame, err := c.ReadFrame()
		require.NoError(c.t, err)
		require.EqualValues(c.t, emptyTableUpdate, frame.(*http2.HeadersFrame).HeaderBlockFragment()[0])
	})
}

// The handler blocks the connection, so that the calls accumulate in the socket.
func TestReadDelayShowsABacklogInTheSocket(t *testing.T) {
	const minDelay = 5 * time.Millisecond
	refusal := EncodeStatus(status.New(codes.ResourceExhausted, "late"))
	conn := dialLoopbackServer(t, func(server *Server) {
		server.Handlers[failMethod] = func(stream *Stream) {
			time.Sleep(minDelay / 10)
			stream.Finish(EncodeStatus(status.New(codes.Aborted, "")))
		}
		server.AdmitCall = func(conn *Conn, _ string, _ time.Duration) *Status {
			if conn.GetReadDelay() < minDelay {
				return nil
			}
			return &refusal
		}
	})
	sendCall := func() codes.Code {
		return status.Code(conn.Invoke(t.Context(), failMethod, wrapperspb.String(strings.Repeat("a", 1000)), nil))
	}
	var isRefused atomic.Bool
	var callers sync.WaitGroup
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for range 1000 {
		callers.Go(func() {
			for !isRefused.Load() && ctx.Err() == nil {
				isRefused.CompareAndSwap(false, sendCall() == codes.ResourceExhausted)
			}
		})
	}
	callers.Wait()
	require.True(t, isRefused.Load())
	require.Eventually(t, func() bool { return sendCall() == codes.Aborted }, time.Minute, time.Millisecond)
}

// FuzzFrames requires that any input leaves no goroutine and no unfinished call, and gets only valid frames.
func FuzzFrames(f *testing.F) {
	var seed bytes.Buffer
	caller := &frameCaller{Framer: http2.NewFramer(&seed, nil), t: f}
	caller.sendCall(1, echoMethod, "abc", "kept", "a", "grpc-timeout", "1S")
	caller.sendCall(3, waitMethod, "")
	caller.sendHeaders(5, echoMethod)
	require.NoError(f, errors.Join(caller.WriteDataPadded(5, false, []byte{0, 0, 2, 0, 0, 1}, []byte{0}), caller.WritePing(false, [8]byte{}),
		caller.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1}, http2.Setting{ID: http2.SettingHeaderTableSize}),
		caller.WriteRSTStream(3, http2.ErrCodeCancel), caller.WritePing(true, [8]byte{7: 1})))
	caller.sendCall(7, echoMethod, "abcdef")
	require.NoError(f, errors.Join(caller.WriteWindowUpdate(7, 4), caller.WriteGoAway(0, http2.ErrCodeNo, nil)))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, input []byte) {
		runWithCaller(t, func(c *frameCaller) {
			go func() { _, _ = c.socket.Write(input) }()
			for range 2 {
				for _, description := range c.readFrames() {
					require.NotRegexp(c.t, "^(connection error|stream error|http2:)", description)
				}
				time.Sleep(time.Minute)
			}
		})
	})
}
