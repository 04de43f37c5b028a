package lease

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// startSupervisor supervises server from host "supervisor". Closing died reports a death.
func (c *testCluster) startSupervisor(server testServer, isStopped bool) (died chan struct{}) {
	died = make(chan struct{})
	config := SupervisorConfig{
		Shared: server.agent.config.Shared, Died: died, IsStopped: func() bool { return isStopped },
		Coordinators: c.coordinatorDirectory.GetAddresses(), Network: c.fabric.GetHost("supervisor"), Logger: logger,
	}
	c.startProcess("supervisor", func(*rpc.Server) func(context.Context) {
		return func(ctx context.Context) { Supervise(ctx, config) }
	})
	return died
}

// The lessee stands for the threads that still run when the death is reported.
func TestNoCheckPassesAfterASupervisorsSurrender(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startValidServer("s")
		// The grantors that renew the lease learn of neither the surrender nor the fence.
		c.fabric.Partition([]string{"c1", "c2"}, []string{"supervisor", "leader", "metastore"})
		c.fabric.Block("c0", "s")
		close(c.startSupervisor(server, false))
		require.Less(c, c.waitUntilSuspected(server)+c.expireServer(server), 5*time.Millisecond)
		require.True(c, c.monitor.HasSurrendered(server.incarnation))
		c.requireThroughout(time.Second, "no lease", server.isInvalid)
		require.ErrorIs(c, server.WaitUntilValid(c.Context()), metastore.ErrFenced)
	})
}

func TestRevocationFailsTheNextCheck(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startValidServer("s")
		synctest.Wait() // No goroutine of the lessee can now react before the check.
		server.agent.config.Shared.revokeLease()
		require.False(c, server.IsValid())
	})
}

func TestRevocationOutlastsTheNextIncarnationAndSparesIt(t *testing.T) {
	var shared SharedState
	shared.setLessee(5, 1)
	require.EqualValues(t, 5, shared.revokeLease())
	shared.setLessee(8, 1)
	require.True(t, shared.isRevoked(5))
	require.False(t, shared.isRevoked(8))
}

func TestSurrenderEndsAConfirmationInProgress(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startValidServer("s")
		died := c.startSupervisor(server, false)
		time.AfterFunc(10*time.Millisecond, func() { close(died) })
		require.Less(c, c.expireServer(server), 15*time.Millisecond)
	})
}

func TestSupervisorEndsTheLeaseOfAStoppedProcess(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startValidServer("s")
		c.startSupervisor(server, true)
		c.requireThroughout(time.Second, "the lessee makes progress", c.hasNoSuspects)
		server.stopTicks()
		require.Less(c, c.waitUntilSuspected(server)+c.expireServer(server), 260*time.Millisecond)
	})
}

func TestLateProcessWithASupervisorGetsTheLongestTimeout(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startLogServers()[0]
		c.startSupervisor(server, false)
		time.Sleep(time.Second)
		server.stopTicks()
		require.InDelta(c, maxSilenceTimeout, c.waitUntilSuspected(server), float64(minCoordinatorLease+checkInterval))
	})
}

func TestSupervisorIsReplacedIfItExitsStallsOrHasOldAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shared SharedState
		var startCount atomic.Int32
		supervision := Supervision{&shared, func(ctx context.Context, _ []string) error {
			for number := startCount.Add(1); number > 1 && clock.Sleep(ctx, checkInterval); {
				if number > 2 {
					shared.supervisorTickCount.Add(1)
				}
			}
			return nil
		}}
		directory := metastore.NewCoordinatorDirectory([]string{"old:1"})
		go supervision.MaintainSupervisor(t.Context(), directory, logger)
		time.Sleep(time.Minute)
		require.EqualValues(t, 3, startCount.Load())
		directory.SetCoordinators([]*pb.Coordinator{{PeerAddress: "new:1"}})
		time.Sleep(time.Minute)
		require.EqualValues(t, 4, startCount.Load())
	})
}

func TestSurrenderNeedsNoDial(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		const delay = 20 * time.Millisecond
		for _, coordinator := range []string{"c0", "c1", "c2"} {
			c.fabric.SetLinkDelay("supervisor", coordinator, delay, delay)
		}
		server := c.startValidServer("s")
		died := c.startSupervisor(server, false)
		time.Sleep(time.Second)
		close(died)
		require.Less(c, c.waitUntilSuspected(server), 3*delay/2)
	})
}
