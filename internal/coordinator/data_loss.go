package coordinator

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/wal"
)

// maxAbandonmentWait bounds the wait for the leases of fenced incarnations, which may await other servers.
const maxAbandonmentWait = 5 * time.Second

// storedDeclaration is what remains to do after storeDeclaration.
type storedDeclaration struct {
	// losesData is set if the operator has accepted that writes can be lost.
	losesData bool
	// coversAbsentServer is set if a named server is down, or another one is declared gone. Otherwise
	// only abandonMissingData can drop data, and it refuses a declaration that drops none.
	coversAbsentServer bool
	// servers is in the order of the declaration's names.
	servers []*pb.Server
	// scope is the same for all attempts of the request.
	scope *pb.DeclarationScope
}

// newServerRequest returns the part of request for its server at index, since a request id permits
// one update. The first part is subject to a stored refusal of request.
func newServerRequest(request *pb.AdminRequest, index int) *pb.AdminRequest {
	return &pb.AdminRequest{RequestId: request.RequestId + uint64(index)}
}

// acceptDataLoss is a declaration of one server that accepts a loss.
func (a *admin) acceptDataLoss(ctx context.Context, request *pb.AdminRequest, name string) error {
	_, err := a.applyDeclaration(ctx, request, &pb.DeclareGone{Names: []string{name}, AcceptDataLoss: true})
	return err
}

// applyDeclaration records that recovery need not wait for the servers that are down. It
// applies an accepted loss before it returns, because a server's next start ends the record.
func (a *admin) applyDeclaration(ctx context.Context, request *pb.AdminRequest, declaration *pb.DeclareGone) (consequence string, err error) {
	if err := a.awaitReportsOrFences(ctx, declaration.Names); err != nil {
		return "", err
	}
	stored, err := a.storeDeclaration(ctx, request, declaration)
	if err != nil {
		return "", err
	}
	if slices.ContainsFunc(stored.servers, func(server *pb.Server) bool { return !server.Live }) {
		for deadline := time.Now().Add(maxAbandonmentWait); queryCluster(a.tracker, clusterView.hasUnexpiredFence) && time.Now().Before(deadline); {
			if !clock.Sleep(ctx, recoveryRetryInterval) {
				return "", ctx.Err()
			}
		}
		if err := a.abandonLogRecords(ctx); err != nil {
			return "", err
		}
	}
	// The last part has the outcome of the whole. A late attempt must not drop what has gone missing since.
	last := newServerRequest(request, len(stored.servers))
	isFinal, err := a.hasFinalOutcome(ctx, last)
	if err == nil && !isFinal && stored.losesData {
		err = a.abandonMissingData(ctx, stored)
	}
	return stored.scope.Proposal.Consequence, a.finalizeOutcome(ctx, last, err)
}

