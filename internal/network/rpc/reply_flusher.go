package rpc

import (
	"runtime"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/processors"
)

const (
	// The first maxInlineFlushCount replies of each inlineFlushWindow are flushed by their callers,
	// because another goroutine would wake a thread.
	maxInlineFlushCount = 32
	inlineFlushWindow   = time.Millisecond
	// flushGroupSize is the number of connections that a goroutine takes at once.
	flushGroupSize = 8
)

// replyFlusher encrypts and sends a burst of detached replies on half of the processors. The log completes
// all writes on one goroutine, which would otherwise limit their rate. On all processors, the burst would
// stop the log and the reads until its end. See journal/request-cpu.md.
type replyFlusher struct {
	mutex           sync.Mutex
	windowStartTime time.Duration
	inlineCount     int
	queue           []*serverConn
	goroutineCount  int
}

// flushReplies starts to write the queued replies of conn, unless another goroutine is about to.
func (f *replyFlusher) flushReplies(conn *serverConn) {
	if !conn.isInBatch.Load() && !conn.isFlushQueued.Load() && !f.tryQueueConnection(conn) {
		conn.writer.flushQueue()
	}
}

func (f *replyFlusher) tryQueueConnection(conn *serverConn) bool {
	now := clock.GetUptime()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if now-f.windowStartTime >= inlineFlushWindow {
		f.windowStartTime, f.inlineCount = now, 0
	}
	if f.inlineCount < maxInlineFlushCount && f.goroutineCount == 0 {
		f.inlineCount++
		return false
	}
	conn.isFlushQueued.Store(true)
	f.queue = append(f.queue, conn)
	if len(f.queue) > 2*flushGroupSize*f.goroutineCount && f.goroutineCount < max(1, runtime.GOMAXPROCS(0)/2) {
		processors.SenderCount.Add(1)
		f.goroutineCount++
		go f.flushQueuedConnections()
	}
	return true
}

func (f *replyFlusher) flushQueuedConnections() {
	var group [flushGroupSize]*serverConn
	for {
		f.mutex.Lock()
		count := copy(group[:], f.queue)
		clear(f.queue[:count])
		if f.queue = f.queue[count:]; count == 0 {
			f.goroutineCount--
			processors.SenderCount.Add(-1)
			f.mutex.Unlock()
			return
		}
		f.mutex.Unlock()
		for _, conn := range group[:count] {
			conn.isFlushQueued.Store(false)
			conn.flushOutsideBatch()
		}
	}
}
