package wal

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/cluster/membership"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
	"github.com/kobalt-grid/regiondb/internal/testing/memnet"
)

const (
	testDirectory   = "/log"
	testRegionCount = 3
	testEpoch       = 1
)

// testCluster is stores on an in-memory network, one per machine. The test
// plays the coordinator: it fences servers and publishes the directory.
type testCluster struct {
	*testing.T
	random    *rand.Rand
	fabric    *memnet.Fabric
	metadata  *metastore.Store
	directory *membership.Directory
	// coordinator is the environment of recoveries and replays.
	coordinator Environment
	// serverKV is the servers' view of the metastore.
	serverKV metastore.KV
	// ignoresUnattributedDamage makes starting nodes report no unverified end.
	ignoresUnattributedDamage bool
	nodes                     []*testNode
	disks                     []logstore.DiskIdentity
	closers                   []func()
}

type testNode struct {
	name string
	disk *memfs.FS
	// processIDs holds all processes in order. The first tornProcessCount precede a start on a newly torn or corrupt journal.
	processIDs       []uint64
	tornProcessCount int

	// The fields of the current or last process.
	record      *pb.Server
	isRunning   bool
	store       *logstore.Store
	environment Environment
	stopProcess func()
}

// runCluster runs test inside a synctest bubble.
func runCluster(t *testing.T, nodeCount int, seed uint64, test func(c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		kv := memkv.New()
		c := &testCluster{
			T: t, random: rand.New(rand.NewPCG(seed, 0)), fabric: memnet.New(seed),
			metadata: metastore.NewStore(kv), directory: membership.NewDirectory(), serverKV: kv,
		}
		c.fabric.SetDelay(100*time.Microsecond, 500*time.Microsecond)
		c.coordinator = c.newEnvironment("coordinator", kv)
		defer func() {
			for _, closer := range slices.Backward(c.closers) {
				closer()
			}
			time.Sleep(time.Minute) // lets delayed operations end
		}()
		for index := range nodeCount {
			c.nodes = append(c.nodes, &testNode{name: fmt.Sprintf("server-%d", index), disk: memfs.New()})
			c.startNode(c.nodes[index])
		}
		test(c)
	})
}

func (c *testCluster) newEnvironment(host string, kv metastore.KV) Environment {
	pool := rpc.NewPool(c.fabric.GetHost(host))
	c.closers = append(c.closers, pool.Close)
	return Environment{Metastore: kv, Directory: c.directory, Pool: pool, Logger: slog.New(slog.DiscardHandler)}
}

func (c *testCluster) publishDirectory() {
	servers, err := c.metadata.ListServers(c.Context())
	require.NoError(c, err)
	c.directory.SetServers(servers)
}

// claimDisk keeps the disk's identity in the name of a directory.
func (c *testCluster) claimDisk(node *testNode) (disk logstore.DiskIdentity) {
	for _, claimed := range c.disks {
		if _, err := node.disk.ListDirectory(fmt.Sprint("/disk-", claimed.ID)); err == nil {
			return claimed
		}
	}
	revision, err := c.metadata.ReadRevision(c.Context())
	require.NoError(c, err)
	disk = logstore.DiskIdentity{ID: uint64(len(c.disks) + 1), CreationRevision: revision}
	c.disks = append(c.disks, disk)
	require.NoError(c, node.disk.CreateDirectory(fmt.Sprint("/disk-", disk.ID)))
	return disk
}

func (c *testCluster) startNode(node *testNode) {
	var err error
	disk := c.claimDisk(node)
	node.record, err = c.metadata.RegisterServer(c.Context(), &pb.Server{
		Name: node.name, MachineId: node.name, PeerAddress: node.name + ":1", ProcessId: c.random.Uint64(), DiskId: disk.ID,
	})
	require.NoError(c, err)
	if node.record.IsProvisional() { // This cluster has no leader to do so.
		require.NoError(c, c.metadata.AcceptDisks(c.Context(), node.record))
	}
	if node.disk.TakeTornWrites(testDirectory) {
		node.tornProcessCount = len(node.processIDs)
	}
	node.processIDs = append(node.processIDs, node.record.ProcessId)
	environment := c.newEnvironment(node.name, c.serverKV)
	store, err := logstore.Open(logstore.Config{
		FS: node.disk, Directory: testDirectory, ServerID: node.record.Id, ProcessID: node.record.ProcessId, Logger: environment.Logger, Disk: disk,
		ListOpenReplicas: func() ([]logstore.OpenReplica, error) {
			if c.ignoresUnattributedDamage {
				return nil, nil
			}
			return ListOpenReplicas(c.Context(), c.metadata.GetKV(), node.name, disk.ID)
		},
	})
	require.NoError(c, err)
	listener, err := c.fabric.GetHost(node.name).Listen(node.record.PeerAddress)
	require.NoError(c, err)
	server := rpc.NewServer(environment.Logger)
	store.Register(server)
	server.Serve(listener)

	ctx, cancel := context.WithCancel(context.Background())
	go MaintainStore(ctx, environment, store)
	node.store, node.environment, node.isRunning, node.stopProcess = store, environment, true, cancel
	c.closers = append(c.closers, func() {
		cancel()
		server.Close()
		require.NoError(c, store.Close())
	})
	c.publishDirectory()
}

