package coordinator

import (
	"context"
	"errors"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/health"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// finalizeUpgrade raises the cluster version to the latest one, if every node supports it.
// A coordinator that returns to an earlier release after its answer cannot join again.
func (a *admin) finalizeUpgrade(ctx context.Context, request *pb.AdminRequest) error {
	if isFinal, err := a.hasFinalOutcome(ctx, request); err != nil || isFinal || a.tracker.getClusterVersion() == clusterversion.Latest {
		return err
	}
	if err := health.CheckUpgrade(a.status.listCoordinators(ctx), a.tracker.getCatalog().ListServers(), clusterversion.Latest); err != nil {
		return rpc.Errorf(rpc.CodeInvalid, "%w", err)
	}
	err := a.store.RaiseClusterVersion(ctx, clusterversion.Latest)
	if errors.Is(err, metastore.ErrRejected) {
		return rpc.Errorf(rpc.CodeInvalid, "%w", err)
	}
	if err == nil {
		a.events.recordEvent("upgrade", "", "the cluster version is %d", clusterversion.Latest)
	}
	return err
}
