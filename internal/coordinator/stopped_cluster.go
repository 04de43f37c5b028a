package coordinator

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/cluster/lease"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// This file raises a cluster that was stopped below clusterversion.Oldest to that version. Safety does
// not depend on the checks for running nodes: one that they miss either supports the version or
// refuses the handshake, and a recovery follows the lease rule in each incarnation's record.

const (
	// releaseCheckInterval is the time between two checks of the other coordinators while the metastore does not serve.
	releaseCheckInterval = 5 * time.Second
	releaseCheckTimeout  = 2 * time.Second
)

// hasSupportedVersion is true for a new cluster too, whose first server stores the version.
func (t *tracker) hasSupportedVersion(c clusterView) bool {
	return t.mirror.GetClusterID() == 0 || clusterversion.Get(c.Settings) >= clusterversion.Oldest
}

// IsVersionSupported reports whether the coordinator has read a cluster version at which it serves.
func (c *Coordinator) IsVersionSupported() bool {
	return queryCluster(c.tracker, func(view clusterView) bool { return view.Revision > 0 && c.tracker.hasSupportedVersion(view) })
}

// ensureSupportedVersion stops the coordinator if the cluster still runs below clusterversion.Oldest.
func (c *Coordinator) ensureSupportedVersion(ctx context.Context) {
	var err error
	for err == nil && ctx.Err() == nil {
		loadContext, cancel := context.WithTimeout(ctx, releaseCheckInterval)
		isLoaded := c.tracker.waitUntil(loadContext, func(view clusterView) bool { return view.Revision > 0 }) == nil
		cancel()
		if c.IsVersionSupported() {
			return
		}
		err = metastore.CheckRunningCluster(ctx, c.config.Network, c.config.CoordinatorDirectory.GetAddresses(), releaseCheckTimeout, c.config.Logger)
		if err == nil && isLoaded {
			if err = c.raiseStoppedCluster(ctx); err == nil {
				return
			}
		}
	}
	if ctx.Err() == nil {
		c.cancel(fmt.Errorf("start coordinator %s: %w", c.config.Name, err))
	}
}

// raiseStoppedCluster fails if a server that registered below clusterversion.Oldest still runs.
func (c *Coordinator) raiseStoppedCluster(ctx context.Context) error {
	servers, err := c.store.ListServers(ctx)
	if err != nil {
		return err
	}
	// After another coordinator's raise, the listing may have new processes.
	_, version, err := c.store.InitializeCluster(ctx, clusterversion.Oldest)
	if err != nil || version >= clusterversion.Oldest {
		return err
	}
	probeContext, cancel := context.WithTimeout(ctx, releaseCheckTimeout)
	defer cancel()
	pool := rpc.NewPool(c.config.Network)
	defer pool.Close()
	var probes errgroup.Group
	for _, server := range servers {
		probes.Go(func() error {
			if identity, err := lease.ProbeProcess.Call(probeContext, pool.GetClient(server.PeerAddress), &pb.Empty{}); err == nil && identity.ProcessId == server.ProcessId {
				return fmt.Errorf("%s runs at cluster version %d; %s", server.Name, version, clusterversion.UpgradeStep)
			}
			return nil
		})
	}
	if err := probes.Wait(); err != nil {
		return err
	}
	c.config.Logger.Info("raising the version of the stopped cluster", "from", version, "to", clusterversion.Oldest)
	return c.store.RaiseClusterVersion(ctx, clusterversion.Oldest)
}
