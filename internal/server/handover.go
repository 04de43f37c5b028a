package server

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

const (
	// handoverDelay lets servers that are stopped together refuse each other's regions, so
	// that a restarted cluster keeps its assignment. The server works as usual meanwhile.
	handoverDelay = 100 * time.Millisecond
	// handoverTimeout bounds all moves of a handover together.
	handoverTimeout = 10 * time.Second
	// No move begins in its last lastMoveDuration. The target of an interrupted one has consumed the
	// standby, so the recovery would replay the whole log for that region.
	lastMoveDuration = 2 * time.Second
	// findLeaderTimeout bounds the check that the metastore can commit those moves.
	findLeaderTimeout = 500 * time.Millisecond
	// handoverStreamCount is the number of concurrent moves. Each flushes one memtable. A handover that
	// falls behind handoverSchedule, as on a slow machine or with a slow successor, has up to maxHandoverStreamCount.
	handoverStreamCount, maxHandoverStreamCount = 3, 8
	handoverSchedule                            = handoverTimeout / 2
	// lingerTimeout covers the fence, and the replies to the polls that report it.
	lingerTimeout      = catalog.DepartureSpread + 100*time.Millisecond
	lingerPollInterval = 10 * time.Millisecond
)

var (
	errStopping        = rpc.Errorf(rpc.CodeUnavailable, "the server is stopping")
	errHandoverTimeout = errors.New("the handover has timed out; the coordinators recover the remaining regions")
)

// stopCleanly moves the regions to their successors, and ends the incarnation. The
// coordinators recover any region that remains, as after a crash.
func (n *incarnation) stopCleanly() {
	n.isStopping.Store(true)
	defer n.abort(errStopping)
	// A commit whose outcome is unknown returns only when the incarnation ends.
	defer time.AfterFunc(handoverTimeout, func() { n.abort(errStopping) }).Stop()
	lastMoveTime := time.Now().Add(handoverTimeout - lastMoveDuration)
	clock.Sleep(n.ctx, handoverDelay)
	startTime := time.Now()
	movedCount, err := n.handOverRegions(lastMoveTime)
	n.server.logger.Info("handed regions over", "region_count", movedCount, "duration", time.Since(startTime), "error", err)
}

// handOverRegions repeats its pass while that moves a region, because a transition that
// was in progress may have left or added one. It returns the first error of the last pass.
func (n *incarnation) handOverRegions(lastMoveTime time.Time) (movedCount int, err error) {
	ctx, cancel := context.WithTimeout(n.ctx, findLeaderTimeout)
	defer cancel()
	if _, err := n.server.coordinators.FindLeader(ctx); err != nil {
		return 0, err // The whole cluster may be stopping.
	}
	for {
		regions := n.index.Load().sorted
		targetIDs, slots, startTime := n.selectHandoverTargets(regions), make(chan struct{}, handoverStreamCount), time.Now()
		var calledCount atomic.Int64
		_, errs := syncutil.CallEach(regions, maxHandoverStreamCount, func(owned *ownedRegion) (*pb.Empty, error) {
			dueTime := startTime.Add(handoverSchedule * time.Duration(calledCount.Add(1)) / time.Duration(len(regions)))
			select {
			case slots <- struct{}{}:
				defer func() { <-slots }()
			case <-time.After(time.Until(dueTime)):
			}
			if time.Now().After(lastMoveTime) {
				return nil, errHandoverTimeout
			}
			moved := &pb.RegionTarget{RegionId: owned.route.RegionId, Epoch: owned.route.Epoch}
			return n.handOverRegion(n.ctx, moved, targetIDs[owned], 0)
		})
		errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
		movedCount += len(regions) - len(errs)
		if len(errs) == len(regions) || n.ctx.Err() != nil {
			return movedCount, cmp.Or(errs...)
		}
	}
}

// selectHandoverTargets gives each region to the server with its standby, or above the limit of that one to the
// candidate with the fewest regions. The regions without a choice count first.
func (n *incarnation) selectHandoverTargets(regions []*ownedRegion) map[*ownedRegion]uint64 {
	s, snapshot := n.server, n.server.catalog.GetSnapshot()
	regionCount, ownedCounts, targetIDs := 0, map[uint64]int{}, map[*ownedRegion]uint64{}
	for _, table := range snapshot.ListTables() {
		for route := range snapshot.IterateRoutes(table.Id) {
			regionCount++
			ownedCounts[route.ServerId]++
		}
	}
	limit := placement.ComputeSuccessorLimit(regionCount, len(slices.DeleteFunc(snapshot.ListServers(), s.isExcludedAsSuccessor)))
	for _, hasChoice := range []bool{false, true} {
		for _, owned := range regions {
			candidates := s.listSuccessorCandidates(owned)
			if len(candidates) == 0 || len(candidates) > 1 != hasChoice {
				continue
			}
			targetID := n.feeder.getStandbyServerID(owned)
			if !containsServer(candidates, targetID) {
				targetID = s.selectSuccessor(owned, candidates)
			}
			if ownedCounts[targetID] >= limit {
				targetID = slices.MinFunc(candidates, func(a, b *pb.Server) int { return cmp.Compare(ownedCounts[a.Id], ownedCounts[b.Id]) }).Id
			}
			targetIDs[owned] = targetID
			ownedCounts[targetID]++
		}
	}
	return targetIDs
}

// handOverRegion moves a region without copying its files. With a preferredOwnerID of zero it keeps the preferred
// owner, so that the region returns after a restart. A successor outside the replica set joins it, as in a recovery.
func (n *incarnation) handOverRegion(ctx context.Context, moved *pb.RegionTarget, successorID, preferredOwnerID uint64) (*pb.Empty, error) {
	s := n.server
	successor := s.catalog.GetSnapshot().GetServer(successorID)
	if s.isExcludedAsSuccessor(successor) || !n.log.GetHealth().IsWritable {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "hand region %d over to server %d: too few servers are live and active", moved.GetRegionId(), successorID)
	}
	targets := []*pb.RegionTarget{moved}
	s.cancelMoveCopies(targets, true)
	return s.runTransition(targets, func(regions []*ownedRegion) error {
		owned := regions[0]
		if err := owned.FlushUnpaced(ctx); err != nil {
			return translateError(err)
		}
		return owned.transferOwnership(ctx, successor, cmp.Or(preferredOwnerID, placement.GetPreferredOwner(owned.GetManifest().ReplicaServerIds)))
	})
}

// waitForClientsToLeave keeps the ports open after the last incarnation has ended. A client
// with a stale route then gets a redirect, where a refused connection would make it wait for
// its poll. It disconnects when that poll reports the fence. Peers meanwhile move their logs
// to other replicas without a failed write.
func (s *Server) waitForClientsToLeave() {
	ctx, cancel := context.WithTimeout(context.Background(), lingerTimeout)
	defer cancel()
	for clock.Sleep(ctx, lingerPollInterval) {
		if !s.GetCatalog().GetServer(s.serverID).GetLive() && s.clientServer.GetConnectionCount() == 0 {
			return
		}
	}
}
