package wal

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestSimulation")
	seedCount = flag.Uint64("seed-count", 60, "number of seeds of TestSimulation")
)

// TestSimulation appends on every server under random faults, with recoveries
// in their midst, then heals everything and checks each incarnation's log. The
// seed fixes the faults and delays, but not the order of runnable goroutines.
func TestSimulation(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, 3+int(seed%5), seed, func(c *testCluster) {
				(&simulation{testCluster: c, currentLogs: map[*testNode]*testLog{}}).runSimulation()
			})
		})
	}
}

type simulation struct {
	*testCluster
	logs        []*testLog
	currentLogs map[*testNode]*testLog
	recoveries  sync.WaitGroup
	// Only these two disks lose synced data, so a record with three copies keeps one.
	unreliableNodes []*testNode
	oldDisks        [2]*memfs.FS
}

func (s *simulation) runSimulation() {
	s.serverKV = injectUnknownOutcomes(s.serverKV, s.random.Uint64())
	s.coordinator.Metastore = s.serverKV
	s.unreliableNodes, s.oldDisks = s.nodes[:2], [2]*memfs.FS{memfs.New(), memfs.New()}
	for _, node := range s.nodes {
		s.killNode(node)
		s.startServer(node)
	}
	for range 40 {
		s.appendRecords()
		s.injectFault(s.nodes[s.random.IntN(len(s.nodes))])
		if s.random.IntN(6) == 0 {
			time.Sleep(s.drawDuration(20 * time.Second))
		}
	}

	s.fabric.Heal()
	for _, node := range s.nodes {
		node.disk.SetFault(nil)
		if !node.isRunning || !s.isLive(s.currentLogs[node]) {
			s.killNode(node)
			s.startServer(node)
		}
	}
	for _, node := range s.nodes {
		log := s.currentLogs[node]
		s.waitUntil("an append is accepted", func() bool { return log.appendRecord(10) == nil })
		log.waitUntilAcknowledged()
		s.waitUntil("replication is complete", func() bool { return log.GetHealth().UnderReplicatedCount == 0 })
	}
	s.recoveries.Wait()
	for _, node := range s.nodes {
		s.cutPower(node)
	}
	for _, node := range s.nodes {
		s.startNode(node)
	}
	for _, log := range s.logs {
		s.checkLog(log)
	}
}

func (s *simulation) checkLog(log *testLog) {
	time.Sleep(time.Millisecond)
	err := FinalizeLog(s.Context(), s.coordinator, log.incarnation)
	if awaited, isAwaiting := errors.AsType[*AwaitError](err); isAwaiting {
		require.Subset(s, s.listAwaitableServers(log), awaited.ServerIDs, "%v: %v", err, log.getStoredState())
		_, err = DropMissingRecords(s.Context(), s.coordinator, log.incarnation, Acceptance{ServerIDs: awaited.ServerIDs, MaxIncarnation: math.MaxUint64})
		require.NoError(s, err)
		err = FinalizeLog(s.Context(), s.coordinator, log.incarnation)
	}
	require.NoError(s, err)
	sequences := log.requireRecovery()
	underReplicatedCount, err := RepairLog(s.Context(), s.coordinator, log.incarnation)
	require.NoError(s, err)
	require.Zero(s, underReplicatedCount)
	require.Equal(s, sequences, log.requireRecovery())
}

// listAwaitableServers returns the servers with a new disk in each open segment of log that has one original
// disk, or no undamaged one. A torn or failed write cannot be told from a damaged acknowledged one, so recovery
// must await these servers. It must still find every acknowledged record once their loss is accepted.
func (s *simulation) listAwaitableServers(log *testLog) (serverIDs []uint64) {
	state := log.getStoredState()
	gapNodes := s.listNodesWithRecordsAboveTheGap(log.incarnation, state.ClosedPosition)
	for _, segment := range state.OpenSegments {
		var replacedIDs []uint64
		hasUndamagedDisk := false
		for _, member := range segment.Replicas {
			if node := s.findNodes([]uint64{member.ServerId})[0]; node.record.DiskId != member.DiskId {
				replacedIDs = append(replacedIDs, member.ServerId)
			} else if !slices.Contains(gapNodes, node) && !slices.Contains(node.processIDs[:node.tornProcessCount], member.ProcessId) {
				hasUndamagedDisk = true
			}
		}
		if !hasUndamagedDisk || len(replacedIDs) == 2 {
			serverIDs = append(serverIDs, replacedIDs...)
		}
	}
	return serverIDs
}

// listNodesWithRecordsAboveTheGap returns the nodes with a record above the first position from closedPosition on that no disk has.
func (s *simulation) listNodesWithRecordsAboveTheGap(incarnation, closedPosition uint64) []*testNode {
	var allRanges []logstore.Range
	rangesByNode := map[*testNode]logstore.RangeSet{}
	for _, node := range s.nodes {
		ranges, err := logstore.ScanDirectory(node.disk, testDirectory)
		require.NoError(s, err)
		rangesByNode[node], allRanges = ranges[incarnation], append(allRanges, ranges[incarnation]...)
	}
	gap := logstore.UniteRanges(allRanges).FindGap(closedPosition)
	return slices.DeleteFunc(slices.Clone(s.nodes), func(node *testNode) bool {
		return !slices.ContainsFunc(rangesByNode[node], func(span logstore.Range) bool { return span.Start > gap })
	})
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit))) >> s.random.IntN(8)
}

