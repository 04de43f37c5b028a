package bigtable

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pending"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// The entries of a reply have omittedErrorText once their texts exceed maxErrorTextBytes.
	// That keeps row.MaxOperationCount failed entries under the 4 MiB that clients accept.
	maxErrorTextBytes = 1 << 20
	omittedErrorText  = "text omitted"
)

var errOvertakenEntry = errors.New("a retry would follow a later entry of the same row")

// entryWrite is the write of one source.
type entryWrite struct {
	pending.Write
	source rowWrite
	// call is nil unless the write is protected by records.
	call *pending.Call
	// cookieID is the request id that the cookie of the call gives the write, in the table with cookieTableID.
	cookieID      row.RequestID
	cookieTableID uint64
	// hasBatchID is set if that id is one of a sequence.
	hasBatchID bool
}

// resendProtection is what keeps the resend of a call from applying twice.
type resendProtection int

const (
	// protectedByCookie is for the callers that support cookies; see cookie.go.
	protectedByCookie resendProtection = iota
	// protectedByHeaderCookie is for a call that some releases of the Go client resend, and others send only once. Its first
	// attempt must apply, so it needs the caller's own confirmation of the cookie, which an HTTP/2 proxy prevents.
	protectedByHeaderCookie
	// protectedByCaller is for a call that its client sends only once.
	protectedByCaller
	// protectedByTokens is for a call that has only tokens to identify it.
	protectedByTokens
	// protectedByRecords is for any other call; see resend.go.
	protectedByRecords
)

func selectProtection(ctx context.Context, request dataRequest, sources []rowWrite) resendProtection {
	switch {
	case hasCookie(ctx):
		return protectedByCookie
	case !supportsCookies(ctx) && slices.ContainsFunc(sources, func(source rowWrite) bool { return !hasToken(source) }):
		return protectedByRecords
	case !supportsCookies(ctx):
		return protectedByTokens
	case !hasUserAgent(ctx, goUserAgent):
		return protectedByCookie
	}
	// The Go client ignores even RetryInfo for a MutateRow with a server timestamp, and from
	// release 1.59 for any entry that is not repeatable. By default it does not name its release.
	switch entryCounts := countEntries(sources); {
	case int(entryCounts[classRepeatable]) == len(sources):
		return protectedByCookie
	case !isBatchRequest(request) && entryCounts[classServerTimestamp] > 0:
		return protectedByCaller
	case !isProxied(ctx):
		return protectedByHeaderCookie
	case entryCounts[classRepeatable] == 0 && getGoMinorVersion(ctx) >= 59:
		return protectedByCaller
	default:
		return protectedByCookie
	}
}

func isBatchRequest(request dataRequest) bool {
	_, isBatch := request.(*bigtablepb.MutateRowsRequest)
	return isBatch
}

// MutateRow changes one row atomically.
func (s *dataService) MutateRow(ctx context.Context, request *bigtablepb.MutateRowRequest) (*bigtablepb.MutateRowResponse, error) {
	writes, err := s.applyWrites(ctx, request, []rowWrite{request})
	if err == nil && writes[0].Err != nil {
		err = outcomeError{writes[0].Err}
	}
	return &bigtablepb.MutateRowResponse{}, err
}

// MutateRows applies each entry atomically, and those of one row in order. The reply is one
// message, because a client that receives only some outcomes resends a part of its batch.
func (s *dataService) MutateRows(request *bigtablepb.MutateRowsRequest, stream bigtablepb.Bigtable_MutateRowsServer) error {
	ctx, cancel := reserveReplyTime(stream.Context())
	defer cancel()
	if operationCount := countOperations(request.Entries); operationCount == 0 || operationCount > row.MaxOperationCount {
		return newInvalidError("request has %d mutations, expected 1 to %d", operationCount, row.MaxOperationCount)
	}
	sources := make([]rowWrite, len(request.Entries))
	for index, entry := range request.Entries {
		sources[index] = entry
	}
	writes, err := s.applyWrites(ctx, request, sources)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(writes, func(write entryWrite) bool { return !isTableError(write.Err) }) {
		return writes[0].Err // Bigtable fails the whole call too.
	}
	outcomes, success := make([]*bigtablepb.MutateRowsResponse_Entry, len(writes)), &statuspb.Status{}
	errorTextBytes := 0
	setOutcome := func(index int, err error) {
		outcome := cmp.Or(convertError(err).Proto(), success)
		if errorTextBytes += len(outcome.Message); err != nil && errorTextBytes > maxErrorTextBytes {
			outcome.Message = omittedErrorText
		}
		outcomes[index] = &bigtablepb.MutateRowsResponse_Entry{Index: int64(index), Status: outcome}
	}
	for index := range writes {
		setOutcome(index, writes[index].Err)
	}
	for _, index := range listOvertakenIndexes(request.Entries, outcomes) {
		setOutcome(index, fmt.Errorf("%s: %w", outcomes[index].Status.Message, errOvertakenEntry))
	}
	return sendOutcomes(ctx, stream, writes, &bigtablepb.MutateRowsResponse{Entries: outcomes})
}

