package catalog

import (
	"slices"
	"sync/atomic"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// pollEvents wakes the polls and watches only for the versions that can end them. A server holds
// thousands, and each move or first flush after a takeover is a version. See journal/crash-herd.md.
type pollEvents struct {
	current atomic.Pointer[polledSnapshot]
	// changed fires at an arrival, at each reassignment, and when the last orphan of a departure is gone.
	changed    syncutil.Broadcast
	departures [64]syncutil.Broadcast
}

type polledSnapshot struct {
	*Snapshot
	// orphans are the routes that name no live incarnation. Only a departure adds any, so the
	// pass over all routes happens at the fence, and not at the reassignment.
	orphans []*pb.Route
}

func (s *polledSnapshot) isFullyAssigned() bool { return len(s.orphans) == 0 }

// getDeparture returns a broadcast that fires when serverID stops being live.
func (e *pollEvents) getDeparture(serverID uint64) *syncutil.Broadcast {
	return &e.departures[serverID%uint64(len(e.departures))]
}

// observeSnapshot receives each snapshot of a replica, in order.
func (e *pollEvents) observeSnapshot(snapshot *Snapshot) {
	previous, next := e.current.Load(), &polledSnapshot{Snapshot: snapshot}
	hasDeparture := previous == nil || snapshot.departureVersion > previous.version
	if hasDeparture {
		next.orphans = listOrphanedRoutes(snapshot)
	} else {
		next.orphans = slices.DeleteFunc(slices.Clone(previous.orphans), func(route *pb.Route) bool {
			entry, _ := snapshot.getRoutes(route.TableId).Find(route.StartKey, false)
			return entry.Value.version != route.Version
		})
	}
	if e.current.Store(next); previous == nil {
		return
	}
	if snapshot.arrivalVersion > previous.version || snapshot.failoverVersion > previous.failoverVersion ||
		next.isFullyAssigned() && (hasDeparture || !previous.isFullyAssigned()) {
		e.changed.NotifyAll()
	}
	if hasDeparture {
		for serverID, server := range previous.servers {
			if server.Live && !snapshot.servers[serverID].GetLive() {
				e.getDeparture(serverID).NotifyAll()
			}
		}
	}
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
