package rpc

import "net"

const (
	idleReadBytes = 2 << 10
	// maxReadAheadBytes bounds the memory that a header alone can claim.
	maxReadAheadBytes = 2 << 20
)

// frameHandler consumes the frames of one connection.
type frameHandler interface {
	// handleFrame may use payload until it returns.
	handleFrame(h header, payload []byte) error
	// handleOversizedFrame precedes the failure of the connection with err.
	handleOversizedFrame(h header, err error)
	// finishBatch follows the frames of one read.
	finishBatch()
}

// readFrames passes frames to handler until conn or handler fails.
func readFrames(conn net.Conn, handler frameHandler) error {
	idle := make([]byte, idleReadBytes)
	var partial *buffer // an incomplete frame
	for {
		target := idle[:0]
		if partial != nil {
			target = partial.data
		}
		byteCount, err := conn.Read(target[len(target):cap(target)])
		if byteCount == 0 && err != nil {
			return err
		}
		data := target[:len(target)+byteCount]
		rest, missingBytes, err := parseFrames(data, handler)
		handler.finishBatch()
		if err != nil {
			return err
		}
		switch {
		case len(rest) > 0:
			if partial == nil {
				partial = acquireBuffer(32 << 10)
			}
			if len(rest) == len(data) && len(target) > 0 {
				partial.data = data
			} else {
				partial.data = append(partial.data[:0], rest...)
			}
			partial = partial.reserve(min(missingBytes, maxReadAheadBytes))
		case partial != nil:
			partial.release()
			partial = nil
		}
	}
}

// parseFrames handles the complete frames in data. It returns the incomplete
// frame that follows, and a lower bound of the bytes that it lacks.
func parseFrames(data []byte, handler frameHandler) (rest []byte, missingBytes int, err error) {
	for len(data) >= headerBytes {
		h := decodeHeader(data)
		if err := checkPayloadSize(int(h.payloadBytes)); err != nil {
			handler.handleOversizedFrame(h, err)
			return nil, 0, err
		}
		end := headerBytes + int(h.payloadBytes)
		if len(data) < end {
			return data, end - len(data), nil
		}
		if err := handler.handleFrame(h, data[headerBytes:end:end]); err != nil {
			return nil, 0, err
		}
		data = data[end:]
	}
	return data, headerBytes - len(data), nil
}
