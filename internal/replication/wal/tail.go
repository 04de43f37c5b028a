package wal

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

const (
	// sealGracePeriod is how long recovery waits for further live servers once it
	// could decide, while their answers may save a copy.
	sealGracePeriod = 20 * time.Millisecond
	// smallTailBytes is the size up to which a tail is copied whole. That costs one
	// round trip and sync, as does the copy of its last records.
	smallTailBytes = 16 << 10
)

// tailRecovery is one attempt to decide the records above the closed position.
type tailRecovery struct {
	*copySet
	state         *pb.LogState
	stateRevision int64
	declared      declarations
	// isExpired is set once the lease no longer delays the reassignment, or if the seals end it.
	isExpired bool

	// endLimit is the end of the stored undecided tail, if there is one. Regions without
	// a record below it accept writes already, so the log must not grow past it.
	// discardRecordsBeyond lowers it.
	endLimit   uint64
	corruptIDs []uint64
	results    <-chan inspection
	unanswered []uint64
}

// recoverTail returns the next state of the log, which is final or has an undecided tail.
func (r *tailRecovery) recoverTail(ctx context.Context) (*pb.LogState, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.endLimit = cmp.Or(r.state.UndecidedTail.GetEndPosition(), math.MaxUint64)
	r.unanswered = listTailServers(r.state)
	r.results = r.startInspections(ctx, r.unanswered, true)
	for {
		if err := r.waitUntilDecided(); err != nil {
			return nil, err
		}
		// A fenced server that has answered may be cut off or stalled before its copy is read.
		r.discardRecordsBeyond(slices.DeleteFunc(r.listKnownServers(), func(serverID uint64) bool { return !r.isLivePeer(serverID) }))
		replicated, tail := r.divideTail()
		if tail.GetSize() == 0 {
			return r.buildState(replicated, tail, nil), nil
		}
		holders, err := r.replicateRange(ctx, tail, r.listByProgress(tail.Start))
		switch unreadable, isUnreadable := errors.AsType[*AwaitError](err); {
		case err == nil && r.lacksSecondRack(holders) && r.discardRefusedRecords():
		case !isUnreadable:
			return r.buildState(replicated, tail, holders), cmp.Or(err, r.checkCopyCount(holders))
		case unreadable.isCorrupt && unreadable.position >= r.findReplicatedPosition():
			r.forgetCorruptCopies(unreadable)
		default:
			// The record may be unacknowledged. Decide again without the servers that claim it.
			for _, serverID := range unreadable.ServerIDs {
				delete(r.inventories, serverID)
				r.failures[serverID] = unreadable.Cause
			}
		}
	}
}

func (r *tailRecovery) findEnd() uint64 { return min(r.findGap(r.state.ClosedPosition), r.endLimit) }

// lacksSecondRack reports whether holders are in one rack although a second is live: it failed a copy, or did not answer.
func (r *tailRecovery) lacksSecondRack(holders []uint64) bool {
	return len(holders) == placement.ReplicaCount && r.newRing().IsConfinedToOneRack(holders)
}

func (r *tailRecovery) listFailedDisks() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.failures)), func(serverID uint64) bool { return !logstore.IsDiskFailure(r.failures[serverID]) })
}

// discardRefusedRecords is discardRecordsBeyond the copies on the failed disks, which then need no further copy.
func (r *tailRecovery) discardRefusedRecords() bool {
	failedIDs := r.listFailedDisks()
	for _, serverID := range failedIDs {
		for slices.Contains(r.unanswered, serverID) {
			r.addAnswer(<-r.results)
		}
	}
	if !r.discardRecordsBeyond(failedIDs) {
		return false
	}
	for _, serverID := range failedIDs {
		delete(r.failures, serverID)
	}
	return true
}

// discardRecordsBeyond lowers endLimit to the end of the copies on serverIDs, and reports whether
// it did. That needs an authoritative one in each open segment, so no later record was acknowledged.
func (r *tailRecovery) discardRecordsBeyond(serverIDs []uint64) bool {
	for _, segment := range r.state.OpenSegments {
		if !slices.ContainsFunc(segment.Replicas, func(member *pb.SegmentReplica) bool {
			return slices.Contains(serverIDs, member.ServerId) && r.isAuthoritative(member)
		}) {
			return false
		}
	}
	end := r.uniteSyncedRanges(serverIDs).FindGap(r.findReplicatedPosition())
	if end >= r.findEnd() {
		return false
	}
	r.endLimit = end
	return true
}

