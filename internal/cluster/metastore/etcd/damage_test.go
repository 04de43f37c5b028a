package etcd

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const markedKey, markedValue = "marked/key", "the value that the test damages"

func (c *testCluster) commitTxn(slot int, txn *metastore.Txn) int64 {
	c.Helper()
	result, err := metastore.CommitTxn(c.getContext(), c.nodes[slot], txn)
	require.NoError(c, err)
	return result.Revision
}

// storeCheckpoints waits until the databases of slots hold every write, under a checkpoint.
func (c *testCluster) storeCheckpoints(slots ...int) {
	c.Helper()
	c.requireAllKeys(slots...)
	for _, slot := range slots {
		c.waitUntil("a checkpoint is stored", func() bool { return c.nodes[slot].serving.Load().updateCheckpoint(c.Context()) == nil })
	}
}

// writeMarkedKey leaves the entry in a page that later writes do not move, and not in etcd's read buffer.
func (c *testCluster) writeMarkedKey() (revision int64) {
	revision = c.commitTxn(0, &metastore.Txn{Puts: []*metastore.Entry{{Key: markedKey, Value: []byte(markedValue)}}})
	c.storeCheckpoints(c.listSlots()...)
	for range 8 {
		c.commitTxn(0, &metastore.Txn{Puts: []*metastore.Entry{{Key: "padding", Value: make([]byte, os.Getpagesize())}}})
	}
	c.writeKeys(0, 5)
	c.storeCheckpoints(c.listSlots()...)
	return revision
}

func startMarkedCluster(t *testing.T, slotCount int) *testCluster {
	c := startCluster(t, slotCount)
	c.writeMarkedKey()
	return c
}

func (c *testCluster) requireMarkedValue(slots ...int) {
	c.Helper()
	c.requireAllKeys(slots...)
	for _, slot := range slots {
		entry, err := metastore.GetEntry(c.getContext(), c.nodes[slot], markedKey)
		require.NoError(c, err)
		require.Equal(c, markedValue, string(entry.Value), "slot %d", slot)
	}
}

func (c *testCluster) findMemberDirectory(slot int) string {
	directories, err := disk{directory: c.nodes[slot].directory}.listMembers()
	require.NoError(c, err)
	require.Len(c, directories, 1)
	return directories[0]
}

// damageText calls damage with each offset of text in the database of slot. Free pages may hold copies of it.
func (c *testCluster) damageText(slot int, text string, damage func(file *os.File, offset int64)) {
	if serving := c.nodes[slot].serving.Load(); serving != nil {
		// A commit could reuse such a page between the search and the damage.
		tx := serving.server.Backend().BatchTx()
		tx.LockOutsideApply()
		defer tx.Unlock()
	}
	path := datadir.ToBackendFileName(c.findMemberDirectory(slot))
	content, err := os.ReadFile(path)
	require.NoError(c, err)
	require.Contains(c, string(content), text)
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(c, err)
	defer file.Close()
	for offset := range content {
		if bytes.HasPrefix(content[offset:], []byte(text)) {
			damage(file, int64(offset))
		}
	}
}

func (c *testCluster) flipBit(file *os.File, offset int64) {
	stored := make([]byte, 1)
	_, err := file.ReadAt(stored, offset)
	require.NoError(c, err)
	_, err = file.WriteAt([]byte{stored[0] ^ 4}, offset)
	require.NoError(c, err)
}

func (c *testCluster) zeroPage(file *os.File, offset int64) {
	_, err := file.WriteAt(make([]byte, 4096), offset&^4095)
	require.NoError(c, err)
}

func TestDamagedDatabaseSeedsNoGroup(t *testing.T) {
	for name, damage := range map[string]func(*testCluster){
		"value": func(c *testCluster) { c.damageText(0, markedValue, c.flipBit) },
		"key":   func(c *testCluster) { c.damageText(0, markedKey, c.flipBit) },
		"page":  func(c *testCluster) { c.damageText(0, markedKey, c.zeroPage) },
		"truncation": func(c *testCluster) {
			require.NoError(c, os.Truncate(datadir.ToBackendFileName(c.findMemberDirectory(0)), 8192))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startMarkedCluster(t, 3)
			c.stopNodes(1, 2, 0) // slot 0 has the best log
			damage(c)
			c.startNodes(0, 1, 2)
			c.requireMarkedValue(0, 1, 2)
		})
	}
}

