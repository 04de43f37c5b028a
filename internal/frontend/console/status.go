package console

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/health"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const probeTimeout = time.Second

// fetchStatus also returns an assessment with an error, unless the viewer lacks
// the right to see the status.
func (c *Console) fetchStatus(request *http.Request) (*pb.ClusterStatus, *health.Assessment, error) {
	ctx, cancel := context.WithTimeout(request.Context(), adminTimeout)
	defer cancel()
	status, err := clientrpc.GetStatusOrOutage(ctx, func(ctx context.Context, query *pb.AdminRequest) (*pb.AdminResponse, error) {
		return c.callAdmin(request.WithContext(ctx), query)
	})
	if rpc.GetCode(err) == rpc.CodePermissionDenied {
		return nil, nil, err
	}
	assessment := health.AssessStatus(status)
	if assessment.State == health.Unknown {
		assessment.Problems = []health.Problem{c.diagnoseMissingStatus(request.Context())}
	}
	return status, &assessment, err
}

func (c *Console) diagnoseMissingStatus(ctx context.Context) health.Problem {
	var reachableCount, peerCount int
	if c.config.ProbePeers != nil {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		reachableCount, peerCount = c.config.ProbePeers(ctx)
	}
	description := c.config.NodeName + " reaches no coordinator leader"
	switch {
	case peerCount == 0:
		return health.Problem{Description: description, Action: "Check that the coordinators run and that this machine reaches them"}
	case 2*reachableCount < peerCount:
		return health.Problem{
			Description: fmt.Sprintf("%s and %d of %d other servers, so it is probably isolated", description, reachableCount, peerCount),
			Action:      "Check this machine's network, and open the console of another node",
		}
	default:
		return health.Problem{
			Description: fmt.Sprintf("%s but %d of %d other servers, so the coordinators are probably down", description, reachableCount, peerCount),
			Action:      "Start or reconnect the coordinators: no server reads or writes without a majority",
		}
	}
}
