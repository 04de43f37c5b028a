package wal

import (
	"errors"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

func (c *testCluster) requireAwaited(err error, nodes ...*testNode) {
	c.Helper()
	awaitError, ok := errors.AsType[*AwaitError](err)
	require.True(c, ok, "error: %v", err)
	require.ElementsMatch(c, nodes, c.findNodes(awaitError.ServerIDs))
}

func (c *testCluster) acceptLoss(node *testNode) {
	require.NoError(c, c.metadata.UpdateServer(c.Context(), node.record.Id, func(server *pb.Server) error {
		server.DataLossAccepted = true
		return nil
	}))
	c.publishDirectory()
}

func TestRecoveryNeedsAFenceAndReplayNeedsARecovery(t *testing.T) {
	runCluster(t, 5, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		log.writeRecords(30, 100)
		require.ErrorIs(c, log.recoverLog(), metastore.ErrRejected)
		log.writeRecords(30, 100)
		c.fabric.Isolate(c.nodes[0].name)
		c.fenceNode(c.nodes[0])
		_, err := log.replayLog()
		require.ErrorContains(c, err, "not recovered")

		start := time.Now()
		require.Len(c, log.requireRecovery(), 60)
		require.Less(c, time.Since(start), 50*time.Millisecond, "the silent owner delays neither recovery nor replay")
		require.Equal(c, 3, log.countCopies())
	})
}

func TestReplaySelectsEpochAndSequences(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		for _, record := range [][3]uint64{{7, 1, 1}, {7, 3, 2}, {8, 3, 3}, {7, 3, 3}, {7, 3, 4}, {7, 5, 5}} {
			_, err := log.Append(record[0], record[1], record[2], nil, func(error) {})
			require.NoError(c, err)
		}
		require.NoError(c, log.closeWriter(c.Context()))
		var sequences []uint64
		require.NoError(c, NewReader(c.coordinator, processors.NewLimiter()).Replay(c.Context(), &pb.LogSource{Incarnation: log.incarnation, Epoch: 3}, 7, 2,
			func(sequence uint64, _ []byte) error {
				sequences = append(sequences, sequence)
				return nil
			}, rejectUndecidedRecord))
		require.Equal(c, []uint64{3, 4}, sequences)
	})
}

func TestLogWithoutSegmentsRecoversEmptyAndCannotRegisterLater(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		// The directory is stale, as it is for a paused server.
		require.NoError(c, c.metadata.FenceIncarnation(c.Context(), c.nodes[0].record.Incarnation))
		log := c.newLog(c.nodes[0])
		time.Sleep(time.Second)
		require.Equal(c, rpc.CodeUnavailable, rpc.GetCode(log.appendRecord(1)))
		require.Empty(c, log.requireRecovery())
	})
}

func TestOneSealStopsAPausedOwner(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		log.writeRecords(10, 100)
		require.NoError(c, c.metadata.FenceIncarnation(c.Context(), log.incarnation))
		c.fabric.Partition([]string{"coordinator"}, []string{c.nodes[0].name, c.nodes[1].name})
		c.requireAwaited(log.recoverLog(), c.nodes[0], c.nodes[1]) // the tail needs every live machine

		require.NoError(c, log.appendRecord(100))
		time.Sleep(time.Minute)
		require.Equal(c, 10, log.getAcknowledgedCount())
		require.Equal(c, rpc.CodeUnavailable, rpc.GetCode(log.appendRecord(100)))
		c.fabric.Heal()
		log.requireRecovery()
	})
}

func TestUnacknowledgedTailIsCopiedBeforeItIsFinal(t *testing.T) {
	runCluster(t, 6, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		log.writeRecords(5, 100)
		active := log.listActiveNodes()
		c.fabric.Block(active[0].name, active[2].name)
		require.NoError(c, log.appendRecord(100))
		time.Sleep(10 * time.Millisecond)
		c.killNode(active[0])
		c.fenceNode(active[0])
		require.Equal(c, 5, log.getAcknowledgedCount())

		var recoveries sync.WaitGroup
		results := make([]error, 3)
		for index := range results {
			recoveries.Go(func() { results[index] = log.recoverLog() })
		}
		recoveries.Wait()
		require.NoError(c, errors.Join(results...))
		require.Equal(c, 3, log.countCopies())
		c.killNode(active[1])
		require.Len(c, log.requireRecovery(), 6)
	})
}

