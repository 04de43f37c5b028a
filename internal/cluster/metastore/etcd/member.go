package etcd

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/diskprobe"
	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/cluster/membership"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
)

// minFreeDiskBytes holds the next file of the Raft log. etcd ends the process at its first failed write.
const minFreeDiskBytes = 64 << 20

// Member is one coordinator's part of the metastore. It implements
// metastore.WatchableKV; calls fail with rpc.CodeUnavailable while it is not ready.
type Member struct {
	config               Config
	slot                 int
	disk                 disk
	coordinatorDirectory *metastore.CoordinatorDirectory
	pool                 *rpc.Pool
	// membershipLock is a semaphore for changes to the Raft group.
	membershipLock chan struct{}

	// voter is the running instance once it votes, and serving the same instance
	// once its group has enough voters.
	voter, serving atomic.Pointer[instance]
	gate           gateState
	// exclusionLeaseExpiry is an uptime; see renewExclusionLease.
	exclusionLeaseExpiry atomic.Int64
	blockers             atomic.Pointer[[]string]
	// logTime is when Run last found the member ready or logged what it awaits.
	logTime time.Time
	// callerAddresses holds the peer address that each slot last called from.
	callerAddresses []atomic.Pointer[string]
	// probeTimes holds, by slot, when its last link probe arrived.
	probeTimes []atomic.Pointer[time.Time]
	// latencies holds, by slot, its last measurement, or nil if that has failed.
	latencies []atomic.Pointer[slotLatency]
	// leaderCallTimeout is that of Run's calls for an admission or a promotion.
	leaderCallTimeout time.Duration
	// departedMemberIDs holds, by slot, the last voter whose process has announced its end.
	departedMemberIDs []atomic.Uint64
	clusterID         atomic.Uint64
	diskProbe         diskprobe.Probe
}

// NewMember validates config and returns a member, which works while Run runs. It turns off
// the HTTP proxies of the whole process.
func NewMember(config Config) (*Member, error) {
	slot, err := config.findSlot()
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(config.Directory, fileutil.PrivateDirMode); err != nil {
		return nil, fmt.Errorf("metastore directory: %w", err)
	}
	config.ExclusionLease = cmp.Or(config.ExclusionLease, defaultExclusionLease)
	config.ProbedFS = cmp.Or(config.ProbedFS, vfs.FS(vfs.OS{}))
	// etcd's transport has no other way to bypass a proxy. Go reads the variable once, at the first request.
	if err := os.Setenv("NO_PROXY", "*"); err != nil {
		return nil, err
	}
	m := &Member{
		config:               config,
		slot:                 slot,
		disk:                 disk{directory: config.Directory, coordinatorName: config.Name, logger: config.Logger, zapLogger: newZapLogger(config.Logger)},
		coordinatorDirectory: metastore.NewCoordinatorDirectory(nil),
		pool:                 rpc.NewPool(config.Network),
		membershipLock:       make(chan struct{}, 1),
		departedMemberIDs:    make([]atomic.Uint64, len(config.Coordinators)),
		probeTimes:           make([]atomic.Pointer[time.Time], len(config.Coordinators)),
		latencies:            make([]atomic.Pointer[slotLatency], len(config.Coordinators)),
		leaderCallTimeout:    callTimeout,
		callerAddresses:      make([]atomic.Pointer[string], len(config.Coordinators)),
	}
	m.logTime, m.diskProbe.MinFreeBytes, m.diskProbe.PauseFactor = time.Now(), minFreeDiskBytes, syncPauseFactor
	m.coordinatorDirectory.SetCoordinators(config.Coordinators)
	return m, nil
}

// Register adds the start gate's methods to the coordinator's peer port.
func (m *Member) Register(server *rpc.Server) {
	reportProcedure.Handle(server, m.handleReport)
	admitProcedure.Handle(server, m.admitLearner)
	promoteProcedure.Handle(server, m.promoteLearner)
	promiseProcedure.Handle(server, m.handlePromise)
	excludeProcedure.Handle(server, m.handleExclude)
	noderpc.GetQuorumStatus.Handle(server, m.handleGetQuorumStatus)
	noderpc.DeclareGone.Handle(server, m.handleDeclareGone)
}

// Run takes the member through the gate and runs etcd, again whenever the group
// has to be rebuilt. It returns nil after callerCtx ends, and otherwise a fatal error.
func (m *Member) Run(callerCtx context.Context) error {
	ctx, cancel := context.WithCancel(context.WithoutCancel(callerCtx))
	var tasks sync.WaitGroup
	defer m.pool.Close()
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() {
		select {
		case <-callerCtx.Done():
			m.waitForPendingRestart(ctx)
			cancel()
		case <-ctx.Done():
		}
	})
	tasks.Go(func() { m.coordinatorDirectory.FollowStore(ctx, m, membership.NewDirectory()) })
	tasks.Go(func() { m.diskProbe.Run(ctx, m.config.ProbedFS, m.config.Directory) })
	for slot := range m.latencies {
		if slot != m.slot {
			tasks.Go(func() { m.measureLatency(ctx, slot) })
		}
	}
	for {
		voter, err := m.passGate(ctx)
		if err == nil {
			err = m.runVoter(ctx, voter)
		}
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return fmt.Errorf("metastore member %s: %w", m.config.Name, err)
		}
	}
}

