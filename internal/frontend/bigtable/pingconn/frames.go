package pingconn

import (
	"encoding/binary"

	"golang.org/x/net/http2"
)

const frameHeaderBytes, pingFrameBytes, errorCodeBytes = 9, 9 + 8, 4

// frameScanner follows the frame boundaries of one direction.
type frameScanner struct {
	// prefix holds the header of the current frame, and the payload up to a frameHead's value.
	prefix      [pingFrameBytes]byte
	prefixBytes int
	// skipBytes is the rest of the payload after a complete prefix.
	skipBytes int
	// isInHeaderBlock is set while only a CONTINUATION frame may follow.
	isInHeaderBlock bool
}

// frameHead is the header of a frame, and the start of its payload.
type frameHead struct {
	frameType http2.FrameType
	flags     http2.Flags
	streamID  uint32
	// payloadBytes is the length of the whole payload.
	payloadBytes int
	// value is the payload of a PING, or the error code of an RST_STREAM or a GOAWAY.
	value uint64
}

// scanFrames consumes the next bytes. It calls onFrame with each head that they complete,
// and with the offset of the head's end in data.
func (s *frameScanner) scanFrames(data []byte, onFrame func(head frameHead, endOffset int)) {
	for totalBytes := len(data); len(data) > 0; {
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
		head := frameHead{frameType: http2.FrameType(s.prefix[3]), flags: http2.Flags(s.prefix[4]), streamID: binary.BigEndian.Uint32(s.prefix[5:])}
		head.payloadBytes = int(binary.BigEndian.Uint32(s.prefix[:]) >> 8)
		switch head.frameType {
		case http2.FrameHeaders, http2.FrameContinuation:
			s.isInHeaderBlock = !head.flags.Has(http2.FlagHeadersEndHeaders)
		case http2.FramePing:
			head.value = binary.BigEndian.Uint64(s.prefix[frameHeaderBytes:])
		case http2.FrameRSTStream, http2.FrameGoAway:
			head.value = uint64(binary.BigEndian.Uint32(s.prefix[s.prefixBytes-errorCodeBytes:]))
		default:
		}
		onFrame(head, totalBytes-len(data))
		s.skipBytes = max(0, frameHeaderBytes+head.payloadBytes-s.prefixBytes)
		s.prefixBytes = 0
	}
}

func (s *frameScanner) getPrefixLength() int {
	if s.prefixBytes < frameHeaderBytes {
		return frameHeaderBytes
	}
	switch http2.FrameType(s.prefix[3]) {
	case http2.FramePing, http2.FrameGoAway:
		return pingFrameBytes
	case http2.FrameRSTStream:
		return frameHeaderBytes + errorCodeBytes
	default:
		return frameHeaderBytes
	}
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
