package coordinator

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

// recoveryPlan is the outcome of planning the recovery of one incarnation.
type recoveryPlan struct {
	// assigned and replacements correspond by index.
	assigned, replacements []metastore.Region
	// addedLoads holds the load that each server receives.
	addedLoads map[uint64]load
	// awaitedIDs lists the servers whose files the other regions wait for.
	awaitedIDs []uint64
}

// planRecovery chooses new owners for the regions of a dead incarnation, busiest
// first. A region keeps its owner of the previous plan, which may have replayed
// it already. Otherwise a preferred server that has restarted takes its own
// regions back, and any other region goes to the server that has its standby.
func (p *planner) planRecovery(regions []ratedRegion, previous recoveryPlan) recoveryPlan {
	previousOwners := map[uint64]*pb.Route{}
	for _, region := range previous.replacements {
		previousOwners[region.Route.RegionId] = region.Route
	}
	slices.SortStableFunc(regions, func(a, b ratedRegion) int { return cmp.Compare(b.requestRate, a.requestRate) })
	plan := recoveryPlan{addedLoads: map[uint64]load{}}
	for _, region := range regions {
		manifest, awaitedIDs := removeLostFiles(region.Manifest, p.servers)
		if len(awaitedIDs) > 0 {
			plan.awaitedIDs = append(plan.awaitedIDs, awaitedIDs...)
			continue
		}
		owner := p.selectSuccessor(region.Route, manifest, previousOwners[region.Route.RegionId])
		if owner == nil {
			continue
		}
		owner.addRegions(1, region.requestRate)
		p.total.addRegions(1, region.requestRate)
		added := plan.addedLoads[owner.Id]
		added.addRegions(1, region.requestRate)
		plan.addedLoads[owner.Id] = added

		route := proto.CloneOf(region.Route)
		route.ServerId, route.Incarnation, route.Epoch, route.Cause = owner.Id, owner.Incarnation, route.Epoch+1, pb.RouteCause_ROUTE_CAUSE_FAILURE
		if !slices.Contains(manifest.ReplicaServerIds, owner.Id) {
			manifest.ReplicaServerIds = p.selectReplicas(owner.Id, manifest.ReplicaServerIds, route.RegionId)
		}
		plan.assigned = append(plan.assigned, region.Region)
		plan.replacements = append(plan.replacements, metastore.Region{Route: route, Manifest: manifest})
	}
	slices.Sort(plan.awaitedIDs)
	plan.awaitedIDs = slices.Compact(plan.awaitedIDs)
	return plan
}

// selectSuccessor returns the next owner of a dead incarnation's region, or nil
// when no server is live. planned may be nil.
func (p *planner) selectSuccessor(route *pb.Route, manifest *pb.Manifest, planned *pb.Route) *candidate {
	if owner := p.candidates[planned.GetServerId()]; owner != nil && owner.Incarnation == planned.Incarnation {
		return owner
	}
	if owner := p.candidates[route.ServerId]; owner != nil && owner.isPreferred {
		return owner
	}
	isPreferred := func(serverID uint64) bool { return !p.isUnreachable(serverID) && p.candidates[serverID].isPreferred }
	if serverID := placement.SelectSuccessor(route.RegionId, route.ServerId, manifest.ReplicaServerIds, isPreferred); slices.Contains(listHolders(manifest), serverID) {
		return p.candidates[serverID]
	}
	owner := p.selectOwner(manifest, 0)
	if owner != nil {
		return owner
	}
	for _, candidate := range p.candidates {
		if owner == nil || cmp.Or(p.compareLoads(candidate, owner), cmp.Compare(candidate.Id, owner.Id)) < 0 {
			owner = candidate
		}
	}
	return owner
}

// removeLostFiles returns a copy of manifest without the files whose loss an
// operator accepted, and the servers that must return before the other files
// can be read.
func removeLostFiles(manifest *pb.Manifest, servers map[uint64]*pb.Server) (remaining *pb.Manifest, awaitedIDs []uint64) {
	remaining = proto.CloneOf(manifest)
	remaining.Files = slices.DeleteFunc(remaining.Files, func(reference *pb.FileReference) bool {
		isReadable, holderIDs := inspectCopies(reference.File, servers)
		awaitedIDs = append(awaitedIDs, holderIDs...)
		return !isReadable && len(holderIDs) == 0
	})
	return remaining, awaitedIDs
}

// inspectCopies reports whether a live server holds file. If none does, it also
// returns the holders that may still return.
func inspectCopies(file *pb.StoredFile, servers map[uint64]*pb.Server) (isReadable bool, awaitedIDs []uint64) {
	for _, serverID := range file.ReplicaServerIds {
		if server := servers[serverID]; server.GetLive() {
			return true, nil
		} else if server != nil && !server.DataLossAccepted {
			awaitedIDs = append(awaitedIDs, serverID)
		}
	}
	return false, awaitedIDs
}
