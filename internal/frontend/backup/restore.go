package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/frontend/pointintime"
	"github.com/kobalt-grid/regiondb/internal/protocol/backupfile"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// RestoreOptions configure Restore.
type RestoreOptions struct {
	Options
	// ID selects a backup or, without its time, the latest state of a table of a cluster.
	ID string
	// At selects an instant that Follow has covered. The default is the latest one, or that
	// of the backup if ID names one or no change follows it.
	At time.Time
	// Keys selects the rows.
	Keys client.Range
	// MayReplaceRows lets the table exist. Its rows in Keys are then replaced, from
	// another table's backup only if ID selects it.
	MayReplaceRows bool
	// ShouldRemoveTTL restores every family without its TTL.
	ShouldRemoveTTL bool
	// MayKeepExpiredCells, with ShouldRemoveTTL and without At, restores a state that is otherwise
	// refused because it could have cells that had expired in the source.
	MayKeepExpiredCells bool
	// ShouldGrant gives a created table the grants of the backup.
	ShouldGrant bool
	// BeforeReplace, if set, is called just before rows of an existing table are replaced.
	// backupTime is zero if it could be later than the timestamps of writes that the backup lacks.
	BeforeReplace func(backupTime time.Time)
	// IsDryRun verifies the checksums in this process, and needs no cluster.
	IsDryRun bool
}

// Restored describes the selected part of a backup. A dry run of the current format counts nothing.
type Restored struct {
	Info
	// The backup has RowCount rows. ExpiredCellCount cells, or more if IsExpiredCountPartial,
	// have expired since the Time of Info.
	RowCount, ExpiredCellCount int64
	IsExpiredCountPartial      bool
	// ChangeCount changes were applied to those rows, up to the Time of Info.
	ChangeCount int
	// MayHaveExpiredCells is set if the table may have cells that expired between the backup and a freeze of expiry,
	// or by a time of the source that is ahead of cluster time.
	MayHaveExpiredCells bool
}

// Restore verifies a backup, and then creates tableName from it or replaces rows of it.
func Restore(ctx context.Context, cluster *client.Client, tableName string, store objectstore.Store, options RestoreOptions) (Restored, error) {
	options.Progress = cmp.Or(options.Progress, &Progress{})
	if old, err := openVersion1(store); err != nil {
		return Restored{}, err
	} else if old != nil && options.ID == "" && options.At.IsZero() {
		return old.restoreTable(ctx, cluster, tableName, options)
	}
	manifest, err := selectBackup(ctx, store, options.ID, tableName)
	if err != nil {
		return Restored{}, err
	}
	manifest, planned, err := planReplay(ctx, store, manifest, options)
	if err != nil {
		return Restored{}, err
	}
	selectRange(manifest, options.Keys)
	restored := Restored{Info: describeBackup(manifest)}
	if planned != nil {
		restored.Time, restored.FileCount = time.UnixMicro(planned.instant).UTC(), restored.FileCount+len(planned.path)
		for _, stored := range planned.path {
			restored.SizeBytes += stored.SizeBytes
		}
		restored.Grants, manifest.Table.Attributes = planned.definition.Grants, planned.definition.Attributes
	}
	options.Progress.TotalBytes.Store(restored.SizeBytes)
	copies, err := readInventory(ctx, store, "")
	if err != nil {
		return restored, err
	}
	if options.IsDryRun {
		err := verifyFiles(ctx, store, copies, listFiles(manifest), options.Progress)
		if planned != nil {
			err = errors.Join(err, planned.verifySegments(ctx, options.Progress))
		}
		return restored, err
	}
	if missing := copies.selectFilesBelow(copyCondemned, listFiles(manifest)); len(missing) > 0 {
		return restored, fmt.Errorf("backup %s is damaged: %d of its files are missing or have another size, such as %s; no table was changed", restored.ID, len(missing), missing[0].ObjectName)
	}
	job := restoreJob{session: newSession(cluster, store, "restore", options.Options), manifest: manifest, copies: copies, keys: options.Keys}
	job.openObject, job.replay, job.restoredTime = store.OpenObject, planned, restored.Time
	if options.ShouldGrant {
		job.grants = restored.Grants
	}
	err = job.restoreTable(ctx, tableName, options)
	restored.RowCount, restored.ExpiredCellCount, restored.ChangeCount = job.rowCount.Load(), job.expiredCellCount.Load(), job.changeCount
	restored.IsExpiredCountPartial, restored.MayHaveExpiredCells = job.isExpiredCountPartial, job.mayHaveExpiredCells
	return restored, err
}

