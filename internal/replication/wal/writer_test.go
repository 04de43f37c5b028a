package wal

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
)

func TestAcknowledgmentWaitsForEachOfThreeSyncs(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		log.writeRecords(1, 100)
		for _, node := range c.nodes {
			node.delaySyncs(func() time.Duration { return time.Second })
			require.GreaterOrEqual(c, log.writeRecords(1, 100), time.Second, node.name)
			node.disk.SetFault(nil)
		}
		require.Zero(c, log.GetCounters().SwitchCount)
		require.Len(c, log.getStoredState().OpenSegments, 1)
	})
}

func TestWritesAreRefusedWithFewerThanThreeMachines(t *testing.T) {
	runCluster(t, 4, 1, func(c *testCluster) {
		require.NoError(c, c.metadata.UpdateServer(c.Context(), c.nodes[3].record.Id, func(server *pb.Server) error {
			server.MachineId = c.nodes[1].name
			return nil
		}))
		c.publishDirectory()
		log := c.startLog(c.nodes[0])
		c.killNode(c.nodes[2])
		require.NoError(c, log.appendRecord(100))
		c.fenceNode(c.nodes[2])
		time.Sleep(time.Minute)
		require.Equal(c, rpc.CodeUnavailable, rpc.GetCode(log.appendRecord(100)))
		require.Zero(c, log.getAcknowledgedCount())
		require.Empty(c, log.GetHealth().Impairment)

		c.startNode(c.nodes[2])
		log.waitUntilAcknowledged()
	})
}

func TestWriterSwitchesWithoutTheMetastore(t *testing.T) {
	faults := map[string]func(c *testCluster, active []*testNode){
		"dead peer":      func(c *testCluster, active []*testNode) { c.killNode(active[1]) },
		"two dead peers": func(c *testCluster, active []*testNode) { c.killNode(active[1]); c.killNode(active[2]) },
		"silent peer":    func(c *testCluster, active []*testNode) { c.fabric.Isolate(active[2].name) },
		"full peer disk": func(_ *testCluster, active []*testNode) { active[1].disk.SetCapacity(0) },
		"full own disk":  func(_ *testCluster, active []*testNode) { active[0].disk.SetCapacity(0) },
		"slow own disk": func(_ *testCluster, active []*testNode) {
			active[0].delaySyncs(func() time.Duration { return 5 * time.Second })
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 6, 1, func(c *testCluster) {
				var isUnavailable atomic.Bool
				c.nodes[0].environment.Metastore = memkv.InterceptTxns(c.serverKV,
					func(_ context.Context, _ *metastore.Txn, next func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
						if isUnavailable.Load() {
							return nil, errors.New("metastore is unavailable")
						}
						return next()
					})
				log := c.startLog(c.nodes[0])
				log.writeRecords(10, 100)
				isUnavailable.Store(true)
				injectFault(c, log.listActiveNodes())

				require.Less(c, log.writeRecords(10, 30<<10), 100*time.Millisecond)
				require.EqualValues(c, 1, log.GetCounters().SwitchCount)
				c.cutPower(c.nodes[0])
				c.fenceNode(c.nodes[0])
				c.fabric.Heal()
				for _, node := range c.nodes {
					if !node.isRunning {
						c.startNode(node)
					}
				}
				require.Len(c, log.requireRecovery(), 20)
			})
		})
	}
}

func TestSlowDisksCauseNoSwitchStorm(t *testing.T) {
	runCluster(t, 8, 1, func(c *testCluster) {
		for index, node := range c.nodes {
			random := rand.New(rand.NewPCG(uint64(index), 0))
			node.delaySyncs(func() time.Duration { return time.Duration(20+random.IntN(400)) * time.Millisecond })
		}
		log := c.startLog(c.nodes[0])
		for range 6000 {
			require.NoError(c, log.appendRecord(100))
			time.Sleep(10 * time.Millisecond)
		}
		log.waitUntilAcknowledged()
		require.Less(c, log.GetCounters().SwitchCount, uint64(20), "switches in one minute")
	})
}

func TestFailedSendIsRepeatedOnlyToItsReplica(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		c.nodes[2].disk.SetCapacity(0)
		require.NoError(c, log.appendRecord(100))
		time.Sleep(10 * time.Second)
		require.Equal(c, rpc.CodeUnavailable, rpc.GetCode(log.appendRecord(100)))
		c.nodes[2].disk.SetCapacity(1 << 30)
		log.waitUntilAcknowledged()
		require.EqualValues(c, 1, c.nodes[1].store.GetCounters().AppendCount)
		log.writeRecords(1, 100)
	})
}

