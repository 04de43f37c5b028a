package lease

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// startOwner returns the servers of startLogServers. The first, "s", has only the segment
// with "p1" and "p2", and reaches no coordinator.
func (c *testCluster) startOwner() []testServer {
	servers := c.startLogServers()
	c.fabric.Partition(serverHosts[:1], grantorHosts)
	servers[0].SetSegments([]*pb.OpenSegment{newSegment(servers[:3]...)})
	c.requireThroughout(time.Second, "the segment grants", servers[0].IsValid)
	return servers
}

func TestLeaseOutlastsTheCoordinatorsAndTheLossOfAllButOneSegment(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startLogServers()[0]
		for _, host := range grantorHosts {
			c.killProcess(host)
		}
		c.requireThroughout(20*time.Second, "without coordinators", server.IsValid)
		require.False(c, server.HasCoordinatorContact())
		c.killProcess("p1")
		c.fabric.Isolate("p2")
		c.requireThroughout(5*time.Second, "with one segment", server.IsValid)
	})
}

func TestSegmentGrantsOnlyThroughAllItsOtherReplicas(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startLogServers()[0]
		c.fabric.Partition(serverHosts[:1], append([]string{"p1", "p3"}, grantorHosts...))
		time.Sleep(minSilenceTimeout)
		c.requireThroughout(time.Second, "one replica of each segment is silent", server.isInvalid)
	})
}

func TestCoordinatorsGrantWithoutALapseWhenNoSegmentDoes(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startLogServers()[0]
		require.Less(c, server.GetRemainingTime(), minSilenceTimeout)
		c.fabric.Partition(serverHosts[:1], serverHosts[1:])
		c.requireThroughout(5*time.Second, "only the links have failed", func() bool { return server.IsValid() && c.hasNoSuspects() })
		c.fabric.Isolate("s")
		c.expireServer(server)
		require.False(c, server.IsValid())
	})
}

func TestShorterGrantDoesNotEndAnEarlierOne(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server, first, second := c.startValidServer("s"), c.startServer("p1"), c.startServer("p2")
		server.SetSegments([]*pb.OpenSegment{newSegment(server, first, second)})
		time.Sleep(slowHeartbeatInterval + tickInterval)
		c.fabric.Isolate("s")
		server.SetSegments(nil)
		c.expireServer(server)
		require.False(c, server.IsValid())

		grantor, lessee := newReplicaGrantor(), &replicaGrantee{}
		grantor.grantLease(lessee, heartbeat{sendTime: 1, lease: maxReplicaLease})
		grantor.grantLease(lessee, heartbeat{sendTime: 2})
		require.Equal(c, maxReplicaLease, time.Until(lessee.expiry))
	})
}

func TestSealCompletesOnlyAfterTheLastGrant(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		servers := c.startOwner()
		c.fabric.Partition(serverHosts[:1], []string{"p1"}) // The lessee does not learn of the seal.
		start, validDuration := time.Now(), servers[0].GetRemainingTime()
		require.LessOrEqual(c, c.sealLease(servers[0], servers[1]), minSilenceTimeout+time.Millisecond)
		require.Less(c, validDuration*105/100, time.Since(start))
		require.False(c, servers[0].IsValid())
	})
}

func TestSealedReplicaGrantsNothing(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		servers := c.startOwner()
		c.sealLease(servers[0], servers[1])
		c.requireThroughout(time.Second, "no lease", servers[0].isInvalid)
		require.True(c, servers[0].HasEnded())
	})
}

func TestSealAfterASurrenderWaitsForNoGrant(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		servers, start := c.startOwner(), time.Now()
		require.NoError(c, servers[1].agent.SealLease(c.Context(), servers[0].incarnation, true))
		c.sealLease(servers[0], servers[1])
		require.Zero(c, time.Since(start))
	})
}

func TestSealEndsWhenALesseeThatWasStalledLearnsOfIt(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		servers := c.startOwner()
		resume := servers[0].stopTicks()
		time.Sleep(200 * time.Millisecond)
		resume()
		time.Sleep(50 * time.Millisecond)
		require.Greater(c, servers[0].GetRemainingTime(), 300*time.Millisecond)
		time.AfterFunc(30*time.Millisecond, func() { c.sealLease(servers[0], servers[0]) })
		require.LessOrEqual(c, c.sealLease(servers[0], servers[1]), 30*time.Millisecond+2*tickInterval)
		require.False(c, servers[0].IsValid())
	})
}

