package lease

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/clustertime"
	"github.com/kobalt-grid/regiondb/internal/cluster/membership"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
	"github.com/kobalt-grid/regiondb/internal/testing/memnet"
)

var grantorHosts = []string{"c0", "c1", "c2"}

// heartbeatInterval is that of a lessee without segments.
const heartbeatInterval = maxCoordinatorLease / heartbeatsPerLease

var logger = slog.New(slog.DiscardHandler)

// testCluster has three grantors on hosts c0 to c2, a monitor on host "leader",
// and a metastore on host "metastore". Durations are simulated.
type testCluster struct {
	*testing.T
	fabric               *memnet.Fabric
	store                *metastore.Store
	coordinatorDirectory *metastore.CoordinatorDirectory
	servers              *membership.Directory
	monitor              *Monitor
	// racks is keyed by host, and may omit hosts.
	racks map[string]string
	// stops ends the goroutines of the process on each host.
	stops        map[string]func()
	processCount uint64
}

type testServer struct {
	*Lessee
	replica *pb.SegmentReplica
}

func runCluster(t *testing.T, test func(*testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{
			T: t, fabric: memnet.New(1), store: metastore.NewStore(memkv.New()),
			coordinatorDirectory: metastore.NewCoordinatorDirectory([]string{"c0:1", "c1:1", "c2:1"}), stops: map[string]func(){},
			servers: membership.NewDirectory(),
		}
		c.fabric.SetDelay(100*time.Microsecond, 500*time.Microsecond)
		c.startProcess("metastore", func(server *rpc.Server) func(context.Context) {
			metastore.RegisterHandlers(server, c.store.GetKV())
			return func(context.Context) {}
		})
		for slot := range 3 {
			c.startGrantor(slot, fmt.Sprint("c", slot))
		}
		c.monitor = NewMonitor(MonitorConfig{CoordinatorDirectory: c.coordinatorDirectory, Network: c.fabric.GetHost("leader"), Logger: logger})
		c.startProcess("leader", func(*rpc.Server) func(context.Context) { return c.monitor.Run })
		defer func() {
			for host := range c.stops {
				c.killProcess(host)
			}
		}()
		time.Sleep(time.Second)
		test(c)
	})
}

// startProcess serves port 1 of host, and runs the function that setUp returns.
func (c *testCluster) startProcess(host string, setUp func(*rpc.Server) func(context.Context)) {
	listener, err := c.fabric.GetHost(host).Listen(host + ":1")
	require.NoError(c, err)
	server := rpc.NewServer(logger)
	run := setUp(server)
	server.Serve(listener)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { run(ctx) })
	c.stops[host] = func() {
		cancel()
		running.Wait()
		server.Close()
	}
}

func (c *testCluster) killProcess(host string) {
	c.fabric.CrashHost(host)
	c.stops[host]()
	delete(c.stops, host)
}

func (c *testCluster) startGrantor(slot int, host string) {
	network := c.fabric.GetHost(host)
	remote := metastore.NewRemote(network, metastore.NewCoordinatorDirectory([]string{"metastore:1"}))
	grantor := NewGrantor(GrantorConfig{
		Slot: slot, SlotCount: 3, Coordinator: &pb.Coordinator{PeerAddress: host + ":1", MachineId: host},
		ReadClock: func() *pb.ClockReading { return &pb.ClockReading{ClusterMicroseconds: time.Now().UnixMicro()} },
		Metastore: remote, LocalMember: remote, Logger: logger,
	})
	c.startProcess(host, func(server *rpc.Server) func(context.Context) {
		grantor.Register(server)
		metastore.RegisterHandlers(server, remote)
		return func(ctx context.Context) {
			defer remote.Close()
			_ = grantor.Run(ctx)
		}
	})
}

