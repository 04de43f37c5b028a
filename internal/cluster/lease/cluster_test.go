package lease

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
	"github.com/kobalt-grid/regiondb/internal/testing/memnet"
)

var logger = slog.New(slog.DiscardHandler)

// testCluster has three grantors on hosts c0 to c2, a monitor on host "leader",
// and a metastore on host "metastore". Durations are simulated.
type testCluster struct {
	*testing.T
	fabric               *memnet.Fabric
	store                *metastore.Store
	coordinatorDirectory *metastore.CoordinatorDirectory
	monitor              *Monitor
	// stops ends the goroutines of the process on each host.
	stops        map[string]func()
	processCount uint64
}

type testServer struct {
	*Holder
	incarnation uint64
}

func runCluster(t *testing.T, test func(*testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{
			T: t, fabric: memnet.New(1), store: metastore.NewStore(memkv.New()),
			coordinatorDirectory: metastore.NewCoordinatorDirectory([]string{"c0:1", "c1:1", "c2:1"}), stops: map[string]func(){},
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
		ReadClock: func() *pb.ClockReading { return nil }, Metastore: remote, Network: network, Logger: logger,
		Datagrams: network.ListenDatagrams(host + ":1"),
	})
	c.startProcess(host, func(server *rpc.Server) func(context.Context) {
		grantor.Register(server)
		return func(ctx context.Context) {
			defer remote.Close()
			grantor.Run(ctx)
		}
	})
}

// startServer starts a process on host that holds a lease from grantors, or from
// all of the directory.
func (c *testCluster) startServer(host string, grantors ...string) testServer {
	c.processCount++
	record, err := c.store.RegisterServer(c.Context(), &pb.Server{Name: host, PeerAddress: host + ":1", ProcessId: c.processCount})
	require.NoError(c, err)
	config := HolderConfig{Incarnation: record.Incarnation, ProcessID: record.ProcessId, CoordinatorDirectory: c.coordinatorDirectory, Network: c.fabric.GetHost(host), Logger: logger}
	config.Datagrams = c.fabric.GetHost(host)
	if len(grantors) > 0 {
		config.CoordinatorDirectory = metastore.NewCoordinatorDirectory(grantors)
	}
	var holder *Holder
	c.startProcess(host, func(server *rpc.Server) func(context.Context) {
		RegisterProbe(server, record.ProcessId)
		holder = StartHolder(config)
		return func(ctx context.Context) {
			<-ctx.Done()
			holder.Close()
		}
	})
	return testServer{holder, record.Incarnation}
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
	require.NoError(c, c.monitor.ConfirmExpiry(ctx, []uint64{server.incarnation}))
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
