package etcd

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	tickInterval = 50 * time.Millisecond
	// electionTimeout is the lower end of Raft's random range; the upper is twice that. Repeated elections raise it.
	electionTimeout = 6 * tickInterval

	quotaBytes          = 8 << 30
	historyRetention    = time.Minute
	maintenanceInterval = time.Minute
	// minDefragmentBytes is the least free space that is worth a pause.
	minDefragmentBytes = 64 << 20
)

// instance is one run of etcd in one member directory.
type instance struct {
	etcd      *embed.Etcd
	server    *etcdserver.EtcdServer
	directory string
	// root is directory as of the start. A disk that is mounted later may have another database at that path.
	root *os.Root
	// closeRaftPort ends serveRaftPort.
	closeRaftPort func()
	// leaderContext ends when the leader changes or the instance stops.
	leaderContext atomic.Pointer[context.Context]
	// backgroundSlots is a semaphore for background transactions.
	backgroundSlots chan struct{}
	// calls is read-locked by each call, which must end before the database closes.
	calls   sync.RWMutex
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	links atomic.Pointer[linkState]
	// electionTimeoutExcess is the time.Duration that adaptElectionTimeout has added.
	electionTimeoutExcess atomic.Int64

	disk          disk
	checksums     checksumTracker
	applyVerifier applyVerifier
	// damage is set by stopIfDamaged.
	damage atomic.Pointer[error]
	// awaitsChecksum is set while no peer has confirmed a received database. Reads wait meanwhile.
	awaitsChecksum atomic.Bool
	// scrubExpiry is the uptime until which the last scrub counts as recent.
	scrubExpiry                       atomic.Int64
	scrubbed                          syncutil.Broadcast
	scrubRequests, checkpointRequests chan struct{}
	// checkpointMutex guards the checkpoint's files.
	checkpointMutex sync.Mutex
	// checkpointIndex is the applied index of the last checkpoint that this run has written.
	checkpointIndex atomic.Uint64
}

func (m *Member) startInstance(directory string) (*instance, error) {
	config, err := m.buildEtcdConfig(directory)
	if err != nil {
		return nil, err
	}
	checkpoint, err := readCheckpoint(directory)
	if checkpoint == nil {
		return nil, errors.Join(fmt.Errorf("%s has no checkpoint", directory), err)
	}
	var started atomic.Pointer[instance]
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(addApplyHook(m.disk.zapLogger, func(request *etcdserverpb.TxnRequest) {
		if i := started.Load(); i != nil {
			_ = i.stopIfDamaged(i.applyVerifier.predictRevision(request))
		}
	}))
	listener, err := m.listenOnRaftPort(config)
	if err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	etcd, err := embed.StartEtcd(config)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start etcd in %s: %w", directory, err), listener.Close(), root.Close())
	}
	i := &instance{
		closeRaftPort: serveRaftPort(etcd, listener), etcd: etcd, server: etcd.Server, directory: directory, backgroundSlots: make(chan struct{}, maxBackgroundTxnCount),
		root: root, disk: m.disk, scrubRequests: make(chan struct{}, 1), checkpointRequests: make(chan struct{}, 1),
		applyVerifier: applyVerifier{server: etcd.Server},
	}
	i.ctx, i.cancel = context.WithCancel(context.Background())
	i.leaderContext.Store(&i.ctx)
	i.links.Store(&linkState{})
	started.Store(i)
	i.attachCallBarrier()
	i.workers.Go(i.followLeaderChanges)
	i.workers.Go(func() { m.adaptElectionTimeout(i) })
	i.workers.Go(func() { m.trackChecksums(i, checkpoint) })
	i.workers.Go(i.runScrubber)
	i.workers.Go(i.runCheckpointer)
	i.workers.Go(func() {
		for clock.Sleep(i.ctx, maintenanceInterval) {
			if err := i.reclaimSpace(minDefragmentBytes); err != nil {
				m.config.Logger.Warn("metastore defragmentation failed", "error", err)
			}
		}
	})
	return i, nil
}

