package pingconn

import (
	"encoding/binary"

	"golang.org/x/net/http2"
)

const frameHeaderBytes, pingFrameBytes = 9, 9 + 8

// frameScanner follows the frame boundaries of one direction.
type frameScanner struct {
	// prefix holds the header of the current frame, and the payload of a ping.
	prefix      [pingFrameBytes]byte
	prefixBytes int
	// skipBytes is the rest of the payload after a complete prefix.
	skipBytes int
	// isInHeaderBlock is set while only a CONTINUATION frame may follow.
	isInHeaderBlock bool
	// ackPayload is that of the last acknowledgment of a ping.
	ackPayload uint64
}

// scanFrames consumes the next bytes, and reports whether they acknowledge a ping.
func (s *frameScanner) scanFrames(data []byte) (hasAck bool) {
	for len(data) > 0 {
		if s.skipBytes > 0 {
			length := min(s.skipBytes, len(data))
			data, s.skipBytes = data[length:], s.skipBytes-length
			continue
		}
		length := copy(s.prefix[s.prefixBytes:s.getPrefixLength()], data)
		data, s.prefixBytes = data[length:], s.prefixBytes+length
		if s.prefixBytes < s.getPrefixLength() {
			continue
		}
		switch flags := http2.Flags(s.prefix[4]); http2.FrameType(s.prefix[3]) {
		case http2.FrameHeaders, http2.FrameContinuation:
			s.isInHeaderBlock = !flags.Has(http2.FlagHeadersEndHeaders)
		case http2.FramePing:
			if flags.Has(http2.FlagPingAck) {
				hasAck, s.ackPayload = true, binary.BigEndian.Uint64(s.prefix[frameHeaderBytes:])
			}
		default:
		}
		s.skipBytes = max(0, frameHeaderBytes+int(binary.BigEndian.Uint32(s.prefix[:])>>8)-s.prefixBytes)
		s.prefixBytes = 0
	}
	return hasAck
}

func (s *frameScanner) getPrefixLength() int {
	if s.prefixBytes >= frameHeaderBytes && http2.FrameType(s.prefix[3]) == http2.FramePing {
		return pingFrameBytes
	}
	return frameHeaderBytes
}

func (s *frameScanner) isBetweenFrames() bool {
	return s.prefixBytes == 0 && s.skipBytes == 0 && !s.isInHeaderBlock
}

func encodePing(payload uint64) []byte {
	header := [frameHeaderBytes]byte{2: pingFrameBytes - frameHeaderBytes, 3: byte(http2.FramePing)}
	return binary.BigEndian.AppendUint64(header[:], payload)
}

// isPingAck reports whether frames is one acknowledgment of a ping.
func isPingAck(frames []byte) bool {
	return len(frames) == pingFrameBytes && http2.FrameType(frames[3]) == http2.FramePing && http2.Flags(frames[4]).Has(http2.FlagPingAck)
}
