package bigtable

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
)

// A table does not know the request ids of an earlier one with its name. A cookie names its table. A token and
// a record have only the time of their first attempt, so they apply to no table whose predecessor existed then.

var errEarlierTable = fmt.Errorf("the first attempt precedes the table, and may have applied before that was dropped and created again: %w", client.ErrOutcomeUnknown)

// tableIdentity has the fields of pb.Table that never change.
type tableIdentity struct {
	id                 uint64
	predecessorEndTime int64
}

// identityCache has the last known table with each name.
type identityCache struct{ identitiesByName sync.Map }

// getIdentity looks the table up again if the cached one has an id below minID.
func (c *identityCache) getIdentity(ctx context.Context, table *client.Table, name string, minID uint64) (tableIdentity, error) {
	if cached, isCached := c.identitiesByName.Load(name); isCached && cached.(tableIdentity).id >= minID {
		return cached.(tableIdentity), nil
	}
	info, err := table.DescribeLastKnown(ctx)
	if err != nil {
		return tableIdentity{}, err
	}
	identity := tableIdentity{info.ID, extension.GetStoredTable(info).PredecessorEndTime}
	c.identitiesByName.Store(name, identity)
	return identity, nil
}

// getFirstAttemptTime returns zero unless a token or a record gives the write its id.
func (w *entryWrite) getFirstAttemptTime() int64 {
	if hasToken(w.source) {
		return w.source.GetIdempotency().StartTime.AsTime().UnixMicro()
	}
	return w.GetMatchedIssueTime()
}

// mutateRows returns the result of each of writes.
func (t openedTable) mutateRows(ctx context.Context, writes []*entryWrite) []client.BatchResult {
	if !slices.ContainsFunc(writes, func(write *entryWrite) bool { return write.getFirstAttemptTime() != 0 }) {
		return t.sendWrites(ctx, writes)
	}
	results := make([]client.BatchResult, len(writes))
	needsTable := func(index int) bool {
		return extension.IsTableReplaced(results[index].Err) && !errors.Is(results[index].Err, client.ErrOutcomeUnknown)
	}
	minID := writes[0].cookieTableID
	for attempt := range 2 { // The second one follows a cached identity of a dropped table.
		identity, err := t.getIdentity(minID)
		var sent []*entryWrite
		var sentIndexes []int
		for index, write := range writes {
			switch firstAttemptTime := write.getFirstAttemptTime(); {
			case attempt > 0 && !needsTable(index):
			case err != nil:
				results[index].Err = err
			case firstAttemptTime != 0 && firstAttemptTime < identity.predecessorEndTime && !t.isInFuture(ctx, write, identity.predecessorEndTime):
				results[index].Err = errEarlierTable
			default:
				if write.cookieTableID == 0 || hasToken(write.source) {
					extension.WithTableID(write.Mutation, identity.id)
				}
				sent, sentIndexes = append(sent, write), append(sentIndexes, index)
			}
		}
		for index, result := range t.sendWrites(ctx, sent) {
			results[sentIndexes[index]] = result
		}
		if !slices.ContainsFunc(sentIndexes, needsTable) {
			break
		}
		minID = identity.id + 1
	}
	return results
}

// isInFuture reports whether cluster time has stepped back below clusterTime, which then orders nothing.
func (t openedTable) isInFuture(ctx context.Context, write *entryWrite, clusterTime int64) bool {
	const maxIssueTimeError = 3 * time.Second
	id, _, _ := extension.IssueRequestID(ctx, t.Table, write.source.GetRowKey()) // Only the table's id needs a route.
	return clusterTime-id.GetIssueTime() > maxIssueTimeError.Microseconds()
}

// markTokenRefusal converts the refusal of a caller that resends by itself. It stays definite
// only if it follows from the write, or from a region that has not applied the write's id.
func markTokenRefusal(err error) error {
	if code := convertError(err).Code(); code == codes.InvalidArgument || code == codes.Unimplemented || isUnknownFamily(err) {
		return err
	}
	return markOutcomeUnknown(err)
}
