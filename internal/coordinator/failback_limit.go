package coordinator

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

// updateFormerOwner applies to formerOwners the change of a region that had oldRoute.
func (x *index) updateFormerOwner(oldRoute *pb.Route, region metastore.Region) {
	preferredID := placement.GetPreferredOwner(region.Manifest.GetReplicaServerIds())
	switch {
	case oldRoute == nil:
	case region.Route == nil || region.Route.ServerId == preferredID:
		delete(x.formerOwners, oldRoute.RegionId)
	case oldRoute.ServerId == preferredID:
		x.formerOwners[oldRoute.RegionId] = preferredID
	}
}

// limitUnconfirmedReturns keeps those of regions that were seen to leave server, and others only up to
// its even share: the moves of releases up to 0.3.0 have left outdated preferences in the manifests.
func (c clusterView) limitUnconfirmedReturns(server *pb.Server, regions []metastore.Region) []metastore.Region {
	var confirmed, unconfirmed []metastore.Region
	for _, region := range regions {
		if c.formerOwners[region.Route.RegionId] == server.Id {
			confirmed = append(confirmed, region)
		} else {
			unconfirmed = append(unconfirmed, region)
		}
	}
	if len(unconfirmed) == 0 {
		return confirmed
	}
	serverCount, ownedCount := 1, len(confirmed)
	for _, other := range c.Servers {
		if other.Id != server.Id && other.State == pb.Server_STATE_ACTIVE {
			serverCount++
		}
	}
	for incarnation, record := range c.Incarnations {
		if record.ServerId == server.Id {
			ownedCount += len(c.regionsByOwner[incarnation])
		}
	}
	missingCount := max((len(c.Regions)+serverCount-1)/serverCount-ownedCount, 0)
	return slices.Concat(confirmed, unconfirmed[:min(len(unconfirmed), missingCount)])
}
