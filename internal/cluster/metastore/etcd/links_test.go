package etcd

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// faultyFS is the real file system, whose files do not open while fault is set.
type faultyFS struct {
	vfs.OS
	fault atomic.Pointer[func() error]
}

func (f *faultyFS) OpenFile(path string) (vfs.File, error) {
	if fault := f.fault.Load(); fault != nil {
		return nil, (*fault)()
	}
	return f.OS.OpenFile(path)
}

func TestCoordinatorWithAHungDiskIsAbsent(t *testing.T) {
	c, disk, released := startCluster(t, 3), &faultyFS{}, make(chan struct{})
	c.stopNodes(2)
	c.startNode(2, func(config *Config) { config.ProbedFS = disk })
	c.waitUntilReady(2)
	defer close(released)
	disk.fault.Store(new(func() error { <-released; return syscall.EIO }))
	c.waitUntil("the slot has lost its vote", func() bool { return c.nodes[0].IsReady() && !c.nodes[0].IsVoter(c.coordinators[2].Name) })
	require.Contains(t, c.nodes[2].GetImpairment(), "has not completed a write")
	require.False(t, c.nodes[2].IsLeader())
}

func TestLeaderWithAFailingDiskHandsOver(t *testing.T) {
	c, disks := startCluster(t, 3), make([]faultyFS, 3)
	c.stopNodes(c.listSlots()...)
	for slot := range disks {
		c.startNode(slot, func(config *Config) { config.ProbedFS = &disks[slot] })
	}
	c.waitUntilReady(c.listSlots()...)
	leader := c.findLeader()
	disks[leader].fault.Store(new(func() error { return syscall.EIO }))
	c.waitUntil("another slot leads", func() bool { return c.nodes[(leader+1)%3].IsLeader() || c.nodes[(leader+2)%3].IsLeader() })
}

// fullFS is the real file system, which reports no free space.
type fullFS struct{ vfs.OS }

func (fullFS) GetSpace(string) (vfs.Space, error) { return vfs.Space{CapacityBytes: 1 << 30}, nil }

func TestCoordinatorWithAFullDiskIsImpairedAndLeads(t *testing.T) {
	c := startCluster(t, 1)
	c.stopNodes(0)
	c.startNode(0, func(config *Config) { config.ProbedFS = fullFS{} })
	c.waitUntil("the impaired slot leads", func() bool { return c.nodes[0].GetImpairment() != "" && c.nodes[0].IsLeader() })
	require.Contains(t, c.nodes[0].GetImpairment(), "its disk is full")
}

func TestUnwritableCoordinatorDoesNotBlockARestart(t *testing.T) {
	c, disk := startCluster(t, 5), &faultyFS{}
	c.writeKeys(0, 5)
	c.stopNodes(c.listSlots()...)
	disk.fault.Store(new(func() error { return syscall.EROFS }))
	c.startNode(4, func(config *Config) { config.ProbedFS = disk })
	c.waitUntilAwaiting(4, "")
	// A file in place of the directory makes every promise fail, also for root.
	require.NoError(t, os.RemoveAll(c.nodes[4].directory))
	require.NoError(t, os.WriteFile(c.nodes[4].directory, nil, 0o600))
	c.startNodes(0, 1, 2, 3)
	c.requireAllKeys(0, 1, 2, 3)
	require.Contains(t, c.nodes[4].GetBlockers()[0], "read-only file system")
}

func TestCutBetweenFollowersIsReported(t *testing.T) {
	c := startCluster(t, 3)
	leader := c.findLeader()
	first, second := (leader+1)%3, (leader+2)%3
	c.fabric.Partition([]string{c.coordinators[first].Name}, []string{c.coordinators[second].Name})
	c.waitUntil("the follower names the other", func() bool {
		return slices.Equal(c.nodes[first].ListUnreachableVoters(), []string{c.coordinators[second].Name})
	})
	c.fabric.Heal()
	c.waitUntil("the link is restored", func() bool { return len(c.nodes[first].ListUnreachableVoters()) == 0 })
}

