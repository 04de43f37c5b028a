package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/catalog"
	"github.com/kobalt-grid/regiondb/internal/clock"
	"github.com/kobalt-grid/regiondb/internal/control"
	"github.com/kobalt-grid/regiondb/internal/filestore"
	"github.com/kobalt-grid/regiondb/internal/lease"
	"github.com/kobalt-grid/regiondb/internal/membership"
	"github.com/kobalt-grid/regiondb/internal/metastore"
	"github.com/kobalt-grid/regiondb/internal/pb"
	"github.com/kobalt-grid/regiondb/internal/processors"
	"github.com/kobalt-grid/regiondb/internal/region"
	"github.com/kobalt-grid/regiondb/internal/replica"
	"github.com/kobalt-grid/regiondb/internal/rpc"
	"github.com/kobalt-grid/regiondb/internal/syncutil"
	"github.com/kobalt-grid/regiondb/internal/transport"
	"github.com/kobalt-grid/regiondb/internal/vfs"
	"github.com/kobalt-grid/regiondb/internal/wal"
)

const (
	defaultEngineBytes  = 512 << 20
	defaultMaxLogBytes  = 256 << 20
	joinWarningInterval = 5 * time.Second
	// catalogPollSpacing lets a burst of changes share one delta in a large cluster.
	catalogPollSpacing = 300 * time.Microsecond
)

// retryInterval is the pause before a failed background step is repeated.
const retryInterval = 100 * time.Millisecond

// Config describes a server process.
type Config struct {
	// Record holds the name, machine id, rack and advertised addresses.
	Record *pb.Server
	// Coordinators are the coordinators' peer addresses.
	Coordinators        []string
	ClientListenAddress string
	PeerListenAddress   string
	DataDirectory       string
	// EngineBytes bounds the block cache and the memtables together.
	EngineBytes int64
	// MaxLogBytes bounds the unflushed log, and so the time to recover it.
	MaxLogBytes uint64
	// FlushBytes is the memtable size that triggers a flush; zero is the default.
	FlushBytes      int64
	BypassPageCache bool

	ClientNetwork transport.Network
	PeerNetwork   transport.Network
	FS            vfs.FS
	Clock         clock.Clock
	Logger        *slog.Logger
}

// Server is one region server process.
type Server struct {
	config    Config
	logger    *slog.Logger
	processID uint64
	serverID  uint64
	clusterID uint64

	roster       *metastore.Roster
	metastore    *metastore.Store
	coordinators *control.Client
	controlPool  *rpc.Pool
	catalog      *catalog.Replica
	directory    *membership.Directory

	logEnvironment wal.Environment
	logReader      *wal.Reader
	segments       *replica.Store
	files          *filestore.Store
	engine         *region.Engine

	clientServer   *rpc.Server
	catalogService *catalog.Service
	queue          requestQueue
	metrics        *requestMetrics
	diskFreeBytes  atomic.Int64
	// Scans may wait for a file while they hold a slot, so replays have their own gate.
	scanGate, replayGate *processors.Gate
	// takeoverTime is when the server last prepared a failed server's regions, or nil.
	takeoverTime atomic.Pointer[time.Time]

	current atomic.Pointer[incarnation]
	// changed fires when the catalog, the incarnation or its regions change.
	changed syncutil.Broadcast

	stopIncarnations context.CancelFunc
	stopped          chan struct{}
	stopErr          error // valid once stopped is closed
	tasks            sync.WaitGroup
	cleanups         []func()
}

