package wal

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// FinalCommitter may commit the conditions and puts of txn, which make state the final one of a log,
// as part of a larger transaction. Unless it reports that it has, the recovery stores state by itself.
type FinalCommitter func(state *pb.LogState, txn *metastore.Txn) (isCommitted bool)

// Recover makes the log of a fenced incarnation replayable. It is FinalizeLog, but
// also succeeds if the tail stays undecided.
func Recover(ctx context.Context, environment Environment, incarnation uint64) error {
	return RecoverAndCommit(ctx, environment, incarnation, nil)
}

// RecoverAndCommit is Recover that offers a complete log to commitFinal, unless that is nil.
func RecoverAndCommit(ctx context.Context, environment Environment, incarnation uint64, commitFinal FinalCommitter) error {
	_, _, err := environment.recoverLog(ctx, incarnation, Acceptance{}, commitFinal)
	return err
}

// RecoverDuringFence is one attempt of RecoverAndCommit for a writer that has surrendered or is fenced. It
// seals and copies while the fence commits, and stores the result once fenced is closed. Unless it
// reports that the log is final, call Recover. getEntry returns the log's record from a mirror, or nil:
// a read of the metastore would wait for the fence's sync.
func RecoverDuringFence(
	ctx context.Context, environment Environment, incarnation uint64, getEntry func() *metastore.Entry, fenced <-chan struct{}, commitFinal FinalCommitter,
) (isFinal bool) {
	entry := getEntry()
	if entry == nil {
		return false
	}
	state, err := decodeState(entry)
	if err != nil {
		return false
	}
	if declared, err := environment.readDeclarations(ctx, state.listServers()); err != nil || len(declared.isGone) > 0 {
		return false
	}
	if state.isRecovered() {
		return state.IsFinal
	}
	recovered, err := (&tailRecovery{copySet: newCopySet(environment, incarnation), state: state.LogState, stateRevision: state.revision}).recoverTail(ctx)
	if err != nil {
		return false
	}
	select {
	case <-fenced:
	case <-ctx.Done():
		return false
	}
	if getEntry().GetRevision() != state.revision { // The commit would fail, after the successors had consumed their standbys.
		return false
	}
	state, err = environment.storeRecoveredState(ctx, incarnation, storedState{recovered, state.revision}, commitFinal)
	return err == nil && state.IsFinal
}

// storeRecoveredState returns the stored state, which has no revision if commitFinal has stored it.
// It stores nothing if another recovery has, or if the writer has registered a segment since state.revision.
func (e Environment) storeRecoveredState(ctx context.Context, incarnation uint64, state storedState, commitFinal FinalCommitter) (storedState, error) {
	isFenced := metastore.RequireFenced(incarnation)
	if commitFinal != nil && state.isComplete() && commitFinal(state.LogState, newSwapTxn(incarnation, state, isFenced)) {
		return storedState{LogState: state.LogState}, nil
	}
	state, _, err := e.swapState(ctx, incarnation, state, isFenced)
	return state, err
}

// FinalizeLog makes the log of a fenced incarnation final: it seals the open
// segments, copies their records to three machines, and stores the end. It is
// idempotent and safe to run concurrently. After an error, call it again; an
// *AwaitError names the servers that it needs.
//
// A server that is declared gone is not awaited if the two others answer from their
// original disks. Records that no server can supply are dropped only under an accepted
// loss, also from a log that is already final.
func FinalizeLog(ctx context.Context, environment Environment, incarnation uint64) error {
	state, _, err := environment.recoverLog(ctx, incarnation, Acceptance{}, nil)
	if err == nil && !state.IsFinal {
		return &AwaitError{Incarnation: incarnation, ServerIDs: listOtherReplicas(state.OpenSegments, state.UndecidedTail.GetServerIds())}
	}
	return err
}

// Acceptance is an operator's acceptance of the loss of what live servers should hold.
type Acceptance struct {
	ServerIDs []uint64
	// MaxIncarnation is as pb.Server.MaxAcceptedIncarnation, but must not be zero.
	MaxIncarnation uint64
	// PrepareLoss, unless nil, must succeed before a state without some records is stored.
	PrepareLoss func(context.Context) error
}

func (a Acceptance) prepareLoss(ctx context.Context) error {
	if a.PrepareLoss == nil {
		return nil
	}
	return a.PrepareLoss(ctx)
}

