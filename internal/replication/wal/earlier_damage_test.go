package wal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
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

// A writer of release 0.4.0 stores no disk ids, and its peers outlive the start that sees the damage.
func TestEarlierJournalDamageBlocksNoLaterSegmentWithoutDiskIDs(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		log, damaged := c.crashAfterTenRecords(), c.nodes[0]
		updateMembers := func(update func(member *pb.SegmentReplica)) {
			state, err := c.coordinator.getState(c.Context(), log.incarnation)
			require.NoError(c, err)
			for _, member := range state.OpenSegments[0].Replicas {
				update(member)
			}
			_, _, err = c.coordinator.swapState(c.Context(), log.incarnation, state)
			require.NoError(c, err)
		}
		updateMembers(func(member *pb.SegmentReplica) { member.DiskId = 0 })
		c.zeroJournal(damaged, 10*testEntryBytes, testEntryBytes) // the end mark
		c.startNode(damaged)
		c.declareGone(c.nodes[1:]...)
		c.requireAwaited(log.recoverLog(), c.nodes[1:]...)

		updateMembers(func(member *pb.SegmentReplica) {
			if member.ServerId == damaged.record.Id {
				member.ProcessId = damaged.record.ProcessId
			}
		})
		c.restartNode(damaged, nil)
		time.Sleep(time.Second) // The former connection ends.
		require.Len(c, log.requireRecovery(), 10)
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
