package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/base/background"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/cluster/clustertime"
	"github.com/kobalt-grid/regiondb/internal/cluster/lease"
	"github.com/kobalt-grid/regiondb/internal/cluster/membership"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/overlay"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/filestore"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
	"github.com/kobalt-grid/regiondb/internal/replication/wal"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

const (
	defaultEngineBytes  = 512 << 20
	defaultRequestBytes = 192 << 20
	joinWarningInterval = 5 * time.Second
	releaseCheckTimeout = time.Second
)

// Start joins the cluster and returns a server that accepts requests. It waits
// for the coordinators until ctx ends; ctx does not affect the running server.
func Start(ctx context.Context, config Config) (*Server, error) {
	config.EngineBytes = cmp.Or(config.EngineBytes, defaultEngineBytes)
	config.Budget = cmp.Or(config.Budget, admission.NewBudget(defaultRequestBytes))
	s := &Server{
		config:               config,
		logger:               config.Logger,
		processID:            rand.Uint64(),
		coordinatorDirectory: metastore.NewCoordinatorDirectory(config.Coordinators),
		catalog:              catalog.NewReplica(),
		directory:            membership.NewDirectory(),
		clusterTime:          clustertime.NewClock(config.Clock),
		background:           background.NewBudget(0),
		stopped:              make(chan struct{}),
		slowRequestLimiter:   rate.NewLimiter(slowRequestLogsPerSecond, slowRequestLogsPerSecond),
		shortPageSlots:       make(chan struct{}, max(config.Budget.CapacityBytes/bytesPerShortPage, 1)),
		scanLimiter:          processors.NewLimiter(),
		batchLimiter:         processors.NewLimiter(),
		readBatchLimiter:     processors.NewWideLimiter(),
		uploadLimiter:        processors.NewNarrowLimiter(),
		replayLimiter:        processors.NewLimiter(),
	}
	if err := s.startComponents(ctx); err != nil {
		s.runCleanups()
		return nil, fmt.Errorf("start server %s: %w", config.Record.Name, err)
	}
	return s, nil
}

func (s *Server) startComponents(ctx context.Context) error {
	// Everything that can fail locally comes before the registration, which
	// fences a running server of the same name.
	lock, err := lockDataDirectory(s.config.FS, s.config.DataDirectory)
	if err != nil {
		return err
	}
	s.addCleanup(func() { lock.Close() })
	if err := s.lockJournalDirectory(); err != nil {
		return err
	}
	s.startDirectoryWatches()
	s.addCleanup(s.eraseIfRemoved)
	s.loadStoredClusterID()
	s.config.setLogLimits(processors.GetMaxCount())
	if s.config.BypassPageCache {
		if err := checkDirectIO(s.config.FS, s.config.DataDirectory); err != nil {
			return err
		}
	}
	clientListener, err := s.config.ClientNetwork.Listen(s.config.ClientListenAddress)
	if err != nil {
		return err
	}
	s.addCleanup(func() { clientListener.Close() })
	s.peerNetwork = overlay.Start(overlay.Config{
		Direct: s.config.PeerNetwork, Address: s.config.Record.PeerAddress,
		ListServers: s.directory.ListPeerAddresses, ListCoordinators: s.coordinatorDirectory.GetAddresses,
		IsFenced: s.directory.IsFenced, GetClusterVersion: s.GetClusterVersion, GetClusterID: s.clusterIdentity.joined.Load, Logger: s.logger,
	})
	s.addCleanup(s.peerNetwork.Close)
	peerListener, err := s.peerNetwork.Listen(s.config.PeerListenAddress)
	if err != nil {
		return err
	}
	s.addCleanup(func() { peerListener.Close() })
	if err := s.startLeaseAgent(peerListener.Addr().String()); err != nil {
		return err
	}
	peerServer := rpc.NewServer(s.logger)
	s.addCleanup(peerServer.Close)
	s.leases.Register(peerServer)
	lease.RegisterProbe(peerServer, s.processID)
	peerServer.SetVersionSource(s)
	s.identifyPort(peerServer, s.config.Record.PeerAddress)
	peerServer.SetStarting(true)
	peerServer.Serve(peerListener)

	s.connectToCoordinators()
	s.openClientPort(clientListener)
	if s.config.OnJoining != nil {
		s.config.OnJoining(s)
	}
	record, err := s.joinCluster(ctx)
	if err != nil {
		return err
	}
	first := s.newIncarnation(record)
	if err := s.openStorage(peerServer); err != nil {
		return err
	}
	first.openLog()
	s.current.Store(first)
	s.metrics = newMetrics(s)
	s.registerControlHandlers(peerServer)
	peerServer.SetStarting(false)
	s.serveClients()
	s.startTasks(first)
	return nil
}

