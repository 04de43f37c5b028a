package metastore

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// partBatchSize bounds the parts that one transaction reads or deletes.
const partBatchSize = 256

// Snapshot is a snapshot's record and the revision of its last change.
type Snapshot struct {
	*pb.Snapshot
	Revision int64
}

// IsDroppedTable reports whether a drop took the snapshot.
func (s Snapshot) IsDroppedTable() bool { return s.Id == s.Table.GetId() }

// SnapshotPart is a part's record and the revision of its last change.
//
// A file reference passes between a manifest and a part only in a transaction that
// requires the revision of its source. So a file is referenced at every revision
// from its first commit to its last reference, which garbage collection relies on.
type SnapshotPart struct {
	*pb.SnapshotPart
	Revision int64
}

// GetID returns the part's id, which no region has.
func (p SnapshotPart) GetID() uint64 { return p.Manifest.RegionId }

// GetKeys returns the part's key range.
func (p SnapshotPart) GetKeys() row.Range { return row.Range{Start: p.StartKey, End: p.EndKey} }

// TimeCheckpointKey has a pb.TimeCheckpoint. No release writes it during a freeze of expiry.
const TimeCheckpointKey = "cluster/time"

// GetTimeCheckpointRevision returns the revision of the last write of TimeCheckpointKey, or zero.
func (s *Store) GetTimeCheckpointRevision(ctx context.Context) (int64, error) {
	return ReadRecord(ctx, s.kv, TimeCheckpointKey, &pb.TimeCheckpoint{})
}

// InferFreezeTime returns a copy of the part with freezeTime, the start of the current freeze of expiry or zero, if
// snapshot was cut during that freeze without recording it. Release 0.4.0 does so. Otherwise it returns the part.
// checkpointRevision is the result of GetTimeCheckpointRevision.
func (p SnapshotPart) InferFreezeTime(snapshot Snapshot, freezeTime, checkpointRevision int64) SnapshotPart {
	if min(p.Revision, snapshot.Revision) < checkpointRevision { // It precedes the freeze, even if its time was ahead.
		return p
	}
	// The TTL clocks of an import, which is temporary, and of a replay are not those of their snapshot's time.
	if freezeTime != 0 && p.Manifest.FreezeTime == 0 && snapshot.UnixMicroseconds > freezeTime && !snapshot.IsTemporary && !snapshot.Table.FreezesExpiry {
		p.SnapshotPart = proto.CloneOf(p.SnapshotPart)
		p.Manifest.FreezeTime = freezeTime
	}
	return p
}

// RequireSnapshot requires that snapshot has not changed since it was read.
func RequireSnapshot(snapshot Snapshot) *Condition {
	return RequireRevision(FormatKey(snapshotPrefix, snapshot.Id), snapshot.Revision)
}

// RequirePart requires that part has not changed since it was read.
func RequirePart(part SnapshotPart) *Condition {
	return RequireRevision(FormatKey(snapshotPartPrefix, part.GetID()), part.Revision)
}

func decodeSnapshot(entry *Entry) (Snapshot, error) {
	snapshot, err := decodeRecord[pb.Snapshot](entry)
	return Snapshot{snapshot, entry.Revision}, err
}

func decodePart(entry *Entry) (SnapshotPart, error) {
	part, err := decodeRecord[pb.SnapshotPart](entry)
	return SnapshotPart{part, entry.Revision}, err
}

