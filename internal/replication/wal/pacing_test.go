package wal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/background"
)

func TestRepairIsPaced(t *testing.T) {
	runCluster(t, 4, 1, func(c *testCluster) {
		budget := background.NewBudget(0)
		c.nodes[0].environment.Background = budget
		log := c.startLog(c.nodes[0])
		log.writeRecords(300, 100<<10)
		time.Sleep(time.Second)
		holder := c.findNodes(log.getStoredState().ClosedSegments[0].ServerIds)[1]
		c.killNode(holder)
		c.fenceNode(holder)
		c.waitUntil("a repair", func() bool { return log.GetCounters().RepairedBytes > 0 })
		_, grantedBytes := budget.GetCounters()
		require.GreaterOrEqual(c, grantedBytes, log.GetCounters().RepairedBytes/2)
	})
}
