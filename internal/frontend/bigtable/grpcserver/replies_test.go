package grpcserver

import (
	"bytes"
	"errors"
	"net"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestAckConfirmsAReplyUnlessAResetSharesItsRead(t *testing.T) {
	for _, isReset := range []bool{false, true} {
		runWithCaller(t, func(c *frameCaller) {
			outcomes := make(chan bool, 2)
			c.server.Handlers[echoMethod] = func(stream *Stream) {
				stream.GetConn().WatchReply(stream.GetID(), func(isReceived bool) { outcomes <- isReceived })
				stream.Finish(Success)
			}
			c.sendCall(1, echoMethod, "")
			c.requireFrames("status 0", "PING")
			require.NoError(c.t, c.WritePing(true, [8]byte{7: 2}))
			synctest.Wait()
			require.Empty(c.t, outcomes, "the acknowledgment is not that of the ping")

			var frames bytes.Buffer
			framer := http2.NewFramer(&frames, nil)
			require.NoError(c.t, framer.WritePing(true, [8]byte{7: 1}))
			if isReset {
				require.NoError(c.t, framer.WriteRSTStream(1, http2.ErrCodeCancel))
			}
			_, err := frames.WriteTo(c.socket)
			require.NoError(c.t, err)
			require.Equal(c.t, !isReset, <-outcomes)
		})
	}
}

// resetConn fails each write once isReset is closed, but still has unread bytes, like a socket after a reset.
type resetConn struct {
	net.Conn
	isReset chan struct{}
}

func (r *resetConn) Write(data []byte) (int, error) {
	select {
	case <-r.isReset:
		return 0, syscall.ECONNRESET
	default:
		return len(data), nil
	}
}

func TestUnreadAckConfirmsAReplyAfterAFailedPing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, accepted := net.Pipe()
		reset, isConfirmed := &resetConn{accepted, make(chan struct{})}, false
		conn := newConn(&Server{Handlers: map[string]Handler{echoMethod: func(stream *Stream) {
			stream.GetConn().WatchReply(1, func(isReceived bool) { isConfirmed = isReceived })
			stream.Finish(Success)
		}}}, reset, nil)
		go conn.serveFrames()
		caller := &frameCaller{Framer: http2.NewFramer(socket, nil), t: t}
		_, err := socket.Write([]byte(http2.ClientPreface))
		require.NoError(t, errors.Join(err, caller.WriteSettings()))
		caller.sendCall(1, echoMethod, "")
		synctest.Wait()

		close(reset.isReset)
		probed := conn.SendProbe()
		synctest.Wait()
		require.NoError(t, errors.Join(caller.WritePing(true, [8]byte{7: 1}), socket.Close()))
		<-probed
		require.True(t, isConfirmed)
		require.Equal(t, StateBroken, conn.GetState(), "the write has consumed the socket's error, so the read gives io.EOF")
	})
}
