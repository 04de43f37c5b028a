package rpc

import (
	"cmp"
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

const (
	// maxQueuedBytes bounds one connection's unwritten frames that have no reservation.
	maxQueuedBytes = 2 * MaxPayloadBytes
	// chunkBytes is the size up to which a buffer of the queue grows.
	chunkBytes = 1 << 20
	// progressStepBytes is the size of the writes that have a stall timeout, which shows progress only between them.
	progressStepBytes = 32 << 10
	// A write of minProgressBytes that takes over slowWriteDuration has waited for the peer.
	slowWriteDuration = 20 * time.Millisecond
)

// frameWriter writes frames without blocking its callers. The caller that
// finds it idle writes directly; frames that arrive meanwhile are coalesced.
// A goroutine exists only while there is a backlog.
type frameWriter struct {
	conn        net.Conn
	nonBlocking transport.NonBlockingWriter // nil if conn lacks it
	onError     func(error)
	// hasStallTimeout fails the connection if the peer stops reading.
	hasStallTimeout bool
	// spillSpace is nil, or takes the slow replies that their reserve cannot.
	spillSpace *spillSpace
	// slowHosts is set if spillSpace is.
	slowHosts *slowHostSet
	// slowWriteCount is nil, or that of Progress.
	slowWriteCount *atomic.Uint64
	// lastSlowTime is when the connection was last slow. It belongs to the write in progress.
	lastSlowTime time.Time

	// unwrittenBytes are queued or being written. unreservedBytes is the part that no
	// reservation covers.
	unwrittenBytes, unreservedBytes atomic.Int64
	// releasedBytes counts all that have left the queue.
	releasedBytes atomic.Int64

	mutex       sync.Mutex
	first, last *buffer // the queue
	busy        bool    // a write is in progress, or has failed
	isClosed    bool
	progress    chan struct{} // if not nil, closed when the write in progress ends
}

func (w *frameWriter) attachConnection(conn net.Conn, onError func(error)) {
	w.conn, w.onError = conn, onError
	w.nonBlocking, _ = conn.(transport.NonBlockingWriter)
}

// enqueueFrame copies a frame for the next flush. It reports false if the queue is full.
func (w *frameWriter) enqueueFrame(h header, payload []byte) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.unreservedBytes.Load() >= maxQueuedBytes {
		return false
	}
	w.appendFrameLocked(h, payload, false)
	return true
}

// enqueueReservedFrame copies a frame for the next flush, and releases memory once
// the frame is written or dropped.
func (w *frameWriter) enqueueReservedFrame(h header, payload []byte, memory admission.Reservation) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		memory.Release()
		return
	}
	isLarge := memory.GetSize() > admission.MaxSmallBytes
	if isLarge {
		w.linkBufferLocked(acquireBuffer(min(headerBytes+len(payload), chunkBytes)))
		w.last.startsReply = true
	}
	w.appendFrameLocked(h, payload, true)
	w.last.endsReply = isLarge
	memory.Resize(len(payload))
	w.last.reservations = append(w.last.reservations, memory)
}

func (w *frameWriter) appendFrameLocked(h header, payload []byte, isReserved bool) {
	if w.last == nil || w.last.endsReply {
		w.linkBufferLocked(acquireBuffer(min(headerBytes+len(payload), chunkBytes)))
	}
	var encoded [headerBytes]byte
	binary.LittleEndian.PutUint32(appendFrame(encoded[:0], h, nil), uint32(len(payload)))
	w.appendBytesLocked(encoded[:], isReserved)
	w.appendBytesLocked(payload, isReserved)
}

func (w *frameWriter) appendBytesLocked(data []byte, isReserved bool) {
	w.unwrittenBytes.Add(int64(len(data)))
	for len(data) > 0 {
		if len(w.last.data) >= chunkBytes {
			w.linkBufferLocked(acquireBuffer(min(len(data), chunkBytes)))
		}
		last := w.last
		part := data[:min(len(data), chunkBytes-len(last.data))]
		last.reserveBytes(len(part))
		last.data, data = append(last.data, part...), data[len(part):]
		if !isReserved {
			last.unreservedBytes += len(part)
			w.unreservedBytes.Add(int64(len(part)))
		}
	}
}

func (w *frameWriter) linkBufferLocked(added *buffer) {
	if w.last == nil {
		w.first = added
	} else {
		w.last.next = added
	}
	w.last = added
}

// takeFirstLocked returns nil if the queue is empty.
func (w *frameWriter) takeFirstLocked() *buffer {
	taken := w.first
	if taken == w.last {
		w.first, w.last = nil, nil
	} else {
		w.first = taken.next
	}
	return taken
}