func (s *simulation) startServer(node *testNode) {
	s.startNode(node)
	node.delaySyncs(func() time.Duration { return 300 * time.Microsecond })
	s.currentLogs[node] = s.newLog(node)
	s.logs = append(s.logs, s.currentLogs[node])
}

func (s *simulation) isLive(log *testLog) bool {
	server, err := s.metadata.GetServer(s.Context(), log.config.ServerID)
	require.NoError(s, err)
	return server.Live && server.Incarnation == log.incarnation
}

func (s *simulation) appendRecords() {
	for range s.random.IntN(60) {
		// A refusal appends nothing, and the history omits it.
		_ = s.currentLogs[s.nodes[s.random.IntN(len(s.nodes))]].appendRecord(s.random.IntN(2000))
		time.Sleep(s.drawDuration(10 * time.Millisecond))
	}
}

func (s *simulation) injectFault(node *testNode) {
	other := s.nodes[s.random.IntN(len(s.nodes))]
	unreliableIndex := slices.Index(s.unreliableNodes, node)
	switch fault := s.random.IntN(16); {
	case !node.isRunning && fault < 4:
		s.fenceNode(node)
		s.startRecovery(s.currentLogs[node])
	case !node.isRunning:
		if unreliableIndex >= 0 && fault < 10 {
			node.disk = s.oldDisks[unreliableIndex].Clone()
		}
		previous := s.currentLogs[node]
		s.startServer(node)
		s.startRecovery(previous)
	case fault == 0:
		s.killNode(node)
	case fault == 1:
		s.cutPower(node)
	case fault == 2: // the server goes on writing, unaware of the fence
		require.NoError(s, s.metadata.FenceIncarnation(s.Context(), node.record.Incarnation))
		s.startRecovery(s.currentLogs[node])
	case fault == 3:
		s.fabric.Isolate(node.name)
	case fault == 4:
		s.fabric.Block(node.name, other.name)
	case fault == 5:
		s.fabric.Block("coordinator", node.name)
	case fault == 6:
		s.fabric.ResetConnections(node.name, other.name)
	case fault == 7:
		delay := s.drawDuration(5 * time.Second)
		node.delaySyncs(func() time.Duration { return delay })
	case fault == 8:
		failing := []memfs.Operation{memfs.OperationRead, memfs.OperationWrite, memfs.OperationSync}[s.random.IntN(3)]
		node.disk.SetFault(func(operation memfs.Operation, _ string) error {
			if operation == failing {
				return syscall.EIO
			}
			return nil
		})
	case fault == 9 && unreliableIndex >= 0:
		s.oldDisks[unreliableIndex] = node.disk.Clone()
		node.disk.SetFault(nil)
		s.corruptJournal(node, s.random.Int64N(100_000))
	case fault == 10:
		if log := s.currentLogs[node]; log.getAcknowledgedCount() > 0 {
			log.truncateLog(log.positions[s.random.IntN(log.getAcknowledgedCount())])
		}
	case fault == 11:
		ctx, cancel := context.WithTimeout(s.Context(), s.drawDuration(time.Second))
		defer cancel()
		_ = s.currentLogs[node].closeWriter(ctx) // an error leaves the log to its recovery
		s.killNode(node)
	default:
		s.fabric.Heal()
		s.publishDirectory()
		node.disk.SetFault(nil)
	}
}

// startRecovery makes attempts in the background, and cancels some in midcourse.
func (s *simulation) startRecovery(log *testLog) {
	for range 2 {
		delay, timeout := s.drawDuration(time.Second), s.drawDuration(time.Second)
		s.recoveries.Go(func() {
			time.Sleep(delay)
			ctx, cancel := context.WithTimeout(s.Context(), timeout)
			defer cancel()
			// Only after the expiry does a recovery proceed with fewer than three machines.
			_ = s.metadata.MarkExpired(ctx, log.incarnation)
			_ = Recover(ctx, s.coordinator, log.incarnation) // checkLog verifies whatever it decides
		})
	}
}

// injectUnknownOutcomes makes some writes fail for the caller, and commit
// before, after or never.
func injectUnknownOutcomes(kv metastore.KV, seed uint64) metastore.KV {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(seed, 1))
	return memkv.InterceptTxns(kv, func(_ context.Context, txn *metastore.Txn, next func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
		mutex.Lock()
		isLost, delay := random.IntN(5) == 0, time.Duration(random.Int64N(int64(time.Second)))>>random.IntN(12)
		mutex.Unlock()
		if !isLost || len(txn.Puts) == 0 {
			time.Sleep(delay / 50)
			return next()
		}
		time.AfterFunc(delay, func() { _, _ = next() })
		return nil, errors.New("outcome is unknown")
	})
}
