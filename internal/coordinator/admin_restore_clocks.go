package coordinator

import (
	"context"
	"maps"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const restoreTimeKey = "cluster/restore-time"

// allocateRestoreTime returns a time from clusterTime on that is above that of every earlier restore.
// Regions order their receipts by it, and cluster time can step back.
func (a *admin) allocateRestoreTime(ctx context.Context, clusterTime int64) (int64, error) {
	stored := &pb.TimeCheckpoint{}
	revision, err := metastore.ReadRecord(ctx, a.kv, restoreTimeKey, stored)
	restoreTime := max(clusterTime, stored.UnixMicroseconds+1)
	for err == nil && stored.UnixMicroseconds < restoreTime {
		stored.UnixMicroseconds = restoreTime
		revision, err = metastore.SwapRecord(ctx, a.kv, restoreTimeKey, revision, stored)
	}
	return restoreTime, err
}

// advanceClocks applies advance to the regions of table in its key range.
func (a *admin) advanceClocks(ctx context.Context, table *pb.Table, advance *pb.ClockAdvance) error {
	if advance.MinExpiryTime != 0 && !table.IsTemporary && table.Follower == nil {
		return rpc.Errorf(rpc.CodeInvalid, "min_expiry_time=%d needs a copy or a temporary table, but table %q is neither", advance.MinExpiryTime, table.Name)
	}
	keys := row.Range{Start: advance.StartKey, End: advance.EndKey}
	listRoutes := func(snapshot *catalog.Snapshot) []*pb.Route {
		return slices.DeleteFunc(selectRoutes(table.Id)(snapshot), func(route *pb.Route) bool {
			return keys.Intersect(row.Range{Start: route.StartKey, End: route.EndKey}).IsEmpty()
		})
	}
	return a.callOwners(ctx, table.Id, listRoutes, &pb.MaintainRegionsRequest{ClockAdvance: advance})
}

// describeClone returns the result of restoring the base of a replay. If the replay ends in the freeze of expiry
// that began at freezeTime, and the base precedes that, the first snapshot of the freeze has the TTL clocks.
// The snapshot of an imported backup is temporary, and does not identify its table.
func (c clusterView) describeClone(baseID uint64, freezeTime int64) *pb.RestoreResult {
	result, base := &pb.RestoreResult{FreezesExpiry: true}, c.Snapshots[baseID]
	for _, part := range c.listParts(baseID) {
		result.SnapshotFreezeTime = max(result.SnapshotFreezeTime, part.Manifest.FreezeTime)
	}
	if freezeTime == 0 || base.GetIsTemporary() || result.SnapshotFreezeTime == freezeTime {
		return result
	}
	for _, id := range slices.Sorted(maps.Keys(c.Snapshots)) {
		if snapshot := c.Snapshots[id]; snapshot.Table.Id == base.GetTable().GetId() && snapshot.State == pb.Snapshot_STATE_READY && result.FrozenClocks == nil {
			var parts []*pb.SnapshotPart
			for _, part := range c.listParts(id) {
				parts = append(parts, part.SnapshotPart)
			}
			result.FrozenClocks = pb.ListFrozenClocks(parts, freezeTime)
		}
	}
	return result
}