// enqueueBuffer takes ownership of encoded frames for the next flush.
func (w *frameWriter) enqueueBuffer(frames *buffer) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.last != nil && !w.last.endsReply {
		w.appendBytesLocked(frames.data, false)
		frames.returnToPool()
		return
	}
	frames.unreservedBytes = len(frames.data)
	w.unwrittenBytes.Add(int64(len(frames.data)))
	w.unreservedBytes.Add(int64(len(frames.data)))
	w.linkBufferLocked(frames)
}

// retainFrames drops the frames that isRetained rejects. It precedes the first flush.
func (w *frameWriter) retainFrames(isRetained func(header) bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var frames []byte
	for w.first != nil {
		frames = append(frames, w.first.data...)
		w.releaseBuffer(w.takeFirstLocked())
	}
	for len(frames) > 0 {
		h := decodeHeader(frames)
		end := headerBytes + int(h.payloadBytes)
		if isRetained(h) {
			w.appendFrameLocked(h, frames[headerBytes:end], false)
		}
		frames = frames[end:]
	}
}

// dropQueue releases the queue of a closed connection, and its later reserved frames.
func (w *frameWriter) dropQueue() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isClosed = true
	for w.first != nil {
		w.releaseBuffer(w.takeFirstLocked())
	}
}

func (w *frameWriter) releaseBuffer(released *buffer) {
	w.unwrittenBytes.Add(-int64(len(released.data)))
	w.releasedBytes.Add(int64(len(released.data)))
	w.unreservedBytes.Add(-int64(released.unreservedBytes))
	released.returnToPool()
}

