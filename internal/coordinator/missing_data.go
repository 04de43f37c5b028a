package coordinator

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/wal"
)

// abandonMissingData accepts a loss on a live server, such as one on a replaced disk. It
// drops the log records and files that the server should hold, and that each of their
// holders reports absent or is declared to have lost. Nothing readable is dropped.
func (a *admin) abandonMissingData(ctx context.Context, server *pb.Server) error {
	var logBytes uint64
	var fileCount int
	owners := map[uint64]bool{}
	err := retryOperation(ctx, func() error {
		for _, incarnation := range queryCluster(a.tracker, func(c clusterView) []uint64 { return slices.Sorted(maps.Keys(c.regionsByLog)) }) {
			lostBytes, err := wal.DropMissingRecords(ctx, a.logs, incarnation, server.Id)
			if err != nil {
				return err
			}
			logBytes += lostBytes
		}
		removedCount, err := a.removeMissingFiles(ctx, server.Id, owners)
		fileCount += removedCount
		return err
	})
	// An owner whose manifest has changed can commit nothing, also if ctx has ended.
	for incarnation := range owners {
		if err := a.recovery.fenceIncarnation(a.termCtx, incarnation, "it must reopen a region without a lost file"); err != nil {
			return err
		}
	}
	if logBytes > 0 || fileCount > 0 {
		a.events.recordEvent("accept-data-loss", server.Name, "an operator accepted the loss of %d files and %d bytes of log records", fileCount, logBytes)
	} else if err == nil {
		return rpc.Errorf(rpc.CodeInvalid, "server %q is live, and all its data is present, or may be on another server", server.Name)
	}
	return err
}

// removeMissingFiles removes the files without a copy from the manifests of the regions
// on serverID, and adds the incarnations that own those regions to owners.
func (a *admin) removeMissingFiles(ctx context.Context, serverID uint64, owners map[uint64]bool) (fileCount int, err error) {
	regionIDs := queryCluster(a.tracker, func(c clusterView) []uint64 { return slices.Sorted(maps.Keys(c.regionsByHolder[serverID])) })
	for _, regionID := range regionIDs {
		// The swap below fails if a file has moved since this manifest.
		region := queryCluster(a.tracker, func(c clusterView) metastore.Region { return c.Regions[regionID] })
		files := slices.DeleteFunc(listStoredFiles(region.Manifest), func(file *pb.StoredFile) bool { return !slices.Contains(file.ReplicaServerIds, serverID) })
		survey, err := a.caller.surveyCopies(ctx, files, copyCheckTimeout, (*pb.Server).GetLive)
		if err != nil {
			return fileCount, err
		}
		missing := map[fileID]bool{}
		for _, file := range files {
			if survey.isLost(file) {
				missing[getFileID(file)] = true
			}
		}
		if len(missing) == 0 {
			continue
		}
		manifest := proto.CloneOf(region.Manifest)
		manifest.RemoveLostFiles(func(reference *pb.FileReference) bool { return missing[getFileID(reference.File)] })
		if _, err := a.store.CommitManifest(a.termCtx, region.Route.Incarnation, manifest, region.ManifestRevision); err != nil {
			return fileCount, err
		}
		fileCount, owners[region.Route.Incarnation] = fileCount+len(missing), true
	}
	return fileCount, nil
}
