package bigtable

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	_ "google.golang.org/grpc/encoding/gzip" // It registers its compressor.
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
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
	// maxElementCount bounds what is decoded.
	maxElementCount = rpc.MaxElementCount
	// maxSmallRequestBytes is the size up to which elements are not counted.
	maxSmallRequestBytes = 16 << 10
	// A request must arrive within receiveTimeout plus its size at minReceiveRate.
	receiveTimeout, minReceiveRate = 10 * time.Second, 256 << 10
)

// transportStream is the part of gRPC's stream that gives a message's length before
// the peer may send the rest. ServerStream.RecvMsg would buffer the message first.
type transportStream interface {
	ReadMessageHeader(header []byte) error
	Read(byteCount int) (mem.BufferSlice, error)
	RecvCompress() string
}

// admittedStream is a call with one request, whose memory it reserves.
type admittedStream struct {
	grpc.ServerStream
	ctx         context.Context
	memory      admission.Reservation
	bulkLimiter *processors.Limiter
}

// Context implements grpc.ServerStream.
func (s *admittedStream) Context() context.Context { return s.ctx }

// RecvMsg waits for the memory of the request, and then reads and decodes it.
func (s *admittedStream) RecvMsg(request any) error {
	ctx, message := s.Context(), request.(proto.Message)
	source := grpc.ServerTransportStreamFromContext(ctx).(transportStream)
	var header [5]byte
	if err := source.ReadMessageHeader(header[:]); err != nil {
		return newReceiveError(err)
	}
	isCompressed, length := header[0] != 0, int(binary.BigEndian.Uint32(header[1:]))
	if err := s.checkRequestLength(length); err != nil {
		return err
	}
	if length >= minBulkRequestBytes {
		if err := admitBulkRequest(ctx, s.bulkLimiter); err != nil {
			return err
		}
	}
	assumedBytes := estimateRequestBytes(length, min(length/assumedElementSpacing, maxAssumedElementCount))
	acquireMemory := s.memory.Acquire
	// No client retries such a call. Its wait buffers little, and maxCallCount bounds the waiters.
	if method, _ := grpc.Method(ctx); length < minBulkRequestBytes && isSentOnce(method) {
		acquireMemory = s.memory.AcquireWithoutShedding
	}
	if err := acquireMemory(ctx, assumedBytes, admissionTimeout); err != nil {
		return err
	}
	frames, err := s.readBody(source, length)
	if err != nil {
		return newReceiveError(err)
	}
	if isCompressed {
		frames, err = s.decompressBody(frames, source.RecvCompress())
		if err != nil {
			return err
		}
	}
	body := frames.MaterializeToBuffer(mem.DefaultBufferPool())
	frames.Free()
	defer body.Free()
	if encoded := body.ReadOnlyData(); len(encoded) > maxSmallRequestBytes {
		elementCount := rpc.CountElements(encoded, message.ProtoReflect().Descriptor())
		if elementCount > maxElementCount {
			return newInvalidError("request has over %d messages and list elements, or is nested over %d deep", maxElementCount, rpc.MaxNestingDepth)
		}
		if err := s.resizeMemory(estimateRequestBytes(len(encoded), elementCount)); err != nil {
			return err
		}
	}
	if err := proto.Unmarshal(body.ReadOnlyData(), message); err != nil {
		return newInvalidError("decode request: %v", err)
	}
	return nil
}

// resizeMemory does not wait, because a waiter's body would be outside the budget.
func (s *admittedStream) resizeMemory(byteCount int) error {
	if !s.memory.TryGrowInReserve(admission.CompleteUploadReserve, byteCount) && !s.memory.TryResize(byteCount) {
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

// readBody gives up on a large body that stalls. The end of the call ends its read.
// A slow body leaves its size class until it is complete, so that other calls do not wait for it.
func (s *admittedStream) readBody(source transportStream, length int) (mem.BufferSlice, error) {
	if length <= maxSmallRequestBytes {
		return source.Read(length)
	}
	var frames mem.BufferSlice
	result := make(chan error, 1)
	go func() {
		var err error
		frames, err = source.Read(length)
		result <- err
	}()
	admittedBytes, timeout := s.memory.GetSize(), time.After(receiveTimeout+time.Duration(length/minReceiveRate)*time.Second)
	var bodyMemory admission.Reservation
	defer bodyMemory.Release()
	for {
		select {
		case err := <-result:
			if err == nil && bodyMemory.GetSize() > 0 {
				// A slow upload may keep the size class until bodyMemory is released.
				err = s.memory.AcquireWithReserve(s.ctx, admission.CompleteUploadReserve, admittedBytes, admissionTimeout)
			}
			return frames, err
		case <-time.After(slowCallerDuration):
			if s.memory.GetSize() > admission.MaxSmallBytes && s.memory.TryMoveToReserve(admission.SlowUploadReserve, callOverheadBytes+length) {
				bodyMemory = s.memory.Transfer()
			}
		case <-timeout:
			return nil, fmt.Errorf("read %d bytes: %w", length, context.DeadlineExceeded)
		}
	}
}

// decompressBody frees frames. It reserves memory as the result grows.
func (s *admittedStream) decompressBody(frames mem.BufferSlice, compressorName string) (body mem.BufferSlice, _ error) {
	compressed := frames.Reader()
	frames.Free()
	defer compressed.Close()
	compressor := encoding.GetCompressor(compressorName)
	if compressor == nil {
		return nil, newInvalidError("request is compressed, but grpc-encoding is %q", compressorName)
	}
	reader, err := compressor.Decompress(compressed)
	for length := 0; err == nil; {
		var part []byte
		part, err = io.ReadAll(io.LimitReader(reader, admission.MaxSmallBytes))
		if len(part) == 0 && err == nil {
			return body, nil
		}
		body, length = append(body, mem.SliceBuffer(part)), length+len(part)
		if err := s.checkRequestLength(length); err != nil {
			return nil, err
		}
		if err := s.resizeMemory(max(s.memory.GetSize(), estimateRequestBytes(length, 0))); err != nil {
			return nil, err
		}
	}
	return nil, newInvalidError("decompress request: %v", err)
}
