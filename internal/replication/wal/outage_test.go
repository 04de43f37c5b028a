package wal

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
)

// outageLease has coordinator contact until isCutOff is set.
type outageLease struct {
	fakeLease
	isCutOff atomic.Bool
}

func (l *outageLease) HasCoordinatorContact() bool { return !l.isCutOff.Load() }

// blockTxns delays the transactions that begin while isBlocked is set until released is closed.
func blockTxns(kv metastore.KV, isBlocked *atomic.Bool, released <-chan struct{}) metastore.KV {
	return memkv.InterceptTxns(kv, func(ctx context.Context, _ *metastore.Txn, commit func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
		if isBlocked.Load() {
			select {
			case <-released:
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		return commit()
	})
}

// newOutageLog returns a log of c.nodes[0] whose transactions are delayed as by blockTxns.
func (c *testCluster) newOutageLog(lease *outageLease, isBlocked *atomic.Bool, released <-chan struct{}) *testLog {
	node := c.nodes[0]
	node.environment.Metastore = blockTxns(c.serverKV, isBlocked, released)
	log := &testLog{cluster: c, incarnation: node.record.Incarnation, Writer: NewWriter(Config{
		Environment: node.environment, Incarnation: node.record.Incarnation, ServerID: node.record.Id, Store: node.store, Lease: lease,
	})}
	c.closers = append(c.closers, log.abortWriter)
	time.Sleep(time.Second)
	log.writeRecords(1, 100)
	return log
}

func TestLagAtTheStartOfACoordinatorOutageCostsNoSegment(t *testing.T) {
	for killedIndex := range 3 {
		runCluster(t, 4, 1, func(c *testCluster) {
			lease, isBlocked := &outageLease{}, &atomic.Bool{}
			log := c.newOutageLog(lease, isBlocked, nil)
			isBlocked.Store(true)
			time.AfterFunc(1500*time.Millisecond, func() { lease.isCutOff.Store(true) })
			lagging := log.listActiveNodes()[1]
			lagging.delaySyncs(func() time.Duration { return 400 * time.Millisecond })
			log.writeRecords(1, 100)
			lagging.disk.SetFault(nil)
			time.Sleep(5 * time.Second)
			c.killNode(c.nodes[1+killedIndex])
			require.NoError(c, log.appendRecord(100))
			time.Sleep(30 * time.Second)
			require.Equal(c, len(log.positions), log.getAcknowledgedCount(), "a record is unacknowledged after 30 s with three live servers")
		})
	}
}

// A commit that still succeeds can be the last one, so it keeps the suspect's segments too.
func TestCommitWithoutCoordinatorContactDropsNoSegment(t *testing.T) {
	for killedIndex := range 3 {
		runCluster(t, 4, 1, func(c *testCluster) {
			lease, isBlocked := &outageLease{}, &atomic.Bool{}
			log := c.newOutageLog(lease, isBlocked, nil)
			lease.isCutOff.Store(true)
			lagging := log.listActiveNodes()[1]
			lagging.delaySyncs(func() time.Duration { return 400 * time.Millisecond })
			log.writeRecords(1, 100)
			lagging.disk.SetFault(nil)
			time.Sleep(time.Second)
			isBlocked.Store(true)
			c.killNode(c.nodes[1+killedIndex])
			require.NoError(c, log.appendRecord(100))
			time.Sleep(30 * time.Second)
			require.Equal(c, len(log.positions), log.getAcknowledgedCount(), "a record is unacknowledged after 30 s with three live servers")
		})
	}
}

func TestLagWithoutCoordinatorsCostsNoSegment(t *testing.T) {
	for killedIndex := range 3 {
		runCluster(t, 4, 1, func(c *testCluster) {
			lease, node, outageEnd := &outageLease{}, c.nodes[0], make(chan struct{})
			log := c.newOutageLog(lease, &lease.isCutOff, outageEnd)
			segmentCount := len(lease.getSegments())

			lease.isCutOff.Store(true)
			lagging := log.listActiveNodes()[1]
			lagging.delaySyncs(func() time.Duration { return 400 * time.Millisecond })
			log.writeRecords(1, 100)
			lagging.disk.SetFault(nil)
			time.Sleep(5 * time.Second)
			require.Len(c, lease.getSegments(), segmentCount)
			c.killNode(c.nodes[1+killedIndex])
			for range 3 {
				require.Less(c, log.writeRecords(1, 100), 2*time.Second)
			}

			lease.isCutOff.Store(false)
			close(outageEnd)
			time.Sleep(time.Second)
			log.writeRecords(1, 100)
			log.abortWriter()
			c.fenceNode(c.nodes[1+killedIndex])
			c.fenceNode(node)
			require.NoError(c, c.metadata.MarkExpired(c.Context(), log.incarnation))
			require.Len(c, log.requireRecovery(), 6)
		})
	}
}

func TestSwitchesSendABatchToEachProcessOnce(t *testing.T) {
	runCluster(t, 4, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		for _, peer := range c.nodes[1:] {
			peer.delaySyncs(func() time.Duration { return 4 * time.Second })
		}
		require.Less(c, log.writeRecords(1, 100), 15*time.Second)
		require.Greater(c, log.GetCounters().SwitchCount, uint64(1))
		time.Sleep(time.Minute)
		for _, node := range c.nodes {
			require.LessOrEqual(c, node.store.GetCounters().AppendCount, uint64(1), node.name)
		}
	})
}

// The survivors cannot tell whether the writer had switched, so a recovery must await a spare.
func TestSurvivorsCannotTellWhetherASpareWasUsed(t *testing.T) {
	var survivorRanges [2][]any
	for usedCount := range 2 {
		runCluster(t, 5, 1, func(c *testCluster) {
			var isCutOff atomic.Bool
			c.nodes[0].environment.Metastore = blockTxns(c.serverKV, &isCutOff, nil)
			log := c.startLog(c.nodes[0])
			log.writeRecords(5, 100)
			time.Sleep(time.Second)
			survivors := log.listActiveNodes()[1:]
			failed := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return slices.Contains(survivors, node) })
			isCutOff.Store(true)
			for _, survivor := range survivors {
				c.fabric.Block(c.nodes[0].name, survivor.name)
			}
			log.writeRecords(usedCount, 100)
			for _, node := range failed {
				c.killNode(node)
				c.fenceNode(node)
			}
			c.fabric.Heal()
			copies := newCopySet(c.coordinator, log.incarnation)
			copies.inspectSegments(c.Context(), []*pb.ClosedSegment{{ServerIds: listTailServers(log.getStoredState())}})
			for _, survivor := range survivors {
				survivorRanges[usedCount] = append(survivorRanges[usedCount], copies.inventories[survivor.record.Id])
			}
			c.requireAwaited(log.recoverLog(), failed...)
			for _, node := range failed {
				c.startNode(node)
			}
			require.Len(c, log.requireRecovery(), 5+usedCount)
		})
	}
	require.Equal(t, survivorRanges[0], survivorRanges[1])
}

func TestUnusedSpareDelaysRecoveryUntilAllItsServersReturn(t *testing.T) {
	runCluster(t, 5, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		log.writeRecords(5, 100)
		time.Sleep(time.Second)
		survivors := log.listActiveNodes()[1:]
		failed := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return slices.Contains(survivors, node) })
		for _, node := range failed {
			c.killNode(node)
			c.fenceNode(node)
		}
		for index, node := range failed {
			c.requireAwaited(log.recoverLog(), failed[index:]...)
			c.startNode(node)
		}
		require.Len(c, log.requireRecovery(), 5)
	})
}
