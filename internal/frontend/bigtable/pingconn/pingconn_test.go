package pingconn

import (
	"bytes"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestScannerFindsBoundariesAndAcksAtEverySplit(t *testing.T) {
	var stream bytes.Buffer
	var boundaries []int
	framer := http2.NewFramer(&stream, nil)
	endFrames := func(errs ...error) {
		require.Equal(t, make([]error, len(errs)), errs)
		boundaries = append(boundaries, stream.Len())
	}
	endFrames(framer.WriteSettings())
	endFrames(framer.WritePing(false, [8]byte{7: 1}))
	endFrames(framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte("ab")}), framer.WriteContinuation(1, true, []byte("c")))
	endFrames(framer.WritePing(true, [8]byte{7: 2}))
	endFrames(framer.WriteData(1, true, slices.Clone(stream.Bytes())))
	for partBytes := 1; partBytes <= stream.Len(); partBytes++ {
		var scanner frameScanner
		offset, ackCount := 0, 0
		for part := range slices.Chunk(stream.Bytes(), partBytes) {
			scanner.scanFrames(part, func(head frameHead, _ int) {
				if head.frameType == http2.FramePing && head.flags.Has(http2.FlagPingAck) {
					require.EqualValues(t, 2, head.value)
					ackCount++
				}
			})
			offset += len(part)
			require.Equal(t, slices.Contains(boundaries, offset), scanner.isBetweenFrames(), "partBytes=%d, offset=%d", partBytes, offset)
		}
		require.Equal(t, 1, ackCount)
	}
}

// recordingConn keeps what is written to it.
type recordingConn struct {
	net.Conn
	mutex   sync.Mutex
	written []byte
}

func (r *recordingConn) Write(data []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.written = append(r.written, data...)
	return len(data), nil
}

func (r *recordingConn) takeWritten() (written []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	written, r.written = r.written, nil
	return written
}

func TestPingsAndDelayedAcksWaitForTheEndOfAFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ack, data bytes.Buffer
		require.NoError(t, http2.NewFramer(&ack, nil).WritePing(true, [8]byte{1}))
		require.NoError(t, http2.NewFramer(&data, nil).WriteData(1, true, ack.Bytes()))
		base := &recordingConn{}
		conn := newConn(base, newTestFilter())
		writeData := func(part []byte) {
			length, err := conn.Write(part)
			require.NoError(t, err)
			require.Len(t, part, length)
			synctest.Wait()
		}
		writeData(ack.Bytes())
		writeData(data.Bytes()[:frameHeaderBytes])
		conn.SendProbe()
		time.Sleep(2 * ackDelay)
		writeData(data.Bytes()[frameHeaderBytes:]) // This payload looks like an acknowledgment.
		require.Equal(t, slices.Concat(data.Bytes(), ack.Bytes(), encodePing(1)), base.takeWritten())

		writeData(ack.Bytes())
		require.Empty(t, base.takeWritten())
		time.Sleep(ackDelay)
		synctest.Wait()
		require.Equal(t, ack.Bytes(), base.takeWritten())
	})
}

// resetConn has unread bytes, and fails each write, like a socket after a reset.
type resetConn struct {
	net.Conn
	unread bytes.Buffer
}

func (r *resetConn) Read(buffer []byte) (int, error) { return r.unread.Read(buffer) }
func (*resetConn) Write([]byte) (int, error)         { return 0, syscall.ECONNRESET }
func (*resetConn) Close() error                      { return nil }

func TestUnreadAckConfirmsAReplyAfterAFailedPing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var trailers bytes.Buffer
		require.NoError(t, http2.NewFramer(&trailers, nil).WriteHeaders(http2.HeadersFrameParam{StreamID: 1, EndStream: true, EndHeaders: true}))
		conn, reset, isConfirmed := newConn(&recordingConn{}, newTestFilter()), &resetConn{}, false
		conn.WatchReply(1, func(isReceived bool) { isConfirmed = isReceived })
		_, err := conn.Write(trailers.Bytes())
		require.NoError(t, err)

		reset.unread.WriteString(http2.ClientPreface)
		require.NoError(t, http2.NewFramer(&reset.unread, nil).WritePing(true, [8]byte{7: 1}))
		conn.Conn = reset
		probed := conn.SendProbe()
		synctest.Wait()
		_, err = io.ReadAll(conn)
		require.NoError(t, err)
		<-probed
		require.True(t, isConfirmed)
		require.Equal(t, StateBroken, conn.GetState(), "the write has consumed the socket's error, so the read gives io.EOF")
	})
}