func TestOwnerWithoutRouteToPeersIsImpaired(t *testing.T) {
	runCluster(t, 5, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		c.fabric.Isolate(c.nodes[0].name)
		require.NoError(c, log.appendRecord(100))
		require.Empty(c, log.GetHealth().Impairment)
		time.Sleep(2 * impairmentTimeout)
		require.NotEmpty(c, log.GetHealth().Impairment)
		c.fabric.Heal()
		log.waitUntilAcknowledged()
		require.Empty(c, log.GetHealth().Impairment)
	})
}

func TestConcurrentAppendsShareBatchesAndLoneAppendsAreNotDelayed(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		c.fabric.SetDelay(100*time.Microsecond, 100*time.Microsecond)
		log := c.startLog(c.nodes[0])
		start, done := time.Now(), make(chan error, 1)
		for sequence := range uint64(100) {
			_, err := log.Append(9, 9, sequence, nil, func(err error) { done <- err })
			require.NoError(c, err)
			require.NoError(c, <-done)
		}
		require.Equal(c, 100*200*time.Microsecond, time.Since(start))

		for range 2000 {
			require.NoError(c, log.appendRecord(100))
			time.Sleep(50 * time.Microsecond)
		}
		log.waitUntilAcknowledged()
		require.Less(c, c.nodes[1].store.GetCounters().SyncCount, uint64(100+2000/30))
	})
}

func TestLargeRecordsAndQueueLimit(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		require.Equal(c, rpc.CodeInvalid, rpc.GetCode(log.appendRecord(MaxPayloadBytes+1)))
		log.writeRecords(1, MaxPayloadBytes)
		c.fabric.Isolate(c.nodes[1].name)
		require.NoError(c, log.appendRecord(0))
		for range maxQueuedBytes / maxWholeBytes {
			require.NoError(c, log.appendRecord(maxWholeBytes))
		}
		require.Equal(c, rpc.CodeOverloaded, rpc.GetCode(log.appendRecord(1)))
		c.fabric.Heal()
		log.waitUntilAcknowledged()
		c.fenceNode(c.nodes[0])
		require.Len(c, log.requireRecovery(), 2+maxQueuedBytes/maxWholeBytes)
	})
}

func TestRotationSpreadsSegmentsAndTruncationFreesSpace(t *testing.T) {
	runCluster(t, 7, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		for range 64 {
			log.writeRecords(4, 256<<10)
			time.Sleep(50 * time.Millisecond)
		}
		require.Greater(c, len(listServerIDs(log.getStoredState().ClosedSegments, nil)), 4)
		require.Zero(c, log.GetCounters().SwitchCount)
		require.Zero(c, log.GetFlushPosition(128<<20))
		require.Equal(c, log.GetNextPosition()-1<<20, log.GetFlushPosition(1<<20))

		log.truncateLog(log.positions[250])
		time.Sleep(2 * maxCollectionInterval)
		require.LessOrEqual(c, log.GetCounters().RetainedBytes, uint64(2*defaultSegmentBytes))
		require.Less(c, c.nodes[0].store.GetCounters().DiskBytes, uint64(56<<20), "one live and two spare files")
		c.fenceNode(c.nodes[0])
		require.Less(c, len(log.requireRecovery()), 64)

		require.NoError(c, DeleteLog(c.Context(), c.coordinator, log.incarnation))
		time.Sleep(2 * maxCollectionInterval)
		for _, node := range c.nodes {
			require.Empty(c, node.store.ListIncarnations())
		}
		_, err := log.replayLog()
		require.ErrorContains(c, err, "deleted")
	})
}

func TestRotatedSegmentStaysRegisteredWhileItHasPendingRecords(t *testing.T) {
	runCluster(t, 14, 1, func(c *testCluster) {
		c.fabric.SetDelay(10*time.Millisecond, 10*time.Millisecond)
		log := c.startLog(c.nodes[0])
		first := log.listActiveNodes()
		for range 12 {
			require.NoError(c, log.appendRecord(1<<20))
			time.Sleep(time.Millisecond)
		}
		require.NotEqual(c, first, log.listActiveNodes())
		require.Zero(c, log.getAcknowledgedCount())
		log.waitUntilAcknowledged() // each acknowledgment runs checkRecoverable
	})
}

