package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// A restore to an instant is a snapshot plus the changes since. So the leader snapshots each
// table with a change retention at intervals, after each schema change, when expiry becomes frozen,
// and when its newest base precedes cluster version 3.

const minChangeRetention, maxChangeRetention = time.Second, 10 * 366 * 24 * time.Hour

// maxBaseCount is the number of bases of a table whose schema does not change.
const maxBaseCount = 7

func (a *admin) checkChangeRetention(microseconds int64) error {
	if microseconds != 0 && (microseconds < minChangeRetention.Microseconds() || microseconds > maxChangeRetention.Microseconds()) {
		return rpc.Errorf(rpc.CodeInvalid, "the change retention is %d microseconds, expected 0, or %v to %v", microseconds, minChangeRetention, maxChangeRetention)
	}
	return nil
}

func keepsChanges(table *pb.Table) bool {
	return table.GetState() == pb.Table_STATE_READY && table.Schema.GetChangeRetention() > 0
}

func (l *leader) startRestoreBaseTasks(c clusterView, now *pb.ClockReading) {
	clusterTime, isExpiryFrozen, v3Revision := now.ClusterMicroseconds, now.IsExpiryFrozen, l.admin.v3Revision.Load()
	if v3Revision == 0 {
		l.tasks.startTask("load the revision of version 3", 0, func(ctx context.Context, _ uint64) error {
			revision, err := l.admin.store.LoadV3Revision(ctx)
			if err == nil {
				l.admin.v3Revision.Store(revision)
			}
			return err
		})
	}
	hasRecentBase, readyBases := map[uint64]bool{}, map[uint64][]*pb.Snapshot{}
	for id, base := range c.Snapshots {
		if !base.IsRestoreBase || base.State == pb.Snapshot_STATE_DELETING {
			continue
		}
		table := c.Tables[base.Table.Id].Table
		switch {
		case !keepsChanges(table):
			l.tasks.startTask("delete snapshot", id, l.admin.deleteSnapshot)
		case base.State == pb.Snapshot_STATE_CREATING:
			hasRecentBase[table.Id] = true
		default:
			readyBases[table.Id] = append(readyBases[table.Id], base.Snapshot)
		}
	}
	for tableID, bases := range readyBases {
		table, newest := c.Tables[tableID].Table, slices.MaxFunc(bases, compareSnapshotIDs)
		age := time.Duration(clusterTime-newest.UnixMicroseconds) * time.Microsecond
		if newest.Id > v3Revision && hasDefinition(newest, table) && age.Abs() < table.Schema.GetRestoreBaseInterval() {
			// Only a base that was cut during a freeze has the times at which the TTL clocks stopped.
			hasRecentBase[tableID] = hasRecentBase[tableID] || !table.Schema.HasTTL() || newest.FreezeTime == now.GetFreezeTime() || now.GetFreezeTime() == 0 || now.GetFreezeTime() == clusterTime
		}
		for _, base := range selectUnneededBases(bases, c.Tables[tableID].Schema, clusterTime, isExpiryFrozen, v3Revision) {
			l.tasks.startTask("delete snapshot", base.Id, l.admin.deleteSnapshot)
		}
	}
	for id, table := range c.Tables {
		if keepsChanges(table.Table) && !hasRecentBase[id] && clusterTime != 0 && c.hasRoomForBase() && c.isSchemaApplied(table.Table) {
			l.tasks.startTask("create restore base", id, func(ctx context.Context, id uint64) error { return l.admin.createRestoreBase(ctx, id, table.Name) })
		}
	}
}

func compareSnapshotIDs(left, right *pb.Snapshot) int { return cmp.Compare(left.Id, right.Id) }

// hasDefinition reports whether base has the attributes of table, and its schema or a later one.
func hasDefinition(base *pb.Snapshot, table *pb.Table) bool {
	return base.Table.Schema.Version >= table.Schema.Version && maps.EqualFunc(base.Table.Attributes, table.Attributes, bytes.Equal)
}

// selectUnneededBases returns those of a table's bases that precede no instant that lacks a later
// base, and are beyond the lifetime of its changes or maxBaseCount. If there are none, but over
// maxBaseCount bases, it returns the one whose neighbors are closest to each other. It prefers
// one with its predecessor's freeze of expiry, and then attributes, because no change records those, unless
// the changes since that predecessor would be discarded before the successor covers the retention.
// The first base after v3Revision counts like the first of a freeze.
func selectUnneededBases(bases []*pb.Snapshot, schema *pb.Schema, clusterTime int64, isExpiryFrozen bool, v3Revision uint64) []*pb.Snapshot {
	slices.SortFunc(bases, compareSnapshotIDs)
	isOlder := func(base *pb.Snapshot, age time.Duration) bool {
		return !isExpiryFrozen && clusterTime-base.UnixMicroseconds > age.Microseconds()
	}
	var unneeded []*pb.Snapshot
	for index, base := range bases {
		// After the retention was shortened, the next base is up to one former interval later.
		isNeeded := index+1 == len(bases) || !isOlder(bases[index+1], schema.GetChangeRetention())
		if !isNeeded && (isOlder(base, schema.GetChangeLifetime()) || len(bases)-len(unneeded) > maxBaseCount) {
			unneeded = append(unneeded, base)
		}
	}
	if len(unneeded) > 0 || len(bases) <= maxBaseCount {
		return unneeded
	}
	getGap := func(index int) int64 { return bases[index+1].UnixMicroseconds - bases[index-1].UnixMicroseconds }
	maxGap := (schema.GetChangeLifetime() - schema.GetChangeRetention()).Microseconds()
	getDeletionCost := func(index int) int {
		switch base, previous := bases[index], bases[index-1]; {
		case getGap(index) > maxGap:
			return 3
		case base.FreezeTime != 0 && base.FreezeTime != previous.FreezeTime, previous.Id <= v3Revision && base.Id > v3Revision:
			return 2
		case !hasDefinition(base, previous.Table):
			return 1
		}
		return 0
	}
	closest := 1
	for index := 2; index < len(bases)-1; index++ {
		if cmp.Or(cmp.Compare(getDeletionCost(index), getDeletionCost(closest)), cmp.Compare(getGap(index), getGap(closest))) < 0 {
			closest = index
		}
	}
	return bases[closest : closest+1]
}

