package catalog

import (
	"cmp"
	"context"
	"math/rand/v2"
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
	// PollDuration bounds a poll. It exceeds the recovery of a silent server, so
	// that one poll normally spans it.
	PollDuration = 4 * time.Second
	// StandingPollDuration bounds a standing poll, which a client sends before any failure.
	StandingPollDuration = time.Minute
	// failoverBatchTimeout bounds how long a poll withholds the first reassigned
	// regions of a failure while others still lack an owner.
	failoverBatchTimeout = 200 * time.Millisecond
	// departureSpread is the time over which waiting polls report a clean stop. The stopping
	// server redirects requests for longer than that.
	departureSpread = 200 * time.Millisecond
	// Standing polls report a new incarnation at a rate of one client per arrivalInterval, which is
	// about the CPU time of a TLS handshake, and within MaxArrivalSpread. See journal/returning-servers.md.
	arrivalInterval = time.Millisecond
	// MaxArrivalSpread bounds the time until every polling client knows of a new incarnation.
	MaxArrivalSpread = 10 * time.Second
	// loadChunkCount chunks of a RangeMap answer one load.
	loadChunkCount = 256
)

var errNotFollowing = rpc.Errorf(rpc.CodeUnavailable, "the server has no contact with the coordinators")

// ServiceConfig configures a Service.
type ServiceConfig struct {
	Replica   *Replica
	ClusterID uint64
	// IsFollowing reports whether the server is in contact with the coordinators,
	// so that the replica receives their changes. Nil means always.
	IsFollowing func() bool
	// ServesWithoutCoordinators reports whether the server holds a lease although no majority
	// of the coordinators answers it. Nil means never.
	ServesWithoutCoordinators func() bool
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
	orphans              orphanTracker
}

// NewService returns a service over config.Replica.
func NewService(config ServiceConfig) *Service {
	if config.Synchronize == nil {
		config.Synchronize = func(context.Context) error { return nil }
	}
	if config.IsFollowing == nil {
		config.IsFollowing = func() bool { return true }
	}
	if config.ServesWithoutCoordinators == nil {
		config.ServesWithoutCoordinators = func() bool { return false }
	}
	if config.Authorize == nil {
		config.Authorize = func(transport.Identity, pb.Right, *pb.Table) error { return nil }
	}
	return &Service{config: config}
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
	snapshot, err := s.config.Replica.WaitForVersion(ctx, max(request.MinVersion, 1))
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

func (s *Service) pollRoutes(ctx context.Context, request *pb.PollRoutesRequest) (*pb.RouteUpdate, error) {
	s.pollCount.Add(1)
	if err := cmp.Or(s.checkCertificate(ctx), clientrpc.CheckClusterID(request.ClusterId, s.config.ClusterID)); err != nil {
		return nil, err
	}
	var oldestVersion int64
	for _, version := range request.SinceVersions {
		if oldestVersion == 0 || version < oldestVersion {
			oldestVersion = version
		}
	}
	snapshot := s.waitForFailover(ctx, request, oldestVersion)
	routes := map[uint64][]byte{}
	for tableID, version := range request.SinceVersions {
		// A revoked right on one table must not stop the others from rerouting.
		if table := snapshot.tables[tableID]; table != nil && s.checkReadRight(ctx, table) == nil {
			delta := routeSubset{tableID: tableID, endChunk: len(snapshot.routes[tableID].chunks), sinceVersion: version}
			routes[tableID] = snapshot.packRoutes(delta)
		}
	}
	update := s.newUpdate(snapshot, routes)
	update.Servers, update.HasServerDelta = snapshot.listServersSince(request.ServersVersion)
	return update, nil
}

// waitForFailover returns the current snapshot once a server has departed
// after sinceVersion and every region has a live owner again, or a timeout ends.
// The fence alone, and unrelated moves, end no poll: a client would have to
// poll again. A standing poll also reports an arrival, so that the client
// connects to that server before it has regions.
func (s *Service) waitForFailover(ctx context.Context, request *pb.PollRoutesRequest, sinceVersion int64) *Snapshot {
	s.waitingPollCount.Add(1)
	defer s.waitingPollCount.Add(-1)
	timeout := PollDuration
	if request.IsStanding {
		timeout = StandingPollDuration
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var batchTimeout, arrivalTimeout <-chan time.Time
	for hasWaited := false; ; hasWaited = true {
		snapshot := s.config.Replica.GetSnapshot()
		if snapshot.HasFailureSince(sinceVersion) && s.orphans.isFullyAssigned(snapshot) {
			// No request waits for the report of a clean stop, and all replies at once would delay
			// the clients' requests.
			if !hasWaited || snapshot.failoverVersion > sinceVersion {
				return snapshot
			}
			if batchTimeout == nil {
				batchTimeout = time.After(rand.N(departureSpread))
			}
		}
		if snapshot.failoverVersion > sinceVersion && batchTimeout == nil {
			batchTimeout = time.After(failoverBatchTimeout)
		}
		if request.IsStanding && request.ServersVersion != 0 && snapshot.arrivalVersion > request.ServersVersion && arrivalTimeout == nil {
			clientCount := s.waitingPollCount.Load() * int64(len(snapshot.servers)) // Polls go to random servers.
			arrivalTimeout = time.After(rand.N(min(time.Duration(clientCount)*arrivalInterval, MaxArrivalSpread) + 1))
		}
		select {
		case <-snapshot.replaced:
		case <-arrivalTimeout:
			return snapshot
		case <-batchTimeout:
			return snapshot
		case <-ctx.Done():
			return snapshot
		}
	}
}

// watchServer tells a client that the server of its poll has departed. It reads no route.
func (s *Service) watchServer(ctx context.Context, request *pb.WatchServerRequest) (*pb.Empty, error) {
	if err := cmp.Or(s.checkCertificate(ctx), clientrpc.CheckClusterID(request.ClusterId, s.config.ClusterID)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*StandingPollDuration)
	defer cancel()
	for version := request.LiveVersion; ; {
		snapshot, err := s.config.Replica.WaitForVersion(ctx, version+1)
		if err != nil {
			return nil, rpc.Errorf(rpc.CodeUnavailable, "watch server %d: %w", request.ServerId, err)
		}
		if !snapshot.GetServer(request.ServerId).GetLive() {
			return &pb.Empty{}, nil
		}
		version = snapshot.GetVersion()
	}
}

func (s *Service) listTables(ctx context.Context, request *pb.ListTablesRequest) (*pb.ListTablesResponse, error) {
	if err := s.checkCertificate(ctx); err != nil {
		return nil, err
	}
	snapshot := s.config.Replica.GetSnapshot()
	if table := snapshot.GetTableByName(request.GetLastKnownTable()); !isReady(table) || s.checkReadRight(ctx, table) != nil || !s.config.ServesWithoutCoordinators() {
		var err error
		if snapshot, err = s.getCurrentSnapshot(ctx); err != nil {
			return nil, err
		}
	}
	return &pb.ListTablesResponse{Tables: slices.DeleteFunc(snapshot.ListTables(), func(table *pb.Table) bool {
		return !isReady(table) || s.checkReadRight(ctx, table) != nil
	})}, nil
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
