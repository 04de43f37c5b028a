package grpcserver

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"

	"golang.org/x/net/http2"
)

// A message has a prefix of a compression flag and a 32-bit length.
const prefixBytes = 5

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
		_ = s.conn.framer.WriteRSTStream(s.id, http2.ErrCodeFlowControl)
		s.closeStream()
		return nil
	}
	if paddingBytes := frame.Length - uint32(len(frame.Data())); paddingBytes > 0 {
		_ = s.conn.framer.WriteWindowUpdate(s.id, paddingBytes)
	}
	if !s.isBodyRead {
		s.received = append(s.received, frame.Data()...)
	}
	s.isRequestEnded = frame.StreamEnded()
	s.signalChange()
	if s.isStarted {
		return nil
	}
	s.isStarted = true
	return s
}

// ReadPrefix returns what precedes the request message.
func (s *Stream) ReadPrefix() (length int, isCompressed bool, err error) {
	prefix, err := s.waitForBytes(s.ctx, prefixBytes)
	if err != nil {
		return 0, false, err
	}
	return int(binary.BigEndian.Uint32(prefix[1:])), prefix[0] != 0, nil
}

// ReadBody lets the caller send the message whose length ReadPrefix has returned, and returns it.
// length must be below 1 GiB, and ctx must derive from the stream's.
func (s *Stream) ReadBody(ctx context.Context, length int) ([]byte, error) {
	totalBytes := prefixBytes + length
	if totalBytes > defaultWindowBytes {
		buffer := make([]byte, 0, totalBytes)
		s.conn.mutex.Lock()
		if !s.isClosed {
			s.received, s.maxReceivedBytes = append(buffer, s.received...), totalBytes
			_ = s.conn.framer.WriteWindowUpdate(s.id, uint32(totalBytes-defaultWindowBytes))
		}
		s.conn.mutex.Unlock()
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