// CreateSnapshot stores snapshot, unless it has done so before. It returns
// ErrAlreadyExists if another snapshot has that name. It does not store a restore base after a later one of its table.
func (s *Store) CreateSnapshot(ctx context.Context, snapshot *pb.Snapshot) error {
	nameKey := snapshotNamePrefix + snapshot.Name
	if snapshot.IsRestoreBase { // Each has a new name, and name keys are never deleted.
		nameKey = FormatKey(snapshotNamePrefix+"@base-", snapshot.Table.Id)
	}
	for {
		binding, err := s.resolveName(ctx, nameKey, snapshotPrefix)
		key := FormatKey(snapshotPrefix, snapshot.Id)
		if err != nil || binding.recordEntry.Key == key || snapshot.IsRestoreBase && binding.recordEntry.Key > key {
			return err
		}
		txn := &Txn{Puts: []*Entry{NewPut(key, snapshot)}}
		if s.markerKey != "" {
			if marker, err := GetEntry(ctx, s.kv, s.markerKey); err != nil || marker.Revision != 0 {
				return err
			}
			s.addMarker(txn)
		}
		if binding.recordEntry.Revision != 0 && !snapshot.IsRestoreBase {
			return fmt.Errorf("snapshot %q %w", snapshot.Name, ErrAlreadyExists)
		}
		binding.bindName(txn, snapshot.Id)
		if result, err := CommitTxn(ctx, s.kv, txn); err != nil || result.Committed {
			return err
		}
	}
}

// GetSnapshot returns ErrNotFound if no snapshot has snapshotID.
func (s *Store) GetSnapshot(ctx context.Context, snapshotID uint64) (Snapshot, error) {
	snapshot, revision, err := getRecord[pb.Snapshot](ctx, s.kv, FormatKey(snapshotPrefix, snapshotID))
	return Snapshot{snapshot, revision}, err
}

// UpdateSnapshot applies update, possibly more than once, to the snapshot with
// snapshotID. update must keep the id and the name.
func (s *Store) UpdateSnapshot(ctx context.Context, snapshotID uint64, update func(*pb.Snapshot) error) (Snapshot, error) {
	snapshot, revision, err := updateRecord(ctx, s, FormatKey(snapshotPrefix, snapshotID), nil, update)
	return Snapshot{snapshot, revision}, err
}

// SwapSnapshot stores next in place of the record at next.Revision, and returns it with
// a new revision. ErrConflict may follow an attempt that did commit.
func (s *Store) SwapSnapshot(ctx context.Context, next Snapshot) (Snapshot, error) {
	condition := RequireSnapshot(next)
	revision, err := s.commitOrConflict(ctx, &Txn{Conditions: []*Condition{condition}, Puts: []*Entry{NewPut(condition.Key, next.Snapshot)}})
	return Snapshot{next.Snapshot, revision}, err
}

// DeleteSnapshot deletes the record of a snapshot without parts, and frees its name.
func (s *Store) DeleteSnapshot(ctx context.Context, snapshotID uint64) error {
	_, err := CommitTxn(ctx, s.kv, &Txn{Deletes: []string{FormatKey(snapshotPrefix, snapshotID)}})
	return err
}

// CreateParts stores the manifests of regions as parts of snapshot, with consecutive ids
// from firstID. It returns ErrConflict if snapshot or a manifest has changed, or an owner
// is fenced.
func (s *Store) CreateParts(ctx context.Context, snapshot Snapshot, regions []Region, firstID uint64) error {
	txn := &Txn{}
	for _, owner := range listOwners(regions) {
		txn.Conditions = append(txn.Conditions, RequireLive(owner))
	}
	for index, region := range regions {
		manifest := proto.CloneOf(region.Manifest)
		manifest.RegionId, manifest.Logs = firstID+uint64(index), nil
		if log := manifest.ChangeLog; log != nil {
			manifest.ChangeLog = &pb.ChangeLog{StartTime: log.TimeMark, TimeMark: log.TimeMark}
		}
		part := &pb.SnapshotPart{SnapshotId: snapshot.Id, StartKey: region.Route.StartKey, EndKey: region.Route.EndKey, Manifest: manifest}
		txn.Conditions = append(txn.Conditions, RequireRevision(FormatKey(manifestPrefix, region.Route.RegionId), region.ManifestRevision))
		txn.Puts = append(txn.Puts, NewPut(FormatKey(snapshotPartPrefix, manifest.RegionId), part))
	}
	return s.commitParts(ctx, snapshot, txn)
}