// verifyFiles reports each of files that is missing, damaged or unreadable.
func verifyFiles(ctx context.Context, store objectstore.Store, copies *inventory, files []backupfile.File, progress *Progress) error {
	var missingNames []string
	var present []backupfile.File
	for _, file := range files {
		if copies.findCopy(file).state >= copyCondemned {
			present = append(present, file)
			continue
		}
		name := file.ObjectName
		if stored := copies.copies[name]; len(stored) > 0 {
			name = stored[0].Name
		}
		missingNames = append(missingNames, name)
	}
	var missingErr error
	if len(missingNames) > 0 {
		missingErr = fmt.Errorf("%d of the backup's files are missing or have another size: %s", len(missingNames), strings.Join(missingNames, " "))
	}
	return errors.Join(missingErr, verifyCopies(ctx, store, copies.selectCopies(present), progress))
}

// selectRange removes the parts and the files that have no row in keys. The remaining
// parts still cover the key space.
func selectRange(manifest *pb.BackupManifest, keys client.Range) {
	isOutside := func(start, end []byte) bool { return keys.Intersect(client.Range{Start: start, End: end}).IsEmpty() }
	manifest.Parts = slices.DeleteFunc(manifest.Parts, func(part *pb.SnapshotPart) bool { return isOutside(part.StartKey, part.EndKey) })
	for _, part := range manifest.Parts {
		part.Manifest.Files = slices.DeleteFunc(part.Manifest.Files, func(file *pb.FileReference) bool { return isOutside(file.StartKey, file.EndKey) })
	}
	if parts := manifest.Parts; len(parts) > 0 {
		parts[0].StartKey, parts[len(parts)-1].EndKey = nil, nil
	}
}

// checkTarget reports whether the table exists, which is an error unless mayExist.
func checkTarget(ctx context.Context, table *client.Table, mayExist bool) (bool, error) {
	switch info, err := table.Describe(ctx); {
	case errors.Is(err, client.ErrTableNotFound):
		return false, nil
	case err == nil && IsRestoreIncomplete(info):
		return true, fmt.Errorf("table %q %w as an incomplete restore; drop it or choose another name", info.Name, client.ErrAlreadyExists)
	case err == nil && !mayExist:
		return true, fmt.Errorf("table %q %w; drop it or choose another name (--start, --end, --prefix or --all replace its rows from a backup of release 0.3.0 or later)", info.Name, client.ErrAlreadyExists)
	default:
		return true, err
	}
}

type restoreJob struct {
	*session
	manifest   *pb.BackupManifest
	copies     *inventory
	keys       client.Range
	openObject func(ctx context.Context, name string) (io.ReadCloser, error)
	// grants are those of a created table.
	grants map[string]client.Right
	// replay is nil if no change follows the backup.
	replay                     *replay
	restoredTime               time.Time
	rowCount, expiredCellCount atomic.Int64
	changeCount                int
	isExpiredCountPartial      bool
	mayHaveExpiredCells        bool
	// mayLackFreezes is that of pointintime.ReplayTimes.
	mayLackFreezes bool
	// ambiguousFreeze, unless nil, is a freeze of expiry that contains the backup's date, but may have begun after the backup.
	ambiguousFreeze *client.TimeRange
}

