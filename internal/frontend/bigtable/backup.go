package bigtable

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"cloud.google.com/go/longrunning/autogen/longrunningpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// A backup is the native snapshot that has its id as its name.

const (
	clusterNameSeparator, backupNameSeparator = "/clusters/", "/backups/"
	clusterID                                 = "regiondb"
	// minBackupLifetime is Bigtable's limit.
	minBackupLifetime = 6 * time.Hour
)

// ListClusters returns one cluster, in which the HBase adapter then creates its backups.
func (s *instanceService) ListClusters(ctx context.Context, request *adminpb.ListClustersRequest) (*adminpb.ListClustersResponse, error) {
	projectName, _, _ := strings.Cut(request.Parent, "/instances/")
	cluster := &adminpb.Cluster{
		Name: request.Parent + clusterNameSeparator + clusterID, Location: projectName + "/locations/local", State: adminpb.Cluster_READY,
	}
	return &adminpb.ListClustersResponse{Clusters: []*adminpb.Cluster{cluster}}, authorizeCluster(ctx, pb.Right_RIGHT_NONE)
}

// CreateBackup takes a snapshot and sets its expiry.
func (s *adminService) CreateBackup(ctx context.Context, request *adminpb.CreateBackupRequest) (*longrunningpb.Operation, error) {
	cluster, err := s.openAsAdmin(ctx)
	if err != nil {
		return nil, err
	}
	name, err := parseTableName(request.Backup.GetSourceTable())
	if err != nil {
		return nil, err
	}
	// The allowance admits a caller that added exactly minBackupLifetime to its own clock.
	if err := checkExpireTime(request.Backup.ExpireTime, time.Now().Add(-time.Minute)); err != nil {
		return nil, err
	}
	if _, err := extension.CallAdmin(cluster, ctx, &pb.AdminRequest{
		Table: name, Operation: &pb.AdminRequest_CreateSnapshot{CreateSnapshot: request.BackupId},
		SnapshotExpiryMicroseconds: request.Backup.ExpireTime.AsTime().UnixMicro(),
	}); err != nil {
		return nil, fmt.Errorf("snapshot table %q: %w", name, err)
	}
	backup, err := s.GetBackup(ctx, &adminpb.GetBackupRequest{Name: request.Parent + backupNameSeparator + request.BackupId})
	if err != nil {
		return nil, newAppliedError("backup %q was created, but describing it failed: %v", request.BackupId, err)
	}
	return newFinishedOperation(backup, &adminpb.CreateBackupMetadata{
		Name: backup.Name, SourceTable: backup.SourceTable, StartTime: backup.StartTime, EndTime: backup.EndTime,
	})
}

// GetBackup describes a snapshot.
func (s *adminService) GetBackup(ctx context.Context, request *adminpb.GetBackupRequest) (*adminpb.Backup, error) {
	_, backup, err := s.findBackup(ctx, request.Name)
	return backup, err
}

// ListBackups returns the backups by name. A page token is the name of the page's first.
func (s *adminService) ListBackups(ctx context.Context, request *adminpb.ListBackupsRequest) (*adminpb.ListBackupsResponse, error) {
	if request.Filter != "" || request.OrderBy != "" {
		return nil, newUnimplementedError("ListBackups with filter or order_by")
	}
	backups, err := s.listBackups(ctx, request.Parent)
	response := &adminpb.ListBackupsResponse{Backups: slices.DeleteFunc(backups, func(backup *adminpb.Backup) bool { return backup.Name < request.PageToken })}
	if pageSize := int(request.PageSize); pageSize > 0 && pageSize < len(response.Backups) {
		response.Backups, response.NextPageToken = response.Backups[:pageSize], response.Backups[pageSize].Name
	}
	return response, err
}

// UpdateBackup changes the expiry of a snapshot.
func (s *adminService) UpdateBackup(ctx context.Context, request *adminpb.UpdateBackupRequest) (*adminpb.Backup, error) {
	name, backup, err := s.findBackup(ctx, request.Backup.GetName())
	if err != nil {
		return nil, err
	}
	if err := checkUpdateMask(request.UpdateMask.GetPaths(), "expire_time"); err != nil {
		return nil, err
	}
	backup.ExpireTime = request.Backup.ExpireTime
	if err := checkExpireTime(backup.ExpireTime, backup.StartTime.AsTime()); err != nil {
		return nil, err
	}
	cluster, err := s.openAsAdmin(ctx)
	if err != nil {
		return nil, err
	}
	return backup, cluster.SetSnapshotExpiry(ctx, name, backup.ExpireTime.AsTime())
}

// DeleteBackup drops a snapshot.
func (s *adminService) DeleteBackup(ctx context.Context, request *adminpb.DeleteBackupRequest) (*emptypb.Empty, error) {
	name, _, err := s.findBackup(ctx, request.Name)
	if err != nil {
		return nil, err
	}
	cluster, err := s.openAsAdmin(ctx)
	if err != nil {
		return nil, err
	}
	return &emptypb.Empty{}, cluster.DropSnapshot(ctx, name)
}

