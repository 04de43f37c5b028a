// Package memcluster runs production coordinators and servers in one process,
// over an in-memory network, disks and metastore. Use it inside
// testing/synctest, where waiting for a lease or a repair takes no real time.
//
// The metastore has no replication: the test chooses the leader, and when a
// coordinator reaches the metastore.
package memcluster

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/coordinator"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
	"github.com/kobalt-grid/regiondb/internal/testing/memnet"
)

const (
	// ClientHost is the host of every client.
	ClientHost = "client"
	// ClientPort follows a server's name in its client address.
	ClientPort = ":2"
	// LogVariable names the environment variable that enables the nodes' logs.
	LogVariable = "REGIONDB_TEST_LOG"

	defaultCoordinatorCount = 3
	peerPort                = ":1"
)

// Options configure a cluster.
type Options struct {
	// ServerCount servers start at once, named "server-1" and so on.
	ServerCount int
	// CoordinatorCount is three if it is zero.
	CoordinatorCount int
	// Racks are assigned in turn by the number in a node's name: with {"a", "a", "b"},
	// server-1, server-2 and server-4 are in rack "a". Without them no node has a rack.
	Racks []string
	Seed  uint64
	// ClusterVersion is the initial cluster version. Zero means the latest.
	ClusterVersion clusterversion.Version
	// HasSupervisors gives each server a supervisor, so that a kill ends its lease at once.
	HasSupervisors bool
	// SplitBytes is coordinator.Config.SplitBytes.
	SplitBytes uint64
	// Interceptor, if set, handles the coordinators' metastore transactions.
	Interceptor memkv.Interceptor
	// IsExcluded, if set, reports the coordinators that have no vote in the metastore.
	IsExcluded func(coordinatorName string) bool
	// AwaitMetastore, if set, precedes each metastore call of a coordinator, and
	// each batch of its watch. It may block, or fail the call.
	AwaitMetastore func(ctx context.Context, coordinatorName string) error
	// FailListPage, if set, may fail a coordinator's listing.
	FailListPage func(*metastore.PageRequest) error
	// GetCommitLatency, if set, lets a slow leader hand over, and returns what a coordinator would add to a commit.
	GetCommitLatency func(coordinatorName string) time.Duration
	// ConfigureServer, if set, edits a server's configuration before each start.
	ConfigureServer func(*server.Config)
	// Logger replaces the default, which follows LogVariable.
	Logger *slog.Logger
}

// Cluster is a set of nodes, each on the host and machine of its name. Call its
// methods from the test's goroutine.
type Cluster struct {
	Fabric    *memnet.Fabric
	Metastore *memkv.KV
	// Disks holds each server's disk by name. Delete or replace the entry of a
	// stopped server to restart it on an empty or old disk.
	Disks map[string]*memfs.FS
	// Servers holds the servers that have joined, and Coordinators the running
	// coordinators, by name.
	Servers      map[string]*server.Server
	Coordinators map[string]*coordinator.Coordinator

	t           *testing.T
	options     Options
	slots       []*pb.Coordinator
	peerServers map[string]*rpc.Server
	processes   map[string]*process
	clocks      map[string]*clock.Offset
	leaderNames atomic.Pointer[[]string]
	// runningServers maps each started *process to its *server.Server, for any goroutine.
	runningServers sync.Map
	// killed awaits the goroutines of killed servers.
	killed sync.WaitGroup
}

// Start starts "coordinator-1" (the leader), the other coordinators and the servers.
// The end of the test stops them.
func Start(t *testing.T, options Options) *Cluster {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
		if os.Getenv(LogVariable) != "" {
			options.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
		}
	}
	c := &Cluster{
		Fabric: memnet.New(options.Seed), Metastore: memkv.New(), Disks: map[string]*memfs.FS{},
		Servers: map[string]*server.Server{}, Coordinators: map[string]*coordinator.Coordinator{},
		t: t, options: options, peerServers: map[string]*rpc.Server{}, processes: map[string]*process{},
		clocks: map[string]*clock.Offset{},
	}
	t.Cleanup(c.stopAll)
	if options.ClusterVersion != 0 {
		_, _, err := metastore.NewStore(c.Metastore).InitializeCluster(t.Context(), options.ClusterVersion)
		require.NoError(t, err)
	}
	c.Fabric.SetDelay(100*time.Microsecond, 500*time.Microsecond)
	for number := 1; number <= cmp.Or(options.CoordinatorCount, defaultCoordinatorCount); number++ {
		name := fmt.Sprint("coordinator-", number)
		c.slots = append(c.slots, &pb.Coordinator{Name: name, PeerAddress: name + peerPort})
	}
	c.SetLeader(c.slots[0].Name)
	for _, slot := range c.slots {
		c.StartCoordinator(slot.Name)
	}
	for number := 1; number <= options.ServerCount; number++ {
		// A server's id is a metastore revision, and selects its copysets. The commits of the
		// earlier nodes end first, so that every run has the same ids.
		time.Sleep(20 * time.Millisecond)
		c.StartServer(fmt.Sprint("server-", number))
	}
	return c
}

// GetClock returns the wall clock of a node or of ClientHost. It outlives restarts.
func (c *Cluster) GetClock(name string) *clock.Offset {
	if c.clocks[name] == nil {
		c.clocks[name] = &clock.Offset{}
	}
	return c.clocks[name]
}

// GetClientConfig returns a configuration that is seeded with the running servers.
func (c *Cluster) GetClientConfig() client.Config {
	config := client.Config{Network: c.Fabric.GetHost(ClientHost), Clock: c.GetClock(ClientHost)}
	for _, name := range slices.Sorted(maps.Keys(c.processes)) {
		config.Seeds = append(config.Seeds, name+ClientPort)
	}
	return config
}

// OpenClient returns a client that the end of the test closes.
func (c *Cluster) OpenClient() *client.Client {
	opened, err := client.Open(c.GetClientConfig())
	require.NoError(c.t, err)
	c.t.Cleanup(func() { opened.Close() })
	return opened
}

// FindOwner returns the server that the catalog of a running coordinator names
// for key, or "".
func (c *Cluster) FindOwner(tableName string, key []byte) string {
	for _, slot := range c.slots {
		if running := c.Coordinators[slot.Name]; running != nil {
			snapshot := running.GetCatalog()
			route := snapshot.FindTargetRoute(clientrpc.Target{TableID: snapshot.GetTableByName(tableName).GetId(), Key: key})
			return snapshot.GetServer(route.GetServerId()).GetName()
		}
	}
	return ""
}

func (c *Cluster) stopAll() {
	for name := range c.Coordinators {
		c.KillCoordinator(name)
	}
	for name := range c.processes {
		c.KillServer(name)
	}
	c.killed.Wait()
}
