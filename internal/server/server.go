package server

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/time/rate"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/base/background"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/diskprobe"
	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/base/wakeup"
	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/cluster/clustertime"
	"github.com/kobalt-grid/regiondb/internal/cluster/lease"
	"github.com/kobalt-grid/regiondb/internal/cluster/membership"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/cluster/protection"
	"github.com/kobalt-grid/regiondb/internal/network/overlay"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/filestore"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
	"github.com/kobalt-grid/regiondb/internal/replication/wal"
	"github.com/kobalt-grid/regiondb/internal/server/usage"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

const (
	// urgentDeltaBurst is how many urgent deltas a server fetches without pause. A restart
	// of a large cluster has too many failures to send each to every server.
	urgentDeltaBurst = 8
	// retryInterval is the pause before a failed background step is repeated.
	retryInterval = 100 * time.Millisecond
)

// Config describes a server process.
type Config struct {
	// Record holds the name, machine id, rack and advertised addresses.
	Record *pb.Server
	// Coordinators are the coordinators' peer addresses.
	Coordinators        []string
	ClientListenAddress string
	PeerListenAddress   string
	DataDirectory       string
	// JournalDirectory, unless empty, has the copies of logs in place of DataDirectory.
	JournalDirectory string
	// EngineBytes bounds the block cache and the memtables together.
	EngineBytes int64
	// Budget bounds the requests in progress; nil is the default.
	Budget *admission.Budget
	// MaxLogBytes bounds the unflushed log, and so the time to recover it.
	MaxLogBytes uint64
	// FlushBytes is the memtable size that triggers a flush; zero is the default.
	FlushBytes int64
	// CompactionPolicy is zero outside tests.
	CompactionPolicy compaction.Policy
	// LogSegmentBytes is wal.Config.SegmentBytes, and JournalFileBytes is logstore.Config.FileBytes.
	LogSegmentBytes  uint64
	JournalFileBytes int64
	BypassPageCache  bool
	// TrustsLease answers reads without a confirmation by the log's replicas. That saves each a round trip, but
	// a machine whose clock was frozen then answers stale reads. Set it only where no virtual machine is
	// paused or restored from memory (journal/bug-K25-suspend.md).
	TrustsLease bool

	// GetCPUTime and GetRunDelay, unless nil, return how long the threads of the process
	// have run, and have waited for a core.
	GetCPUTime, GetRunDelay func() time.Duration
	// GenerateLoad, unless nil, keeps coreCount processors busy for duration.
	GenerateLoad func(coreCount float64, duration time.Duration)
	// ListMounts, unless nil, returns the mounts of the process, by which a missing mount differs from a replaced disk.
	ListMounts func() ([]*procfs.MountInfo, error)
	// WatchDirectory, unless nil, is vfs.WatchDirectory for FS.
	WatchDirectory func(path string) (hasChanged func() bool)
	// OnJoining, unless nil, receives the server before Start waits for the
	// coordinators. Until Start returns, only GetCatalog and CallAdmin may be called.
	OnJoining func(*Server)

	Supervision lease.Supervision
	// Datagrams supplies lease.AgentConfig.Socket.
	Datagrams transport.DatagramNetwork

	ClientNetwork transport.Network
	PeerNetwork   transport.Network
	FS            vfs.FS
	WakeupMode    wakeup.Mode
	Clock         clock.Clock
	Logger        *slog.Logger
}

// Server is one region server process.
type Server struct {
	config          Config
	logger          *slog.Logger
	processID       uint64
	serverID        uint64
	clusterID       uint64
	clusterIdentity clusterIdentity
	version         clusterversion.Cache

	// peerNetwork routes over config.PeerNetwork.
	peerNetwork          *overlay.Network
	coordinatorDirectory *metastore.CoordinatorDirectory
	metastore            *metastore.Store
	history              *metastore.HistoryGuard
	coordinators         *noderpc.Client
	controlPool          *rpc.Pool
	catalog              *catalog.Replica
	directory            *membership.Directory
	clusterTime          *clustertime.Clock
	leases               *lease.Agent

	background     *background.Budget
	logEnvironment wal.Environment
	logReader      *wal.Reader
	replayGroups   *wal.ReplayGroups
	segments       *logstore.Store
	files          *filestore.Store
	engine         *region.Engine

	standbys *region.Standbys
	// feedPool keeps large updates of standbys from delaying other calls.
	feedPool       *rpc.Pool
	promotionCount atomic.Uint64

	clientServer   *rpc.Server
	catalogService *catalog.Service
	queue          requestQueue
	metrics        *requestMetrics
	deletions      deletionAudit

	pendingDeletions protection.PendingDeletions

	consumers consumerRegistry
	// Scans may wait for a file while they hold a slot, so replays have their own limiter.
	scanLimiter, batchLimiter, readBatchLimiter, replayLimiter *processors.Limiter
	// uploadLimiter admits the steps of uploads while there are reads. The background budget bounds only their mean rate.
	uploadLimiter *processors.Limiter
	saturation    saturationMeter
	// shortPageSlots is a semaphore for the pages that bypass scanLimiter.
	shortPageSlots     chan struct{}
	usage              usage.Ledger
	slowRequestLimiter *rate.Limiter
	// burstCount counts the calls of beginBurst that have not ended.
	burstCount atomic.Int32

	current atomic.Pointer[incarnation]
	// changed fires when the catalog, the incarnation or its regions change.
	changed changeBroadcast

	diskProbe, journalProbe diskprobe.Probe

	// isRemoving follows the last record of the server that the catalog had. Close sets isRemoved.
	isRemoving       atomic.Bool
	isRemoved        bool
	directoryWatches []directoryWatch

	stopIncarnations context.CancelCauseFunc
	stopped          chan struct{}
	stopErr          error // valid once stopped is closed
	tasks            sync.WaitGroup
	cleanups         []func()
}

