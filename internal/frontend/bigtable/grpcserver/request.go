package grpcserver

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	// A message has a prefix of a compression flag and a 32-bit length.
	prefixBytes = 5
	// maxPlainRequestBytes is the limit of RecvMsg.
	maxPlainRequestBytes = 16 << 10
)

// request is the receiving half of a Stream.
type request struct {
	// received starts with the prefix. The stream's window ends at maxReceivedBytes.
	received         []byte
	maxReceivedBytes int
	// isRequestEnded means that the caller sends no more, and isBodyRead that the handler reads no more.
	isRequestEnded, isBodyRead bool
}

// receiveData returns s if its handler must start.
func (s *Stream) receiveData(frame *http2.DataFrame) (started *Stream) {
	if s.isRequestEnded || len(s.received)+len(frame.Data()) > s.maxReceivedBytes {
		s.resetStream(http2.ErrCodeFlowControl)
		return nil
	}
	if paddingBytes := frame.Length - uint32(len(frame.Data())); paddingBytes > 0 {
		_ = s.conn.framer.WriteWindowUpdate(s.id, paddingBytes)
	}
	if !s.isBodyRead {
		s.received = append(s.received, frame.Data()...)
	}
	s.isRequestEnded = frame.StreamEnded()
	if isComplete := len(s.received) == s.maxReceivedBytes; isComplete || s.isRequestEnded || s.maxReceivedBytes == defaultWindowBytes {
		s.signalChange()
	}
	if s.isStarted {
		return nil
	}
	s.isStarted = true
	return s
}

// PeekRequest returns the request message if that has arrived and is not compressed.
func (s *Stream) PeekRequest() (message []byte, isAvailable bool) {
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	if len(s.received) < prefixBytes || s.received[0] != 0 || int(binary.BigEndian.Uint32(s.received[1:])) != len(s.received)-prefixBytes {
		return nil, false
	}
	return s.received[prefixBytes:], true
}

// ReadPrefix returns what precedes the request message.
func (s *Stream) ReadPrefix() (length int, isCompressed bool, err error) {
	prefix, err := s.waitForBytes(&s.ctx, prefixBytes)
	if err != nil {
		return 0, false, err
	}
	return int(binary.BigEndian.Uint32(prefix[1:])), prefix[0] != 0, nil
}

// ReadBody lets the caller send the message whose length ReadPrefix has returned, and returns it. It
// may be repeated after an error of ctx, which must derive from the stream's. length must be below 1 GiB.
func (s *Stream) ReadBody(ctx context.Context, length int) ([]byte, error) {
	totalBytes := prefixBytes + length
	if totalBytes > s.maxReceivedBytes {
		buffer := make([]byte, 0, totalBytes)
		s.conn.writeFrames(func() {
			if !s.isClosed {
				s.received, s.maxReceivedBytes = append(buffer, s.received...), totalBytes
				_ = s.conn.framer.WriteWindowUpdate(s.id, uint32(totalBytes-defaultWindowBytes))
			}
		})
	}
	message, err := s.waitForBytes(ctx, totalBytes)
	if err != nil {
		return nil, err
	}
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	s.received, s.isBodyRead = nil, true
	return message[prefixBytes:], nil
}

// RecvMsg implements grpc.ServerStream for an uncompressed request of up to maxPlainRequestBytes.
func (s *Stream) RecvMsg(request any) error {
	length, isCompressed, err := s.ReadPrefix()
	if err != nil {
		return err
	}
	if isCompressed || length > maxPlainRequestBytes {
		return status.Errorf(codes.ResourceExhausted, "request has %d bytes and compressed=%t, expected at most %d uncompressed ones", length, isCompressed, maxPlainRequestBytes)
	}
	body, err := s.ReadBody(&s.ctx, length)
	if err != nil {
		return err
	}
	return proto.Unmarshal(body, request.(proto.Message))
}

// waitForBytes returns the first byteCount bytes of the stream.
func (s *Stream) waitForBytes(ctx context.Context, byteCount int) (received []byte, _ error) {
	err := s.waitUntil(ctx, func() bool {
		received = s.received
		return len(received) >= byteCount || s.isRequestEnded
	})
	if err == nil && len(received) < byteCount {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, fmt.Errorf("read %d of %d bytes: %w", len(received), byteCount, err)
	}
	return received[:byteCount], nil
}
