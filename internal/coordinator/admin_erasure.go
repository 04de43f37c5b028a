package coordinator

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// purgeDeleted compacts a key range, and then has every server delete its obsolete files and log records.
func (a *admin) purgeDeleted(ctx context.Context, request *pb.AdminRequest, purge *pb.PurgeDeleted, response *pb.AdminResponse) error {
	table, err := a.tracker.findTable(request.Table)
	if err != nil {
		return err
	}
	if err := checkDisksForErasure(a.tracker.getCatalog().ListServers()); err != nil {
		return err
	}
	keys := row.Range{Start: purge.GetStartKey(), End: purge.GetEndKey()}
	err = a.compactRegions(ctx, request, table.Id, true, func(snapshot *catalog.Snapshot) []*pb.Route {
		return queryCluster(a.tracker, func(c clusterView) []*pb.Route {
			return slices.DeleteFunc(slices.Collect(snapshot.IterateRoutes(table.Id)), func(route *pb.Route) bool {
				// The other child of a split keeps their whole files, and then their results. A region that has just ended fails its call.
				manifest := c.Regions[route.RegionId].Manifest
				return manifest != nil && !slices.ContainsFunc(manifest.Files, mayHoldOtherRows) &&
					keys.Intersect(row.Range{Start: route.StartKey, End: route.EndKey}).IsEmpty()
			})
		})
	})
	if err != nil {
		return err
	}
	// A change file that is discarded after this call may outlast the deletion of the obsolete files.
	firstChangeTime, err := a.findFirstChangeTime(ctx, table.Id, estimateTime(a.timeKeeper))
	if err != nil {
		return err
	}
	var absentNames []string
	err = retryOperation(ctx, func() error {
		servers := a.tracker.getCatalog().ListServers()
		if err := checkDisksForErasure(servers); err != nil {
			return err
		}
		absentNames = nil
		for _, server := range servers {
			if !server.Live || server.IsProvisional() { // The former disks of the latter are absent.
				absentNames = append(absentNames, server.Name)
			}
		}
		if err := a.callLiveServers(ctx, servers, &pb.MaintainRegionsRequest{RetireJournal: true}); err != nil {
			return err
		}
		// The second round finds the records that a slower server copied to one that had finished.
		for range 2 {
			if err := a.callLiveServers(ctx, servers, &pb.MaintainRegionsRequest{DeleteObsolete: true}); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && len(absentNames) > 0 {
		return rpc.Errorf(rpc.CodeConflict, "the data may remain on servers that are on other disks or down (%s): start them on their former disks and repeat this, or destroy those",
			strings.Join(absentNames, ", "))
	}
	if err == nil { // Every region has flushed its changes meanwhile.
		response.FirstChangeTime, err = a.findFirstChangeTime(ctx, table.Id, firstChangeTime)
	}
	return err
}

// findFirstChangeTime returns the least of maxTime and the cluster times of a table's flushed changes.
// It reads every region, because the children of a split share whole files.
func (a *admin) findFirstChangeTime(ctx context.Context, tableID uint64, maxTime int64) (int64, error) {
	err := a.tracker.mirror.Sync(ctx)
	a.tracker.viewCluster(func(c clusterView) {
		for regionID := range c.regionsByTable[tableID] {
			log := c.Regions[regionID].Manifest.GetChangeLog()
			for _, file := range log.GetFiles() {
				maxTime = min(maxTime, file.FirstChangeTime)
				for _, step := range log.ClockSteps { // Change times are ahead of cluster time after a backward step.
					if file.FirstChangeTime < step.End {
						maxTime = min(maxTime, step.Start)
					}
				}
			}
		}
	})
	return maxTime, err
}

// waitForChangeTime precedes the setting of a change retention that table lacks. Until cluster time has passed
// the change time of an earlier retention, a prune could not tell the segments of that one from those of the new one.
func (a *admin) waitForChangeTime(ctx context.Context, table *pb.Table, alter *pb.AlterTable) error {
	if alter.GetChangeRetentionMicroseconds() == 0 || keepsChanges(table) {
		return nil
	}
	if _, err := a.waitForSchema(ctx, table.Id); err != nil {
		return err
	}
	changeTime := queryCluster(a.tracker, func(c clusterView) (lastTime int64) {
		for regionID := range c.regionsByTable[table.Id] {
			lastTime = max(lastTime, c.Regions[regionID].Manifest.GetChangeLog().GetTimeMark())
		}
		return lastTime
	})
	lead := time.UnixMicro(changeTime).Sub(time.UnixMicro(estimateTime(a.timeKeeper)))
	if lead > pb.MaxClockLead {
		return rpc.Errorf(rpc.CodeInvalid, "the changes of an earlier retention of table %q are dated up to %s, which is after cluster time, "+
			"so an erasure would leave them in a backup; set the retention after that time, or on a copy of the table", table.Name, formatTime(changeTime))
	} else if lead > 0 && !clock.Sleep(ctx, lead) {
		return ctx.Err()
	}
	return nil
}

// checkDisksForErasure refuses a purge while a live server cannot start the journal file that replaces its others.
func checkDisksForErasure(servers []*pb.Server) error {
	for _, server := range servers {
		if server.Live && (server.HasFailedDisk || server.HasFullJournal) {
			return refusalError{rpc.Errorf(rpc.CodeConflict,
				"%s cannot write to its disk, so the data may remain: repair the disk or remove the server, and repeat this", server.Name)}
		}
	}
	return nil
}

// mayHoldOtherRows reports whether the file can have data of rows outside its region.
func mayHoldOtherRows(reference *pb.FileReference) bool {
	return reference.ReferencedBytes < reference.File.SizeBytes || reference.InheritedResultTime != 0 ||
		reference.WriteTimestamp == 0 && reference.MayHaveResultData()
}

// callLiveServers calls all at once, because each may wait for the others.
func (a *admin) callLiveServers(ctx context.Context, servers []*pb.Server, request *pb.MaintainRegionsRequest) error {
	return syncutil.RunEach(ctx, slices.All(servers), syncutil.Unlimited, func(ctx context.Context, _ int, server *pb.Server) (err error) {
		if server.Live {
			_, err = callServer(ctx, a.caller, server.Incarnation, noderpc.MaintainRegions.Call, request)
		}
		return err
	})
}
