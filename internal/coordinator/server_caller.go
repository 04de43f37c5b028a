package coordinator

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// serverCaller calls live incarnations.
type serverCaller struct {
	tracker *tracker
	pool    *rpc.Pool
	// listCoordinators returns their peer addresses.
	listCoordinators func() []string
}

// callServer calls the server of incarnation. The fence cancels the call, since
// a paused server never replies.
func callServer[Request, Response any](ctx context.Context, caller *serverCaller, incarnation uint64,
	call func(context.Context, *rpc.Client, Request) (Response, error), request Request,
) (response Response, err error) {
	server, unfenced := caller.tracker.getLiveServer(incarnation)
	if server == nil {
		return response, rpc.Errorf(rpc.CodeUnavailable, "incarnation %d is fenced and awaits recovery", incarnation)
	}
	ctx, cancel := syncutil.LinkContexts(ctx, unfenced)
	defer cancel()
	response, err = call(ctx, caller.pool.GetClient(server.PeerAddress), request)
	if err != nil {
		return response, rpc.Errorf(rpc.GetCode(err), "%s: %v", server.Name, err)
	}
	return response, nil
}

func (c *serverCaller) fetchReport(ctx context.Context, incarnation uint64, request *pb.ServerReportRequest) (*pb.ServerReport, error) {
	request = proto.CloneOf(request)
	request.AcceptsDisks, request.CoordinatorAddresses = true, c.listCoordinators()
	report, err := callServer(ctx, c, incarnation, noderpc.GetServerReport.Call, request)
	if err == nil && report.Incarnation != incarnation {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "report has incarnation=%d, expected %d", report.Incarnation, incarnation)
	}
	return report, err
}

// checkOpen succeeds if incarnation has the routes open with at least
// schemaVersion, or opens them within noderpc.ReportWaitDuration.
func (c *serverCaller) checkOpen(ctx context.Context, incarnation uint64, targets []*pb.RegionTarget, schemaVersion uint64) error {
	report, err := c.fetchReport(ctx, incarnation, &pb.ServerReportRequest{Regions: targets, MinSchemaVersion: schemaVersion})
	if err != nil {
		return err
	}
	open := map[uint64]*pb.RegionReport{}
	for _, region := range report.Regions {
		open[region.RegionId] = region
	}
	for _, target := range targets {
		if region := open[target.RegionId]; region.GetEpoch() < target.Epoch || region.GetSchemaVersion() < schemaVersion {
			return fmt.Errorf("region %d is not open at epoch=%d with schemaVersion=%d: %s",
				target.RegionId, target.Epoch, schemaVersion, report.OpenErrors[target.RegionId])
		}
	}
	return nil
}