func TestOldAndEmptyDisksDecideNothing(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		log.writeRecords(5, 100)
		oldDisk := c.nodes[1].disk.Clone()
		log.writeRecords(5, 100)
		c.cutPower(c.nodes[0])
		c.fenceNode(c.nodes[0])
		c.restartNode(c.nodes[1], oldDisk)
		c.restartNode(c.nodes[2], memfs.New())
		require.NoError(c, c.metadata.MarkExpired(c.Context(), log.incarnation)) // or recovery waits in any case
		c.requireAwaited(log.recoverLog(), c.nodes[0])

		c.startNode(c.nodes[0])
		require.Len(c, log.requireRecovery(), 10)
		require.Equal(c, 3, log.countCopies())
	})
}

func TestAcceptedLossEndsTheWait(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		log.writeRecords(2, 1<<20)
		oldDisk := c.nodes[1].disk.Clone()
		log.writeRecords(7, 1<<20)
		time.Sleep(time.Second)
		log.writeRecords(1, 100)
		c.killNode(c.nodes[0])
		c.fenceNode(c.nodes[0])
		c.restartNode(c.nodes[1], oldDisk)
		c.restartNode(c.nodes[2], memfs.New())
		c.requireAwaited(log.recoverLog(), c.nodes[0])

		c.acceptLoss(c.nodes[0])
		require.NoError(c, log.recoverLog())
		sequences, err := log.replayLog()
		require.NoError(c, err)
		require.Equal(c, []int{1, 2}, sequences)
	})
}

func TestSkipPrefixNeedsEveryRecordOfThePrefix(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		var positions []uint64
		for sequence := range uint64(20) {
			position, err := log.Append(7, 1, sequence+1, make([]byte, 1<<20), func(error) {})
			require.NoError(c, err)
			positions = append(positions, position)
		}
		require.NoError(c, log.closeWriter(c.Context()))
		reader := NewReader(c.coordinator, processors.NewLimiter())
		resumed, err := reader.SkipPrefix(c.Context(), log.incarnation, positions[18])
		require.NoError(c, err)
		var sequences []uint64
		require.NoError(c, resumed.Replay(c.Context(), &pb.LogSource{Incarnation: log.incarnation, Epoch: 1}, 7, 0, func(sequence uint64, _ []byte) error {
			sequences = append(sequences, sequence)
			return nil
		}, rejectUndecidedRecord))
		require.Equal(c, []uint64{19, 20}, sequences)

		_, err = reader.SkipPrefix(c.Context(), log.incarnation, log.GetDurablePosition()+1)
		require.ErrorContains(c, err, "its decided records end at")
		state, err := c.coordinator.getState(c.Context(), log.incarnation)
		require.NoError(c, err)
		state.ClosedSegments = state.ClosedSegments[1:]
		_, _, err = c.coordinator.swapState(c.Context(), log.incarnation, state)
		require.NoError(c, err)
		_, err = reader.SkipPrefix(c.Context(), log.incarnation, positions[18])
		require.ErrorContains(c, err, "its decided records end at 0")
	})
}

func TestHasLostRecordsFindsDroppedSegment(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		log.writeRecords(20, 1<<20)
		log.truncateLog(1 << 20)
		require.NoError(c, log.closeWriter(c.Context()))
		reader, source := NewReader(c.coordinator, processors.NewLimiter()), &pb.LogSource{Incarnation: log.incarnation}
		for _, expected := range []bool{false, true} {
			hasLostRecords, err := reader.HasLostRecords(c.Context(), source)
			require.NoError(c, err)
			require.Equal(c, expected, hasLostRecords)
			state, err := c.coordinator.getState(c.Context(), log.incarnation)
			require.NoError(c, err)
			state.ClosedSegments = state.ClosedSegments[1:]
			_, _, err = c.coordinator.swapState(c.Context(), log.incarnation, state)
			require.NoError(c, err)
		}
	})
}

