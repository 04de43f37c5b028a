package coordinator

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// These bound the memory of the coordinators, which hold every part, and the size of the metastore. The bases
// of restores to an instant have maxPartStoredBytes of their own. A drop is never refused.
const maxSnapshotCount, maxPartMemoryBytes, maxPartStoredBytes = 1000, 1 << 30, 1 << 30

// getSnapshotByName returns the zero value if no snapshot has name.
func (c clusterView) getSnapshotByName(name string) metastore.Snapshot {
	for _, snapshot := range c.Snapshots {
		if snapshot.Name == name {
			return snapshot
		}
	}
	return metastore.Snapshot{}
}

func (c clusterView) listParts(snapshotID uint64) (parts []metastore.SnapshotPart) {
	for partID := range c.partsBySnapshot[snapshotID] {
		parts = append(parts, c.Parts[partID])
	}
	return parts
}

func sortParts(parts []metastore.SnapshotPart) []metastore.SnapshotPart {
	slices.SortFunc(parts, func(a, b metastore.SnapshotPart) int { return bytes.Compare(a.StartKey, b.StartKey) })
	return parts
}

func (a *admin) findSnapshot(name string) (metastore.Snapshot, error) {
	snapshot := queryCluster(a.tracker, func(c clusterView) metastore.Snapshot { return c.getSnapshotByName(name) })
	if snapshot.Snapshot == nil {
		return snapshot, rpc.Errorf(rpc.CodeNotFound, "snapshot %.200q does not exist", name)
	}
	return snapshot, nil
}

// waitForSnapshot returns a snapshot once it is ready, with its parts in key order.
func (a *admin) waitForSnapshot(ctx context.Context, snapshotID uint64) (snapshot metastore.Snapshot, parts []metastore.SnapshotPart, err error) {
	if err := a.tracker.mirror.Sync(ctx); err != nil {
		return snapshot, nil, err
	}
	var lastError string
	err = a.tracker.waitUntil(ctx, func(c clusterView) bool {
		snapshot = c.Snapshots[snapshotID]
		if snapshot.Snapshot == nil {
			return c.Tables[snapshotID].GetState() != pb.Table_STATE_RETAINING
		}
		lastError = snapshot.LastError
		if snapshot.State == pb.Snapshot_STATE_READY {
			parts = c.listParts(snapshotID)
		}
		return snapshot.State != pb.Snapshot_STATE_CREATING
	})
	switch {
	case err != nil:
	case snapshot.GetState() == pb.Snapshot_STATE_READY:
		sortParts(parts)
	case snapshot.GetState() == pb.Snapshot_STATE_IMPORTING:
		err = rpc.Errorf(rpc.CodeInvalid, "snapshot %q belongs to a restore that is still copying its files", snapshot.Name)
	case lastError != "":
		err = rpc.Errorf(rpc.CodeNotFound, "the snapshot was discarded before it was complete; its last attempt failed: %s", lastError)
	default:
		err = rpc.Errorf(rpc.CodeNotFound, "the snapshot with id %d was dropped", snapshotID)
	}
	return snapshot, parts, err
}

// createSnapshot stores the record, and returns when completeSnapshots has made it ready.
func (a *admin) createSnapshot(ctx context.Context, request *pb.AdminRequest, name string) error {
	resolved, err := resolveOnce(ctx, a, request.RequestId, func() (*pb.SnapshotResolution, error) {
		table, err := a.tracker.findTable(request.Table)
		if err != nil {
			return nil, err
		}
		if table.IsTemporary && name == table.Name { // No limit refuses the result of a restore to an instant, which ends with its table.
			snapshotID, err := a.store.AllocateID(ctx)
			return &pb.SnapshotResolution{SnapshotId: snapshotID, TableId: table.Id}, err
		}
		snapshotID, err := a.allocateSnapshotID(ctx, name, queryCluster(a.tracker, func(c clusterView) int { return len(c.regionsByTable[table.Id]) }))
		return &pb.SnapshotResolution{SnapshotId: snapshotID, TableId: table.Id}, err
	})
	if err != nil {
		return err
	}
	snapshot := &pb.Snapshot{Id: resolved.SnapshotId, Name: name, Table: &pb.Table{Id: resolved.TableId, Name: request.Table}, IsTemporary: request.GetBeginBackup() != ""}
	snapshot.ExpiryMicroseconds = request.SnapshotExpiryMicroseconds
	if err := a.storeSnapshot(ctx, request, snapshot); err != nil {
		return err
	}
	_, _, err = a.waitForSnapshot(ctx, snapshot.Id)
	return err
}

