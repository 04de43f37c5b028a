package wal

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// appendUnacknowledgedRecord adds a record that only the first two active replicas receive.
func (l *testLog) appendUnacknowledgedRecord() {
	active := l.listActiveNodes()
	l.cluster.fabric.Block(active[0].name, active[2].name)
	require.NoError(l.cluster, l.appendRecord(100))
	time.Sleep(10 * time.Millisecond)
}

func TestRecoveryOfALongTailCopiesOnlyItsUnacknowledgedEnd(t *testing.T) {
	runCluster(t, 8, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		log.writeRecords(100, 10_000)
		active := log.listActiveNodes()
		log.appendUnacknowledgedRecord()
		c.fabric.Isolate(active[0].name)
		c.fenceNode(active[0])
		start := time.Now()
		require.NoError(c, log.recoverLog())
		require.Less(c, time.Since(start), 10*time.Millisecond)

		segments, copies := log.inspectCopies()
		require.Len(c, segments, 2)
		require.Subset(c, c.findNodes(segments[0].ServerIds), active)
		require.Len(c, copies.listHolders(segments[0].ServerIds, getSpan(segments[0])), 2)
		require.Equal(c, log.positions[100], segments[1].StartPosition)
		require.Len(c, copies.listHolders(segments[1].ServerIds, getSpan(segments[1])), 3)

		// Every record survives the loss of the two disks that recovery relied on.
		c.killNode(active[1])
		c.killNode(active[2])
		c.fabric.Heal()
		require.Len(c, log.requireRecovery(), 101)
	})
}

func TestLongTailWithTwoCopiesOfItsEndGetsAThird(t *testing.T) {
	runCluster(t, 8, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		log.writeRecords(100, 10_000)
		c.nodes[0].delaySyncs(func() time.Duration { return time.Second })
		require.NoError(c, log.appendRecord(100))
		time.Sleep(10 * time.Millisecond)
		c.cutPower(c.nodes[0])
		c.fenceNode(c.nodes[0])
		require.Len(c, log.requireRecovery(), 101)
		segments, copies := log.inspectCopies()
		last := segments[len(segments)-1]
		require.Len(c, copies.listHolders(last.ServerIds, getSpan(last)), 3)
	})
}

func TestLongTailWithOneLiveCopyIsCopiedWhole(t *testing.T) {
	runCluster(t, 8, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		log.writeRecords(100, 10_000)
		for _, node := range log.listActiveNodes()[:2] {
			c.killNode(node)
			c.fenceNode(node)
		}
		require.Len(c, log.requireRecovery(), 100)
		require.Equal(c, 3, log.countCopies())
	})
}

func TestSilentSpareReplicaDoesNotDelayRecovery(t *testing.T) {
	runCluster(t, 8, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		log.writeRecords(100, 10_000)
		active := log.listActiveNodes()
		log.appendUnacknowledgedRecord()
		others := slices.DeleteFunc(c.findNodes(listTailServers(log.getStoredState())), func(node *testNode) bool { return slices.Contains(active, node) })
		c.fabric.Isolate(others[0].name)
		c.killNode(active[0])
		c.fenceNode(active[0])
		start := time.Now()
		require.NoError(c, log.recoverLog())
		require.Less(c, time.Since(start), sealGracePeriod/2)
		require.Len(c, log.requireRecovery(), 101)
	})
}

func TestCopyToASilentServerEndsWithItsFence(t *testing.T) {
	runCluster(t, 4, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		log.writeRecords(10, 100)
		active := log.listActiveNodes()
		c.killNode(active[0])
		c.fenceNode(active[0])
		require.NoError(c, c.metadata.MarkExpired(c.Context(), log.incarnation))
		c.fabric.Isolate(active[1].name)
		time.AfterFunc(100*time.Millisecond, func() { c.fenceNode(active[1]) })
		start := time.Now()
		require.NoError(c, log.recoverLog())
		require.Less(c, time.Since(start), 110*time.Millisecond)
		require.Len(c, log.requireRecovery(), 10)
	})
}

// freezeEntry returns a mirror of the log's record that misses all later commits.
func (l *testLog) freezeEntry() func() *metastore.Entry {
	entry, err := metastore.GetEntry(l.cluster.Context(), l.cluster.coordinator.Metastore, formatStateKey(l.incarnation))
	require.NoError(l.cluster, err)
	return func() *metastore.Entry { return entry }
}

func TestRecoveryDuringFenceOffersNoStateThatTheMirrorHasReplaced(t *testing.T) {
	runCluster(t, 5, 1, func(c *testCluster) {
		log, fenced := c.startLog(c.nodes[0]), make(chan struct{})
		log.writeRecords(10, 100)
		c.killNode(c.nodes[0])
		mirrors := []func() *metastore.Entry{log.freezeEntry()}
		require.NoError(c, log.commitState(c.Context(), log.getStoredState()))
		mirrors = append(mirrors, log.freezeEntry())
		c.fenceNode(c.nodes[0])
		close(fenced)
		getEntry := func() (entry *metastore.Entry) {
			entry, mirrors = mirrors[0](), mirrors[1:]
			return entry
		}
		require.False(c, RecoverDuringFence(c.Context(), c.coordinator, log.incarnation, getEntry, fenced, func(*pb.LogState, *metastore.Txn) bool {
			require.Fail(c, "a stale state was offered")
			return false
		}))
		require.Len(c, log.requireRecovery(), 10)
	})
}

