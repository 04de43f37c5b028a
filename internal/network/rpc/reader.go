package rpc

import (
	"cmp"
	"net"
	"time"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

const (
	readBytes = 64 << 10
	// quantumBytes is about 30 small requests: what a fair server's connection reads
	// before it yields to the other runnable goroutines.
	quantumBytes = 2 << 10
	// blockingReadBytes is what an idle connection holds if it cannot read without blocking.
	blockingReadBytes = 4 << 10
)

// frameHandler consumes the frames of one connection.
type frameHandler interface {
	// handleFrame may use payload until it returns.
	handleFrame(h header, payload []byte) error
	// admitFrame precedes the allocation for a frame that exceeds the read buffer.
	// If it reports false, the frame is skipped.
	admitFrame(h header) bool
	// handleOversizedFrame precedes the failure of the connection with err.
	handleOversizedFrame(h header, err error)
	// finishBatch follows the frames of one read. It reports whether the end
	// of the stream must be noticed even if nothing more is written.
	finishBatch() (needsEnd bool)
}

// frameReader splits a stream into frames. It calls through no closure for a request, since
// each would be a cache miss.
type frameReader struct {
	handler     frameHandler
	nonBlocking transport.NonBlockingReader // or nil
	// If fair is not nil, a read is limited to quantumBytes beyond the incomplete frame. Its beginQuantum
	// follows each readiness event, and its waitForQuantum the full reads whose frames have used a quantum.
	fair *serverConn
	// setDeadline is nil, or sets the read deadline that enforces stallTimeout.
	setDeadline func(time.Time) error
	// upload is nil unless the server spills.
	upload *slowUpload
	// worker is nil unless other connections wait for this goroutine. It then reads one quantum
	// and handles its frames. All that may take longer follows leaveLoop.
	worker transport.LoopWorker

	partial      *buffer // an incomplete frame, or nil
	missingBytes int     // a lower bound of what partial lacks
	skippedBytes int     // the unread part of a refused or spilled frame
	// deadline is the read deadline, or zero.
	deadline time.Time
	// hasWaited is the result of a beginQuantum that no read has followed yet.
	hasWaited bool
}

// readFrames passes frames to the handler until conn or the handler fails, and then calls onEnd.
// It may return earlier, as transport.NonBlockingReader.WatchReadable does.
func (r *frameReader) readFrames(conn net.Conn, onEnd func(error)) {
	if nonBlocking, ok := conn.(transport.NonBlockingReader); ok {
		r.nonBlocking = nonBlocking
		nonBlocking.WatchReadable(r.readAvailable, onEnd)
		return
	}
	for {
		if _, err := r.readBatch(conn.Read, blockingReadBytes); err != nil {
			onEnd(err)
			return
		}
	}
}

func (r *frameReader) readAvailable(worker transport.LoopWorker) (err error) {
	if r.worker = worker; r.partial != nil || r.skippedBytes > 0 {
		r.leaveLoop()
	}
	capacityBytes := readBytes
	if r.fair != nil {
		capacityBytes, r.hasWaited = blockingReadBytes, r.fair.beginQuantum(r.worker != nil)
	}
	for hasMore := true; hasMore && err == nil; {
		hasMore, err = r.readBatch(r.nonBlocking.TryRead, capacityBytes)
	}
	return err
}

// leaveLoop gives the connection a goroutine of its own until readAvailable returns.
func (r *frameReader) leaveLoop() {
	if r.worker != nil {
		r.worker.Detach()
		r.worker = nil
	}
}

// readBatch reads once and handles the complete frames. After a short read,
// another one could only find the end of the stream, so it is normally
// skipped: a request then costs one system call to read, not two.
func (r *frameReader) readBatch(read func([]byte) (int, error), capacityBytes int) (hasMore bool, err error) {
	if r.skippedBytes > 0 {
		return r.skipBatch(read)
	}
	b := r.partial
	if b == nil {
		b = acquireBuffer(capacityBytes)
	}
	space := b.data[len(b.data):cap(b.data)]
	switch {
	case cap(b.data) > capacityBytes: // It was admitted for one frame.
		space = space[:r.missingBytes]
	case r.fair != nil:
		space = space[:min(len(space), r.missingBytes+quantumBytes)]
	}
	byteCount, err := read(space)
	if r.hasWaited && byteCount == 0 {
		r.handler.finishBatch()
	}
	r.hasWaited = false
	if byteCount > 0 {
		b.data = b.data[:len(b.data)+byteCount]
		isFullRead, bufferedBytes := byteCount == len(space), len(b.data)
		var parseErr error
		b.data, r.missingBytes, parseErr = parseFrames(b.data, r.handler)
		hasMore = r.handler.finishBatch() && r.worker == nil || isFullRead || len(b.data) > 0
		if parseErr != nil {
			return false, parseErr
		}
		if hasMore {
			r.leaveLoop()
		}
		hasHandledFrame := len(b.data) < bufferedBytes
		if r.fair != nil && isFullRead && r.fair.usedQuantumBytes >= quantumBytes/2 {
			r.fair.waitForQuantum()
			r.handler.finishBatch() // What follows may block.
		}
		r.growForFrame(b)
		if len(b.data) > 0 && r.upload != nil && r.upload.trySpill(b, r.missingBytes) {
			r.skippedBytes, r.missingBytes = r.missingBytes, 0
		}
		r.updateDeadline(byteCount, hasHandledFrame, len(b.data)+r.skippedBytes > 0)
	}
	r.partial = b
	if len(b.data) == 0 {
		b.returnToPool()
		r.partial = nil
	}
	return hasMore, err
}

// growForFrame makes room for the rest of the frame in b, or starts to skip it.
func (r *frameReader) growForFrame(b *buffer) {
	switch {
	case len(b.data)+r.missingBytes <= cap(b.data):
	case r.handler.admitFrame(decodeHeader(b.data)):
		b.reserveBytes(r.missingBytes)
	default:
		b.data, r.skippedBytes, r.missingBytes = b.data[:0], r.missingBytes, 0
	}
}

// skipBatch is readBatch inside a refused or spilled frame.
func (r *frameReader) skipBatch(read func([]byte) (int, error)) (hasMore bool, err error) {
	b := acquireBuffer(readBytes)
	defer b.returnToPool()
	byteCount, err := read(b.data[:min(r.skippedBytes, readBytes)])
	r.skippedBytes -= byteCount
	r.updateDeadline(byteCount, false, r.skippedBytes > 0)
	if r.hasWaited {
		r.hasWaited = false
		r.handler.finishBatch()
	}
	if r.upload != nil && r.upload.missingBytes > 0 && byteCount > 0 {
		err = cmp.Or(r.upload.appendBytes(b.data[:byteCount]), err)
	}
	return byteCount > 0, err
}

// updateDeadline follows a read of byteCount. The next read reports a failure.
func (r *frameReader) updateDeadline(byteCount int, hasHandledFrame, isInsideFrame bool) {
	switch {
	case r.setDeadline == nil || !isInsideFrame && r.deadline.IsZero():
		return
	case !isInsideFrame:
		r.deadline = time.Time{}
	case hasHandledFrame || r.deadline.IsZero():
		r.deadline = time.Now().Add(stallTimeout)
	default:
		r.deadline = time.Now().Add(extendStallTimeout(time.Until(r.deadline), byteCount))
	}
	_ = r.setDeadline(r.deadline)
}

// parseFrames handles the complete frames in data and moves the incomplete one
// to the front. It also returns a lower bound of the bytes that this one lacks.
func parseFrames(data []byte, handler frameHandler) (incomplete []byte, missingBytes int, err error) {
	rest, frameBytes := data, headerBytes
	for len(rest) >= headerBytes {
		h := decodeHeader(rest)
		if err := checkPayloadSize(int(h.payloadBytes)); err != nil {
			handler.handleOversizedFrame(h, err)
			return nil, 0, err
		}
		frameBytes += int(h.payloadBytes)
		if len(rest) < frameBytes {
			break
		}
		if err := handler.handleFrame(h, rest[headerBytes:frameBytes:frameBytes]); err != nil {
			return nil, 0, err
		}
		rest, frameBytes = rest[frameBytes:], headerBytes
	}
	if len(rest) < len(data) {
		data = append(data[:0], rest...)
	}
	return data, frameBytes - len(data), nil
}
