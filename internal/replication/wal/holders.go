package wal

import (
	"context"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

// CountRemainingCopies returns the fewest copies that any part of a log with a copy on a gone
// server has elsewhere, or ReplicaCount if there is no such part. It asks the live servers,
// and relies on the stored state for the others.
func CountRemainingCopies(ctx context.Context, environment Environment, incarnation uint64, isGone func(serverID uint64) bool) (minCount int, err error) {
	state, err := environment.getState(ctx, incarnation)
	if err != nil || !slices.ContainsFunc(state.listServers(), isGone) {
		return placement.ReplicaCount, err
	}
	copies := newCopySet(environment, incarnation)
	copies.inspectSegments(ctx, []*pb.ClosedSegment{{ServerIds: state.listServers()}})
	// The stores may have dropped what a later state no longer needs.
	current, err := environment.getState(ctx, incarnation)
	if err != nil || current.revision == 0 {
		return placement.ReplicaCount, err
	}
	minCount = placement.ReplicaCount
	closed, open := state.ClosedSegments, state.OpenSegments
	if state.UndecidedTail != nil {
		closed, open = append(closed, state.UndecidedTail), nil
	}
	for _, segment := range closed {
		if segment.EndPosition > current.StartPosition && slices.ContainsFunc(segment.ServerIds, isGone) {
			minCount = min(minCount, copies.countClosedCopies(segment, isGone))
		}
	}
	tail := &tailRecovery{copySet: copies, state: state.LogState, stateRevision: state.revision}
	// The records of a segment without an answer are a gap too, but no evidence of damage.
	hasAllSegments := !slices.ContainsFunc(open, func(segment *pb.OpenSegment) bool { return !tail.hasOriginalCopy(segment) })
	for _, segment := range open {
		if slices.ContainsFunc(listReplicaIDs(segment.Replicas), isGone) {
			isDamaged := hasAllSegments && tail.mayLackDamagedRecord(segment)
			minCount = min(minCount, len(slices.DeleteFunc(slices.Clone(segment.Replicas), func(member *pb.SegmentReplica) bool {
				return isGone(member.ServerId) || tail.isDiskReplaced(member) || isDamaged && copies.hasAnswered(member.ServerId)
			})))
		}
	}
	return minCount, nil
}

// countClosedCopies returns a lower bound on the copies of segment outside the gone servers.
func (c *copySet) countClosedCopies(segment *pb.ClosedSegment, isGone func(serverID uint64) bool) int {
	remainingIDs := slices.DeleteFunc(slices.Clone(segment.ServerIds), isGone)
	confirmedCount := len(c.listHolders(remainingIDs, getSpan(segment)))
	if c.uniteSyncedRanges(remainingIDs).ContainsRange(getSpan(segment)) {
		confirmedCount = max(confirmedCount, 1)
	}
	// A recovery also lists the silent servers of spare segments, which may never have had a copy.
	silentCount := len(slices.DeleteFunc(remainingIDs, c.hasAnswered))
	return confirmedCount + max(silentCount-max(len(segment.ServerIds)-placement.ReplicaCount, 0), 0)
}

// MayAwaitServers reports whether the log of a fenced incarnation lists a selected server, and
// its recovery has not ended or a closed record has no live copy.
func MayAwaitServers(ctx context.Context, environment Environment, incarnation uint64, isSelected func(serverID uint64) bool) (bool, error) {
	state, err := environment.getState(ctx, incarnation)
	if err != nil || !slices.ContainsFunc(state.listServers(), isSelected) {
		return false, err
	}
	return !state.isRecovered() || !HasLiveCopies(ctx, environment, incarnation), nil
}

// HasLiveCopies reports whether the servers that answer have every closed record of a log.
func HasLiveCopies(ctx context.Context, environment Environment, incarnation uint64) bool {
	state, err := environment.getState(ctx, incarnation)
	if err != nil {
		return false
	}
	copies := newCopySet(environment, incarnation)
	copies.inspectSegments(ctx, state.ClosedSegments)
	return !slices.ContainsFunc(state.ClosedSegments, func(segment *pb.ClosedSegment) bool {
		return !copies.uniteSyncedRanges(segment.ServerIds).ContainsRange(getSpan(segment))
	})
}
