package wal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestRecordsWrittenWithinOneRackSurviveItsLoss(t *testing.T) {
	runCluster(t, 6, 1, func(c *testCluster) {
		// The other machines have no rack, so each is one of its own.
		rack := c.nodes[:3]
		c.setRack(rack, "first")
		for _, node := range c.nodes[3:] {
			c.killNode(node)
			c.fenceNode(node)
		}
		log := c.startLog(c.nodes[0])
		log.writeRecords(10, 100)
		for _, node := range c.nodes[3:] {
			c.startNode(node)
		}
		require.Positive(c, log.CountRackViolations())
		c.waitUntil("no segment violates the racks", func() bool { return log.CountRackViolations()+log.GetHealth().UnderReplicatedCount == 0 })
		log.writeRecords(10, 100)
		for _, node := range rack {
			c.killNode(node)
			c.fenceNode(node)
		}
		log.abortWriter()
		require.NoError(c, log.recoverLog())
		sequences, err := log.replayLog()
		require.NoError(c, err)
		require.Len(c, sequences, 20)
	})
}

func TestLogReturnsToTheSecondRackAfterAFailedProbe(t *testing.T) {
	runCluster(t, 4, 1, func(c *testCluster) {
		c.setRack(c.nodes[:3], "first")
		other := c.nodes[3]
		c.killNode(other)
		c.fenceNode(other)
		log := c.startLog(c.nodes[0])
		log.writeRecords(10, 100)
		c.fabric.Isolate(other.name)
		c.startNode(other)
		time.Sleep(probeTimeout + time.Second)
		c.fabric.Heal()
		require.Positive(c, log.CountRackViolations())
		require.Less(c, c.waitUntil("no segment violates the racks", func() bool { return log.CountRackViolations() == 0 }), 10*time.Second)
	})
}

// stallLogAtFullRack returns a fenced log whose last record c.nodes[3], the second rack, has no space for.
func (c *testCluster) stallLogAtFullRack() *testLog {
	c.setRack(c.nodes[:3], "first")
	c.publishDirectory()
	log := c.startLog(c.nodes[0])
	log.writeRecords(10, 100)
	c.nodes[3].disk.SetCapacity(0)
	for log.getAcknowledgedCount() == len(log.positions) { // The journal file has preallocated bytes.
		require.NoError(c, log.appendRecord(10<<10))
		time.Sleep(time.Second)
	}
	c.restartNode(c.nodes[0], nil)
	c.setRack(c.nodes[:1], "first")
	c.publishDirectory()
	return log
}

func (c *testCluster) requireSurvivalOfFirstRackLoss(log *testLog) {
	recovered := log.requireRecovery()
	for _, node := range c.nodes[:3] {
		c.killNode(node)
		c.fenceNode(node)
	}
	require.Equal(c, recovered, log.requireRecovery())
}

func TestRecoveryDiscardsTheRecordsThatAFullSecondRackLacks(t *testing.T) {
	for seed := range uint64(8) {
		runCluster(t, 4, seed, func(c *testCluster) {
			c.requireSurvivalOfFirstRackLoss(c.stallLogAtFullRack())
		})
	}
}

// A restarted process may have an old disk, so its lack of a record proves nothing.
func TestRecoveryLeavesUndecidedWhatARestartedFullSecondRackLacks(t *testing.T) {
	runCluster(t, 4, 1, func(c *testCluster) {
		other := c.nodes[3]
		oldDisk := other.disk.Clone()
		log := c.stallLogAtFullRack()
		c.restartNode(other, oldDisk)
		other.disk.SetCapacity(0)
		require.NoError(c, log.recoverLog())
		require.NotNil(c, log.getStoredState().UndecidedTail)

		other.disk.SetCapacity(1 << 30)
		require.Len(c, log.requireRecovery(), len(log.positions))
	})
}

// recoverBesideSilentRack returns a log after one recovery, which c.nodes[3], the live second rack, did not
// answer. That node has the 10 acknowledged records, and none of the pendingCount later ones.
func (c *testCluster) recoverBesideSilentRack(pendingCount int) *testLog {
	c.setRack(c.nodes[:3], "first")
	c.publishDirectory()
	log := c.startLog(c.nodes[0])
	log.writeRecords(10, 100)
	c.fabric.Isolate(c.nodes[3].name)
	for range pendingCount {
		require.NoError(c, log.appendRecord(100))
	}
	time.Sleep(time.Second)
	c.restartNode(c.nodes[0], nil)
	c.setRack(c.nodes[:1], "first")
	c.publishDirectory()
	require.NoError(c, log.recoverLog())
	return log
}

func TestRecoveryKeepsTheCopyOfASilentSecondRack(t *testing.T) {
	runCluster(t, 4, 1, func(c *testCluster) {
		log := c.recoverBesideSilentRack(0)
		require.True(c, log.getStoredState().IsFinal)
		c.fabric.Heal()
		c.requireSurvivalOfFirstRackLoss(log)
	})
}

func TestRecordInOneRackIsUndecidedUntilTheSilentRackIsDown(t *testing.T) {
	runCluster(t, 4, 1, func(c *testCluster) {
		log := c.recoverBesideSilentRack(1)
		require.NotNil(c, log.getStoredState().UndecidedTail)
		c.killNode(c.nodes[3])
		c.fenceNode(c.nodes[3])
		require.Len(c, log.requireRecovery(), 11)
	})
}

func TestRepairKeepsTheCopyOfALiveSecondRackThatMissesAnInspection(t *testing.T) {
	runCluster(t, 4, 1, func(c *testCluster) {
		c.setRack(c.nodes[:3], "first")
		c.publishDirectory()
		log := c.startLog(c.nodes[3])
		log.writeRecords(10, 100)
		require.NoError(c, log.closeWriter(c.Context()))
		c.restartNode(c.nodes[3], nil)
		c.fabric.Isolate(c.nodes[3].name)
		_, err := RepairLog(c.Context(), c.coordinator, log.incarnation)
		require.NoError(c, err)
		c.fabric.Heal()
		c.requireSurvivalOfFirstRackLoss(log)
	})
}

func (c *testCluster) setRack(nodes []*testNode, rack string) {
	for _, node := range nodes {
		require.NoError(c, c.metadata.UpdateServer(c.Context(), node.record.Id, func(server *pb.Server) error {
			server.Rack = rack
			return nil
		}))
	}
}
