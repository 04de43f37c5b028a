package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/cluster/protection"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// restoredPartsPerServer times the number of servers is how many parts a restore of a
// range applies at once.
const restoredPartsPerServer = 16

func (a *admin) restoreSnapshot(ctx context.Context, request *pb.AdminRequest, restore *pb.RestoreSnapshot) (*pb.RestoreResult, error) {
	keys := row.Range{Start: restore.GetStartKey(), End: restore.GetEndKey()}
	if err := keys.Validate(); err != nil {
		return nil, rpc.Errorf(rpc.CodeInvalid, "%w", err)
	}
	resolve := func() (*pb.SnapshotResolution, error) {
		snapshot, err := a.findSnapshot(restore.GetName())
		if err != nil || !restore.ReplacesRange {
			return &pb.SnapshotResolution{SnapshotId: snapshot.GetId()}, err
		}
		table, err := a.tracker.findTable(request.Table)
		err = cmp.Or(err, protection.CheckWriter(table, 0))
		if err == nil && removesTTL(request) && table.Schema.HasTTL() {
			err = rpc.Errorf(rpc.CodeInvalid, "table %q has a TTL, which applies to restored cells too; raise or remove it, or restore to a new table", table.Name)
		}
		if err != nil {
			return nil, err
		}
		check, err := protection.SimulateRestoreCheck(ctx, a.pool, a.tracker.getCatalog, table.Id, keys)
		return &pb.SnapshotResolution{SnapshotId: snapshot.Id, TableId: table.GetId(), DeletionCheck: check.Append(nil)}, err
	}
	var resolved *pb.SnapshotResolution
	var err error
	if restore.ReplacesRange {
		err = a.runWithRestoreLock(ctx, request, func() (err error) {
			resolved, err = a.restoreOnce(ctx, request, resolve, func(resolved *pb.SnapshotResolution) error {
				return a.restoreRange(ctx, request.RequestId, resolved, keys)
			})
			return err
		})
	} else {
		resolved, err = a.restoreOnce(ctx, request, resolve, func(resolved *pb.SnapshotResolution) error {
			return a.restoreTable(ctx, request, resolved, func(definition *pb.Table) {
				definition.Grants, definition.FormerIds, definition.Schema.ChangeRetentionMicroseconds = restore.Grants, nil, 0
				definition.UnprotectedCopyEndTime = 0
				delete(definition.Attributes, row.ProtectionAttribute)
				definition.Follower, definition.IsTemporary, definition.FreezesExpiry = restore.Follower, restore.IsTemporary, restore.IsTemporary && restore.FreezesExpiry
			})
		})
	}
	if err != nil {
		return nil, err
	}
	if restore.FreezesExpiry && a.tracker.getCatalog().GetTableByName(request.Table).GetFreezesExpiry() {
		return queryCluster(a.tracker, func(c clusterView) *pb.RestoreResult { return c.describeClone(resolved.SnapshotId, restore.FreezeTime) }), nil
	}
	return a.reportExpiredCells(ctx, request, resolved.SnapshotId, keys), nil
}

// restoreOnce succeeds if this attempt or an earlier one has completed restore. It adds the
// issue time of the restore's writes to the result of resolve.
func (a *admin) restoreOnce(
	ctx context.Context, request *pb.AdminRequest, resolve func() (*pb.SnapshotResolution, error), restore func(*pb.SnapshotResolution) error,
) (*pb.SnapshotResolution, error) {
	resolved, err := resolveOnce(ctx, a, request.RequestId, func() (*pb.SnapshotResolution, error) {
		resolved, err := resolve()
		if err != nil {
			return nil, err
		}
		now, err := readClusterTime(a.timeKeeper)
		if resolved.UsesReceipts = true; err == nil {
			resolved.UnixMicroseconds, err = a.allocateRestoreTime(ctx, now.ClusterMicroseconds)
		}
		return resolved, err
	})
	if err != nil {
		return nil, err
	}
	isFinal, err := a.hasFinalOutcome(ctx, request)
	if !isFinal && err == nil && !resolved.UsesReceipts {
		err = rpc.Errorf(rpc.CodeConflict, "the restore began before cluster version 3, and may be applied in part; repeat it")
	} else if !isFinal && err == nil {
		err = restore(resolved)
	}
	// The marker may be the refusal of another attempt, which has restored nothing.
	return resolved, a.finalizeOutcome(ctx, request, err)
}