func (r *tailRecovery) addAnswer(result inspection) {
	r.addInspection(result)
	r.unanswered = slices.DeleteFunc(r.unanswered, func(serverID uint64) bool { return serverID == result.serverID })
}

// divideTail returns the leading records that need no copy, and the rest. The former
// have had three copies and have lost at most one, like the segments that the writer closed.
func (r *tailRecovery) divideTail() (replicated []*pb.ClosedSegment, rest logstore.Range) {
	rest = logstore.Range{Start: r.state.ClosedPosition, End: r.findEnd()}
	if rest.GetSize() <= smallTailBytes {
		return nil, rest
	}
	for end := min(r.findReplicatedPosition(), rest.End); rest.Start < end; {
		holders := r.listHolders(r.listKnownServers(), logstore.Range{Start: rest.Start, End: rest.Start + 1})
		if r.countLiveMachines(holders) < placement.ReplicaCount-1 {
			break
		}
		segment := &pb.ClosedSegment{StartPosition: rest.Start, EndPosition: end, ServerIds: r.addSilentReplicas(holders)}
		for _, serverID := range holders {
			segment.EndPosition = min(segment.EndPosition, r.inventories[serverID].Intact.FindGap(rest.Start))
		}
		replicated, rest.Start = append(replicated, segment), segment.EndPosition
	}
	return replicated, rest
}

// addSilentReplicas returns holders and the servers that may have a further copy: those
// without an answer, in each open segment whose other members are holders.
func (r *tailRecovery) addSilentReplicas(holders []uint64) []uint64 {
	lacksCopy := func(member *pb.SegmentReplica) bool {
		return r.hasAnswered(member.ServerId) && !slices.Contains(holders, member.ServerId)
	}
	possible := slices.DeleteFunc(slices.Clone(r.state.OpenSegments), func(segment *pb.OpenSegment) bool {
		return slices.ContainsFunc(segment.Replicas, lacksCopy)
	})
	return listServerIDs([]*pb.ClosedSegment{{ServerIds: holders}}, possible)
}

// hasSufficientAnswers reports whether further answers would save no copy of replicated
// records, and no copy has to go to a server that may be silent.
func (r *tailRecovery) hasSufficientAnswers() bool {
	_, rest := r.divideTail()
	isMinimal := rest.GetSize() <= smallTailBytes || rest.Start >= r.findReplicatedPosition()
	return rest.GetSize() == 0 || isMinimal && r.countLiveMachines(r.listKnownServers()) >= placement.ReplicaCount
}

// forgetCorruptCopies treats the servers that lost a record like servers that restarted
// without it: they have answered, but are not authoritative.
func (r *tailRecovery) forgetCorruptCopies(corrupt *AwaitError) {
	for _, serverID := range corrupt.ServerIDs {
		inventory := r.inventories[serverID]
		inventory.Synced, inventory.Intact = inventory.Synced.ClipRanges(corrupt.position), inventory.Intact.ClipRanges(corrupt.position)
		r.inventories[serverID], r.corruptIDs = inventory, append(r.corruptIDs, serverID)
	}
}

// findReplicatedPosition returns a position below which every record has had three copies.
func (r *tailRecovery) findReplicatedPosition() uint64 {
	position := r.state.ClosedPosition
	for _, inventory := range r.inventories {
		position = max(position, inventory.AcknowledgedPosition)
	}
	for range r.state.OpenSegments { // The order in which the writer used them is unknown.
		for _, segment := range r.state.OpenSegments {
			end := uint64(math.MaxUint64)
			for _, member := range segment.Replicas {
				end = min(end, r.inventories[member.ServerId].Synced.FindGap(position))
			}
			position = end
		}
	}
	return position
}