func TestForgedSurrenderEndsNoGrant(t *testing.T) {
	codec, grantor := newDatagramCodec([]byte("key")), newReplicaGrantor()
	request := heartbeat{incarnation: 7, sendTime: 1, lease: maxReplicaLease}
	grantee := &replicaGrantee{codec: codec}
	grantor.grantees[request.incarnation] = grantee
	grantor.grantLease(grantee, request)
	grantor.handleSurrender(newDatagramCodec([]byte("other key")).encodeDatagram(kindSurrender, request), request)
	require.NotZero(t, grantee.expiry)
	grantor.handleSurrender(bytes.Clone(codec.encodeDatagram(kindSurrender, request)), request)
	require.Zero(t, grantee.expiry)
}

func TestSealOfTheLesseesOwnReplicaEndsItsLease(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startOwner()[0]
		c.sealLease(server, server)
		c.requireThroughout(time.Second, "no lease", server.isInvalid)
	})
}

func TestRestartedReplicaGrantsNothingAndWaitsForItsEarlierGrants(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startOwner()[0]
		c.fabric.Isolate("s") // That raises the lease to the longest.
		time.Sleep(time.Second)
		c.fabric.Heal()
		c.fabric.Partition(serverHosts[:1], grantorHosts)
		time.Sleep(2 * time.Second)
		require.Eventually(c, func() bool { return server.GetRemainingTime() > maxReplicaLease-minSilenceTimeout },
			getHeartbeatInterval(maxReplicaLease), time.Millisecond)
		c.killProcess("p1")
		restarted := c.startServer("p1")
		c.sealLease(server, restarted)
		require.False(c, server.IsValid())
	})
	runCluster(t, func(c *testCluster) {
		server := c.startOwner()[0]
		c.killProcess("p1")
		c.startServer("p1")
		time.Sleep(maxReplicaLease)
		c.requireThroughout(time.Second, "another process grants nothing", server.isInvalid)
	})
}

func TestReplicaRefusesALeaseLongerThanItsSuccessorWaits(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		replica := c.startServer("p1")
		request := &pb.ReplicaHeartbeat{Incarnation: 7, ReplicaProcessId: replica.replica.ProcessId, LeaseNanoseconds: int64(maxReplicaLease + 1)}
		_, err := replica.agent.handleHeartbeat(c.Context(), request)
		require.ErrorContains(c, err, "expected at most 500ms")
	})
}

func TestRemovedSegmentCountsNoLonger(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startOwner()[0]
		server.SetSegments(nil)
		c.requireThroughout(time.Second, "no lease", server.isInvalid)
	})
}

func TestGrantsThatArriveExpiredValidateOnlyEarlierRequests(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		const delay = 2 * maxReplicaLease
		servers := c.startOwner()
		server := servers[0]
		for _, host := range serverHosts {
			c.fabric.SetLinkDelay(host, "s", delay, delay)
		}
		time.Sleep(4 * delay)
		c.requireThroughout(time.Second, "late grants give no lease", server.isInvalid)
		ctx, cancel := context.WithTimeout(c.Context(), delay+2*tickInterval)
		defer cancel()
		require.NoError(c, server.WaitUntilValid(ctx))

		// The grants in flight were requested before the call.
		c.sealLease(server, servers[1])
		require.ErrorIs(c, server.WaitUntilValid(c.Context()), metastore.ErrFenced)
	})
}

func TestLapseAfterAStallCostsOneRoundTrip(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startOwner()[0]
		resume := server.stopTicks()
		time.Sleep(300 * time.Millisecond)
		require.False(c, server.IsValid() || server.IsRenewalOverdue())
		start := time.Now()
		resume()
		require.NoError(c, server.WaitUntilValid(c.Context()))
		require.Less(c, time.Since(start), 2*time.Millisecond)
		require.EqualValues(c, 1, server.agent.GetWaitCount())
	})
}

