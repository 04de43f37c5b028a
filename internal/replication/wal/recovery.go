package wal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

// sealGracePeriod is how long recovery waits for further live servers once it
// could decide. Each answer may save a copy of the tail.
const sealGracePeriod = 20 * time.Millisecond

// Recover makes the log of a fenced incarnation final: it seals the open
// segments, copies their records to three machines, and stores the end. It is
// idempotent and safe to run concurrently. After an error, call it again; an
// *AwaitError names the servers that it needs.
//
// A server whose loss an operator accepted, or that left the cluster, counts as
// having nothing. Closed records that only such servers could supply are
// dropped, also from a log that is already final.
func Recover(ctx context.Context, environment Environment, incarnation uint64) error {
	// The state is read after the fence, so the writer can no longer add a segment.
	record, err := metastore.NewStore(environment.Metastore).GetIncarnation(ctx, incarnation)
	if err != nil {
		return fmt.Errorf("recover log %d: %w", incarnation, err)
	}
	if record.State == pb.Incarnation_STATE_LIVE {
		return fmt.Errorf("recover log %d: the incarnation is live: %w", incarnation, metastore.ErrRejected)
	}
	state, err := environment.getState(ctx, incarnation)
	if err != nil {
		return err
	}
	lost, err := environment.findLostServers(ctx, listServerIDs(state.ClosedSegments, state.OpenSegments))
	if err != nil {
		return err
	}
	if !state.IsFinal {
		tail, err := (&tailRecovery{
			copySet: newCopySet(environment, incarnation), state: state.LogState, lost: lost,
			isExpired: record.State == pb.Incarnation_STATE_EXPIRED,
		}).recoverTail(ctx)
		if err != nil {
			return err
		}
		if tail.EndPosition > tail.StartPosition {
			state.ClosedSegments = append(state.ClosedSegments, tail)
		}
		state.ClosedPosition, state.OpenSegments, state.IsFinal = tail.EndPosition, nil, true
		// A failed swap means that another recovery has decided.
		if state, _, err = environment.swapState(ctx, incarnation, state); err != nil {
			return err
		}
	}
	return environment.dropLostRecords(ctx, incarnation, state, lost)
}

// findLostServers returns those of serverIDs whose data is given up. The
// directory only nominates them, because it may be stale.
func (e Environment) findLostServers(ctx context.Context, serverIDs []uint64) (map[uint64]bool, error) {
	isLost := func(server *pb.Server) bool { return server == nil || server.DataLossAccepted }
	lost := map[uint64]bool{}
	for _, serverID := range serverIDs {
		if !isLost(e.Directory.GetServer(serverID)) {
			continue
		}
		server, err := metastore.NewStore(e.Metastore).GetServer(ctx, serverID)
		if err != nil && !errors.Is(err, metastore.ErrNotFound) {
			return nil, err
		}
		if isLost(server) {
			lost[serverID] = true
		}
	}
	return lost, nil
}

// dropLostRecords cuts the ranges that no server has out of each closed segment
// whose servers have all answered or are lost, one at least.
func (e Environment) dropLostRecords(ctx context.Context, incarnation uint64, state storedState, lost map[uint64]bool) error {
	affected := slices.DeleteFunc(slices.Clone(state.ClosedSegments), func(segment *pb.ClosedSegment) bool {
		return !slices.ContainsFunc(segment.ServerIds, func(serverID uint64) bool { return lost[serverID] })
	})
	copies := newCopySet(e, incarnation)
	copies.inspectSegments(ctx, affected)
	isAwaited := func(serverID uint64) bool { return !lost[serverID] && !copies.hasAnswered(serverID) }

	var kept []*pb.ClosedSegment
	var lostBytes uint64
	for _, segment := range state.ClosedSegments {
		if !slices.Contains(affected, segment) || slices.ContainsFunc(segment.ServerIds, isAwaited) {
			kept = append(kept, segment)
			continue
		}
		lostBytes += getSpan(segment).GetSize()
		for _, span := range copies.mergeSyncedRanges(segment.ServerIds) {
			if start, end := max(span.Start, segment.StartPosition), min(span.End, segment.EndPosition); start < end {
				kept = append(kept, &pb.ClosedSegment{StartPosition: start, EndPosition: end, ServerIds: segment.ServerIds})
				lostBytes -= end - start
			}
		}
	}
	if lostBytes == 0 {
		return nil
	}
	e.Logger.Warn("dropping lost log records", "log", incarnation, "bytes", lostBytes)
	state.ClosedSegments = kept
	_, isCommitted, err := e.swapState(ctx, incarnation, state)
	if err == nil && !isCommitted {
		return fmt.Errorf("drop lost records of log %d: %w", incarnation, metastore.ErrConflict)
	}
	return err
}

