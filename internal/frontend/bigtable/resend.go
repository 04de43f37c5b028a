package bigtable

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pending"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pingconn"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Google's clients resend a write whose reply they lack, and do not identify it. So a
// resend is matched by its content, and a match may also be a deliberate second write.
// It is therefore neither applied twice, nor acknowledged unless the row shows its effect.
// There are four sources of matches:
//   - Package pending has the writes of this gateway whose reply may have been lost.
//   - A region remembers the fingerprints of recent writes that had attemptHeader, from any gateway.
//   - It also remembers those of unmarked calls with a current timestamp; see call_fingerprint.go.
//   - It has the claims of other gateways' calls whose reply may have been lost; see claim.go.

const (
	// attemptHeader is the number of earlier attempts of a call. Java, C++ and Node send it.
	attemptHeader = "bigtable-attempt"
	// maxEffectReadCount bounds the concurrent reads of one call's matched rows.
	maxEffectReadCount = 8
	// schemaTimeout bounds the lookup of version limits, which needs a coordinator leader.
	schemaTimeout = 2 * time.Second
)

var errEqualWrite = fmt.Errorf("an equal write may be this call's first attempt, and only one of the two was applied: %w", client.ErrOutcomeUnknown)

// attempt is what the metadata of a call says about earlier attempts.
type attempt struct {
	// isMarked is set if the call has attemptHeader.
	isMarked, isFirst, isResend bool
	hasNewTimestamps            bool
}

func parseAttempt(ctx context.Context) (parsed attempt) {
	// The Node client reads its clock again for each attempt. It keeps the header in an object of
	// the program, where a concurrent call can reset it to 0.
	isNode := hasUserAgent(ctx, nodeUserAgent)
	parsed.hasNewTimestamps = isNode
	if values := metadata.ValueFromIncomingContext(ctx, attemptHeader); len(values) > 0 {
		parsed.isMarked, parsed.isFirst, parsed.isResend = true, values[0] == "0" && !isNode, values[0] != "0"
	}
	return parsed
}

// markOutcomeUnknown converts the error of a possible resend, which says nothing about its first attempt. err may be nil.
func markOutcomeUnknown(err error) error {
	if err == nil || errors.Is(err, client.ErrOutcomeUnknown) {
		return err
	}
	return fmt.Errorf("an equal write may be this call's first attempt: %w: %w", client.ErrOutcomeUnknown, err)
}

// markRefusal is markOutcomeUnknown for a marked resend. It keeps codes.Unavailable, so that the client goes on
// retrying, and a gRPC status, with which the gateway refuses each attempt of a malformed request.
func (a attempt) markRefusal(err error) error {
	if _, isStatus := status.FromError(err); !a.isResend || isStatus || classifyError(err) == codes.Unavailable {
		return err
	}
	return markOutcomeUnknown(err)
}

// mayLeaveReplyUnread reports whether the caller of a MutateRows resends, unmarked, what
// its gRPC library has received but its program has not read by the deadline.
func mayLeaveReplyUnread(ctx context.Context) bool {
	return hasUserAgent(ctx, cUserAgent) && !parseAttempt(ctx).isMarked
}

// isRepeatable reports whether the Python client resends write, and no token protects it.
func isRepeatable(write rowWrite) bool {
	return !hasToken(write) && !slices.ContainsFunc(write.GetMutations(), func(operation *bigtablepb.Mutation) bool {
		return isAggregateWrite(operation) || operation.GetSetCell().GetTimestampMicros() == serverTimestamp
	})
}