// hasRoomForBase counts only the parts of bases, so that no other snapshot or dropped table ends the restores to an instant.
func (c clusterView) hasRoomForBase() bool { return c.sumPartBytes(true) < maxPartStoredBytes }

// listTablesWithoutBases returns the names of the tables with a change retention that have no room for their next base.
func (c clusterView) listTablesWithoutBases() (names []string) {
	for _, table := range c.Tables {
		if keepsChanges(table.Table) && !c.hasRoomForBase() {
			names = append(names, table.Name)
		}
	}
	slices.Sort(names)
	return names
}

// createRestoreBase stores the record, which completeSnapshots then finds.
func (a *admin) createRestoreBase(ctx context.Context, tableID uint64, tableName string) error {
	id, err := a.store.AllocateID(ctx)
	if err != nil {
		return err
	}
	base := &pb.Snapshot{Id: id, Name: fmt.Sprintf("%s@base-%d", tableName, id), Table: &pb.Table{Id: tableID, Name: tableName}, IsRestoreBase: true}
	if err := a.store.CreateSnapshot(ctx, base); err != nil {
		return err
	}
	return a.tracker.mirror.Sync(ctx)
}

// waitForRestoreBase returns when a restore to any later instant can start from a snapshot
// with definition or a later one, or at once if there is no room for one.
func (a *admin) waitForRestoreBase(ctx context.Context, definition *pb.Table) error {
	tableID, hasRoom := definition.Id, true
	if keepsChanges(definition) { // The mirror must not have an earlier definition.
		if err := a.tracker.mirror.Sync(ctx); err != nil {
			return err
		}
	}
	err := a.tracker.waitUntil(ctx, func(c clusterView) bool {
		table := c.Tables[tableID].Table
		if !keepsChanges(table) {
			return true
		}
		var newest *pb.Snapshot
		isPending := false
		for _, base := range c.Snapshots {
			if base.IsRestoreBase && base.Table.Id == tableID {
				if base.State == pb.Snapshot_STATE_READY && base.Id > newest.GetId() {
					newest = base.Snapshot
				}
				isPending = isPending || base.State == pb.Snapshot_STATE_CREATING
			}
		}
		if newest != nil && (hasDefinition(newest, definition) || hasDefinition(newest, table)) {
			return true
		}
		hasRoom = isPending || c.hasRoomForBase()
		return !hasRoom
	})
	if !hasRoom {
		a.events.recordEvent("snapshot", "", "table %s cannot be restored to an instant: restore bases hold the limit of %d MiB of manifests",
			a.tracker.getCatalog().GetTable(tableID).GetName(), maxPartStoredBytes>>20)
	}
	return err
}

// getSnapshotCursor returns no change times if the table had no change retention.
func (a *admin) getSnapshotCursor(ctx context.Context, tableName, snapshotName string) (*pb.SnapshotCursor, error) {
	table, err := a.tracker.findTable(tableName)
	if err != nil {
		return nil, err
	}
	snapshot, err := a.findSnapshot(snapshotName)
	if err != nil || snapshot.Table.Id != table.Id {
		return nil, rpc.Errorf(rpc.CodeNotFound, "table %q has no snapshot %.200q", tableName, snapshotName)
	}
	_, parts, err := a.waitForSnapshot(ctx, snapshot.Id)
	return newSnapshotCursor(table.Id, parts), err
}

func newSnapshotCursor(tableID uint64, parts []metastore.SnapshotPart) *pb.SnapshotCursor {
	cursor := &pb.SnapshotCursor{TableId: tableID}
	for _, part := range parts {
		if part.Manifest.Schema.GetChangeRetention() == 0 {
			return &pb.SnapshotCursor{}
		}
		// A zero time would select the oldest retained change, whatever precedes it.
		cursor.StartKeys, cursor.ChangeTimes = append(cursor.StartKeys, part.StartKey), append(cursor.ChangeTimes, max(part.Manifest.ChangeLog.GetTimeMark(), 1))
	}
	return cursor
}
