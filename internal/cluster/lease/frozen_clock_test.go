package lease

import (
	"testing"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

// The clocks of a test cannot stop, so the lease is checked at the uptime that a resumed machine would read.
func TestLeaseOnAFrozenClockEndsBeforeItsConfirmedExpiry(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runCluster(t, func(c *testCluster) {
		server := c.startValidServer("s")
		c.fabric.Isolate("s")
		frozenUptime := clock.GetUptime()
		c.expireServer(server)
		openbug.RequireCorrect(c, !server.isValidAt(frozenUptime), "the lease is valid at the frozen uptime, %v before its confirmed expiry", clock.GetUptime()-frozenUptime)
	})
}