func TestRecoveryFromAMirrorWithoutTheLastSegmentsLosesNoRecord(t *testing.T) {
	runCluster(t, 6, 1, func(c *testCluster) {
		log, fenced := c.startLog(c.nodes[0]), make(chan struct{})
		log.writeRecords(10, 100)
		getStaleEntry := log.freezeEntry()
		for range 3 {
			node := log.listActiveNodes()[1]
			c.killNode(node)
			c.fenceNode(node)
			time.Sleep(time.Second) // The writer refuses appends until it has registered another segment.
			log.writeRecords(10, 100)
			c.startNode(node)
		}
		c.killNode(c.nodes[0])
		c.fenceNode(c.nodes[0])
		close(fenced)
		offerCount := 0
		require.False(c, RecoverDuringFence(c.Context(), c.coordinator, log.incarnation, getStaleEntry, fenced, func(_ *pb.LogState, txn *metastore.Txn) bool {
			offerCount++
			result, err := metastore.CommitTxn(c.Context(), c.coordinator.Metastore, txn)
			require.NoError(c, err)
			return result.Committed
		}))
		require.Equal(c, 1, offerCount)
		require.Len(c, log.requireRecovery(), 40)
	})
}

func TestRecoveryDuringFenceStoresNothingForALiveIncarnation(t *testing.T) {
	runCluster(t, 5, 1, func(c *testCluster) {
		log, fenced := c.startLog(c.nodes[0]), make(chan struct{})
		log.writeRecords(10, 100)
		close(fenced)
		require.False(c, RecoverDuringFence(c.Context(), c.coordinator, log.incarnation, log.freezeEntry(), fenced, nil))
		require.False(c, log.getStoredState().IsFinal)

		c.fenceNode(c.nodes[0])
		require.True(c, RecoverDuringFence(c.Context(), c.coordinator, log.incarnation, log.freezeEntry(), fenced, nil))
		require.Len(c, log.requireRecovery(), 10)
	})
}

func TestRecoveryDuringFenceDoesNotWaitForTheSilentWriter(t *testing.T) {
	runCluster(t, 4, 1, func(c *testCluster) {
		c.killNode(c.nodes[3])
		c.fenceNode(c.nodes[3])
		log, fenced := c.startLog(c.nodes[0]), make(chan struct{})
		log.writeRecords(10, 100)
		c.fabric.Isolate(c.nodes[0].name)
		c.killNode(c.nodes[0])
		c.startNode(c.nodes[3]) // It is in no open segment, so only two servers answer the seal.
		getEntry, start := log.freezeEntry(), time.Now()
		time.AfterFunc(5*time.Millisecond, func() {
			c.fenceNode(c.nodes[0])
			close(fenced)
		})
		require.True(c, RecoverDuringFence(c.Context(), c.coordinator, log.incarnation, getEntry, fenced, nil))
		require.Less(c, time.Since(start), sealGracePeriod)
		require.Len(c, log.requireRecovery(), 10)
	})
}

func TestRecoveryDuringFenceYieldsToALateCommitOfTheWriter(t *testing.T) {
	runCluster(t, 5, 1, func(c *testCluster) {
		log, fenced := c.startLog(c.nodes[0]), make(chan struct{})
		log.writeRecords(10, 100)
		c.killNode(c.nodes[0])
		time.AfterFunc(100*time.Millisecond, func() {
			defer close(fenced)
			assert.NoError(c, log.commitState(c.Context(), log.getStoredState()))
			c.fenceNode(c.nodes[0])
		})
		require.False(c, RecoverDuringFence(c.Context(), c.coordinator, log.incarnation, log.freezeEntry(), fenced, nil))
		require.Len(c, log.requireRecovery(), 10)
	})
}

func TestRecoveryDoesNotWaitForRecordsThatOnlyTheFencedWriterHolds(t *testing.T) {
	runCluster(t, 8, 1, func(c *testCluster) {
		writer := c.nodes[0]
		log := c.startLog(writer)
		log.writeRecords(10, 100)
		// The partition reaches the peers first, and the coordinator after the writer has answered its seal.
		for _, peer := range c.nodes[1:] {
			c.fabric.Block(writer.name, peer.name)
			c.fabric.SetLinkDelay(peer.name, "coordinator", 5*time.Millisecond, 5*time.Millisecond)
		}
		require.NoError(c, log.appendRecord(100))
		time.Sleep(10 * time.Millisecond)
		c.fenceNode(writer)
		time.AfterFunc(4*time.Millisecond, func() { c.fabric.Isolate(writer.name) })
		startTime := time.Now()
		require.NoError(c, log.recoverLog())
		require.Less(c, time.Since(startTime), 100*time.Millisecond)
		require.Len(c, log.requireRecovery(), 10)
		require.Equal(c, 3, log.countCopies())
	})
}
