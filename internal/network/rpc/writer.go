package rpc

import (
	"net"
	"sync"
	"sync/atomic"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

// maxQueuedBytes bounds the unwritten frames of one connection.
const maxQueuedBytes = 2 * MaxPayloadBytes

// frameWriter writes frames without blocking its callers. The caller that
// finds it idle writes directly; frames that arrive meanwhile are coalesced.
// A goroutine exists only while there is a backlog.
type frameWriter struct {
	conn        net.Conn
	nonBlocking transport.NonBlockingWriter // nil if conn lacks it
	onError     func(error)

	unwrittenBytes atomic.Int64 // queued or being written

	mutex    sync.Mutex
	queue    *buffer
	busy     bool          // a write is in progress, or has failed
	progress chan struct{} // if not nil, closed when the write in progress ends
}

func (w *frameWriter) attachConnection(conn net.Conn, onError func(error)) {
	w.conn, w.onError = conn, onError
	w.nonBlocking, _ = conn.(transport.NonBlockingWriter)
}

// enqueueFrame copies a frame for the next flush. It reports false if the queue is full.
func (w *frameWriter) enqueueFrame(h header, payload []byte) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.unwrittenBytes.Load() >= maxQueuedBytes {
		return false
	}
	w.queue = w.queue.reserveBytes(headerBytes + len(payload))
	w.queue.data = appendFrame(w.queue.data, h, payload)
	w.unwrittenBytes.Add(int64(headerBytes + len(payload)))
	return true
}

// enqueueBuffer takes ownership of encoded frames for the next flush.
func (w *frameWriter) enqueueBuffer(frames *buffer) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.unwrittenBytes.Add(int64(len(frames.data)))
	if w.queue == nil {
		w.queue = frames
		return
	}
	w.queue = w.queue.reserveBytes(len(frames.data))
	w.queue.data = append(w.queue.data, frames.data...)
	frames.returnToPool()
}

// flushQueue starts to write the queue unless a write is in progress.
func (w *frameWriter) flushQueue() {
	w.mutex.Lock()
	batch := w.queue
	if w.busy || batch == nil {
		w.mutex.Unlock()
		return
	}
	w.queue, w.busy = nil, true
	w.mutex.Unlock()

	writtenBytes, done := 0, false
	if w.nonBlocking != nil {
		writtenBytes, done = w.nonBlocking.TryWrite(batch.data)
	}
	if done {
		batch, writtenBytes = w.finishWrite(batch), 0
	}
	if batch != nil {
		go w.writeBacklog(batch, writtenBytes)
	}
}

func (w *frameWriter) writeBacklog(batch *buffer, writtenBytes int) {
	for ; batch != nil; batch, writtenBytes = w.finishWrite(batch), 0 {
		if _, err := w.conn.Write(batch.data[writtenBytes:]); err != nil {
			w.onError(err)
			return
		}
	}
}

// finishWrite releases a written batch and returns the next, or nil.
func (w *frameWriter) finishWrite(batch *buffer) *buffer {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.unwrittenBytes.Add(-int64(len(batch.data)))
	batch.returnToPool()
	if w.progress != nil {
		close(w.progress)
		w.progress = nil
	}
	next := w.queue
	w.queue, w.busy = nil, next != nil
	return next
}

// waitForBacklog blocks until at most limitBytes are unwritten or done is closed.
func (w *frameWriter) waitForBacklog(limitBytes int64, done <-chan struct{}) {
	for {
		w.mutex.Lock()
		if w.unwrittenBytes.Load() <= limitBytes {
			w.mutex.Unlock()
			return
		}
		progress := make(chan struct{})
		w.progress = progress
		w.mutex.Unlock()
		select {
		case <-progress:
		case <-done:
			return
		}
	}
}
