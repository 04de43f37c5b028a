package wal

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

func (c *testCluster) declareGone(nodes ...*testNode) {
	for _, node := range nodes {
		require.NoError(c, c.metadata.UpdateServer(c.Context(), node.record.Id, func(server *pb.Server) error {
			server.IsDeclaredGone = true
			return nil
		}))
	}
	c.publishDirectory()
}

func TestUndecidedTailHidesNoReplacedDisk(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		log, full := c.crashAfterTenRecords(), c.nodes[1]
		state, err := c.coordinator.getState(c.Context(), log.incarnation)
		require.NoError(c, err)
		for _, member := range state.OpenSegments[0].Replicas {
			member.DiskId = 0 // as a writer of release 0.4.0 stores it
		}
		_, _, err = c.coordinator.swapState(c.Context(), log.incarnation, state)
		require.NoError(c, err)
		full.disk = memfs.New()
		full.disk.SetCapacity(0)
		for _, node := range c.nodes {
			c.startNode(node)
		}
		require.NoError(c, log.recoverLog())
		require.NotNil(c, log.getStoredState().UndecidedTail)

		originalDisk := c.nodes[0].disk.Clone()
		c.restartNode(c.nodes[0], memfs.New())
		c.restartNode(c.nodes[2], memfs.New())
		full.disk.SetCapacity(1 << 40)
		time.Sleep(time.Second) // The former connections end.
		c.requireAwaited(log.recoverLog(), c.nodes...)
		c.restartNode(c.nodes[0], originalDisk)
		time.Sleep(time.Second)
		require.Len(c, log.requireRecovery(), 10)
	})
}

func TestAnswersFromThreeNewDisksDecideNothing(t *testing.T) {
	for name, hasDiskIDs := range map[string]bool{"current writer": true, "writer of release 0.4.0": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 1, func(c *testCluster) {
				log := c.startLog(c.nodes[0])
				log.writeRecords(10, 100)
				var originalDisks []*memfs.FS
				for _, node := range c.nodes {
					c.killNode(node)
					c.fenceNode(node)
					originalDisks = append(originalDisks, node.disk)
				}
				state, err := c.coordinator.getState(c.Context(), log.incarnation)
				require.NoError(c, err)
				for _, segment := range state.OpenSegments {
					for _, member := range segment.Replicas {
						if require.NotZero(c, member.DiskId); !hasDiskIDs {
							member.DiskId = 0
						}
					}
				}
				_, _, err = c.coordinator.swapState(c.Context(), log.incarnation, state)
				require.NoError(c, err)

				for _, node := range c.nodes {
					node.disk = memfs.New()
					c.startNode(node)
				}
				c.requireAwaited(log.recoverLog(), c.nodes...)
				c.restartNode(c.nodes[1], originalDisks[1])
				time.Sleep(time.Second) // The former connection ends.
				c.requireAwaited(log.recoverLog(), c.nodes[0], c.nodes[2])
				c.restartNode(c.nodes[2], originalDisks[2])
				time.Sleep(time.Second)
				require.Len(c, log.requireRecovery(), 10)
			})
		})
	}
}

func TestSpareThatIsListedAsAHolderIsNoCopy(t *testing.T) {
	runCluster(t, 4, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		log.writeRecords(10, 100)
		holders := log.listActiveNodes()
		spare := c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return !slices.Contains(holders, node) })]
		stopNodes := func(nodes ...*testNode) {
			for _, node := range nodes {
				c.killNode(node)
				c.fenceNode(node)
			}
		}
		requireNoCopy := func() {
			copyCount, err := CountRemainingCopies(c.Context(), c.coordinator, log.incarnation, func(serverID uint64) bool { return serverID != spare.record.Id })
			require.NoError(c, err)
			require.Zero(c, copyCount)
		}
		stopNodes(holders[0], spare)
		require.NoError(c, c.metadata.MarkExpired(c.Context(), log.incarnation))
		require.NoError(c, log.recoverLog())
		require.Contains(c, log.getStoredState().ClosedSegments[0].ServerIds, spare.record.Id)
		stopNodes(holders[1:]...)
		requireNoCopy()
		c.startNode(spare)
		requireNoCopy()

		c.declareGone(holders...)
		require.NoError(c, log.recoverLog())
		c.startNode(holders[1])
		require.Len(c, log.requireRecovery(), 10)
	})
}

