package coordinator

import (
	"context"
	"maps"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// A server of release 0.6.0 or earlier registers no data disk, and is never provisional. This file keeps
// regions from such servers on empty directories, also once they are upgraded there, for as long as those releases can join.

// findUnconfirmedRegions returns the ids of the planned regions with a file that no holder confirms. It asks
// only if all live holders have changed their data directories since the region's last route. These may be
// the wrong ones, and the region would await its new owner's log after a return to the original ones.
// A region without files depends on those of the other regions, if all live servers have changed theirs.
func (r *reassignment) findUnconfirmedRegions(ctx context.Context) map[uint64]bool {
	var files []*pb.StoredFile
	var dependentIDs [][]uint64 // region ids, by the index in files
	var emptyRegionIDs []uint64
	servers := r.recovery.tracker.directory.ListServers()
	for index, region := range r.plan.NewRegions {
		hasSameDisk := func(serverID uint64) bool {
			holder := r.recovery.tracker.directory.GetServer(serverID)
			return holder.GetLive() && !holder.IsProvisional() && holder.DiskIncarnation <= uint64(r.plan.OldRegions[index].Route.Version)
		}
		for _, reference := range region.Manifest.Files {
			if !slices.ContainsFunc(reference.File.ReplicaServerIds, hasSameDisk) {
				files, dependentIDs = append(files, reference.File), append(dependentIDs, []uint64{region.Route.RegionId})
			}
		}
		if len(region.Manifest.Files) == 0 && !slices.ContainsFunc(servers, func(server *pb.Server) bool { return hasSameDisk(server.Id) }) {
			emptyRegionIDs = append(emptyRegionIDs, region.Route.RegionId)
		}
	}
	if len(emptyRegionIDs) > 0 {
		for _, file := range queryCluster(r.recovery.tracker, clusterView.listFilesOfUnownedRegions) {
			files, dependentIDs = append(files, file), append(dependentIDs, emptyRegionIDs)
		}
	}
	if len(files) == 0 {
		return nil
	}
	survey, _ := r.recovery.caller.surveyCopies(ctx, files, copyCheckTimeout, (*pb.Server).GetLive)
	isUnconfirmed := map[uint64]bool{}
	for index, file := range files {
		if !slices.ContainsFunc(file.ReplicaServerIds, func(serverID uint64) bool {
			return survey.defects[serverID] != nil && survey.defects[serverID][getFileID(file)] != copyAbsent
		}) && !isUnconfirmed[dependentIDs[index][0]] {
			for _, regionID := range dependentIDs[index] {
				isUnconfirmed[regionID] = true
			}
		}
	}
	return isUnconfirmed
}

func (c clusterView) listFilesOfUnownedRegions() (files []*pb.StoredFile) {
	for _, regionID := range slices.Sorted(maps.Keys(c.Regions)) {
		if region := c.Regions[regionID]; region.Route != nil && c.liveIncarnations[region.Route.Incarnation] == nil {
			for _, reference := range region.Manifest.GetFiles() {
				files = append(files, reference.File)
			}
		}
	}
	return files
}
