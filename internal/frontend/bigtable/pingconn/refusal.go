package pingconn

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
)

// This file refuses calls before gRPC parses their headers, after which a refusal costs a quarter of a get.
//
// A header block changes the HPACK table, so gRPC must still decode it. The blocks of consecutive refused calls therefore
// become one HEADERS frame, the carrier, which begins with an invalid field. gRPC decodes it without keeping any field, and resets
// its stream. The statuses of those calls are written with that reset. gRPC discards their DATA frames. See journal/gateway-shedding.md.

const (
	// maxPayloadBytes and headerTableBytes are HTTP/2's defaults, which gRPC keeps.
	maxPayloadBytes, headerTableBytes = 16 << 10, 4 << 10
	priorityBytes, resetFrameBytes    = 5, frameHeaderBytes + errorCodeBytes
	// invalidField is an HPACK literal with an empty name.
	invalidField = "\x00\x00\x00"
	// A header block that begins with a table size update matches sizeUpdatePrefix in the bits of sizeUpdateMask.
	sizeUpdateMask, sizeUpdatePrefix = 0xe0, 0x20
)

var timeoutUnits = map[byte]time.Duration{'H': time.Hour, 'M': time.Minute, 'S': time.Second, 'm': time.Millisecond, 'u': time.Microsecond, 'n': 1}

// Refusal is the encoded status of a refused call. It neither uses nor changes the caller's HPACK table.
type Refusal []byte

// NewRefusal takes a message of printable ASCII without a percent sign.
func NewRefusal(code codes.Code, message string) Refusal {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{{":status", "200"}, {"content-type", "application/grpc"}, {"grpc-status", strconv.Itoa(int(code))}, {"grpc-message", message}} {
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true}) // A bytes.Buffer does not fail.
	}
	return block.Bytes()
}

// CheckCall returns nil for a call that gRPC should serve. It runs on the goroutine that reads the call's connection.
type CheckCall func(Call) Refusal

type refusedCall struct {
	streamID uint32
	refusal  Refusal
}

// CookieHeader has the prefix that Google's clients repeat. Gateways of different releases share its format.
const CookieHeader = "x-goog-cbt-cookie-regiondb"

// Call describes a call whose headers have arrived.
type Call struct {
	FullMethodName string
	// HasCookie is set if a header has the name CookieHeader.
	HasCookie bool
	// Timeout is zero without a deadline. ReadDelay is a lower bound of the time for which the call has waited to be read.
	Timeout, ReadDelay time.Duration
	// EarlierReadDelay is how much longer than ReadDelay the call may have waited.
	EarlierReadDelay time.Duration
	// OpenCallCount counts the server's other calls that have no status yet.
	OpenCallCount int64
	// Unsent has the replies that wait for their callers.
	Unsent UnsentBytes
}

// callFilter passes the received bytes on unchanged, except for the HEADERS frames of refused calls.
type callFilter struct {
	// earlierReadDelay is that of the calls in the next received bytes.
	earlierReadDelay time.Duration

	openCalls
	// refusedCalls maps the stream of a carrier to its []refusedCall, until gRPC resets it.
	refusedCalls sync.Map

	// The other fields belong to the goroutine that reads.
	checkCall CheckCall
	// decoder has the same table as gRPC's. It is nil after an error, and no call is refused then.
	decoder *hpack.Decoder
	call    Call
	// incomplete is the start of a frame header, or of a frame with a header block. passBytes is the rest of any other frame.
	incomplete []byte
	passBytes  int
	// lastStreamID is the highest that had a HEADERS frame.
	lastStreamID uint32
	filtered     bytes.Buffer
	// carriedBlocks are those of carriedCalls, which were refused since the last carrier.
	carriedBlocks []byte
	carriedCalls  []refusedCall
}

func newCallFilter(checkCall CheckCall, openCallCount *atomic.Int64) *callFilter {
	f := &callFilter{checkCall: checkCall, passBytes: len(http2.ClientPreface)}
	f.totalCount, f.totalUnsentBytes, f.streams = openCallCount, new(atomic.Int64), map[uint32]openStream{}
	f.decoder = hpack.NewDecoder(headerTableBytes, func(field hpack.HeaderField) {
		if field.Name == ":path" {
			f.call.FullMethodName = field.Value
		} else if field.Name == CookieHeader {
			f.call.HasCookie = true
		} else if last := len(field.Value) - 1; field.Name == "grpc-timeout" && last > 0 {
			count, _ := strconv.ParseUint(field.Value[:last], 10, 32)
			f.call.Timeout = time.Duration(min(float64(count)*float64(timeoutUnits[field.Value[last]]), 1<<62))
		}
	})
	f.decoder.SetMaxStringLength(4 * maxPayloadBytes)
	return f
}