func removesTTL(request *pb.AdminRequest) bool {
	return request.GetRestoreSnapshotWithoutTtl() != nil || request.GetUndropTableWithoutTtl() != nil
}

// loadRestoredParts returns a snapshot and its parts that overlap keys. It refuses parts
// with lost files, whose rows would be missing or outdated.
func (a *admin) loadRestoredParts(ctx context.Context, snapshotID uint64, keys row.Range) (metastore.Snapshot, []metastore.SnapshotPart, error) {
	snapshot, parts, err := a.waitForSnapshot(ctx, snapshotID)
	if err != nil {
		return snapshot, nil, err
	}
	parts = slices.DeleteFunc(parts, func(part metastore.SnapshotPart) bool { return part.GetKeys().Intersect(keys).IsEmpty() })
	var files []*pb.StoredFile
	freezeTime := a.timeKeeper.ReadClock().GetFreezeTime()
	var checkpointRevision int64
	if freezeTime != 0 {
		if checkpointRevision, err = a.store.GetTimeCheckpointRevision(ctx); err != nil {
			return snapshot, nil, err
		}
	}
	for index, part := range parts {
		parts[index], files = part.InferFreezeTime(snapshot, freezeTime, checkpointRevision), append(files, listStoredFiles(part.Manifest)...)
		// The id is the revision of the snapshot's creation. A repair and a new expiry raise the later revisions too.
		isAmbiguous := parts[index].Manifest.FreezeTime != part.Manifest.FreezeTime && !snapshot.IsDroppedTable() && snapshot.Id < uint64(checkpointRevision)
		if isAmbiguous && snapshot.Table.Schema.HasTTL() {
			return snapshot, nil, rpc.Errorf(rpc.CodeInvalid,
				"snapshot %q does not record whether it is from the current freeze of expiry, so its cells may have expired before that freeze; repeat this after `regiondb clock confirm`", snapshot.Name)
		}
	}
	survey, _ := a.caller.surveyCopies(ctx, files, copyCheckTimeout, (*pb.Server).GetLive) // A silent server counts as having its copies.
	lostIndex := slices.IndexFunc(parts, func(part metastore.SnapshotPart) bool {
		return slices.ContainsFunc(listStoredFiles(part.Manifest), survey.isLost)
	})
	if lostIndex >= 0 {
		err = rpc.Errorf(rpc.CodeInvalid, "every copy of a file of snapshot %q with keys in [%.64q, %.64q) is missing or was declared lost; other key ranges can be restored",
			snapshot.Name, parts[lostIndex].StartKey, parts[lostIndex].EndKey)
	}
	return snapshot, parts, err
}

