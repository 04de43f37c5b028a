package server

import (
	"cmp"
	"context"
	"errors"
	"slices"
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
	// findLeaderTimeout bounds the check that the metastore can commit those moves.
	findLeaderTimeout = 500 * time.Millisecond
	// handoverStreamCount is the number of concurrent moves. Each flushes one memtable.
	handoverStreamCount = 3
	// lingerTimeout covers the fence, and the replies to the polls that report it.
	lingerTimeout      = catalog.DepartureSpread + 100*time.Millisecond
	lingerPollInterval = 10 * time.Millisecond
)

var errStopping = rpc.Errorf(rpc.CodeUnavailable, "the server is stopping")

// stopCleanly moves the regions to their successors, and ends the incarnation. The
// coordinators recover any region that remains, as after a crash.
func (n *incarnation) stopCleanly() {
	n.isStopping.Store(true)
	defer n.abort(errStopping)
	// A commit whose outcome is unknown returns only when the incarnation ends.
	defer time.AfterFunc(handoverTimeout, func() { n.abort(errStopping) }).Stop()
	clock.Sleep(n.ctx, handoverDelay)
	startTime := time.Now()
	movedCount, err := n.handOverRegions()
	n.server.logger.Info("handed regions over", "region_count", movedCount, "duration", time.Since(startTime), "error", err)
}

// handOverRegions repeats its pass while that moves a region, because a transition that
// was in progress may have left or added one. It returns the first error of the last pass.
func (n *incarnation) handOverRegions() (movedCount int, err error) {
	ctx, cancel := context.WithTimeout(n.ctx, findLeaderTimeout)
	defer cancel()
	if _, err := n.server.coordinators.FindLeader(ctx); err != nil {
		return 0, err // The whole cluster may be stopping.
	}
	for {
		regions := n.index.Load().sorted
		_, errs := syncutil.CallEach(regions, handoverStreamCount, n.handOverToSuccessor)
		errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
		movedCount += len(regions) - len(errs)
		if len(errs) == len(regions) || n.ctx.Err() != nil {
			return movedCount, cmp.Or(errs...)
		}
	}
}

func (n *incarnation) handOverToSuccessor(owned *ownedRegion) (*pb.Empty, error) {
	s := n.server
	successor := s.directory.GetServer(s.selectSuccessor(owned))
	if successor == nil || !n.log.GetHealth().IsWritable {
		return nil, errors.New("too few servers are live and active")
	}
	return s.handOverRegion(n.ctx, &pb.RegionTarget{RegionId: owned.route.RegionId, Epoch: owned.route.Epoch}, successor)
}

// handOverRegion moves a region to another server of its replica set, at a stop or an eviction. It
// keeps the preferred owner, so that the region returns afterwards.
func (s *Server) handOverRegion(ctx context.Context, moved *pb.RegionTarget, target *pb.Server) (*pb.Empty, error) {
	s.cancelMoveCopies([]*pb.RegionTarget{moved}, true)
	return s.runTransition([]*pb.RegionTarget{moved}, func(regions []*ownedRegion) error {
		owned := regions[0]
		replicaIDs := owned.GetManifest().ReplicaServerIds
		if target.Id == s.serverID || !slices.Contains(replicaIDs, target.Id) {
			return rpc.Errorf(rpc.CodeUnavailable, "hand region %d over: server %d is no other member of the replica set %v", moved.RegionId, target.Id, replicaIDs)
		}
		if err := owned.FlushUnpaced(ctx); err != nil {
			return translateError(err)
		}
		return owned.transferOwnership(ctx, target, placement.GetPreferredOwner(replicaIDs))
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
