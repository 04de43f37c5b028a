package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

func TestEarlierJournalDamageBlocksNoLaterLog(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runCluster(t, 3, 1, func(c *testCluster) {
		earlierLog := c.crashWithZeroedEntry(9)
		c.startNode(c.nodes[1])
		c.startNode(c.nodes[2])
		require.Len(c, earlierLog.requireRecovery(), 10)

		laterLog := c.crashAfterTenRecords()
		c.startNode(c.nodes[0])
		c.declareGone(c.nodes[1:]...)
		err := laterLog.recoverLog()
		if err != nil { // The first attempt can use the earlier recovery's closed connection.
			err = laterLog.recoverLog()
		}
		openbug.RequireCorrect(c, err == nil, "the log awaits an accepted loss because of damage in a file that precedes it")
		require.Len(c, laterLog.requireRecovery(), 10)
	})
}