// DropMissingRecords recovers the log of a fenced incarnation without the records that the
// servers of accepted should hold, and that no server can supply. It reports whether it has
// given up any. A log that is live, deleted, or awaits other servers is no error.
func DropMissingRecords(ctx context.Context, environment Environment, incarnation uint64, accepted Acceptance) (hasDropped bool, err error) {
	_, hasDropped, err = environment.recoverLog(ctx, incarnation, accepted, nil)
	if _, isAwaiting := errors.AsType[*AwaitError](err); isAwaiting || errors.Is(err, metastore.ErrRejected) || errors.Is(err, metastore.ErrNotFound) {
		return false, nil
	}
	return hasDropped, err
}

func (e Environment) recoverLog(
	ctx context.Context, incarnation uint64, accepted Acceptance, commitFinal FinalCommitter,
) (state storedState, hasDropped bool, err error) {
	// The state is read after the fence, so the writer can no longer add a segment.
	record, err := metastore.NewStore(e.Metastore).GetIncarnation(ctx, incarnation)
	if err != nil {
		return state, false, fmt.Errorf("recover log %d: %w", incarnation, err)
	}
	if record.State == pb.Incarnation_STATE_LIVE {
		return state, false, fmt.Errorf("recover log %d: the incarnation is live: %w", incarnation, metastore.ErrRejected)
	}
	state, err = e.getState(ctx, incarnation)
	if err != nil {
		return state, false, err
	}
	declared, err := e.readDeclarations(ctx, state.listServers())
	if err != nil {
		return state, false, err
	}
	for _, serverID := range accepted.ServerIDs {
		declared.maxAcceptedIncarnations[serverID] = max(declared.maxAcceptedIncarnations[serverID], accepted.MaxIncarnation)
	}
	if len(declared.isGone) > 0 {
		commitFinal = nil // dropLostRecords must precede a replay.
	}
	if !state.IsFinal {
		recovered, err := (&tailRecovery{
			copySet: newCopySet(e, incarnation), state: state.LogState, stateRevision: state.revision, declared: declared,
			isExpired: record.State == pb.Incarnation_STATE_EXPIRED || record.LeaseRule == pb.LeaseRule_LEASE_RULE_LOG_REPLICAS,
		}).recoverTail(ctx)
		if err == nil && hasAcceptedLoss(recovered) && !hasAcceptedLoss(state.LogState) {
			hasDropped, err = true, accepted.prepareLoss(ctx)
		}
		if err == nil && !proto.Equal(recovered, state.LogState) {
			state, err = e.storeRecoveredState(ctx, incarnation, storedState{recovered, state.revision}, commitFinal)
		}
		if err != nil {
			return state, false, err
		}
	}
	lostBytes, err := e.dropLostRecords(ctx, incarnation, state, declared, accepted)
	return state, hasDropped || lostBytes > 0, err
}

// dropLostRecords cuts the ranges that no server has out of each closed segment whose loss is accepted.
func (e Environment) dropLostRecords(ctx context.Context, incarnation uint64, state storedState, declared declarations, accepted Acceptance) (lostBytes uint64, err error) {
	affected := slices.DeleteFunc(slices.Clone(state.ClosedSegments), func(segment *pb.ClosedSegment) bool {
		return !slices.ContainsFunc(segment.ServerIds, func(serverID uint64) bool {
			return declared.isLost[serverID] || declared.maxAcceptedIncarnations[serverID] > 0
		})
	})
	copies := newCopySet(e, incarnation)
	copies.inspectSegments(ctx, affected)

	var kept []*pb.ClosedSegment
	for _, segment := range state.ClosedSegments {
		if !slices.Contains(affected, segment) || len(copies.listUnacceptedServers(declared, segment.ServerIds)) > 0 {
			kept = append(kept, segment)
			continue
		}
		lostBytes += getSpan(segment).GetSize()
		for _, span := range copies.uniteSyncedRanges(segment.ServerIds) {
			if start, end := max(span.Start, segment.StartPosition), min(span.End, segment.EndPosition); start < end {
				kept = append(kept, &pb.ClosedSegment{StartPosition: start, EndPosition: end, ServerIds: segment.ServerIds})
				lostBytes -= end - start
			}
		}
	}
	if lostBytes == 0 {
		return 0, nil
	}
	if err := accepted.prepareLoss(ctx); err != nil {
		return 0, err
	}
	e.Logger.Warn("dropping lost log records", "log", incarnation, "bytes", lostBytes)
	state.ClosedSegments, state.MayHaveLostRecords = kept, true
	state.HasUnconfirmedEnd = false
	_, isCommitted, err := e.swapState(ctx, incarnation, state)
	if err == nil && !isCommitted {
		return 0, fmt.Errorf("drop lost records of log %d: %w", incarnation, metastore.ErrConflict)
	}
	return lostBytes, err
}
