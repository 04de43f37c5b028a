package rpc

import (
	"net"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

const (
	readBytes = 64 << 10
	// turnBytes is about 30 small requests: what a fair server's connection reads
	// before it yields to the other runnable goroutines.
	turnBytes = 2 << 10
	// blockingReadBytes is what an idle connection holds if it cannot read without blocking.
	blockingReadBytes = 4 << 10
	// maxReadAheadBytes bounds the memory that a header alone can claim.
	maxReadAheadBytes = 2 << 20
)

// frameHandler consumes the frames of one connection.
type frameHandler interface {
	// handleFrame may use payload until it returns.
	handleFrame(h header, payload []byte) error
	// handleOversizedFrame precedes the failure of the connection with err.
	handleOversizedFrame(h header, err error)
	// finishBatch follows the frames of one read. It reports whether the end
	// of the stream must be noticed even if nothing more is written.
	finishBatch() (needsEnd bool)
}

// frameReader splits a stream into frames.
type frameReader struct {
	handler      frameHandler
	yieldTurn    func()  // or nil
	partial      *buffer // an incomplete frame, or nil
	missingBytes int     // a lower bound of what partial lacks
}

// readFrames passes frames to handler until conn or handler fails. If yieldTurn is
// not nil, a read is limited to turnBytes beyond the incomplete frame, and yieldTurn
// follows each full read that completed a frame.
func readFrames(conn net.Conn, handler frameHandler, yieldTurn func()) error {
	r := &frameReader{handler: handler, yieldTurn: yieldTurn}
	read, capacityBytes := conn.Read, blockingReadBytes
	readAvailable := func() (err error) {
		for hasMore := true; hasMore && err == nil; {
			hasMore, err = r.readBatch(read, capacityBytes)
		}
		return err
	}
	if nonBlocking, ok := conn.(transport.NonBlockingReader); ok {
		if read = nonBlocking.TryRead; yieldTurn == nil {
			capacityBytes = readBytes
		}
		return nonBlocking.WatchReadable(readAvailable)
	}
	for {
		if err := readAvailable(); err != nil {
			return err
		}
	}
}

// readBatch reads once and handles the complete frames. After a short read,
// another one could only find the end of the stream, so it is normally
// skipped: a request then costs one system call to read, not two.
func (r *frameReader) readBatch(read func([]byte) (int, error), capacityBytes int) (hasMore bool, err error) {
	b := r.partial
	if b == nil {
		b = acquireBuffer(capacityBytes)
	}
	space := b.data[len(b.data):cap(b.data)]
	if r.yieldTurn != nil {
		space = space[:min(len(space), r.missingBytes+turnBytes)]
	}
	byteCount, err := read(space)
	if byteCount > 0 {
		b.data = b.data[:len(b.data)+byteCount]
		isFullRead, bufferedBytes := byteCount == len(space), len(b.data)
		var parseErr error
		b.data, r.missingBytes, parseErr = parseFrames(b.data, r.handler)
		hasMore = r.handler.finishBatch() || isFullRead || len(b.data) > 0
		if parseErr != nil {
			return false, parseErr
		}
		if hasHandledFrame := len(b.data) < bufferedBytes; r.yieldTurn != nil && isFullRead && hasHandledFrame {
			r.yieldTurn()
		}
		b = b.reserveBytes(min(r.missingBytes, maxReadAheadBytes))
	}
	if r.partial = b; len(b.data) == 0 {
		b.returnToPool()
		r.partial = nil
	}
	return hasMore, err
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
		if frameBytes += int(h.payloadBytes); len(rest) < frameBytes {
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
