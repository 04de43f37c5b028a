package rpc

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

const (
	// MaxElementCount bounds the elements that are decoded for a client.
	MaxElementCount = 1 << 19
	// MaxNestingDepth bounds the depth of those elements.
	MaxNestingDepth = 100
	// elementBytes estimates one decoded message or list element.
	elementBytes = 128
)

// RequireAuthorization makes the port a client port. checkIdentity then precedes the reservation
// for a large frame, and authorize every handler. A Procedure also reserves the memory of
// its decoded request. It must precede Serve.
func (s *Server) RequireAuthorization(checkIdentity func(transport.Identity) error, authorize func(*Call) error) {
	s.checkIdentity, s.authorize = checkIdentity, authorize
}

// admitMessage holds its reservation until the answer.
func (c *Call) admitMessage(message protoreflect.MessageDescriptor) error {
	memory := &c.conn.memory
	if c.conn.server.authorize == nil {
		return nil
	}
	elementCount := CountElements(c.Payload, message)
	if elementCount > MaxElementCount {
		return Errorf(CodeInvalid, "request has over %d messages and list elements, or is nested over %d deep", MaxElementCount, MaxNestingDepth)
	}
	// A long poll takes no memory from other requests.
	if byteCount := len(c.Payload) + elementCount*elementBytes; byteCount > readBytes && !memory.TryResize(memory.GetSize()+byteCount) {
		return Errorf(CodeOverloaded, "no memory is free to decode a request into %d bytes", byteCount)
	}
	return nil
}

// CountElements returns the number of messages and list elements in encoded, or
// more than MaxElementCount. It stops at malformed input, which decoding reports.
func CountElements(encoded []byte, message protoreflect.MessageDescriptor) int {
	return countElements(encoded, message, MaxNestingDepth)
}

func countElements(encoded []byte, message protoreflect.MessageDescriptor, remainingDepth int) (count int) {
	if remainingDepth == 0 {
		return MaxElementCount + 1
	}
	for fields := message.Fields(); count <= MaxElementCount; {
		number, wireType, fieldLength := protowire.ConsumeField(encoded)
		if fieldLength < 0 {
			break
		}
		switch field := fields.ByNumber(number); {
		case field == nil || wireType != protowire.BytesType:
		case field.Message() != nil:
			_, _, tagLength := protowire.ConsumeTag(encoded)
			nested, _ := protowire.ConsumeBytes(encoded[tagLength:])
			count += 1 + countElements(nested, field.Message(), remainingDepth-1)
		case field.IsList():
			count++
		}
		encoded = encoded[fieldLength:]
	}
	return count
}
