package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/background"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/cluster/clustertime"
	"github.com/kobalt-grid/regiondb/internal/cluster/lease"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/overlay"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/wal"
)

const (
	defaultSplitBytes = 1 << 30
	// leadershipPollInterval bounds the delay of a change of leadership that follows no election.
	leadershipPollInterval = 50 * time.Millisecond
)

// Metastore is this coordinator's member of the metastore.
type Metastore interface {
	metastore.WatchableKV
	// IsLeader reports whether this member believes that it leads.
	IsLeader() bool
	// WatchElection returns a channel that the next election closes, or nil.
	WatchElection() <-chan struct{}
}

// Config holds a coordinator's identity and dependencies.
type Config struct {
	Name      string
	MachineID string
	// Rack is only reported in the status.
	Rack string
	// Coordinators lists every slot, in the same order on every coordinator.
	Coordinators []*pb.Coordinator
	// CoordinatorDirectory follows replacements of coordinators. Nil means Coordinators.
	CoordinatorDirectory *metastore.CoordinatorDirectory
	Metastore            Metastore
	// PeerServer receives the handlers. The caller closes it.
	PeerServer *rpc.Server
	Network    transport.Network
	Clock      clock.Clock
	Logger     *slog.Logger
	// SplitBytes is the size above which a region is split. Zero means 1 GiB.
	SplitBytes uint64
}

// Coordinator is one running coordinator.
type Coordinator struct {
	config     Config
	store      *metastore.Store
	tracker    *tracker
	network    *overlay.Network
	monitor    *lease.Monitor
	pool       *rpc.Pool
	logs       wal.Environment
	counters   Counters
	timeKeeper *clustertime.Keeper
	// steps is nil if the member cannot hand over its leadership.
	steps *stepMeter
	// leader is nil on a follower.
	leader atomic.Pointer[leader]

	remote *metastore.Remote
	// ctx ends the background loops; its cause says why.
	ctx    context.Context
	cancel context.CancelCauseFunc
	loops  sync.WaitGroup
}

// Start registers the handlers and starts the background loops, which run until
// ctx ends or Close is called. It does not wait for the metastore.
func Start(ctx context.Context, config Config) (*Coordinator, error) {
	slot := slices.IndexFunc(config.Coordinators, func(c *pb.Coordinator) bool { return c.Name == config.Name })
	if slot < 0 {
		return nil, fmt.Errorf("start coordinator: name %q is not among the %d coordinators", config.Name, len(config.Coordinators))
	}
	config.SplitBytes = cmp.Or(config.SplitBytes, defaultSplitBytes)
	if config.CoordinatorDirectory == nil {
		var addresses []string
		for _, coordinator := range config.Coordinators {
			addresses = append(addresses, coordinator.PeerAddress)
		}
		config.CoordinatorDirectory = metastore.NewCoordinatorDirectory(addresses)
	}
	tracker := newTracker(config.Metastore, config.Logger)
	network := overlay.Start(overlay.Config{
		Direct: config.Network, Address: config.Coordinators[slot].PeerAddress,
		ListServers: tracker.directory.ListPeerAddresses, ListCoordinators: config.CoordinatorDirectory.GetAddresses,
		IsFenced: tracker.directory.IsFenced, GetClusterVersion: tracker.getClusterVersion, GetClusterID: tracker.mirror.GetClusterID, Logger: config.Logger,
	})
	config.PeerServer.SetVersionSource(network)
	getClusterID := tracker.mirror.GetClusterID
	member, hasGate := config.Metastore.(gatedMember)
	if hasGate {
		getClusterID = member.GetClusterID // The member serves before the mirror has loaded.
	}
	config.PeerServer.SetNodeSource(func() rpc.Node {
		isReady, clusterID := hasGate && member.IsReady(), getClusterID()
		return rpc.Node{
			ClusterID: clusterID, HasNoCluster: isReady && clusterID == 0,
			Kind: rpc.KindCoordinator, Name: config.Name, Address: config.Coordinators[slot].PeerAddress,
		}
	})
	c := &Coordinator{
		config:  config,
		store:   metastore.NewStore(config.Metastore),
		tracker: tracker,
		network: network,
		monitor: lease.NewMonitor(lease.MonitorConfig{CoordinatorDirectory: config.CoordinatorDirectory, Network: network, Logger: config.Logger}),
		pool:    rpc.NewPool(network),
		remote:  metastore.NewRemote(network, config.CoordinatorDirectory),
	}
	c.logs = wal.Environment{
		Background: background.NewBudget(background.FloorBytesPerSecond), // A coordinator cannot see reads.
		Metastore:  config.Metastore, Directory: c.tracker.directory, Pool: rpc.NewPool(network), Logger: config.Logger,
		HasSurrendered: c.monitor.HasSurrendered,
	}
	c.timeKeeper = clustertime.NewKeeper(clustertime.KeeperConfig{
		Slot: slot, CoordinatorDirectory: config.CoordinatorDirectory, Wall: config.Clock, Metastore: c.remote, Pool: c.pool, Logger: config.Logger,
	})
	c.timeKeeper.Register(config.PeerServer)
	grantor := lease.NewGrantor(lease.GrantorConfig{
		HasCluster:        func() bool { return !hasGate || getClusterID() != 0 },
		ReadClock:         c.timeKeeper.ReadClock,
		RecordServerClock: c.timeKeeper.RecordServerClock,
		Slot:              slot,
		SlotCount:         len(config.Coordinators),
		Coordinator:       &pb.Coordinator{Name: config.Name, PeerAddress: config.Coordinators[slot].PeerAddress, MachineId: config.MachineID},
		Metastore:         c.remote,
		LocalMember:       config.Metastore,
		Logger:            config.Logger,
	})
	grantor.Register(config.PeerServer)
	metastore.RegisterHandlers(config.PeerServer, config.Metastore)
	c.registerHandlers(config.PeerServer)
	if member, canTransfer := config.Metastore.(transferringMember); canTransfer {
		c.steps = &stepMeter{member: member, prober: &speedMonitor{tracker: tracker, logPool: c.logs.Pool, caller: &serverCaller{tracker: tracker, pool: c.pool}}}
		noderpc.MeasureSteps.Handle(config.PeerServer, c.steps.handleMeasureSteps)
	}

	c.ctx, c.cancel = context.WithCancelCause(ctx)
	runGrantor := func(ctx context.Context) {
		// A coordinator that grants no leases would still count toward the majority that a failover needs.
		c.cancel(fmt.Errorf("coordinator %s has lost its lease slot; make sure that no other process has its --name: %w", config.Name, grantor.Run(ctx)))
	}
	for _, run := range []func(context.Context){c.timeKeeper.Run, runGrantor, c.monitor.Run, c.followMetastore, c.ensureSupportedVersion, c.followLeadership} {
		c.loops.Go(func() { run(c.ctx) })
	}
	return c, nil
}