// GetCoordinatorDirectory returns the member's view of the coordinators, by slot.
func (m *Member) GetCoordinatorDirectory() *metastore.CoordinatorDirectory {
	return m.coordinatorDirectory
}

// IsReady reports whether the member serves and knows a leader.
func (m *Member) IsReady() bool {
	serving := m.serving.Load()
	return serving != nil && serving.hasLeader()
}

// GetClusterID returns the id in the member's verified log, or 0.
func (m *Member) GetClusterID() uint64 {
	return m.clusterID.Load()
}

// GetDiskImpairment says why the member's disk takes no writes, or returns "". The other slots then treat it as absent.
func (m *Member) GetDiskImpairment() string {
	return m.diskProbe.GetImpairment()
}

// GetImpairment is GetDiskImpairment, or else describes a full or slow disk, an unverified database or an exhausted quota.
func (m *Member) GetImpairment() string {
	impairment := m.GetDiskImpairment()
	if impairment == "" && m.diskProbe.IsFull() {
		return "its disk is full, or has under " + humanize.IBytes(minFreeDiskBytes) + " free"
	}
	if impairment == "" && m.diskProbe.IsSlow() {
		return fmt.Sprintf("its disk takes over %v for a sync, so a failover that needs its vote can take minutes", diskprobe.SlowLatency)
	}
	if voter := m.voter.Load(); impairment == "" && voter != nil && voter.awaitsChecksum.Load() {
		return unverifiedDatabaseText
	}
	if serving := m.serving.Load(); impairment == "" && serving != nil && (len(serving.server.Alarms()) > 0 || m.GetSizeBytes() >= quotaBytes) {
		return "the metastore has reached its quota of " + humanize.IBytes(quotaBytes) + ", and accepts only deletions"
	}
	return impairment
}

// IsLeader reports whether the member serves and believes that it leads. With a hung disk it would not learn of a successor.
func (m *Member) IsLeader() bool {
	serving := m.serving.Load()
	return serving != nil && serving.isLeader() && m.GetDiskImpairment() == ""
}

// WatchElection returns a channel that the next election closes, or nil unless the member serves.
func (m *Member) WatchElection() <-chan struct{} {
	if serving := m.serving.Load(); serving != nil && serving.ctx.Err() == nil {
		return (*serving.leaderContext.Load()).Done()
	}
	return nil
}

// IsVoter reports whether the coordinator with name has a vote in the member's group.
func (m *Member) IsVoter(name string) bool {
	serving := m.serving.Load()
	return serving != nil && serving.isVoter(name)
}

// GetSizeBytes returns the size of the database file, or 0 before it serves.
func (m *Member) GetSizeBytes() int64 {
	if serving := m.serving.Load(); serving != nil {
		return serving.server.Backend().Size()
	}
	return 0
}

// GetBlockers says what keeps the member from serving, naming the machines.
func (m *Member) GetBlockers() []string {
	if blockers := m.blockers.Load(); blockers != nil && !m.IsReady() {
		return *blockers
	}
	return nil
}

func (m *Member) getServing() (*instance, error) {
	if serving := m.serving.Load(); serving != nil {
		return serving, nil
	}
	return nil, rpc.Errorf(rpc.CodeUnavailable, "metastore member %s is starting and awaits %q", m.config.Name, m.GetBlockers())
}

// Txn implements metastore.KV.
func (m *Member) Txn(ctx context.Context, txn *metastore.Txn) (*metastore.TxnResult, error) {
	serving, err := m.getServing()
	if err != nil {
		return nil, err
	}
	startUptime := clock.GetUptime()
	result, err := serving.Txn(ctx, txn)
	if err != nil {
		return nil, err
	}
	// A removal that an earlier leader proposed can commit after any check.
	if !m.hasEnoughVoters(serving) {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "the metastore has fewer than %d voters", m.config.getMinVoterCount())
	}
	m.renewExclusionLease(startUptime)
	return result, nil
}

// ListPage implements metastore.KV.
func (m *Member) ListPage(ctx context.Context, request *metastore.PageRequest) (*metastore.Page, error) {
	serving, err := m.getServing()
	if err != nil {
		return nil, err
	}
	return serving.ListPage(ctx, request)
}

// Watch implements metastore.WatchableKV.
func (m *Member) Watch(ctx context.Context, afterRevision int64, apply func([]metastore.Event) error) error {
	serving, err := m.getServing()
	if err != nil {
		return err
	}
	return serving.Watch(ctx, afterRevision, apply)
}
