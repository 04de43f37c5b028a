package bigtable

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	_ "google.golang.org/grpc/encoding/gzip" // It registers its compressor.
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/grpcserver"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// admissionTimeout bounds a wait for memory. It outlasts a failover, during which
	// calls accumulate.
	admissionTimeout = 10 * time.Second
	// callOverheadBytes estimates a call's goroutine and stream.
	callOverheadBytes = 8 << 10
	// copyCount is how often a payload is in memory at once: encoded, decoded and forwarded.
	copyCount = 3
	// elementBytes estimates one decoded message or list element, with its native form.
	elementBytes = 200
	// Until its elements are counted, a request is taken to have one per
	// assumedElementSpacing bytes, and at most as many as the largest batch.
	assumedElementSpacing, maxAssumedElementCount = 16, 2 * row.MaxOperationCount
	// maxElementCount and maxNestingDepth bound what is decoded.
	maxElementCount, maxNestingDepth = 1 << 19, 100
	// maxSmallRequestBytes is the size up to which elements are not counted.
	maxSmallRequestBytes = 16 << 10
	// A request must arrive within receiveTimeout plus its size at minReceiveRate.
	receiveTimeout, minReceiveRate = 10 * time.Second, 256 << 10
)

// admittedStream is a call with one request, whose memory it reserves.
type admittedStream struct {
	// ServerStream is nil. The handlers use none of its methods for metadata.
	grpc.ServerStream
	stream *grpcserver.Stream
	memory admission.Reservation
}

func (s *admittedStream) Context() context.Context { return s.stream.Context() }

func (s *admittedStream) SendMsg(response any) error { return sendResponse(s.stream, response) }

// RecvMsg waits for the memory of the request, and then reads and decodes it.
func (s *admittedStream) RecvMsg(request any) error {
	ctx, message := s.Context(), request.(proto.Message)
	length, isCompressed, err := s.stream.ReadPrefix()
	if err != nil {
		return newReceiveError(err)
	}
	if err := s.checkRequestLength(length); err != nil {
		return err
	}
	assumedBytes := estimateRequestBytes(length, min(length/assumedElementSpacing, maxAssumedElementCount))
	if err := s.memory.Acquire(ctx, assumedBytes, admissionTimeout); err != nil {
		return err
	}
	encoded, err := s.readBody(ctx, length)
	if err != nil {
		return newReceiveError(err)
	}
	if isCompressed {
		encoded, err = s.decompressBody(encoded)
		if err != nil {
			return err
		}
	}
	if len(encoded) > maxSmallRequestBytes {
		elementCount := countElements(encoded, message.ProtoReflect().Descriptor(), maxNestingDepth)
		if elementCount > maxElementCount {
			return newInvalidError("request has over %d messages and list elements, or is nested over %d deep", maxElementCount, maxNestingDepth)
		}
		if err := s.resizeMemory(estimateRequestBytes(len(encoded), elementCount)); err != nil {
			return err
		}
	}
	if err := proto.Unmarshal(encoded, message); err != nil {
		return newInvalidError("decode request: %v", err)
	}
	return nil
}

// resizeMemory does not wait, because a waiter's body would be outside the budget.
func (s *admittedStream) resizeMemory(byteCount int) error {
	if !s.memory.TryResize(byteCount) {
		return fmt.Errorf("decode a request into %d bytes: %w", byteCount, admission.ErrExhausted)
	}
	return nil
}

func estimateRequestBytes(length, elementCount int) int {
	return callOverheadBytes + copyCount*length + elementBytes*elementCount
}

func (s *admittedStream) checkRequestLength(length int) error {
	if length > row.MaxFrameBytes {
		return status.Errorf(codes.ResourceExhausted, "request has at least %d bytes, the limit is %d", length, row.MaxFrameBytes)
	}
	return s.memory.CheckSize("the request", length)
}

func newReceiveError(err error) error {
	return status.Errorf(codes.Unavailable, "receive request: %v", err)
}

// readBody gives up on a large body that stalls.
func (s *admittedStream) readBody(ctx context.Context, length int) ([]byte, error) {
	if length > maxSmallRequestBytes {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, receiveTimeout+time.Duration(length/minReceiveRate)*time.Second)
		defer cancel()
	}
	return s.stream.ReadBody(ctx, length)
}

// decompressBody reserves memory as the result grows.
func (s *admittedStream) decompressBody(compressed []byte) ([]byte, error) {
	compressorName := s.stream.GetHeader(encodingHeader)
	compressor := encoding.GetCompressor(compressorName)
	if compressor == nil {
		return nil, newInvalidError("request is compressed, but %s is %q", encodingHeader, compressorName)
	}
	var parts [][]byte
	reader, err := compressor.Decompress(bytes.NewReader(compressed))
	for length := 0; err == nil; {
		var part []byte
		part, err = io.ReadAll(io.LimitReader(reader, admission.MaxSmallBytes))
		if len(part) == 0 && err == nil {
			return bytes.Join(parts, nil), nil
		}
		parts, length = append(parts, part), length+len(part)
		if err := s.checkRequestLength(length); err != nil {
			return nil, err
		}
		if err := s.resizeMemory(estimateRequestBytes(length, 0)); err != nil {
			return nil, err
		}
	}
	return nil, newInvalidError("decompress request: %v", err)
}

// countElements returns the number of messages and list elements in encoded, or
// more than maxElementCount. It stops at malformed input, which decoding reports.
func countElements(encoded []byte, message protoreflect.MessageDescriptor, remainingDepth int) (count int) {
	if remainingDepth == 0 {
		return maxElementCount + 1
	}
	for fields := message.Fields(); count <= maxElementCount; {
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