// applyWrites sets the Err of each of writes, which hold the mutations of the
// sources with the same index. If it fails, none has applied. Otherwise the
// caller finishes the call after it has sent the outcomes.
func (s *Server) applyWrites(ctx context.Context, table openedTable, sources []rowWrite, writes []pending.Write) (*pending.Call, error) {
	current, scope := parseAttempt(ctx), getIdentity(ctx).Name+"/"+table.name
	for index, source := range sources {
		if !hasToken(source) {
			current.hashWrite(scope, source, &writes[index])
		}
	}
	// A write with MayBeUnread leaves an unread record instead.
	mayIgnoreLateReply := len(writes) == 1 && !writes[0].MayBeUnread && mayLeaveReplyUnread(ctx) && isRepeatable(sources[0])
	_, isProxied := getCallerHost(ctx) // A proxy can cause a repetition of a first attempt; see needsClaim.
	call, err := s.pendingWrites.BeginCall(ctx, writes, pending.Options{MayBeResend: !current.isFirst || isProxied, MayIgnoreLateReply: mayIgnoreLateReply})
	if err != nil {
		return nil, err
	}
	claim, claimErr := s.claimCall(ctx, table.Table, call, sources, writes, true)
	if claim != nil {
		defer s.scheduleRelease(ctx, claim, call)
		stopRenewals := claim.startRenewals(ctx, call)
		defer stopRenewals()
	}
	endFingerprint := s.fingerprintCall(ctx, sources, writes, claim)
	defer endFingerprint()
	if current.isMarked {
		setResendChecks(ctx, current, call, sources, writes)
	}
	mutations, isConditional := make([]*client.Mutation, 0, len(writes)), make([]bool, len(writes))
	for index, write := range writes {
		// A late first attempt can match the record of a resend, whose id must not apply without the condition.
		if isConditional[index] = (current.isResend || current.isMarked && write.IsMatched) && write.Digest != 0; isConditional[index] {
			write.Mutation.If(extension.FingerprintIsNew)
		}
		if !write.IsWithheld {
			mutations = append(mutations, write.Mutation)
		}
	}
	var results []client.BatchResult
	if claimErr != nil {
		results = slices.Repeat([]client.BatchResult{{Err: claimErr}}, len(mutations))
	} else {
		results = table.mutateRows(ctx, mutations)
	}
	var matchedIndexes []int
	for index := range writes {
		write := &writes[index]
		var result client.BatchResult
		if !write.IsWithheld {
			result, results = results[0], results[1:]
		}
		_, isIDExpired := clientrpc.ParseRequestIDError(result.Err)
		write.IsSettled = result.Err == nil || isIDExpired
		// A region skips a write whose condition does not match, or whose call fingerprint does.
		isSkipped := result.Err == nil && result.Matched != isConditional[index]
		switch {
		case write.IsMatched && (result.Err == nil || isIDExpired) || isSkipped:
			matchedIndexes = append(matchedIndexes, index)
		case write.IsMatched:
			write.Err = markOutcomeUnknown(result.Err)
		default:
			write.Err = current.markRefusal(result.Err)
		}
	}
	call.SettleRecords(errEqualWrite)
	if current.isResend {
		table.storeResendMarks(ctx, current, sources, writes)
	}
	requiredLimits := map[*pending.Write]versionLimits{}
	var reads errgroup.Group
	reads.SetLimit(maxEffectReadCount)
	for _, index := range matchedIndexes {
		if write, limits := &writes[index], (versionLimits{}); write.Err == nil {
			requiredLimits[write] = limits
			reads.Go(func() error {
				write.Err = table.checkEffect(ctx, sources[index], limits)
				return nil
			})
		}
	}
	_ = reads.Wait() // Each write has its own error.
	table.checkVersionLimits(ctx, requiredLimits)
	if claim != nil {
		claim.verifySuccesses(ctx)
	}
	return call, nil
}

// setResendChecks keeps the writes of a marked first attempt from applying after their resend.
func setResendChecks(ctx context.Context, current attempt, call *pending.Call, sources []rowWrite, writes []pending.Write) {
	_, isProxied := getCallerHost(ctx)
	arrivalTime := getCallTime(ctx)
	if isProxied { // The call may have waited in a socket, as during a pause of the gateway.
		arrivalTime = pingconn.GetConn(ctx).GetEarliestForwardTime(pingconn.GetStreamID(ctx))
	}
	equalMutations := map[pending.Digest][]*client.Mutation{}
	for _, write := range writes {
		if !current.isResend && write.Digest != 0 && !write.IsMatched {
			equalMutations[write.Digest] = append(equalMutations[write.Digest], write.Mutation)
		}
	}
	for index, write := range writes {
		if equal := equalMutations[write.Digest]; len(equal) > 0 && equal[0] == write.Mutation {
			callTime := arrivalTime
			// A proxy hides the delay of a first attempt, but a reading of the caller's clock shows it.
			if isProxied && slices.ContainsFunc(sources[index].GetMutations(), hasCurrentTimestamp) {
				callTime = current.getEarliestCallTime(sources[index], arrivalTime)
			}
			extension.SetSkipAfterResend(equal, callTime, call.RequireProbe)
		}
	}
}

// getEarliestCallTime returns a time that precedes the resends of source, which has a current timestamp.
func (a attempt) getEarliestCallTime(source rowWrite, arrivalTime time.Time) time.Time {
	if !a.hasNewTimestamps { // Any resend with the same clock reading is of the same call.
		return arrivalTime.Add(-maxTimestampDistance)
	}
	callTime := arrivalTime
	for _, operation := range source.GetMutations() {
		if cellTime := time.UnixMicro(operation.GetSetCell().GetTimestampMicros()); hasCurrentTimestamp(operation) && cellTime.Before(callTime) {
			callTime = cellTime
		}
	}
	return callTime
}

