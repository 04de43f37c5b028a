package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
	"github.com/kobalt-grid/regiondb/internal/replication/wal"
)

// declareGone ends the wait for the named servers, and returns what that can lose.
func (a *admin) declareGone(ctx context.Context, request *pb.AdminRequest) (consequence string, err error) {
	declaration := &pb.DeclareGone{AcceptDataLoss: request.GetDeclareGone().GetAcceptDataLoss()}
	for _, name := range request.GetDeclareGone().GetNames() {
		// A coordinator and a server on one machine have the same default name.
		isCoordinator := slices.ContainsFunc(a.coordinators, func(c *pb.Coordinator) bool { return c.Name == name })
		if _, err := a.findServer(name); (err == nil || !isCoordinator) && !slices.Contains(declaration.Names, name) {
			declaration.Names = append(declaration.Names, name)
		}
	}
	if len(request.GetDeclareGone().GetNames()) == 0 {
		return "", rpc.Errorf(rpc.CodeInvalid, "the declaration names no node")
	}
	if len(declaration.Names) == 0 {
		return "Nothing was changed: the metastore serves, and awaits no coordinator.", nil
	}
	return a.applyDeclaration(ctx, request, declaration)
}

// addProposal proposes to declare gone the awaited servers that are down. Once they all are, it
// proposes to accept their loss, and then that of the live servers that lack their data.
func (r *statusReporter) addProposal(ctx context.Context, status *pb.ClusterStatus, blockers []blocker) {
	var awaitedIDs, lackingIDs []uint64
	for _, current := range blockers {
		awaitedIDs, lackingIDs = append(awaitedIDs, current.serverIDs...), append(lackingIDs, current.lackingIDs...)
	}
	var down, gone, lacking []*pb.Server
	for _, serverStatus := range status.Servers {
		switch server := serverStatus.Server; {
		case server.DataLossAccepted || !slices.Contains(awaitedIDs, server.Id):
		case server.IsDeclaredGone:
			gone = append(gone, server)
		case !server.Live:
			down = append(down, server)
		case slices.Contains(lackingIDs, server.Id):
			lacking = append(lacking, server)
		}
	}
	servers := down
	if len(servers) == 0 {
		servers = gone
	}
	if len(servers) == 0 {
		servers = lacking
	}
	if len(servers) == 0 {
		return
	}
	proposal, err := r.assessDeclaration(ctx, servers)
	if err != nil && ctx.Err() == nil {
		r.config.Logger.Warn("the status omits the proposal", "error", err)
	}
	if !proposal.GetDeclaration().GetAcceptDataLoss() || r.tracker.describeHiddenDisks(servers) == nil {
		status.Proposal = proposal
	}
}

// assessDeclaration says what is lost if the copies on servers are gone.
func (r *statusReporter) assessDeclaration(ctx context.Context, servers []*pb.Server) (*pb.DeclarationProposal, error) {
	isGone := func(serverID uint64) bool {
		server := r.tracker.directory.GetServer(serverID)
		return server == nil || server.IsGone() || slices.ContainsFunc(servers, func(named *pb.Server) bool { return named.Id == serverID && !named.Live })
	}
	copies, err := r.countRemainingCopies(ctx, isGone)
	if err != nil {
		return nil, err
	}
	provisional, isAwaited := listProvisionalServers(servers), false
	if len(provisional) > 0 {
		if isAwaited, err = r.awaitsFormerDisks(ctx, provisional); err != nil {
			return nil, err
		}
	}
	proposal := &pb.DeclarationProposal{Declaration: &pb.DeclareGone{}}
	for _, server := range servers {
		proposal.Declaration.Names = append(proposal.Declaration.Names, server.Name)
	}
	switch liveIndex := slices.IndexFunc(servers, func(server *pb.Server) bool { return server.Live && (isAwaited || !server.IsProvisional()) }); {
	case liveIndex >= 0:
		proposal.Declaration.AcceptDataLoss = true
		proposal.Consequence = fmt.Sprintf("Acknowledged writes can be lost: %s is live, so the declaration drops the files and log records "+
			"that it should hold and that no server has.", servers[liveIndex].Name)
	case copies.lostFileCount > 0 || copies.lostLogCount > 0:
		proposal.Declaration.AcceptDataLoss = true
		proposal.Consequence = fmt.Sprintf("Acknowledged writes can be lost: no other server has a copy of %s, or a verifiable copy of parts of %s.",
			english.Plural(copies.lostFileCount, "file", ""), english.Plural(copies.lostLogCount, "log", ""))
		if copies.lostLogCount > 0 {
			proposal.Consequence += " Make sure that these servers are stopped, and not only unreachable: " +
				"together they can go on serving regions that then have a second owner."
		}
	case len(provisional) > 0:
		proposal.Consequence = "The present disks have a copy of every file and log, and then take writes. " +
			"Nothing is lost, unless these servers later return to their former disks together."
	default:
		proposal.Consequence = fmt.Sprintf("Every acknowledged write was also stored on at least %s. "+
			"Nothing is lost, unless all those other disks were damaged or replaced by older copies.", english.Plural(copies.minCount, "other server", ""))
	}
	return proposal, nil
}

// remainingCopies summarizes the copies that a declaration leaves.
type remainingCopies struct {
	// minCount is the fewest copies of any file or part of a log.
	minCount                    int
	lostFileCount, lostLogCount int
}

// countRemainingCopies asks the live holders of all data that has a copy on a gone server.
func (r *statusReporter) countRemainingCopies(ctx context.Context, isGone func(serverID uint64) bool) (remainingCopies, error) {
	listFiles := func(c clusterView) (files []*pb.StoredFile) {
		for _, serverID := range slices.Sorted(maps.Keys(c.Servers)) {
			if isGone(serverID) {
				files = append(files, c.listFiles(serverID)...)
			}
		}
		return files
	}
	copies := remainingCopies{minCount: placement.ReplicaCount}
	// A holder that does not answer counts as a copy: nothing is dropped without its answer.
	survey, _ := r.caller.surveyCopies(ctx, queryCluster(r.tracker, listFiles), copyCheckTimeout, (*pb.Server).GetLive)
	// The holders may have deleted a file that a compaction has replaced meanwhile.
	if err := r.tracker.mirror.Sync(ctx); err != nil {
		return copies, err
	}
	lostFiles := map[fileID]bool{}
	for _, file := range queryCluster(r.tracker, listFiles) {
		count := len(slices.DeleteFunc(slices.Clone(file.ReplicaServerIds), func(serverID uint64) bool {
			return isGone(serverID) || survey.defects[serverID][getFileID(file)] == copyAbsent
		}))
		if copies.minCount = min(copies.minCount, count); count == 0 {
			lostFiles[getFileID(file)] = true
		}
	}
	copies.lostFileCount = len(lostFiles)
	incarnations := queryCluster(r.tracker, func(c clusterView) []uint64 { return slices.Sorted(maps.Keys(c.regionsByLog)) })
	counts, errs := syncutil.CallEach(incarnations, maxConcurrentCallCount, func(incarnation uint64) (int, error) {
		return wal.CountRemainingCopies(ctx, r.logs, incarnation, isGone)
	})
	for _, count := range counts {
		if copies.minCount = min(copies.minCount, count); count == 0 {
			copies.lostLogCount++
		}
	}
	return copies, cmp.Or(cmp.Or(errs...), ctx.Err())
}