// startLeaseAgent follows the lock and the ports, which prove that the previous process has ended.
func (s *Server) startLeaseAgent(address string) error {
	socket, err := s.config.Datagrams.ListenDatagrams(address)
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	s.leases = lease.StartAgent(lease.AgentConfig{
		ProcessID: s.processID, Coordinators: s.coordinatorDirectory, Servers: s.directory, Network: s.peerNetwork, Socket: socket,
		Shared: s.config.Supervision.Shared, Time: s.clusterTime, Logger: s.logger,
	})
	s.addCleanup(s.leases.Close)
	return nil
}

func (s *Server) connectToCoordinators() {
	remote := metastore.NewRemote(s.peerNetwork, s.coordinatorDirectory)
	s.addCleanup(remote.Close)
	s.metastore, s.coordinators = metastore.NewStore(remote), remote.Coordinators
	s.controlPool = rpc.NewPool(s.peerNetwork)
	s.addCleanup(s.controlPool.Close)
}

// joinCluster registers the process's first incarnation.
func (s *Server) joinCluster(ctx context.Context) (*pb.Server, error) {
	s.logger.Info("joining the cluster", "coordinators", s.config.Coordinators)
	clusterID, err := s.waitForClusterID(ctx)
	if err != nil {
		return nil, err
	}
	if err := checkDirectories(s.directoryWatches); err != nil { // A directory that was mounted during that wait is not locked.
		return nil, err
	}
	disks, err := s.claimDirectories(ctx, clusterID)
	if err != nil {
		return nil, err
	}
	s.clusterIdentity.recordJoin(clusterID)
	if err := s.guardHistory(ctx, clusterID); err != nil {
		return nil, err
	}
	if err := s.openLogStore(ctx, disks.journal); err != nil { // Its sync of the directory repeats that check.
		return nil, err
	}
	record := proto.CloneOf(s.config.Record)
	record.ProcessId, record.Version = s.processID, cmp.Or(record.Version, clusterversion.GetOwnVersion())
	record.DiskId, record.DataDiskId = disks.journal.ID, disks.data.ID
	record.DiskCreationRevision = max(disks.journal.CreationRevision, disks.data.CreationRevision)
	record.JournalMount, record.DataMount = s.findMount(s.config.getJournalDirectory()), s.findMount(s.config.DataDirectory)
	record, err = s.registerIncarnation(ctx, record)
	if err != nil {
		return nil, err
	}
	s.serverID, s.clusterID = record.Id, clusterID
	return record, nil
}

// waitForClusterID logs the cause for as long as no coordinator answers. It also waits until
// the coordinators have raised a cluster that was stopped below the oldest version.
func (s *Server) waitForClusterID(ctx context.Context) (uint64, error) {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, joinWarningInterval)
		clusterID, version, err := s.metastore.InitializeClusterFunc(attemptContext, s.selectInitialVersion)
		cancel()
		switch {
		case err == nil && version >= clusterversion.Oldest:
			s.version.Raise(version)
			return clusterID, nil
		case err == nil:
			clock.Sleep(ctx, retryInterval)
		case errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil:
			s.logger.Warn("waiting for the coordinators", "error", err)
		default:
			return 0, err
		}
		err = metastore.CheckRunningCluster(ctx, s.config.PeerNetwork, s.coordinatorDirectory.GetAddresses(), releaseCheckTimeout, s.logger)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return 0, err
		}
	}
}

// openLogStore reads the whole journal, which can take seconds. It precedes the registration,
// because peers then send writes, and avoid a server that refuses them.
func (s *Server) openLogStore(ctx context.Context, disk logstore.DiskIdentity) (err error) {
	s.segments, err = logstore.Open(logstore.Config{
		FS: s.config.FS, WakeupMode: s.config.WakeupMode, Directory: s.config.getLogDirectory(),
		Disk: disk,
		SealLease: func(ctx context.Context, incarnation uint64, hasSurrendered bool) error {
			s.recordTransition() // The tail's copy and the promotions follow, and must not queue behind requests.
			return s.leases.SealLease(ctx, incarnation, hasSurrendered)
		},
		ListOpenReplicas: func() ([]logstore.OpenReplica, error) {
			return wal.ListOpenReplicas(ctx, s.metastore.GetKV(), s.config.Record.Name, disk.ID)
		},
		ProcessID: s.processID, Logger: s.logger, FileBytes: s.config.JournalFileBytes, CacheBytes: s.config.EngineBytes * region.ReplayCachePercent / 100,
	})
	if err != nil {
		return err
	}
	s.addCleanup(func() { s.segments.Close() })
	return nil
}

