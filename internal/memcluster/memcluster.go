// Package memcluster runs production coordinators and servers in one process,
// over an in-memory network, disks and metastore. Use it inside
// testing/synctest, where waiting for a lease or a repair takes no real time.
//
// The metastore has no replication: every running coordinator reaches it, and
// the test chooses the leader.
package memcluster

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/clock"
	"github.com/kobalt-grid/regiondb/internal/coordinator"
	"github.com/kobalt-grid/regiondb/internal/metastore"
	"github.com/kobalt-grid/regiondb/internal/pb"
	"github.com/kobalt-grid/regiondb/internal/rpc"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/transport/memnet"
	"github.com/kobalt-grid/regiondb/internal/vfs"
)

const (
	coordinatorCount = 3
	peerPort         = ":1"
	clientPort       = ":2"
	// logVariable names the environment variable that enables the nodes' logs.
	logVariable = "REGIONDB_TEST_LOG"
)

// Options configure a cluster.
type Options struct {
	// ServerCount servers start at once, named "server-1" and so on.
	ServerCount int
	Seed        uint64
	// SplitBytes is coordinator.Config.SplitBytes.
	SplitBytes uint64
	// Interceptor, if set, handles the coordinators' metastore transactions.
	Interceptor metastore.Interceptor
}

// Cluster is a set of nodes, each on the host and machine of its name. Call its
// methods from the test's goroutine.
type Cluster struct {
	Fabric    *memnet.Fabric
	Metastore *metastore.Memory
	// Disks holds each server's disk by name. Delete or replace the entry of a
	// stopped server to restart it on an empty or old disk.
	Disks map[string]*vfs.Memory
	// Servers and Coordinators hold the running nodes by name.
	Servers      map[string]*server.Server
	Coordinators map[string]*coordinator.Coordinator

	t           *testing.T
	options     Options
	slots       []*pb.Coordinator
	peerServers map[string]*rpc.Server
	leaderName  atomic.Value
	// killed awaits the goroutines of killed servers.
	killed sync.WaitGroup
}

// Start starts "coordinator-1" (the leader) to "coordinator-3" and the servers.
// The end of the test stops them.
func Start(t *testing.T, options Options) *Cluster {
	c := &Cluster{
		Fabric: memnet.New(options.Seed), Metastore: metastore.NewMemory(), Disks: map[string]*vfs.Memory{},
		Servers: map[string]*server.Server{}, Coordinators: map[string]*coordinator.Coordinator{},
		t: t, options: options, peerServers: map[string]*rpc.Server{},
	}
	t.Cleanup(c.stopAll)
	c.Fabric.SetDelay(100*time.Microsecond, 500*time.Microsecond)
	for number := 1; number <= coordinatorCount; number++ {
		name := fmt.Sprint("coordinator-", number)
		c.slots = append(c.slots, &pb.Coordinator{Name: name, PeerAddress: name + peerPort})
	}
	c.SetLeader(c.slots[0].Name)
	for _, slot := range c.slots {
		c.StartCoordinator(slot.Name)
	}
	for number := 1; number <= options.ServerCount; number++ {
		c.StartServer(fmt.Sprint("server-", number))
	}
	return c
}

// SetLeader makes the named coordinator lead; an empty name leaves no leader.
func (c *Cluster) SetLeader(name string) { c.leaderName.Store(name) }

// member is one coordinator's access to the shared metastore.
type member struct {
	*metastore.Memory
	transactions metastore.KV
	isLeader     func() bool
}

func (m member) IsLeader() bool { return m.isLeader() }

func (m member) Txn(ctx context.Context, txn *metastore.Txn) (*metastore.TxnResult, error) {
	return m.transactions.Txn(ctx, txn)
}

// StartCoordinator starts a coordinator that is not running.
func (c *Cluster) StartCoordinator(name string) {
	kv := member{c.Metastore, c.Metastore, func() bool { return c.leaderName.Load() == name }}
	if c.options.Interceptor != nil {
		kv.transactions = metastore.Intercept(c.Metastore, c.options.Interceptor)
	}
	host, logger := c.Fabric.GetHost(name), c.newLogger(name)
	listener, err := host.Listen(name + peerPort)
	require.NoError(c.t, err)
	c.peerServers[name] = rpc.NewServer(logger)
	c.Coordinators[name], err = coordinator.Start(context.Background(), coordinator.Config{
		Name: name, MachineID: name, Coordinators: c.slots, Metastore: kv, PeerServer: c.peerServers[name],
		Network: host, Clock: clock.System{}, Logger: logger, SplitBytes: c.options.SplitBytes,
	})
	require.NoError(c.t, err)
	c.peerServers[name].Serve(listener)
}

// KillCoordinator ends a coordinator. It does not choose another leader.
func (c *Cluster) KillCoordinator(name string) {
	c.Fabric.CrashHost(name)
	c.peerServers[name].Close()
	c.Coordinators[name].Close()
	delete(c.Coordinators, name)
}

// StartServer starts a new or stopped server, and returns when it has joined.
func (c *Cluster) StartServer(name string) {
	if c.Disks[name] == nil {
		c.Disks[name] = vfs.NewMemory()
	}
	host := c.Fabric.GetHost(name)
	config := server.Config{
		Record:              &pb.Server{Name: name, MachineId: name, ClientAddress: name + clientPort, PeerAddress: name + peerPort},
		ClientListenAddress: name + clientPort, PeerListenAddress: name + peerPort, DataDirectory: "/data",
		ClientNetwork: host, PeerNetwork: host, FS: c.Disks[name], Clock: clock.System{}, Logger: c.newLogger(name),
	}
	for _, slot := range c.slots {
		config.Coordinators = append(config.Coordinators, slot.PeerAddress)
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	started, err := server.Start(ctx, config)
	require.NoError(c.t, err)
	c.Servers[name] = started
}

// StopServer shuts a server down cleanly and returns the result of its Close.
func (c *Cluster) StopServer(name string) error {
	defer delete(c.Servers, name)
	return c.Servers[name].Close()
}

// KillServer ends a server's process; its disk keeps even unsynced data.
func (c *Cluster) KillServer(name string) {
	c.Fabric.CrashHost(name)
	c.Disks[name] = c.Disks[name].Kill()
	killed := c.Servers[name]
	delete(c.Servers, name)
	c.killed.Go(func() { _ = killed.Close() }) // Without network and disk, it has no effect.
}

// OpenClient returns a client on the host "client", seeded with the running
// servers. The end of the test closes it.
func (c *Cluster) OpenClient() *client.Client {
	config := client.Config{Network: c.Fabric.GetHost("client")}
	for name := range c.Servers {
		config.Seeds = append(config.Seeds, name+clientPort)
	}
	opened, err := client.Open(config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { opened.Close() })
	return opened
}

func (c *Cluster) stopAll() {
	for name := range c.Coordinators {
		c.KillCoordinator(name)
	}
	for name := range c.Servers {
		c.KillServer(name)
	}
	c.killed.Wait()
}

func (c *Cluster) newLogger(name string) *slog.Logger {
	if os.Getenv(logVariable) == "" {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", name)
}