// tailRecovery is one attempt to decide the records above the closed position.
type tailRecovery struct {
	*copySet
	state *pb.LogState
	lost  map[uint64]bool
	// isExpired is set once the lease no longer delays the reassignment.
	isExpired bool

	results    <-chan inspection
	unanswered []uint64
}

// recoverTail returns the tail as a closed segment, which may be empty.
func (r *tailRecovery) recoverTail(ctx context.Context) (*pb.ClosedSegment, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.unanswered = listServerIDs(nil, r.state.OpenSegments)
	r.results = r.startInspections(ctx, r.unanswered, true)
	for {
		if err := r.waitUntilDecided(); err != nil {
			return nil, err
		}
		tail := &pb.ClosedSegment{StartPosition: r.state.ClosedPosition, EndPosition: r.findGap(r.state.ClosedPosition)}
		if tail.EndPosition == tail.StartPosition {
			return tail, nil
		}
		holders, err := r.replicateRange(ctx, getSpan(tail), r.listByProgress(tail.StartPosition))
		unreadable, isUnreadable := errors.AsType[*AwaitError](err)
		if !isUnreadable {
			tail.ServerIds = mergeServerIDs(holders, listServerIDs(nil, r.state.OpenSegments))
			return tail, cmp.Or(err, r.checkCopyCount(holders))
		}
		// The record may be unacknowledged. Decide again without the servers that claim it.
		for _, serverID := range unreadable.ServerIDs {
			delete(r.inventories, serverID)
			r.failures[serverID] = unreadable.Cause
		}
	}
}

// waitUntilDecided collects answers until every open segment is decided.
func (r *tailRecovery) waitUntilDecided() error {
	var gracePeriodEnd <-chan time.Time
	for {
		awaited := r.listAwaitedServers()
		switch isLive := func(serverID uint64) bool { return r.Directory.GetServer(serverID).GetLive() }; {
		case len(awaited) > 0 && len(r.unanswered) == 0:
			return &AwaitError{r.incarnation, awaited, r.joinFailures(awaited)}
		case len(awaited) > 0:
		case !slices.ContainsFunc(r.unanswered, isLive):
			return nil
		case gracePeriodEnd == nil:
			gracePeriodEnd = time.After(sealGracePeriod)
		}
		select {
		case result := <-r.results:
			r.addInspection(result)
			r.unanswered = slices.DeleteFunc(r.unanswered, func(serverID uint64) bool { return serverID == result.serverID })
		case <-gracePeriodEnd:
			return nil
		}
	}
}

// listAwaitedServers returns the silent servers of the undecided segments.
//
// A registered process that answers is a witness: it has every record that the
// segment acknowledged, and its seal prevents further ones. Any other process
// may run on an old or empty disk, so without a witness all three must answer.
func (r *tailRecovery) listAwaitedServers() (awaited []uint64) {
	isWitness := func(member *pb.SegmentReplica) bool {
		return r.hasAnswered(member.ServerId) && r.inventories[member.ServerId].ProcessID == member.ProcessId
	}
	for _, segment := range r.state.OpenSegments {
		if slices.ContainsFunc(segment.Replicas, isWitness) {
			continue
		}
		for _, member := range segment.Replicas {
			if !r.hasAnswered(member.ServerId) && !r.lost[member.ServerId] {
				awaited = append(awaited, member.ServerId)
			}
		}
	}
	slices.Sort(awaited)
	return slices.Compact(awaited)
}

// listByProgress returns the servers that answered, longest copy first.
func (r *tailRecovery) listByProgress(position uint64) []uint64 {
	return slices.SortedStableFunc(slices.Values(r.listAnswered()), func(a, b uint64) int {
		return cmp.Compare(r.inventories[b].Intact.FindGap(position), r.inventories[a].Intact.FindGap(position))
	})
}

// checkCopyCount accepts fewer than three copies only if no more machines are
// live with a working disk. A silent server may be alive, or soon not live.
// Until the lease expires, waiting for a machine to return delays no assignment.
func (r *tailRecovery) checkCopyCount(holders []uint64) error {
	possible := r.selectTargets(holders, 0, func(serverID uint64) bool { return logstore.IsDiskFailure(r.failures[serverID]) })
	if len(holders) == 0 || len(holders) < len(possible) {
		awaited := slices.DeleteFunc(possible, func(serverID uint64) bool { return slices.Contains(holders, serverID) })
		return &AwaitError{r.incarnation, awaited, r.joinFailures(slices.Sorted(maps.Keys(r.failures)))}
	}
	if len(holders) < placement.ReplicaCount {
		if !r.isExpired {
			absent := slices.DeleteFunc(listServerIDs(nil, r.state.OpenSegments), func(serverID uint64) bool { return slices.Contains(holders, serverID) })
			return &AwaitError{r.incarnation, absent, r.joinFailures(absent)}
		}
		r.Logger.Warn("log tail has too few copies", "log", r.incarnation, "servers", holders)
	}
	return nil
}
