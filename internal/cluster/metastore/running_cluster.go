package metastore

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// CheckRunningCluster returns an error with the upgrade step if a coordinator of an earlier release
// at one of addresses serves a version below clusterversion.Oldest. It only reads, and skips those that
// do not answer within timeout. network must not be a rpc.VersionSource, which releases before 0.5.0 refuse.
func CheckRunningCluster(ctx context.Context, network transport.Network, addresses []string, timeout time.Duration, logger *slog.Logger) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	pool := rpc.NewPool(network)
	defer pool.Close()
	var checks errgroup.Group
	for _, address := range addresses {
		checks.Go(func() error { return checkCoordinator(ctx, pool.GetClient(address), logger) })
	}
	return checks.Wait()
}

func checkCoordinator(ctx context.Context, client *rpc.Client, logger *slog.Logger) error {
	status, err := noderpc.GetOwnStatus.Call(ctx, client, &pb.Empty{})
	supported := status.GetVersion() // Release 0.3.0 does not serve the method.
	if code := rpc.GetCode(err); code != rpc.CodeOK && code != rpc.CodeInvalid || supported.GetMinClusterVersion() >= uint32(clusterversion.Oldest) {
		return nil
	}
	if result, err := txnProcedure.Call(ctx, client, &Txn{Reads: []string{clusterIDKey}}); err == nil && len(result.Entries[0].Value) > 0 {
		if version := clusterversion.Version(result.Entries[0].Value[0]); version < clusterversion.Oldest {
			return fmt.Errorf("the coordinator at %s runs at cluster version %d; %s", client.GetAddress(), version, clusterversion.UpgradeStep)
		}
	}
	if supported.GetMaxClusterVersion() < uint32(clusterversion.Oldest) {
		logger.Warn("the node is no coordinator of release 0.5.0 or later; start it with this release, or correct the address", "address", client.GetAddress())
	}
	return nil
}
