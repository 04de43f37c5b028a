package server

import (
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// manifestBatchSize bounds the regions in one metastore read.
const manifestBatchSize = 256

// followAssignments reconciles the open regions with each catalog version.
// There is no command to open a region: the catalog says which manifests to
// read, and the manifests say what the incarnation owns.
func (n *incarnation) followAssignments() {
	for version := int64(0); ; {
		snapshot, err := n.server.catalog.WaitForVersion(n.ctx, version+1)
		if err != nil {
			return
		}
		n.openAssignedRegions(snapshot, version)
		if snapshot.HasTableChangeSince(version) {
			n.applyTables(n.index.Load().sorted)
		}
		version = snapshot.GetVersion()
	}
}

// openAssignedRegions starts to open the regions whose routes are newer than sinceVersion.
func (n *incarnation) openAssignedRegions(snapshot *catalog.Snapshot, sinceVersion int64) {
	routes := snapshot.ListRoutesOf(n.id, sinceVersion)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	startOpening := func(regionIDs []uint64, stored []metastore.Region) {
		n.startTask(func() {
			n.openRegions(regionIDs, stored)
			// A route may have changed while its region counted as opening.
			n.openAssignedRegions(n.server.catalog.GetSnapshot(), snapshot.GetVersion())
		})
	}
	var regionIDs, announcedIDs []uint64
	var announcedRegions []metastore.Region
	for _, route := range routes {
		owned := n.regionsByID.Get(route.RegionId)
		if _, isOpening := n.opening[route.RegionId]; isOpening || owned != nil && owned.route.Epoch >= route.Epoch {
			continue
		}
		n.opening[route.RegionId] = nil
		if announced, isFound := n.findAnnouncedRegion(route); isFound {
			announcedIDs, announcedRegions = append(announcedIDs, route.RegionId), append(announcedRegions, announced)
		} else {
			regionIDs = append(regionIDs, route.RegionId)
		}
	}
	for start := 0; start < len(announcedIDs); start += manifestBatchSize {
		end := min(start+manifestBatchSize, len(announcedIDs))
		startOpening(announcedIDs[start:end], announcedRegions[start:end])
	}
	for batch := range slices.Chunk(regionIDs, manifestBatchSize) {
		startOpening(batch, nil)
	}
}

// openRegions returns when each region is open, or is known to belong to another owner and
// the catalog replica knows that too. stored, unless nil, saves the first read of the metastore.
func (n *incarnation) openRegions(regionIDs []uint64, stored []metastore.Region) {
	if stored != nil {
		regionIDs = n.attemptToOpenRegions(regionIDs, stored)
	}
	for len(regionIDs) > 0 {
		stored, err := n.server.metastore.GetRegions(n.ctx, regionIDs, n.id)
		if err == nil {
			regionIDs = n.attemptToOpenRegions(regionIDs, stored)
		}
		if len(regionIDs) > 0 && !clock.Sleep(n.ctx, retryInterval) {
			return
		}
	}
}

// attemptToOpenRegions returns the ids of the regions that failed to open.
func (n *incarnation) attemptToOpenRegions(regionIDs []uint64, stored []metastore.Region) (failedIDs []uint64) {
	var group sync.WaitGroup
	loader, startTime := n.server.newRegionLoader(len(regionIDs)), time.Now()
	for index, regionID := range regionIDs {
		attemptToOpen := func() {
			err := errNotAssigned
			if stored[index].Route.GetIncarnation() == n.id {
				err = n.openRegion(stored[index], loader)
			}
			if err == nil {
				return
			}
			n.mutex.Lock()
			defer n.mutex.Unlock()
			if err == errNotAssigned && !n.isListedInCatalog(regionID) { //nolint:errorlint // Never wrapped.
				delete(n.opening, regionID)
				return
			}
			if n.opening[regionID] == nil && n.ctx.Err() == nil {
				n.server.logger.Warn("open region", "region", regionID, "error", err)
			}
			n.opening[regionID] = err
			failedIDs = append(failedIDs, regionID)
		}
		// A goroutine would queue behind the answers to all polls, which the same catalog version wakes.
		if n.isLoadedFor(stored[index].Route) {
			attemptToOpen()
		} else {
			group.Go(attemptToOpen)
		}
	}
	group.Wait()
	n.publishRegions()
	if openedCount := len(regionIDs) - len(failedIDs); openedCount > 0 && stored[0].Route.GetCause() == pb.RouteCause_ROUTE_CAUSE_FAILURE {
		n.server.logger.Info("took over regions", "region_count", openedCount, "duration", time.Since(startTime))
	}
	return failedIDs
}

var errNotAssigned = errors.New("the catalog replica is behind: the region has another owner")

func (n *incarnation) isListedInCatalog(regionID uint64) bool {
	return slices.ContainsFunc(n.server.catalog.GetSnapshot().ListRoutesOf(n.id, 0),
		func(route *pb.Route) bool { return route.RegionId == regionID })
}

// openRegion must be followed by publishRegions.
func (n *incarnation) openRegion(stored metastore.Region, loader regionLoader) error {
	// An older catalog may not show that the table was dropped.
	if _, err := n.server.catalog.WaitForVersion(n.ctx, stored.Route.Version); err != nil {
		return err
	}
	owned := &ownedRegion{owner: n, route: stored.Route}
	owned.manifestRevision.Store(stored.ManifestRevision)
	if stored.HasDerivedRoute {
		owned.derivedRoute.Store(stored.Route)
	}
	start := func(opened *region.Region) error {
		owned.Region = opened
		opened.SetReplayRules(n.server.catalog.GetSnapshot().GetTable(stored.Route.TableId)) // A started region logs the time by itself.
		err := opened.Start(stored.Route.Epoch, stored.Manifest, n.log, owned.commitManifest)
		if err != nil {
			opened.Close()
		}
		return err
	}
	// Start refuses a prepared region whose manifest has changed since.
	if prepared := n.takePreparedRegion(stored.Route); prepared == nil || start(prepared) != nil {
		opened, err := loader.loadRegion(n.ctx, stored.Route, stored.Manifest)
		if err != nil {
			return err
		}
		if opened.GetUndecidedLog() != 0 {
			owned.Region = opened
			defer n.scheduleReopening(owned, stored)
		} else if err := start(opened); err != nil {
			return err
		}
	}
	n.feeder.reconcileFeed(owned)
	n.enqueueRegion(owned)
	return nil
}

// commitUndecidedClock keeps stored equal to the metastore's state.
func (o *ownedRegion) commitUndecidedClock(stored *metastore.Region) error {
	o.owner.clockCommitSlots <- struct{}{}
	defer func() { <-o.owner.clockCommitSlots }()
	return o.CommitUndecidedClock(func(expiryTime int64) error {
		manifest := proto.CloneOf(stored.Manifest)
		manifest.RaiseExpiryTime(expiryTime)
		err := o.commitManifest(o.owner.ctx, manifest)
		if err == nil {
			stored.Manifest, stored.ManifestRevision = manifest, o.manifestRevision.Load()
		}
		return err
	})
}

// scheduleReopening replaces a region with undecided records, which serves only reads,
// once their log is final.
func (n *incarnation) scheduleReopening(owned *ownedRegion, stored metastore.Region) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.startTask(func() {
		n.publishRegions() // The loop takes a region outside the index for a closed one.
		for clock.Sleep(n.ctx, retryInterval) && n.regionsByID.Get(owned.route.RegionId) == owned {
			isFinal, err := n.server.logReader.IsFinal(n.ctx, owned.GetUndecidedLog())
			if isFinal {
				err = n.openRegion(stored, n.server.newRegionLoader(1))
				n.publishRegions()
			} else if err == nil {
				err = owned.commitUndecidedClock(&stored)
			}
			if err != nil && n.ctx.Err() == nil {
				n.server.logger.Warn("reopen region", "region", owned.route.RegionId, "error", err)
			}
		}
	})
}
