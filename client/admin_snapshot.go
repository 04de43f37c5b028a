package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// SnapshotInfo describes a snapshot.
type SnapshotInfo struct {
	Name  string `json:"name"`
	Table string `json:"table"`
	// State is "creating", "importing", "ready" or "deleting".
	State string    `json:"state"`
	Time  time.Time `json:"time"`
	// IsDroppedTable marks the snapshot that [Table.Drop] took.
	IsDroppedTable bool `json:"dropped_table"`
	// ExpiryTime is the cluster time at which the snapshot is deleted, or zero for never.
	ExpiryTime  time.Time `json:"expiry_time,omitzero"`
	RegionCount uint64    `json:"region_count"`
	// IsTemporary marks the snapshot of a backup or a restore, which ends with that command.
	IsTemporary bool `json:"temporary"`
	// IsRestoreBase marks a snapshot that the cluster keeps for restores within a change retention.
	IsRestoreBase bool `json:"restore_base,omitempty"`
	// SizeBytes counts one copy of each file. PinnedBytes counts all copies that no table
	// needs, and ExclusiveBytes those of them that dropping this snapshot frees.
	SizeBytes      uint64 `json:"size_bytes"`
	PinnedBytes    uint64 `json:"pinned_bytes"`
	ExclusiveBytes uint64 `json:"exclusive_bytes"`
	// LostFileCount counts the files whose every copy was declared lost.
	LostFileCount uint64 `json:"lost_file_count"`
}

// CreateSnapshot records the table as it is at one instant during the call. It copies no
// data. The snapshot outlives the table, and name is unique in the cluster.
func (t *Table) CreateSnapshot(ctx context.Context, name string) error {
	return t.applyChange(ctx, "snapshot", &pb.AdminRequest{Operation: &pb.AdminRequest_CreateSnapshot{CreateSnapshot: name}})
}

// RestoreOptions configure [Table.Restore].
type RestoreOptions struct {
	Snapshot string
	// IsUndrop makes the restore [Table.Undrop], which ignores Snapshot and Keys.
	IsUndrop bool
	// Keys makes the restore [Table.RestoreRange].
	Keys *Range
	// ShouldRemoveTTL creates the families without their TTLs, which copies the data. With
	// Keys, it requires that the table has no TTL.
	ShouldRemoveTTL bool
}

type restoredAccess struct {
	protection []byte
	grants     map[string]pb.Right
}

func (extensions) WithRestoredAccess(t *Table, protection []byte, grants map[string]Right) *Table {
	access := &restoredAccess{protection, map[string]pb.Right{}}
	for name, right := range grants {
		if level := slices.Index(listRights(), right); level > 0 {
			access.grants[name] = pb.Right(level)
		}
	}
	return &Table{client: t.client, name: t.name, restoredAccess: access}
}

// RestoreResult is zero unless cells may have expired since the snapshot was taken.
type RestoreResult struct {
	// Snapshot still has those cells.
	Snapshot         string
	ExpiredCellCount uint64
	// IsCountPartial is set if the count, which may take 10 s, did not cover every row.
	IsCountPartial bool
}

// Restore is [Table.RestoreSnapshot], [Table.RestoreRange] or [Table.Undrop] with options.
func (t *Table) Restore(ctx context.Context, options RestoreOptions) (RestoreResult, error) {
	request, restore := &pb.AdminRequest{Table: t.name}, &pb.RestoreSnapshot{Name: options.Snapshot}
	if access := t.restoredAccess; access != nil {
		restore.Protection, restore.Grants = access.protection, access.grants
	}
	if keys := options.Keys; keys != nil {
		restore.ReplacesRange, restore.StartKey, restore.EndKey = true, keys.Start, keys.End
	}
	switch {
	case options.IsUndrop && options.ShouldRemoveTTL:
		request.Operation = &pb.AdminRequest_UndropTableWithoutTtl{UndropTableWithoutTtl: &pb.Empty{}}
	case options.IsUndrop:
		request.Operation = &pb.AdminRequest_UndropTable{UndropTable: &pb.Empty{}}
	case options.ShouldRemoveTTL:
		request.Operation = &pb.AdminRequest_RestoreSnapshotWithoutTtl{RestoreSnapshotWithoutTtl: restore}
	default:
		request.Operation = &pb.AdminRequest_RestoreSnapshot{RestoreSnapshot: restore}
	}
	response, err := t.client.requestChange(ctx, request)
	if err != nil {
		progress := writeState{mayHaveApplied: errors.Is(err, ErrConflict)}
		return RestoreResult{}, progress.markOutcome(fmt.Errorf("restore table %q: %w", t.name, err))
	}
	result := response.RestoreResult
	return RestoreResult{result.GetSnapshotName(), result.GetExpiredCellCount(), result.GetIsCountPartial()}, nil
}

