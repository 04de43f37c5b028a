package wal

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

func TestEarlierJournalDamageBlocksNoLaterLog(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		earlierLog := c.crashAfterTenRecords()
		c.zeroJournal(c.nodes[0], 9*testEntryBytes, testEntryBytes)
		c.zeroJournal(c.nodes[1], 9*testEntryBytes, testEntryBytes)
		for _, node := range c.nodes {
			c.startNode(node)
		}
		require.Len(c, earlierLog.requireRecovery(), 10)

		laterLog := c.crashAfterTenRecords()
		c.startNode(c.nodes[0])
		c.startNode(c.nodes[1])
		c.declareGone(c.nodes[2])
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
		for _, node := range c.nodes[:2] {
			c.zeroJournal(node, 10*testEntryBytes, testEntryBytes) // the end mark
			c.startNode(node)
		}
		c.declareGone(c.nodes[2])
		c.requireAwaited(log.recoverLog(), c.nodes[2])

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

// An acknowledged write with a zeroed sector leaves the same disks.
func TestTornWritesBesideAReplacedDiskNeedAnAcceptedLoss(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		log := c.crashAfterTenRecords()
		for _, node := range c.nodes[:2] {
			c.zeroJournal(node, 10*testEntryBytes, testEntryBytes) // The next write has torn the end mark.
		}
		c.nodes[2].disk = memfs.New()
		for _, node := range c.nodes {
			c.startNode(node)
		}
		c.requireAwaited(log.recoverLog(), c.nodes[2])
		_, err := DropMissingRecords(c.Context(), c.coordinator, log.incarnation, Acceptance{ServerIDs: []uint64{c.nodes[2].record.Id}, MaxIncarnation: math.MaxUint64})
		require.NoError(c, err)
		require.Len(c, log.requireRecovery(), 10)
	})
}
