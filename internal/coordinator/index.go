package coordinator

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

// index answers the questions that would otherwise need a pass over all
// regions. The cost of an update follows the size of the change.
type index struct {
	// regionsByOwner holds the regions whose route names an incarnation.
	regionsByOwner idSets
	// regionsByHolder holds the regions that have a file on a server.
	regionsByHolder idSets
	// displacedRegions holds, by preferred owner, the regions that another server owns.
	displacedRegions idSets
	// formerOwners holds, by the id of a displaced region, the preferred owner that this process saw it leave.
	formerOwners map[uint64]uint64
	// regionsByLog holds the regions whose manifest names an incarnation's log.
	regionsByLog idSets
	// regionsByTable holds the regions of a table.
	regionsByTable idSets
	// partsByHolder and partsBySnapshot hold the ids of snapshot parts.
	partsByHolder, partsBySnapshot idSets
	// largePartSnapshots holds, by key, the ids of the snapshots in which a large part starts there.
	largePartSnapshots map[string][]uint64
	// partBytesBySnapshot has the encoded size of each snapshot's parts.
	partBytesBySnapshot map[uint64]int
	// schemaCounts counts the manifests at each version of a table's schema.
	schemaCounts     map[schemaID]int
	liveIncarnations map[uint64]*liveIncarnation
	// restartTimes holds, by server id, when it last replaced an incarnation.
	restartTimes map[uint64]time.Time
	// restartCounts counts, by server id, the restarts since it last ran for flapWindow.
	restartCounts map[uint64]int
	// serverRevision is that of the last change of a server record.
	serverRevision int64
	// failoverRevision is the last revision at which a region of a fenced incarnation was
	// reassigned, or an incarnation without regions was fenced.
	failoverRevision int64
}

type schemaID struct{ tableID, version uint64 }

// liveIncarnation is what the leader keeps of an incarnation until its fence.
type liveIncarnation struct {
	// ctx ends at the fence.
	ctx    context.Context
	cancel context.CancelFunc
	// routeRevision is the last revision at which it gained or lost a region.
	routeRevision int64
}

// idSets maps a key to a non-empty set of ids of regions or of snapshot parts.
type idSets map[uint64]map[uint64]struct{}

func (s idSets) setMembership(key, id uint64, isMember bool) {
	if !isMember {
		delete(s[key], id)
		if len(s[key]) == 0 {
			delete(s, key)
		}
		return
	}
	if s[key] == nil {
		s[key] = map[uint64]struct{}{}
	}
	s[key][id] = struct{}{}
}

// setHolders sets the membership of id for each server with a file of manifest.
func (s idSets) setHolders(manifest *pb.Manifest, id uint64, isMember bool) {
	for _, reference := range manifest.ListAllFiles() {
		for _, serverID := range reference.File.ReplicaServerIds {
			s.setMembership(serverID, id, isMember)
		}
	}
}

func newIndex() *index {
	return &index{
		regionsByOwner: idSets{}, regionsByHolder: idSets{}, regionsByLog: idSets{}, regionsByTable: idSets{},
		partsByHolder: idSets{}, partsBySnapshot: idSets{}, partBytesBySnapshot: map[uint64]int{}, largePartSnapshots: map[string][]uint64{},
		displacedRegions: idSets{}, restartCounts: map[uint64]int{}, formerOwners: map[uint64]uint64{},
		schemaCounts: map[schemaID]int{}, liveIncarnations: map[uint64]*liveIncarnation{}, restartTimes: map[uint64]time.Time{},
	}
}

