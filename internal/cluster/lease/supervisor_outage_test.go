package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStoppedProcessKeepsItsLeaseWithoutACoordinatorMajority(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startLogServers()[0]
		c.startSupervisor(server, true)
		time.Sleep(time.Second)
		c.killProcess("metastore") // Its quorum needs two of the coordinators.
		c.killProcess("c1")
		c.killProcess("c2")
		resume := server.stopTicks()
		time.Sleep(2 * time.Second)
		require.False(c, server.IsValid())
		resume()
		time.Sleep(time.Second)
		require.True(c, server.IsValid())
	})
}

func TestStoppedProcessKeepsItsLeaseWhileGrantorsOutliveTheQuorum(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		server := c.startLogServers()[0]
		c.startSupervisor(server, true)
		time.Sleep(time.Second)
		c.killProcess("metastore")
		resume := server.stopTicks()
		time.Sleep(500 * time.Millisecond)
		resume()
		time.Sleep(time.Second)
		require.True(c, server.IsValid())
	})
}