// restoreTable imports the backup as a temporary snapshot, and restores that.
func (j *restoreJob) restoreTable(ctx context.Context, tableName string, options RestoreOptions) error {
	table, definition := j.cluster.Table(tableName), j.manifest.Table
	exists, err := checkTarget(ctx, table, options.MayReplaceRows)
	if err != nil {
		return err
	}
	if exists && options.ID == "" && definition.Name != tableName {
		return fmt.Errorf("%v has no backup of table %q; to replace its rows by those of table %q, pass --backup %s for its latest state, or pass --backup %s for that backup",
			j.store, tableName, definition.Name, formatSource(j.manifest.ClusterId, definition.Name), formatID(j.manifest))
	}
	if err := j.checkDefinition(ctx, !exists, options.ShouldGrant); err != nil {
		return err
	}
	importedName := tableName
	if definition.FreezesExpiry = j.replay != nil; definition.FreezesExpiry {
		importedName = j.snapshotName // The changes apply under the backup's families, not the table's.
	} else if options.ShouldRemoveTTL {
		definition.Schema.RemoveTTLs()
	}
	var restoreOptions client.RestoreOptions
	if exists {
		restoreOptions.Keys = &j.keys
	} else {
		table = extension.WithRestoredAccess(table, definition.Attributes[row.ProtectionAttribute], j.grants)
	}
	return j.holdImport(ctx, importedName, func(ctx context.Context, snapshot *pb.Snapshot) error {
		if err := checkClockLead(j.getTimestampMark(), snapshot.UnixMicroseconds); exists && err != nil {
			return err
		}
		if j.restoredTime.UnixMicro() > snapshot.UnixMicroseconds || j.replay == nil && isDatedByCursor(j.manifest) {
			j.restoredTime = time.Time{}
		}
		if err := j.inferExpiryFreezes(ctx); err != nil {
			return err
		}
		frozenClocks, err := j.findFrozenClocks(ctx)
		if err != nil {
			return err
		}
		if err := j.importSnapshot(ctx, snapshot); err != nil {
			return fmt.Errorf("backup %s: %w; no table was changed", formatID(j.manifest), err)
		}
		if j.replay == nil {
			if err := j.checkAmbiguousExpiry(); err != nil {
				return err
			}
			return j.restoreSnapshot(ctx, table, exists, options, func() error {
				restoreOptions.Snapshot = snapshot.Name
				_, err := table.Restore(ctx, restoreOptions)
				return err
			})
		}
		times := pointintime.ReplayTimes{
			BaseTime: j.getBaseTime(), Instant: j.replay.instant, ExpiryFreezes: j.replay.expiryFreezes,
			FrozenClocks: frozenClocks, MaxExpiryTime: j.replay.maxExpiryTime, MayLackFreezes: j.mayLackFreezes, IsLocal: j.manifest.ClusterId == j.clusterID,
		}
		if !exists {
			times.ErasureDeadline = j.replay.definition.ErasureDeadline
		}
		if options.MayKeepExpiredCells && options.ShouldRemoveTTL && options.At.IsZero() { // No other restore has every stored write.
			times.OnUnknownExpiry = func() { j.mayHaveExpiredCells = true }
		}
		staging, err := pointintime.Replay(ctx, j.cluster, snapshot.Name, j.keys, times, j.replay.readChanges(ctx, j.options.Progress))
		if err != nil {
			return fmt.Errorf("%w; no table was changed", err)
		}
		j.changeCount, restoreOptions.ShouldRemoveTTL = staging.ChangeCount, options.ShouldRemoveTTL
		err = j.restoreSnapshot(ctx, table, exists, options, func() error { return j.restoreStaging(ctx, table, staging, restoreOptions) })
		return errors.Join(err, staging.Discard(ctx))
	})
}

func (j *restoreJob) restoreStaging(ctx context.Context, table *client.Table, staging *pointintime.Staging, options client.RestoreOptions) error {
	if options.Keys != nil {
		now, err := consumer.GetClusterTime(ctx, j.cluster, "")
		if err := cmp.Or(err, checkClockLead(staging.TimestampMark, now.UnixMicroseconds)); err != nil {
			return err
		}
	}
	result, err := staging.RestoreTable(ctx, table, options)
	j.expiredCellCount.Add(int64(result.ExpiredCellCount))
	j.isExpiredCountPartial = result.IsCountPartial
	return err
}

// checkClockLead precedes the restore of a range.
func checkClockLead(timestampMark, clusterTime int64) error {
	if lead := time.UnixMicro(timestampMark).Sub(time.UnixMicro(clusterTime)); lead > pb.MaxClockLead {
		return fmt.Errorf("the backup's clock is %v ahead of cluster time, so its cells would hide later writes; restore it to a new table", lead.Round(time.Second))
	}
	return nil
}

// holdImport keeps an empty temporary snapshot, which tableName must be able to take, until use returns.
func (j *restoreJob) holdImport(ctx context.Context, tableName string, use func(context.Context, *pb.Snapshot) error) error {
	if err := j.checkFreeSpace(ctx); err != nil {
		return err
	}
	begin := &pb.BeginRestore{SnapshotName: j.snapshotName, Table: j.manifest.Table, PartCount: uint32(len(j.manifest.Parts))}
	return j.holdSnapshot(ctx, &pb.AdminRequest{Table: tableName, Operation: &pb.AdminRequest_BeginRestore{BeginRestore: begin}}, use)
}

// restoreSnapshot runs restoreRows, which creates table or replaces rows of it.
func (j *restoreJob) restoreSnapshot(ctx context.Context, table *client.Table, tableExists bool, options RestoreOptions, restoreRows func() error) error {
	if tableExists {
		if options.BeforeReplace != nil {
			options.BeforeReplace(j.restoredTime)
		}
		return restoreRows()
	}
	protection := j.manifest.Table.Attributes[row.ProtectionAttribute]
	if err := restoreRows(); err != nil || protection == nil {
		return err
	}
	// The table has the attribute already. This waits until every server enforces it.
	return table.Alter(ctx, client.TableChange{SetAttributes: map[string][]byte{row.ProtectionAttribute: protection}})
}