// buildState closes replicated and the part of tail that readers may see, and leaves the rest
// undecided. holders have all of tail. A declaration that all other replicas are gone stands for their copies.
func (r *tailRecovery) buildState(replicated []*pb.ClosedSegment, tail logstore.Range, holders []uint64) *pb.LogState {
	state := proto.CloneOf(r.state)
	state.ClosedSegments, state.ClosedPosition = append(state.ClosedSegments, replicated...), tail.End
	r.markLoss(state)
	mayReturn := func(serverID uint64) bool { return !r.declared.isGone[serverID] }
	isComplete := len(holders) == placement.ReplicaCount && !r.lacksSecondRack(holders)
	if !isComplete && slices.ContainsFunc(listOtherReplicas(state.OpenSegments, holders), mayReturn) {
		state.ClosedPosition = min(r.findReplicatedPosition(), tail.End)
	}
	if state.ClosedPosition > tail.Start {
		serverIDs := uniteServerIDs(holders, listTailServers(state), isComplete)
		// A holder may have answered from memory, so every other copy stays listed until RepairLog has read their disks.
		serverIDs = uniteServerIDs(r.addSilentReplicas(r.listHolders(r.listKnownServers(), tail)), serverIDs, false)
		state.ClosedSegments = append(state.ClosedSegments, &pb.ClosedSegment{StartPosition: tail.Start, EndPosition: state.ClosedPosition, ServerIds: serverIDs})
	}
	if state.ClosedPosition == tail.End {
		state.OpenSegments, state.UndecidedTail, state.IsFinal = nil, nil, true
	} else {
		state.UndecidedTail = &pb.ClosedSegment{StartPosition: state.ClosedPosition, EndPosition: tail.End, ServerIds: holders}
	}
	return state
}

// markLoss records in state whether a declaration has replaced an answer.
func (r *tailRecovery) markLoss(state *pb.LogState) {
	isUnconfirmed := func(segment *pb.OpenSegment) bool {
		isSilent := func(member *pb.SegmentReplica) bool { return !r.hasAnswered(member.ServerId) }
		return !slices.ContainsFunc(segment.Replicas, r.isAuthoritative) && slices.ContainsFunc(segment.Replicas, isSilent)
	}
	switch {
	case r.findEnd() == r.endLimit:
	case slices.ContainsFunc(state.OpenSegments, r.lacksCompleteCopy):
		state.MayHaveLostRecords, state.HasUnconfirmedEnd = true, false
	case !state.MayHaveLostRecords && slices.ContainsFunc(state.OpenSegments, isUnconfirmed):
		state.MayHaveLostRecords, state.HasUnconfirmedEnd = true, true
	}
}

// listTailServers returns the servers that may hold records above the closed position.
func listTailServers(state *pb.LogState) []uint64 {
	return listServerIDs([]*pb.ClosedSegment{state.UndecidedTail}, state.OpenSegments)
}

// listOtherReplicas returns the servers of segments that are not among holders.
func listOtherReplicas(segments []*pb.OpenSegment, holders []uint64) []uint64 {
	return slices.DeleteFunc(listServerIDs(nil, segments), func(serverID uint64) bool { return slices.Contains(holders, serverID) })
}

// waitUntilDecided collects answers until every open segment is decided.
func (r *tailRecovery) waitUntilDecided() error {
	var gracePeriodEnd <-chan time.Time
	for {
		awaited := r.listAwaitedServers()
		switch {
		case len(awaited) > 0 && len(r.unanswered) == 0:
			return r.newAbsenceError(awaited, r.listLackingServers())
		case len(awaited) > 0:
		case !slices.ContainsFunc(r.unanswered, r.isLivePeer), r.hasSufficientAnswers():
			return nil
		case gracePeriodEnd == nil:
			gracePeriodEnd = time.After(sealGracePeriod)
		}
		select {
		case result := <-r.results:
			r.addAnswer(result)
		case <-gracePeriodEnd:
			return nil
		}
	}
}

// isLivePeer excludes the log's writer, which the directory lists as live until its fence has committed.
func (r *tailRecovery) isLivePeer(serverID uint64) bool {
	server := r.Directory.GetServer(serverID)
	return server.GetLive() && server.Incarnation != r.incarnation
}

// listAwaitedServers returns the servers on which the undecided segments depend.
//
// A registered process that answers is authoritative: it has every record that the
// segment acknowledged, and its seal prevents further ones. Any other process
// may run on an old or empty disk, so without an authoritative one all three must answer.
// Two of them must do so from their original disks, unless an operator accepted the loss.
// The same acceptance is needed to end the log at a gap that the third disk may fill.
// No answer can add to a complete copy of an undecided tail.
func (r *tailRecovery) listAwaitedServers() (awaited []uint64) {
	if r.findEnd() == r.endLimit {
		return nil
	}
	for _, segment := range r.state.OpenSegments {
		if slices.ContainsFunc(segment.Replicas, r.isAuthoritative) {
			continue
		}
		serverIDs := listReplicaIDs(segment.Replicas)
		blocking := slices.DeleteFunc(slices.Clone(serverIDs), func(serverID uint64) bool { return r.hasAnswered(serverID) || r.declared.isGone[serverID] })
		if !r.hasOriginalCopy(segment) {
			blocking = r.listUnacceptedServers(r.declared, serverIDs)
		} else if len(blocking) == 0 && r.mayLackDamagedRecord(segment) {
			originalIDs := r.listOriginalServers(segment)
			blocking = slices.DeleteFunc(r.listUnacceptedServers(r.declared, serverIDs), func(serverID uint64) bool { return slices.Contains(originalIDs, serverID) })
		}
		awaited = append(awaited, blocking...)
	}
	slices.Sort(awaited)
	return slices.Compact(awaited)
}

