package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/protocol/backupfile"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// maxCopyRoundCount bounds how often a backup copies the files that prunes have taken meanwhile.
const maxCopyRoundCount = 3

// Created describes a new backup, and the part of it that no earlier one had copied.
type Created struct {
	Info
	CopiedFileCount int
	CopiedBytes     int64

	manifest *pb.BackupManifest
}

// Create takes a snapshot of tableName, and copies those of its files of which store has no intact copy.
func Create(ctx context.Context, cluster *client.Client, tableName string, store objectstore.Store, options Options) (created Created, _ error) {
	store = objectstore.RequireMounts(store)
	table, err := cluster.Table(tableName).Describe(ctx)
	if err != nil {
		return created, err
	}
	if IsRestoreIncomplete(table) {
		return created, fmt.Errorf("table %q is an incomplete restore", tableName)
	}
	if err := checkDestination(ctx, store); err != nil {
		return created, err
	}
	earlierBackups, err := listManifests(ctx, store, completeDirectory)
	if err != nil {
		return created, err
	}
	s := newSession(cluster, store, "backup", options)
	err = s.holdManifest(ctx, tableName, func(ctx context.Context, manifest *pb.BackupManifest) (err error) {
		if err := cmp.Or(checkSourceHistory(ctx, cluster, store, formatSource(manifest.ClusterId, tableName)), assignBackupTime(earlierBackups, manifest)); err != nil {
			return err
		}
		var position consumer.HistoryPosition
		if err := position.Advance(ctx, cluster); err != nil {
			return err
		}
		manifest.HistoryPosition = &pb.HistoryPosition{EpochId: position.EpochID, Revision: position.Revision}
		created, err = s.writeBackup(ctx, manifest)
		return err
	})
	return created, err
}

// assignBackupTime dates manifest by its cursor if cluster time has stepped back before one of
// earlierBackups. Change time never decreases, and a backup covers no instant before its cursor.
func assignBackupTime(earlierBackups []storedManifest, manifest *pb.BackupManifest) error {
	err := checkOrder(earlierBackups, formatID(manifest))
	cursor, hasCursor := getCursor(manifest)
	if err == nil || !hasCursor {
		return err
	}
	manifest.UnixMicroseconds = cursor.GetLastTime()
	id := formatID(manifest)
	if slices.ContainsFunc(earlierBackups, func(earlier storedManifest) bool { return earlier.id == id }) {
		return err
	}
	return checkOrder(earlierBackups, id)
}

// isDatedByCursor reports whether manifest has the date that assignBackupTime gives it after a backward step.
func isDatedByCursor(manifest *pb.BackupManifest) bool {
	cursor, hasCursor := getCursor(manifest)
	return hasCursor && manifest.UnixMicroseconds == cursor.GetLastTime()
}

// checkOrder refuses an id that sorts before an earlier backup of its table and cluster. A
// restore would not select the new backup, and a prune would delete it.
func checkOrder(earlierBackups []storedManifest, id string) error {
	source := idPattern.FindStringSubmatch(id)[1]
	for _, earlier := range earlierBackups {
		if earlier.source == source && earlier.id > id {
			return fmt.Errorf("%s is dated after cluster time, so a new backup would count as older; correct the clocks, use another location, or delete that object", earlier.Name)
		}
	}
	return nil
}

// holdManifest takes a snapshot of tableName, and keeps its files until use returns.
func (s *session) holdManifest(ctx context.Context, tableName string, use func(context.Context, *pb.BackupManifest) error) error {
	begin := &pb.AdminRequest{Table: tableName, Operation: &pb.AdminRequest_BeginBackup{BeginBackup: s.snapshotName}}
	return s.holdSnapshot(ctx, begin, func(ctx context.Context, snapshot *pb.Snapshot) error {
		manifest, err := s.buildManifest(ctx, snapshot)
		if err != nil {
			return err
		}
		return use(ctx, manifest)
	})
}

func (s *session) buildManifest(ctx context.Context, snapshot *pb.Snapshot) (*pb.BackupManifest, error) {
	var parts []*pb.SnapshotPart
	for len(parts) == 0 || len(parts[len(parts)-1].EndKey) > 0 {
		page, err := s.renewSnapshot(ctx, proto.Uint32(uint32(len(parts))))
		if err != nil {
			return nil, err
		}
		if page.Snapshot.GetState() != pb.Snapshot_STATE_READY || len(page.Parts) == 0 {
			return nil, fmt.Errorf("temporary snapshot %q was dropped", s.snapshotName)
		}
		parts = append(parts, page.Parts...)
	}
	for _, part := range parts {
		part.Manifest.Files = slices.DeleteFunc(part.Manifest.Files, (*pb.FileReference).GetHasOnlyRequests)
	}
	return &pb.BackupManifest{
		FormatVersion: formatVersion, ClusterId: s.clusterID, ClusterVersion: uint32(s.clusterVersion),
		Table: snapshot.Table, UnixMicroseconds: snapshot.UnixMicroseconds, Parts: parts,
	}, nil
}