// restoreTable creates the request's table with one region for each part of a snapshot.
// editDefinition receives a copy of the snapshot's definition.
func (a *admin) restoreTable(ctx context.Context, request *pb.AdminRequest, resolved *pb.SnapshotResolution, editDefinition func(*pb.Table)) error {
	definition, _, err := defineTable(request.Table, request.RequestId, nil)
	if err != nil {
		return err
	}
	snapshot, parts, err := a.loadRestoredParts(ctx, resolved.SnapshotId, row.Range{})
	if err != nil {
		return err
	}
	source := proto.CloneOf(snapshot.Table)
	if instant := request.GetRestoreSnapshot().GetAttributeTime(); instant != 0 {
		if err := a.replayAttributeChanges(ctx, snapshot.Snapshot, source, instant); err != nil {
			return err
		}
	}
	definition.Schema, definition.Attributes, definition.Grants = source.Schema, source.Attributes, source.Grants
	definition.UnfinishedImports = source.UnfinishedImports
	definition.FormerIds = slices.Concat(source.FormerIds, []uint64{source.Id})
	editDefinition(definition)
	// A dropped table returns as it was, since its intact rows would expire with its snapshot. A retry has passed the check.
	if !definition.IsTemporary && !snapshot.IsDroppedTable() && a.tracker.getCatalog().GetTableByName(request.Table) == nil {
		if err := a.checkKnownDamage(ctx, snapshot, parts); err != nil {
			return err
		}
	}
	rewritesFiles := removesTTL(request) && definition.Schema.HasTTL()
	if rewritesFiles {
		definition.Schema.RemoveTTLs()
		if err := checkRestorable(snapshot, definition); err != nil {
			return err
		}
	}
	return a.buildTable(ctx, request, definition, len(parts), func(table metastore.Table) error {
		// Repair may have changed the replica lists since the last attempt.
		_, parts, err := a.loadRestoredParts(ctx, resolved.SnapshotId, row.Range{})
		if err != nil {
			return err
		}
		now, err := readClusterTime(a.timeKeeper)
		if err != nil {
			return err
		}
		// After a backward step each part's change time stands still at a time of its own, and a cursor needs one start for all.
		startKeys, changeTime := make([][]byte, len(parts)), int64(0)
		for _, part := range parts {
			changeTime = max(changeTime, part.Manifest.ChangeLog.GetTimeMark())
		}
		for index, part := range parts {
			startKeys[index], parts[index].SnapshotPart = part.StartKey, proto.CloneOf(part.SnapshotPart)
			parts[index].Manifest.AdvanceClock(table.GetRestoreTime(now))
			if freezeTime := request.GetRestoreSnapshot().GetFreezeTime(); table.FreezesExpiry && freezeTime != 0 {
				parts[index].Manifest.FreezeTime = freezeTime
			}
			if manifest := parts[index].Manifest; table.Schema.GetChangeRetention() == 0 {
				manifest.ChangeLog, manifest.Schema.ChangeRetentionMicroseconds = nil, 0
			} else {
				manifest.ChangeLog = &pb.ChangeLog{StartTime: changeTime, TimeMark: changeTime}
			}
		}
		if !rewritesFiles {
			return a.createRegions(ctx, table, startKeys, parts)
		}
		if err := cmp.Or(a.createRegions(ctx, table, startKeys, nil), a.tracker.mirror.Sync(ctx)); err != nil {
			return err
		}
		// One part can take longer than creationTimeout.
		defer clock.StartRepeating(ctx, reconcileInterval, func(context.Context) { a.renewCreation(table.Id) })()
		return a.restoreParts(ctx, partRestore{request.RequestId, resolved, snapshot, table.Id}, parts, row.Range{})
	})
}

// checkKnownDamage refuses parts with a block of which no copy is intact. A new table replaces no rows, so unlike
// verifyParts it reads only the parts with a copy that a read or the scrubber has found damaged.
func (a *admin) checkKnownDamage(ctx context.Context, snapshot metastore.Snapshot, parts []metastore.SnapshotPart) error {
	var files []*pb.StoredFile
	for _, part := range parts {
		files = append(files, listStoredFiles(part.Manifest)...)
	}
	survey, _ := a.caller.surveyCopies(ctx, files, copyCheckTimeout, (*pb.Server).GetLive) // A silent server counts as having intact copies.
	return syncutil.RunEach(ctx, slices.All(parts), maxConcurrentCallCount, func(ctx context.Context, _ int, part metastore.SnapshotPart) error {
		holder := survey.findDamagedHolder(listStoredFiles(part.Manifest))
		if holder == nil {
			return nil
		}
		request := &pb.CountExpiredCellsRequest{PartId: part.GetID(), StartKey: part.StartKey, EndKey: part.EndKey, Schema: snapshot.Table.Schema}
		if _, err := callServer(ctx, a.caller, holder.Incarnation, noderpc.CountExpiredCells.Call, request); rpc.GetCode(err) == rpc.CodeCorrupt {
			return rpc.Errorf(rpc.CodeInvalid, "the rows of snapshot %q in [%.64q, %.64q) are damaged; other key ranges can be restored into an existing table: %v",
				snapshot.Name, part.StartKey, part.EndKey, err)
		}
		return ctx.Err() // Another failure shows no damage.
	})
}

