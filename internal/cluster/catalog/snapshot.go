package catalog

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Snapshot is the catalog at one version. Callers must not modify the records
// and keys that it returns.
type Snapshot struct {
	version int64
	// baseVersion is the version of the last delta with all servers that was applied.
	// Removals before it are unknown.
	baseVersion int64

	tables        map[uint64]*pb.Table
	tablesVersion int64
	routes        map[uint64]*RangeMap[assignment] // has the keys of tables

	servers map[uint64]*pb.Server
	// serverVersions holds each server's last change, its removal included.
	serverVersions map[uint64]int64

	settings        *pb.Settings
	settingsVersion int64

	// departureVersion is the last version at which an incarnation ended, and
	// failoverVersion the last at which a recovery reassigned a region.
	departureVersion, failoverVersion int64
	// arrivalVersion is the last version at which an incarnation began.
	arrivalVersion int64

	// replaced is closed when the replica has a newer snapshot.
	replaced chan struct{}
	shared   *sharedAnswers
}

// assignment is a route without its table and bounds.
type assignment struct {
	regionID, epoch, serverID, incarnation uint64
	version                                int64
	cause                                  pb.RouteCause
	moveID                                 uint64
}

func (a assignment) GetVersion() int64 { return a.version }

func convertToEntry(route *pb.Route) Entry[assignment] {
	return Entry[assignment]{route.StartKey, route.EndKey, assignment{
		route.RegionId, route.Epoch, route.ServerId, route.Incarnation, route.Version, route.Cause, route.MoveId,
	}}
}

func convertToRoute(tableID uint64, entry Entry[assignment]) *pb.Route {
	value := entry.Value
	return &pb.Route{
		RegionId: value.regionID, TableId: tableID, StartKey: entry.Start, EndKey: entry.End, Epoch: value.epoch,
		ServerId: value.serverID, Incarnation: value.incarnation, Version: value.version, Cause: value.cause, MoveId: value.moveID,
	}
}

// GetVersion returns the catalog version, which is 0 before the first delta.
func (s *Snapshot) GetVersion() int64 { return s.version }

// GetSettings returns the cluster settings, never nil.
func (s *Snapshot) GetSettings() *pb.Settings { return s.settings }

// GetTable returns the table with tableID in any state, or nil.
func (s *Snapshot) GetTable(tableID uint64) *pb.Table { return s.tables[tableID] }

// GetTableByName returns the table with name in any state, or nil.
func (s *Snapshot) GetTableByName(name string) *pb.Table {
	for _, table := range s.tables {
		if table.Name == name {
			return table
		}
	}
	return nil
}

// ListTables returns the tables sorted by name.
func (s *Snapshot) ListTables() []*pb.Table {
	return slices.SortedFunc(maps.Values(s.tables), func(a, b *pb.Table) int { return cmp.Compare(a.Name, b.Name) })
}

// GetServer returns the server with serverID, or nil.
func (s *Snapshot) GetServer(serverID uint64) *pb.Server { return s.servers[serverID] }

// ListServers returns the servers sorted by id.
func (s *Snapshot) ListServers() []*pb.Server {
	return slices.SortedFunc(maps.Values(s.servers), func(a, b *pb.Server) int { return cmp.Compare(a.Id, b.Id) })
}

// FindRoute returns the route that contains key, or nil.
func (s *Snapshot) FindRoute(tableID uint64, key []byte) *pb.Route {
	return s.FindTargetRoute(clientrpc.Target{TableID: tableID, Key: key})
}

// IterateRoutes yields a table's routes in key order.
func (s *Snapshot) IterateRoutes(tableID uint64) iter.Seq[*pb.Route] {
	return func(yield func(*pb.Route) bool) {
		for entry := range s.getRoutes(tableID).IterateSince(0) {
			if !yield(convertToRoute(tableID, entry)) {
				return
			}
		}
	}
}

// HasFailureSince reports whether an incarnation ended, or a recovery reassigned a
// region, after version.
func (s *Snapshot) HasFailureSince(version int64) bool {
	return max(s.departureVersion, s.failoverVersion) > version
}

// HasTableChangeSince reports whether a table was added, changed or removed after version.
func (s *Snapshot) HasTableChangeSince(version int64) bool { return s.tablesVersion > version }

// ListRoutesOf returns the routes newer than sinceVersion that name incarnation, by
// table id and key.
func (s *Snapshot) ListRoutesOf(incarnation uint64, sinceVersion int64) []*pb.Route {
	var routes []*pb.Route
	for tableID, entry := range s.iterateAllSince(sinceVersion) {
		if entry.Value.incarnation == incarnation {
			routes = append(routes, convertToRoute(tableID, entry))
		}
	}
	return routes
}

// GetDeltaSince returns the changes after sinceVersion. It lists every server
// when the replica does not know the removals since then.
func (s *Snapshot) GetDeltaSince(sinceVersion int64) *pb.CatalogDelta {
	delta := &pb.CatalogDelta{SinceVersion: sinceVersion, Version: s.version, HasAllServers: sinceVersion < s.baseVersion}
	for tableID, entry := range s.iterateAllSince(sinceVersion) {
		delta.Routes = append(delta.Routes, convertToRoute(tableID, entry))
	}
	if s.HasTableChangeSince(sinceVersion) {
		delta.HasTables, delta.Tables = true, s.ListTables()
	}
	delta.Servers, delta.RemovedServerIds = s.listServerChanges(sinceVersion)
	if s.settingsVersion > sinceVersion {
		delta.Settings = s.settings
	}
	return delta
}

func (s *Snapshot) listServerChanges(sinceVersion int64) (changed []*pb.Server, removedIDs []uint64) {
	for serverID, version := range s.serverVersions {
		if version <= sinceVersion {
			continue
		}
		if server := s.servers[serverID]; server != nil {
			changed = append(changed, server)
		} else {
			removedIDs = append(removedIDs, serverID)
		}
	}
	return changed, removedIDs
}

func (s *Snapshot) getRoutes(tableID uint64) *RangeMap[assignment] {
	if routes := s.routes[tableID]; routes != nil {
		return routes
	}
	return &RangeMap[assignment]{}
}

// iterateAllSince yields the table id and entry of each route newer than version.
func (s *Snapshot) iterateAllSince(version int64) iter.Seq2[uint64, Entry[assignment]] {
	return func(yield func(uint64, Entry[assignment]) bool) {
		for _, tableID := range slices.Sorted(maps.Keys(s.routes)) {
			for entry := range s.routes[tableID].IterateSince(version) {
				if !yield(tableID, entry) {
					return
				}
			}
		}
	}
}
