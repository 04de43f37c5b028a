package bigtable

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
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

// RecvMsg waits for the memory of the request, and then reads and decodes it.
func (s *admittedStream) RecvMsg(request any) error {
	ctx, message := s.Context(), request.(proto.Message)
	length, isCompressed, err := s.ReadPrefix()
	if err != nil {
		return newReceiveError(err)
	}
	if err := s.checkRequestLength(length); err != nil {
		return err
	}
	if length >= minBulkRequestBytes {
		if err := admitBulkRequest(ctx, &s.server.bulkLimiter); err != nil {
			return err
		}
	}
	if err := s.memory.Acquire(ctx, assumeRequestBytes(length), admissionTimeout); err != nil {
		return err
	}
	encoded, err := s.readAdmittedBody(length)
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
		elementCount := rpc.CountElements(encoded, message.ProtoReflect().Descriptor())
		if elementCount > maxElementCount {
			return newInvalidError("request has over %d messages and list elements, or is nested over %d deep", maxElementCount, rpc.MaxNestingDepth)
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
	if !s.memory.TryGrowInReserve(admission.CompleteUploadReserve, byteCount) && !s.memory.TryResize(byteCount) {
		return fmt.Errorf("decode a request into %d bytes: %w", byteCount, admission.ErrExhausted)
	}
	return nil
}

// assumeRequestBytes is the memory of a request whose elements are not counted.
func assumeRequestBytes(length int) int {
	return estimateRequestBytes(length, min(length/assumedElementSpacing, maxAssumedElementCount))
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

// readAdmittedBody gives up on a large body that stalls.
// A slow body leaves its size class until it is complete, so that other calls do not wait for it.
func (s *admittedStream) readAdmittedBody(length int) ([]byte, error) {
	if length <= maxSmallRequestBytes {
		return s.ReadBody(s.ctx, length)
	}
	ctx, cancel := context.WithTimeout(s.ctx, receiveTimeout+time.Duration(length/minReceiveRate)*time.Second)
	defer cancel()
	admittedBytes := s.memory.GetSize()
	var bodyMemory admission.Reservation
	defer bodyMemory.Release()
	for {
		stepContext, cancelStep := context.WithTimeout(ctx, slowCallerDuration)
		body, err := s.ReadBody(stepContext, length)
		cancelStep()
		switch {
		case err == nil && bodyMemory.GetSize() > 0:
			// A slow upload may keep the size class until bodyMemory is released.
			return body, s.memory.AcquireWithReserve(s.ctx, admission.CompleteUploadReserve, admittedBytes, admissionTimeout)
		case !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil:
			return body, err
		case s.memory.GetSize() > admission.MaxSmallBytes && s.memory.TryMoveToReserve(admission.SlowUploadReserve, callOverheadBytes+length):
			bodyMemory = s.memory.Transfer()
		}
	}
}

// decompressBody reserves memory as the result grows.
func (s *admittedStream) decompressBody(compressed []byte) ([]byte, error) {
	if name := getHeader(s.ctx, encodingHeader); name != "gzip" {
		return nil, status.Errorf(codes.Unimplemented, "request is compressed and grpc-encoding is %.20q, expected gzip", name)
	}
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	var parts [][]byte
	for length := 0; err == nil; {
		var part []byte
		part, err = io.ReadAll(io.LimitReader(reader, admission.MaxSmallBytes))
		if len(part) == 0 && err == nil {
			return slices.Concat(parts...), nil
		}
		parts, length = append(parts, part), length+len(part)
		if err := s.checkRequestLength(length); err != nil {
			return nil, err
		}
		if err := s.resizeMemory(max(s.memory.GetSize(), estimateRequestBytes(length, 0))); err != nil {
			return nil, err
		}
	}
	return nil, newInvalidError("decompress request: %v", err)
}