func (r *tailRecovery) isAuthoritative(member *pb.SegmentReplica) bool {
	return r.hasAnswered(member.ServerId) && r.inventories[member.ServerId].ProcessID == member.ProcessId &&
		!slices.Contains(r.corruptIDs, member.ServerId)
}

// hasOriginalCopy reports whether a member of segment has answered from the disk to which it appended.
// A corrupt copy counts only if all members have, so that no other copy of the record can exist.
func (r *tailRecovery) hasOriginalCopy(segment *pb.OpenSegment) bool {
	originalIDs := r.listOriginalServers(segment)
	return len(originalIDs) == len(segment.Replicas) ||
		slices.ContainsFunc(originalIDs, func(serverID uint64) bool { return !slices.Contains(r.corruptIDs, serverID) })
}

// listOriginalServers returns the members of segment that have answered from the disks to which they appended.
func (r *tailRecovery) listOriginalServers(segment *pb.OpenSegment) []uint64 {
	return listReplicaIDs(slices.DeleteFunc(slices.Clone(segment.Replicas), func(member *pb.SegmentReplica) bool {
		return !r.hasAnswered(member.ServerId) || r.isDiskReplaced(member)
	}))
}

// mayLackDamagedRecord reports whether an absent disk of segment may have a record that the answers lack.
// No check of a sole original copy finds that it has dropped its last write, or is an older copy.
// Of two, one must have no sign of damage: a restarted store omits a damaged record, as it does a torn write.
func (r *tailRecovery) mayLackDamagedRecord(segment *pb.OpenSegment) bool {
	originalIDs := r.listOriginalServers(segment)
	if len(originalIDs) == len(segment.Replicas) || slices.ContainsFunc(segment.Replicas, r.isAuthoritative) {
		return false
	}
	gap := r.findGap(r.state.ClosedPosition)
	isIntact := func(serverID uint64) bool {
		inventory := r.inventories[serverID]
		hasLaterRecords := slices.ContainsFunc(inventory.Synced, func(span logstore.Range) bool { return span.Start > gap })
		return !hasLaterRecords && inventory.UnverifiedEndPosition == 0 && !slices.Contains(r.corruptIDs, serverID)
	}
	return len(originalIDs) < 2 || !slices.ContainsFunc(originalIDs, isIntact)
}

// listLackingServers returns the members of the open segments that have answered from other disks, or with a corrupt copy.
func (r *tailRecovery) listLackingServers() (serverIDs []uint64) {
	for _, segment := range r.state.OpenSegments {
		for _, member := range segment.Replicas {
			if r.isDiskReplaced(member) || slices.Contains(r.corruptIDs, member.ServerId) {
				serverIDs = append(serverIDs, member.ServerId)
			}
		}
	}
	return serverIDs
}

// lacksCompleteCopy reports whether an accepted loss has decided segment.
func (r *tailRecovery) lacksCompleteCopy(segment *pb.OpenSegment) bool {
	isLost := func(member *pb.SegmentReplica) bool {
		return !r.hasAnswered(member.ServerId) && r.declared.isLost[member.ServerId]
	}
	return !slices.ContainsFunc(segment.Replicas, r.isAuthoritative) &&
		(slices.ContainsFunc(segment.Replicas, isLost) || !r.hasOriginalCopy(segment) || r.mayLackDamagedRecord(segment))
}

// listByProgress returns the known servers, longest copy first.
func (r *tailRecovery) listByProgress(position uint64) []uint64 {
	return slices.SortedStableFunc(slices.Values(r.listKnownServers()), func(a, b uint64) int {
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
		return &AwaitError{Incarnation: r.incarnation, ServerIDs: awaited, Cause: r.joinFailures(slices.Sorted(maps.Keys(r.failures)))}
	}
	if len(holders) < placement.ReplicaCount && !r.isExpired {
		return r.newAwaitError(listOtherReplicas(r.state.OpenSegments, holders))
	}
	return nil
}
