package planning

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

// RecoveryPlan is the outcome of planning the recovery of one incarnation.
type RecoveryPlan struct {
	// NewRegions replace OldRegions, index by index. A region that can have no owner yet is in neither.
	// An unchanged manifest is the same pointer in both.
	OldRegions, NewRegions []metastore.Region
	// AddedLoads holds the load that each server receives.
	AddedLoads map[uint64]Load
	// AbsentHolderIDs lists the servers whose files the other regions wait for.
	AbsentHolderIDs []uint64
}

// PlanRecovery chooses new owners for the regions of a dead incarnation, the busiest first.
func (p *Planner) PlanRecovery(regions []RatedRegion, previous RecoveryPlan) RecoveryPlan {
	previousOwners := map[uint64]*pb.Route{}
	for _, region := range previous.NewRegions {
		previousOwners[region.Route.RegionId] = region.Route
	}
	slices.SortStableFunc(regions, func(a, b RatedRegion) int { return cmp.Compare(b.RequestRate, a.RequestRate) })
	plan := RecoveryPlan{AddedLoads: map[uint64]Load{}}
	for _, region := range regions {
		manifest, absentHolderIDs := removeLostFiles(region.Manifest, p.servers)
		if len(absentHolderIDs) > 0 {
			plan.AbsentHolderIDs = append(plan.AbsentHolderIDs, absentHolderIDs...)
			continue
		}
		owner := p.selectRecoveryOwner(region, manifest, previousOwners[region.Route.RegionId])
		if owner == nil {
			continue
		}
		owner.AddRegions(1, region.RequestRate)
		p.total.AddRegions(1, region.RequestRate)
		added := plan.AddedLoads[owner.Id]
		added.AddRegions(1, region.RequestRate)
		plan.AddedLoads[owner.Id] = added

		route := proto.CloneOf(region.Route)
		route.ServerId, route.Incarnation, route.Epoch, route.Cause = owner.Id, owner.Incarnation, route.Epoch+1, pb.RouteCause_ROUTE_CAUSE_FAILURE
		if !slices.Contains(manifest.ReplicaServerIds, owner.Id) {
			manifest = proto.CloneOf(manifest)
			manifest.ReplicaServerIds = p.selectReplicas(owner.Id, manifest.ReplicaServerIds, route.RegionId)
		}
		plan.OldRegions = append(plan.OldRegions, region.Region)
		plan.NewRegions = append(plan.NewRegions, metastore.Region{Route: route, Manifest: manifest, ManifestRevision: region.ManifestRevision})
	}
	slices.Sort(plan.AbsentHolderIDs)
	plan.AbsentHolderIDs = slices.Compact(plan.AbsentHolderIDs)
	return plan
}

// selectRecoveryOwner returns the first of these that exists, or nil when no server is live:
//
//  1. The owner in the previous plan, which may have replayed the region already. planned may be nil.
//  2. The region's own server, if it has restarted and is eligible.
//  3. The server with the standby, whatever its load: any other would replay the log. That is the reported
//     server if it is active and not impaired, and otherwise the successor among the holders of most of the files.
//  4. The choice of SelectOwner.
//  5. The least loaded candidate that is not eligible, if possible one without a failed disk, and then one that is not impaired.
func (p *Planner) selectRecoveryOwner(region RatedRegion, manifest *pb.Manifest, planned *pb.Route) *Candidate {
	route := region.Route
	if owner := p.Candidates[planned.GetServerId()]; owner != nil && owner.Incarnation == planned.Incarnation {
		return owner
	}
	if owner := p.Candidates[route.ServerId]; owner != nil && owner.IsEligible {
		return owner
	}
	successor := p.findStandbyHolder(region)
	if successor == nil {
		holderIDs := slices.DeleteFunc(slices.Clone(manifest.ReplicaServerIds), func(serverID uint64) bool { return !placement.HoldsMostBytes(manifest, serverID) })
		successor = p.Candidates[p.selectSuccessor(route.RegionId, p.servers[route.ServerId], holderIDs)]
	}
	if successor != nil {
		return successor
	}
	if owner := p.SelectOwner(manifest, 0); owner != nil || len(p.Candidates) == 0 {
		return owner
	}
	choices := slices.Collect(maps.Values(p.Candidates))
	for _, isAvoided := range []func(*Candidate) bool{(*Candidate).GetHasFailedDisk, func(c *Candidate) bool { return c.IsImpaired }} {
		if remaining := slices.DeleteFunc(slices.Clone(choices), isAvoided); len(remaining) > 0 {
			choices = remaining
		}
	}
	return slices.MinFunc(choices, func(a, b *Candidate) int { return cmp.Or(p.compareLoads(a, b), cmp.Compare(a.Id, b.Id)) })
}

// findStandbyHolder returns the server with the reported standby of region, or nil unless it may own regions.
func (p *Planner) findStandbyHolder(region RatedRegion) *Candidate {
	successor := p.Candidates[region.StandbyServerID]
	if successor == nil || successor.IsImpaired || successor.State != pb.Server_STATE_ACTIVE {
		return nil
	}
	return successor
}

// LacksStandby reports whether a recovery would find no reported standby of region.
func (p *Planner) LacksStandby(region RatedRegion) bool { return p.findStandbyHolder(region) == nil }

// NeedsRemoteOpen reports whether no eligible server has the standby of region, or most of its files. A new
// owner would then open it by reads from slow holders, which takes far longer than any request to one of them.
func (p *Planner) NeedsRemoteOpen(region RatedRegion) bool {
	return len(region.Manifest.Files) > 0 && p.LacksStandby(region) && !slices.ContainsFunc(p.Eligible, func(candidate *Candidate) bool {
		return placement.HoldsMostBytes(region.Manifest, candidate.Id)
	})
}

// removeLostFiles returns manifest, or a copy without the files whose loss an
// operator accepted, and the servers that must return before the other files
// can be read.
func removeLostFiles(manifest *pb.Manifest, servers map[uint64]*pb.Server) (remaining *pb.Manifest, absentHolderIDs []uint64) {
	isLost := func(reference *pb.FileReference) bool {
		isReadable, holderIDs := InspectCopies(reference.File, servers)
		absentHolderIDs = append(absentHolderIDs, holderIDs...)
		return !isReadable && len(holderIDs) == 0
	}
	if remaining = manifest; slices.ContainsFunc(manifest.ListAllFiles(), isLost) {
		remaining = proto.CloneOf(manifest)
		remaining.RemoveLostFiles(isLost)
	}
	return remaining, absentHolderIDs
}

// InspectCopies reports whether a live server holds file. If none does, it also
// returns the holders that may still return.
func InspectCopies(file *pb.StoredFile, servers map[uint64]*pb.Server) (isReadable bool, absentHolderIDs []uint64) {
	for _, serverID := range file.ReplicaServerIds {
		if server := servers[serverID]; server.GetLive() {
			return true, nil
		} else if server != nil && !server.DataLossAccepted {
			absentHolderIDs = append(absentHolderIDs, serverID)
		}
	}
	return false, absentHolderIDs
}

// IsFileLost reports whether every copy of file was declared lost.
func IsFileLost(file *pb.StoredFile, servers map[uint64]*pb.Server) bool {
	isReadable, absentHolderIDs := InspectCopies(file, servers)
	return !isReadable && len(absentHolderIDs) == 0
}