func TestPowerLossOfAllMachines(t *testing.T) {
	for seed := range uint64(10) {
		runCluster(t, 5, seed, func(c *testCluster) {
			var logs []*testLog
			for _, node := range c.nodes {
				node.delaySyncs(func() time.Duration { return time.Millisecond })
				logs = append(logs, c.startLog(node))
			}
			for range 500 {
				require.NoError(c, logs[c.random.IntN(len(logs))].appendRecord(c.random.IntN(3000)))
				time.Sleep(100 * time.Microsecond)
			}
			for _, node := range c.nodes {
				c.cutPower(node)
			}
			for _, node := range c.nodes {
				c.startNode(node)
			}
			for _, log := range logs {
				require.NotEmpty(c, log.requireRecovery())
			}
		})
	}
}

func TestRollingRestartLeavesAnAuthoritativeReplicaForAnIdleLog(t *testing.T) {
	for _, nodeCount := range []int{3, 4, 7} {
		runCluster(t, nodeCount, 1, func(c *testCluster) {
			log := c.startLog(c.nodes[0])
			log.writeRecords(10, 100)
			for _, node := range c.nodes[1:] {
				c.restartNode(node, nil)
				c.waitUntil("segments are replaced", func() bool { return log.GetHealth().UnderReplicatedCount == 0 })
			}
			c.killNode(c.nodes[0])
			c.fenceNode(c.nodes[0])
			require.Len(c, log.requireRecovery(), 10)
		})
	}
}

func TestCleanShutdownLeavesNothingToAwait(t *testing.T) {
	runCluster(t, 5, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		log.writeRecords(10, 100)
		log.truncateLog(log.GetNextPosition())
		require.NoError(c, log.closeWriter(c.Context()))
		for _, node := range c.nodes {
			c.killNode(node)
			c.fenceNode(node)
		}
		require.Empty(c, log.requireRecovery())
	})
}

func TestUnreadableCopiesAreNeverTheEndOfTheLog(t *testing.T) {
	faults := map[string]func(c *testCluster, node *testNode){
		"timeout": func(c *testCluster, node *testNode) { c.fabric.Isolate(node.name) },
		"read error": func(_ *testCluster, node *testNode) {
			node.disk.SetFault(func(memfs.Operation, string) error { return syscall.EIO })
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, 1, func(c *testCluster) {
				log := c.startLog(c.nodes[0])
				log.writeRecords(10, 100)
				peers := log.listActiveNodes()[1:]
				c.killNode(c.nodes[0])
				c.fenceNode(c.nodes[0])
				runWithFault := func(nodes []*testNode, operation func() error) {
					for _, node := range nodes {
						injectFault(c, node)
					}
					require.ErrorAs(c, operation(), new(*AwaitError))
					c.fabric.Heal()
					for _, node := range nodes {
						node.disk.SetFault(nil)
					}
				}
				runWithFault(peers, log.recoverLog)
				require.NoError(c, log.recoverLog())
				runWithFault(c.nodes[1:], func() error { _, err := log.replayLog(); return err })
				require.Len(c, log.requireRecovery(), 10)
			})
		})
	}
}

func TestShortAndCorruptCopiesComplementEachOther(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		var oldDisk *memfs.FS
		for index := range 30 {
			log.writeRecords(1, 1000)
			if index == 4 {
				oldDisk = c.nodes[0].disk.Clone()
			}
		}
		require.NoError(c, log.closeWriter(c.Context()))
		c.restartNode(c.nodes[0], oldDisk)
		c.corruptJournal(c.nodes[1], 10_000)
		c.corruptJournal(c.nodes[2], 20_000)
		c.restartNode(c.nodes[2], nil)
		require.Len(c, log.requireRecovery(), 30)
		c.nodes[1].store.ScrubExtents(c.Context(), nil)
		require.Zero(c, log.countCopies())

		underReplicatedCount, err := RepairLog(c.Context(), c.coordinator, log.incarnation)
		require.NoError(c, err)
		require.Zero(c, underReplicatedCount)
		require.Equal(c, 3, log.countCopies())
	})
}

