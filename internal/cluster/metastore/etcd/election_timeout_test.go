package etcd

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/diskprobe"
	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// copyWithDelay closes target after source has ended.
func copyWithDelay(target net.Conn, source io.Reader, delay *atomic.Int64) {
	type chunk struct {
		data    []byte
		dueTime time.Time
	}
	chunks := make(chan chunk, 4096)
	defer close(chunks)
	go func() {
		defer target.Close()
		for next := range chunks {
			time.Sleep(time.Until(next.dueTime))
			_, _ = target.Write(next.data) // The other direction reports a failure.
		}
	}()
	for buffer := make([]byte, 64<<10); ; {
		byteCount, err := source.Read(buffer)
		chunks <- chunk{append([]byte(nil), buffer[:byteCount]...), time.Now().Add(time.Duration(delay.Load()))}
		if err != nil {
			return
		}
	}
}

// startClusterBehindProxies returns a function that sets the one-way delay of the Raft ports and of the gates.
func startClusterBehindProxies(t *testing.T) (c *testCluster, setDelay func(time.Duration), startNode func(slot int)) {
	c = newCluster(t, 3)
	delay, listenAddresses := &atomic.Int64{}, []string{reserveAddress(t), reserveAddress(t), reserveAddress(t)}
	for slot, coordinator := range c.coordinators {
		listener, err := net.Listen("tcp", coordinator.RaftAddress)
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		go func() {
			for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
				dialed, err := net.Dial("tcp", listenAddresses[slot])
				if err != nil {
					_ = accepted.Close()
					continue
				}
				go copyWithDelay(dialed, accepted, delay)
				go copyWithDelay(accepted, dialed, delay)
			}
		}()
	}
	startNode = func(slot int) {
		c.startNode(slot, allowBootstrap, func(config *Config) { config.RaftListenAddress = listenAddresses[slot] })
	}
	setDelay = func(duration time.Duration) {
		delay.Store(int64(duration))
		c.fabric.SetDelay(duration, duration+time.Millisecond)
	}
	t.Cleanup(func() { setDelay(0) })
	for slot := range c.nodes {
		startNode(slot)
	}
	c.waitUntilReady(c.listSlots()...)
	return c, setDelay, startNode
}

// slowLinkDelay gives a round trip above the longest initial election timeout, and above reportTimeout.
// slowLinkTimeout allows a dozen split votes.
const slowLinkDelay, slowLinkTimeout = 320 * time.Millisecond, 4 * waitTimeout

// See journal/bug-H2201-slow-coordinator-disk-stops-failover.md.
func TestMajorityElectsALeaderOverSlowLinks(t *testing.T) {
	c, setDelay, _ := startClusterBehindProxies(t)
	c.writeKeys(0, 1)
	leader := c.findLeader()
	setDelay(slowLinkDelay)
	c.nodes[leader].voter.Load().server.HardStop() // It hands over to no successor.
	c.fabric.Isolate(c.coordinators[leader].Name)
	first, second := (leader+1)%3, (leader+2)%3
	require.Eventually(t, func() bool { return c.nodes[first].IsLeader() || c.nodes[second].IsLeader() }, slowLinkTimeout, maxPollInterval)
	c.writeKeys(first, 1)
	c.waitUntil("the poll has the other slot's answer", func() bool { return isAnswered(c.nodes[first].pollAllSlots(t.Context())[second].report) })
	require.Equal(t, c.writeCount, c.countKeys(second))
	c.fabric.Heal()
}

func TestCoordinatorRejoinsOverSlowLinks(t *testing.T) {
	c, setDelay, startNode := startClusterBehindProxies(t)
	c.writeKeys(0, 1)
	follower := (c.findLeader() + 1) % 3
	c.stopNodes(follower)
	setDelay(slowLinkDelay)
	startNode(follower)
	require.Eventually(t, c.nodes[follower].IsReady, slowLinkTimeout, maxPollInterval)
	setDelay(0)
	c.requireAllKeys(follower)
}

// slowFS is the real file system, whose files open after diskprobe.SlowLatency.
type slowFS struct{ vfs.OS }

func (f slowFS) OpenFile(path string) (vfs.File, error) {
	time.Sleep(diskprobe.SlowLatency)
	return f.OS.OpenFile(path)
}

func TestSlowDiskIsReportedAndCountsOnlyInItsQuorums(t *testing.T) {
	c := newCluster(t, 3)
	c.startNode(0, allowBootstrap)
	c.startNode(1, allowBootstrap)
	c.startNode(2, allowBootstrap, func(config *Config) { config.ProbedFS = slowFS{} })
	c.waitUntil("the slot is impaired", func() bool { return c.nodes[2].GetImpairment() != "" })
	require.Contains(t, c.nodes[2].GetImpairment(), "for a sync")
	require.GreaterOrEqual(t, c.nodes[2].EstimateCommitLatency(), diskprobe.SlowLatency)
	c.waitUntil("the other slots commit without it", func() bool { return c.nodes[0].EstimateCommitLatency() < diskprobe.SlowLatency })
	c.stopNodes(1)
	c.waitUntil("the remaining slot needs it", func() bool {
		latency, hasQuorum := c.nodes[0].measureQuorum()
		return hasQuorum && latency >= diskprobe.SlowLatency
	})
}