// checkFreeSpace refuses a restore that would certainly fill the disks of the live tables.
func (j *restoreJob) checkFreeSpace(ctx context.Context) error {
	const copyCount = 3
	status, err := j.cluster.GetStatus(ctx)
	neededBytes, freeBytes := copyCount*uint64(sumImportedBytes(j.manifest)), uint64(0)
	for _, server := range status.Servers {
		if server.Live && server.DiskFreeBytes == 0 {
			return nil // It may not have reported yet.
		}
		freeBytes += server.DiskFreeBytes
	}
	if freeBytes > 0 && neededBytes > freeBytes {
		return fmt.Errorf("the restore needs %s, but the servers have %s free", humanize.IBytes(neededBytes), humanize.IBytes(freeBytes))
	}
	return err
}

func (j *restoreJob) getTimestampMark() (mark int64) {
	for _, part := range j.manifest.Parts {
		mark = max(mark, part.Manifest.TimestampMark)
	}
	return mark
}

func (j *restoreJob) importSnapshot(ctx context.Context, snapshot *pb.Snapshot) error {
	for index, part := range j.manifest.Parts {
		part.SnapshotId, part.Manifest.RegionId = snapshot.Id, snapshot.FirstPartId+uint64(index)
	}
	j.options.Progress.TotalBytes.Add(sumImportedBytes(j.manifest) - sumObjectSizes(listFiles(j.manifest)))
	if err := visitConcurrently(ctx, j.getConcurrency(), groupParts(j.manifest), j.importParts); err != nil {
		return err
	}
	_, err := extension.CallAdmin(j.cluster, ctx, &pb.AdminRequest{Operation: &pb.AdminRequest_FinishImport{FinishImport: snapshot.Name}})
	return err
}

// maxGroupBytes keeps the parts of one request within the limit of a server with the least memory budget.
const maxGroupBytes = 4 << 20

// groupParts returns the shortest runs of parts that share no file with another run. So the file of a region that was just
// split is copied once. A run of several parts also ends at maxGroupBytes, and then has its own copy of a shared file.
func groupParts(manifest *pb.BackupManifest) (groups [][]*pb.SnapshotPart) {
	lastIndexes := map[string]int{}
	for index, part := range manifest.Parts {
		for _, file := range backupfile.ListFiles(manifest.ClusterId, part) {
			lastIndexes[file.ObjectName] = index
		}
	}
	start, last, groupBytes := 0, 0, 0
	for index, part := range manifest.Parts {
		partBytes := proto.Size(part)
		if groupBytes += partBytes; groupBytes > maxGroupBytes && start < index {
			groups, start, groupBytes = append(groups, manifest.Parts[start:index]), index, partBytes
		}
		for _, file := range backupfile.ListFiles(manifest.ClusterId, part) {
			last = max(last, lastIndexes[file.ObjectName])
		}
		if last <= index {
			groups, start, groupBytes = append(groups, manifest.Parts[start:index+1]), index+1, 0
		}
	}
	return groups
}

// sumImportedBytes counts a file once for each group that has it.
func sumImportedBytes(manifest *pb.BackupManifest) (sizeBytes int64) {
	for _, parts := range groupParts(manifest) {
		sizeBytes += sumObjectSizes(backupfile.ListFiles(manifest.ClusterId, parts...))
	}
	return sizeBytes
}

func (j *restoreJob) importParts(ctx context.Context, parts []*pb.SnapshotPart) error {
	files, copyIDs := backupfile.ListFiles(j.manifest.ClusterId, parts...), map[string]uint64{}
	for _, file := range files {
		copyIDs[file.ObjectName] = j.copies.findCopy(file).id
	}
	request := &pb.TransferRequest{
		SourceClusterId: j.manifest.ClusterId,
		CopyIds:         copyIDs,
		Operation:       &pb.TransferRequest_ImportParts{ImportParts: &pb.ImportParts{Parts: parts, StartKey: j.keys.Start, EndKey: j.keys.End}},
	}
	isActive := func(server *pb.Server) bool { return server.State == pb.Server_STATE_ACTIVE }
	reply, err := j.runTransfer(ctx, func() *pb.TransferRequest { return request }, isActive, func(t *transfer) error {
		for _, file := range j.copies.selectCopies(files) {
			if err := j.sendObject(t, file); err != nil {
				return err
			}
		}
		return nil
	})
	j.rowCount.Add(int64(reply.GetRowCount()))
	j.expiredCellCount.Add(int64(reply.GetExpiredCellCount()))
	return err
}

func (j *restoreJob) sendObject(t *transfer, file backupfile.File) error {
	object, err := j.openObject(t.ctx, file.ObjectName)
	if err != nil {
		return err
	}
	defer object.Close()
	for end := t.copiedBytes + file.GetObjectSize(); err == nil && t.copiedBytes < end && !t.isComplete(); {
		err = t.sendStep(object)
	}
	return err
}