// restoreRange replaces the rows in keys of a table by those of a snapshot.
func (a *admin) restoreRange(ctx context.Context, requestID uint64, resolved *pb.SnapshotResolution, keys row.Range) error {
	snapshot, parts, err := a.loadRestoredParts(ctx, resolved.SnapshotId, keys)
	restore := partRestore{requestID: requestID, resolved: resolved, snapshot: snapshot, tableID: resolved.TableId}
	if err := a.checkRestoreOnce(ctx, restore, parts, keys, err); err != nil {
		return err
	}
	if err == nil {
		err = a.restoreParts(ctx, restore, parts, keys)
	}
	if isRefusal(err) {
		return rpc.Errorf(rpc.CodeConflict, "the range may be restored only in part: %v", err)
	} else if err != nil {
		return err
	}
	a.events.recordEvent("restore", "", "restored the rows of table %s in [%.64q, %.64q) from snapshot %s",
		a.tracker.getCatalog().GetTable(resolved.TableId).GetName(), keys.Start, keys.End, snapshot.Name)
	return nil
}

// verifyParts reads the rows in keys, because the restore links their files unread, and deletes rows
// that may be the only intact ones. The import of a temporary snapshot has just read its rows.
func (a *admin) verifyParts(ctx context.Context, snapshot metastore.Snapshot, tableID uint64, parts []metastore.SnapshotPart, keys row.Range) error {
	if snapshot.IsTemporary {
		return nil
	}
	_, err := a.readParts(ctx, &pb.Table{Id: tableID, Schema: snapshot.Table.Schema}, parts, keys)
	return err
}

// partRestore is the same in every attempt of an admin request.
type partRestore struct {
	requestID uint64
	resolved  *pb.SnapshotResolution
	snapshot  metastore.Snapshot
	tableID   uint64
}

// restoreParts has the table's owners replace their rows in keys by those of parts.
func (a *admin) restoreParts(ctx context.Context, restore partRestore, parts []metastore.SnapshotPart, keys row.Range) error {
	limit := restoredPartsPerServer * max(len(a.tracker.directory.ListServers()), 1)
	return syncutil.RunEach(ctx, slices.All(parts), limit, func(ctx context.Context, _ int, part metastore.SnapshotPart) error {
		remaining := part.GetKeys().Intersect(keys)
		return retryOperation(ctx, func() error {
			catalog := a.tracker.getCatalog()
			if err := checkRestorable(restore.snapshot, catalog.GetTable(restore.tableID)); err != nil {
				return err
			}
			route := catalog.FindRoute(restore.tableID, remaining.Start)
			response, err := callServer(ctx, a.caller, route.Incarnation, noderpc.RestoreRange.Call, &pb.RestoreRangeRequest{
				Region: newTarget(route), PartId: part.GetID(), StartKey: remaining.Start, EndKey: remaining.End,
				RequestId: deriveWriteID(restore.requestID, restore.resolved.UnixMicroseconds, remaining.Start), RestoreId: restore.requestID,
				DeletionCheck: restore.resolved.DeletionCheck,
			})
			if err != nil || bytes.Equal(response.EndKey, remaining.End) {
				return err
			}
			remaining.Start = response.EndKey
			return errRepeat
		})
	})
}

// deriveWriteID returns the row.RequestID of the write that restores the keys from startKey.
// A duplicate reports the end of its original, so every attempt of an admin request
// derives the same ids, however the regions were split or merged meanwhile.
func deriveWriteID(requestID uint64, issueTime int64, startKey []byte) []byte {
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, requestID), startKey...))
	return append(binary.BigEndian.AppendUint64(nil, uint64(issueTime)), digest[:]...)[:row.RequestIDBytes]
}

// checkRestorable succeeds if table, which may be nil, retains every cell of snapshot.
func checkRestorable(snapshot metastore.Snapshot, table *pb.Table) error {
	if table == nil {
		return rpc.Errorf(rpc.CodeNotFound, "the table was dropped")
	}
	var difference string
	if row.GetGranularity(table.Attributes) != row.GetGranularity(snapshot.Table.Attributes) {
		difference = "another timestamp granularity"
	} else if family := table.Schema.FindRestrictedFamily(snapshot.Table.Schema); family != nil {
		difference = fmt.Sprintf("no family %q with max_versions=%d, min_versions=%d and ttl_microseconds=%d or higher limits, and %v",
			family.Name, family.MaxVersions, family.MinVersions, family.TtlMicroseconds, family.Aggregator)
	} else {
		return nil
	}
	return rpc.Errorf(rpc.CodeInvalid, "unlike snapshot %q, table %q has %s; alter the table, or restore to a new one", snapshot.Name, table.Name, difference)
}
