package grpcserver

import (
	"context"
	"encoding/base64"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	contentType = "application/grpc"
	// These bound the memory of a stream's metadata. A value is truncated, and a name that has further values loses them.
	maxKeptValueBytes, maxKeptValueCount = 1 << 10, 2
)

// requestHeaders is what the server keeps of the header block that it decodes.
type requestHeaders struct {
	method, path, contentType, timeout string
	isRequestEnded                     bool
	keptNames                          []string
	// fields have keptNames. Most calls repeat lastFields, and so share lastContext.
	fields, lastFields []hpack.HeaderField
	lastContext        context.Context
}

func (h *requestHeaders) beginBlock(isRequestEnded bool) {
	h.method, h.path, h.contentType, h.timeout, h.isRequestEnded, h.fields = "", "", "", "", isRequestEnded, h.fields[:0]
}

func (h *requestHeaders) addField(field hpack.HeaderField) {
	switch field.Name {
	case ":method":
		h.method = field.Value
	case ":path":
		h.path = field.Value
	case "content-type":
		h.contentType = field.Value
	case "grpc-timeout":
		h.timeout = field.Value
	default:
		if !slices.Contains(h.keptNames, field.Name) || h.countValues(field.Name) == maxKeptValueCount {
			return
		}
		if len(field.Value) > maxKeptValueBytes {
			field.Value = strings.Clone(field.Value[:maxKeptValueBytes])
		}
		h.fields = append(h.fields, field)
	}
}

func (h *requestHeaders) countValues(name string) (valueCount int) {
	for index := range h.fields {
		if h.fields[index].Name == name {
			valueCount++
		}
	}
	return valueCount
}

// getContext returns a context whose incoming metadata is fields.
func (h *requestHeaders) getContext() context.Context {
	if h.lastContext == nil || !slices.Equal(h.fields, h.lastFields) {
		incoming := make(metadata.MD, len(h.fields))
		for _, field := range h.fields {
			incoming[field.Name] = append(incoming[field.Name], field.Value)
		}
		h.lastFields, h.lastContext = append(h.lastFields[:0], h.fields...), metadata.NewIncomingContext(context.Background(), incoming)
	}
	return h.lastContext
}

// parseCall returns a timeout of zero if the call has none.
func (h *requestHeaders) parseCall(handlers map[string]Handler) (handler Handler, timeout time.Duration, failure *status.Status) {
	handler = handlers[h.path]
	switch {
	case h.method != "POST" || !strings.HasPrefix(h.contentType, contentType):
		return nil, 0, status.Newf(codes.InvalidArgument,
			"request has method %.20q and content-type %.60q, expected POST and %s", h.method, h.contentType, contentType)
	case handler == nil:
		return nil, 0, status.Newf(codes.Unimplemented, "method %.200q is not implemented", h.path)
	case h.timeout == "":
		return handler, 0, nil
	}
	last := len(h.timeout) - 1
	count, err := strconv.ParseUint(h.timeout[:last], 10, 32)
	unitIndex := strings.IndexByte("numSMH", h.timeout[last])
	if err != nil || unitIndex < 0 {
		return nil, 0, status.Newf(codes.InvalidArgument, "grpc-timeout is %.20q, expected digits and one of n, u, m, S, M and H", h.timeout)
	}
	unit := [...]time.Duration{time.Nanosecond, time.Microsecond, time.Millisecond, time.Second, time.Minute, time.Hour}[unitIndex]
	return handler, max(min(time.Duration(count), math.MaxInt64/unit)*unit, 1), nil
}

// Status is the encoded result of a call, which any number of calls can share.
type Status struct {
	Code   codes.Code
	fields string
}

// Success is the Status of codes.OK.
var Success = Status{codes.OK, encodeFields("grpc-status", "0")}

// replyFields begins the first header block of a reply.
var replyFields = encodeFields(":status", "200", "content-type", contentType)

// encodeFields takes pairs of a name and a value, and omits empty values. The result does not depend on a connection.
func encodeFields(pairs ...string) string {
	var block strings.Builder
	encoder := hpack.NewEncoder(&block)
	for pair := range slices.Chunk(pairs, 2) {
		if pair[1] != "" {
			_ = encoder.WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1], Sensitive: pair[0] != ":status"}) // That one is in the static table.
		}
	}
	return block.String()
}

// EncodeStatus accepts nil for a success.
func EncodeStatus(source *status.Status) Status {
	if source == nil {
		return Success
	}
	var message, details []byte
	for _, character := range []byte(source.Message()) {
		if character < ' ' || character > '~' || character == '%' {
			message = fmt.Appendf(message, "%%%02X", character)
		} else {
			message = append(message, character)
		}
	}
	if full := source.Proto(); len(full.Details) > 0 {
		details, _ = proto.Marshal(full) // A message that is not UTF-8 leaves no details.
	}
	return Status{source.Code(), encodeFields("grpc-status", strconv.Itoa(int(source.Code())), "grpc-message", string(message),
		"grpc-status-details-bin", base64.RawStdEncoding.EncodeToString(details))}
}
