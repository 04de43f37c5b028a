package lease

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestFirstGrantIsPrompt(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		start := time.Now()
		require.NoError(c, c.startServer("s").WaitUntilValid(c.Context()))
		require.Less(c, time.Since(start), 15*time.Millisecond)
	})
}

func TestFencedServerExpiresAfterItsLease(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startValidServer("s")
		c.killProcess("s")
		duration := c.expireServer(server)
		require.Greater(c, duration, maxCoordinatorLease-heartbeatInterval-15*time.Millisecond)
		require.LessOrEqual(c, duration, maxCoordinatorLease)
	})
}

func TestSilentServerIsSuspectedAndLearnsOfItsFence(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startValidServer("s")
		c.fabric.Isolate("s")
		require.InDelta(c, maxSilenceTimeout, c.waitUntilSuspected(server), float64(heartbeatInterval))
		require.False(c, server.IsValid())
		require.Less(c, c.expireServer(server), 15*time.Millisecond)
		c.fabric.Heal()
		require.ErrorIs(c, server.WaitUntilValid(c.Context()), metastore.ErrFenced)
	})
}

func TestLapsedLeaseIsRenewed(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startValidServer("s")
		c.fabric.Isolate("s")
		c.requireThroughout(maxCoordinatorLease+100*time.Millisecond, "no suspects", c.hasNoSuspects)
		require.False(c, server.IsValid())
		c.fabric.Heal()
		require.NoError(c, server.WaitUntilValid(c.Context()))
	})
}

// An overloaded lessee sends on time, because a timer's goroutine runs next, but
// reads its replies late.
func TestLesseeThatReadsNoReplyIsSuspectedOnlyAfterItReconnects(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startValidServer("s")
		for slot := range 3 {
			c.fabric.Block(fmt.Sprint("c", slot), "s")
		}
		c.requireThroughout(maxSilenceTimeout+maxCoordinatorLease, "no suspects", c.hasNoSuspects)
		require.False(c, server.IsValid())
		require.Less(c, c.waitUntilSuspected(server), maxCoordinatorLease)
	})
}

func TestGrantCountsFromTheSendTime(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startValidServer("s")
		for slot := range 3 {
			c.fabric.SetLinkDelay(fmt.Sprint("c", slot), "s", maxCoordinatorLease, maxCoordinatorLease)
		}
		time.Sleep(maxCoordinatorLease)
		c.requireThroughout(3*time.Second, "late grants give no lease", server.isInvalid)
	})
}

func TestMajorityCountsSlotsNotAddresses(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.requireThroughout(time.Second, "one slot is no majority", c.startServer("s", "c0:1", "c0:1", "c0:1").isInvalid)
	})
}

func TestOnlyRegisteredIncarnationsGetGrants(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startValidServer("s")
		config := server.agent.config
		config.ProcessID, config.Socket, config.Shared = config.ProcessID+1, nil, nil
		agent := StartAgent(config)
		defer agent.Close()
		otherProcess := agent.StartLessee(server.incarnation)
		c.requireThroughout(time.Second, "another process has no lease", testServer{Lessee: otherProcess}.isInvalid)

		otherProcess.SurrenderLease()
		unregistered := agent.StartLessee(server.incarnation + 1)
		require.ErrorIs(c, unregistered.WaitUntilValid(c.Context()), metastore.ErrFenced)
	})
}

func TestSurrenderSkipsTheLeaseWait(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startValidServer("s")
		server.SurrenderLease()
		require.False(c, server.IsValid())
		require.Less(c, c.waitUntilSuspected(server)+c.expireServer(server), 15*time.Millisecond)
	})
}

func TestFaultOfOneCoordinatorInterruptsNothing(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startValidServer("s")
		isUndisturbed := func() bool { return server.IsValid() && c.hasNoSuspects() }
		for slot := range 3 {
			host := fmt.Sprint("c", slot)
			c.killProcess(host)
			c.requireThroughout(2*time.Second, "killed", isUndisturbed)
			c.startGrantor(slot, host)
			c.requireThroughout(200*time.Millisecond, "restarted", isUndisturbed)
		}
		c.fabric.Block("s", "c0")
		c.requireThroughout(3*time.Second, "one grantor hears nothing", isUndisturbed)
		c.fabric.Heal()
		c.fabric.Isolate("metastore")
		c.requireThroughout(3*time.Second, "metastore election", isUndisturbed)
		for slot := range 3 {
			c.fabric.ResetConnections("s", fmt.Sprint("c", slot))
		}
		c.requireThroughout(time.Second, "reset without a refusal", isUndisturbed)
	})
}

