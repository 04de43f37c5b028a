package coordinator

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
	"github.com/kobalt-grid/regiondb/internal/replication/wal"
)

// declareGone accepts the loss of the named servers' copies, and returns what that can lose.
func (a *admin) declareGone(ctx context.Context, request *pb.AdminRequest) (consequence string, err error) {
	declaration := request.GetDeclareGone()
	var servers []*pb.Server
	for _, name := range declaration.GetNames() {
		server, err := a.findServer(name)
		// A coordinator and a server on one machine have the same default name.
		isCoordinator := slices.ContainsFunc(a.coordinators, func(c *pb.Coordinator) bool { return c.Name == name })
		if err == nil {
			servers = append(servers, server)
		} else if !isCoordinator {
			return "", err
		}
	}
	if len(declaration.GetNames()) == 0 {
		return "", rpc.Errorf(rpc.CodeInvalid, "the declaration names no node")
	}
	if len(servers) == 0 {
		return "Nothing was changed: the metastore serves, and awaits no coordinator.", nil
	}
	proposal, err := a.status.assessDeclaration(ctx, servers)
	if err != nil {
		return "", err
	}
	if err := noderpc.CheckDeclaration(declaration, proposal); err != nil {
		return "", err
	}
	for index, server := range servers {
		// A request id permits one update. The first is subject to a stored refusal of request.
		if err := a.executeOnce(ctx, &pb.AdminRequest{
			RequestId: request.RequestId + uint64(index),
			Operation: &pb.AdminRequest_AcceptDataLoss{AcceptDataLoss: &pb.AcceptDataLoss{Server: server.Name}},
		}, &pb.AdminResponse{}); err != nil {
			return "", err
		}
	}
	return proposal.Consequence, nil
}

// addProposal proposes to declare gone those of absentHolderIDs that are down.
func (r *statusReporter) addProposal(ctx context.Context, status *pb.ClusterStatus, absentHolderIDs []uint64) {
	var servers []*pb.Server
	for _, serverStatus := range status.Servers {
		if server := serverStatus.Server; !server.Live && !server.DataLossAccepted && slices.Contains(absentHolderIDs, server.Id) {
			servers = append(servers, server)
		}
	}
	if len(servers) == 0 {
		return
	}
	proposal, err := r.assessDeclaration(ctx, servers)
	if err != nil && ctx.Err() == nil {
		r.config.Logger.Warn("the status omits the proposal", "error", err)
	}
	status.Proposal = proposal
}

// assessDeclaration says what is lost if the copies on servers are gone.
func (r *statusReporter) assessDeclaration(ctx context.Context, servers []*pb.Server) (*pb.DeclarationProposal, error) {
	isGone := func(serverID uint64) bool {
		server := r.tracker.directory.GetServer(serverID)
		return server == nil || server.DataLossAccepted || slices.ContainsFunc(servers, func(named *pb.Server) bool { return named.Id == serverID })
	}
	copies, err := r.countRemainingCopies(ctx, servers, isGone)
	if err != nil {
		return nil, err
	}
	proposal := &pb.DeclarationProposal{Declaration: &pb.DeclareGone{}}
	for _, server := range servers {
		proposal.Declaration.Names = append(proposal.Declaration.Names, server.Name)
	}
	switch liveIndex := slices.IndexFunc(servers, (*pb.Server).GetLive); {
	case liveIndex >= 0:
		proposal.Declaration.AcceptDataLoss = true
		proposal.Consequence = fmt.Sprintf("Acknowledged writes can be lost: %s is live, so the declaration drops the files and log records "+
			"that it should hold and that no server has.", servers[liveIndex].Name)
	case copies.lostFileCount > 0 || copies.lostLogCount > 0:
		proposal.Declaration.AcceptDataLoss = true
		proposal.Consequence = fmt.Sprintf("Acknowledged writes can be lost: no other server has a copy of %s and of parts of %s.",
			english.Plural(copies.lostFileCount, "file", ""), english.Plural(copies.lostLogCount, "log", ""))
		if copies.lostLogCount > 0 {
			proposal.Consequence += " Make sure that these servers are stopped, and not only unreachable: " +
				"together they can go on serving regions that then have a second owner."
		}
	default:
		proposal.Consequence = fmt.Sprintf("Every acknowledged write was also stored on at least %s. "+
			"Nothing is lost, unless all those other disks were emptied or replaced by older copies.", english.Plural(copies.minCount, "other server", ""))
	}
	return proposal, nil
}

// remainingCopies summarizes the copies that a declaration leaves.
type remainingCopies struct {
	// minCount is the fewest copies of any file or part of a log.
	minCount                    int
	lostFileCount, lostLogCount int
}

func (r *statusReporter) countRemainingCopies(ctx context.Context, servers []*pb.Server, isGone func(serverID uint64) bool) (remainingCopies, error) {
	copies := remainingCopies{minCount: placement.ReplicaCount}
	isLost := func(holderIDs []uint64) bool {
		count := len(slices.DeleteFunc(slices.Clone(holderIDs), isGone))
		copies.minCount = min(copies.minCount, count)
		return count == 0
	}
	var incarnations []uint64
	r.tracker.viewCluster(func(c clusterView) {
		lostFiles := map[fileID]bool{}
		for _, server := range servers {
			for _, file := range c.listFiles(server.Id) {
				if isLost(file.ReplicaServerIds) {
					lostFiles[getFileID(file)] = true
				}
			}
		}
		copies.lostFileCount, incarnations = len(lostFiles), slices.Sorted(maps.Keys(c.regionsByLog))
	})
	deadLogs := r.deadLogs.health.Clone()
	for _, incarnation := range incarnations {
		holders, err := wal.ListHolders(ctx, r.logs, incarnation)
		if err != nil {
			return copies, err
		}
		// The other holders of an awaited segment have answered that they lack it.
		if health := deadLogs[incarnation]; len(health.blocker.serverIDs) > 0 && !health.isUndecided {
			holders = append(holders, health.blocker.serverIDs)
		}
		if slices.ContainsFunc(holders, isLost) {
			copies.lostLogCount++
		}
	}
	return copies, nil
}
