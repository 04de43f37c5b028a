package coordinator

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// A backup copies a temporary snapshot out of the cluster. A restore has the servers store
// the parts of one, and then restores it like any other.

const maxPartPageBytes = 1 << 20

// beginRestore creates a snapshot without parts.
func (a *admin) beginRestore(ctx context.Context, request *pb.AdminRequest, begin *pb.BeginRestore) error {
	source := begin.GetTable()
	create := &pb.CreateTable{Families: source.GetSchema().GetFamilies(), Attributes: source.GetAttributes(), ErasureDeadlineMicroseconds: source.GetSchema().GetErasureDeadlineMicroseconds()}
	table, _, err := defineTable(source.GetName(), 0, create)
	if err := cmp.Or(err, a.checkErasureDeadline(create.ErasureDeadlineMicroseconds), a.checkTableSchema(create.Attributes)); err != nil {
		return err
	}
	if _, _, err := defineTable(request.Table, 0, nil); err != nil {
		return err
	}
	table.FreezesExpiry = source.GetFreezesExpiry()
	now, err := readClusterTime(a.timeKeeper)
	if err != nil {
		return err
	}
	snapshot := &pb.Snapshot{Name: begin.GetSnapshotName(), Table: table, State: pb.Snapshot_STATE_IMPORTING, IsTemporary: true, UnixMicroseconds: now.ClusterMicroseconds}
	if target, err := a.tracker.findTable(request.Table); err == nil {
		if err := checkRestorable(metastore.Snapshot{Snapshot: snapshot}, target); err != nil {
			return err
		}
		// The import then applies the target's limits, under which fewer cells may have expired.
		table.Schema = target.Schema
	}
	resolved, err := resolveOnce(ctx, a, request.RequestId, func() (*pb.SnapshotResolution, error) {
		snapshotID, err := a.allocateSnapshotID(ctx, snapshot.Name, int(begin.PartCount))
		return &pb.SnapshotResolution{SnapshotId: snapshotID}, err
	})
	if err != nil {
		return err
	}
	snapshot.Id = resolved.SnapshotId
	snapshot.FirstPartId, err = a.store.AllocateRegionIDs(ctx, int(begin.PartCount))
	if err != nil {
		return err
	}
	return a.storeSnapshot(ctx, request, snapshot)
}

// finishImport makes a snapshot ready if its parts cover the key space exactly once.
func (a *admin) finishImport(ctx context.Context, name string) error {
	return a.tracker.retryOnCurrentState(ctx, func() error {
		snapshot, err := a.findSnapshot(name)
		if err != nil || snapshot.State != pb.Snapshot_STATE_IMPORTING {
			return err
		}
		var ranges []row.Range
		for _, part := range queryCluster(a.tracker, func(c clusterView) []metastore.SnapshotPart { return c.listParts(snapshot.Id) }) {
			ranges = append(ranges, part.GetKeys())
		}
		if !row.IsPartition(ranges) {
			return rpc.Errorf(rpc.CodeInvalid, "the %d parts of snapshot %q do not cover the key space exactly once", len(ranges), name)
		}
		snapshot.Snapshot = proto.CloneOf(snapshot.Snapshot)
		snapshot.State = pb.Snapshot_STATE_READY
		_, err = a.store.SwapSnapshot(ctx, snapshot)
		return err
	})
}

func (a *admin) renewSnapshot(renewal *pb.RenewSnapshot) (*pb.TemporarySnapshot, error) {
	snapshot, err := a.findSnapshot(renewal.GetName())
	if err != nil || !snapshot.IsTemporary {
		return nil, rpc.Errorf(rpc.CodeNotFound, "temporary snapshot %.200q was dropped, or was not renewed for %v", renewal.GetName(), temporaryTimeout)
	}
	a.isRenewed.Set(snapshot.Id, true, temporaryTimeout)
	response := &pb.TemporarySnapshot{ClusterVersion: uint32(a.tracker.getClusterVersion())}
	for _, server := range a.tracker.getCatalog().ListServers() {
		if a.loads.wasImpaired.Get(server.Id) && !server.IsDemoted() { // The command then avoids it too.
			server = proto.CloneOf(server)
			server.DemotionCause = "it is impaired"
		}
		if server.Live {
			response.Servers = append(response.Servers, server)
		}
	}
	var parts []metastore.SnapshotPart
	a.tracker.viewCluster(func(c clusterView) {
		// The state tells whether the parts are complete, so both come from one view.
		response.Snapshot = c.Snapshots[snapshot.Id].Snapshot
		if renewal.FirstPartIndex != nil {
			parts = c.listParts(snapshot.Id)
		}
	})
	sortParts(parts)
	for index, byteCount := int(renewal.GetFirstPartIndex()), 0; index < len(parts) && byteCount < maxPartPageBytes; index++ {
		response.Parts = append(response.Parts, parts[index].SnapshotPart)
		byteCount += proto.Size(parts[index].SnapshotPart)
	}
	return response, nil
}

// recordGrantChange precedes the change of grant in the same update. A leader of release 0.5.0
// would leave the record unchanged, so it begins with cluster version 4.
func (a *admin) recordGrantChange(table *pb.Table, grant *pb.SetGrant) error {
	if table.Grants[grant.Client] == grant.Right || !keepsChanges(table) || a.tracker.getClusterVersion() < clusterversion.V4 {
		return nil
	}
	now, err := readClusterTime(a.timeKeeper)
	table.LastGrantChange = &pb.GrantChange{Sequence: table.LastGrantChange.GetSequence() + 1, UnixMicroseconds: now.ClusterMicroseconds}
	return err
}