// storeResendMarks fails each matched write of a marked resend unless its region has recorded the resend. The
// matched id may be that of another call, and then does not stop this one's first attempt at another gateway.
func (t openedTable) storeResendMarks(ctx context.Context, current attempt, sources []rowWrite, writes []pending.Write) {
	var marks []*client.Mutation
	var markedWrites []*pending.Write
	for index := range writes {
		if write := &writes[index]; write.IsMatched && write.Err == nil {
			mark := pending.Write{Mutation: client.NewMutation(sources[index].GetRowKey()).If(extension.FingerprintIsNew)}
			current.hashWrite("", sources[index], &mark)
			marks, markedWrites = append(marks, mark.Mutation), append(markedWrites, write)
		}
	}
	for index, result := range t.mutateRows(ctx, marks) {
		if classifyError(result.Err) != codes.InvalidArgument { // A server of an earlier release has no marks.
			markedWrites[index].Err = markOutcomeUnknown(result.Err)
		}
	}
}

func (t openedTable) mutateRows(ctx context.Context, mutations []*client.Mutation) []client.BatchResult {
	if len(mutations) == 1 {
		result, err := t.Mutate(ctx, mutations[0])
		return []client.BatchResult{{Result: result, Err: err}}
	}
	results, _ := t.MutateBatch(ctx, mutations) // Each result has its own error.
	return results
}

// hashWrite sets the digest of write, and its fingerprint if the call has attemptHeader.
// Both are compared across processes and releases. A collision costs an error, never a write.
func (a attempt) hashWrite(scope string, source rowWrite, write *pending.Write) {
	encoded := row.AppendBytes(nil, source.GetRowKey())
	var digest xxhash.Digest
	digest.Reset()
	_, _ = digest.WriteString(scope)
	_, _ = digest.Write(encoded)
	fingerprint := crc32.ChecksumIEEE(encoded)
	for _, operation := range source.GetMutations() {
		if cell := operation.GetSetCell(); cell != nil && a.hasNewTimestamps {
			operation = &bigtablepb.Mutation{Mutation: &bigtablepb.Mutation_SetCell_{SetCell: &bigtablepb.Mutation_SetCell{
				FamilyName: cell.FamilyName, ColumnQualifier: cell.ColumnQualifier, Value: cell.Value,
			}}}
		}
		encoded, _ = proto.MarshalOptions{}.MarshalAppend(encoded[:0], operation) // It was decoded, so it is valid.
		_, _ = digest.Write(encoded)
		fingerprint = crc32.Update(fingerprint, crc32.IEEETable, encoded)
	}
	write.Digest = pending.Digest(max(digest.Sum64(), 1))
	if a.isMarked {
		extension.SetFingerprint(write.Mutation, max(fingerprint, 1))
	}
}

// checkEffect returns the outcome of a matched write. A success is subject to the limits that it adds.
func (t openedTable) checkEffect(ctx context.Context, write rowWrite, limits versionLimits) error {
	// An aggregate does not show which inputs it holds.
	if !slices.ContainsFunc(write.GetMutations(), isAggregateWrite) {
		current, err := t.Get(ctx, write.GetRowKey(), selectWrittenColumns(write.GetMutations()))
		if err == nil && t.hasEffect(current, write.GetMutations(), limits) {
			return nil
		}
	}
	return fmt.Errorf("row %.64q: %w", write.GetRowKey(), errEqualWrite)
}

func isAggregateWrite(operation *bigtablepb.Mutation) bool {
	return operation.GetAddToCell() != nil || operation.GetMergeToCell() != nil
}

// selectWrittenColumns returns nil if operations may change any column.
func selectWrittenColumns(operations []*bigtablepb.Mutation) *client.Selection {
	var selection client.Selection
	for _, operation := range operations {
		switch cell, column := operation.GetSetCell(), operation.GetDeleteFromColumn(); {
		case operation.GetDeleteFromRow() != nil || len(operations) > row.MaxSelectorCount:
			return nil
		case cell != nil:
			selection.Columns = append(selection.Columns, client.Column{Family: []byte(cell.FamilyName), Qualifier: cell.ColumnQualifier})
		case column != nil:
			selection.Columns = append(selection.Columns, client.Column{Family: []byte(column.FamilyName), Qualifier: column.ColumnQualifier})
		default:
			selection.Families = append(selection.Families, []byte(operation.GetDeleteFromFamily().GetFamilyName()))
		}
	}
	return &selection
}

