package wal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

func TestEarlierJournalDamageBlocksNoLaterLog(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		earlierLog := c.crashWithZeroedEntry(9)
		c.startNode(c.nodes[1])
		c.startNode(c.nodes[2])
		require.Len(c, earlierLog.requireRecovery(), 10)

		laterLog := c.crashAfterTenRecords()
		c.startNode(c.nodes[0])
		c.declareGone(c.nodes[1:]...)
		time.Sleep(time.Second) // The connections of the earlier recovery end.
		require.Len(c, laterLog.requireRecovery(), 10)
	})
}

func TestTornWriteBesideReplacedDisksNeedsNoAcceptedLoss(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runCluster(t, 3, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		log.writeRecords(10, 100)
		c.nodes[0].delaySyncs(func() time.Duration { return time.Second })
		require.NoError(c, log.appendRecord(20_000))
		time.Sleep(10 * time.Millisecond)
		for _, node := range c.nodes {
			c.cutPower(node)
		}
		c.nodes[1].disk, c.nodes[2].disk = memfs.New(), memfs.New()
		for _, node := range c.nodes {
			c.startNode(node)
		}
		require.NotZero(c, c.nodes[0].tornProcessCount)
		openbug.RequireCorrect(c, log.recoverLog() == nil, "the log awaits an accepted loss because of a write that was never acknowledged")
		require.Len(c, log.requireRecovery(), 10)
	})
}