// startServer starts a process on host that holds a lease from grantors, or from
// all of the directory.
func (c *testCluster) startServer(host string, grantors ...string) testServer {
	c.processCount++
	record, err := c.store.RegisterServer(c.Context(), &pb.Server{
		Name: host, MachineId: host, Rack: c.racks[host], PeerAddress: host + ":1", ProcessId: c.processCount, LeaseRule: pb.LeaseRule_LEASE_RULE_LOG_REPLICAS,
	})
	require.NoError(c, err)
	records, err := c.store.ListServers(c.Context())
	require.NoError(c, err)
	c.servers.SetServers(records)
	socket, err := c.fabric.GetHost(host).ListenDatagrams(host + ":1")
	require.NoError(c, err)
	config := AgentConfig{
		ProcessID: record.ProcessId, Coordinators: c.coordinatorDirectory, Servers: c.servers, Network: c.fabric.GetHost(host), Socket: socket,
		Time: clustertime.NewClock(clock.System{}), Logger: logger,
	}
	if len(grantors) > 0 {
		config.Coordinators = metastore.NewCoordinatorDirectory(grantors)
	}
	agent := StartAgent(config)
	c.startProcess(host, func(server *rpc.Server) func(context.Context) {
		agent.Register(server)
		return func(ctx context.Context) {
			<-ctx.Done()
			agent.Close()
		}
	})
	return testServer{agent.StartLessee(record.Incarnation), &pb.SegmentReplica{ServerId: record.Id, ProcessId: record.ProcessId}}
}

func newSegment(members ...testServer) *pb.OpenSegment {
	segment := &pb.OpenSegment{}
	for _, member := range members {
		segment.Replicas = append(segment.Replicas, member.replica)
	}
	return segment
}

// serverHosts are those of startLogServers.
var serverHosts = []string{"s", "p1", "p2", "p3", "p4"}

// startLogServers starts a server on each of serverHosts, and returns when all have the shortest
// timeout. Each has a segment with the next two servers, and one with the remaining two.
func (c *testCluster) startLogServers() (servers []testServer) {
	for _, host := range serverHosts {
		servers = append(servers, c.startServer(host))
		time.Sleep(3 * time.Millisecond) // The servers' ticks differ.
	}
	for index, owner := range servers {
		peers := slices.Concat(servers[index+1:], servers[:index])
		owner.SetSegments([]*pb.OpenSegment{newSegment(owner, peers[0], peers[1]), newSegment(owner, peers[2], peers[3])})
	}
	time.Sleep(20 * time.Second)
	require.InDelta(c, minSilenceTimeout, servers[0].agent.GetSilenceTimeout(), float64(time.Millisecond))
	return servers
}

// sealLease seals owner's lease on each of replicas, and returns how long that took.
func (c *testCluster) sealLease(owner testServer, replicas ...testServer) time.Duration {
	start := time.Now()
	ctx, cancel := context.WithTimeout(c.Context(), 10*maxReplicaLease)
	defer cancel()
	for _, replica := range replicas {
		require.NoError(c, replica.agent.SealLease(ctx, owner.incarnation, false))
	}
	return time.Since(start)
}

func (c *testCluster) startValidServer(host string) testServer {
	server := c.startServer(host)
	time.Sleep(time.Second)
	require.True(c, server.IsValid())
	return server
}

// waitUntilSuspected returns how long it took a majority to suspect server alone.
func (c *testCluster) waitUntilSuspected(server testServer) time.Duration {
	for start := time.Now(); ; {
		suspects, changed := c.monitor.GetSuspects()
		if len(suspects) > 0 {
			require.Equal(c, []uint64{server.incarnation}, suspects)
			return time.Since(start)
		}
		select {
		case <-changed:
		case <-time.After(time.Minute):
			c.Fatal("no incarnation is suspected")
		}
	}
}

// expireServer fences server and returns how long the confirmation took.
func (c *testCluster) expireServer(server testServer) time.Duration {
	start := time.Now()
	require.NoError(c, c.store.FenceIncarnation(c.Context(), server.incarnation))
	ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
	defer cancel()
	require.NoError(c, c.monitor.ConfirmExpiry(ctx, server.incarnation))
	return time.Since(start)
}

// requireThroughout checks condition every millisecond for duration.
func (c *testCluster) requireThroughout(duration time.Duration, description string, condition func() bool) {
	c.Helper()
	for start := time.Now(); time.Since(start) < duration; time.Sleep(time.Millisecond) {
		require.True(c, condition(), "%s, after %v", description, time.Since(start))
	}
}

func (c *testCluster) hasNoSuspects() bool {
	suspects, _ := c.monitor.GetSuspects()
	return len(suspects) == 0
}

func (s testServer) isInvalid() bool {
	return !s.IsValid()
}

// stopTicks stalls the server's agent until resume is called.
func (s testServer) stopTicks() (resume func()) {
	s.agent.stopTicks()
	return s.agent.startTicks
}