func TestDurablePositionExcludesUnacknowledgedRecords(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		log.writeRecords(5, 100)
		expectedPosition := log.GetNextPosition()
		c.fabric.Block(c.nodes[0].name, c.nodes[1].name)
		require.NoError(c, log.appendRecord(100))
		time.Sleep(10 * time.Millisecond)
		require.Equal(c, expectedPosition, log.GetDurablePosition())
	})
}

func TestWriterRepairsLostCopies(t *testing.T) {
	faults := map[string]func(c *testCluster, peer *testNode){
		"destroyed machine":             func(c *testCluster, peer *testNode) { c.killNode(peer); c.fenceNode(peer) },
		"empty disk":                    func(c *testCluster, peer *testNode) { c.restartNode(peer, memfs.New()) },
		"corruption found by the scrub": func(c *testCluster, peer *testNode) { c.corruptJournal(peer, 5000) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 5, 1, func(c *testCluster) {
				log := c.startLog(c.nodes[0])
				log.writeRecords(100, 100<<10)
				time.Sleep(time.Second)
				holders := c.findNodes(log.getStoredState().ClosedSegments[0].ServerIds)
				injectFault(c, holders[1])
				c.waitUntil("records are copied", func() bool { return log.GetCounters().RepairedBytes > 0 })
				c.waitUntil("three copies", func() bool { return log.countCopies() == 3 && log.GetHealth().UnderReplicatedCount == 0 })

				require.NoError(c, log.closeWriter(c.Context()))
				c.fenceNode(holders[0])
				c.killNode(holders[0])
				c.killNode(holders[2])
				require.Len(c, log.requireRecovery(), 100)
			})
		})
	}
}

func TestRepairSyncsAtMostOneBatchAtOnce(t *testing.T) {
	runCluster(t, 4, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		log.writeRecords(300, 100<<10)
		time.Sleep(time.Second)
		holders := c.findNodes(log.getStoredState().ClosedSegments[0].ServerIds)
		c.killNode(holders[1])
		c.fenceNode(holders[1])
		countSyncs := func() (syncCount uint64) {
			for _, node := range c.nodes {
				syncCount += node.store.GetCounters().SyncCount
			}
			return syncCount
		}
		initialCount := countSyncs()
		c.waitUntil("three copies", func() bool { return log.countCopies() == 3 && log.GetHealth().UnderReplicatedCount == 0 })
		repairedBytes := log.GetCounters().RepairedBytes
		require.Greater(c, repairedBytes, uint64(4*fullBatchBytes))
		require.GreaterOrEqual(c, countSyncs()-initialCount, repairedBytes/fullBatchBytes)
	})
}

func TestPeerThatReturnsWithinTheGracePeriodCausesNoCopy(t *testing.T) {
	runCluster(t, 5, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		log.writeRecords(10, 100)
		peer := log.listActiveNodes()[1]
		c.killNode(peer)
		c.fenceNode(peer)
		time.Sleep(repairGracePeriod / 2)
		require.Positive(c, log.GetHealth().UnderReplicatedCount)
		c.startNode(peer)
		c.waitUntil("copies are verified", func() bool { return log.GetHealth().UnderReplicatedCount == 0 })
		require.Zero(c, log.GetCounters().RepairedBytes)
	})
}

func TestWriterLeavesAServerThatIsBeingRemoved(t *testing.T) {
	runCluster(t, 5, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		log.writeRecords(10, 100)
		peer := log.listActiveNodes()[1]
		isReferenced := func() bool {
			isReferenced, err := IsServerReferenced(c.Context(), c.coordinator, peer.record.Id)
			require.NoError(c, err)
			return isReferenced
		}
		require.True(c, isReferenced())
		require.NoError(c, c.metadata.UpdateServer(c.Context(), peer.record.Id, func(server *pb.Server) error {
			server.State = pb.Server_STATE_REMOVING
			return nil
		}))
		c.publishDirectory()
		require.Less(c, c.waitUntil("no segment names the server", func() bool { return !isReferenced() }), 5*time.Second)
		require.Equal(c, 3, log.countCopies())
		require.False(c, slices.Contains(log.listActiveNodes(), peer))
	})
}
