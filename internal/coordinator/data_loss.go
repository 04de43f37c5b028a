package coordinator

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/wal"
)

// maxAbandonmentWait bounds the wait for the recoveries that apply an accepted
// loss, because they may await other servers.
const maxAbandonmentWait = 5 * time.Second

// acceptDataLoss records that recovery need not wait for a server that is down.
// It applies the loss before it returns, because the server's next start ends the record.
func (a *admin) acceptDataLoss(ctx context.Context, request *pb.AdminRequest, name string) error {
	server, err := a.findServer(name)
	if err == nil {
		err = a.markFollowersIncomplete(ctx, request, server)
	}
	if err != nil {
		return err
	}
	if server.Live {
		return a.abandonMissingData(ctx, server)
	}
	err = a.getRequestStore(request).UpdateServer(ctx, server.Id, func(server *pb.Server) error {
		if server.Live {
			return rpc.Errorf(rpc.CodeInvalid, "server %q has started again; check the status before you accept a loss", name)
		}
		server.DataLossAccepted = true
		return nil
	})
	if err != nil {
		return err
	}
	a.events.recordEvent("accept-data-loss", name, "an operator declared the copies on %s lost", name)
	if err := a.tracker.mirror.Sync(ctx); err != nil {
		return err
	}
	isPending := func(c clusterView) bool { return c.hasUnexpiredFence() || len(c.listOwnersOfLostFiles(server.Id)) > 0 }
	for deadline := time.Now().Add(maxAbandonmentWait); queryCluster(a.tracker, isPending) && time.Now().Before(deadline); {
		if !clock.Sleep(ctx, recoveryRetryInterval) {
			return ctx.Err()
		}
	}
	return a.abandonLogRecords(ctx)
}

// markFollowersIncomplete precedes a declaration that can lose writes, because the progress of
// a replication would go on claiming them.
func (a *admin) markFollowersIncomplete(ctx context.Context, request *pb.AdminRequest, server *pb.Server) error {
	followers := slices.DeleteFunc(a.tracker.getCatalog().ListTables(), func(table *pb.Table) bool { return table.Follower == nil })
	if isFinal, err := a.hasFinalOutcome(ctx, request); isFinal || err != nil || len(followers) == 0 {
		return err
	}
	proposal, err := a.status.assessDeclaration(ctx, []*pb.Server{server})
	if err != nil || !proposal.Declaration.AcceptDataLoss {
		return err
	}
	for _, follower := range followers {
		_, err := a.store.UpdateTable(ctx, follower.Id, func(table *pb.Table) error {
			if table.Follower != nil {
				table.Follower.MayHaveLostData = true
			}
			return nil
		})
		if err != nil && !errors.Is(err, metastore.ErrNotFound) {
			return err
		}
	}
	return nil
}

func (c clusterView) hasUnexpiredFence() bool {
	for id, incarnation := range c.Incarnations {
		if incarnation.State != pb.Incarnation_STATE_LIVE && !c.isExpired(id) {
			return true
		}
	}
	return false
}

// abandonLogRecords drops, from the dead logs that regions need, the records whose
// every copy is declared lost.
func (a *admin) abandonLogRecords(ctx context.Context) error {
	var incarnations []uint64
	a.tracker.viewCluster(func(c clusterView) {
		for id := range c.Incarnations {
			if c.isExpired(id) && len(c.regionsByLog[id]) > 0 {
				incarnations = append(incarnations, id)
			}
		}
	})
	for _, incarnation := range incarnations {
		err := wal.Recover(ctx, a.logs, incarnation)
		for errors.Is(err, metastore.ErrConflict) {
			err = wal.Recover(ctx, a.logs, incarnation)
		}
		if _, isAwaiting := errors.AsType[*wal.AwaitError](err); err != nil && !isAwaiting && !errors.Is(err, metastore.ErrNotFound) {
			return err
		}
	}
	return nil
}

// abandonFiles fences the live owners of regions with a file whose every copy is
// declared lost. Their recovery removes the file from the manifest.
func (a *admin) abandonFiles(ctx context.Context, serverID uint64) error {
	for incarnation := range queryCluster(a.tracker, func(c clusterView) map[uint64]bool { return c.listOwnersOfLostFiles(serverID) }) {
		if err := a.recovery.fenceIncarnation(ctx, incarnation, "it must reopen a region without a lost file"); err != nil {
			return err
		}
	}
	return nil
}

// listOwnersOfLostFiles returns the incarnations that own a region on serverID with a
// file whose every copy is declared lost.
func (c clusterView) listOwnersOfLostFiles(serverID uint64) map[uint64]bool {
	owners := map[uint64]bool{}
	for regionID := range c.regionsByHolder[serverID] {
		for _, reference := range c.Regions[regionID].Manifest.ListAllFiles() {
			if planning.IsFileLost(reference.File, c.Servers) {
				owners[c.Regions[regionID].Route.Incarnation] = true
			}
		}
	}
	return owners
}