func (s *Server) openStorage(peerServer *rpc.Server) (err error) {
	logPool := rpc.NewPool(s.peerNetwork)
	s.addCleanup(logPool.Close)
	s.logEnvironment = wal.Environment{
		Metastore: s.metastore.GetKV(), Directory: s.directory, Pool: logPool, Logger: s.logger, Background: s.background,
	}
	s.logReader = wal.NewReader(s.logEnvironment, s.replayLimiter)
	s.replayGroups = wal.NewReplayGroups(s.config.EngineBytes * region.ReplayBufferPercent / 100)
	s.segments.SetServerID(s.serverID)
	s.segments.Register(peerServer)

	s.files, err = filestore.Open(filestore.Config{
		FS: s.config.FS, Directory: filepath.Join(s.config.DataDirectory, filesDirectoryName),
		ServerID: s.serverID, Membership: s.directory, Network: s.peerNetwork, Logger: s.logger,
		ListReferences: s.listFileReferences, IsFenced: s.isFenced,
		BypassPageCache: s.config.BypassPageCache,
		Background:      s.background,
	})
	if err != nil {
		return err
	}
	s.addCleanup(s.files.Close)
	s.files.Register(peerServer)

	s.engine = region.NewEngine(region.Config{
		MemoryBytes: s.config.EngineBytes, FlushBytes: s.config.FlushBytes, Budget: s.config.Budget, PreloadsFiles: s.config.BypassPageCache,
		Files: s.files, Background: s.background, GetFreeBytes: s.getFreeBytes, Clock: s.clusterTime, Logger: s.logger,
		Policy: s.config.CompactionPolicy, IsServerDown: s.files.IsServerDown, GetClusterVersion: s.GetClusterVersion,
		GetReplayBytes: s.getReplayBytes, LacksFileReplicas: s.lacksFileReplicas, RegionBytes: regionBytes,
		MaxMemtableBytes: getMaxMemtableBytes(processors.GetMaxCount()),
		WaitForMetastore: func(ctx context.Context) error {
			_, err := s.metastore.GetServer(ctx, s.serverID)
			return err
		},
	})
	s.addCleanup(s.engine.Close)
	s.standbys, s.feedPool = s.engine.NewStandbys(), rpc.NewPool(s.peerNetwork)
	s.addCleanup(s.standbys.Close)
	s.addCleanup(s.feedPool.Close)
	s.addCleanup(peerServer.Close) // Its handlers must end before the stores close.
	return nil
}

func (s *Server) startTasks(first *incarnation) {
	ctx, cancel := context.WithCancel(context.Background())
	s.addCleanup(func() {
		cancel()
		s.tasks.Wait()
	})
	s.tasks.Go(func() { s.coordinatorDirectory.FollowStore(ctx, s.metastore.GetKV(), s.directory) })
	s.tasks.Go(func() { s.config.Supervision.MaintainSupervisor(ctx, s.coordinatorDirectory, s.logger) })
	s.tasks.Go(func() { s.followCatalog(ctx) })
	s.tasks.Go(func() { s.followRelays(ctx) })
	s.tasks.Go(func() { s.reportDeletions(ctx) })
	s.tasks.Go(func() { s.publishDiskState(ctx) })
	s.tasks.Go(func() { s.storePositions(ctx) })
	s.tasks.Go(func() { s.diskProbe.Run(ctx, s.config.FS, s.config.DataDirectory) })
	if s.config.JournalDirectory != "" {
		s.journalProbe.MinFreeBytes = int64(min(s.config.MaxLogBytes, smallLogBytes) / 16) // one file of the journal
		s.tasks.Go(func() { s.journalProbe.Run(ctx, s.config.FS, s.config.JournalDirectory) })
	}
	s.tasks.Go(func() { s.background.Run(ctx, s.files.NewProbe()) })
	s.tasks.Go(func() { s.standbys.RunMaintenance(ctx) })
	s.tasks.Go(func() { wal.MaintainStore(ctx, s.logEnvironment, s.segments) })

	incarnationContext, stopIncarnations := context.WithCancelCause(ctx)
	s.stopIncarnations = stopIncarnations
	s.tasks.Go(func() { s.watchDirectories(ctx, first.record) })
	s.tasks.Go(func() {
		defer close(s.stopped)
		s.stopErr = s.runIncarnations(incarnationContext, first)
		if cause := context.Cause(incarnationContext); s.stopErr == nil && !errors.Is(cause, context.Canceled) {
			s.stopErr = cause
		}
	})
}

func (s *Server) isFenced(ctx context.Context, incarnation uint64) (bool, error) {
	record, err := s.metastore.GetIncarnation(ctx, incarnation)
	if errors.Is(err, metastore.ErrNotFound) {
		return true, nil
	}
	return err == nil && record.State != pb.Incarnation_STATE_LIVE, err
}
