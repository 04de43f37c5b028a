package pingconn

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const refusedMethod, servedMethod = "/test/Refused", "/test/Served"

var testRefusal = NewRefusal(codes.ResourceExhausted, "the gateway is overloaded")

func checkMethod(call Call) Refusal {
	if call.FullMethodName == refusedMethod {
		return testRefusal
	}
	return nil
}

func newTestFilter() *callFilter { return newCallFilter(checkMethod, new(atomic.Int64)) }

// The refused calls add headers to the HPACK table that the served ones use, and their requests exceed the connection's window.
func TestServedCallsKeepTheirHeadersBetweenRefusedCalls(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	security := WrapCredentials(insecure.NewCredentials(), func(call Call) Refusal {
		assert.InDelta(t, time.Hour, call.Timeout, float64(10*time.Minute))
		return checkMethod(call)
	})
	server := grpc.NewServer(grpc.Creds(security), grpc.StaticConnWindowSize(64<<10), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		return stream.SendMsg(wrapperspb.String(strings.Join(metadata.ValueFromIncomingContext(stream.Context(), "label"), ",")))
	}))
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	conn, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	require.NoError(t, err)
	defer conn.Close()

	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	request := wrapperspb.String(strings.Repeat("a", 500))
	var callers sync.WaitGroup
	for callerIndex := range 32 {
		callers.Go(func() {
			for index := range 20 {
				label, reply := fmt.Sprint(callerIndex, "/", index), &wrapperspb.StringValue{}
				ctx := metadata.AppendToOutgoingContext(ctx, "label", label)
				refusal := status.Convert(conn.Invoke(ctx, refusedMethod, request, reply))
				assert.Equal(t, codes.ResourceExhausted, refusal.Code())
				assert.Equal(t, "the gateway is overloaded", refusal.Message())
				assert.NoError(t, conn.Invoke(ctx, servedMethod, request, reply))
				assert.Equal(t, label, reply.Value)
			}
		})
	}
	callers.Wait()
}

func TestFirstReplyToAPeerWithASmallerHeaderTableHasTheSizeUpdate(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(grpc.Creds(WrapCredentials(insecure.NewCredentials(), checkMethod)))
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, http2.ClientPreface)
	require.NoError(t, err)
	framer := http2.NewFramer(conn, conn)
	require.NoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize, Val: headerTableBytes - 1}))

	fetchReplyBlock := func(streamID uint32) []byte {
		var block bytes.Buffer
		require.NoError(t, hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: ":path", Value: refusedMethod}))
		require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true}))
		for {
			frame, err := framer.ReadFrame()
			require.NoError(t, err)
			if headers, isHeaders := frame.(*http2.HeadersFrame); isHeaders {
				return headers.HeaderBlockFragment()
			}
		}
	}
	require.EqualValues(t, sizeUpdatePrefix, fetchReplyBlock(1)[0]&sizeUpdateMask)
	require.EqualValues(t, testRefusal, fetchReplyBlock(3))
}

func TestEachEndOfACallLowersTheOpenCallCount(t *testing.T) {
	filter := newTestFilter()
	conn := newConn(&resetConn{}, filter)
	filter.filterFrames(encodeCalls(t, []byte{1, 1, 1, 1}), 0)
	var frames bytes.Buffer
	framer := http2.NewFramer(&frames, nil)
	require.NoError(t, framer.WriteRSTStream(1, http2.ErrCodeCancel))
	filter.filterFrames(frames.Bytes(), 0)
	require.EqualValues(t, 3, filter.totalCount.Load())

	require.NoError(t, framer.WriteRSTStream(3, http2.ErrCodeCancel))
	require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 5, EndStream: true, EndHeaders: true}))
	require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 7, EndHeaders: true}))
	_, err := conn.Write(frames.Bytes())
	require.ErrorIs(t, err, syscall.ECONNRESET)
	require.EqualValues(t, 1, filter.totalCount.Load())

	require.NoError(t, conn.Close())
	require.Zero(t, filter.totalCount.Load())
}

// encodeCalls returns a connection's bytes with one call for each byte of script, whose bits choose its form.
func encodeCalls(t *testing.T, script []byte) []byte {
	stream, block := bytes.NewBufferString(http2.ClientPreface), &bytes.Buffer{}
	framer, encoder := http2.NewFramer(stream, nil), hpack.NewEncoder(block)
	for index, form := range script {
		hasBit := func(bit int) bool { return form>>bit&1 == 1 }
		headers, path, label := http2.HeadersFrameParam{StreamID: uint32(2*index + 1), EndHeaders: true}, refusedMethod, fmt.Sprint(index/3)
		if hasBit(0) {
			path = servedMethod
		}
		if hasBit(1) {
			headers.PadLength = 7
		}
		if hasBit(2) {
			headers.Priority.Weight = 15
		}
		if hasBit(3) {
			label += strings.Repeat("x", 1500<<(index%4))
		}
		if hasBit(4) {
			encoder.SetMaxDynamicTableSize(uint32(headerTableBytes >> (index % 3)))
		}
		require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: ":path", Value: path}))
		require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: "label", Value: label}))
		headers.BlockFragment = block.Next(block.Len())
		if hasBit(5) {
			rest := headers.BlockFragment[1:]
			headers.BlockFragment, headers.EndHeaders = headers.BlockFragment[:1], false
			require.NoError(t, framer.WriteHeaders(headers))
			require.NoError(t, framer.WriteContinuation(headers.StreamID, true, rest))
		} else {
			require.NoError(t, framer.WriteHeaders(headers))
		}
		require.NoError(t, framer.WriteData(headers.StreamID, true, script[:index]))
	}
	return stream.Bytes()
}

