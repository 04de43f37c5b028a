package rpc

import (
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/processors"
)

// slowWriteConn takes writeDuration for each write.
type slowWriteConn struct {
	net.Conn
	writtenBytes *atomic.Int64
}

const writeDuration = 10 * time.Microsecond

func (c slowWriteConn) TryWrite(data []byte) (byteCount int, done bool) {
	time.Sleep(writeDuration)
	c.writtenBytes.Add(int64(len(data)))
	return len(data), true
}

func TestBurstOfDetachedRepliesIsWrittenOnHalfOfTheProcessors(t *testing.T) {
	const processorCount, connectionCount = 8, 2000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(processorCount))
	synctest.Test(t, func(t *testing.T) {
		server := newEchoServer(t)
		var writtenBytes atomic.Int64
		startTime := time.Now()
		for range connectionCount {
			conn := &serverConn{server: server}
			conn.writer.attachConnection(slowWriteConn{writtenBytes: &writtenBytes}, nil)
			call := Call{conn: conn}
			call.Detach().Reply(nil)
			call.Detach().Reply(nil)
		}
		require.Equal(t, maxInlineFlushCount*writeDuration, time.Since(startTime), "time of the replying goroutine")
		require.EqualValues(t, processorCount/2, processors.SenderCount.Load())
		time.Sleep(2 * connectionCount * writeDuration / processorCount)
		require.EqualValues(t, 2*connectionCount*headerBytes, writtenBytes.Load())
		require.Zero(t, processors.SenderCount.Load())
	})
}