// awaitReportsOrFences returns when each live server of names has answered, is fenced, or is marked
// unreachable. A crashed server is live until its fence, and a live one needs an accepted loss.
func (a *admin) awaitReportsOrFences(ctx context.Context, names []string) error {
	return retryOperation(ctx, func() error {
		for _, server := range a.tracker.directory.ListServers() {
			if server.Live && !server.IsUnreachable && slices.Contains(names, server.Name) {
				callCtx, cancel := context.WithTimeout(ctx, unreachableTimeout)
				_, err := a.caller.fetchReport(callCtx, server.Incarnation, &pb.ServerReportRequest{})
				cancel()
				if err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// storeDeclaration runs for one request at a time, so that concurrent requests cannot
// each rely on a copy that the other gives up.
func (a *admin) storeDeclaration(ctx context.Context, request *pb.AdminRequest, declaration *pb.DeclareGone) (stored storedDeclaration, err error) {
	if err := a.serverStateLock.Acquire(ctx, 1); err != nil {
		return stored, err
	}
	defer a.serverStateLock.Release(1)
	if err := a.tracker.mirror.Sync(ctx); err != nil {
		return stored, err
	}
	assessed := a.tracker.directory.ListServers()
	var maxIncarnation uint64
	for _, server := range assessed {
		maxIncarnation = max(maxIncarnation, server.Incarnation)
	}
	for _, name := range declaration.Names {
		server, err := a.findServer(name)
		if err != nil {
			return stored, err
		}
		stored.servers = append(stored.servers, server)
	}
	proposal, err := a.status.assessDeclaration(ctx, stored.servers)
	if err != nil {
		return stored, err
	}
	isRepeated, err := a.hasFinalOutcome(ctx, request)
	if err != nil {
		return stored, err
	}
	if cause := a.tracker.describeHiddenDisks(stored.servers); cause != nil && (proposal.Declaration.AcceptDataLoss || declaration.AcceptDataLoss) && !isRepeated {
		return stored, rpc.Errorf(rpc.CodeInvalid, "nothing was changed, because %s", strings.Join(cause, "; "))
	}
	if err := noderpc.CheckDeclaration(declaration, proposal); err != nil && !isRepeated {
		return stored, err
	}
	stored.scope, err = resolveOnce(ctx, a, request.RequestId, func() (*pb.DeclarationScope, error) {
		return &pb.DeclarationScope{MaxIncarnation: maxIncarnation, Proposal: proposal, AcceptsDisks: len(listProvisionalServers(stored.servers)) > 0}, nil
	})
	if err != nil {
		return stored, err
	}
	maxIncarnation = stored.scope.MaxIncarnation
	stored.losesData = declaration.AcceptDataLoss && (proposal.Declaration.AcceptDataLoss || stored.scope.Proposal.Declaration.AcceptDataLoss)
	stored.coversAbsentServer = slices.ContainsFunc(assessed, (*pb.Server).GetIsDeclaredGone) ||
		slices.ContainsFunc(stored.servers, func(server *pb.Server) bool { return !server.Live })
	if stored.losesData && stored.coversAbsentServer && !isRepeated {
		if err := a.markFollowersIncomplete(ctx); err != nil {
			return stored, err
		}
		if err := a.acceptLossOfGoneServers(ctx, assessed, maxIncarnation); err != nil {
			return stored, err
		}
	}
	for index, server := range stored.servers {
		part := newServerRequest(request, index)
		err := a.getRequestStore(part).UpdateServer(ctx, server.Id, func(current *pb.Server) error {
			switch {
			case server.Live && current.DiskIncarnation <= maxIncarnation:
				current.FormerDisks = nil
			case server.Live: // Only the marker is stored.
			case current.Incarnation > maxIncarnation:
				return rpc.Errorf(rpc.CodeInvalid, "server %q has started again; check the status before you declare it gone", server.Name)
			case declaration.AcceptDataLoss:
				current.IsDeclaredGone, current.DataLossAccepted, current.MaxAcceptedIncarnation = true, true, maxIncarnation
			default:
				current.IsDeclaredGone = true
			}
			return nil
		})
		if err := a.finalizeOutcome(ctx, part, err); err != nil {
			return stored, err
		}
		if !server.Live && declaration.AcceptDataLoss {
			a.events.recordEvent("accept-data-loss", server.Name, "an operator declared the copies on %s lost", server.Name)
		} else if !server.Live {
			a.events.recordEvent("declare-gone", server.Name, "an operator declared %s gone", server.Name)
		} else if server.IsProvisional() && server.DiskIncarnation <= maxIncarnation {
			a.events.recordEvent("accept-disks", server.Name, "an operator declared the former disks of %s gone", server.Name)
		}
	}
	return stored, a.tracker.mirror.Sync(ctx)
}

// acceptLossOfGoneServers extends an accepted loss to those of assessed that were declared
// gone before, since its assessment has counted none of their copies.
func (a *admin) acceptLossOfGoneServers(ctx context.Context, assessed []*pb.Server, maxIncarnation uint64) error {
	for _, server := range assessed {
		if !server.IsDeclaredGone {
			continue
		}
		err := a.store.UpdateServer(ctx, server.Id, func(current *pb.Server) error {
			if current.Incarnation == server.Incarnation && server.Incarnation <= maxIncarnation {
				current.DataLossAccepted, current.MaxAcceptedIncarnation = true, maxIncarnation
			}
			return nil
		})
		if err != nil && !errors.Is(err, metastore.ErrNotFound) {
			return err
		}
	}
	return nil
}

// markFollowersIncomplete precedes a declaration that can lose writes, because the progress of
// a replication would go on claiming them.
func (a *admin) markFollowersIncomplete(ctx context.Context) error {
	followers := slices.DeleteFunc(a.tracker.getCatalog().ListTables(), func(table *pb.Table) bool { return table.Follower == nil || table.Follower.MayHaveLostData })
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
