package wal

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// copyCheckInterval separates the checks of a healthy log; they find the copies
	// that a scrub reported as damaged.
	copyCheckInterval = 30 * time.Second
	// copyCheckRetryInterval separates the checks while a segment needs repair.
	copyCheckRetryInterval = time.Second
)

// runCopyChecks keeps the writer's closed segments at three copies in distinct racks.
func (w *Writer) runCopyChecks(ctx context.Context) {
	silentSince := map[uint64]time.Time{}
	lastCheckTime := time.Now()
	for {
		directoryChanged := w.config.Directory.WatchServers()
		if age := time.Since(lastCheckTime); age >= copyCheckInterval || age >= copyCheckRetryInterval && w.needsRepair() {
			w.checkCopies(ctx, silentSince)
			lastCheckTime = time.Now()
		}
		if !clock.WaitForSignal(ctx, directoryChanged, copyCheckRetryInterval-time.Since(lastCheckTime)%copyCheckRetryInterval) {
			return
		}
	}
}

// CountRackViolations counts the active and closed segments in fewer racks than the cluster
// has, and the other stored open segments within one rack of several: a recovery needs each of them.
func (w *Writer) CountRackViolations() (count int) {
	ring := w.config.newRing()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	addSegment := func(replicas []*pb.SegmentReplica) {
		if placeClosedSegment(ring, listReplicaIDs(replicas)).ViolatesRacks {
			count++
		}
	}
	if w.open.active != nil {
		addSegment(w.open.active.replicas)
	}
	for _, stored := range w.stored.OpenSegments {
		isActive := w.open.active != nil && slices.EqualFunc(stored.Replicas, w.open.active.replicas, isSameProcess)
		if !isActive && ring.CountRacks(listReplicaIDs(stored.Replicas)) < minSpareRackCount {
			addSegment(stored.Replicas)
		}
	}
	for _, segment := range w.closed.segments {
		addSegment(segment.holders)
	}
	return count
}

func (w *Writer) needsRepair() bool {
	ring := w.config.newRing()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.ContainsFunc(w.closed.segments, func(segment closedSegment) bool {
		serverIDs := listReplicaIDs(segment.holders)
		return !w.areProcessesLive(segment.holders) || !slices.Equal(placeClosedSegment(ring, serverIDs).ServerIDs, serverIDs)
	})
}

// checkCopies checks and repairs the closed segments. It updates silentSince, the
// time since which each server has not answered.
func (w *Writer) checkCopies(ctx context.Context, silentSince map[uint64]time.Time) {
	w.mutex.Lock()
	segments := w.closed.buildState().ClosedSegments
	w.mutex.Unlock()
	copies := newCopySet(w.config.Environment, w.config.Incarnation)
	copies.inspectSegments(ctx, segments)

	silentIDs := slices.DeleteFunc(listServerIDs(segments, nil), copies.hasAnswered)
	maps.DeleteFunc(silentSince, func(serverID uint64, _ time.Time) bool { return !slices.Contains(silentIDs, serverID) })
	for _, serverID := range silentIDs {
		silentSince[serverID] = cmp.Or(silentSince[serverID], time.Now())
	}
	mayReturn := func(serverID uint64) bool { return time.Since(silentSince[serverID]) < repairGracePeriod }

	for _, segment := range segments {
		w.recordHolders(copies, segment)
	}
	for _, segment := range copies.sortByPriority(segments) {
		holderCount := len(copies.listHolders(segment.ServerIds, getSpan(segment)))
		if holderCount >= 2 && slices.ContainsFunc(segment.ServerIds, mayReturn) || w.isTruncated(segment) {
			continue
		}
		if err := copies.repairSegment(ctx, segment); err != nil && ctx.Err() == nil && !w.isTruncated(segment) {
			w.config.Logger.Warn("log segment is not repaired", "position", segment.StartPosition, "error", err)
			continue
		}
		w.recordHolders(copies, segment)
	}
}

func (w *Writer) isTruncated(segment *pb.ClosedSegment) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return segment.EndPosition <= w.closed.startPosition
}

// recordHolders stores which processes hold segment.
func (w *Writer) recordHolders(copies *copySet, segment *pb.ClosedSegment) {
	holders := make([]*pb.SegmentReplica, len(segment.ServerIds))
	for index, serverID := range segment.ServerIds {
		holders[index] = &pb.SegmentReplica{ServerId: serverID}
		if inventory := copies.inventories[serverID]; inventory.Intact.ContainsRange(getSpan(segment)) {
			holders[index].ProcessId = inventory.ProcessID
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.counters.RepairedBytes += copies.copiedBytes
	copies.copiedBytes = 0
	w.closed.setHolders(getSpan(segment), holders)
	if w.closed.repairCount != w.closed.storedRepairCount {
		syncutil.SendSignal(w.wakeRegistrar)
	}
}