// ImportPart stores part, whose files incarnation wrote, unless a part has its id. It
// returns ErrConflict if snapshot has changed or incarnation is fenced.
func (s *Store) ImportPart(ctx context.Context, incarnation uint64, snapshot Snapshot, part *pb.SnapshotPart) error {
	part.SnapshotId = snapshot.Id
	put := NewPut(FormatKey(snapshotPartPrefix, part.Manifest.RegionId), part)
	return s.commitParts(ctx, snapshot, &Txn{Conditions: []*Condition{RequireLive(incarnation)}, Puts: []*Entry{put}})
}

// commitParts also succeeds if the first part of txn exists.
func (s *Store) commitParts(ctx context.Context, snapshot Snapshot, txn *Txn) error {
	firstKey := txn.Puts[0].Key
	txn.Conditions, txn.Background = append(txn.Conditions, RequireSnapshot(snapshot), RequireRevision(firstKey, 0)), true
	result, err := s.commitOrRead(ctx, txn, []string{firstKey})
	if err == nil && !result.Committed && result.Entries[0].Revision == 0 {
		return fmt.Errorf("store %d parts of snapshot %d: %w", len(txn.Puts), snapshot.Id, ErrConflict)
	}
	return err
}

// GetParts returns those of the parts with partIDs that exist.
func (s *Store) GetParts(ctx context.Context, partIDs []uint64) (parts []SnapshotPart, err error) {
	err = readInBatches(partIDs, partBatchSize, func(batch []uint64) error {
		result, err := CommitTxn(ctx, s.kv, &Txn{Reads: formatPartKeys(batch)})
		if err != nil {
			return fmt.Errorf("read %d snapshot parts: %w", len(batch), err)
		}
		for _, entry := range result.Entries {
			if entry.Revision == 0 {
				continue
			}
			part, err := decodePart(entry)
			if err != nil {
				return err
			}
			parts = append(parts, part)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return parts, nil
}

// UpdatePart commits the changes that update makes to the replica lists of a copy of
// part, on behalf of a live incarnation.
func (s *Store) UpdatePart(ctx context.Context, incarnation uint64, part SnapshotPart, update func(*pb.Manifest)) (SnapshotPart, error) {
	next, condition := proto.CloneOf(part.SnapshotPart), RequirePart(part)
	update(next.Manifest)
	next.Manifest.OperationId = drawRandomID()
	put := NewPut(condition.Key, next)
	result, err := CommitTxn(ctx, s.kv, &Txn{
		Conditions: []*Condition{condition, RequireLive(incarnation)}, Puts: []*Entry{put}, Reads: []string{put.Key}, Background: true,
	})
	if err != nil {
		return part, err
	}
	if !bytes.Equal(result.Entries[0].Value, put.Value) {
		return part, fmt.Errorf("update snapshot part %d at revision=%d: %w", part.GetID(), part.Revision, ErrConflict)
	}
	return SnapshotPart{next, result.Entries[0].Revision}, nil
}

// DeleteParts deletes parts of snapshot. It returns ErrConflict once snapshot has changed.
func (s *Store) DeleteParts(ctx context.Context, snapshot Snapshot, partIDs []uint64) error {
	for batch := range slices.Chunk(partIDs, partBatchSize) {
		txn := &Txn{Conditions: []*Condition{RequireSnapshot(snapshot)}, Deletes: formatPartKeys(batch), Background: true}
		if _, err := s.commitOrConflict(ctx, txn); err != nil {
			return fmt.Errorf("delete parts of snapshot %d: %w", snapshot.Id, err)
		}
	}
	return nil
}

func formatPartKeys(partIDs []uint64) []string {
	keys := make([]string, len(partIDs))
	for index, partID := range partIDs {
		keys[index] = FormatKey(snapshotPartPrefix, partID)
	}
	return keys
}

func (s *Store) commitOrConflict(ctx context.Context, txn *Txn) (revision int64, err error) {
	result, err := CommitTxn(ctx, s.kv, txn)
	if err == nil && !result.Committed {
		err = ErrConflict
	}
	return result.GetRevision(), err
}