func TestElectionTimeoutFollowsElectionsAndCommits(t *testing.T) {
	// status lasts for duration.
	type status struct {
		term, leaderID          uint64
		commitLatency, duration time.Duration
	}
	const fast, short = time.Millisecond, 500 * time.Millisecond
	failedElections := []status{{2, 0, fast, short}, {3, 0, fast, 4 * time.Second}, {4, 0, fast, short}, {5, 0, fast, short}}
	for name, test := range map[string]struct {
		statuses []status
		expected time.Duration
	}{
		"an outage of the majority":   {[]status{{1, 0, 0, time.Minute}, {2, 0, 0, short}, {2, 1, fast, short}}, electionTimeout},
		"a split vote":                {[]status{{2, 0, fast, short}, {3, 2, fast, short}}, electionTimeout},
		"occasional elections":        {[]status{{2, 2, fast, time.Minute}, {3, 1, fast, time.Minute}, {4, 2, fast, short}}, electionTimeout},
		"leaders that are restarted":  {[]status{{2, 2, fast, 4 * short}, {3, 1, fast, 4 * short}, {4, 2, fast, 4 * short}, {5, 1, fast, short}}, electionTimeout},
		"a slow commit with a leader": {[]status{{1, 1, time.Second, time.Minute}}, electionTimeout},
		"an election on a slow disk":  {[]status{{2, 0, short, short}, {2, 2, short, time.Minute}}, commitLatencyFactor * short},
		"failed elections":            {failedElections, 4 * electionTimeout},
		"a stable leader after them":  {append(failedElections, status{5, 2, fast, stableDuration + short}), electionTimeout},
		"a very slow disk":            {[]status{{2, 0, time.Minute, short}}, maxElectionTimeout},
		"a leader that stalls": {[]status{
			{1, 0, fast, short}, {1, 1, fast, short}, {1, 0, fast, short}, {1, 1, fast, short}, {1, 0, fast, short}, {1, 1, fast, short},
		}, 2 * electionTimeout},
	} {
		backoff, now := electionBackoff{timeout: electionTimeout}, time.Now()
		for _, current := range append([]status{{1, 1, fast, time.Minute}}, test.statuses...) {
			for endTime := now.Add(current.duration); now.Before(endTime); now = now.Add(tickInterval) {
				backoff.recordStatus(current.term, current.leaderID, current.commitLatency, now)
			}
		}
		require.Equal(t, test.expected, backoff.timeout, name)
	}
}

func TestLeaderOnASlowDiskRaisesItsTimeoutWithoutAnElection(t *testing.T) {
	c := newCluster(t, 1)
	c.startNode(0, allowBootstrap, func(config *Config) { config.ProbedFS = slowFS{} })
	c.waitUntilReady(0)
	c.waitUntil("the timeout covers a commit", func() bool {
		return c.nodes[0].voter.Load().getElectionTimeout() >= commitLatencyFactor*diskprobe.SlowLatency
	})
}

// See journal/bug-H2931-slow-seed-blocks-restart.md.
func TestFastestOfEqualLogsSeeds(t *testing.T) {
	slow, fast := new(true), new(false)
	for _, test := range []struct {
		hasSlowDisks [3]*bool
		lastIndexes  [3]uint64
		expectedSlot int
	}{
		{[3]*bool{fast, fast, fast}, [3]uint64{5, 5, 5}, 0},
		{[3]*bool{slow, slow, fast}, [3]uint64{5, 5, 5}, 2},
		{[3]*bool{slow, slow, slow}, [3]uint64{5, 5, 5}, 0},
		{[3]*bool{fast, slow, fast}, [3]uint64{5, 6, 5}, 1},
		{[3]*bool{slow, fast, nil}, [3]uint64{5, 5, 5}, 0},
	} {
		var answers pollResult
		for slot, hasSlowDisk := range test.hasSlowDisks {
			answers = append(answers, answer{report: &pb.GateReport{StopId: 1, HasServed: true, LastTerm: 1, LastIndex: test.lastIndexes[slot], HasSlowDisk: hasSlowDisk}})
		}
		require.Equal(t, test.expectedSlot, answers.planRestart().seedSlot, "%v", answers)
	}
}

func TestStoppedSlotReportsItsSlowDisk(t *testing.T) {
	c := startCluster(t, 3)
	c.stopNodes(c.listSlots()...)
	c.startNode(0, func(config *Config) { config.ProbedFS = slowFS{} })
	c.waitUntil("the slot offers its log", func() bool { return isStopped(c.nodes[0].getReport()) })
	require.True(t, c.nodes[0].getReport().GetHasSlowDisk())
}