// RestoreSnapshot creates the table with the rows, families and attributes of a snapshot,
// without its grants, deletion protection and change retention. It copies no data.
func (t *Table) RestoreSnapshot(ctx context.Context, name string) error {
	_, err := t.Restore(ctx, RestoreOptions{Snapshot: name})
	return err
}

// RestoreRange replaces the table's rows in keys by those of a snapshot, whose families
// the table must have with the same or higher limits. Each row is replaced once, by one
// write during the call, but the range is not replaced atomically.
func (t *Table) RestoreRange(ctx context.Context, name string, keys Range) error {
	_, err := t.Restore(ctx, RestoreOptions{Snapshot: name, Keys: &keys})
	return err
}

// DropSnapshot deletes a snapshot. The tables that were restored from it keep their rows.
func (c *Client) DropSnapshot(ctx context.Context, name string) error {
	return c.applyChange(ctx, fmt.Sprintf("drop snapshot %q", name), &pb.AdminRequest{Operation: &pb.AdminRequest_DropSnapshot{DropSnapshot: name}})
}

// SetSnapshotExpiry makes the cluster delete a snapshot at expiryTime. The zero time keeps it.
func (c *Client) SetSnapshotExpiry(ctx context.Context, name string, expiryTime time.Time) error {
	expiry := &pb.SetSnapshotExpiry{Name: name}
	if !expiryTime.IsZero() {
		expiry.ExpiryMicroseconds = expiryTime.UnixMicro()
	}
	return c.applyChange(ctx, fmt.Sprintf("set the expiry of snapshot %q", name), &pb.AdminRequest{Operation: &pb.AdminRequest_SetSnapshotExpiry{SetSnapshotExpiry: expiry}})
}

// ListSnapshots returns the snapshots, those of dropped tables included.
func (c *Client) ListSnapshots(ctx context.Context) ([]SnapshotInfo, error) {
	response, err := callLookup(ctx, c, clientrpc.Admin, &pb.AdminRequest{Operation: &pb.AdminRequest_ListSnapshots{ListSnapshots: &pb.Empty{}}})
	if err != nil {
		return nil, fmt.Errorf("list snapshots: %w", err)
	}
	snapshots := make([]SnapshotInfo, len(response.Snapshots))
	for index, status := range response.Snapshots {
		snapshot := status.Snapshot
		snapshots[index] = SnapshotInfo{
			Name: snapshot.GetName(), Table: snapshot.GetTable().GetName(), State: formatEnum(snapshot.GetState(), "STATE_"),
			Time: time.UnixMicro(snapshot.GetUnixMicroseconds()), IsDroppedTable: snapshot.GetId() == snapshot.GetTable().GetId(),
			RegionCount: status.PartCount, LostFileCount: status.LostFileCount, IsTemporary: snapshot.GetIsTemporary(), IsRestoreBase: snapshot.GetIsRestoreBase(),
			SizeBytes: status.SizeBytes, PinnedBytes: status.PinnedBytes, ExclusiveBytes: status.ExclusiveBytes,
		}
		if status.ExpiryMicroseconds != 0 {
			snapshots[index].ExpiryTime = time.UnixMicro(status.ExpiryMicroseconds)
		}
	}
	return snapshots, nil
}

// Undrop restores the table of this name that was dropped last, with its grants. If cells
// have expired since the drop, the snapshot that has them is kept for the rest of its day.
func (t *Table) Undrop(ctx context.Context) error {
	_, err := t.Restore(ctx, RestoreOptions{IsUndrop: true})
	return err
}

// Purge deletes the live table with its rows for good. Its snapshots stay, and so do the
// dropped tables that had its name; [Client.DropSnapshot] frees those.
func (t *Table) Purge(ctx context.Context) error {
	return t.applyDrop(ctx, &pb.AdminRequest{Operation: &pb.AdminRequest_PurgeTable{PurgeTable: &pb.Empty{}}})
}