func TestLeaseIsNeverValidAfterTheSealsAndTheConfirmation(t *testing.T) {
	for seed := range uint64(12) {
		runCluster(t, func(c *testCluster) {
			random, servers := rand.New(rand.NewPCG(seed, 0)), c.startLogServers()
			server := servers[0]
			c.fabric.SetDelay(0, time.Duration(random.IntN(100))*time.Millisecond)
			injectFaults := func(count int) {
				for range count {
					index := 1 + random.IntN(4)
					other := append(serverHosts[index:index+1:index+1], grantorHosts...)[random.IntN(2)*(1+random.IntN(3))]
					switch random.IntN(8) {
					case 0:
						c.killProcess(serverHosts[index])
						servers[index] = c.startServer(serverHosts[index])
					case 1, 2:
						c.fabric.Heal()
					case 3:
						c.fabric.SetDatagramLoss("s", random.Float64())
					case 4:
						c.fabric.Block(other, "s")
					default:
						c.fabric.Block("s", other)
					}
					time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
				}
			}
			injectFaults(random.IntN(12))
			c.expireServer(server)
			c.sealLease(server, servers[1+random.IntN(2)], servers[3+random.IntN(2)])
			sealTime := clock.GetUptime()
			for range 10 {
				require.False(c, server.isValidAt(sealTime), "seed %d", seed)
				injectFaults(1)
			}
		})
	}
}

func TestLostDatagramsInterruptNothing(t *testing.T) {
	for _, fraction := range []float64{0.01, 0.3, 1} {
		for _, hosts := range [][]string{serverHosts[:1], serverHosts[1:], serverHosts} {
			runCluster(t, func(c *testCluster) {
				server := c.startLogServers()[0]
				for _, host := range hosts {
					c.fabric.SetDatagramLoss(host, fraction)
				}
				isUndisturbed := func() bool { return server.IsValid() && c.hasNoSuspects() }
				c.requireThroughout(5*time.Second, fmt.Sprint("loss of ", fraction, " at ", hosts), isUndisturbed)
				// The shortest lease may lapse for a round trip when jitter begins.
				c.fabric.SetDelay(0, 20*time.Millisecond)
				c.requireThroughout(time.Second, fmt.Sprint("new jitter and loss of ", fraction, " at ", hosts), c.hasNoSuspects)
				c.requireThroughout(15*time.Second, fmt.Sprint("jitter and loss of ", fraction, " at ", hosts), isUndisturbed)
			})
		}
	}
}

// requireOnlyIntactDatagram offers accept every truncation and one-byte change of datagram.
func requireOnlyIntactDatagram(t *testing.T, datagram []byte, accept func([]byte) bool) {
	datagram = bytes.Clone(datagram)
	for index := range datagram {
		changed := bytes.Clone(datagram)
		changed[index]++
		require.False(t, accept(changed) || accept(datagram[:index]), "index %d", index)
	}
	require.True(t, accept(datagram))
}

func TestReplicaIgnoresForgedAndReplayedDatagrams(t *testing.T) {
	key, grantor := []byte("the key of incarnation 7"), newReplicaGrantor()
	grantor.grantees[7] = &replicaGrantee{codec: newDatagramCodec(key)}
	isAnswered := func(datagram []byte) bool {
		kind, decoded := decodeDatagram(datagram)
		return kind == kindHeartbeat && grantor.answerDatagram(datagram, decoded) != nil
	}
	datagram := newDatagramCodec(key).encodeDatagram(kindHeartbeat, heartbeat{incarnation: 7, sendTime: 1})
	requireOnlyIntactDatagram(t, datagram, isAnswered)
	require.False(t, isAnswered(datagram))
}

func TestLesseeGetsNoLeaseFromForgedReflectedOrWithheldDatagrams(t *testing.T) {
	key, lessee := []byte("key"), &Lessee{agent: &Agent{}}
	link := lessee.addReplica(&pb.SegmentReplica{ProcessId: 5})
	link.codec = newDatagramCodec(key)
	isGrant := func(datagram []byte) bool {
		if kind, decoded := decodeDatagram(datagram); kind == kindGrant {
			lessee.handleDatagram(datagram, decoded)
		}
		return link.expiry != never
	}
	request := heartbeat{replicaProcessID: 5, sendTime: -time.Hour, lease: 100 * time.Millisecond}
	require.False(t, isGrant(newDatagramCodec(key).encodeDatagram(kindHeartbeat, request)))
	requireOnlyIntactDatagram(t, newDatagramCodec(key).encodeDatagram(kindGrant, request), isGrant)
	require.Equal(t, request.sendTime+95*time.Millisecond, link.expiry)
}