// followCatalog keeps the catalog replica and the directory current.
func (s *Server) followCatalog(ctx context.Context) {
	limiter := rate.NewLimiter(rate.Every(retryInterval), urgentDeltaBurst)
	for limiter.Wait(ctx) == nil {
		delta, err := s.coordinators.PollCatalog(ctx, &pb.PollCatalogRequest{SinceVersion: s.catalog.GetSnapshot().GetVersion(), ServerId: s.serverID})
		if err != nil {
			return // ctx ended
		}
		// A report that confirms the catalog version must imply its cluster version.
		s.version.Raise(clusterversion.Get(delta.GetSettings()))
		if err := s.catalog.Apply(delta); err != nil {
			s.logger.Error("apply catalog delta", "error", err)
			clock.Sleep(ctx, retryInterval)
			continue
		}
		snapshot := s.catalog.GetSnapshot()
		if delta.SinceVersion == 0 || len(delta.Servers)+len(delta.RemovedServerIds) > 0 {
			s.directory.SetServers(snapshot.ListServers())
			s.engine.SetSpaceError(checkSpace(snapshot.ListServers()))
			s.engine.CancelDeferrableCompactions()
			if record := snapshot.GetServer(s.serverID); record != nil {
				s.isRemoving.Store(record.State == pb.Server_STATE_REMOVING)
			}
		}
		s.usage.SetLimits(snapshot.GetSettings().ClientLimits)
		s.engine.SetCompactionPaused(snapshot.GetSettings().CompactionPaused)
		s.changed.NotifyAll()
		limiter.SetLimit(2 * rate.Every(s.directory.ScaleInterval(noderpc.DeltaSpacing, noderpc.DeltaSpacing)))
	}
}

// GetMinProcessorCount returns the least GOMAXPROCS that the server needs now.
func (s *Server) GetMinProcessorCount() int {
	// Of idleCount, the event loop holds one processor, and another polls the network while a limiter is full.
	const idleCount, busyCount = 4, 8
	if s.burstCount.Load() > 0 {
		return busyCount
	}
	return idleCount
}

// beginBurst raises GetMinProcessorCount until endBurst is called.
func (s *Server) beginBurst() (endBurst func()) {
	if s.burstCount.Add(1) == 1 {
		processors.RequestUpdate()
	}
	return func() { s.burstCount.Add(-1) }
}

// recordTransition begins a burst when the server receives or gives up a region. That region is
// flushed and loaded, and the requests that waited for it arrive together and miss the cache. All
// that is over before a measurement of the load could react.
func (s *Server) recordTransition() { time.AfterFunc(2*time.Second, s.beginBurst()) }

// GetCatalog returns the server's catalog replica.
func (s *Server) GetCatalog() *catalog.Snapshot {
	return s.catalog.GetSnapshot()
}

// GetClusterVersion returns the highest cluster version that the server has read.
// The server first reads it before it registers.
func (s *Server) GetClusterVersion() clusterversion.Version {
	return s.version.Get()
}

// WatchStopped returns a channel that is closed when the server can serve no
// more: it was closed, removed from the cluster, superseded by another
// process of the same name, or a directory has changed its disk. Close returns the cause.
func (s *Server) WatchStopped() <-chan struct{} {
	return s.stopped
}

// Close makes the log final and surrenders the lease, so that other servers
// take the regions over without waiting for a timeout. Call it once.
func (s *Server) Close() error {
	s.stopIncarnations(nil)
	<-s.stopped
	if s.stopErr == nil {
		s.waitForClientsToLeave()
	}
	s.isRemoved = s.confirmRemoval()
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