func TestIsolatedCoordinatorsSuspectNobodyAfterwards(t *testing.T) {
	for _, duration := range []time.Duration{1200 * time.Millisecond, 1700 * time.Millisecond, 20 * time.Second} {
		runCluster(t, func(c *testCluster) {
			server := c.startValidServer("s")
			c.fabric.Partition([]string{"c0", "c1", "c2", "leader"}, []string{"s", "metastore"})
			c.requireThroughout(duration, "during the partition", c.hasNoSuspects)
			c.fabric.Heal()
			c.requireThroughout(3*time.Second, "after the partition", c.hasNoSuspects)
			require.True(c, server.IsValid())
		})
	}
}

func TestConfirmationRequiresTheFenceInTheMetastore(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		ctx, cancel := context.WithTimeout(c.Context(), 3*time.Second)
		defer cancel()
		require.ErrorContains(c, c.monitor.ConfirmExpiry(ctx, c.startValidServer("s").incarnation), "0 of 3")
	})
}

func TestConfirmationIsPromptAfterAnElection(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startValidServer("s")
		c.killProcess("s")
		c.fabric.Isolate("metastore")
		time.Sleep(time.Second)
		c.fabric.Heal()
		require.Less(c, c.expireServer(server), 50*time.Millisecond)
	})
}

// restrictToSlotZero makes slot 0 the only one that both server and the monitor reach.
func (c *testCluster) restrictToSlotZero() {
	c.fabric.Block("s", "c2")
	c.fabric.Block("leader", "c1")
	c.fabric.Block("c1", "metastore") // c1 goes on granting
	time.Sleep(maxCoordinatorLease)
}

func TestRestartedGrantorWaitsForItsEarlierGrants(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startValidServer("s")
		c.restrictToSlotZero()
		c.killProcess("c0")
		c.fabric.Block("s", "c0")
		c.startGrantor(0, "c0")
		require.True(c, server.IsValid())
		c.expireServer(server)
		require.False(c, server.IsValid())
	})
}

func TestMonitorCollectsSuspicionsOverACongestedLink(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		for _, host := range grantorHosts {
			c.fabric.SetLinkDelay(host, "leader", minPollTimeout, minPollTimeout)
		}
		server := c.startValidServer("s")
		c.killProcess("s")
		c.waitUntilSuspected(server)
	})
}

func TestRestartedGrantorDoesNotGrantToAFencedIncarnation(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startValidServer("s")
		c.restrictToSlotZero()
		c.fabric.Block("s", "c0")
		c.expireServer(server)
		c.killProcess("c0")
		c.fabric.Heal()
		c.fabric.Block("c1", "metastore")
		c.fabric.Block("s", "c2")
		c.startGrantor(0, "c0")
		c.requireThroughout(2*time.Second, "no lease", server.isInvalid)
	})
}

func TestReplacementWaitsUntilItsPredecessorStopsGranting(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startServer("s", "c0:1", "c1:1")
		time.Sleep(time.Second)
		c.restrictToSlotZero()
		c.fabric.Block("c0", "metastore")
		c.coordinatorDirectory.SetCoordinators([]*pb.Coordinator{{PeerAddress: "new:1"}, {PeerAddress: "c1:1"}, {PeerAddress: "c2:1"}})
		c.startGrantor(0, "new")
		time.Sleep(time.Second)
		// A restart of the replacement does not shorten its wait.
		c.killProcess("new")
		c.startGrantor(0, "new")
		require.True(c, server.IsValid())
		c.expireServer(server)
		c.requireThroughout(time.Second, "no lease", server.isInvalid)

		time.Sleep(time.Second)
		c.killProcess("new")
		c.startGrantor(0, "new")
		require.Less(c, c.expireServer(c.startServer("later")), 2*maxCoordinatorLease)
	})
}

