package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// All clocks of the test have one rate, so the lessee's lease is stretched by
// the difference of rates that docs/guarantees.md allows.
func TestLeaseOnASlowClockEndsBeforeItsConfirmedExpiry(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startValidServer("s")
		c.fabric.Isolate("s")
		start, validDuration := time.Now(), make(chan time.Duration)
		go func() {
			for server.IsValid() {
				time.Sleep(time.Millisecond)
			}
			validDuration <- time.Since(start)
		}()
		c.expireServer(server)
		confirmedDuration := time.Since(start)
		require.Less(c, <-validDuration*105/100, confirmedDuration)
	})
}
