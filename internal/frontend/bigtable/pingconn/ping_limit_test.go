package pingconn

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// scriptedConn is a recordingConn that reads from unread.
type scriptedConn struct {
	recordingConn
	unread bytes.Buffer
}

func (s *scriptedConn) Read(buffer []byte) (int, error) { return s.unread.Read(buffer) }

func TestProbesBeyondTheLimitShareThePingAfterAnAck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		base := &scriptedConn{}
		conn := newConn(base, newTestFilter())
		var probed <-chan struct{}
		for range 2000 {
			probed = conn.SendProbe()
			synctest.Wait()
		}
		require.Equal(t, maxUnansweredPingCount*pingFrameBytes, len(base.takeWritten()))

		base.unread.WriteString(http2.ClientPreface)
		receiveAck := func(payload uint64) {
			require.NoError(t, http2.NewFramer(&base.unread, nil).WritePing(true, [8]byte(encodePing(payload)[frameHeaderBytes:])))
			_, err := io.ReadFull(conn, make([]byte, base.unread.Len()))
			require.NoError(t, err)
			synctest.Wait()
		}
		receiveAck(maxUnansweredPingCount)
		require.Equal(t, encodePing(maxUnansweredPingCount+1), base.takeWritten())
		select {
		case <-probed:
			t.Fatal("a ping that preceded the probe has answered it")
		default:
		}
		receiveAck(maxUnansweredPingCount + 1)
		<-probed
	})
}
