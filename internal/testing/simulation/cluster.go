package simulation

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/fault"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

// cluster implements every interface of package fault over an in-memory cluster.
// Only the test's goroutine uses it.
type cluster struct {
	*memcluster.Cluster
	t      *testing.T
	random fault.Random

	serverNames, coordinatorNames []string

	metastore *metastoreModel
	// leaderName is the elected coordinator.
	leaderName string

	cuts      map[fault.Cut]bool
	paused    map[string]bool
	refusing  map[string]bool
	slowLinks []fault.Cut

	// diskSyncs receives from a disk that starts a sync.
	diskSyncs        chan string
	diskFaultCancels map[string]context.CancelFunc
	savedDisks       map[string]*memfs.FS
	// formerDisks holds the replaced disks of all servers, oldest first.
	formerDisks []*memfs.FS
	// diskIDs caches readDiskID, which copies a whole disk in a process without garbage collection.
	diskIDs map[*memfs.FS]uint64
	// tornProcessIDs selects the processes that precede a start on a newly torn journal.
	tornProcessIDs map[uint64]bool
}

var _ interface {
	fault.Cluster
	fault.PowerCutter
	fault.DatagramDropper
	fault.SupervisorController
	fault.DiskInterceptor
	fault.LinkInterceptor
	fault.MetastoreInterceptor
} = (*cluster)(nil)

func startCluster(t *testing.T, random fault.Random, metastore *metastoreModel, options memcluster.Options) *cluster {
	options.Interceptor, options.AwaitMetastore = metastore.interceptTxn, metastore.awaitQuorum
	options.HasSupervisors = true
	c := &cluster{
		Cluster: memcluster.Start(t, options), t: t, random: random, metastore: metastore,
		cuts: map[fault.Cut]bool{}, paused: map[string]bool{}, refusing: map[string]bool{}, tornProcessIDs: map[uint64]bool{}, diskIDs: map[*memfs.FS]uint64{},
		diskSyncs: make(chan string), diskFaultCancels: map[string]context.CancelFunc{}, savedDisks: map[string]*memfs.FS{},
	}
	c.serverNames, c.coordinatorNames = slices.Sorted(maps.Keys(c.Servers)), slices.Sorted(maps.Keys(c.Coordinators))
	c.leaderName = c.coordinatorNames[0]
	for _, name := range c.serverNames {
		c.SetDiskFault(name, fault.DiskFault{})
	}
	return c
}

func (c *cluster) ListServerNames() []string      { return c.serverNames }
func (c *cluster) ListCoordinatorNames() []string { return c.coordinatorNames }

func (c *cluster) ListHosts() []string {
	return slices.Concat(c.serverNames, c.coordinatorNames, []string{memcluster.ClientHost})
}

func (c *cluster) isServer(name string) bool { return slices.Contains(c.serverNames, name) }

func (c *cluster) KillNode(names ...string) error {
	for _, name := range names {
		c.killProcess(name)
	}
	return nil
}

func (c *cluster) killProcess(name string) {
	if c.paused[name] { // The node stays unreachable until RemoveCuts.
		delete(c.paused, name)
		c.cutLinks(c.listLinks(name))
	}
	if c.isServer(name) {
		c.KillServer(name)
	} else {
		c.KillCoordinator(name)
		c.electLeader()
	}
}

// StopNode ends a stuck disk first, because a clean stop waits for its calls.
func (c *cluster) StopNode(_ context.Context, name string) error {
	if !c.isServer(name) {
		return c.KillNode(name)
	}
	c.SetDiskFault(name, fault.DiskFault{})
	if err := c.StopServer(name); err != nil {
		return fmt.Errorf("server %s exited: %w", name, err)
	}
	return c.ResumeNode(name)
}

func (c *cluster) SpawnNode(_ context.Context, names ...string) error {
	for _, name := range names {
		if c.isServer(name) {
			c.SetDiskFault(name, fault.DiskFault{})
			c.recordTornWrites(name)
			c.SpawnServer(name)
		} else {
			c.StartCoordinator(name)
		}
	}
	c.electLeader()
	return nil
}

// PauseNode withholds all input and output of a node. Unlike in a stopped
// process, its timers still fire.
func (c *cluster) PauseNode(name string) error {
	c.setPaused(name, true)
	return nil
}

// PauseServingProcess has the lease revoked. In half of the cases the process has
// resumed by then.
func (c *cluster) PauseServingProcess(name string) error {
	c.ReportDeath(name)
	if c.random.DrawChance(2) {
		return nil
	}
	return c.PauseNode(name)
}

func (c *cluster) SetDatagramLoss(name string, fraction float64) {
	c.Fabric.SetDatagramLoss(name, fraction)
}

func (c *cluster) ResumeNode(name string) error {
	c.setPaused(name, false)
	return nil
}

func (c *cluster) setPaused(name string, isPaused bool) {
	c.paused[name] = isPaused
	if c.isServer(name) {
		c.SetDiskFault(name, fault.DiskFault{IsStalled: isPaused})
	}
	c.updateLinks(c.listLinks(name))
}

func (c *cluster) CutPower(name string, isSilent bool) {
	if isSilent {
		c.cutLinks(c.listLinks(name))
	}
	if c.isServer(name) {
		require.NoError(c.t, c.KillSupervisor(name))
	}
	c.killProcess(name)
	if c.isServer(name) {
		c.Disks[name] = c.Disks[name].Crash(fault.DrawOne(c.random, nil, c.random.ForkRandom().Rand))
	}
}

func (c *cluster) SetClockOffset(name string, offset time.Duration) error {
	c.GetClock(name).SetOffset(offset)
	return nil
}
