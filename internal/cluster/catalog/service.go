package catalog

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// loadChunkCount chunks of a RangeMap answer one load.
	loadChunkCount = 256
	// lastKnownTimeout is how long a read that needs a table's description waits for a silent coordinator.
	lastKnownTimeout = 50 * time.Millisecond
)

var errNotFollowing = rpc.Errorf(rpc.CodeUnavailable, "the server has no contact with the coordinators")

// ServiceConfig configures a Service.
type ServiceConfig struct {
	Replica   *Replica
	ClusterID uint64
	// IsFollowing reports whether the server is in contact with the coordinators,
	// so that the replica receives their changes. Nil means always.
	IsFollowing func() bool
	// GetLeasedSnapshot returns the replica's snapshot, and whether it has every completed grant, drop and schema. Nil means never.
	GetLeasedSnapshot func() (*Snapshot, bool)
	// Synchronize returns once the replica has every change committed before the
	// call. It precedes only the answers that a stale replica would get wrong: a
	// missing table, a missing right and the list of tables. It is optional.
	Synchronize func(ctx context.Context) error
	// Authorize returns an error unless identity has right on table. Nil allows everybody.
	Authorize func(identity transport.Identity, right pb.Right, table *pb.Table) error
}

// ServiceCounters counts the location requests of clients.
type ServiceCounters struct{ LoadCount, PollCount uint64 }

// Service answers clients' catalog requests from a server's replica.
type Service struct {
	config               ServiceConfig
	loadCount, pollCount atomic.Uint64
	waitingPollCount     atomic.Int64
	events               pollEvents
}

// NewService returns a service over config.Replica.
func NewService(config ServiceConfig) *Service {
	if config.Synchronize == nil {
		config.Synchronize = func(context.Context) error { return nil }
	}
	if config.IsFollowing == nil {
		config.IsFollowing = func() bool { return true }
	}
	if config.GetLeasedSnapshot == nil {
		config.GetLeasedSnapshot = func() (*Snapshot, bool) { return config.Replica.GetSnapshot(), false }
	}
	if config.Authorize == nil {
		config.Authorize = func(transport.Identity, pb.Right, *pb.Table) error { return nil }
	}
	s := &Service{config: config}
	config.Replica.addObserver(s.events.observeSnapshot)
	return s
}

// Register adds the service's methods to a client port.
func (s *Service) Register(server *rpc.Server) {
	clientrpc.LoadRoutes.Handle(server, s.loadRoutes)
	clientrpc.PollRoutes.Handle(server, s.pollRoutes)
	clientrpc.WatchServer.Handle(server, s.watchServer)
	clientrpc.ListTables.Handle(server, s.listTables)
	server.Handle(rpc.MethodProbe, s.handleProbe)
}

// handleProbe tells a client whether a poll on this server would see a failover.
func (s *Service) handleProbe(call *rpc.Call) {
	if s.config.IsFollowing() {
		call.Reply(nil)
	} else {
		call.ReplyError(errNotFollowing)
	}
}

// GetCounters returns the cumulative counters.
func (s *Service) GetCounters() ServiceCounters {
	return ServiceCounters{LoadCount: s.loadCount.Load(), PollCount: s.pollCount.Load()}
}