// killNode ends the process without telling the directory.
func (c *testCluster) killNode(node *testNode) {
	node.stopProcess()
	c.fabric.CrashHost(node.name)
	node.disk, node.isRunning = node.disk.Kill(), false
}

func (c *testCluster) cutPower(node *testNode) {
	c.killNode(node)
	node.disk = node.disk.Crash(c.random)
}

func (c *testCluster) fenceNode(node *testNode) {
	require.NoError(c, c.metadata.FenceIncarnation(c.Context(), node.record.Incarnation))
	c.publishDirectory()
}

func (c *testCluster) restartNode(node *testNode, disk *memfs.FS) {
	c.killNode(node)
	if disk != nil {
		node.disk = disk
	}
	c.startNode(node)
}

func (c *testCluster) findNodes(serverIDs []uint64) (nodes []*testNode) {
	for _, serverID := range serverIDs {
		nodes = append(nodes, c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.record.Id == serverID })])
	}
	return nodes
}

func (n *testNode) delaySyncs(getDelay func() time.Duration) {
	n.disk.SetFault(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationSync {
			time.Sleep(getDelay())
		}
		return nil
	})
}

// corruptJournal inverts one byte of each journal file.
func (c *testCluster) corruptJournal(node *testNode, offset int64) {
	names, err := node.disk.ListDirectory(testDirectory)
	require.NoError(c, err)
	for _, name := range names {
		file, err := node.disk.OpenFile(testDirectory + "/" + name)
		require.NoError(c, err)
		value := make([]byte, 1)
		if count, _ := file.ReadAt(value, offset); count == 1 {
			_, err = file.WriteAt([]byte{^value[0]}, offset)
			require.NoError(c, err)
			node.disk.MarkTorn(testDirectory + "/" + name)
		}
	}
}

// waitUntil returns how long condition took to hold.
func (c *testCluster) waitUntil(description string, condition func() bool) time.Duration {
	c.Helper()
	start := time.Now()
	for !condition() {
		require.Less(c, time.Since(start), 10*time.Minute, "timeout: %s", description)
		time.Sleep(time.Millisecond + time.Since(start)/50)
	}
	return time.Since(start)
}

// testLog is a writer and the history of its records. Record i has sequence
// i+1, and its region and payload follow from the sequence.
type testLog struct {
	*Writer
	cluster     *testCluster
	incarnation uint64
	closeOnce   sync.Once

	historyMutex      sync.Mutex
	payloadSizes      []int
	positions         []uint64
	completedCount    int
	acknowledgedCount int
	truncatedPosition uint64
}

func (c *testCluster) newLog(node *testNode) *testLog {
	log := &testLog{cluster: c, incarnation: node.record.Incarnation, Writer: NewWriter(Config{
		Environment: node.environment, Incarnation: node.record.Incarnation, ServerID: node.record.Id, Store: node.store,
	})}
	stopProcess := node.stopProcess
	node.stopProcess = func() {
		stopProcess()
		log.abortWriter()
	}
	c.closers = append(c.closers, log.abortWriter)
	return log
}

// startLog returns a log that has its active segment and its spares.
func (c *testCluster) startLog(node *testNode) *testLog {
	log := c.newLog(node)
	time.Sleep(time.Second)
	require.True(c, log.GetHealth().IsWritable)
	return log
}

func (l *testLog) closeWriter(ctx context.Context) (err error) {
	l.closeOnce.Do(func() { err = l.Close(ctx) })
	return err
}

func (l *testLog) abortWriter() {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_ = l.closeWriter(ctx)
}

func buildPayload(incarnation, sequence uint64, sizeBytes int) []byte {
	return bytes.Repeat(binary.AppendUvarint(nil, incarnation<<20+sequence), sizeBytes/4+1)[:sizeBytes]
}

func (l *testLog) appendRecord(payloadBytes int) error {
	l.historyMutex.Lock()
	defer l.historyMutex.Unlock()
	sequence := uint64(len(l.positions) + 1)
	position, err := l.Append(sequence%testRegionCount, testEpoch, sequence, buildPayload(l.incarnation, sequence, payloadBytes), func(err error) {
		l.historyMutex.Lock()
		defer l.historyMutex.Unlock()
		l.completedCount++
		if l.completedCount != int(sequence) || err == nil && l.acknowledgedCount != int(sequence)-1 {
			l.cluster.Errorf("callback of sequence %d: completedCount=%d, acknowledgedCount=%d", sequence, l.completedCount, l.acknowledgedCount)
		}
		if err == nil {
			l.acknowledgedCount++
			l.checkRecoverable(l.positions[sequence-1])
		}
	})
	if err == nil {
		l.payloadSizes, l.positions = append(l.payloadSizes, payloadBytes), append(l.positions, position)
	}
	return err
}

