package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// The status reuses a retentionReport for one second per partsPerReportSecond parts.
const partsPerReportSecond = 1000

// retentionReport says what space the snapshots and the dropped tables pin.
type retentionReport struct {
	// snapshots is sorted by id, and so by age.
	snapshots           []*pb.SnapshotStatus
	pinnedBytesByServer map[uint64]uint64
	tablesWithoutBases  []string
	expiryTime          time.Time
}

// copyID names one server's copy of a file.
type copyID struct {
	file     fileID
	serverID uint64
}

// addCopies adds the sizes of the copies that manifest lists to sizes.
func addCopies(sizes map[copyID]uint64, manifest *pb.Manifest) {
	for _, reference := range manifest.Files {
		for _, serverID := range reference.File.ReplicaServerIds {
			sizes[copyID{getFileID(reference.File), serverID}] = reference.File.SizeBytes
		}
	}
}

func (r *statusReporter) buildRetentionReport() *retentionReport {
	report := &retentionReport{pinnedBytesByServer: map[uint64]uint64{}}
	partsBySnapshot := map[metastore.Snapshot][]metastore.SnapshotPart{}
	var regions []metastore.Region
	var servers map[uint64]*pb.Server
	r.tracker.viewCluster(func(c clusterView) {
		report.expiryTime = time.Now().Add(time.Duration(len(c.Parts)/partsPerReportSecond) * time.Second)
		report.tablesWithoutBases = c.listTablesWithoutBases()
		for _, snapshot := range c.Snapshots {
			partsBySnapshot[snapshot] = c.listParts(snapshot.Id)
		}
		if len(c.Parts) > 0 {
			regions, servers = slices.Collect(maps.Values(c.Regions)), maps.Clone(c.Servers)
		}
	})
	neededCopies := map[copyID]uint64{}
	for _, region := range regions {
		addCopies(neededCopies, region.Manifest)
	}
	// soleHolders has nil for a copy that several snapshots pin.
	soleHolders := map[copyID]*pb.SnapshotStatus{}
	for snapshot, parts := range partsBySnapshot {
		status, copies := describeSnapshot(snapshot, parts, servers), map[copyID]uint64{}
		status.ExpiryMicroseconds = getExpiryTime(snapshot, estimateTime(r.timeKeeper))
		for _, part := range parts {
			addCopies(copies, part.Manifest)
		}
		for id, byteCount := range copies {
			if _, isNeeded := neededCopies[id]; isNeeded {
				continue
			}
			status.PinnedBytes += byteCount
			if other, isPinned := soleHolders[id]; !isPinned {
				soleHolders[id] = status
				status.ExclusiveBytes += byteCount
				report.pinnedBytesByServer[id.serverID] += byteCount
			} else if other != nil {
				soleHolders[id] = nil
				other.ExclusiveBytes -= byteCount
			}
		}
		report.snapshots = append(report.snapshots, status)
	}
	slices.SortFunc(report.snapshots, func(a, b *pb.SnapshotStatus) int { return cmp.Compare(a.Snapshot.Id, b.Snapshot.Id) })
	return report
}

func describeSnapshot(snapshot metastore.Snapshot, parts []metastore.SnapshotPart, servers map[uint64]*pb.Server) *pb.SnapshotStatus {
	status, isCounted := &pb.SnapshotStatus{Snapshot: snapshot.Snapshot, PartCount: uint64(len(parts))}, map[fileID]bool{}
	for _, part := range parts {
		for _, reference := range part.Manifest.Files {
			if file := reference.File; !isCounted[getFileID(file)] {
				isCounted[getFileID(file)] = true
				status.SizeBytes += file.SizeBytes
				if planning.IsFileLost(file, servers) {
					status.LostFileCount++
				}
			}
		}
	}
	return status
}

func (r *statusReporter) getRetentionReport() *retentionReport {
	if cached := r.retention.Load(); cached == nil || !time.Now().Before(cached.expiryTime) {
		r.retention.Store(r.buildRetentionReport())
	}
	return r.retention.Load()
}

// addRetentionStatus needs the servers of status.
func addRetentionStatus(status *pb.ClusterStatus, report *retentionReport, samples map[uint64]*serverSample) {
	summary := &pb.RetentionStatus{}
	addWarning := func(format string, arguments ...any) {
		summary.Warnings = append(summary.Warnings, fmt.Sprintf(format, arguments...))
	}
	for _, name := range report.tablesWithoutBases {
		addWarning("restores of table %s to an instant will end: restore bases hold the limit of %d MiB of manifests; remove the change retention of a table", name, maxPartStoredBytes>>20)
	}
	for _, listed := range report.snapshots {
		snapshot := metastore.Snapshot{Snapshot: listed.Snapshot}
		if snapshot.IsDroppedTable() {
			summary.DroppedTableCount++
		} else if snapshot.IsRestoreBase {
			summary.RestoreBaseCount++
		} else {
			summary.SnapshotCount++
		}
		switch {
		case listed.LostFileCount > 0:
			addWarning("snapshot %s has lost %d of its files", snapshot.Name, listed.LostFileCount)
		case snapshot.LastError != "" && snapshot.IsDroppedTable():
			addWarning("the drop of table %s is incomplete (%s); to discard its rows, run: regiondb table drop %[1]s --purge --dropped", snapshot.Table.Name, snapshot.LastError)
		case snapshot.LastError != "":
			addWarning("snapshot %s is incomplete (%s)", snapshot.Name, snapshot.LastError)
		}
	}
	for _, server := range status.Servers {
		pinnedBytes := report.pinnedBytesByServer[server.Server.Id]
		summary.PinnedBytes += pinnedBytes
		if samples[server.Server.Incarnation] != nil && pinnedBytes > server.DiskFreeBytes {
			addWarning("snapshots, dropped tables and restore bases pin %s on %s, which has %s free; see: regiondb snapshot list --dropped --bases",
				humanize.IBytes(pinnedBytes), server.Server.Name, humanize.IBytes(server.DiskFreeBytes))
		}
	}
	status.Retention = summary
}