// RestoreTable creates a table from a snapshot.
func (s *adminService) RestoreTable(ctx context.Context, request *adminpb.RestoreTableRequest) (*longrunningpb.Operation, error) {
	name, _, err := s.findBackup(ctx, request.GetBackup())
	if err != nil {
		return nil, err
	}
	cluster, err := s.openAsAdmin(ctx)
	if err != nil {
		return nil, err
	}
	defer s.granularities.evictTable(request.TableId)
	if err := cluster.Table(request.TableId).RestoreSnapshot(ctx, name); err != nil {
		return nil, err
	}
	_, definition, err := s.describeTable(ctx, request.Parent+tableNameSeparator+request.TableId, pb.Right_RIGHT_ADMIN)
	if err != nil {
		return nil, newAppliedError("table %q was restored, but describing it failed: %v", request.TableId, err)
	}
	return newFinishedOperation(definition, &adminpb.RestoreTableMetadata{Name: definition.Name, SourceType: adminpb.RestoreSourceType_BACKUP})
}

// UndeleteTable restores the table of that name that was dropped last.
func (s *adminService) UndeleteTable(ctx context.Context, request *adminpb.UndeleteTableRequest) (*longrunningpb.Operation, error) {
	cluster, err := s.openAsAdmin(ctx)
	if err != nil {
		return nil, err
	}
	name, err := parseTableName(request.Name)
	if err != nil {
		return nil, err
	}
	defer s.granularities.evictTable(name)
	if err := cluster.Table(name).Undrop(ctx); err != nil {
		return nil, err
	}
	_, definition, err := s.describeTable(ctx, request.Name, pb.Right_RIGHT_ADMIN)
	if err != nil {
		return nil, newAppliedError("table %q was undeleted, but describing it failed: %v", name, err)
	}
	return newFinishedOperation(definition, &adminpb.UndeleteTableMetadata{Name: definition.Name})
}

// listBackups checks the caller's right, and returns the snapshots that users have created.
func (s *adminService) listBackups(ctx context.Context, clusterName string) (backups []*adminpb.Backup, _ error) {
	if err := authorizeCluster(ctx, pb.Right_RIGHT_ADMIN); err != nil {
		return nil, err
	}
	instanceName, requestedID, _ := strings.Cut(clusterName, clusterNameSeparator)
	if requestedID == "-" { // all clusters
		clusterName = instanceName + clusterNameSeparator + clusterID
	}
	snapshots, err := s.getOwnClient().ListSnapshots(ctx)
	for _, snapshot := range snapshots {
		if snapshot.State != "ready" || snapshot.IsDroppedTable || snapshot.IsTemporary || snapshot.IsRestoreBase {
			continue
		}
		backup := &adminpb.Backup{
			Name: clusterName + backupNameSeparator + snapshot.Name, SourceTable: instanceName + tableNameSeparator + snapshot.Table,
			StartTime: timestamppb.New(snapshot.Time), EndTime: timestamppb.New(snapshot.Time),
			SizeBytes: int64(snapshot.SizeBytes), State: adminpb.Backup_READY, BackupType: adminpb.Backup_STANDARD,
			// Google's clients fail without these two.
			EncryptionInfo: &adminpb.EncryptionInfo{}, ExpireTime: timestamppb.New(time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC)),
		}
		if !snapshot.ExpiryTime.IsZero() {
			backup.ExpireTime = timestamppb.New(snapshot.ExpiryTime)
		}
		backups = append(backups, backup)
	}
	slices.SortFunc(backups, func(a, b *adminpb.Backup) int { return strings.Compare(a.Name, b.Name) })
	return backups, err
}

func (s *adminService) findBackup(ctx context.Context, resourceName string) (snapshotName string, _ *adminpb.Backup, _ error) {
	clusterName, snapshotName, _ := strings.Cut(resourceName, backupNameSeparator)
	backups, err := s.listBackups(ctx, clusterName)
	if err != nil {
		return "", nil, err
	}
	index := slices.IndexFunc(backups, func(backup *adminpb.Backup) bool { return backup.Name == resourceName })
	if index < 0 {
		return "", nil, status.Errorf(codes.NotFound, "backup %.300q does not exist", resourceName)
	}
	return snapshotName, backups[index], nil
}

func checkExpireTime(expireTime *timestamppb.Timestamp, creationTime time.Time) error {
	if !expireTime.IsValid() || expireTime.AsTime().Sub(creationTime) < minBackupLifetime {
		return newInvalidError("expire_time is %v, expected at least %v after the creation of the backup", expireTime.AsTime(), minBackupLifetime)
	}
	return nil
}
