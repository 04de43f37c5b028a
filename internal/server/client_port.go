package server

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/access"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// openClientPort lets an operator see and end the wait for the coordinators.
// Every other request gets a retryable error until serveClients.
func (s *Server) openClientPort(listener net.Listener) {
	s.clientServer = rpc.NewFairServer(s.logger, s.config.Budget)
	s.addCleanup(s.clientServer.Close)
	s.clientServer.SetStarting(true)
	s.enableSpilling()
	s.identifyPort(s.clientServer, s.config.Record.ClientAddress)
	s.clientServer.RequireAuthorization(checkCertificate, s.authorizeCall)
	clientrpc.Admin.Handle(s.clientServer, s.handleAdmin)
	s.clientServer.Serve(listener)
}

// enableSpilling gives slow connections twice the space of a log, which scales with a small disk.
func (s *Server) enableSpilling() {
	var mutex sync.Mutex
	disk, path := s.config.FS, filepath.Join(s.config.DataDirectory, "spill.tmp")
	s.clientServer.EnableSpilling(func() (rpc.SpillFile, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if s.current.Load() == nil || s.files.GetDiskState() == pb.DiskState_DISK_STATE_FULL || s.diskProbe.GetImpairment() != "" {
			return nil, errors.New("the server is starting, or its disk is full or impaired")
		}
		file, err := disk.CreateFile(path)
		if err != nil {
			return nil, err
		}
		if err := disk.RemoveFile(path); err != nil {
			return nil, errors.Join(err, file.Close())
		}
		return file, nil
	}, 2*int64(s.config.MaxLogBytes))
}

// serveClients registers every method of the client port.
func (s *Server) serveClients() {
	s.catalogService = catalog.NewService(catalog.ServiceConfig{
		Replica:           s.catalog,
		ClusterID:         s.clusterID,
		IsFollowing:       s.isFollowingCatalog,
		GetLeasedSnapshot: s.getConfirmedCatalog,
		Synchronize:       s.synchronizeCatalog,
		Authorize:         access.Authorize,
	})
	port := s.clientServer
	handleRead := func(method rpc.Method, read readMethod) {
		port.Handle(method, func(call *rpc.Call) { s.serveRead(call, read) })
	}
	handleRead(rpc.MethodGet, (*reader).appendGet)
	handleRead(rpc.MethodMultiGet, (*reader).appendMultiGet)
	handleRead(rpc.MethodScan, (*reader).appendScan)
	handleRead(rpc.MethodMultiScan, (*reader).appendMultiScan)
	handleRead(rpc.MethodAggregate, (*reader).appendAggregate)
	handleRead(rpc.MethodSelect, (*reader).appendSelect)
	handleRead(rpc.MethodSampleKeys, (*reader).appendKeySamples)
	handleRead(rpc.MethodReadChanges, (*reader).appendChangePages)
	handleRead(rpc.MethodExplainGet, (*reader).appendExplainedGet)
	port.Handle(rpc.MethodCompactScan, s.handleCompactScan)
	port.Handle(rpc.MethodMutate, s.handleMutate)
	port.Handle(rpc.MethodMutateBatch, s.newBatchHandler())
	port.Handle(rpc.MethodDeleteRange, s.handleDeleteRange)
	port.Handle(rpc.MethodEcho, clientrpc.HandleEcho)
	s.serveRowPins(port)
	clientrpc.GetCounters.Handle(port, s.getCounters)
	s.catalogService.Register(port)
	s.addCleanup(func() {
		port.Close()
		s.queue.goroutines.Wait()
	})
	s.serveIngestion(port)
	port.SetStarting(false)
}

// isFollowingCatalog reports whether the replica would receive a failover. The lease shows
// within milliseconds that the server is cut off, long before the coordinators' silence does.
func (s *Server) isFollowingCatalog() bool {
	lessee := s.current.Load().lease
	return lessee.IsValid() && lessee.HasCoordinatorContact()
}

// getConfirmedCatalog is getLeasedCatalog for an answer that no region admits.
func (s *Server) getConfirmedCatalog() (snapshot *catalog.Snapshot, isLeased bool) {
	current := s.current.Load()
	snapshot, isLeased = s.getLeasedCatalog()
	return snapshot, isLeased && s.waitForOwnership(current.ctx, current) == nil
}

// synchronizeCatalog waits until the replica has every committed change.
func (s *Server) synchronizeCatalog(ctx context.Context) error {
	version, err := s.coordinators.GetCatalogVersion(ctx)
	if err == nil {
		_, err = s.catalog.WaitForVersion(ctx, version)
	}
	if err != nil {
		return rpc.Errorf(rpc.CodeUnavailable, "synchronize the catalog with the coordinators: %w", err)
	}
	return nil
}

func (s *Server) handleAdmin(ctx context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
	// Only a client's rights depend on the catalog, which may have missed a grant.
	if rpc.GetIdentity(ctx).Role == transport.RoleClient {
		if err := s.synchronizeCatalog(ctx); err != nil {
			return nil, err
		}
	}
	if err := access.AuthorizeAdmin(rpc.GetIdentity(ctx), request, s.GetCatalog().GetTableByName(request.Table)); err != nil {
		s.usage.OpenAccount(rpc.GetIdentity(ctx).Name).Charge(1)
		return nil, err
	}
	s.setCaller(request, rpc.GetIdentity(ctx))
	if request.GetAlterTable() != nil {
		return s.forwardAlteration(ctx, request)
	}
	return s.CallAdmin(ctx, request)
}

// forwardAlteration ends a slow attempt while disks are full, since an alteration waits for flushes.
// The client repeats the request, and names the shortage at its deadline.
func (s *Server) forwardAlteration(ctx context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
	const shortageCheckInterval = 3 * time.Second
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for clock.Sleep(ctx, shortageCheckInterval) {
			if shortage := describeSpaceShortage(s.directory.ListServers()); shortage != "" {
				cancel(clientrpc.NewLogFullError(errors.New(shortage)))
			}
		}
	}()
	response, err := s.CallAdmin(ctx, request)
	if cause := context.Cause(ctx); err != nil && clientrpc.IsLogFullError(cause) {
		return nil, cause
	}
	return response, err
}

// CallAdmin passes an authorized request to the coordinator leader, and returns
// when this server's catalog shows the effect.
func (s *Server) CallAdmin(ctx context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if noderpc.NeedsLeader(request) {
		if s.current.Load() == nil {
			return nil, rpc.Errorf(rpc.CodeUnavailable, "server %s is joining the cluster", s.config.Record.Name)
		}
		go s.cancelWhenIsolated(ctx, cancel)
	}
	response, err := s.coordinators.CallAdmin(ctx, request)
	if err == nil {
		_, err = s.catalog.WaitForVersion(ctx, response.CatalogVersion)
	}
	if err != nil && ctx.Err() != nil {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "reach the coordinator leader: %w", context.Cause(ctx))
	}
	return response, err
}

// cancelWhenIsolated lets the client try another server when this one has no
// contact with a majority of the coordinators.
func (s *Server) cancelWhenIsolated(ctx context.Context, cancel context.CancelCauseFunc) {
	for clock.Sleep(ctx, regionWaitTimeout) {
		if !s.current.Load().lease.HasCoordinatorContact() {
			cancel(errors.New("no majority of the coordinators answers this server"))
		}
	}
}
