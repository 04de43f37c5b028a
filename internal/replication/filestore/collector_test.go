package filestore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// collectionDuration includes at least two collections on every server.
const collectionDuration = 4 * minCollectionInterval

func TestCopyIsDeletedWhenReleasedUnreferencedAndUnpinned(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		region := c.addRegion(1, 2, 3)
		file, writer, err := region.writeFile(100, nil)
		require.NoError(t, err)
		c.startNode(2, c.killNode(2))
		time.Sleep(collectionDuration)
		c.requireDurable(file)

		region.addFile(file)
		writer.Release()
		time.Sleep(collectionDuration)
		c.requireDurable(file)

		reader := c.nodes[1].store.OpenFile(file)
		region.removeFiles()
		time.Sleep(collectionDuration)
		require.NoError(t, c.readRange(reader, file, 0, 100))
		require.Empty(t, c.listNames(2))

		reader.Close()
		time.Sleep(collectionDuration)
		require.Empty(t, c.listNames(1))
		store := c.nodes[1].store
		store.mutex.Lock()
		defer store.mutex.Unlock()
		for id, remaining := range store.entries {
			require.Equal(t, copyAbsent, remaining.state, "file %v", id)
		}
	})
}

func TestUnreachableWriterKeepsItsFilesUntilItIsFenced(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		file, _, err := c.addRegion(1, 2, 3).writeFile(100, nil)
		require.NoError(t, err)
		c.fabric.Isolate(formatHost(1))
		time.Sleep(collectionDuration)
		c.requireDurable(file)

		// A view of the membership that lacks the writer proves nothing either.
		c.membership.SetServers(c.membership.ListServers()[1:])
		time.Sleep(collectionDuration)
		c.requireDurable(file)

		c.killNode(1)
		time.Sleep(collectionDuration)
		require.Empty(t, c.listNames(2))
	})
}

func TestAbandonedUploadIsDeleted(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		writer, err := c.nodes[1].store.CreateFile(t.Context(), []uint64{1, 2, 3}, pb.FilePurpose_FILE_PURPOSE_FLUSH)
		require.NoError(t, err)
		_, err = writer.Write(make([]byte, chunkBytes+1))
		require.NoError(t, err)
		time.Sleep(collectionDuration)
		require.Len(t, c.listNames(2), 1)
		writer.Release()
		time.Sleep(collectionDuration)
		require.Empty(t, c.listNames(2))
	})
}

// runAfterListing collects garbage on a server, and runs action between its
// listing of the references and its deletions.
func (c *testCluster) runAfterListing(serverID uint64, action func()) {
	c.runLocked(func() { c.afterListing = func(uint64) { action() } })
	require.NoError(c.t, c.nodes[serverID].store.collectGarbage(c.t.Context()))
	c.runLocked(func() { c.afterListing = nil })
}

func TestCommitDuringCollectionKeepsTheFile(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		region := c.addRegion(1, 2, 3)
		file, writer, err := region.writeFile(100, nil)
		require.NoError(t, err)
		c.runAfterListing(2, func() {
			region.addFile(file)
			writer.Release()
		})
		c.requireDurable(file)
	})
}

func TestCopyAdoptedDuringCollectionIsKept(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		region := c.addRegion(1, 2, 3)
		region.flushFile(100, nil)
		repairer := c.nodes[1].repairer
		require.NoError(t, repairer.Relocate(t.Context(), region, []uint64{1, 2, 4}))
		c.runAfterListing(3, func() { require.NoError(t, repairer.Relocate(t.Context(), region, []uint64{1, 2, 3})) })
		require.EqualValues(t, 100, c.nodes[1].store.GetCounters().CopiedBytes, "the old copy is reused")
		c.requireDurable(region.GetManifest().Files[0].File)
	})
}

func TestCommitIntentOfALaterOwnerSurvivesARestart(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		region := c.addRegion(1, 2, 3)
		region.flushFile(100, nil)
		c.runLocked(func() {
			region.ownerID = 2
			region.beforeCommit = func() {
				c.startNode(4, c.killNode(4))
				time.Sleep(collectionDuration)
			}
		})
		require.NoError(t, c.nodes[2].repairer.Relocate(t.Context(), region, []uint64{2, 3, 4}))
		time.Sleep(collectionDuration)
		require.ElementsMatch(t, []uint64{2, 3, 4}, region.requireConverged())
		require.EqualValues(t, 100, c.nodes[2].store.GetCounters().CopiedBytes, "the copy was never lost")
		require.Len(t, c.listNames(4), 1, "the hold is removed")
		require.Empty(t, c.listNames(1))
	})
}

func TestFileOfSplitChildrenLastsUntilBothDropIt(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		left, right := c.addRegion(1, 2, 3), c.addRegion(1, 2, 3)
		file := left.flushFile(100, nil)
		right.addFile(file)
		require.NoError(t, c.nodes[1].repairer.Relocate(t.Context(), right, []uint64{4, 5, 3}))
		c.runLocked(func() { right.ownerID = 4 })
		time.Sleep(collectionDuration)
		left.requireConverged()

		left.removeFiles()
		time.Sleep(collectionDuration)
		require.Empty(t, c.listNames(1))
		require.ElementsMatch(t, []uint64{3, 4, 5}, right.requireConverged())
	})
}

func TestPlanIsNotCommittedOverAChangedList(t *testing.T) {
	file := &pb.StoredFile{Incarnation: 1, Number: 1, ReplicaServerIds: []uint64{1, 2, 3}}
	p := &plan{manifest: &pb.Manifest{ReplicaServerIds: []uint64{1, 2, 3}}, replicaServerIDs: []uint64{1, 2, 4}}
	p.addFile(file, p.replicaServerIDs, func(uint64) bool { return false })
	current := &pb.Manifest{ReplicaServerIds: []uint64{1, 3, 5}, Files: []*pb.FileReference{
		{File: &pb.StoredFile{Incarnation: 1, Number: 1, ReplicaServerIds: []uint64{1, 3, 5}}},
	}}
	p.updateManifest(current, p.files, true)
	require.Equal(t, []uint64{1, 3, 5}, current.ReplicaServerIds)
	require.Equal(t, []uint64{1, 3, 5}, current.Files[0].File.ReplicaServerIds)
}