// filterFrames consumes the next received bytes, and appends to filtered.
func (f *callFilter) filterFrames(data []byte, readDelay time.Duration) {
	if len(f.incomplete) > 0 {
		f.incomplete = append(f.incomplete, data...)
		data = f.incomplete
	}
	for len(data) > 0 {
		if f.passBytes > 0 {
			if f.passBytes > len(data) {
				f.flushCarrier() // It cannot follow a part of a frame.
			}
			length := min(f.passBytes, len(data))
			f.filtered.Write(data[:length])
			data, f.passBytes = data[length:], f.passBytes-length
			continue
		}
		if len(data) < frameHeaderBytes {
			break
		}
		frameType, frameBytes := http2.FrameType(data[3]), frameHeaderBytes+int(binary.BigEndian.Uint32(data)>>8)
		if frameType == http2.FrameRSTStream {
			f.removeCall(binary.BigEndian.Uint32(data[5:]))
		}
		// gRPC closes the connection at a frame above maxPayloadBytes.
		if (frameType == http2.FrameHeaders || frameType == http2.FrameContinuation) && frameBytes <= frameHeaderBytes+maxPayloadBytes {
			if len(data) < frameBytes {
				break
			}
			if f.tryRefuseCall(data[:frameBytes], readDelay) {
				data = data[frameBytes:]
				continue
			}
			f.flushCarrier()
		}
		f.passBytes = frameBytes
	}
	f.flushCarrier()
	f.incomplete = append(f.incomplete[:0], data...)
}

// tryRefuseCall decodes a HEADERS or CONTINUATION frame. It refuses only a new call whose block is one frame.
func (f *callFilter) tryRefuseCall(frame []byte, readDelay time.Duration) bool {
	flags, streamID, block := http2.Flags(frame[4]), binary.BigEndian.Uint32(frame[5:]), frame[frameHeaderBytes:]
	isNewCall, isComplete := false, flags.Has(http2.FlagHeadersEndHeaders)
	if http2.FrameType(frame[3]) == http2.FrameHeaders {
		isNewCall, f.lastStreamID = streamID > f.lastStreamID && streamID < 1<<31, max(f.lastStreamID, streamID)
		if flags.Has(http2.FlagHeadersPadded) && len(block) > 0 {
			block = block[1:max(1, len(block)-int(block[0]))]
		}
		if flags.Has(http2.FlagHeadersPriority) {
			block = block[min(priorityBytes, len(block)):]
		}
	}
	if f.decoder == nil {
		return false
	}
	f.call = Call{ReadDelay: readDelay, EarlierReadDelay: f.earlierReadDelay, OpenCallCount: f.totalCount.Load(), Unsent: f.getUnsentBytes()}
	if _, err := f.decoder.Write(block); err != nil || isComplete && f.decoder.Close() != nil {
		f.decoder = nil
		return false
	}
	if !isNewCall {
		return false
	}
	var refusal Refusal
	if isComplete && len(block) > 0 && len(invalidField)+len(block) <= maxPayloadBytes && block[0]&sizeUpdateMask != sizeUpdatePrefix {
		refusal = f.checkCall(f.call)
	}
	if refusal == nil {
		f.addCall(streamID)
		return false
	}
	if len(invalidField)+len(f.carriedBlocks)+len(block) > maxPayloadBytes {
		f.flushCarrier()
	}
	f.carriedBlocks, f.carriedCalls = append(f.carriedBlocks, block...), append(f.carriedCalls, refusedCall{streamID, refusal})
	return true
}

func (f *callFilter) flushCarrier() {
	if len(f.carriedCalls) == 0 {
		return
	}
	carrierID := f.carriedCalls[0].streamID
	f.refusedCalls.Store(carrierID, slices.Clone(f.carriedCalls))
	f.filtered.Write(appendHeadersHeader(f.filtered.AvailableBuffer(), carrierID, len(invalidField)+len(f.carriedBlocks)))
	f.filtered.WriteString(invalidField)
	f.filtered.Write(f.carriedBlocks)
	f.carriedBlocks, f.carriedCalls = f.carriedBlocks[:0], f.carriedCalls[:0]
}

// appendRefusals resets each stream after its status. gRPC grants it no window, so its caller could not finish a large request.
func appendRefusals(frames []byte, calls []refusedCall) []byte {
	for _, call := range calls {
		frames = append(appendStatus(frames, call), 0, 0, errorCodeBytes, byte(http2.FrameRSTStream), 0)
		frames = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(frames, call.streamID), uint32(http2.ErrCodeNo))
	}
	return frames
}

func appendStatus(frames []byte, call refusedCall) []byte {
	return append(appendHeadersHeader(frames, call.streamID, len(call.refusal)), call.refusal...)
}

// appendHeadersHeader begins a HEADERS frame that ends its stream.
func appendHeadersHeader(frames []byte, streamID uint32, payloadBytes int) []byte {
	frames = append(frames, 0, byte(payloadBytes>>8), byte(payloadBytes), byte(http2.FrameHeaders), byte(http2.FlagHeadersEndHeaders|http2.FlagHeadersEndStream))
	return binary.BigEndian.AppendUint32(frames, streamID)
}
