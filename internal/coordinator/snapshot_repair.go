package coordinator

import (
	"context"
	"maps"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

// handleListRepairParts answers from a state that is not older than the caller's. The caller
// asks at each change of membership, and would otherwise miss the parts that one gives it.
func (c *Coordinator) handleListRepairParts(ctx context.Context, request *pb.ListRepairPartsRequest) (*pb.ListRepairPartsResponse, error) {
	if err := c.tracker.waitUntil(ctx, func(c clusterView) bool { return c.HasAllParts && c.Revision >= request.MinCatalogVersion }); err != nil {
		return nil, err
	}
	response := &pb.ListRepairPartsResponse{Revisions: map[uint64]int64{}, PlacementIds: map[uint64]uint64{}}
	// The pass over a million parts takes a second, for which the mirror's lock would delay a failover.
	var parts []metastore.SnapshotPart
	var snapshots map[uint64]metastore.Snapshot
	routes := queryCluster(c.tracker, func(c clusterView) *catalog.Snapshot {
		parts, snapshots = slices.AppendSeq(make([]metastore.SnapshotPart, 0, len(c.Parts)), maps.Values(c.Parts)), maps.Clone(c.Snapshots)
		return c.catalog
	})
	var eligibleIDs []uint64
	for _, server := range routes.ListServers() {
		if server.Live && server.State != pb.Server_STATE_REMOVING {
			eligibleIDs = append(eligibleIDs, server.Id)
		}
	}
	for _, part := range parts {
		choices := listRepairChoices(part, eligibleIDs)
		if len(part.Manifest.Files) == 0 || !slices.Contains(choices, request.ServerId) {
			continue
		}
		route := routes.FindRoute(snapshots[part.SnapshotId].GetTable().GetId(), part.StartKey)
		if serverID, placementID := selectRepairServer(part, route, choices); serverID == request.ServerId {
			response.Revisions[part.GetID()], response.PlacementIds[part.GetID()] = part.Revision, placementID
		}
	}
	return response, nil
}

// selectRepairServer returns the one of choices that repairs part, and the id that seeds its placement. They are the owner and the
// id of route, that of the part's first key, or else depend on its oldest file. So all that share a file choose the same substitute for a lost copy.
func selectRepairServer(part metastore.SnapshotPart, route *pb.Route, choices []uint64) (serverID, placementID uint64) {
	oldest := part.Manifest.Files[0].File
	placementID = placement.HashID(oldest.Incarnation) + oldest.Number
	if route != nil {
		if placementID = route.RegionId; slices.Contains(choices, route.ServerId) {
			return route.ServerId, placementID
		}
	}
	return choices[placementID%uint64(len(choices))], placementID
}

// listRepairChoices returns those of the sorted eligibleIDs that have the files of part, or else all of them.
func listRepairChoices(part metastore.SnapshotPart, eligibleIDs []uint64) []uint64 {
	choices := make([]uint64, 0, placement.ReplicaCount)
	for _, serverID := range part.Manifest.ReplicaServerIds {
		if _, isEligible := slices.BinarySearch(eligibleIDs, serverID); isEligible {
			choices = append(choices, serverID)
		}
	}
	if len(choices) == 0 {
		return eligibleIDs
	}
	slices.Sort(choices)
	return choices
}