// decodeCalls reads stream as gRPC does.
func decodeCalls(t *testing.T, stream []byte) (calls map[uint32][]hpack.HeaderField, resetIDs []uint32, dataBytes int) {
	calls = map[uint32][]hpack.HeaderField{}
	framer := http2.NewFramer(nil, bytes.NewReader(stream[len(http2.ClientPreface):]))
	framer.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	framer.SetMaxReadFrameSize(maxPayloadBytes)
	for {
		frame, err := framer.ReadFrame()
		if reset := (http2.StreamError{}); errors.As(err, &reset) {
			resetIDs = append(resetIDs, reset.StreamID)
		} else if err != nil {
			require.ErrorIs(t, err, io.EOF)
			return calls, resetIDs, dataBytes
		} else if headers, isHeaders := frame.(*http2.MetaHeadersFrame); isHeaders {
			calls[headers.StreamID] = headers.Fields
		} else {
			dataBytes += int(frame.Header().Length)
		}
	}
}

func FuzzFilterPassesOrRefusesEachCall(f *testing.F) {
	var allForms []byte
	for form := range byte(64) {
		allForms = append(allForms, 0, form, 1)
	}
	for _, partBytes := range []uint16{0, 6, 100, 60_000} {
		f.Add(allForms, partBytes)
		f.Add(append(bytes.Repeat([]byte{8}, 20), 1, 9), partBytes) // These need several carriers.
	}
	f.Fuzz(func(t *testing.T, script []byte, partBytes uint16) {
		script = script[:min(len(script), 200)]
		stream, filter := encodeCalls(t, script), newTestFilter()
		for part := range slices.Chunk(stream, 1+int(partBytes)) {
			filter.filterFrames(part, 0)
		}
		expectedCalls, _, expectedBytes := decodeCalls(t, stream)
		for index, form := range script {
			if form&0b110001 == 0 {
				delete(expectedCalls, uint32(2*index+1))
			}
		}
		calls, resetIDs, dataBytes := decodeCalls(t, filter.filtered.Bytes())
		require.Equal(t, expectedCalls, calls)
		require.Equal(t, expectedBytes, dataBytes)
		require.EqualValues(t, len(calls), filter.totalCount.Load())
		for _, carrierID := range resetIDs {
			refusedCalls, _ := filter.refusedCalls.Load(carrierID)
			for _, call := range refusedCalls.([]refusedCall) {
				require.NotContains(t, calls, call.streamID)
				calls[call.streamID] = nil
			}
		}
		require.Len(t, calls, len(script))
	})
}

func FuzzFilterWithoutRefusalsChangesNoByte(f *testing.F) {
	f.Add([]byte{0, 0, 2, byte(http2.FrameHeaders), 0xff, 0, 0, 0, 1, 200, 0x82}, uint8(3))
	f.Fuzz(func(t *testing.T, frames []byte, partBytes uint8) {
		stream, filter := append([]byte(http2.ClientPreface), frames...), newCallFilter(func(Call) Refusal { return nil }, new(atomic.Int64))
		for part := range slices.Chunk(stream, 1+int(partBytes)) {
			filter.filterFrames(part, 0)
		}
		require.Equal(t, stream, append(filter.filtered.Bytes(), filter.incomplete...))
	})
}

func TestRefusalsAreWrittenWithTheResetOfTheirCarrierAtEverySplit(t *testing.T) {
	encodeReset := func(streamID uint32, code http2.ErrCode) []byte {
		var frame bytes.Buffer
		require.NoError(t, http2.NewFramer(&frame, nil).WriteRSTStream(streamID, code))
		return frame.Bytes()
	}
	reset, ping := encodeReset(1, http2.ErrCodeProtocol), encodePing(7)
	stream := slices.Concat(ping, reset, ping)
	for offset := range stream {
		base := &recordingConn{}
		conn := newConn(base, newTestFilter())
		conn.filter.filterFrames(encodeCalls(t, []byte{0, 0}), 0)
		for _, part := range [][]byte{stream[:offset], stream[offset:]} {
			length, err := conn.Write(part)
			require.NoError(t, err)
			require.Len(t, part, length)
		}
		firstRefusal := slices.Concat(appendStatus(nil, refusedCall{1, testRefusal}), encodeReset(1, http2.ErrCodeNo))
		if offset > len(ping) && offset < len(ping)+len(reset) {
			firstRefusal = encodeReset(1, http2.ErrCodeRefusedStream)
		}
		secondRefusal := slices.Concat(appendStatus(nil, refusedCall{3, testRefusal}), encodeReset(3, http2.ErrCodeNo))
		require.Equal(t, slices.Concat(ping, firstRefusal, secondRefusal, ping), base.takeWritten(), "offset=%d", offset)
	}
}