// flushQueue starts to write the queue unless a write is in progress.
func (w *frameWriter) flushQueue() {
	w.mutex.Lock()
	if w.busy || w.first == nil {
		w.mutex.Unlock()
		return
	}
	batch := w.takeFirstLocked()
	w.busy = true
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

// backlog is the state of writeBacklog. The current batch precedes the chunks of spill, then those of
// nextSpill, and then the writer's queue. Only nextSpill grows, so spill ends and frees its space.
type backlog struct {
	startTime, spillRetryTime time.Time
	spill, nextSpill          spillQueue
	writtenBytes              int64
}

// advanceSpill replaces an exhausted spill by nextSpill, and reports whether spill then has a chunk.
func (b *backlog) advanceSpill() bool {
	if len(b.spill.chunks) == 0 {
		b.spill.releaseFile()
		b.spill, b.nextSpill = b.nextSpill, b.spill
	}
	return len(b.spill.chunks) > 0
}

func (w *frameWriter) writeBacklog(batch *buffer, writtenBytes int) {
	state := backlog{startTime: time.Now(), spill: spillQueue{space: w.spillSpace}, nextSpill: spillQueue{space: w.spillSpace}}
	for ; batch != nil; batch, writtenBytes = w.finishWrite(batch), 0 {
		err := w.writeBytes(batch, writtenBytes, &state)
		for err == nil && state.advanceSpill() {
			w.mutex.Lock()
			w.releaseWrittenLocked(batch)
			w.mutex.Unlock()
			batch = acquireBuffer(minProgressBytes)
			if err = state.spill.popChunk(batch); err == nil {
				err = w.writeBytes(batch, 0, &state)
			}
		}
		state.spill.releaseFile()
		state.nextSpill.releaseFile()
		if err != nil {
			batch.returnToPool()
			w.onError(err)
			return
		}
	}
}

// spillReplies moves the queue to nextSpill, after the end of batch from offset on if no chunk is
// spilled. It truncates batch accordingly, or empties it if it ends a large reply. After an error, all frames are still in memory.
func (w *frameWriter) spillReplies(batch *buffer, offset int, state *backlog) error {
	spill := &state.nextSpill
	if len(state.spill.chunks)+len(spill.chunks) > 0 || offset > len(batch.data) {
		offset = len(batch.data)
	}
	w.mutex.Lock()
	first, last := w.first, w.last
	w.first, w.last = nil, nil
	w.mutex.Unlock()
	chunks, byteCount := slices.Collect(slices.Chunk(batch.data[offset:], minProgressBytes)), len(batch.data)-offset
	for queued := first; queued != nil; queued = queued.next {
		chunks, byteCount = slices.AppendSeq(chunks, slices.Chunk(queued.data, minProgressBytes)), byteCount+len(queued.data)
	}
	err := spill.reserveBytes(byteCount)
	if err == nil {
		err = spill.pushChunks(chunks...)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case err == nil:
		w.unwrittenBytes.Add(int64(byteCount - (len(batch.data) - offset))) // The loop below subtracts these.
		if batch.data = batch.data[:offset]; batch.endsReply {
			released := acquireBuffer(0)
			*batch, *released = *released, *batch
			w.releaseBuffer(released)
		}
	case first != nil && !w.isClosed:
		last.next, w.first, w.last = w.first, first, cmp.Or(w.last, last)
		return err
	}
	w.releaseBuffers(first)
	return err
}

func (w *frameWriter) releaseBuffers(first *buffer) {
	for first != nil {
		released := first
		first = first.next
		w.releaseBuffer(released)
	}
}

// moveSlowReplies frees the size classes that the replies in batch and in the queue occupy, as
// far as the reserve permits, so that other connections' reads do not wait for this link.
func (w *frameWriter) moveSlowReplies(batch *buffer, backlogDuration time.Duration) (hasMovedAll bool) {
	isSlow := backlogDuration > slowBacklogDuration
	if isSlow {
		w.lastSlowTime = time.Now()
	} else if backlogDuration < contendedBacklogDuration && time.Since(w.lastSlowTime) > slowConnectionDuration {
		return true
	}
	hasMovedAll = true
	moveReplies := func(frames *buffer) {
		for index := range frames.reservations {
			memory := &frames.reservations[index]
			if isSlow || memory.HasWaiters() {
				hasMovedAll = memory.TryMoveToReserve(admission.SlowReplyReserve, memory.GetSize()) && hasMovedAll
			}
		}
	}
	moveReplies(batch)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for queued := w.first; queued != nil; queued = queued.next {
		moveReplies(queued)
	}
	return hasMovedAll
}

// writeBytes writes batch from offset on. It calls Write even for empty data, as
// transport.NonBlockingWriter requires.
func (w *frameWriter) writeBytes(batch *buffer, offset int, state *backlog) error {
	writeBytes, remainingTime := minProgressBytes, stallTimeout
	var stepCopy *buffer
	if batch.endsReply && w.spillSpace != nil { // spillReplies may release batch.data during a Write.
		stepCopy = acquireBuffer(progressStepBytes)
		defer stepCopy.returnToPool()
	}
	if w.hasStallTimeout {
		writeBytes = progressStepBytes
		defer func() { _ = w.conn.SetWriteDeadline(time.Time{}) }() // The next Write reports a failure.
	}
	for {
		if w.hasStallTimeout {
			if err := w.freeSizeClasses(batch, offset, state); err != nil {
				return err
			}
		}
		start, data := time.Now(), batch.data[min(len(batch.data), offset):min(len(batch.data), offset+writeBytes)]
		if stepCopy != nil {
			data = append(stepCopy.data, data...)
		}
		stopFreeing := func() error { return nil }
		if w.hasStallTimeout {
			_ = w.conn.SetWriteDeadline(start.Add(remainingTime)) // Write reports a failure
			stopFreeing = w.startFreeingSizeClasses(batch, offset+len(data), state)
		}
		writtenBytes, err := w.conn.Write(data)
		duration := time.Since(start)
		err = cmp.Or(stopFreeing(), err)
		state.writtenBytes += int64(writtenBytes)
		remainingTime = extendStallTimeout(remainingTime-duration, writtenBytes)
		if err == nil && w.slowWriteCount != nil && writtenBytes == minProgressBytes && duration > slowWriteDuration {
			w.slowWriteCount.Add(1)
		}
		if offset += writtenBytes; err != nil || offset >= len(batch.data) {
			return err
		}
	}
}

// finishWrite releases a written batch and returns the next, or nil.
func (w *frameWriter) finishWrite(batch *buffer) *buffer {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.releaseWrittenLocked(batch)
	w.busy = w.first != nil
	return w.takeFirstLocked()
}

func (w *frameWriter) releaseWrittenLocked(batch *buffer) {
	w.releaseBuffer(batch)
	if w.progress != nil {
		close(w.progress)
		w.progress = nil
	}
}

// waitForBacklog blocks until backlogBytes, one of the writer's counters, is at most
// limitBytes, or done is closed.
func (w *frameWriter) waitForBacklog(backlogBytes *atomic.Int64, limitBytes int64, done <-chan struct{}) {
	for {
		w.mutex.Lock()
		if backlogBytes.Load() <= limitBytes {
			w.mutex.Unlock()
			return
		}
		if w.progress == nil {
			w.progress = make(chan struct{})
		}
		progress := w.progress
		w.mutex.Unlock()
		select {
		case <-progress:
		case <-done:
			return
		}
	}
}
