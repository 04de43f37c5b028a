package bigtable

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pingconn"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Google's Go and Java clients repeat a server's cookie in each later attempt of a call. No write is sent
// before its caller has one, and each takes its request id from it. So every attempt that can apply
// has the same ids, whatever the proxy, the gateway or the order (journal/bigtable-cookies.md).

const (
	cookieHeader   = pingconn.CookieHeader
	featuresHeader = "bigtable-features"
	// A client repeats an attempt that failed temporarily after minRetryDelay to twice that.
	minRetryDelay = 250 * time.Millisecond
)

// entryClass groups the entries of a batch that a release of the Go client resends together or not at all.
type entryClass int

const (
	classRepeatable entryClass = iota
	classAggregate
	classServerTimestamp
	entryClassCount
)

func classifyEntry(source rowWrite) (class entryClass) {
	for _, operation := range source.GetMutations() {
		if operation.GetSetCell().GetTimestampMicros() == serverTimestamp {
			return classServerTimestamp
		}
		if isAggregateWrite(operation) {
			class = classAggregate
		}
	}
	return class
}

// cookie identifies a call across its attempts.
type cookie struct {
	// The request ids of the entries ascend from firstID, class by class, so that a region stores them as a bitmap.
	firstID     row.RequestID
	entryCounts [entryClassCount]uint32
	// tableID keeps a resend from a later table with the same name, which does not know the ids.
	tableID uint64
}

func countEntries(sources []rowWrite) (entryCounts [entryClassCount]uint32) {
	for _, source := range sources {
		entryCounts[classifyEntry(source)]++
	}
	return entryCounts
}

func (c cookie) String() string {
	encoded := c.firstID[:]
	for _, count := range c.entryCounts {
		encoded = binary.BigEndian.AppendUint32(encoded, count)
	}
	return hex.EncodeToString(binary.BigEndian.AppendUint64(encoded, c.tableID))
}

func parseCookie(text string) (parsed cookie, _ error) {
	encoded, err := hex.DecodeString(text)
	if err != nil || len(encoded) != row.RequestIDBytes+4*len(parsed.entryCounts)+8 || row.RequestID(encoded).GetIssueTime() <= 0 {
		return parsed, newInvalidError("header %s is %.64q, expected a value from a gateway", cookieHeader, text)
	}
	parsed.firstID, parsed.tableID = row.RequestID(encoded), binary.BigEndian.Uint64(encoded[len(encoded)-8:])
	for class := range parsed.entryCounts {
		parsed.entryCounts[class] = binary.BigEndian.Uint32(encoded[row.RequestIDBytes+4*class:])
	}
	return parsed, nil
}

// listRequestIDs returns the id of each of sources. It refuses a part of a class, whose entries would get the ids of others.
func (c cookie) listRequestIDs(sources []rowWrite) ([]row.RequestID, error) {
	var nextSuffixes [entryClassCount]uint64
	suffix := binary.BigEndian.Uint64(c.firstID[8:])
	for class, count := range countEntries(sources) {
		if count != 0 && count != c.entryCounts[class] {
			return nil, newInvalidError("the attempt repeats %d of %d entries; retry no entry whose status is not Unavailable", count, c.entryCounts[class])
		}
		nextSuffixes[class], suffix = suffix, suffix+uint64(c.entryCounts[class])
	}
	ids := slices.Repeat([]row.RequestID{c.firstID}, len(sources))
	for index, source := range sources {
		class := classifyEntry(source)
		binary.BigEndian.PutUint64(ids[index][8:], nextSuffixes[class])
		nextSuffixes[class]++
	}
	return ids, nil
}

func hasCookie(ctx context.Context) bool { return getHeader(ctx, cookieHeader) != "" }

// supportsCookies reports whether the caller repeats a cookie, and retries an error with RetryInfo.
func supportsCookies(ctx context.Context) bool {
	var features bigtablepb.FeatureFlags
	text, _, _ := strings.Cut(getHeader(ctx, featuresHeader), ",")
	encoded, err := base64.RawURLEncoding.DecodeString(strings.TrimRight(text, "="))
	return err == nil && proto.Unmarshal(encoded, &features) == nil && features.RoutingCookie && features.RetryInfo
}

// getCookie returns the cookie of the attempt. An attempt without one fails and gets one in its
// trailers. With protectedByHeaderCookie it gets one in its reply headers, and goes on once the caller has them.
func (s *Server) getCookie(ctx context.Context, table openedTable, sources []rowWrite, protection resendProtection) (cookie, error) {
	if hasCookie(ctx) {
		return parseCookie(getHeader(ctx, cookieHeader))
	}
	if err := s.checkWriteRight(ctx, table, sources[0].GetRowKey()); err != nil {
		return cookie{}, err
	}
	firstID, tableID, err := extension.IssueRequestID(ctx, table.Table, sources[0].GetRowKey())
	if err != nil {
		return cookie{}, err
	}
	issued := cookie{firstID, countEntries(sources), tableID}
	fields := metadata.Pairs(cookieHeader, issued.String())
	if protection == protectedByHeaderCookie {
		return issued, cmp.Or(grpc.SetHeader(ctx, fields), confirmHeaders(ctx))
	}
	// The Java client doubles the delay after each later failure, so zero would end its backoff.
	text, delay := "the write did not apply: repeat the call with its cookie, as Google's clients do if their retry settings allow at least 2 attempts", time.Millisecond
	if hasUserAgent(ctx, goUserAgent) {
		delay = 0
		if int(issued.entryCounts[classRepeatable]) < len(sources) {
			text += ". From release 1.59, the Go client repeats no aggregate input or server timestamp: connect without an HTTP/2 proxy, " +
				`or name the release, as in grpc.WithUserAgent("cbt-go/v1.60.1"), and send such entries in batches of their own`
		}
	}
	return issued, cmp.Or(grpc.SetTrailer(ctx, fields), newRetryError(codes.Unavailable, text, delay))
}

func newRetryError(code codes.Code, text string, delay time.Duration) error {
	retried, _ := status.New(code, text).WithDetails(&errdetails.RetryInfo{RetryDelay: durationpb.New(delay)}) // It fails only for codes.OK.
	return retried.Err()
}

// outcomeError is the outcome of the one write of a MutateRow, which holds for all attempts.
type outcomeError struct{ error }

func (e outcomeError) Unwrap() error { return e.error }

// convertCallError returns the status of a whole call. The failure of an attempt with a cookie says nothing about the other attempts.
func convertCallError(ctx context.Context, err error) *status.Status {
	var outcome outcomeError
	if errors.As(err, &outcome) {
		return convertError(outcome.error)
	}
	if err == nil || !hasCookie(ctx) {
		return convertError(err)
	}
	text := convertError(err).Message()
	if !errors.Is(err, client.ErrOutcomeUnknown) {
		text = convertError(markOutcomeUnknown(errors.New(text))).Message()
	}
	if isTemporary(err) {
		return status.Convert(newRetryError(codes.Unknown, text, minRetryDelay+rand.N(minRetryDelay)))
	}
	return status.New(codes.Unknown, text)
}