// hasEffect returns true only if operations would leave current as it is: it has
// each cell that they set within its version limit, and no other cell that they delete. It returns false
// for a deletion that follows a SetCell, and for a server timestamp.
func (t openedTable) hasEffect(current client.Row, operations []*bigtablepb.Mutation, limits versionLimits) bool {
	const maxComparisonCount = 1 << 20
	if len(current.Cells)*len(operations) > maxComparisonCount {
		return false
	}
	if t.hasHBaseCaller {
		current.Cells = roundVersions(current.Cells)
	}
	otherCells, precedesDeletion := slices.Clone(current.Cells), false
	for _, operation := range slices.Backward(operations) {
		written := operation.GetSetCell()
		if written == nil {
			if slices.ContainsFunc(otherCells, func(cell client.Cell) bool { return deletesCell(operation, cell) }) {
				return false
			}
			precedesDeletion = true
			continue
		}
		timestamp, err := t.convertTimestamp(written.TimestampMicros, operation.TimestampOrigin)
		index := slices.IndexFunc(otherCells, func(cell client.Cell) bool {
			return cell.Timestamp == timestamp && string(cell.Family) == written.FamilyName &&
				bytes.Equal(cell.Qualifier, written.ColumnQualifier) && bytes.Equal(cell.Value, written.Value)
		})
		if err != nil || precedesDeletion || index < 0 && !limits.addDisplacedCell(current, written, timestamp) {
			return false
		}
		if index >= 0 {
			otherCells = slices.Delete(otherCells, index, index+1)
		}
	}
	return true
}

// roundVersions keeps the newest version of each column and millisecond, at that millisecond.
func roundVersions(cells []client.Cell) []client.Cell {
	for index := range cells {
		cells[index].Timestamp = row.RoundDown(cells[index].Timestamp, microsecondsPerMillisecond)
	}
	return slices.CompactFunc(cells, func(a, b client.Cell) bool {
		return a.Timestamp == b.Timestamp && a.GetColumn().Compare(b.GetColumn()) == 0
	})
}

// versionLimits maps a family to the highest MaxVersions at which newer versions displace the absent cells of a write.
type versionLimits map[string]int

// addDisplacedCell returns false if the column of written has no version above timestamp.
func (l versionLimits) addDisplacedCell(current client.Row, written *bigtablepb.Mutation_SetCell, timestamp int64) bool {
	newerCount := 0
	for _, cell := range current.Cells {
		if cell.Timestamp > timestamp && string(cell.Family) == written.FamilyName && bytes.Equal(cell.Qualifier, written.ColumnQualifier) {
			newerCount++
		}
	}
	if newerCount == 0 || written.TimestampMicros == serverTimestamp {
		return false
	}
	l[written.FamilyName] = min(cmp.Or(l[written.FamilyName], newerCount), newerCount)
	return true
}

// checkVersionLimits fails each write whose limits the schema exceeds. It reads the current schema
// after the rows, because an older one may have a lower limit than they had.
func (t openedTable) checkVersionLimits(ctx context.Context, requiredLimits map[*pending.Write]versionLimits) {
	listFamilies := sync.OnceValue(func() []client.Family {
		ctx, cancel := context.WithTimeout(ctx, schemaTimeout)
		defer cancel()
		info, _ := t.Describe(ctx) // After an error, no family satisfies a limit.
		return info.Families
	})
	for write, limits := range requiredLimits {
		for name, limit := range limits {
			isWithinLimit := func(family client.Family) bool {
				return family.Name == name && family.MaxVersions > 0 && family.MaxVersions <= limit
			}
			if write.Err == nil && !slices.ContainsFunc(listFamilies(), isWithinLimit) {
				write.Err = errEqualWrite
			}
		}
	}
}

func deletesCell(deletion *bigtablepb.Mutation, cell client.Cell) bool {
	if column := deletion.GetDeleteFromColumn(); column != nil {
		times := client.TimeRange{Start: column.TimeRange.GetStartTimestampMicros(), End: column.TimeRange.GetEndTimestampMicros()}
		return string(cell.Family) == column.FamilyName && bytes.Equal(cell.Qualifier, column.ColumnQualifier) && times.Contains(cell.Timestamp)
	}
	return deletion.GetDeleteFromRow() != nil || string(cell.Family) == deletion.GetDeleteFromFamily().GetFamilyName()
}
