package lease

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

var (
	grantorHosts = []string{"c0", "c1", "c2"}
	serverHosts  = []string{"s", "s1", "s2"}
	minTimeout   = computeTiming(len(serverHosts)).minSilenceTimeout
)

// startStableServers returns the server on host "s" once all have the shortest timeout.
func (c *testCluster) startStableServers() (server testServer) {
	for _, host := range slices.Backward(serverHosts) {
		server = c.startServer(host)
	}
	time.Sleep(4 * time.Second)
	require.InDelta(c, minTimeout, server.GetRemainingTime(), float64(2*tickInterval))
	return server
}

func TestSilenceOnACalmNetworkEndsTheLeaseAfterTheShortestTimeout(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startStableServers()
		c.fabric.Isolate("s")
		c.fabric.Isolate("c0")
		require.InDelta(c, minTimeout, c.waitUntilSuspected(server)+c.expireServer(server), float64(tickInterval+10*time.Millisecond))
		require.False(c, server.IsValid())
		require.False(c, c.monitor.IsStopped(server.incarnation))
	})
}

func TestLeaseFollowsTheObservedDelays(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startStableServers()
		for _, duration := range []time.Duration{150, 600, 1200} {
			c.fabric.Isolate("s")
			c.requireThroughout(duration*time.Millisecond, "no suspects", c.hasNoSuspects)
			c.fabric.Heal()
			c.requireThroughout(time.Second, "no suspects", c.hasNoSuspects)
			require.Greater(c, server.GetRemainingTime(), 3*minTimeout/2)
		}
		time.Sleep(30 * time.Second)
		require.Less(c, server.GetRemainingTime(), minTimeout)
	})
}

func TestLostDatagramsInterruptNothing(t *testing.T) {
	for _, fraction := range []float64{0.01, 0.3, 1} {
		for _, hosts := range [][]string{serverHosts[:1], grantorHosts} {
			runCluster(t, func(c *testCluster) {
				server := c.startStableServers()
				c.fabric.SetDelay(0, 20*time.Millisecond)
				for _, host := range hosts {
					c.fabric.SetDatagramLoss(host, fraction)
				}
				c.requireThroughout(15*time.Second, fmt.Sprint("loss of ", fraction, " at ", hosts), func() bool {
					return server.IsValid() && c.hasNoSuspects()
				})
			})
		}
	}
}

func TestSilenceOfMostServersGetsTheLongestTimeout(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startStableServers()
		c.fabric.Partition(serverHosts, grantorHosts)
		c.requireThroughout(1200*time.Millisecond, "during the partition", c.hasNoSuspects)
		c.fabric.Heal()
		c.requireThroughout(time.Second, "after the partition", c.hasNoSuspects)
	})
}

func TestStalledProcessWithASupervisorGetsTheLongestTimeout(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startStableServers()
		c.startSupervisor(server, false)
		server.Close()
		require.InDelta(c, baseSilenceTimeout, c.waitUntilSuspected(server), float64(2*tickInterval))
	})
}

func TestShorterGrantDoesNotEndAnEarlierOne(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startValidServer("s")
		for server.GetRemainingTime() > baseLease-4*tickInterval {
			time.Sleep(time.Millisecond)
		}
		c.fabric.Isolate("s")
		c.expireServer(server)
		require.False(c, server.IsValid())
	})
}

// requireOnlyIntactDatagram offers accept every truncation and one-byte change of datagram.
func requireOnlyIntactDatagram(t *testing.T, datagram []byte, accept func([]byte) bool) {
	for index := range datagram {
		changed := bytes.Clone(datagram)
		changed[index]++
		require.False(t, accept(changed) || accept(datagram[:index]), "index %d", index)
	}
	require.True(t, accept(datagram))
}

func TestGrantorIgnoresForgedAndReplayedDatagrams(t *testing.T) {
	key := []byte("the key of incarnation 7")
	grantor := NewGrantor(GrantorConfig{SlotCount: 1, ReadClock: func() *pb.ClockReading { return nil }})
	grantor.grantees[7], grantor.refreshTime, grantor.refreshUptime = &grantee{datagramKey: key}, time.Now(), clock.GetUptime()
	isAnswered := func(datagram []byte) bool {
		reply := grantor.answerDatagram(datagram)
		require.NotContains(t, string(reply), string(key))
		return reply != nil
	}
	heartbeat := &pb.Heartbeat{Incarnation: 7, SendNanoseconds: 1}
	require.False(t, isAnswered(encodeDatagram(grantHeader, heartbeat, key)))
	requireOnlyIntactDatagram(t, encodeDatagram(heartbeatHeader, heartbeat, key), isAnswered)
	require.False(t, isAnswered(encodeDatagram(heartbeatHeader, heartbeat, key)))
}

func TestHolderGetsNoLeaseFromForgedOrWithheldDatagrams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key, holder := []byte("key"), StartHolder(HolderConfig{Incarnation: 7, CoordinatorDirectory: metastore.NewCoordinatorDirectory(nil)})
		defer holder.Close()
		link := holder.newLink("c0:1")
		link.session.Store(&datagramSession{key: key})
		isRenewedBy := func(datagram []byte) bool {
			link.handleDatagram(datagram)
			return holder.IsValid()
		}
		encodeGrant := func(sendNanoseconds int64) []byte {
			grant := &pb.Grant{Slot: &pb.GrantorSlot{Count: 1}, LeaseNanoseconds: int64(baseLease), SendNanoseconds: sendNanoseconds}
			return encodeDatagram(grantHeader, grant, key)
		}
		requireOnlyIntactDatagram(t, encodeGrant(1), isRenewedBy)
		time.Sleep(baseLease)
		require.False(t, isRenewedBy(encodeGrant(1)) || isRenewedBy(encodeGrant(2)))
	})
}