func TestDamagedLeaderAdmitsNoLearner(t *testing.T) {
	for name, text := range map[string]string{"value": markedValue, "key": markedKey, "member": `coordinator-2"`} {
		t.Run(name, func(t *testing.T) {
			c := startMarkedCluster(t, 3)
			leader := c.findLeader()
			c.damageText(leader, text, c.flipBit)
			c.nodes[leader].serving.Load().scrubExpiry.Store(0)
			_, err := c.nodes[leader].admitLearner(c.getContext(), c.nodes[(leader+1)%3].newRequest())
			require.ErrorContains(t, err, "metastore database is damaged")
			c.requireMarkedValue(0, 1, 2)
		})
	}
}

func TestLearnerRefusesADatabaseThatWasDamagedAfterTheScrub(t *testing.T) {
	c := startMarkedCluster(t, 3)
	c.stopNodes(0)
	for _, slot := range []int{1, 2} {
		c.nodes[slot].serving.Load().scrubExpiry.Store(1 << 62)
		c.damageText(slot, markedValue, c.flipBit)
	}
	intactDirectory, voter, learnerIDs := c.findMemberDirectory(0), c.nodes[1].serving.Load(), map[uint64]bool{}
	c.startNodes(0)
	c.waitUntil("the learner is admitted repeatedly", func() bool {
		if member := voter.findMember(c.coordinators[0].Name); member != nil && member.IsLearner {
			learnerIDs[uint64(member.ID)] = true
		}
		return len(learnerIDs) > 2 || c.nodes[0].IsReady()
	})
	require.False(t, c.nodes[0].IsReady())
	require.DirExists(t, intactDirectory)
}

func TestRunningMemberReturnsNoDamagedEntry(t *testing.T) {
	for name, read := range map[string]func(c *testCluster, serving *instance, afterRevision int64) error{
		"Txn": func(c *testCluster, serving *instance, _ int64) error {
			_, err := serving.Txn(c.getContext(), &metastore.Txn{Reads: []string{markedKey}})
			return err
		},
		"ListPage": func(c *testCluster, serving *instance, _ int64) error {
			_, err := serving.ListPage(c.getContext(), &metastore.PageRequest{})
			return err
		},
		"Watch": func(c *testCluster, serving *instance, afterRevision int64) error {
			return serving.Watch(c.getContext(), afterRevision, func([]metastore.Event) error { return os.ErrInvalid })
		},
		"VerifyDatabase": func(c *testCluster, serving *instance, _ int64) error {
			serving.scrubExpiry.Store(0)
			return c.nodes[0].VerifyDatabase(c.getContext())
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			serving, revision := c.nodes[0].serving.Load(), c.writeMarkedKey()
			c.damageText(0, markedValue, c.flipBit)
			require.ErrorContains(t, read(c, serving, revision-1), "metastore database is damaged")
			c.requireMarkedValue(0, 1, 2)
		})
	}
}

func TestSoleCoordinatorKeepsItsDamagedDatabase(t *testing.T) {
	c := startMarkedCluster(t, 1)
	c.stopNodes(0)
	c.damageText(0, markedValue, c.flipBit)
	c.startNode(0, allowBootstrap)
	c.waitUntilAwaiting(0, "metastore database is damaged")
	c.stopNodes(0)
	c.damageText(0, "p"+markedValue[1:], c.flipBit)
	c.startNodes(0)
	c.requireMarkedValue(0)
}

func TestRevisionsAfterTheCheckpointComeFromTheLog(t *testing.T) {
	c := startCluster(t, 1)
	c.storeCheckpoints(0)
	checkpoint, err := readCheckpoint(c.findMemberDirectory(0))
	require.NoError(t, err)
	c.commitTxn(0, &metastore.Txn{Puts: []*metastore.Entry{{Key: markedKey, Value: []byte(markedValue)}}})
	c.stopNodes(0)
	require.NoError(t, c.nodes[0].disk.writeCheckpoint(c.findMemberDirectory(0), checkpoint))
	c.damageText(0, markedValue, c.flipBit)
	c.startNodes(0)
	c.requireMarkedValue(0)
}

// A crash before the next checkpoint leaves an earlier one, whose entries the database no longer has.
func TestDatabaseBeyondItsCheckpointSeedsNoGroup(t *testing.T) {
	for name, advance := range map[string]func(*testCluster){
		"compaction": (*testCluster).compactReplacedEntry,
		"snapshot": func(c *testCluster) {
			c.stopNodes(0)
			c.waitUntilReady(1, 2)
			c.writeKeys(1, 3)
			c.startNodes(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startMarkedCluster(t, 3)
			checkpoint := c.readStoredCheckpoint(0)
			advance(c)
			c.storeCheckpoints(0, 1, 2)
			c.stopNodes(1, 2, 0) // slot 0 has the best log
			require.NoError(t, c.nodes[0].disk.writeCheckpoint(c.findMemberDirectory(0), checkpoint))
			c.damageText(0, markedValue, c.flipBit)
			c.startNodes(0, 1, 2)
			c.requireMarkedValue(0, 1, 2)
		})
	}
}

