package catalog

import (
	"slices"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// maxPackedSubsetCount bounds the encoded loads and deltas kept for one snapshot.
const maxPackedSubsetCount = 16

// sharedAnswers computes once what the many requests for one snapshot need.
type sharedAnswers struct {
	snapshot    *Snapshot
	listServers func() []*pb.Server

	mutex  sync.Mutex
	packed map[routeSubset][]byte
}

// routeSubset is the routes newer than sinceVersion in some chunks of a table.
type routeSubset struct {
	tableID              uint64
	firstChunk, endChunk int
	sinceVersion         int64
}

func newSharedAnswers(snapshot *Snapshot) *sharedAnswers {
	return &sharedAnswers{
		snapshot: snapshot,
		packed:   map[routeSubset][]byte{},
		listServers: sync.OnceValue(func() []*pb.Server {
			servers := snapshot.ListServers()
			for index, server := range servers {
				servers[index] = reduceServer(server)
			}
			return servers
		}),
	}
}

// listServersSince returns the servers that changed after version. It returns all
// servers instead if one may have left the cluster since.
func (a *sharedAnswers) listServersSince(version int64) (servers []*pb.Server, isDelta bool) {
	if version < a.snapshot.baseVersion {
		return a.listServers(), false
	}
	for serverID, changeVersion := range a.snapshot.serverVersions {
		if changeVersion <= version {
			continue
		}
		server := a.snapshot.servers[serverID]
		if server == nil {
			return a.listServers(), false
		}
		servers = append(servers, reduceServer(server))
	}
	return servers, true
}

func (a *sharedAnswers) packRoutes(subset routeSubset) []byte {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	packed, found := a.packed[subset]
	if !found {
		packed = packLocations(a.snapshot.routes[subset.tableID].iterateChunks(subset.firstChunk, subset.endChunk, subset.sinceVersion))
		if len(a.packed) < maxPackedSubsetCount {
			a.packed[subset] = packed
		}
	}
	return packed
}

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
