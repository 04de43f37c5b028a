package planning

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

// Load is an amount of work on a server.
type Load struct {
	RegionCount int
	RequestRate float64
}

// AddRegions adds regionCount regions with a total of requestRate.
func (l *Load) AddRegions(regionCount int, requestRate float64) {
	l.RegionCount += regionCount
	l.RequestRate += requestRate
}

// Candidate is a live, unsuspected server.
type Candidate struct {
	*pb.Server
	Load
	// ReturningCount counts the regions of other owners that are to return to it.
	ReturningCount int
	Saturation     Saturation
	// IsArriving is set for a server that has just started or returned. It counts in the means, but receives no region.
	IsArriving bool
	// PendingStepCount counts the steps of the balancer's earlier passes that it has yet to execute.
	PendingStepCount int
	// CopyCount counts the pending and planned moves in which it sends or receives files.
	CopyCount int
	// Disk is zero if it is unknown.
	Disk DiskUsage
	// IsEligible is false for a server that is draining, demoted or was recently
	// impaired. Such a server receives a region only in a recovery or a table's
	// creation that has no alternative.
	IsEligible bool
	// IsImpaired is true for a server that is demoted or was recently impaired.
	IsImpaired bool
}

// Planner chooses owners and replica sets from a snapshot of the servers. Each
// choice adds to the load of the chosen server.
type Planner struct {
	servers    map[uint64]*pb.Server
	ring       *placement.Ring
	Candidates map[uint64]*Candidate
	// Eligible holds the eligible candidates, sorted by id.
	Eligible []*Candidate
	// total is the load of all candidates.
	total Load
	// regionCount includes the regions of other servers than the candidates.
	regionCount int
	// restoredCounts holds, by server id, the regions that PlanRestoredRegion has given it.
	restoredCounts map[uint64]int
}

// NewPlanner takes all servers and the candidates among them, sorted by id, and the number of all regions.
func NewPlanner(servers []*pb.Server, candidates []*Candidate, regionCount int) *Planner {
	p := &Planner{servers: map[uint64]*pb.Server{}, ring: placement.NewRing(servers), Candidates: map[uint64]*Candidate{}, regionCount: regionCount, restoredCounts: map[uint64]int{}}
	for _, server := range servers {
		p.servers[server.Id] = server
	}
	for _, candidate := range candidates {
		p.Candidates[candidate.Id] = candidate
		p.total.AddRegions(candidate.RegionCount, candidate.RequestRate)
		if candidate.IsEligible {
			p.Eligible = append(p.Eligible, candidate)
		}
	}
	return p
}

// compareLoads orders candidates by the sum of their shares of all regions and
// of all requests, those with a full disk last, and in a restore by its regions first. The added
// request rate keeps noise in a nearly idle cluster from deciding.
func (p *Planner) compareLoads(a, b *Candidate) int {
	getShare := func(c *Candidate) float64 {
		return float64(c.RegionCount+c.ReturningCount)/float64(p.total.RegionCount+1) + c.RequestRate/(p.total.RequestRate+minExcessRate)
	}
	return cmp.Or(compareFullness(a, b), cmp.Compare(p.restoredCounts[a.Id], p.restoredCounts[b.Id]), cmp.Compare(getShare(a), getShare(b)))
}

// SelectOwner returns the least loaded candidate other than the excluded
// server, or nil. Its preferences, in order, are an eligible server that has
// most of the region's data on its disk, and any eligible server.
func (p *Planner) SelectOwner(manifest *pb.Manifest, excludedID uint64) *Candidate {
	isExcluded := func(c *Candidate) bool { return c == nil || !c.IsEligible || c.Id == excludedID }
	var choices []*Candidate
	for _, serverID := range listMajorHolders(manifest) {
		if holder := p.Candidates[serverID]; !isExcluded(holder) {
			choices = append(choices, holder)
		}
	}
	if len(choices) == 0 {
		choices = slices.DeleteFunc(slices.Clone(p.Eligible), isExcluded)
	}
	if len(choices) == 0 {
		return nil
	}
	return slices.MinFunc(choices, p.compareLoads)
}

// listMajorHolders returns the servers that have at least half of the bytes of the
// manifest's files, or the replica set when there are no files.
func listMajorHolders(manifest *pb.Manifest) (holderIDs []uint64) {
	if len(manifest.Files) == 0 {
		return manifest.ReplicaServerIds
	}
	for _, reference := range manifest.Files {
		holderIDs = append(holderIDs, reference.File.ReplicaServerIds...)
	}
	slices.Sort(holderIDs)
	return slices.DeleteFunc(slices.Compact(holderIDs), func(serverID uint64) bool { return !placement.HoldsMostBytes(manifest, serverID) })
}

