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

// finalizeUpgrade returns when every server that may hold a lease has the latest cluster version.
// It also waits if an earlier request has raised the version.
func (a *admin) finalizeUpgrade(ctx context.Context, request *pb.AdminRequest) error {
	if err := a.raiseClusterVersion(ctx, request); err != nil {
		return err
	}
	return a.waitForCatalogReplicas(ctx)
}

// raiseClusterVersion raises the cluster version to the latest one, if every node supports it.
// A coordinator that returns to an earlier release after its answer cannot join again.
func (a *admin) raiseClusterVersion(ctx context.Context, request *pb.AdminRequest) error {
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
