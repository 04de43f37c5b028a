package noderpc

import (
	"context"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// GetOwnStatus returns a coordinator's version and rack, and its state in the metastore.
var GetOwnStatus = rpc.Procedure[*pb.Empty, *pb.CoordinatorStatus]{Method: rpc.MethodGetOwnStatus}

// AddOwnStatuses adds the result of GetOwnStatus to each reachable coordinator that has no
// version yet. The versions are not stored, because a rollback would leave the record in place.
func AddOwnStatuses(ctx context.Context, pool *rpc.Pool, coordinators []*pb.CoordinatorStatus) {
	ctx, cancel := context.WithTimeout(ctx, minAttemptTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, coordinator := range coordinators {
		if coordinator.Reachable && coordinator.Version == nil {
			calls.Go(func() {
				own, _ := GetOwnStatus.Call(ctx, pool.GetClient(coordinator.PeerAddress), &pb.Empty{}) // The version stays unknown after an error.
				coordinator.Version, coordinator.IsJoining, coordinator.Rack = own.GetVersion(), own.GetIsJoining(), own.GetRack()
				coordinator.Impairment, coordinator.UnreachableCoordinators = own.GetImpairment(), own.GetUnreachableCoordinators()
			})
		}
	}
	calls.Wait()
}
