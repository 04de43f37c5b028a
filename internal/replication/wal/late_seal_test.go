package wal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// See journal/bug-L420-copy-counts-as-seal.md.
func TestCopyToAReplicaIsNoAnswerToItsSeal(t *testing.T) {
	runCluster(t, 4, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		active := log.listActiveNodes()
		log.writeRecords(5, 1000)
		active[0].delaySyncs(func() time.Duration { return 10 * time.Millisecond })
		require.NoError(c, log.appendRecord(1000))
		time.Sleep(5 * time.Millisecond)
		c.fabric.Block(active[0].name, active[1].name) // withholds the acknowledged position
		log.waitUntilAcknowledged()
		c.killNode(active[0])
		c.fenceNode(active[0])
		c.corruptJournal(active[1], 6000) // in the sixth record
		// The only intact replica answers its seal after the recovery has begun to copy.
		c.fabric.Block("coordinator", active[2].name)
		time.AfterFunc(2*sealGracePeriod, c.fabric.Heal)

		require.NoError(c, log.recoverLog())
		require.Len(c, log.requireRecovery(), 6)
	})
}
