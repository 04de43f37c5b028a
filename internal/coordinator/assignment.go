package coordinator

import (
	"cmp"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

// This file decides which server receives a region. It performs no I/O.

// load is an amount of work on a server.
type load struct {
	regionCount int
	requestRate float64
}

func (l *load) addRegions(regionCount int, requestRate float64) {
	l.regionCount += regionCount
	l.requestRate += requestRate
}

// candidate is a live, unsuspected server.
type candidate struct {
	*pb.Server
	load
	// rateChange is the latest request rate minus the smoothed one.
	rateChange float64
	// isPreferred is false for a server that is draining or was recently
	// impaired. Such a server receives a region only in a recovery that has no
	// alternative.
	isPreferred bool
}

// planner chooses owners and replica sets from a snapshot of the servers. Each
// choice adds to the load of the chosen server.
type planner struct {
	servers    map[uint64]*pb.Server
	ring       *placement.Ring
	candidates map[uint64]*candidate
	// preferred holds the preferred candidates, sorted by id.
	preferred []*candidate
	// total is the load of all candidates.
	total load
}

// newPlanner takes all servers and the candidates among them, sorted by id.
func newPlanner(servers []*pb.Server, candidates []*candidate) *planner {
	p := &planner{servers: map[uint64]*pb.Server{}, ring: placement.NewRing(servers), candidates: map[uint64]*candidate{}}
	for _, server := range servers {
		p.servers[server.Id] = server
	}
	for _, candidate := range candidates {
		p.candidates[candidate.Id] = candidate
		p.total.addRegions(candidate.regionCount, candidate.requestRate)
		if candidate.isPreferred {
			p.preferred = append(p.preferred, candidate)
		}
	}
	return p
}

// compareLoads orders candidates by the sum of their shares of all regions and
// of all requests. The added request rate keeps noise in a nearly idle cluster
// from deciding.
func (p *planner) compareLoads(a, b *candidate) int {
	getShare := func(c *candidate) float64 {
		return float64(c.regionCount)/float64(p.total.regionCount+1) + c.requestRate/(p.total.requestRate+minExcessRate)
	}
	return cmp.Compare(getShare(a), getShare(b))
}

// selectOwner returns the least loaded candidate other than the excluded
// server, or nil. Its preferences, in order, are a preferred server that has
// most of the region's data on its disk, and any preferred server.
func (p *planner) selectOwner(manifest *pb.Manifest, excludedID uint64) *candidate {
	isExcluded := func(c *candidate) bool { return c == nil || !c.isPreferred || c.Id == excludedID }
	var choices []*candidate
	for _, serverID := range listHolders(manifest) {
		if holder := p.candidates[serverID]; !isExcluded(holder) {
			choices = append(choices, holder)
		}
	}
	if len(choices) == 0 {
		choices = slices.DeleteFunc(slices.Clone(p.preferred), isExcluded)
	}
	if len(choices) == 0 {
		return nil
	}
	return slices.MinFunc(choices, p.compareLoads)
}

// listHolders returns the servers that have at least half of the bytes of the
// manifest's files, or the replica set when there are no files.
func listHolders(manifest *pb.Manifest) (holderIDs []uint64) {
	if len(manifest.Files) == 0 {
		return manifest.ReplicaServerIds
	}
	var totalBytes uint64
	localBytes := map[uint64]uint64{}
	for _, reference := range manifest.Files {
		totalBytes += reference.File.SizeBytes
		for _, serverID := range reference.File.ReplicaServerIds {
			localBytes[serverID] += reference.File.SizeBytes
		}
	}
	for serverID, byteCount := range localBytes {
		if 2*byteCount >= totalBytes {
			holderIDs = append(holderIDs, serverID)
		}
	}
	slices.Sort(holderIDs)
	return holderIDs
}

// selectCopyset returns the copyset of ownerID that has the most servers in
// common with currentIDs, so that a move copies as little as possible.
func (p *planner) selectCopyset(ownerID uint64, currentIDs []uint64, seed uint64) (best []uint64) {
	if slices.Contains(currentIDs, ownerID) {
		return p.selectReplicas(ownerID, currentIDs, seed)
	}
	for offset := range uint64(placement.CopysetCount) {
		replicaIDs := p.selectReplicas(ownerID, nil, seed+offset)
		if best == nil || countCommon(replicaIDs, currentIDs) > countCommon(best, currentIDs) {
			best = replicaIDs
		}
	}
	return best
}

// selectReplicas returns a replica set of candidates, with a slow one only if it needs one.
func (p *planner) selectReplicas(ownerID uint64, keptIDs []uint64, seed uint64) []uint64 {
	isAvoided := func(serverID uint64) bool {
		return p.isUnreachable(serverID) || serverID != ownerID && p.servers[serverID].Slowness != ""
	}
	if replicaIDs := p.ring.SelectReplicas(ownerID, keptIDs, isAvoided, seed); len(replicaIDs) == placement.ReplicaCount {
		return replicaIDs
	}
	return p.ring.SelectReplicas(ownerID, keptIDs, p.isUnreachable, seed)
}

func (p *planner) isUnreachable(serverID uint64) bool { return p.candidates[serverID] == nil }

func countCommon(first, second []uint64) (count int) {
	for _, id := range first {
		if slices.Contains(second, id) {
			count++
		}
	}
	return count
}

// planCreation gives each route an owner and returns the new regions.
// Consecutive routes go to different servers, so that a hot key range spans
// servers, and the servers with the fewest regions take the remainder.
func (p *planner) planCreation(routes []*pb.Route, schema *pb.Schema) []metastore.Region {
	owners := slices.Clone(p.preferred)
	slices.SortStableFunc(owners, func(a, b *candidate) int { return cmp.Compare(a.regionCount, b.regionCount) })
	regions := make([]metastore.Region, len(routes))
	for index, route := range routes {
		owner := owners[index%len(owners)]
		route.ServerId, route.Incarnation = owner.Id, owner.Incarnation
		regions[index] = metastore.Region{Route: route, Manifest: &pb.Manifest{
			RegionId:         route.RegionId,
			Schema:           schema,
			ReplicaServerIds: p.selectReplicas(owner.Id, nil, uint64(owner.regionCount)),
		}}
		owner.addRegions(1, 0)
	}
	return regions
}

// ratedRegion is a region and its recent request rate.
type ratedRegion struct {
	metastore.Region
	requestRate float64
}