// Start joins the cluster and returns a server that accepts requests. It waits
// for the coordinators until ctx ends; ctx does not affect the running server.
func Start(ctx context.Context, config Config) (*Server, error) {
	config.EngineBytes = cmp.Or(config.EngineBytes, defaultEngineBytes)
	config.MaxLogBytes = cmp.Or(config.MaxLogBytes, defaultMaxLogBytes)
	s := &Server{
		config:     config,
		logger:     config.Logger,
		processID:  rand.Uint64(),
		roster:     metastore.NewRoster(config.Coordinators),
		catalog:    catalog.NewReplica(),
		directory:  membership.NewDirectory(),
		stopped:    make(chan struct{}),
		scanGate:   processors.NewGate(),
		replayGate: processors.NewGate(),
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
	clientListener, err := s.config.ClientNetwork.Listen(s.config.ClientListenAddress)
	if err != nil {
		return err
	}
	s.addCleanup(func() { clientListener.Close() })
	peerListener, err := s.config.PeerNetwork.Listen(s.config.PeerListenAddress)
	if err != nil {
		return err
	}
	s.addCleanup(func() { peerListener.Close() })
	peerServer := rpc.NewServer(s.logger)
	s.addCleanup(peerServer.Close)
	lease.RegisterProbe(peerServer, s.processID)
	peerServer.SetStarting(true)
	peerServer.Serve(peerListener)

	s.connectToCoordinators()
	record, err := s.joinCluster(ctx)
	if err != nil {
		return err
	}
	first := s.newIncarnation(record)
	s.addCleanup(first.holder.Close)
	if err := s.openStorage(peerServer); err != nil {
		return err
	}
	first.openLog()
	s.current.Store(first)
	s.metrics = newMetrics(s)
	s.registerControlHandlers(peerServer)
	peerServer.SetStarting(false)
	s.serveClients(clientListener)
	s.startTasks(first)
	return nil
}

func (s *Server) connectToCoordinators() {
	remote := metastore.NewRemote(s.config.PeerNetwork, s.roster)
	s.addCleanup(remote.Close)
	s.metastore = metastore.NewStore(remote)
	s.controlPool = rpc.NewPool(s.config.PeerNetwork)
	s.addCleanup(s.controlPool.Close)
	s.coordinators = control.NewClient(s.controlPool, s.roster.GetAddresses)
}

// joinCluster registers the process's first incarnation.
func (s *Server) joinCluster(ctx context.Context) (*pb.Server, error) {
	s.logger.Info("joining the cluster", "coordinators", s.config.Coordinators)
	clusterID, err := s.waitForClusterID(ctx)
	if err != nil {
		return nil, err
	}
	if err := claimDataDirectory(s.config.FS, s.config.DataDirectory, clusterID, s.config.Record.Name); err != nil {
		return nil, err
	}
	record := proto.CloneOf(s.config.Record)
	record.ProcessId = s.processID
	if record, err = s.metastore.RegisterServer(ctx, record); err != nil {
		return nil, err
	}
	s.serverID, s.clusterID = record.Id, clusterID
	return record, nil
}

// waitForClusterID logs the cause for as long as no coordinator answers.
func (s *Server) waitForClusterID(ctx context.Context) (uint64, error) {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, joinWarningInterval)
		clusterID, err := s.metastore.GetClusterID(attemptContext)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return clusterID, err
		}
		s.logger.Warn("waiting for the coordinators", "error", err)
	}
}

func (s *Server) openStorage(peerServer *rpc.Server) (err error) {
	logPool := rpc.NewPool(s.config.PeerNetwork)
	s.addCleanup(logPool.Close)
	s.logEnvironment = wal.Environment{
		Metastore: s.metastore.GetKV(), Directory: s.directory, Pool: logPool, Logger: s.logger,
	}
	s.logReader = wal.NewReader(s.logEnvironment, s.replayGate)
	s.segments, err = replica.Open(replica.Config{
		FS: s.config.FS, Directory: filepath.Join(s.config.DataDirectory, "log"),
		ServerID: s.serverID, ProcessID: s.processID, Logger: s.logger,
	})
	if err != nil {
		return err
	}
	s.addCleanup(func() { s.segments.Close() })
	s.segments.Register(peerServer)

	s.files, err = filestore.Open(filestore.Config{
		FS: s.config.FS, Directory: filepath.Join(s.config.DataDirectory, "files"),
		ServerID: s.serverID, Membership: s.directory, Network: s.config.PeerNetwork, Logger: s.logger,
		ListReferences: s.coordinators.ListFileReferences, IsFenced: s.isFenced,
		BypassPageCache: s.config.BypassPageCache,
	})
	if err != nil {
		return err
	}
	s.addCleanup(s.files.Close)
	s.files.Register(peerServer)

	s.engine = region.NewEngine(region.Config{
		MemoryBytes: s.config.EngineBytes, FlushBytes: s.config.FlushBytes,
		Files: s.files, Clock: s.config.Clock, Logger: s.logger,
	})
	s.addCleanup(s.engine.Close)
	s.addCleanup(peerServer.Close) // Its handlers must end before the stores close.
	return nil
}