// SelectCopyset returns the copyset of ownerID that has the most servers in
// common with currentIDs, so that a move copies as little as possible.
func (p *Planner) SelectCopyset(ownerID uint64, currentIDs []uint64, seed uint64) []uint64 {
	if slices.Contains(currentIDs, ownerID) {
		return p.selectReplicas(ownerID, currentIDs, seed)
	}
	return selectClosest(p.listCopysets(ownerID, seed), currentIDs)
}

// selectClosest returns the first of copysets that has the most servers in common with currentIDs.
func selectClosest(copysets [][]uint64, currentIDs []uint64) []uint64 {
	return slices.MaxFunc(copysets, func(a, b []uint64) int { return cmp.Compare(countCommon(a, currentIDs), countCommon(b, currentIDs)) })
}

func (p *Planner) listCopysets(ownerID, seed uint64) (copysets [][]uint64) {
	for offset := range uint64(placement.CopysetCount) {
		copysets = append(copysets, p.selectReplicas(ownerID, nil, seed+offset))
	}
	return copysets
}

// selectReplicas returns a replica set of candidates.
func (p *Planner) selectReplicas(ownerID uint64, currentIDs []uint64, seed uint64) []uint64 {
	// A move checks each copy that stays, so it would wait for a live server that accepts no connections.
	isSuspected := func(serverID uint64) bool {
		return serverID != ownerID && !p.IsUnreachable(serverID) && p.Candidates[serverID].IsUnreachable
	}
	return p.ring.PlaceReplicas(placement.Request{OwnerID: ownerID, CurrentIDs: currentIDs, IsExcluded: p.IsUnreachable, IsSuspected: isSuspected, Seed: seed}).ServerIDs
}

func (p *Planner) appendEligibleServers(servers []*pb.Server, serverIDs []uint64) []*pb.Server {
	for _, serverID := range serverIDs {
		if candidate := p.Candidates[serverID]; candidate != nil && candidate.IsEligible {
			servers = append(servers, candidate.Server)
		}
	}
	return servers
}

// selectSuccessor returns the server that keeps the standby of a region of owner on replicaIDs, or zero.
func (p *Planner) selectSuccessor(regionID uint64, owner *pb.Server, replicaIDs []uint64) uint64 {
	var buffer [placement.ReplicaCount]*pb.Server
	return placement.SelectSuccessor(regionID, owner, p.appendEligibleServers(buffer[:0], replicaIDs))
}

// IsUnreachable reports whether serverID is dead or suspected.
func (p *Planner) IsUnreachable(serverID uint64) bool { return p.Candidates[serverID] == nil }

func countCommon(first, second []uint64) (count int) {
	for _, id := range first {
		if slices.Contains(second, id) {
			count++
		}
	}
	return count
}

// PlanCreation gives each route an owner and returns the new regions.
// Consecutive routes go to different servers, so that a hot key range spans
// servers, and the servers with the fewest regions take the remainder.
func (p *Planner) PlanCreation(routes []*pb.Route, schema *pb.Schema) []metastore.Region {
	leastFull := slices.MinFunc(p.Eligible, compareFullness)
	owners := slices.DeleteFunc(slices.Clone(p.Eligible), func(c *Candidate) bool { return compareFullness(c, leastFull) > 0 })
	slices.SortStableFunc(owners, func(a, b *Candidate) int { return cmp.Compare(a.RegionCount, b.RegionCount) })
	regions := make([]metastore.Region, len(routes))
	for index, route := range routes {
		owner := owners[index%len(owners)]
		route.ServerId, route.Incarnation = owner.Id, owner.Incarnation
		regions[index] = metastore.Region{Route: route, Manifest: &pb.Manifest{
			RegionId:         route.RegionId,
			Schema:           schema,
			ReplicaServerIds: p.selectReplicas(owner.Id, nil, uint64(owner.RegionCount)),
		}}
		owner.AddRegions(1, 0)
	}
	return regions
}

// RatedRegion is a region and its recent request rate.
type RatedRegion struct {
	metastore.Region
	RequestRate float64
	// StandbyServerID is the server that its owner last reported to have the standby, or zero.
	StandbyServerID uint64
}

// PlanRestoredRegion gives route an owner that holds the files of part, if there is one.
func (p *Planner) PlanRestoredRegion(route *pb.Route, part metastore.SnapshotPart) metastore.Region {
	manifest := proto.CloneOf(part.Manifest)
	owner := p.SelectOwner(manifest, 0)
	owner.AddRegions(1, 0)
	p.restoredCounts[owner.Id]++
	route.ServerId, route.Incarnation = owner.Id, owner.Incarnation
	manifest.ReplicaServerIds = p.SelectCopyset(owner.Id, manifest.ReplicaServerIds, route.RegionId)
	return metastore.Region{Route: route, Manifest: manifest}
}