// writeBackup succeeds only if every file has a usable copy after the manifest was written.
func (s *session) writeBackup(ctx context.Context, manifest *pb.BackupManifest) (Created, error) {
	created := Created{Info: describeBackup(manifest), manifest: manifest}
	if err := s.copyMissingFiles(ctx, manifest, &created); err != nil {
		runCleanup(ctx, func(ctx context.Context) error { return putChecksummed(ctx, s.store, stopMarkerPrefix+created.ID, nil) })
		return created, fmt.Errorf("%w; the same command continues with the files that are still missing", err)
	}
	if err := writeManifest(ctx, s.store, completeDirectory, manifest); err != nil {
		return created, err
	}
	if manifests, err := listManifests(ctx, s.store, completeDirectory); err != nil {
		return created, err
	} else if !slices.ContainsFunc(manifests, func(stored storedManifest) bool { return stored.id == created.ID }) {
		return created, fmt.Errorf("%v has acknowledged %s, but does not list it; run the same command again", s.store, completeDirectory+created.ID)
	}
	stored, err := readInventory(ctx, s.store, "")
	if err != nil {
		return created, err
	}
	if lost := stored.selectFilesBelow(copyArchived, listFiles(manifest)); len(lost) > 0 {
		err := fmt.Errorf("a prune has taken %d files of the backup, such as %s, or another backup could not read them; run the same command again", len(lost), lost[0].ObjectName)
		return created, errors.Join(err, deleteObject(ctx, s.store, completeDirectory+created.ID))
	}
	return created, deleteObject(ctx, s.store, runningDirectory+created.ID)
}

// copyMissingFiles keeps a claim on the files of manifest, and adds those that it copies to created.
// It leaves the damaged copies to a prune, which verifies their replacements first.
func (s *session) copyMissingFiles(ctx context.Context, manifest *pb.BackupManifest, created *Created) error {
	if err := writeManifest(ctx, s.store, runningDirectory, manifest); err != nil {
		return err
	}
	defer clock.StartRepeating(ctx, claimTimeout/4, func(ctx context.Context) { _ = writeManifest(ctx, s.store, runningDirectory, manifest) })()
	for roundCount := 0; ; roundCount++ {
		files, err := s.findMissingFiles(ctx, listFiles(manifest))
		if err != nil {
			return err
		}
		if len(files) == 0 {
			return s.condemnDamagedCopies(ctx)
		} else if roundCount == maxCopyRoundCount {
			return fmt.Errorf("%v has no usable copy of %s after %d uploads: a prune or a lifecycle rule takes it", s.store, files[0].ObjectName, roundCount)
		}
		created.CopiedFileCount += len(files)
		created.CopiedBytes += sumObjectSizes(files)
		s.options.Progress.TotalBytes.Add(sumObjectSizes(files))
		// The largest files go first, so that the last ones are short.
		slices.SortStableFunc(files, func(a, b backupfile.File) int { return cmp.Compare(b.SizeBytes, a.SizeBytes) })
		if err := visitConcurrently(ctx, s.getConcurrency(), files, s.exportFile); err != nil {
			return err
		}
	}
}

// exportFile writes a new copy in each attempt.
func (s *session) exportFile(ctx context.Context, file backupfile.File) error {
	var copyID uint64
	drawCopyID := func() uint64 {
		copyID = rand.Uint64() | 1<<63
		return copyID
	}
	err := s.runExport(ctx, file, drawCopyID, func(newCopy backupfile.File, object io.Reader) error {
		return s.store.PutObject(ctx, newCopy.ObjectName, object, newCopy.GetObjectSize())
	})
	if err == nil {
		s.isIntact.Store(file.SelectCopy(copyID).ObjectName, true)
	}
	return err
}

// runExport passes the object of each attempt to relay, unless the servers reach the store themselves.
func (s *session) runExport(ctx context.Context, file backupfile.File, drawCopyID func() uint64, relay func(newCopy backupfile.File, object io.Reader) error) error {
	var copyID uint64
	newRequest := func() *pb.TransferRequest {
		copyID = drawCopyID()
		return &pb.TransferRequest{
			Operation: &pb.TransferRequest_ExportFile{ExportFile: &pb.ExportFile{PartId: file.PartID, ObjectName: file.ObjectName}},
			CopyIds:   map[string]uint64{file.ObjectName: copyID},
		}
	}
	hasReplica := func(server *pb.Server) bool { return slices.Contains(file.ReplicaServerIds, server.Id) }
	_, err := s.runTransfer(ctx, newRequest, hasReplica, func(content *transfer) error {
		newCopy := file.SelectCopy(copyID)
		return relay(newCopy, newCopy.EncodeObject(content))
	})
	return err
}
