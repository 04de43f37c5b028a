package coordinator

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// gatedMember is a Metastore with a disk and peers of its own. *etcd.Member documents the methods.
type gatedMember interface {
	IsReady() bool
	GetClusterID() uint64
	GetImpairment() string
	GetDiskImpairment() string
	ListUnreachableVoters() []string
	VerifyDatabase(ctx context.Context) error
}

func (c *Coordinator) registerHandlers(server *rpc.Server) {
	feed := &catalogFeed{tracker: c.tracker, counters: &c.counters}
	server.HandleAsync(noderpc.PollCatalog.Method, feed.handlePoll)
	noderpc.GetCatalogVersion.Handle(server, c.handleGetCatalogVersion)
	noderpc.ListFileReferences.Handle(server, c.handleListFileReferences)
	noderpc.ListRepairParts.Handle(server, c.handleListRepairParts)
	noderpc.CheckLeader.Handle(server, func(context.Context, *pb.Empty) (*pb.Empty, error) {
		_, err := c.getLeader()
		return &pb.Empty{}, err
	})
	noderpc.GetOwnStatus.Handle(server, c.getOwnStatus)
	noderpc.Admin.Handle(server, c.handleAdmin)
	// The methods of the client port precede those of package noderpc.
	for method := rpc.Method(1); method < noderpc.PollCatalog.Method; method++ {
		server.Handle(method, func(call *rpc.Call) {
			c.counters.ClientRequestCount.Add(1)
			call.ReplyError(rpc.Errorf(rpc.CodeInvalid, "%s is a coordinator; clients connect to region servers", c.config.Name))
		})
	}
}

// getLeader fails until the mirror has every snapshot part. Until then, a leader only recovers servers.
func (c *Coordinator) getLeader() (*leader, error) {
	if leader := c.leader.Load(); leader != nil && leader.tasks.ctx.Err() == nil && c.tracker.mirror.HasAllParts() {
		return leader, nil
	}
	return nil, c.newNotLeaderError()
}

func (c *Coordinator) newNotLeaderError() error {
	return rpc.Errorf(rpc.CodeNotLeader, "coordinator %s is not the leader", c.config.Name)
}

func (c *Coordinator) handleAdmin(ctx context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
	c.counters.AdminRequestCount.Add(1)
	leader, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	ctx, cancel := syncutil.LinkContexts(ctx, leader.tasks.ctx)
	defer cancel()
	response, err := leader.admin.executeRequest(ctx, request)
	if err != nil && leader.tasks.ctx.Err() != nil {
		return nil, c.newNotLeaderError()
	}
	return response, err
}

func (c *Coordinator) handleGetCatalogVersion(ctx context.Context, _ *pb.Empty) (*pb.CatalogDelta, error) {
	if err := c.tracker.mirror.Sync(ctx); err != nil {
		return nil, err
	}
	return &pb.CatalogDelta{Version: c.GetCatalog().GetVersion()}, nil
}

func (c *Coordinator) handleListFileReferences(ctx context.Context, request *pb.ListFileReferencesRequest) (*pb.ListFileReferencesResponse, error) {
	if err := c.tracker.mirror.WaitForParts(ctx); err != nil {
		return nil, err
	}
	if err := c.tracker.mirror.Sync(ctx); err != nil {
		return nil, err
	}
	// The empty list of a new or rolled-back metastore would make the caller delete every file.
	if queryCluster(c.tracker, func(c clusterView) bool { return c.Servers[request.ServerId] == nil }) {
		return nil, rpc.Errorf(rpc.CodeNotFound, "coordinator %s has no record of server %d", c.config.Name, request.ServerId)
	}
	manifests := queryCluster(c.tracker, func(c clusterView) []*pb.Manifest { return c.listManifestsOfHolder(request.ServerId) })
	// With a damaged database, this member may have refused a commit that the others applied.
	if member, hasGate := c.config.Metastore.(gatedMember); hasGate {
		if err := member.VerifyDatabase(ctx); err != nil {
			return nil, err
		}
	}
	return &pb.ListFileReferencesResponse{Files: listHeldFiles(manifests, request.ServerId)}, nil
}

// getOwnStatus serves noderpc.GetOwnStatus.
func (c *Coordinator) getOwnStatus(context.Context, *pb.Empty) (*pb.CoordinatorStatus, error) {
	status := &pb.CoordinatorStatus{Version: clusterversion.GetOwnVersion(), Rack: c.config.Rack}
	if member, hasGate := c.config.Metastore.(gatedMember); hasGate {
		status.IsJoining = !member.IsReady() || member.GetDiskImpairment() != ""
		status.Impairment, status.UnreachableCoordinators = member.GetImpairment(), member.ListUnreachableVoters()
	}
	return status, nil
}
