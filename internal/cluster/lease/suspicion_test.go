package lease

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// detectionBound is the longest time from a calm server's failure to its suspicion.
const detectionBound = minSilenceTimeout + tickInterval + 5*time.Millisecond

var threeRacks = map[string]string{"s": "a", "p1": "b", "p2": "c", "p3": "b", "p4": "a"}

func TestSilentServerIsSuspectedAndExpiredAfterTheShortestTimeout(t *testing.T) {
	for _, racks := range []map[string]string{nil, threeRacks} {
		runCluster(t, func(c *testCluster) {
			c.racks = racks
			servers := c.startLogServers()
			c.fabric.Isolate("s")
			c.fabric.Isolate("c0")
			require.Less(c, c.waitUntilSuspected(servers[0]), detectionBound)
			require.Less(c, c.expireServer(servers[0])+c.sealLease(servers[0], servers[1], servers[3]), tickInterval)
			require.False(c, servers[0].IsValid())
		})
	}
}

// A stall makes the lessee renew on its connections.
func TestServerThatFailsRightAfterAStallIsSuspectedAfterItsTimeout(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startLogServers()[0]
		resume := server.stopTicks()
		time.Sleep(3 * tickInterval)
		resume()
		time.Sleep(2 * time.Millisecond)
		c.fabric.Isolate("s")
		require.Less(c, c.waitUntilSuspected(server), 4*minSilenceTimeout)
	})
}

func TestSuccessorHasALongerTimeoutOnlyDuringItsTakeover(t *testing.T) {
	for delay, expectedTimeout := range map[time.Duration]time.Duration{2 * tickInterval: takeoverTimeout, takeoverPeriod + 2*tickInterval: minSilenceTimeout} {
		runCluster(t, func(c *testCluster) {
			server := c.startLogServers()[0]
			server.agent.BeginTakeover()
			c.requireThroughout(delay, "during a takeover", func() bool { return server.IsValid() && server.GetRemainingTime() <= minSilenceTimeout })
			c.fabric.Isolate("s")
			require.InDelta(c, expectedTimeout, c.waitUntilSuspected(server), float64(2*tickInterval))
		})
	}
}

func TestTakeoverDelaysNoAccusationByTheSuccessors(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		servers := c.startLogServers()
		for _, server := range servers[1:] {
			server.agent.BeginTakeover()
		}
		time.Sleep(2 * tickInterval)
		c.fabric.Isolate("s")
		require.Less(c, c.waitUntilSuspected(servers[0]), detectionBound)
	})
}

func TestSilentRackIsSuspectedAndLapsesNoOtherLease(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.racks = threeRacks
		servers := c.startLogServers()
		servers[1].SetSegments([]*pb.OpenSegment{newSegment(servers[1], servers[2], servers[4]), newSegment(servers[1:4]...)})
		time.Sleep(time.Second)
		c.fabric.Partition([]string{"s", "p4"}, slices.Concat(serverHosts[1:4], grantorHosts))
		c.fabric.Partition([]string{"p1"}, grantorHosts[:1])
		c.requireThroughout(detectionBound, "a segment excludes the rack", servers[1].IsValid)
		suspects, _ := c.monitor.GetSuspects()
		require.Equal(c, []uint64{servers[0].incarnation, servers[4].incarnation}, suspects)
	})
}

func TestAccusationsOfOneMachineOrOneRackAreNoSuspicion(t *testing.T) {
	for _, testCase := range []struct {
		racks    map[string]string
		accusers []string
	}{{nil, []string{"p1"}}, {map[string]string{"s": "a", "p1": "b", "p2": "b", "p3": "c", "p4": "a"}, []string{"p1", "p2"}}} {
		runCluster(t, func(c *testCluster) {
			c.racks = testCase.racks
			c.startLogServers()
			c.fabric.Partition(serverHosts[:1], testCase.accusers)
			c.requireThroughout(5*time.Second, "only links have failed", c.hasNoSuspects)
		})
	}
}

func TestServerThatLosesLinksButReachesTheCoordinatorsIsNoSuspect(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startLogServers()
		c.fabric.Partition(serverHosts[:3], serverHosts[3:])
		c.requireThroughout(5*time.Second, "during the cut", c.hasNoSuspects)
		c.fabric.Heal()
		c.requireThroughout(2*time.Second, "after the cut", c.hasNoSuspects)
	})
}

func TestServersThatWereCutOffAccuseNobodyAfterwards(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		servers := c.startLogServers()
		c.fabric.Partition(serverHosts[3:], slices.Concat(serverHosts[:3], grantorHosts))
		time.Sleep(time.Second)
		c.fabric.Heal()
		for start := time.Now(); time.Since(start) < time.Second; time.Sleep(10 * time.Microsecond) {
			suspects, _ := c.monitor.GetSuspects()
			require.NotContains(c, suspects, servers[0].incarnation)
		}
	})
}

func TestStalledReplicasAccuseNobody(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		var resumes []func()
		for _, server := range c.startLogServers() {
			resumes = append(resumes, server.stopTicks())
		}
		time.Sleep(300 * time.Millisecond)
		for _, resume := range resumes {
			resume()
			c.requireThroughout(200*time.Millisecond, "the whole machine has stalled", c.hasNoSuspects)
		}
	})
}

