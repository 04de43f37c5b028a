package wal

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

// rejoinNode gives the running process of a fenced node a new incarnation.
func (c *testCluster) rejoinNode(node *testNode) {
	var err error
	node.record, err = c.metadata.RegisterServer(c.Context(), &pb.Server{
		Name: node.name, MachineId: node.name, PeerAddress: node.record.PeerAddress, ProcessId: node.record.ProcessId, DiskId: node.record.DiskId,
	})
	require.NoError(c, err)
	c.publishDirectory()
}

// fenceWriterWithLongerCopy adds a record that only the writer on the first node holds, and fences it. Its store answers first.
func (l *testLog) fenceWriterWithLongerCopy() {
	c := l.cluster
	for _, peer := range c.nodes[1:] {
		c.fabric.Block(c.nodes[0].name, peer.name)
		c.fabric.SetLinkDelay(peer.name, "coordinator", 2*time.Millisecond, 2*time.Millisecond)
	}
	require.NoError(c, l.appendRecord(100))
	time.Sleep(10 * time.Millisecond)
	c.fenceNode(c.nodes[0])
	l.abortWriter()
}

func TestRecoveryKeepsAcknowledgedRecordsThatOnlyFencedServersSupply(t *testing.T) {
	faults := map[string]func(c *testCluster, peer *testNode, oldDisk *memfs.FS){
		"old disks":      func(c *testCluster, peer *testNode, oldDisk *memfs.FS) { c.restartNode(peer, oldDisk) },
		"empty disks":    func(c *testCluster, peer *testNode, _ *memfs.FS) { c.restartNode(peer, memfs.New()) },
		"corrupt copies": func(c *testCluster, peer *testNode, _ *memfs.FS) { c.corruptJournal(peer, 1500) },
		"only spares are live": func(c *testCluster, peer *testNode, _ *memfs.FS) {
			c.killNode(peer)
			c.fenceNode(peer)
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 8, 1, func(c *testCluster) {
				log := c.startLog(c.nodes[0])
				log.writeRecords(1, 1000)
				peers := log.listActiveNodes()[1:]
				oldDisks := []*memfs.FS{peers[0].disk.Clone(), peers[1].disk.Clone()}
				log.mutex.Lock()
				log.announcer.announcedPosition = math.MaxUint64 // No store learns that the next record is acknowledged.
				log.mutex.Unlock()
				log.writeRecords(1, 1000)
				log.abortWriter()
				c.fenceNode(c.nodes[0])
				for index, peer := range peers {
					injectFault(c, peer, oldDisks[index])
				}
				require.Len(c, log.requireRecovery(), 2)
				require.False(c, log.getStoredState().MayHaveLostRecords)
			})
		})
	}
}

func TestDiscardedRecordDoesNotReturnWithItsHolder(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		log.writeRecords(10, 100)
		c.killNode(c.nodes[2])
		require.NoError(c, log.appendRecord(100))
		time.Sleep(10 * time.Millisecond)
		log.fenceWriterWithLongerCopy()
		c.fenceNode(c.nodes[2])
		require.NoError(c, c.metadata.MarkExpired(c.Context(), log.incarnation))
		require.NoError(c, log.recoverLog())
		_, err := log.replayLog()
		require.ErrorContains(c, err, "sequence=11 is undecided")

		c.rejoinNode(c.nodes[0])
		c.startNode(c.nodes[2])
		require.Len(c, log.requireRecovery(), 11)
	})
}

func TestRecoveryWithAShorterEndYieldsToAnEarlierCommit(t *testing.T) {
	runCluster(t, 5, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		log.writeRecords(10, 100)
		log.fenceWriterWithLongerCopy()
		var offered *pb.LogState
		require.NoError(c, RecoverAndCommit(c.Context(), c.coordinator, log.incarnation, func(state *pb.LogState, txn *metastore.Txn) bool {
			offered = state
			c.rejoinNode(c.nodes[0])
			require.NoError(c, log.recoverLog())
			result, err := metastore.CommitTxn(c.Context(), c.coordinator.Metastore, txn)
			require.NoError(c, err)
			return result.Committed
		}))
		require.Equal(c, log.positions[10], offered.ClosedPosition)
		require.Len(c, log.requireRecovery(), 11)
		require.False(c, NewReader(c.coordinator, processors.NewLimiter()).HasSameRecords(c.Context(), log.incarnation, offered))
	})
}