func (m *Member) buildEtcdConfig(directory string) (*embed.Config, error) {
	advertisedURL, err := url.Parse(m.config.formatRaftURL(m.config.Coordinators[m.slot].RaftAddress))
	if err != nil {
		return nil, fmt.Errorf("raft address: %w", err)
	}
	config := embed.NewConfig()
	config.Name, config.Dir = m.config.Name, directory
	config.ListenPeerUrls, config.AdvertisePeerUrls = nil, []url.URL{*advertisedURL}
	config.ListenClientUrls, config.AdvertiseClientUrls = nil, []url.URL{*advertisedURL}
	config.InitialCluster = config.InitialClusterFromName(config.Name)
	config.TickMs, config.ElectionMs = uint(tickInterval.Milliseconds()), uint(electionTimeout.Milliseconds())
	config.InitialElectionTickAdvance = false
	// Admission makes its own check; etcd's waits for five seconds of peer uptime.
	config.StrictReconfigCheck = false
	config.MaxLearners = len(m.config.Coordinators)
	// The checkpoints commit the database. On a slow disk, etcd's ten commits a second would double each sync of the log.
	config.BackendBatchInterval = maxCheckpointInterval
	config.QuotaBackendBytes = quotaBytes
	config.MaxRequestBytes = 2 * metastore.MaxTxnBytes
	config.AutoCompactionMode, config.AutoCompactionRetention = embed.CompactorModePeriodic, historyRetention.String()
	if files := m.config.TLS; files != nil {
		config.PeerTLSInfo = etcdtransport.TLSInfo{
			CertFile: files.CertificateFile, KeyFile: files.KeyFile, TrustedCAFile: files.AuthorityFile, ClientCertAuth: true,
			ServerName: files.NodeHostname, AllowedHostnames: []string{files.NodeHostname},
		}
	}
	return config, nil
}

// attachCallBarrier makes etcd end i.ctx and wait for i.calls before it closes the database,
// also when it stops by itself, as a removed member does.
func (i *instance) attachCallBarrier() {
	attached := make(chan struct{})
	i.server.GoAttach(func() {
		close(attached)
		<-i.server.StoppingNotify()
		i.cancel()
		i.calls.Lock()
		defer i.calls.Unlock()
	})
	select {
	case <-attached:
	case <-i.server.StoppingNotify(): // GoAttach does nothing from then on.
		i.cancel()
	}
}

func (i *instance) followLeaderChanges() {
	for cancelPrevious := func() {}; i.ctx.Err() == nil; {
		changed := i.server.LeaderChangedNotify()
		ctx, cancel := context.WithCancel(i.ctx)
		i.leaderContext.Store(&ctx)
		// A call that the election wakes or ends must find the new context.
		cancelPrevious()
		cancelPrevious = cancel
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// startElection spares a sole voter its election timeout.
func (i *instance) startElection(ctx context.Context) error {
	id := uint64(i.server.MemberID())
	return i.server.Process(ctx, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &id, To: &id})
}

func (i *instance) hasLeader() bool {
	return i.server.Lead() != 0
}

func (i *instance) isLeader() bool {
	return i.server.Leader() == i.server.MemberID()
}

// findMember returns the Raft member of the coordinator with name, or nil.
func (i *instance) findMember(name string) *membership.Member {
	for _, member := range i.server.Cluster().Members() {
		if member.Name == name {
			return member
		}
	}
	return nil
}

func (i *instance) isVoter(name string) bool {
	member := i.findMember(name)
	return member != nil && !member.IsLearner
}

// isSameGroup reports whether report comes from a voter of this instance's group.
func (i *instance) isSameGroup(report *pb.GateReport) bool {
	return report.GetRaftClusterId() == uint64(i.server.Cluster().ID())
}

func (i *instance) countVoters() (count int) {
	for _, member := range i.server.Cluster().Members() {
		if !member.IsLearner {
			count++
		}
	}
	return count
}

// reclaimSpace defragments a database that has more free than used space, and
// at least minFreeBytes. That pauses the member, so a leader with followers
// does it only when the quota has already stopped all writes.
func (i *instance) reclaimSpace(minFreeBytes int64) error {
	alarms, database := i.server.Alarms(), i.server.Backend()
	isFragmented := database.Size()-database.SizeInUse() > max(database.SizeInUse(), minFreeBytes)
	if len(alarms) > 0 || isFragmented && (!i.isLeader() || i.countVoters() == 1) {
		if err := i.defragmentDatabase(); err != nil {
			return err
		}
	}
	for _, alarm := range alarms {
		if alarm.Alarm == etcdserverpb.AlarmType_NOSPACE {
			request := &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm}
			if _, err := i.server.Alarm(i.ctx, request); err != nil {
				return err
			}
		}
	}
	return nil
}

func (i *instance) defragmentDatabase() error {
	// A defragmentation reads every page through bbolt, which a damaged one would crash.
	if err := i.waitForScrub(i.ctx); err != nil {
		return err
	}
	return i.callLocal(i.ctx, callTimeout, func(context.Context) error { return i.server.Defragment() })
}

// stopServer hands over the leadership if a follower takes it promptly.
func (i *instance) stopServer() {
	if i.ctx.Err() == nil && i.isLeader() {
		handedOver := make(chan struct{})
		i.workers.Go(func() {
			_ = i.server.TryTransferLeadershipOnShutdown() // an election follows a failure
			close(handedOver)
		})
		select {
		case <-handedOver:
		case <-time.After(electionTimeout / 2):
		}
	}
	i.cancel()
	i.server.HardStop()
	i.workers.Wait()
	i.closeRaftPort()
	_ = i.root.Close()
	go i.etcd.Close()
}
