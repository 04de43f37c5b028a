package client

import (
	"context"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// FinalizeUpgrade raises the cluster version to the newest one that the coordinator leader
// supports. It fails unless every node, running or not, supports that version, and if the
// leader has an earlier release than this client. Afterwards no node can return to an earlier release.
func (c *Client) FinalizeUpgrade(ctx context.Context) error {
	request := &pb.AdminRequest{Operation: &pb.AdminRequest_FinalizeUpgrade{FinalizeUpgrade: &pb.Empty{}}}
	if _, err := c.requestChange(ctx, request); err != nil {
		return fmt.Errorf("finalize the upgrade: %w", err)
	}
	// A leader of an earlier release reports success at its own newest version.
	status, err := c.GetStatus(ctx)
	if err != nil {
		return fmt.Errorf("finalize the upgrade: %w: %w", ErrOutcomeUnknown, err)
	}
	if clusterversion.Version(status.ClusterVersion) < clusterversion.Latest {
		return fmt.Errorf("finalize the upgrade: the cluster version is %d, because the coordinator leader has a release before %s",
			status.ClusterVersion, clusterversion.Release)
	}
	return nil
}