// applyWrites returns the write of each of sources, with its outcome, or an error of the whole call.
func (s *Server) applyWrites(ctx context.Context, request dataRequest, sources []rowWrite) ([]entryWrite, error) {
	protection := selectProtection(ctx, request, sources)
	table, err := s.openTable(ctx, request)
	var current cookie
	var cookieIDs []row.RequestID
	switch {
	case protection == protectedByRecords:
		if refusal := s.checkRecordedCaller(ctx); refusal != nil {
			return nil, cmp.Or(err, refusal)
		}
	case err != nil || protection == protectedByTokens:
	case protection == protectedByCaller:
		err = s.preventRepetition(ctx)
	default:
		if current, err = s.getCookie(ctx, table, sources, protection); err == nil {
			cookieIDs, err = current.listRequestIDs(sources)
		}
	}
	writes, validWrites := make([]entryWrite, len(sources)), make([]*entryWrite, 0, len(sources))
	for index := 0; index < len(sources) && err == nil; index++ {
		write := &writes[index]
		if write.source = sources[index]; cookieIDs != nil {
			write.cookieID, write.cookieTableID, write.hasBatchID = cookieIDs[index], current.tableID, isBatchRequest(request)
		}
		if write.Mutation, write.Err = table.convertWrite(write.source); write.Err == nil {
			validWrites = append(validWrites, write)
		} else if convertError(write.Err).Code() != codes.InvalidArgument { // The lookup of the granularity has failed.
			err = write.Err
		}
	}
	switch {
	case err != nil && protection == protectedByRecords:
		err = s.markRecordedRefusal(ctx, request, sources, err)
	case err != nil || len(validWrites) == 0:
	case protection == protectedByRecords:
		err = s.applyRecordedWrites(ctx, table, validWrites, isBatchRequest(request))
	case cookieIDs != nil:
		err = s.applyCookieWrites(ctx, table, validWrites)
	default:
		for index, result := range table.mutateRows(ctx, validWrites) {
			validWrites[index].Err = result.Err
		}
	}
	if protection == protectedByTokens || protection == protectedByRecords {
		for index := range writes {
			if hasToken(sources[index]) {
				writes[index].Err, err = markTokenRefusal(writes[index].Err), markTokenRefusal(err)
			}
		}
	}
	return writes, err
}

func (t openedTable) sendWrites(ctx context.Context, writes []*entryWrite) []client.BatchResult {
	if len(writes) == 1 && !writes[0].hasBatchID && !writes[0].IsMatched { // See extension.WithSharedID.
		result, err := t.Mutate(ctx, writes[0].Mutation)
		return []client.BatchResult{{Result: result, Err: err}}
	}
	mutations := make([]*client.Mutation, len(writes))
	for index, write := range writes {
		mutations[index] = write.Mutation
	}
	results, _ := t.MutateBatch(ctx, mutations) // Each result has its own error.
	return results
}

// isTableError reports whether a write did not apply, because the table is missing or the caller lacks the right.
func isTableError(err error) bool {
	return !errors.Is(err, client.ErrOutcomeUnknown) && (errors.Is(err, client.ErrTableNotFound) || errors.Is(err, client.ErrPermissionDenied))
}

// listOvertakenIndexes returns the entries that a client would retry after a later entry of their row may have applied.
func listOvertakenIndexes(entries []*bigtablepb.MutateRowsRequest_Entry, outcomes []*bigtablepb.MutateRowsResponse_Entry) (indexes []int) {
	retryableIndexes := map[string][]int{}
	for index, entry := range entries {
		switch codes.Code(outcomes[index].Status.Code) {
		case codes.Unavailable, codes.ResourceExhausted, codes.Aborted:
			retryableIndexes[string(entry.RowKey)] = append(retryableIndexes[string(entry.RowKey)], index)
		case codes.OK, codes.Unknown:
			indexes = append(indexes, retryableIndexes[string(entry.RowKey)]...)
			delete(retryableIndexes, string(entry.RowKey))
		}
	}
	return indexes
}

// countOperations counts an entry without mutations as one operation.
func countOperations(entries []*bigtablepb.MutateRowsRequest_Entry) (operationCount int) {
	for _, entry := range entries {
		operationCount += max(len(entry.Mutations), 1)
	}
	return operationCount
}