func TestReplacedGrantorConfirmsNothing(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startGrantor(0, "new")
		time.Sleep(10 * time.Millisecond)
		c.fabric.Block("leader", "c1")
		ctx, cancel := context.WithTimeout(c.Context(), 3*time.Second)
		defer cancel()
		require.ErrorContains(c, c.monitor.ConfirmExpiry(ctx, 99), "1 of 3")
	})
}

func TestReplacedGrantorStopsGranting(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startServer("s", "c0:1", "c1:1")
		c.startGrantor(0, "new")
		time.Sleep(refreshInterval + 2*maxCoordinatorLease)
		c.requireThroughout(time.Second, "one slot is no majority", server.isInvalid)
	})
}

// newRefreshedGrantor returns a grantor that has claimed slot 0, and does not run.
func (c *testCluster) newRefreshedGrantor() *Grantor {
	kv := c.store.GetKV()
	grantor := NewGrantor(GrantorConfig{SlotCount: 1, Metastore: kv, LocalMember: kv, ReadClock: func() *pb.ClockReading { return nil }})
	_, revision, err := grantor.readClaim(c.Context())
	require.NoError(c, err)
	require.NoError(c, grantor.writeClaim(c.Context(), &pb.SlotClaim{ProcessId: grantor.processID}, revision))
	require.NoError(c, grantor.refreshAllowList(c.Context()))
	return grantor
}

func TestConfirmationCallsNoOtherCoordinator(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		grantor := c.newRefreshedGrantor()
		silent := metastore.NewRemote(c.fabric.GetHost("c0"), metastore.NewCoordinatorDirectory([]string{"metastore:1"}))
		defer silent.Close()
		grantor.config.Metastore = silent
		c.fabric.Isolate("metastore")
		ctx, cancel := context.WithTimeout(c.Context(), time.Millisecond)
		defer cancel()
		_, err := grantor.confirmExpiry(ctx, &pb.IncarnationList{Incarnations: []uint64{99}})
		require.NoError(c, err)
	})
}

func TestRefreshFromBeforeTheFenceRevivesNoConfirmedIncarnation(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		grantor := c.newRefreshedGrantor()
		_, err := grantor.confirmExpiry(c.Context(), &pb.IncarnationList{Incarnations: []uint64{99}})
		require.NoError(c, err)

		grantor.applyRefresh(nil, time.Now(), grantor.refreshUptime, []*pb.Server{{Incarnation: 99}})
		grant, err := grantor.answerHeartbeat(&pb.Heartbeat{Incarnation: 99})
		require.NoError(c, err)
		require.Zero(c, grant.LeaseNanoseconds)
	})
}

func TestLeaseIsNeverValidAfterItsConfirmedExpiry(t *testing.T) {
	for seed := range uint64(50) {
		runCluster(t, func(c *testCluster) {
			random, server := rand.New(rand.NewPCG(seed, 0)), c.startValidServer("s")
			c.fabric.SetDelay(0, time.Duration(random.IntN(100))*time.Millisecond)
			ctx, cancel := context.WithCancel(c.Context())
			validAfterExpiry := make(chan bool)
			fenceDelay := time.Duration(random.IntN(3000)) * time.Millisecond
			go func() {
				time.Sleep(fenceDelay)
				wasValid := c.store.FenceIncarnation(ctx, server.incarnation) != nil ||
					c.monitor.ConfirmExpiry(ctx, server.incarnation) != nil
				for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
					wasValid = wasValid || server.IsValid()
				}
				validAfterExpiry <- wasValid
			}()
			for range 25 {
				slot := random.IntN(3)
				host, other := fmt.Sprint("c", slot), []string{"s", "leader", "metastore"}[random.IntN(3)]
				switch random.IntN(5) {
				case 0:
					c.killProcess(host)
					c.startGrantor(slot, host)
				case 1:
					c.fabric.Heal()
				case 2:
					c.fabric.Block(other, host)
				default:
					c.fabric.Block(host, other)
				}
				time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
			}
			c.fabric.Heal()
			time.Sleep(10 * time.Second)
			cancel()
			require.False(c, <-validAfterExpiry, "seed %d", seed)
		})
	}
}