func TestRecoveryProceedsWithTheMachinesThatCanTakeACopy(t *testing.T) {
	runCluster(t, 4, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		log.writeRecords(10, 100)
		active := log.listActiveNodes()
		spare := c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return !slices.Contains(active, node) })]
		spare.disk.SetCapacity(0)
		c.killNode(c.nodes[0])
		c.fenceNode(c.nodes[0])
		c.requireAwaited(log.recoverLog(), c.nodes[0], spare) // either may recover within the lease
		require.NoError(c, c.metadata.MarkExpired(c.Context(), log.incarnation))
		require.Len(c, log.requireRecovery(), 10)

		underReplicatedCount, err := RepairLog(c.Context(), c.coordinator, log.incarnation)
		require.NoError(c, err)
		require.Equal(c, 1, underReplicatedCount)
		spare.disk.SetCapacity(1 << 30)
		underReplicatedCount, err = RepairLog(c.Context(), c.coordinator, log.incarnation)
		require.NoError(c, err)
		require.Zero(c, underReplicatedCount)
		require.Equal(c, 3, log.countCopies())
	})
}

func TestThreeCopiesNeedNoAcknowledgedPosition(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		log.writeRecords(10, 100)
		c.nodes[2].disk.SetFault(func(memfs.Operation, string) error { return syscall.EIO })
		require.NoError(c, log.appendRecord(100))
		time.Sleep(time.Second)
		c.nodes[2].disk.SetCapacity(0)
		for _, node := range c.nodes {
			c.restartNode(node, nil)
		}
		require.NoError(c, c.metadata.MarkExpired(c.Context(), log.incarnation))
		c.requireAwaited(FinalizeLog(c.Context(), c.coordinator, log.incarnation), c.nodes[2])
		require.Equal(c, log.positions[10], log.getStoredState().ClosedPosition)

		c.nodes[2].disk.SetCapacity(1 << 30)
		require.Len(c, log.requireRecovery(), 11)
	})
}

func TestServerWithCorruptCopyIsNotAuthoritative(t *testing.T) {
	runCluster(t, 5, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		active := log.listActiveNodes()
		active[0].delaySyncs(func() time.Duration { return 10 * time.Millisecond })
		require.NoError(c, log.appendRecord(1000))
		time.Sleep(5 * time.Millisecond)
		c.fabric.Block(active[0].name, active[1].name) // withholds the acknowledged position
		log.waitUntilAcknowledged()
		for _, node := range []*testNode{active[0], active[2]} {
			c.killNode(node)
			c.fenceNode(node)
		}
		c.corruptJournal(active[1], 500)
		require.ErrorAs(c, log.recoverLog(), new(*AwaitError))

		c.startNode(active[0])
		c.startNode(active[2])
		require.Len(c, log.requireRecovery(), 1)
	})
}

func TestUndecidedTailNeverGrows(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		owner := c.nodes[0]
		log := c.startLog(owner)
		log.writeRecords(5, 100)
		// Record 6 reaches one peer, and record 7 none.
		for _, peer := range c.nodes[1:] {
			c.fabric.Block(owner.name, peer.name)
			require.NoError(c, log.appendRecord(100))
			time.Sleep(10 * time.Millisecond)
		}
		c.killNode(owner)
		c.fenceNode(owner)
		require.NoError(c, c.metadata.MarkExpired(c.Context(), log.incarnation))
		require.NoError(c, log.recoverLog())
		_, err := log.replayLog()
		require.ErrorContains(c, err, "sequence=6 is undecided")

		c.fabric.Heal()
		c.startNode(owner)
		require.Len(c, log.requireRecovery(), 6)
	})
}

func TestReplayLeavesASilentServerAtItsFence(t *testing.T) {
	for silentIndex := range 3 {
		runCluster(t, 5, 1, func(c *testCluster) {
			log := c.startLog(c.nodes[0])
			log.writeRecords(10, 100)
			c.killNode(c.nodes[0])
			c.fenceNode(c.nodes[0])
			require.NoError(c, log.recoverLog())
			silentID := log.getStoredState().ClosedSegments[0].ServerIds[silentIndex]
			silent := c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.record.Id == silentID })]
			c.fabric.Isolate(silent.name)
			time.AfterFunc(10*time.Millisecond, func() { c.fenceNode(silent) })
			startTime := time.Now()
			require.Len(c, log.requireRecovery(), 10)
			require.Less(c, time.Since(startTime), minHedgeDelay)
			time.Sleep(hedgeDelay)
		})
	}
}
