package catalog

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kobalt-grid/regiondb/internal/base/invariants"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Replica holds a node's current snapshot. It is safe for concurrent use.
type Replica struct {
	applyMutex sync.Mutex
	current    atomic.Pointer[Snapshot]
	observers  []func(*Snapshot) // guarded by applyMutex
}

// NewReplica returns an empty replica at version 0.
func NewReplica() *Replica {
	replica := &Replica{}
	replica.current.Store(newEmptySnapshot(0))
	return replica
}

func newEmptySnapshot(version int64) *Snapshot {
	return &Snapshot{
		version: version, baseVersion: version, tablesVersion: version, settingsVersion: version, departureVersion: version,
		servers: map[uint64]*pb.Server{}, serverVersions: map[uint64]int64{},
		settings: &pb.Settings{}, replaced: make(chan struct{}), shared: &sharedAnswers{},
	}
}

// GetSnapshot returns the current snapshot without locking.
func (r *Replica) GetSnapshot() *Snapshot { return r.current.Load() }

// addObserver calls observe with the current snapshot and each later one. observe must not block.
func (r *Replica) addObserver(observe func(*Snapshot)) {
	r.applyMutex.Lock()
	defer r.applyMutex.Unlock()
	r.observers = append(r.observers, observe)
	observe(r.GetSnapshot())
}

// WaitForVersion returns the current snapshot once it has at least version.
func (r *Replica) WaitForVersion(ctx context.Context, version int64) (*Snapshot, error) {
	for {
		snapshot := r.GetSnapshot()
		if snapshot.version >= version {
			return snapshot, nil
		}
		select {
		case <-snapshot.replaced:
		case <-ctx.Done():
			return nil, fmt.Errorf("wait for catalog version %d, have %d: %w", version, snapshot.version, ctx.Err())
		}
	}
}

// Apply installs delta and retains its records. It ignores a delta that is not
// newer than the replica, and refuses one that would leave a gap.
func (r *Replica) Apply(delta *pb.CatalogDelta) error {
	r.applyMutex.Lock()
	defer r.applyMutex.Unlock()
	previous := r.GetSnapshot()
	if delta.Version <= previous.version {
		return nil
	}
	if delta.SinceVersion > previous.version {
		return fmt.Errorf("apply catalog delta: sinceVersion=%d exceeds replica version %d", delta.SinceVersion, previous.version)
	}
	next := *previous
	if delta.SinceVersion == 0 {
		next = *newEmptySnapshot(delta.Version)
	}
	next.version, next.replaced, next.shared = delta.Version, make(chan struct{}), &sharedAnswers{}
	next.applyTables(delta)
	next.applyServers(delta)
	if err := next.applyRoutes(delta.Routes); err != nil {
		return err
	}
	if delta.Settings != nil {
		next.settings, next.settingsVersion = delta.Settings, delta.Version
	}
	if invariants.Enabled {
		next.assertCoverage()
	}
	r.current.Store(&next)
	close(previous.replaced)
	for _, observe := range r.observers {
		observe(&next)
	}
	return nil
}

// The apply methods run on an unpublished copy of a snapshot. They replace the
// maps that they change, because the original shares them.

func (s *Snapshot) applyTables(delta *pb.CatalogDelta) {
	if !delta.HasTables {
		return
	}
	tables, routes := map[uint64]*pb.Table{}, map[uint64]*RangeMap[assignment]{}
	for _, table := range delta.Tables {
		tables[table.Id], routes[table.Id] = table, s.getRoutes(table.Id)
	}
	s.tables, s.routes, s.tablesVersion = tables, routes, s.version
}

func (s *Snapshot) applyServers(delta *pb.CatalogDelta) {
	removedIDs := slices.Clone(delta.RemovedServerIds)
	if delta.HasAllServers {
		s.baseVersion = s.version
		unlisted := maps.Clone(s.servers)
		for _, server := range delta.Servers {
			delete(unlisted, server.Id)
		}
		removedIDs = slices.AppendSeq(removedIDs, maps.Keys(unlisted))
	}
	if len(delta.Servers)+len(removedIDs) == 0 {
		return
	}
	s.servers, s.serverVersions = maps.Clone(s.servers), maps.Clone(s.serverVersions)
	for _, server := range delta.Servers {
		old := s.servers[server.Id]
		if !server.Live || (old.GetLive() && old.Incarnation != server.Incarnation) {
			s.departureVersion = s.version
		}
		if server.Live && (!old.GetLive() || old.Incarnation != server.Incarnation) {
			s.arrivalVersion = s.version
		}
		s.servers[server.Id], s.serverVersions[server.Id] = server, s.version
	}
	for _, serverID := range removedIDs {
		delete(s.servers, serverID)
		s.serverVersions[serverID], s.departureVersion = s.version, s.version
	}
}

func (s *Snapshot) applyRoutes(routes []*pb.Route) error {
	entriesByTable := map[uint64][]Entry[assignment]{}
	for _, route := range routes {
		if route.Version <= 0 || !isBeforeEnd(route.StartKey, route.EndKey) {
			return fmt.Errorf("apply catalog delta: region %d has version=%d and range [%q, %q)",
				route.RegionId, route.Version, route.StartKey, route.EndKey)
		}
		if route.Cause == pb.RouteCause_ROUTE_CAUSE_FAILURE {
			s.failoverVersion = max(s.failoverVersion, route.Version)
		}
		if s.tables[route.TableId] != nil {
			entriesByTable[route.TableId] = append(entriesByTable[route.TableId], convertToEntry(route))
		}
	}
	s.routes = maps.Clone(s.routes)
	for tableID, entries := range entriesByTable {
		s.routes[tableID] = s.routes[tableID].Update(entries)
	}
	return nil
}
