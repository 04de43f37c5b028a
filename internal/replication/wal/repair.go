package wal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

// RepairLog brings the closed segments of a recovered log back to three copies in distinct
// racks, and moves them off servers that are being removed. It returns how many segments
// still have fewer copies. A segment without a readable copy gives an *AwaitError.
func RepairLog(ctx context.Context, environment Environment, incarnation uint64) (underReplicatedCount int, err error) {
	state, err := environment.getState(ctx, incarnation)
	if err != nil {
		return 0, err
	}
	if !state.isRecovered() {
		return 0, fmt.Errorf("repair log %d: it is not recovered yet, or is deleted", incarnation)
	}
	copies := newCopySet(environment, incarnation)
	copies.inspectSegments(ctx, state.ClosedSegments)
	for _, segment := range copies.sortByPriority(state.ClosedSegments) {
		previous := segment.ServerIds
		segmentErr := copies.verifySurplusCopies(ctx, segment)
		if segmentErr == nil {
			segmentErr = copies.repairSegment(ctx, segment)
		}
		err = errors.Join(err, segmentErr)
		if len(copies.listHolders(segment.ServerIds, getSpan(segment))) < placement.ReplicaCount {
			underReplicatedCount++
		}
		if slices.Equal(previous, segment.ServerIds) {
			continue
		}
		current, isCommitted, swapErr := environment.swapState(ctx, incarnation, state)
		if swapErr != nil || !isCommitted { // the next call starts from the stored state
			return max(underReplicatedCount, 1), errors.Join(err, swapErr)
		}
		state.revision = current.revision
	}
	return underReplicatedCount, err
}

// CountRackViolations counts the closed segments of a stored log that are in fewer racks than the cluster has.
func CountRackViolations(ctx context.Context, environment Environment, incarnation uint64) (count int, err error) {
	state, err := environment.getState(ctx, incarnation)
	ring := environment.newRing()
	for _, segment := range state.GetClosedSegments() {
		if placeClosedSegment(ring, segment.ServerIds).ViolatesRacks {
			count++
		}
	}
	return count, err
}

// sortByPriority returns the segments with the fewest copies first.
func (c *copySet) sortByPriority(segments []*pb.ClosedSegment) []*pb.ClosedSegment {
	return slices.SortedStableFunc(slices.Values(segments), func(a, b *pb.ClosedSegment) int {
		return cmp.Compare(len(c.listHolders(a.ServerIds, getSpan(a))), len(c.listHolders(b.ServerIds, getSpan(b))))
	})
}

// verifySurplusCopies reads each copy of segment, if its repair would drop a listed server without reading any.
// A damaged copy then no longer counts. It fails if a copy is neither readable nor known to be damaged.
func (c *copySet) verifySurplusCopies(ctx context.Context, segment *pb.ClosedSegment) error {
	span := getSpan(segment)
	holders := c.listHolders(segment.ServerIds, span)
	if len(segment.ServerIds) <= placement.ReplicaCount || len(holders) < placement.ReplicaCount {
		return nil
	}
	for _, serverID := range holders {
		if err := c.readCopy(ctx, serverID, span); err != nil {
			c.addInspection(<-c.startInspections(ctx, []uint64{serverID}, false))
			if c.inventories[serverID].Intact.ContainsRange(span) {
				return fmt.Errorf("verify log %d at position %d on server %d: %s", c.incarnation, span.Start, serverID, err.Error())
			}
		}
	}
	return nil
}

func (c *copySet) readCopy(ctx context.Context, serverID uint64, span logstore.Range) error {
	for span.Start < span.End {
		request := &pb.ReadLogRequest{Incarnation: c.incarnation, StartPosition: span.Start, EndPosition: span.End}
		response, _, err := c.readChunk(ctx, logstore.ReadLogPooled, []uint64{serverID}, request)
		if err != nil {
			return err
		}
		bytesutil.ReleaseBuffer(response.Records)
		span.Start = response.NextPosition
	}
	return nil
}

// repairSegment copies segment where needed and updates its servers.
func (c *copySet) repairSegment(ctx context.Context, segment *pb.ClosedSegment) error {
	c.isRepair = true
	span := getSpan(segment)
	if c.findGap(span.Start) < span.End {
		return c.newAbsenceError(segment.ServerIds, c.listKnownServers())
	}
	targets, err := c.replicateRange(ctx, span, slices.Concat(c.listHolders(segment.ServerIds, span), segment.ServerIds))
	if err != nil {
		return err
	}
	isComplete := len(targets) == placement.ReplicaCount && !c.newRing().IsConfinedToOneRack(targets)
	segment.ServerIds = uniteServerIDs(targets, segment.ServerIds, isComplete)
	return nil
}
