package client

import (
	"context"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// FinalizeUpgrade raises the cluster version to the newest one that the coordinator leader
// supports. It fails unless every node, running or not, supports that version. Afterwards
// no node can return to an earlier release.
func (c *Client) FinalizeUpgrade(ctx context.Context) error {
	request := &pb.AdminRequest{Operation: &pb.AdminRequest_FinalizeUpgrade{FinalizeUpgrade: &pb.Empty{}}}
	if _, err := c.requestChange(ctx, request); err != nil {
		return fmt.Errorf("finalize the upgrade: %w", explainV1Refusal(err))
	}
	return nil
}
