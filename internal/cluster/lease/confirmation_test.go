package lease

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// maxRoundTrip is that of runCluster's network.
const maxRoundTrip = time.Millisecond

func TestConfirmationNeedsALaterAnswerOfAQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		silentHosts []string
		// firstDelay bounds the call that meets the fault, and is zero if no quorum remains.
		firstDelay time.Duration
	}{
		"no fault":                    {nil, maxRoundTrip},
		"one segment":                 {append([]string{"p1", "p2"}, grantorHosts...), tickInterval / 2},
		"two coordinators":            {slices.Concat(serverHosts[1:], grantorHosts[:1]), tickInterval},
		"one replica of each segment": {append([]string{"p1", "p3"}, grantorHosts...), 0},
		"one coordinator":             {slices.Concat(serverHosts[1:], grantorHosts[:2]), 0},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				server := c.startLogServers()[0]
				require.NoError(c, server.WaitUntilConfirmed(c.Context()))
				time.Sleep(time.Second)
				c.fabric.Partition(serverHosts[:1], test.silentHosts)
				require.True(c, server.IsValid(), "a frozen clock would keep it so")
				for _, maxDelay := range []time.Duration{test.firstDelay, 2 * maxRoundTrip, 2 * maxRoundTrip, 2 * maxRoundTrip, 2 * maxRoundTrip} {
					ctx, cancel := context.WithTimeout(c.Context(), 100*time.Millisecond)
					start := time.Now()
					err := server.WaitUntilConfirmed(ctx)
					cancel()
					if test.firstDelay == 0 {
						require.Error(c, err)
					} else {
						require.NoError(c, err)
						require.LessOrEqual(c, time.Since(start), maxDelay, "in simulated time")
					}
				}
			})
		})
	}
}

func TestSealedReplicaConfirmsNothing(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		servers := c.startOwner()
		require.NoError(c, servers[1].agent.SealLease(c.Context(), servers[0].incarnation, true))
		require.True(c, servers[0].IsValid(), "a frozen clock would keep it so")
		require.Error(c, servers[0].WaitUntilConfirmed(c.Context()))
	})
}

func TestSealOfItsOwnReplicaFailsAConfirmationInFlight(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server, result := c.startOwner()[0], make(chan error, 1)
		server.ConfirmLease(func(err error) { result <- err })
		require.NoError(c, server.agent.SealLease(c.Context(), server.incarnation, true))
		require.Error(c, <-result)
	})
}

// The replicas answer the first call's requests, and earlier heartbeats, before the seal. Those answers arrive after the second call.
func TestAnswerToAnEarlierMessageConfirmsNoLaterCall(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		servers := c.startOwner()
		require.NoError(c, servers[0].WaitUntilConfirmed(c.Context()))
		for _, host := range serverHosts[1:3] {
			c.fabric.SetLinkDelay(host, "s", 3*tickInterval, 3*tickInterval)
		}
		time.Sleep(2 * tickInterval)
		firstResult := make(chan error, 1)
		servers[0].ConfirmLease(func(err error) { firstResult <- err })
		time.Sleep(maxRoundTrip)
		require.NoError(c, servers[1].agent.SealLease(c.Context(), servers[0].incarnation, true))
		require.Error(c, servers[0].WaitUntilConfirmed(c.Context()))
		require.NoError(c, <-firstResult)
	})
}

func TestLeaseThatOnlyDatagramsRenewIsConfirmed(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startOwner()[0]
		c.fabric.SetRefusing("p1:1", true)
		for range 20 {
			require.NoError(c, server.WaitUntilConfirmed(c.Context()))
		}
	})
}
