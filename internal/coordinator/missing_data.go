package coordinator

import (
	"context"
	"maps"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/wal"
)

// abandonMissingData drops the log records and files that the declared servers should hold, and
// that each of their holders reports absent or is declared to have lost. Nothing readable is dropped.
// That is the whole effect of a declaration on a live server, such as one on a replaced disk.
func (a *admin) abandonMissingData(ctx context.Context, stored storedDeclaration) error {
	accepted := wal.Acceptance{MaxIncarnation: stored.scope.MaxIncarnation, PrepareLoss: a.markFollowersIncomplete}
	for _, server := range stored.servers {
		accepted.ServerIDs = append(accepted.ServerIDs, server.Id)
	}
	var logCount, fileCount int
	owners := map[uint64]bool{}
	err := a.tracker.retryOnCurrentState(ctx, func() error {
		for _, incarnation := range queryCluster(a.tracker, clusterView.listNeededDeadLogs) {
			hasDropped, err := wal.DropMissingRecords(ctx, a.logs, incarnation, accepted)
			if hasDropped {
				logCount++
			}
			if err != nil {
				return err
			}
		}
		removedCount, err := a.removeMissingFiles(ctx, accepted, owners)
		fileCount += removedCount
		return err
	})
	// An owner whose manifest has changed can commit nothing, also if ctx has ended.
	for incarnation := range owners {
		if err := a.recovery.fenceIncarnation(a.termCtx, incarnation, "it must reopen a region without a lost file"); err != nil {
			return err
		}
	}
	first := stored.servers[0]
	if logCount > 0 || fileCount > 0 {
		a.events.recordEvent("accept-data-loss", first.Name, "an operator accepted the loss of %d files and of records of %d logs", fileCount, logCount)
	} else if err == nil && !stored.coversAbsentServer && !stored.scope.AcceptsDisks {
		return rpc.Errorf(rpc.CodeInvalid, "server %q is live, and all its data is present, or may be on another server", first.Name)
	}
	return err
}

// listNeededDeadLogs returns the fenced incarnations whose logs a region needs.
func (c clusterView) listNeededDeadLogs() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.regionsByLog)), func(incarnation uint64) bool { return c.liveIncarnations[incarnation] != nil })
}

// removeMissingFiles removes the files without a copy from the manifests of the regions on the
// servers of accepted, and adds the incarnations that own those regions to owners.
func (a *admin) removeMissingFiles(ctx context.Context, accepted wal.Acceptance, owners map[uint64]bool) (fileCount int, err error) {
	regionIDs := map[uint64]bool{}
	a.tracker.viewCluster(func(c clusterView) {
		for _, serverID := range accepted.ServerIDs {
			for regionID := range c.regionsByHolder[serverID] {
				regionIDs[regionID] = true
			}
		}
	})
	isAccepted := func(serverID uint64) bool { return slices.Contains(accepted.ServerIDs, serverID) }
	for _, regionID := range slices.Sorted(maps.Keys(regionIDs)) {
		// The swap below fails if a file has moved since this manifest.
		region := queryCluster(a.tracker, func(c clusterView) metastore.Region { return c.Regions[regionID] })
		files := slices.DeleteFunc(listStoredFiles(region.Manifest), func(file *pb.StoredFile) bool { return !slices.ContainsFunc(file.ReplicaServerIds, isAccepted) })
		survey, err := a.caller.surveyCopies(ctx, files, copyCheckTimeout, func(holder *pb.Server) bool {
			return holder.Live && holder.DiskIncarnation <= accepted.MaxIncarnation
		})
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
		if err := accepted.PrepareLoss(ctx); err != nil {
			return fileCount, err
		}
		if err := a.store.RemoveLostFiles(a.termCtx, region, func(reference *pb.FileReference) bool { return missing[getFileID(reference.File)] }); err != nil {
			return fileCount, err
		}
		fileCount, owners[region.Route.Incarnation] = fileCount+len(missing), true
	}
	return fileCount, nil
}