func TestLeaderWithOnlyRaftLinksHandsOver(t *testing.T) {
	c := startCluster(t, 3)
	leader := c.findLeader()
	c.fabric.Isolate(c.coordinators[leader].Name)
	c.waitUntil("another slot leads", func() bool { return c.nodes[(leader+1)%3].IsLeader() || c.nodes[(leader+2)%3].IsLeader() })
}

// See journal/bug-H148-leader-refuses-connections.md.
func TestLeaderThatRefusesConnectionsHandsOver(t *testing.T) {
	c := startCluster(t, 3)
	leader := c.findLeader()
	c.fabric.SetRefusing(c.coordinators[leader].PeerAddress, true)
	c.waitUntil("another slot leads", func() bool { return c.nodes[(leader+1)%3].IsLeader() || c.nodes[(leader+2)%3].IsLeader() })
}

// dialFaultNetwork keeps its open connections, and opens no others while failsDials is set.
type dialFaultNetwork struct {
	transport.Network
	failsDials atomic.Bool
}

func (n *dialFaultNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if n.failsDials.Load() {
		return nil, syscall.EADDRNOTAVAIL
	}
	return n.Network.Dial(ctx, address)
}

// See journal/bug-H960-leader-cannot-dial.md.
func TestLeaderThatCannotDialHandsOverWhileAFollowerIsDown(t *testing.T) {
	c, networks := newCluster(t, 3), make([]dialFaultNetwork, 3)
	for slot := range networks {
		networks[slot].Network = c.fabric.GetHost(c.coordinators[slot].Name)
		c.startNode(slot, allowBootstrap, func(config *Config) { config.Network = &networks[slot] })
	}
	c.waitUntilReady(c.listSlots()...)
	leader := c.findLeader()
	follower := c.nodes[(leader+1)%3]
	c.waitUntil("the leader has probed its links", func() bool { return c.nodes[leader].getReport().ReachesMajority })
	c.nodes[leader].pollAllSlots(c.getContext()) // It opens the connections that stay.
	c.stopNodes((leader + 2) % 3)
	networks[leader].failsDials.Store(true)
	for slot := range follower.probeTimes { // They would expire at about the first attempt of a handover.
		follower.probeTimes[slot].Store(nil)
	}
	c.waitUntil("the remaining follower leads", follower.IsLeader)
}

// lowMTUNetwork drops a dialed connection's data from its first transfer above 1,400 bytes in an affected direction.
type lowMTUNetwork struct {
	transport.Network
	dropsWrites, dropsReads atomic.Bool
}

type lowMTUConn struct {
	net.Conn
	network   *lowMTUNetwork
	isStalled atomic.Bool
}

func (n *lowMTUNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return &lowMTUConn{Conn: conn, network: n}, nil
}

func (c *lowMTUConn) dropsTransfer(isAffected bool, sizeBytes int) bool {
	if isAffected && sizeBytes > 1400 {
		c.isStalled.Store(true)
	}
	return c.isStalled.Load()
}

func (c *lowMTUConn) Write(data []byte) (int, error) {
	if c.dropsTransfer(c.network.dropsWrites.Load(), len(data)) {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c *lowMTUConn) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); err != nil || !c.dropsTransfer(c.network.dropsReads.Load(), count) {
			return count, err
		}
	}
}

func TestLeaderWhoseLinkDropsLargePacketsHandsOver(t *testing.T) {
	for name, isOutbound := range map[string]bool{"outbound": true, "inbound": false} {
		t.Run(name, func(t *testing.T) {
			c, networks := newCluster(t, 3), make([]lowMTUNetwork, 3)
			for slot := range networks {
				networks[slot].Network = c.fabric.GetHost(c.coordinators[slot].Name)
				c.startNode(slot, allowBootstrap, func(config *Config) { config.Network = &networks[slot] })
			}
			c.waitUntilReady(c.listSlots()...)
			leader := c.findLeader()
			networks[leader].dropsWrites.Store(isOutbound)
			networks[leader].dropsReads.Store(!isOutbound)
			c.waitUntil("another slot leads", func() bool { return c.nodes[(leader+1)%3].IsLeader() || c.nodes[(leader+2)%3].IsLeader() })
		})
	}
}

