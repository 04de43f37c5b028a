package catalog

import (
	"slices"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// orphanTracker holds the routes that name no live incarnation. Only a departure adds
// any, so the pass over all routes happens at the fence, and not at the reassignment.
type orphanTracker struct {
	mutex sync.Mutex
	// version is that of the last snapshot.
	version int64
	routes  []*pb.Route
}

// isFullyAssigned reports whether every route of snapshot names a live incarnation.
// It reports false for a snapshot that is older than that of an earlier call.
func (t *orphanTracker) isFullyAssigned(snapshot *Snapshot) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if snapshot.departureVersion > t.version {
		t.routes = listOrphanedRoutes(snapshot)
	} else if snapshot.version > t.version {
		t.routes = slices.DeleteFunc(t.routes, func(route *pb.Route) bool {
			return snapshot.FindRoute(route.TableId, route.StartKey).GetVersion() != route.Version
		})
	}
	t.version = max(t.version, snapshot.version)
	return t.version == snapshot.version && len(t.routes) == 0
}

func listOrphanedRoutes(snapshot *Snapshot) (routes []*pb.Route) {
	for tableID, table := range snapshot.routes {
		for chunkIndex := range table.chunks {
			for index, value := range table.chunks[chunkIndex].values {
				owner, isGap := snapshot.servers[value.serverID], value.version == 0
				if !isGap && (!owner.GetLive() || owner.Incarnation != value.incarnation) {
					routes = append(routes, convertToRoute(tableID, table.getEntry(chunkIndex, index)))
				}
			}
		}
	}
	return routes
}