func (x *index) applyChanges(state *metastore.State, changes *metastore.Changes, now time.Time) {
	for _, change := range changes.Incarnations {
		isLive := change.New != nil && change.New.State == pb.Incarnation_STATE_LIVE
		if current := x.liveIncarnations[change.ID]; current == nil && isLive {
			ctx, cancel := context.WithCancel(context.Background())
			x.liveIncarnations[change.ID] = &liveIncarnation{ctx: ctx, cancel: cancel}
		} else if current != nil && !isLive {
			current.cancel()
			delete(x.liveIncarnations, change.ID)
			if len(x.regionsByOwner[change.ID]) == 0 {
				x.failoverRevision = state.Revision
			}
		}
	}
	for _, change := range changes.Servers {
		x.serverRevision = state.Revision
		if change.New == nil {
			delete(x.restartTimes, change.ID)
			delete(x.restartCounts, change.ID)
		} else if change.Old != nil && change.Old.Incarnation != change.New.Incarnation {
			if now.Sub(x.restartTimes[change.ID]) > flapWindow {
				x.restartCounts[change.ID] = 0
			}
			x.restartTimes[change.ID] = now
			x.restartCounts[change.ID] = limitRestartCount(x.restartCounts[change.ID]+1, change.Old, change.New)
		}
	}
	for _, change := range changes.Parts {
		x.setPart(change.Old, false)
		x.setPart(change.New, true)
	}
	for _, change := range changes.Regions {
		x.setRegion(change.Old, false)
		x.setRegion(change.New, true)
		// An activation keeps the file references, of which a region may have hundreds.
		if !slices.Equal(change.Old.Manifest.ListAllFiles(), change.New.Manifest.ListAllFiles()) {
			x.regionsByHolder.setHolders(change.Old.Manifest, change.ID, false)
			x.regionsByHolder.setHolders(change.New.Manifest, change.ID, true)
		}
		x.updateFormerOwner(change.Old.Route, change.New)
		if change.Old.Route == change.New.Route {
			continue
		}
		for _, route := range [...]*pb.Route{change.Old.Route, change.New.Route} {
			if owner := x.liveIncarnations[route.GetIncarnation()]; owner != nil {
				owner.routeRevision = state.Revision
			} else if route != nil {
				x.failoverRevision = state.Revision
			}
		}
	}
}

// setRegion adds region to every index but regionsByHolder, or removes it.
func (x *index) setRegion(region metastore.Region, isPresent bool) {
	route := region.Route
	if route == nil {
		return
	}
	x.regionsByOwner.setMembership(route.Incarnation, route.RegionId, isPresent)
	x.regionsByTable.setMembership(route.TableId, route.RegionId, isPresent)
	// A replica set without the owner is that of a move in progress.
	if replicaIDs := region.Manifest.ReplicaServerIds; slices.Index(replicaIDs, route.ServerId) > 0 {
		x.displacedRegions.setMembership(placement.GetPreferredOwner(replicaIDs), route.RegionId, isPresent)
	}
	for _, source := range region.Manifest.Logs {
		x.regionsByLog.setMembership(source.Incarnation, route.RegionId, isPresent)
	}
	schema := schemaID{route.TableId, region.Manifest.Schema.GetVersion()}
	if isPresent {
		x.schemaCounts[schema]++
		return
	}
	x.schemaCounts[schema]--
	if x.schemaCounts[schema] == 0 {
		delete(x.schemaCounts, schema)
	}
}

func (x *index) setPart(part metastore.SnapshotPart, isPresent bool) {
	if part.SnapshotPart != nil {
		x.partsBySnapshot.setMembership(part.SnapshotId, part.GetID(), isPresent)
		x.partsByHolder.setHolders(part.Manifest, part.GetID(), isPresent)
		if sumReferencedBytes(part.Manifest.Files) > maxCoalescedBytes {
			x.setLargePart(string(part.StartKey), part.SnapshotId, isPresent)
		}
		switch {
		case isPresent:
			x.partBytesBySnapshot[part.SnapshotId] += proto.Size(part.SnapshotPart)
		case len(x.partsBySnapshot[part.SnapshotId]) > 0:
			x.partBytesBySnapshot[part.SnapshotId] -= proto.Size(part.SnapshotPart)
		default:
			delete(x.partBytesBySnapshot, part.SnapshotId)
		}
	}
}

func (x *index) setLargePart(startKey string, snapshotID uint64, isPresent bool) {
	snapshotIDs := x.largePartSnapshots[startKey]
	if isPresent {
		snapshotIDs = append(snapshotIDs, snapshotID)
	} else if position := slices.Index(snapshotIDs, snapshotID); position >= 0 {
		snapshotIDs = slices.Delete(snapshotIDs, position, position+1)
	}
	if x.largePartSnapshots[startKey] = snapshotIDs; len(snapshotIDs) == 0 {
		delete(x.largePartSnapshots, startKey)
	}
}

// isSchemaApplied reports whether every manifest of table has its schema.
func (x *index) isSchemaApplied(table *pb.Table) bool {
	return x.schemaCounts[schemaID{table.Id, table.Schema.Version}] == len(x.regionsByTable[table.Id])
}