func (c *testCluster) readStoredCheckpoint(slot int) *pb.MetastoreCheckpoint {
	serving := c.nodes[slot].serving.Load()
	serving.checkpointMutex.Lock()
	defer serving.checkpointMutex.Unlock()
	checkpoint, err := readCheckpoint(serving.directory)
	require.NoError(c, err)
	return checkpoint
}

// compactReplacedEntry removes an entry of writeMarkedKey from the database of slot 0.
func (c *testCluster) compactReplacedEntry() {
	revision := c.commitTxn(0, &metastore.Txn{Puts: []*metastore.Entry{{Key: "padding"}}})
	c.storeCheckpoints(c.listSlots()...)
	_, err := c.nodes[0].serving.Load().server.Compact(c.getContext(), &etcdserverpb.CompactionRequest{Revision: revision, Physical: true})
	require.NoError(c, err)
}

func TestSoleCoordinatorBeyondItsCheckpointWaitsForTheOperator(t *testing.T) {
	c := startMarkedCluster(t, 1)
	checkpoint := c.readStoredCheckpoint(0)
	c.compactReplacedEntry()
	c.stopNodes(0)
	require.NoError(t, c.nodes[0].disk.writeCheckpoint(c.findMemberDirectory(0), checkpoint))
	c.startNodes(0)
	c.waitUntilAwaiting(0, "cannot be verified")
	c.stopNodes(0)
	for _, name := range checkpointNames {
		require.NoError(t, os.Remove(filepath.Join(c.findMemberDirectory(0), name)))
	}
	c.startNodes(0)
	c.requireMarkedValue(0)
}

// All members take their own snapshots at about the same index, so these must not invalidate a checkpoint.
func TestCheckpointBeforeALocalSnapshotStaysValid(t *testing.T) {
	c := startMarkedCluster(t, 1)
	checkpoint, serving := c.readStoredCheckpoint(0), c.nodes[0].serving.Load()
	const writerCount = 100
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() {
			for serving.ctx.Err() == nil && serving.server.AppliedIndex() <= checkpoint.AppliedIndex+etcdserver.DefaultSnapshotCount {
				_ = serving.commitBarrier(t.Context()) // It only advances the index, and can exceed callTimeout under this load.
			}
		})
	}
	writers.Wait()
	c.waitUntil("the pending entries are applied", func() bool { return serving.commitBarrier(t.Context()) == nil })
	c.writeKeys(0, 3)
	c.stopNodes(0)
	log, err := serving.disk.readLog(serving.directory)
	require.NoError(t, err)
	require.Greater(t, log.snapshotIndex, checkpoint.AppliedIndex)
	require.NoError(t, serving.disk.writeCheckpoint(serving.directory, checkpoint))
	c.startNodes(0)
	c.requireMarkedValue(0)
}

func TestDamagedExclusionAfterTheCheckpointProvesNothing(t *testing.T) {
	c := startMarkedCluster(t, 1)
	voter := c.nodes[0].serving.Load()
	checkpoint, err := readCheckpoint(voter.directory)
	require.NoError(t, err)
	exclusion := &pb.Exclusion{Slot: new(uint32(4)), IsPermanent: true}
	require.NoError(t, voter.updateExclusion(c.getContext(), func(*pb.Exclusion) *pb.Exclusion { return exclusion }))
	c.stopNodes(0)
	require.NoError(t, voter.disk.writeCheckpoint(voter.directory, checkpoint))
	voter.checkpointIndex.Store(checkpoint.AppliedIndex)
	stopped, err := voter.disk.readStoppedVoter(voter, 0)
	require.NoError(t, err)
	require.EqualValues(t, 4, stopped.getProof(false).GetSlot())

	const slotOffset = 2 // after the version byte and the field's tag
	c.damageText(0, string(metastore.EncodeValue(exclusion)), func(file *os.File, offset int64) { c.flipBit(file, offset+slotOffset) })
	log, err := voter.disk.readLog(voter.directory)
	require.NoError(t, err)
	_, err = voter.disk.verifyLog(log)
	require.NoError(t, err, "the checkpoint does not cover the exclusion")
	stopped, err = voter.disk.readStoppedVoter(voter, 0)
	require.NoError(t, err)
	require.Nil(t, stopped.getProof(true))
	require.Contains(t, stopped.listBlockedSlots(5), uint32(4))
}

