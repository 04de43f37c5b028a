package client

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// ConfirmTime declares the coordinators' wall clocks correct. Cluster time steps
// to them, and every cell that is older than its TTL by that time expires for good.
func (c *Client) ConfirmTime(ctx context.Context) error {
	return c.applyChange(ctx, "confirm time", &pb.AdminRequest{Operation: &pb.AdminRequest_ConfirmTime{ConfirmTime: &pb.Empty{}}})
}

// RepairClocks sets back each region whose clock is ahead of cluster time. Its cells
// with future timestamps up to 10 s past that clock get the current time, and keep
// their order. Writes to such a region pause while its files are rewritten.
func (t *Table) RepairClocks(ctx context.Context) error {
	return t.maintainRegions(ctx, "repair the clocks of", &pb.MaintainRegions{RepairClock: true})
}