func TestReleasedReplicasAccuseNobody(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		servers := c.startLogServers()
		servers[0].SetSegments([]*pb.OpenSegment{newSegment(servers[:3]...)})
		c.requireThroughout(2*time.Second, "after the release", c.hasNoSuspects)
		servers[0].agent.mutex.Lock()
		defer servers[0].agent.mutex.Unlock()
		require.Len(c, servers[0].replicas, 2)
	})
}

func TestTimeoutFollowsTheObservedDelays(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startLogServers()[0]
		for _, duration := range []time.Duration{30, 70, 200, 600, 1200} {
			resume := server.stopTicks()
			c.requireThroughout(duration*time.Millisecond, "during a stall", c.hasNoSuspects)
			resume()
			c.requireThroughout(200*time.Millisecond, "after a stall", c.hasNoSuspects)
		}
		time.Sleep(time.Minute)
		require.Less(c, server.agent.GetSilenceTimeout(), minSilenceTimeout+time.Millisecond)
	})
}

// replaceIncarnation seals the lease of servers[0], and returns the server's next incarnation.
func (c *testCluster) replaceIncarnation(servers []testServer) testServer {
	previous := servers[0]
	c.sealLease(previous, servers[1:]...)
	<-previous.WatchEnd()
	stored := c.servers.GetServer(previous.replica.ServerId)
	require.NoError(c, c.store.FenceServer(c.Context(), stored.Id, stored.Incarnation))
	record, err := c.store.RegisterServer(c.Context(), proto.CloneOf(stored))
	require.NoError(c, err)
	next := testServer{previous.agent.StartLessee(record.Incarnation), previous.replica}
	next.SetSegments([]*pb.OpenSegment{newSegment(next, servers[1], servers[2]), newSegment(next, servers[3], servers[4])})
	return next
}

func TestHoldDownFollowsOnlyANeedlessFence(t *testing.T) {
	for _, testCase := range []struct {
		name                          string
		stall, delay, expectedTimeout time.Duration
		isFenced                      bool
	}{
		{"a fence for a stall", 200 * time.Millisecond, holdDownPeriod - time.Second, holdDownTimeout, true},
		{"the end of the hold-down", 200 * time.Millisecond, holdDownPeriod + time.Second, minSilenceTimeout, true},
		{"a fence for an outage", 4 * time.Second, 30 * time.Second, minSilenceTimeout, true},
		{"an eviction", 0, 30 * time.Second, minSilenceTimeout, true},
		{"a stall without a fence", 200 * time.Millisecond, 30 * time.Second, minSilenceTimeout, false},
	} {
		runCluster(t, func(c *testCluster) {
			servers := c.startLogServers()
			server := servers[0]
			resume := server.stopTicks()
			time.Sleep(testCase.stall)
			resume()
			if testCase.isFenced {
				server = c.replaceIncarnation(servers)
			}
			time.Sleep(testCase.delay)
			c.fabric.Isolate("s")
			require.InDelta(c, testCase.expectedTimeout, c.waitUntilSuspected(server), float64(2*tickInterval), testCase.name)
		})
	}
}

func TestNeedlessFenceDelaysTheFailoverOfNoOtherServer(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		servers := c.startLogServers()
		resume := servers[0].stopTicks()
		time.Sleep(200 * time.Millisecond)
		c.sealLease(servers[0], servers[1:]...)
		resume()
		c.replaceIncarnation(servers)
		time.Sleep(30 * time.Second)
		c.fabric.Isolate("p1")
		require.Less(c, c.waitUntilSuspected(servers[1]), detectionBound)
		require.Less(c, c.expireServer(servers[1])+c.sealLease(servers[1], servers[2], servers[4]), tickInterval)
	})
}

func TestLossAndJitterCauseNoSuspicionAndNoLapse(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startLogServers()[0]
		c.fabric.SetDelay(0, 20*time.Millisecond)
		for _, host := range serverHosts {
			c.fabric.SetDatagramLoss(host, 0.01)
		}
		c.requireThroughout(time.Second, "while the timeout adapts", c.hasNoSuspects)
		c.requireThroughout(time.Minute, "afterwards", c.hasNoSuspects)
		c.fabric.Partition(serverHosts[:1], grantorHosts)
		c.requireThroughout(time.Minute, "with the replicas' grants alone", server.IsValid)
	})
}

func TestCoordinatorsThatReturnWaitForServersThatNoReplicaAccuses(t *testing.T) {
	for _, isRestart := range []bool{false, true} {
		runCluster(t, func(c *testCluster) {
			server := c.startLogServers()[0]
			c.fabric.Partition(serverHosts[:1], grantorHosts)
			for slot, host := range grantorHosts {
				if isRestart {
					c.killProcess(host)
					c.startGrantor(slot, host)
				}
			}
			c.requireThroughout(unaccusedSilenceTimeout-time.Second, "the server may reconnect", c.hasNoSuspects)
			require.Less(c, c.waitUntilSuspected(server), 2*time.Second)
		})
	}
}

func TestOneAccuserAndTheCoordinatorsSuspectAServer(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		servers := c.startLogServers()
		for _, server := range servers[2:] {
			server.SurrenderLease()
			require.NoError(c, c.store.FenceIncarnation(c.Context(), server.incarnation))
		}
		time.Sleep(2 * time.Second)
		c.fabric.Isolate("s")
		require.InDelta(c, maxSilenceTimeout, c.waitUntilSuspected(servers[0]), float64(slowHeartbeatInterval+checkInterval))
	})
}