func TestDirectoryWithoutCheckpointStartsAGroup(t *testing.T) {
	c := startMarkedCluster(t, 1)
	c.stopNodes(0)
	for _, name := range checkpointNames {
		require.NoError(t, os.Remove(filepath.Join(c.findMemberDirectory(0), name)))
	}
	c.startNodes(0)
	c.requireMarkedValue(0)
}

func TestDatabaseOfAnotherStorageVersionIsNotOffered(t *testing.T) {
	c := startMarkedCluster(t, 1)
	c.stopNodes(0)
	c.damageText(0, "storageVersion"+getEtcdVersion(), func(file *os.File, offset int64) { c.flipBit(file, offset+int64(len("storageVersion"))) })
	c.startNodes(0)
	c.waitUntilAwaiting(0, "is not valid in etcd")
}

// writeRandomHistory leaves a database with several levels, overflow pages, deletions and compactions.
func (c *testCluster) writeRandomHistory(random *rand.Rand) {
	serving := c.nodes[0].serving.Load()
	for round := range 40 {
		txn := &metastore.Txn{}
		for _, index := range random.Perm(600)[:40] {
			if key := fmt.Sprint("random/", index); random.IntN(4) == 0 {
				txn.Deletes = append(txn.Deletes, key)
			} else {
				txn.Puts = append(txn.Puts, &metastore.Entry{Key: key, Value: bytes.Repeat([]byte{byte(round)}, 1<<random.IntN(13))})
			}
		}
		revision := c.commitTxn(0, txn)
		if round%8 == 4 {
			_, err := serving.server.Compact(c.getContext(), &etcdserverpb.CompactionRequest{Revision: revision - 2, Physical: true})
			require.NoError(c, err)
		}
		_, err := serving.scrubDatabase()
		require.NoError(c, err)
	}
}

func TestRandomDamageIsDetectedOrHarmless(t *testing.T) {
	c, random := startCluster(t, 1), rand.New(rand.NewPCG(3, 4))
	c.writeRandomHistory(random)
	c.storeCheckpoints(0)
	expected, expectedRevision, err := metastore.ListEntries(c.getContext(), c.nodes[0], "random/")
	require.NoError(t, err)
	c.stopNodes(0)
	d := c.nodes[0].disk
	log, err := d.readBestLog()
	require.NoError(t, err)
	intact, err := d.verifyLog(log)
	require.NoError(t, err)
	database, err := openDatabase(intact.databasePath)
	require.NoError(t, err)
	require.NoError(t, database.file.Close())
	content, err := os.ReadFile(intact.databasePath)
	require.NoError(t, err)
	pageBytes := int(database.meta.pageBytes)
	content = content[:int(database.meta.pageCount)*pageBytes]

	detectedCount, seedCount := 0, 0
	for round := range 400 {
		damaged, offset := slices.Clone(content), random.IntN(len(content))
		page := offset - offset%pageBytes
		switch round % 4 {
		case 0:
			damaged[offset] ^= 1 << random.IntN(8)
		case 1: // in the header or the first elements of a page
			damaged[page+random.IntN(64)] ^= 1 << random.IntN(8)
		case 2:
			clear(damaged[offset&^511:][:512])
		case 3: // a misdirected write
			copy(damaged[page:][:pageBytes], content[random.IntN(len(content)/pageBytes)*pageBytes:])
		}
		require.NoError(t, os.WriteFile(intact.databasePath, damaged, 0o600))
		verified, err := d.verifyLog(log)
		if err != nil {
			require.ErrorIs(t, err, errDamagedDatabase)
			detectedCount++
			continue
		}
		if seedCount++; seedCount%16 != 0 {
			continue
		}
		directory, err := d.createSeed(verified, &pb.RaftMember{Id: 1, Name: "a", Url: c.nodes[0].config.formatRaftURL(c.coordinators[0].RaftAddress)}, seedTermIncrement*4, seedComplete)
		require.NoError(t, err)
		seed, err := c.nodes[0].startInstance(directory)
		require.NoError(t, err)
		require.NoError(t, seed.startElection(c.getContext()))
		actual, revision, err := metastore.ListEntries(c.getContext(), seed, "random/")
		seed.stopServer()
		require.NoError(t, err)
		require.Equal(t, expectedRevision, revision)
		require.True(t, slices.EqualFunc(expected, actual, func(a, b *metastore.Entry) bool {
			return a.Key == b.Key && a.Revision == b.Revision && bytes.Equal(a.Value, b.Value)
		}), "round %d", round)
	}
	require.Greater(t, detectedCount, 80)
	require.Greater(t, seedCount, 16)
	t.Logf("%d of 400 faults were detected; the others hit free pages or replaced entries", detectedCount)
}