// checkRecoverable checks, as a record is acknowledged, that a recovery from the
// stored state would look where it is.
func (l *testLog) checkRecoverable(position uint64) {
	state, err := Environment{Metastore: l.cluster.metadata.GetKV()}.getState(context.Background(), l.incarnation)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		l.cluster.Error(err)
		return
	}
	if position < max(state.ClosedPosition, l.closed.startPosition) {
		return
	}
	holders := l.closed.segments[len(l.closed.segments)-1].holders
	if !slices.ContainsFunc(state.OpenSegments, func(open *pb.OpenSegment) bool { return slices.EqualFunc(open.Replicas, holders, isSameProcess) }) {
		l.cluster.Errorf("position %d is acknowledged by %v, but the stored state is %v", position, holders, state)
	}
}

func (l *testLog) getAcknowledgedCount() int {
	l.historyMutex.Lock()
	defer l.historyMutex.Unlock()
	return l.acknowledgedCount
}

func (l *testLog) waitUntilAcknowledged() time.Duration {
	l.cluster.Helper()
	return l.cluster.waitUntil("every record is acknowledged", func() bool { return l.getAcknowledgedCount() == len(l.positions) })
}

// writeRecords returns how long the acknowledgments took.
func (l *testLog) writeRecords(count, payloadBytes int) time.Duration {
	l.cluster.Helper()
	for range count {
		require.NoError(l.cluster, l.appendRecord(payloadBytes))
	}
	return l.waitUntilAcknowledged()
}

func (l *testLog) truncateLog(position uint64) {
	l.truncatedPosition = max(l.truncatedPosition, position)
	l.Truncate(position)
}

func (l *testLog) listActiveNodes() []*testNode {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.cluster.findNodes(listReplicaIDs(l.open.active.replicas))
}

func (l *testLog) getStoredState() *pb.LogState {
	state, err := l.cluster.coordinator.getState(l.cluster.Context(), l.incarnation)
	require.NoError(l.cluster, err)
	return state.LogState
}

func (l *testLog) recoverLog() error {
	return Recover(l.cluster.Context(), l.cluster.coordinator, l.incarnation)
}

// replayLog returns the sorted sequences of all regions, and checks each payload.
func (l *testLog) replayLog() (sequences []int, err error) {
	source := &pb.LogSource{Incarnation: l.incarnation, Epoch: testEpoch}
	for regionID := range uint64(testRegionCount) {
		var previous uint64
		err := NewReader(l.cluster.coordinator, processors.NewLimiter()).Replay(l.cluster.Context(), source, regionID, 0, func(sequence uint64, payload []byte) error {
			if sequence <= previous || sequence%testRegionCount != regionID ||
				!bytes.Equal(buildPayload(l.incarnation, sequence, l.payloadSizes[sequence-1]), payload) {
				l.cluster.Errorf("region %d: wrong record with sequence %d after %d", regionID, sequence, previous)
			}
			sequences, previous = append(sequences, int(sequence)), sequence
			return nil
		}, rejectUndecidedRecord)
		if err != nil {
			return nil, err
		}
	}
	slices.Sort(sequences)
	return sequences, nil
}

func rejectUndecidedRecord(sequence uint64, _ []byte) error {
	return fmt.Errorf("record with sequence=%d is undecided", sequence)
}

// requireRecovery recovers the log, checks that it is a run of records that
// includes every acknowledged one above the truncation, and returns the run.
func (l *testLog) requireRecovery() []int {
	l.cluster.Helper()
	require.NoError(l.cluster, l.recoverLog())
	sequences, err := l.replayLog()
	require.NoError(l.cluster, err)
	l.requireComplete(sequences)
	return sequences
}

func (l *testLog) requireComplete(sequences []int) {
	l.cluster.Helper()
	if len(sequences) > 0 {
		require.Len(l.cluster, sequences, sequences[len(sequences)-1]-sequences[0]+1, "log %d has a gap", l.incarnation)
	}
	for index := range l.getAcknowledgedCount() {
		if _, found := slices.BinarySearch(sequences, index+1); !found && l.positions[index] >= l.truncatedPosition {
			l.cluster.Fatalf("log %d lost acknowledged sequence %d of %d", l.incarnation, index+1, l.getAcknowledgedCount())
		}
	}
}

// countCopies returns the lowest number of running servers that a stored closed
// segment names and that hold it intact.
func (l *testLog) countCopies() int {
	segments, copies := l.inspectCopies()
	first := copies.sortByPriority(segments)[0]
	return len(copies.listHolders(first.ServerIds, getSpan(first)))
}

func (l *testLog) inspectCopies() ([]*pb.ClosedSegment, *copySet) {
	segments := l.getStoredState().ClosedSegments
	require.NotEmpty(l.cluster, segments)
	copies := newCopySet(l.cluster.coordinator, l.incarnation)
	copies.inspectSegments(l.cluster.Context(), segments)
	return segments, copies
}