// allocateSnapshotID checks the name and the limits for a new snapshot.
func (a *admin) allocateSnapshotID(ctx context.Context, name string, partCount int) (uint64, error) {
	if !tableNamePattern.MatchString(name) {
		return 0, rpc.Errorf(rpc.CodeInvalid, "snapshot name %.200q must have 1 to 128 letters, digits, '_', '-' or '.', and not start with '-' or '.'", name)
	}
	if queryCluster(a.tracker, func(c clusterView) bool { return !c.hasRoomForSnapshot(partCount) }) {
		return 0, rpc.Errorf(rpc.CodeInvalid, "snapshot %q would exceed the limit of %d snapshots, or the %d MiB of metadata or %d MiB of coordinator memory for the manifests of snapshots and dropped tables; drop one first",
			name, maxSnapshotCount, maxPartStoredBytes>>20, maxPartMemoryBytes>>20)
	}
	return a.store.AllocateID(ctx)
}

func (a *admin) storeSnapshot(ctx context.Context, request *pb.AdminRequest, snapshot *pb.Snapshot) error {
	err := a.getRequestStore(request).CreateSnapshot(ctx, snapshot)
	if errors.Is(err, metastore.ErrAlreadyExists) {
		return rpc.Errorf(rpc.CodeAlreadyExists, "%w", err)
	}
	return err
}

func (c clusterView) hasRoomForSnapshot(partCount int) bool {
	snapshotCount, storedBytes, otherPartCount := 0, c.sumPartBytes(false), 0
	for id, snapshot := range c.Snapshots {
		if !snapshot.IsRestoreBase {
			otherPartCount += len(c.partsBySnapshot[id])
		}
		if !snapshot.IsDroppedTable() && !snapshot.IsRestoreBase {
			snapshotCount++
		}
	}
	// PartMemoryBytes includes the bases, which nobody can drop. Alone they must not end the backups.
	memoryBytes := min(c.PartMemoryBytes, metastore.EstimateSeparateBytes(otherPartCount, storedBytes))
	return snapshotCount < maxSnapshotCount && storedBytes < maxPartStoredBytes && memoryBytes+partCount*metastore.PartOverheadBytes < maxPartMemoryBytes
}

// sumPartBytes returns the encoded size of the parts of the bases, or of all other snapshots.
func (c clusterView) sumPartBytes(isRestoreBase bool) (byteCount int) {
	for id, snapshot := range c.Snapshots {
		if snapshot.IsRestoreBase == isRestoreBase {
			byteCount += c.partBytesBySnapshot[id]
		}
	}
	return byteCount
}

func (a *admin) dropSnapshot(ctx context.Context, request *pb.AdminRequest, name string) error {
	if isFinal, err := a.hasFinalOutcome(ctx, request); isFinal || err != nil {
		return err
	}
	resolved, err := resolveOnce(ctx, a, request.RequestId, func() (*pb.SnapshotResolution, error) {
		snapshot, err := a.findSnapshot(name)
		return &pb.SnapshotResolution{SnapshotId: snapshot.GetId(), TableId: snapshot.GetTable().GetId()}, err
	})
	if err != nil {
		return err
	}
	if resolved.SnapshotId == resolved.TableId {
		return a.purgeDroppedTable(ctx, resolved.TableId)
	}
	return a.deleteSnapshot(ctx, resolved.SnapshotId)
}

// deleteSnapshot marks a snapshot, which ends the creation of its parts, and deletes them
// and then the record. The servers collect the files.
func (a *admin) deleteSnapshot(ctx context.Context, snapshotID uint64) error {
	return retryOperation(ctx, func() error {
		wasMarked := false
		snapshot, err := a.store.UpdateSnapshot(ctx, snapshotID, func(snapshot *pb.Snapshot) error {
			wasMarked, snapshot.State = snapshot.State == pb.Snapshot_STATE_DELETING, pb.Snapshot_STATE_DELETING
			return nil
		})
		if errors.Is(err, metastore.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		if !wasMarked {
			a.events.recordEvent("snapshot", "", "dropped snapshot %s", snapshot.Name)
		}
		if err := a.deleteParts(ctx, snapshot); err != nil {
			return err
		}
		return a.store.DeleteSnapshot(ctx, snapshotID)
	})
}

// deleteParts deletes every part that was stored before the revision of snapshot.
func (a *admin) deleteParts(ctx context.Context, snapshot metastore.Snapshot) error {
	if err := a.tracker.mirror.Sync(ctx); err != nil {
		return err
	}
	partIDs := queryCluster(a.tracker, func(c clusterView) []uint64 { return slices.Sorted(maps.Keys(c.partsBySnapshot[snapshot.Id])) })
	return a.store.DeleteParts(ctx, snapshot, partIDs)
}