// ServePeers serves Config.PeerServer on listener, and relays connections for other nodes.
func (c *Coordinator) ServePeers(listener net.Listener) {
	c.config.PeerServer.Serve(c.network.WrapListener(listener))
}

// GetContext returns a context that ends when the coordinator stops. If it stops
// by itself, the cause says why, and the process must exit: its catalog is stale.
func (c *Coordinator) GetContext() context.Context { return c.ctx }

// followMetastore stops the coordinator at a record that it cannot decode.
func (c *Coordinator) followMetastore(ctx context.Context) {
	if err := c.tracker.mirror.Run(ctx); err != nil {
		c.cancel(fmt.Errorf("coordinator %s cannot follow the metastore: %w", c.config.Name, err))
	}
}

// Close stops the background loops and closes the outgoing connections.
func (c *Coordinator) Close() {
	c.cancel(nil)
	c.loops.Wait()
	c.remote.Close()
	c.pool.Close()
	c.logs.Pool.Close()
	c.network.Close()
}

// GetCatalog returns this coordinator's copy of the catalog.
func (c *Coordinator) GetCatalog() *catalog.Snapshot { return c.tracker.getCatalog() }

// GetClusterVersion returns the version in the catalog. It is the oldest supported
// one until the metastore has been read, which precedes every term of leadership.
func (c *Coordinator) GetClusterVersion() clusterversion.Version {
	return c.tracker.getClusterVersion()
}

// CallAdmin executes request on the current leader.
func (c *Coordinator) CallAdmin(ctx context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
	response, err := c.remote.Coordinators.CallAdmin(ctx, request)
	if err == nil && request.GetGetQuorumStatus() != nil {
		response.Status.IsIsolated = c.isIsolated(ctx, response.Status)
	}
	return response, err
}

// GetStatus returns the current leader's view of the cluster.
func (c *Coordinator) GetStatus(ctx context.Context) (*pb.ClusterStatus, error) {
	response, err := c.CallAdmin(ctx, &pb.AdminRequest{Operation: &pb.AdminRequest_GetStatus{GetStatus: &pb.Empty{}}})
	return response.GetStatus(), err
}

// followLeadership runs a leader whenever the metastore member leads.
func (c *Coordinator) followLeadership(ctx context.Context) {
	for c.waitForLeadership(ctx, true) {
		termCtx, cancel := context.WithCancel(ctx)
		c.loops.Go(func() {
			c.waitForLeadership(termCtx, false)
			cancel()
		})
		if c.tracker.mirror.Sync(termCtx) == nil && c.tracker.waitUntil(termCtx, c.tracker.hasSupportedVersion) == nil {
			leader := newLeader(termCtx, c)
			c.leader.Store(leader)
			if c.steps != nil {
				leader.tasks.goroutines.Go(func() { c.monitorOwnSpeed(termCtx) })
			}
			leader.runTerm()
			c.leader.Store(nil)
		}
		cancel()
	}
}

// waitForLeadership returns true when IsLeader equals expected, and false when
// ctx ends.
func (c *Coordinator) waitForLeadership(ctx context.Context, expected bool) bool {
	for ctx.Err() == nil {
		elected := c.config.Metastore.WatchElection()
		if c.config.Metastore.IsLeader() == expected {
			return true
		}
		clock.WaitForSignal(ctx, elected, clock.GetTimeUntilTick(leadershipPollInterval))
	}
	return false
}
