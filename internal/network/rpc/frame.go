package rpc

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"time"
)

// MaxPayloadBytes limits the payload of a request or a reply.
const MaxPayloadBytes = 64 << 20

const (
	protocolMagic    = "RGDB"
	protocolVersion  = 2
	handshakeTimeout = 10 * time.Second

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

// exchangeHandshake sends the local protocol version and checks the peer's.
func exchangeHandshake(conn net.Conn) error {
	if err := conn.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	handshake := binary.LittleEndian.AppendUint32([]byte(protocolMagic), protocolVersion)
	_, writeErr := conn.Write(handshake)
	// A peer that rejects the connection may have sent the reason, so the read's error takes precedence.
	if _, err := io.ReadFull(conn, handshake); err != nil {
		return fmt.Errorf("read handshake: %w", err)
	}
	if writeErr != nil {
		return fmt.Errorf("write handshake: %w", writeErr)
	}
	if string(handshake[:4]) != protocolMagic {
		return fmt.Errorf("handshake starts with %q, expected %q: the peer uses TLS or another protocol", handshake[:4], protocolMagic)
	}
	if version := binary.LittleEndian.Uint32(handshake[4:]); version != protocolVersion {
		return fmt.Errorf("peer has protocol version %d, expected %d", version, protocolVersion)
	}
	return conn.SetDeadline(time.Time{})
}
