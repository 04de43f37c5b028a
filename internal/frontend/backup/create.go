package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/network/objectstore"
	"github.com/kobalt-grid/regiondb/internal/protocol/backupfile"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Created describes a new backup, and the part of it that no earlier one had copied.
type Created struct {
	Info
	CopiedFileCount int
	CopiedBytes     int64
}

// Create takes a snapshot of tableName, and copies those of its files that store lacks.
func Create(ctx context.Context, cluster *client.Client, tableName string, store objectstore.Store, options Options) (created Created, _ error) {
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
	begin := &pb.AdminRequest{Table: tableName, Operation: &pb.AdminRequest_BeginBackup{BeginBackup: s.snapshotName}}
	err = s.holdSnapshot(ctx, begin, func(ctx context.Context, snapshot *pb.Snapshot) error {
		manifest, err := s.buildManifest(ctx, snapshot)
		if err != nil {
			return err
		}
		if err := checkOrder(earlierBackups, formatID(manifest)); err != nil {
			return err
		}
		created, err = s.writeBackup(ctx, manifest)
		return err
	})
	return created, err
}

// checkDestination accepts a store that is empty or has had a backup of the current format.
func checkDestination(ctx context.Context, store objectstore.Store) error {
	objects, err := store.ListObjects(ctx, "")
	if len(objects) == 0 || slices.ContainsFunc(objects, func(object objectstore.Object) bool {
		return slices.Contains([]string{completeDirectory, runningDirectory, backupfile.Directory}, object.Name+"/")
	}) {
		return err
	}
	return fmt.Errorf("%v contains %q; a backup needs a new or empty directory, or one with backups of release 0.3.0 or later", store, objects[0].Name)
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
	return &pb.BackupManifest{FormatVersion: formatVersion, ClusterId: s.clusterID, Table: snapshot.Table, UnixMicroseconds: snapshot.UnixMicroseconds, Parts: parts}, nil
}

// writeBackup completes only with a new claim that finds every file, since an earlier one
// may have lapsed.
func (s *session) writeBackup(ctx context.Context, manifest *pb.BackupManifest) (Created, error) {
	created := Created{Info: describeBackup(manifest)}
	for range maxClaimCount {
		if err := claimFiles(ctx, s.store, manifest); err != nil {
			return created, err
		}
		files, err := listMissingFiles(ctx, s.store, manifest)
		if err != nil {
			return created, err
		}
		if len(files) == 0 {
			if err := writeManifest(ctx, s.store, completeDirectory, manifest); err != nil {
				return created, err
			}
			return created, s.store.DeleteObject(ctx, runningDirectory+created.ID)
		}
		created.CopiedFileCount += len(files)
		created.CopiedBytes += sumObjectSizes(files)
		s.options.Progress.TotalBytes.Store(created.CopiedBytes)
		stopRenewals := startRepeating(ctx, claimTimeout/4, func(ctx context.Context) { _ = writeManifest(ctx, s.store, runningDirectory, manifest) })
		// The largest files go first, so that the last ones are short.
		slices.SortStableFunc(files, func(a, b backupfile.File) int { return cmp.Compare(b.SizeBytes, a.SizeBytes) })
		err = visitConcurrently(ctx, s.getConcurrency(), files, s.exportFile)
		stopRenewals()
		if err != nil {
			return created, fmt.Errorf("%w; the same command continues with the files that are still missing", err)
		}
	}
	return created, fmt.Errorf("%v does not list the files that were copied to it", s.store)
}

func (s *session) exportFile(ctx context.Context, file backupfile.File) error {
	request := &pb.TransferRequest{Operation: &pb.TransferRequest_ExportFile{ExportFile: &pb.ExportFile{PartId: file.PartID, ObjectName: file.ObjectName}}}
	hasCopy := func(server *pb.Server) bool { return slices.Contains(file.ReplicaServerIds, server.Id) }
	_, err := s.runTransfer(ctx, request, hasCopy, func(content *transfer) error {
		return s.store.PutObject(ctx, file.ObjectName, file.EncodeObject(content), file.GetObjectSize())
	})
	return err
}
