package bigtable

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pending"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Google's Python and Node clients resend a write whose reply they lack, and repeat no cookie. So package pending
// matches a resend by its content, and a match may also be a deliberate second write. It is therefore neither
// applied twice, nor acknowledged unless the row shows its effect.

const (
	// maxEffectReadCount bounds the concurrent reads of one call's matched rows.
	maxEffectReadCount = 8
	// schemaTimeout bounds the lookup of version limits, which needs a coordinator leader.
	schemaTimeout = 2 * time.Second
	// exactScopeSuffix separates each exact digest from the digests of other clients' writes.
	exactScopeSuffix = "\x00"
)

var errEqualWrite = fmt.Errorf("an equal write may be this call's first attempt, and only one of the two was applied: %w", client.ErrOutcomeUnknown)

// mayLeaveReplyUnread reports whether the caller of a MutateRows resends what
// its gRPC library has received but its program has not read by the deadline.
func mayLeaveReplyUnread(ctx context.Context) bool {
	return hasUserAgent(ctx, cUserAgent) && !supportsCookies(ctx)
}

// isRepeatable reports whether the Python client resends write, and no token protects it.
func isRepeatable(write rowWrite) bool {
	return !hasToken(write) && classifyEntry(write) == classRepeatable
}

func isSetCell(operation *bigtablepb.Mutation) bool { return operation.GetSetCell() != nil }

// sendOutcomes sends the reply to the batch of writes.
func sendOutcomes(ctx context.Context, stream bigtablepb.Bigtable_MutateRowsServer, writes []entryWrite, reply *bigtablepb.MutateRowsResponse) error {
	for index := range writes {
		if write := &writes[index]; write.call != nil && write.ExactDigest != 0 {
			return write.call.SendOutcomes(ctx, proto.Size(reply), func() error { return stream.Send(reply) })
		}
	}
	return stream.Send(reply)
}

// beginRecordedCall matches writes against the records. The caller finishes the call once each write has its Err.
func (s *Server) beginRecordedCall(ctx context.Context, tableName string, writes []*entryWrite, isBatch bool) (*pending.Call, error) {
	// The Node client reads its clock again for each attempt.
	scope, omitsTimestamps, mayBeUnread := getIdentity(ctx).Name+"/"+tableName, hasUserAgent(ctx, nodeUserAgent), mayLeaveReplyUnread(ctx)
	recorded := make([]*pending.Write, len(writes))
	for index, write := range writes {
		recorded[index], write.MayBeUnread = &write.Write, isBatch && mayBeUnread && isRepeatable(write.source)
		if !hasToken(write.source) {
			write.Digest = hashWrite(scope, write.source, omitsTimestamps)
			if omitsTimestamps && slices.ContainsFunc(write.source.GetMutations(), isSetCell) {
				write.ExactDigest = hashWrite(scope+exactScopeSuffix, write.source, false)
			}
		}
	}
	return s.pendingWrites.BeginCall(ctx, recorded, !isBatch && mayBeUnread && isRepeatable(writes[0].source))
}

// markRecordedRefusal returns refusal, as an unknown outcome if one of sources may be the resend of an applied write.
func (s *Server) markRecordedRefusal(ctx context.Context, request dataRequest, sources []rowWrite, refusal error) error {
	tableName, err := parseTableName(request.GetTableName())
	if err != nil || classifyError(refusal) == codes.Unavailable {
		return refusal
	}
	writes := make([]*entryWrite, len(sources))
	for index, source := range sources {
		writes[index] = &entryWrite{Write: pending.Write{Mutation: client.NewMutation(source.GetRowKey()), Err: refusal}, source: source}
	}
	call, err := s.beginRecordedCall(ctx, tableName, writes, isBatchRequest(request))
	if err != nil {
		return err
	}
	defer call.Finish()
	for _, write := range writes {
		if write.IsMatched {
			refusal = markOutcomeUnknown(refusal)
			write.Err = refusal
		}
	}
	return refusal
}

// applyRecordedWrites sets the Err of each of writes. If it fails, none has applied.
func (s *Server) applyRecordedWrites(ctx context.Context, table openedTable, writes []*entryWrite, isBatch bool) error {
	call, err := s.beginRecordedCall(ctx, table.name, writes, isBatch)
	if err != nil {
		return err
	}
	defer call.Finish()
	results := table.mutateRows(ctx, slices.DeleteFunc(slices.Clone(writes), func(write *entryWrite) bool { return write.IsWithheld }))
	for _, write := range writes {
		write.call = call
		var result client.BatchResult
		if !write.IsWithheld {
			result, results = results[0], results[1:]
		}
		_, isIDExpired := clientrpc.ParseRequestIDError(result.Err)
		write.IsSettled = result.Err == nil || isIDExpired || write.IsMatched && errors.Is(result.Err, errEarlierTable)
		if !write.IsMatched {
			write.Err = result.Err
		} else if !write.IsSettled {
			write.Err = markOutcomeUnknown(result.Err)
		}
	}
	call.SettleRecords(errEqualWrite)
	requiredLimits := map[*entryWrite]versionLimits{}
	var reads errgroup.Group
	reads.SetLimit(maxEffectReadCount)
	for _, write := range writes {
		if write.IsMatched && write.Err == nil {
			limits := versionLimits{}
			requiredLimits[write] = limits
			reads.Go(func() error {
				write.Err = table.checkEffect(ctx, write.source, limits)
				return nil
			})
		}
	}
	_ = reads.Wait() // Each write has its own error.
	table.checkVersionLimits(ctx, requiredLimits)
	return nil
}

// hashWrite returns a digest that is compared across processes and releases. A collision costs an error, never a write.
func hashWrite(scope string, source rowWrite, omitsTimestamps bool) pending.Digest {
	encoded := row.AppendBytes(nil, source.GetRowKey())
	var digest xxhash.Digest
	digest.Reset()
	_, _ = digest.WriteString(scope)
	_, _ = digest.Write(encoded)
	for _, operation := range source.GetMutations() {
		if cell := operation.GetSetCell(); cell != nil && omitsTimestamps {
			operation = &bigtablepb.Mutation{Mutation: &bigtablepb.Mutation_SetCell_{SetCell: &bigtablepb.Mutation_SetCell{
				FamilyName: cell.FamilyName, ColumnQualifier: cell.ColumnQualifier, Value: cell.Value,
			}}}
		}
		encoded, _ = proto.MarshalOptions{}.MarshalAppend(encoded[:0], operation) // It was decoded, so it is valid.
		_, _ = digest.Write(encoded)
	}
	return pending.Digest(max(digest.Sum64(), 1))
}