func (s *Service) loadRoutes(ctx context.Context, request *pb.LoadRoutesRequest) (*pb.RouteUpdate, error) {
	s.loadCount.Add(1)
	if err := cmp.Or(s.checkCertificate(ctx), clientrpc.CheckClusterID(request.ClusterId, s.config.ClusterID)); err != nil {
		return nil, err
	}
	minVersion := request.MinVersion
	if s.checkReadRight(ctx, s.config.Replica.GetSnapshot().GetTableByName(request.Table)) != nil {
		minVersion = 0 // The caller must not choose a wait. It gets the current snapshot below.
	}
	snapshot, err := s.config.Replica.WaitForVersion(ctx, max(minVersion, 1))
	if err != nil {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "%w", err)
	}
	if request.Table == clientrpc.SystemTableName {
		// Server id 0 lets the client choose any server.
		route := []Entry[assignment]{{Value: assignment{version: 1}}}
		return s.newUpdate(snapshot, map[uint64][]byte{clientrpc.SystemTableID: packLocations(slices.Values(route))}), nil
	}
	table := snapshot.GetTableByName(request.Table)
	if !isReady(table) || s.checkReadRight(ctx, table) != nil {
		snapshot, err = s.getCurrentSnapshot(ctx)
		if err != nil {
			return nil, err
		}
		table = snapshot.GetTableByName(request.Table)
		if !isReady(table) {
			return s.newUpdate(snapshot, nil), nil
		}
	}
	if err := s.checkReadRight(ctx, table); err != nil {
		return nil, err
	}
	batch := routeSubset{tableID: table.Id}
	batch.firstChunk, batch.endChunk = snapshot.routes[table.Id].findBatch(request.Key, request.Before, loadChunkCount)
	return s.newUpdate(snapshot, map[uint64][]byte{table.Id: snapshot.packRoutes(batch)}), nil
}

func (s *Service) listTables(ctx context.Context, request *pb.ListTablesRequest) (*pb.ListTablesResponse, error) {
	if err := s.checkCertificate(ctx); err != nil {
		return nil, err
	}
	snapshot, err := s.selectListedSnapshot(ctx, request)
	if err != nil {
		return nil, err
	}
	return &pb.ListTablesResponse{Tables: slices.DeleteFunc(snapshot.ListTables(), func(table *pb.Table) bool {
		return !isReady(table) || s.checkReadRight(ctx, table) != nil
	})}, nil
}

// selectListedSnapshot returns the current snapshot. For a table that the caller may read, or with accepts_last_known,
// a leased one suffices if the coordinators are late. A server without one sends the caller to another, if that knows any.
func (s *Service) selectListedSnapshot(ctx context.Context, request *pb.ListTablesRequest) (*Snapshot, error) {
	hasTable := func(snapshot *Snapshot) bool {
		table := snapshot.GetTableByName(request.GetLastKnownTable())
		return request.GetAcceptsLastKnown() || isReady(table) && s.checkReadRight(ctx, table) == nil
	}
	if !hasTable(s.config.Replica.GetSnapshot()) {
		return s.getCurrentSnapshot(ctx)
	}
	refusal := errNotFollowing
	if s.config.IsFollowing() {
		if !request.GetHasWaited() {
			synchronizationContext, cancel := context.WithTimeout(ctx, lastKnownTimeout)
			defer cancel()
			if snapshot, err := s.getCurrentSnapshot(synchronizationContext); err == nil {
				return snapshot, nil
			}
		}
		refusal = clientrpc.NewLateCoordinatorsError()
	}
	switch snapshot, isLeased := s.config.GetLeasedSnapshot(); {
	case !isLeased && request.GetKnowsServers():
		return nil, refusal
	case isLeased && hasTable(snapshot):
		return snapshot, nil
	default:
		return s.getCurrentSnapshot(ctx)
	}
}

func isReady(table *pb.Table) bool {
	return table.GetState() == pb.Table_STATE_READY
}

func (s *Service) checkCertificate(ctx context.Context) error {
	return s.config.Authorize(rpc.GetIdentity(ctx), pb.Right_RIGHT_NONE, nil)
}

func (s *Service) checkReadRight(ctx context.Context, table *pb.Table) error {
	return s.config.Authorize(rpc.GetIdentity(ctx), pb.Right_RIGHT_READ, table)
}

func (s *Service) getCurrentSnapshot(ctx context.Context) (*Snapshot, error) {
	if err := s.config.Synchronize(ctx); err != nil {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "synchronize the catalog: %w", err)
	}
	return s.config.Replica.GetSnapshot(), nil
}

func (s *Service) newUpdate(snapshot *Snapshot, routes map[uint64][]byte) *pb.RouteUpdate {
	return &pb.RouteUpdate{
		ClusterId: s.config.ClusterID, Version: snapshot.version, Routes: routes, Servers: snapshot.listReducedServers(),
		ClusterVersion: uint32(max(clusterversion.Oldest, clusterversion.Get(snapshot.GetSettings()))),
	}
}