func TestGoneServerIsNotAwaitedBesideTwoOriginalDisks(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		log.writeRecords(10, 100)
		c.killNode(c.nodes[0])
		c.fenceNode(c.nodes[0])
		c.restartNode(c.nodes[1], nil)
		c.restartNode(c.nodes[2], nil)
		require.NoError(c, c.metadata.MarkExpired(c.Context(), log.incarnation))
		c.requireAwaited(log.recoverLog(), c.nodes[0])
		c.declareGone(c.nodes[0])
		require.Len(c, log.requireRecovery(), 10)
	})
}

// testEntryBytes is the size of each journal entry of crashAfterTenRecords.
const testEntryBytes = 28 + logstore.RecordHeaderBytes + 100

// crashAfterTenRecords stops all nodes after the returned log has acknowledged 10 entries.
func (c *testCluster) crashAfterTenRecords() *testLog {
	log := c.startLog(c.nodes[0])
	for range 10 {
		log.writeRecords(1, 100)
	}
	for _, node := range c.nodes {
		c.killNode(node)
		c.fenceNode(node)
	}
	require.NoError(c, c.metadata.MarkExpired(c.Context(), log.incarnation))
	return log
}

// crashWithDamagedRecord is crashAfterTenRecords, but restarts the first node with an inverted
// byte at entryOffset in the entry at recordIndex.
func (c *testCluster) crashWithDamagedRecord(recordIndex int, entryOffset int64) *testLog {
	log := c.crashAfterTenRecords()
	c.corruptJournal(c.nodes[0], int64(recordIndex)*testEntryBytes+entryOffset)
	c.startNode(c.nodes[0])
	return log
}

// The sole disk has dropped its last write, and looks intact.
func TestSoleOriginalDiskNeedsAnAcceptedLoss(t *testing.T) {
	crashWithRevertedEntry := func(c *testCluster) *testLog {
		log := c.crashAfterTenRecords()
		c.revertTenthEntry(c.nodes[0])
		c.startNode(c.nodes[0])
		return log
	}
	t.Run("gone servers", func(t *testing.T) {
		runCluster(t, 3, 1, func(c *testCluster) {
			log := crashWithRevertedEntry(c)
			c.declareGone(c.nodes[1:]...)
			c.requireAwaited(log.recoverLog(), c.nodes[1:]...)
			copyCount, err := CountRemainingCopies(c.Context(), c.coordinator, log.incarnation, func(serverID uint64) bool { return serverID != c.nodes[0].record.Id })
			require.NoError(c, err)
			require.Zero(c, copyCount)
			c.startNode(c.nodes[1])
			require.Len(c, log.requireRecovery(), 10)
		})
	})
	t.Run("replaced disks", func(t *testing.T) {
		runCluster(t, 3, 1, func(c *testCluster) {
			log := crashWithRevertedEntry(c)
			accepted := Acceptance{MaxIncarnation: math.MaxUint64}
			for _, node := range c.nodes[1:] {
				node.disk = memfs.New()
				c.startNode(node)
				accepted.ServerIDs = append(accepted.ServerIDs, node.record.Id)
			}
			var awaited *AwaitError
			require.ErrorAs(c, log.recoverLog(), &awaited)
			require.ElementsMatch(c, accepted.ServerIDs, awaited.LackingIDs)
			hasDropped, err := DropMissingRecords(c.Context(), c.coordinator, log.incarnation, accepted)
			require.NoError(c, err)
			require.True(c, hasDropped)
			require.True(c, log.getStoredState().IsFinal)
		})
	})
}

