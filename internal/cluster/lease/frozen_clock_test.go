package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
)

// The clocks of a test cannot stop, so the lease is checked at the uptime that a resumed machine would read.
func TestLeaseThatIsValidOnAFrozenClockIsNotConfirmed(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startValidServer("s")
		require.NoError(c, server.WaitUntilConfirmed(c.Context()))
		c.fabric.Isolate("s")
		frozenUptime := clock.GetUptime()
		c.expireServer(server)
		require.True(c, server.isValidAt(frozenUptime))
		start := time.Now()
		require.ErrorIs(c, server.WaitUntilConfirmed(c.Context()), errUnconfirmed)
		require.InDelta(c, confirmationTimeout, time.Since(start), float64(minSilenceTimeout), "in simulated time")
		c.fabric.Heal()
		require.ErrorIs(c, server.WaitUntilConfirmed(c.Context()), errUnconfirmed)
	})
}
