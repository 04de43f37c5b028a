package rpc

import (
	"encoding/binary"
	"errors"
	"strings"
)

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

// oversizedPayloadPrefix is all that tells this error from others, in the replies of every release.
const oversizedPayloadPrefix = "frame payload has "

// IsOversizedPayload reports whether err says that a request or its reply exceeded MaxPayloadBytes.
func IsOversizedPayload(err error) bool {
	reply, isReply := errors.AsType[*Error](err)
	return isReply && reply.Code == CodeInvalid && strings.Contains(reply.Message, oversizedPayloadPrefix)
}

func checkPayloadSize(payloadBytes int) error {
	if payloadBytes > MaxPayloadBytes {
		return Errorf(CodeInvalid, oversizedPayloadPrefix+"%d bytes, limit is %d", payloadBytes, MaxPayloadBytes)
	}
	return nil
}
