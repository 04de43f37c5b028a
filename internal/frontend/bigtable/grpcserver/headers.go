package grpcserver

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	contentType = "application/grpc"
	// maxKeptValueBytes bounds the memory of a stream whose handler has not started.
	maxKeptValueBytes = 1 << 10
)

// requestHeaders is what the server keeps of the headers of a call.
type requestHeaders struct {
	method, path, contentType, timeout string
	// values has the indexes of Server.HeaderNames.
	values         []string
	isRequestEnded bool
}

func (h *requestHeaders) addField(field hpack.HeaderField, keptNames []string) {
	if len(field.Value) > maxKeptValueBytes {
		field.Value = strings.Clone(field.Value[:maxKeptValueBytes])
	}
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
		if index := slices.Index(keptNames, field.Name); index >= 0 {
			if h.values == nil {
				h.values = make([]string, len(keptNames))
			}
			h.values[index] = field.Value
		}
	}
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

// encodeStatusMessage applies the percent-encoding of grpc-message.
func encodeStatusMessage(message string) string {
	encoded := make([]byte, 0, len(message))
	for _, character := range []byte(message) {
		if character < ' ' || character > '~' || character == '%' {
			encoded = fmt.Appendf(encoded, "%%%02X", character)
		} else {
			encoded = append(encoded, character)
		}
	}
	return string(encoded)
}