func (s *Server) startTasks(first *incarnation) {
	ctx, cancel := context.WithCancel(context.Background())
	s.addCleanup(func() {
		cancel()
		s.tasks.Wait()
	})
	s.tasks.Go(func() { s.roster.FollowStore(ctx, s.metastore.GetKV(), s.directory) })
	s.tasks.Go(func() { s.followCatalog(ctx) })
	s.tasks.Go(func() { s.measureFreeSpace(ctx) })
	s.tasks.Go(func() { wal.MaintainStore(ctx, s.logEnvironment, s.segments) })

	incarnationContext, stopIncarnations := context.WithCancel(ctx)
	s.stopIncarnations = stopIncarnations
	s.tasks.Go(func() {
		defer close(s.stopped)
		s.stopErr = s.runIncarnations(incarnationContext, first)
	})
}

func (s *Server) isFenced(ctx context.Context, incarnation uint64) (bool, error) {
	record, err := s.metastore.GetIncarnation(ctx, incarnation)
	if errors.Is(err, metastore.ErrNotFound) {
		return true, nil
	}
	return err == nil && record.State != pb.Incarnation_STATE_LIVE, err
}

// followCatalog keeps the catalog replica and the directory current.
func (s *Server) followCatalog(ctx context.Context) {
	for {
		delta, err := s.coordinators.PollCatalog(ctx, s.catalog.GetSnapshot().GetVersion())
		if err != nil {
			return // ctx ended
		}
		if err := s.catalog.Apply(delta); err != nil {
			s.logger.Error("apply catalog delta", "error", err)
			clock.Sleep(ctx, retryInterval)
			continue
		}
		snapshot := s.catalog.GetSnapshot()
		if delta.SinceVersion == 0 || len(delta.Servers)+len(delta.RemovedServerIds) > 0 {
			s.directory.SetServers(snapshot.ListServers())
		}
		s.engine.SetCompactionPaused(snapshot.GetSettings().CompactionPaused)
		s.changed.NotifyAll()
		clock.Sleep(ctx, s.directory.ScaleInterval(0, catalogPollSpacing))
	}
}

// CheckHealth returns nil when the server holds a lease and can write.
func (s *Server) CheckHealth() error {
	current := s.current.Load()
	switch health := current.log.GetHealth(); {
	case !current.holder.IsValid():
		return errLeaseLapsed
	case !health.IsWritable:
		return errors.New("the log has no segment on three machines")
	case s.getImpairment(current) != "":
		return errors.New(s.getImpairment(current))
	}
	return nil
}

// ListGates returns the gates of the server's bulk work.
func (s *Server) ListGates() []*processors.Gate {
	return []*processors.Gate{s.scanGate, s.replayGate}
}

// GetCatalog returns the server's catalog replica.
func (s *Server) GetCatalog() *catalog.Snapshot {
	return s.catalog.GetSnapshot()
}

// WatchStopped returns a channel that is closed when the server can serve no
// more: it was closed, removed from the cluster, or superseded by another
// process of the same name. Close returns the cause.
func (s *Server) WatchStopped() <-chan struct{} {
	return s.stopped
}

// Close makes the log final and surrenders the lease, so that other servers
// take the regions over without waiting for a timeout. Call it once.
func (s *Server) Close() error {
	s.stopIncarnations()
	<-s.stopped
	s.runCleanups()
	return s.stopErr
}

func (s *Server) addCleanup(cleanup func()) {
	s.cleanups = append(s.cleanups, cleanup)
}

func (s *Server) runCleanups() {
	for _, cleanup := range slices.Backward(s.cleanups) {
		cleanup()
	}
}