// crashWithTwoDamagedDisks applies damage to the first two nodes of a log with 10 records, and
// restarts them. It requires that the third is awaited although it is declared gone, and that no record is lost.
func (c *testCluster) crashWithTwoDamagedDisks(damage func(*testNode)) {
	log := c.crashAfterTenRecords()
	for _, node := range c.nodes[:2] {
		damage(node)
		c.startNode(node)
	}
	c.declareGone(c.nodes[2])
	c.requireAwaited(log.recoverLog(), c.nodes[2])
	c.startNode(c.nodes[2])
	require.Len(c, log.requireRecovery(), 10)
}

// The entry is zeroed, so that the later records are its only evidence.
func TestGapInBothOriginalCopiesNeedsAnAcceptedLoss(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		c.ignoresUnattributedDamage = true
		c.crashWithTwoDamagedDisks(func(node *testNode) { c.zeroJournal(node, 3*testEntryBytes, testEntryBytes) })
	})
}

func TestLastEntryWithoutItsHeaderNeedsAnAcceptedLoss(t *testing.T) {
	for entryOffset := range int64(24) { // The marker, the incarnation and the position.
		runCluster(t, 3, 1, func(c *testCluster) {
			c.crashWithTwoDamagedDisks(func(node *testNode) { c.corruptJournal(node, 9*testEntryBytes+entryOffset) })
		})
	}
}

func TestLastEntryThatIsDamagedOnTwoDisksNeedsAnAcceptedLoss(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		log := c.crashWithDamagedRecord(9, 80)
		c.corruptJournal(c.nodes[1], 9*testEntryBytes+90)
		c.startNode(c.nodes[1])
		c.declareGone(c.nodes[2])
		c.requireAwaited(log.recoverLog(), c.nodes[2])
		c.startNode(c.nodes[2])
		require.Len(c, log.requireRecovery(), 10)
	})
}

// revertTenthEntry restores the journal's contents before that append, which end with an 8-byte marker.
func (c *testCluster) revertTenthEntry(node *testNode) {
	c.zeroJournal(node, 9*testEntryBytes+8, testEntryBytes)
}

func (c *testCluster) zeroJournal(node *testNode, offset, sizeBytes int64) {
	names, err := node.disk.ListDirectory(testDirectory)
	require.NoError(c, err)
	require.Len(c, names, 1)
	file, err := node.disk.OpenFile(testDirectory + "/" + names[0])
	require.NoError(c, err)
	_, err = file.WriteAt(make([]byte, sizeBytes), offset)
	require.NoError(c, err)
}

func TestTornLastEntryBesideAnIntactCopyNeedsNoAcceptedLoss(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		log := c.crashWithDamagedRecord(9, 80)
		c.revertTenthEntry(c.nodes[1])
		c.startNode(c.nodes[1])
		c.declareGone(c.nodes[2])
		require.NoError(c, log.recoverLog())
	})
}

func TestZeroedLastEntryNeedsAnAcceptedLoss(t *testing.T) {
	for _, zeroed := range []struct{ offset, sizeBytes int64 }{{9 * testEntryBytes, testEntryBytes}, {9 * testEntryBytes, 512}, {9*testEntryBytes + 8, 60}, {0, 4096}} {
		runCluster(t, 3, 1, func(c *testCluster) {
			c.crashWithTwoDamagedDisks(func(node *testNode) { c.zeroJournal(node, zeroed.offset, zeroed.sizeBytes) })
		})
	}
}

func TestPlainDeclarationRecordsNoLoss(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		log := c.crashAfterTenRecords()
		c.startNode(c.nodes[1])
		c.startNode(c.nodes[2])
		c.declareGone(c.nodes[0])
		require.Len(c, log.requireRecovery(), 10)
		require.False(c, hasAcceptedLoss(log.getStoredState()))
		require.True(c, log.getStoredState().HasUnconfirmedEnd)
	})
}
