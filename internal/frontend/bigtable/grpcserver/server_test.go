package grpcserver

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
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

func readRequest(stream *Stream) ([]byte, error) {
	length, _, err := stream.ReadPrefix()
	if err != nil {
		return nil, err
	}
	return stream.ReadBody(stream.Context(), length)
}

func newServer(listener net.Listener) *Server {
	return &Server{Listener: listener, Credentials: insecure.NewCredentials(), Handlers: map[string]Handler{
		echoMethod: func(stream *Stream) *status.Status {
			body, err := readRequest(stream)
			if err == nil {
				err = stream.QueueMessage(body, nil)
			}
			return status.Convert(err)
		},
		waitMethod: func(stream *Stream) *status.Status {
			<-stream.Context().Done()
			return status.FromContextError(stream.Context().Err())
		},
		failMethod: func(stream *Stream) *status.Status {
			var message wrapperspb.StringValue
			body, err := readRequest(stream)
			if err := errors.Join(err, proto.Unmarshal(body, &message)); err != nil {
				return status.Convert(err)
			}
			return status.New(codes.Aborted, message.Value)
		},
	}}
}

func dialLoopbackServer(t *testing.T) *grpc.ClientConn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := newServer(listener)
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
	t      *testing.T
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
		require.Equal(t, []string{"SETTINGS", "WINDOW_UPDATE"}, c.readFrames())
		test(c)
		socket.Close()
		c.server.Shutdown(time.Minute)
		time.Sleep(ackDelay)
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
			description += " " + frame.ErrCode.String()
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
		c.requireFrames("status 4")
	})
}

func TestCancellationReleasesQueuedMessagesBeforeTheNextCall(t *testing.T) {
	runWithCaller(t, func(c *frameCaller) {
		contexts, releases := make(chan context.Context, 1), make(chan struct{}, 10)
		c.server.Handlers["/test/Stream"] = func(stream *Stream) *status.Status {
			contexts <- stream.Context()
			for stream.QueueMessage(make([]byte, SendQuotaBytes), func([]byte) { releases <- struct{}{} }) == nil {
				stream.Flush()
			}
			return nil
		}
		c.server.Handlers["/test/Check"] = func(*Stream) *status.Status { return status.FromContextError((<-contexts).Err()) }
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
		time.Sleep(ackDelay)
		require.Equal(c.t, pingCount, ackCount+len(c.readFrames()))
	})
}

func TestPingsAreAcknowledgedLateAndTracked(t *testing.T) {
	runWithCaller(t, func(c *frameCaller) {
		require.NoError(c.t, c.WritePing(false, [8]byte{1}))
		c.requireFrames()
		time.Sleep(ackDelay)
		c.requireFrames("PING")

		var conn *Conn
		c.server.visitConns(func(visited *Conn) { conn = visited })
		conn.SendPing(7)
		conn.SendPing(8)
		c.requireFrames("PING")
		require.NoError(c.t, c.WritePing(true, [8]byte{7: 8}))
		synctest.Wait()
		require.Nil(c.t, conn.GetLastAck())
		require.NoError(c.t, c.WritePing(true, [8]byte{7: 7}))
		synctest.Wait()
		require.Equal(c.t, &Ack{7, time.Now()}, conn.GetLastAck())
	})
}

func TestShutdownFinishesCallsAndRefusesNewOnes(t *testing.T) {
	for timeout, expectedFrames := range map[time.Duration][]string{time.Minute: {"status 4"}, time.Second: {io.EOF.Error()}} {
		runWithCaller(t, func(c *frameCaller) {
			c.sendCall(1, waitMethod, "", "grpc-timeout", "2S")
			synctest.Wait()
			go c.server.Shutdown(timeout)
			c.requireFrames("GOAWAY NO_ERROR")
			c.sendCall(3, echoMethod, "")
			c.requireFrames("REFUSED_STREAM")
			time.Sleep(2 * time.Second)
			c.requireFrames(expectedFrames...)
			time.Sleep(lingerTimeout)
			c.requireFrames(io.EOF.Error())
		})
	}
}
