package lease

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConfirmationNeedsALaterAnswerOfAQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		silentHosts []string
		maxDelay    time.Duration // zero if no quorum remains
	}{
		"no fault":                    {nil, 2 * time.Millisecond},
		"one segment":                 {append([]string{"p1", "p2"}, grantorHosts...), 2 * time.Millisecond},
		"two coordinators":            {slices.Concat(serverHosts[1:], grantorHosts[:1]), 3 * tickInterval},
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
				for range 5 {
					ctx, cancel := context.WithTimeout(c.Context(), max(test.maxDelay, 100*time.Millisecond))
					start := time.Now()
					err := server.WaitUntilConfirmed(ctx)
					cancel()
					if test.maxDelay == 0 {
						require.Error(c, err)
					} else {
						require.NoError(c, err)
						require.LessOrEqual(c, time.Since(start), test.maxDelay, "in simulated time")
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