func TestFailedRejoinKeepsAMemberIntact(t *testing.T) {
	c := startProcessCluster(t, 3, shortExclusionLease)
	c.requireNoLostWrite(func() {
		c.signalProcess(2, syscall.SIGSTOP)
		c.waitForExclusion(0, 1)
		earlierPaths, err := filepath.Glob(filepath.Join(c.nodes[2].directory, memberPrefix+"*"))
		require.NoError(t, err)
		c.signalProcess(2, syscall.SIGCONT)
		c.waitUntil("slot 2 is admitted", func() bool {
			paths, _ := filepath.Glob(filepath.Join(c.nodes[2].directory, "v1-[mt]*"))
			return !slices.Equal(paths, earlierPaths)
		})
		c.killProcesses(1)
		c.waitUntilServing(0, 2)
		c.startProcess(1)
		c.waitUntilAllServe()
	})
}

// See journal/bug-H145-slow-recovery-after-rejoin.md.
func TestVerifiedLearnerAndAVoterRecoverWithoutTheLeader(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		t.Run(signal.String(), func(t *testing.T) {
			c := startProcessCluster(t, 3, shortExclusionLease)
			c.requireNoLostWrite(func() {
				c.signalProcess(2, syscall.SIGSTOP)
				c.waitForExclusion(0, 1)
				connection := rpc.NewClient(transport.TCP{}, c.coordinators[0].PeerAddress)
				defer connection.Close()
				report, err := reportProcedure.Call(c.getContext(), connection, &pb.GateRequest{Version: gateVersion, Coordinators: c.coordinators, Slot: 1})
				require.NoError(t, err)
				leader := 1
				if report.IsLeader {
					leader = 0
				}
				c.signalProcess(leader, syscall.SIGUSR1)
				pattern := filepath.Join(c.nodes[2].directory, memberPrefix+"*")
				earlierPaths, err := filepath.Glob(pattern)
				require.NoError(t, err)
				c.signalProcess(2, syscall.SIGCONT)
				c.waitUntil("slot 2 has verified the leader's database", func() bool {
					paths, _ := filepath.Glob(pattern)
					return slices.ContainsFunc(paths, func(path string) bool {
						checkpoint, _ := readCheckpoint(path)
						return !slices.Contains(earlierPaths, path) && checkpoint.GetRevision() != 0
					})
				})
				c.signalProcess(leader, signal)
				startTime := time.Now()
				c.waitUntilServing(1-leader, 2)
				require.Less(t, time.Since(startTime), stalledGroupTimeout+shortExclusionLease, "the learner waited as for a slow leader")
				c.killProcesses(leader)
				c.startProcess(leader)
				c.waitUntilAllServe()
			})
		})
	}
}

// Go reads the variables once, so the request needs a process of its own.
func TestMemberIgnoresProxyVariables(t *testing.T) {
	const proxyURL = "http://127.0.0.1:1"
	if os.Getenv("HTTPS_PROXY") != proxyURL {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "HTTPS_PROXY="+proxyURL, "NO_PROXY=", "no_proxy=")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	startCluster(t, 1)
	raftTransport, err := etcdtransport.NewTransport(etcdtransport.TLSInfo{}, time.Second)
	require.NoError(t, err)
	proxy, err := raftTransport.Proxy(&http.Request{URL: &url.URL{Scheme: "https", Host: "coordinator-1:7601"}})
	require.NoError(t, err)
	require.Nil(t, proxy)
}
