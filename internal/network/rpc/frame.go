package rpc

import "encoding/binary"

// MaxPayloadBytes limits the payload of a request or a reply.
const MaxPayloadBytes = 64 << 20

const (
	headerBytes            = 12
	maxTimeoutMilliseconds = 1<<24 - 1
)

type header struct {
	payloadBytes        uint32
	callID              uint32
	kind                uint8 // a request's Method or a reply's Code
	timeoutMilliseconds uint32
}

func decodeHeader(data []byte) header {
	return header{
		payloadBytes:        binary.LittleEndian.Uint32(data),
		callID:              binary.LittleEndian.Uint32(data[4:]),
		kind:                data[8],
		timeoutMilliseconds: binary.LittleEndian.Uint32(data[8:]) >> 8,
	}
}

// appendFrame sets the payload length of h and appends the frame to buffer.
func appendFrame(buffer []byte, h header, payload []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(payload)))
	buffer = binary.LittleEndian.AppendUint32(buffer, h.callID)
	buffer = binary.LittleEndian.AppendUint32(buffer, h.timeoutMilliseconds<<8|uint32(h.kind))
	return append(buffer, payload...)
}

func checkPayloadSize(payloadBytes int) error {
	if payloadBytes > MaxPayloadBytes {
		return Errorf(CodeInvalid, "frame payload has %d bytes, limit is %d", payloadBytes, MaxPayloadBytes)
	}
	return nil
}
