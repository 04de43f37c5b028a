package bigtable

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
)

// writeRightLifetime is how long an applied write spares the next ones checkWriteRight, which takes up to writeRightTimeout.
const writeRightLifetime, writeRightTimeout = time.Second, time.Second

var errCanceledID = status.Error(codes.FailedPrecondition, "an earlier attempt of this call was refused, so the write did not apply")

// writerKey is a key of Server.writeTimes.
type writerKey struct{ callerName, tableName string }

// checkWriteRight reports a missing table or right while no attempt can have applied. Later that is an unknown outcome,
// because a caller without them cannot cancel an id. The reply also corrects the clock of the client's request ids.
func (s *Server) checkWriteRight(ctx context.Context, table openedTable, key []byte) error {
	if writeTime, isFound := s.writeTimes.Load(writerKey{getIdentity(ctx).Name, table.name}); isFound && time.Since(writeTime.(time.Time)) < writeRightLifetime {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, writeRightTimeout)
	defer cancel()
	if _, err := table.Mutate(ctx, newEmptyMutation(key)); isTableError(err) {
		return err
	}
	return nil
}

// newEmptyMutation changes nothing. Its result is Matched, unlike that of any write of MutateRow or MutateRows.
func newEmptyMutation(key []byte) *client.Mutation {
	return client.NewMutation(key).If(client.SelectionEquals(&client.Selection{KeysOnly: true, TimeRange: client.TimeRange{Start: 1, End: 1}}, client.Row{}))
}

// applyCookieWrites sets the Err of each of writes. It fails as a whole if the caller should repeat the call.
func (s *Server) applyCookieWrites(ctx context.Context, table openedTable, writes []*entryWrite) error {
	for _, write := range writes {
		if !hasToken(write.source) {
			extension.WithSharedID(write.Mutation, write.cookieID, write.cookieTableID)
		}
	}
	for remaining := writes; len(remaining) > 0; {
		remaining = table.sendCookieWrites(ctx, remaining)
	}
	if key := (writerKey{getIdentity(ctx).Name, table.name}); slices.ContainsFunc(writes, func(write *entryWrite) bool { return write.Err == nil }) {
		s.writeTimes.Store(key, time.Now())
	} else {
		s.writeTimes.Delete(key)
	}
	// A caller that may not repeat the call gets the outcomes that are known. The deadline of the Go client is that of all attempts.
	index := slices.IndexFunc(writes, func(write *entryWrite) bool { return isTemporary(write.Err) })
	if index < 0 || !hasCookie(ctx) || hasUserAgent(ctx, goUserAgent) && ctx.Err() != nil {
		return nil
	}
	return writes[index].Err
}

// sendCookieWrites returns the writes that waited for a refused one of their row, and can now be sent.
func (t openedTable) sendCookieWrites(ctx context.Context, writes []*entryWrite) (blocked []*entryWrite) {
	var refused []*entryWrite
	for index, result := range t.mutateRows(ctx, writes) {
		switch write := writes[index]; {
		case result.Err == nil && result.Matched:
			write.Err = errCanceledID
		case errors.Is(result.Err, client.ErrUnresolvedRow):
			write.Err, blocked = markOutcomeUnknown(result.Err), append(blocked, write)
		case result.Err == nil || errors.Is(result.Err, client.ErrOutcomeUnknown) || isTemporary(result.Err) || hasToken(write.source):
			write.Err = markOutcomeUnknown(result.Err)
		default:
			write.Err, refused = result.Err, append(refused, write)
		}
	}
	if len(refused) == 0 {
		return nil
	}
	t.cancelRequestIDs(ctx, refused)
	unresolvedKeys := map[string]bool{}
	for _, write := range writes {
		if errors.Is(write.Err, client.ErrOutcomeUnknown) && !errors.Is(write.Err, client.ErrUnresolvedRow) {
			unresolvedKeys[string(write.source.GetRowKey())] = true
		}
	}
	return slices.DeleteFunc(blocked, func(write *entryWrite) bool { return unresolvedKeys[string(write.source.GetRowKey())] })
}

// cancelRequestIDs decides the outcome of refused writes, which another attempt may have applied or may still apply.
// It sends each id with an empty mutation. The region answers with the write's result, or never applies that write.
func (t openedTable) cancelRequestIDs(ctx context.Context, refused []*entryWrite) {
	for _, write := range refused {
		write.Mutation = extension.WithSharedID(newEmptyMutation(write.source.GetRowKey()), write.cookieID, write.cookieTableID)
	}
	for index, result := range t.mutateRows(ctx, refused) {
		switch write := refused[index]; {
		case result.Err == nil && !result.Matched:
			write.Err = nil
		case result.Err == nil || classifyError(result.Err) == codes.InvalidArgument: // The key or the table takes no write, or the id's result is that error.
		case isTemporary(result.Err):
			write.Err = markOutcomeUnknown(result.Err)
		default:
			write.Err = markOutcomeUnknown(write.Err)
		}
	}
}

// isTemporary reports whether another attempt with the same request id may succeed.
func isTemporary(err error) bool {
	_, isIDExpired := clientrpc.ParseRequestIDError(err)
	return !isIDExpired && !errors.Is(err, client.ErrNoSpace) && (isUnavailable(err) || status.Code(err) == codes.Unavailable)
}
