package client

import (
	"cmp"
	"context"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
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

// checkClusterVersion refuses a table definition that needs cluster version 4 until that is in use. A leader
// of release 0.5.0 would report success, but drop the erasure deadline, and store the schema unchecked.
func (c *Client) checkClusterVersion(ctx context.Context, request *pb.AdminRequest) error {
	create, alter, restored := request.GetCreateTable(), request.GetAlterTable(), request.GetBeginRestore().GetTable()
	deadline := cmp.Or(create.GetErasureDeadlineMicroseconds(), alter.GetErasureDeadlineMicroseconds(), restored.GetSchema().GetErasureDeadlineMicroseconds())
	schemaBytes := len(create.GetAttributes()[schema.Attribute]) + len(alter.GetSetAttributes()[schema.Attribute]) + len(restored.GetAttributes()[schema.Attribute])
	if schemaBytes == 0 && (deadline == 0 || deadline == pb.DefaultErasureDeadline.Microseconds()) || c.router.cache.Load().clusterVersion >= clusterversion.V4 {
		return nil
	}
	// Unlike the status, the routes need no right on the cluster.
	update, err := callLookup(ctx, c, clientrpc.LoadRoutes, &pb.LoadRoutesRequest{Table: request.Table, ClusterId: c.router.network.GetClusterID()})
	if err == nil && clusterversion.Version(update.ClusterVersion) < clusterversion.V4 {
		return fmt.Errorf("the cluster version is %d, and a schema or an erasure deadline needs 4: run `regiondb upgrade finalize`: %w", update.ClusterVersion, ErrInvalid)
	}
	return err
}
