package etcd

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
)

const lackingHistoryText = "the leader's history lacks revision"

// waitUntilPositionsAreStored waits until the position file and the checkpoint of each slot have every write.
func (c *testCluster) waitUntilPositionsAreStored() {
	current, err := c.verifyPosition(metastore.Position{})
	require.NoError(c, err)
	for _, node := range c.nodes {
		c.waitUntil("the position is stored", func() bool {
			record, _ := os.ReadFile(filepath.Join(node.directory, positionName))
			checkpoint, _ := readCheckpoint(node.serving.Load().directory)
			return min(decodePosition(record).Revision, checkpoint.GetRevision()) >= current.Revision
		})
	}
}

// startOnOlderDisks returns a cluster that runs on older copies of all disks, and the current disks.
func startOnOlderDisks(t *testing.T) (c *testCluster, currentDisks []string) {
	c = startCluster(t, 3)
	c.initializeCluster()
	var olderDisks []string
	for _, slot := range c.listSlots() {
		olderDisks = append(olderDisks, c.copyRunningDisk(slot))
	}
	c.writeKeys(0, 20)
	c.waitUntilPositionsAreStored()
	currentDisks = c.stopAndCopyDisks()
	c.restartOnDirectories(olderDisks)
	return c, currentDisks
}

func (c *testCluster) restartOnDirectory(slot int, directory string) {
	c.stopNodes(slot)
	c.emptyDisk(slot)
	require.NoError(c, os.CopyFS(c.nodes[slot].directory, os.DirFS(directory)))
	c.startNode(slot)
}

func TestCurrentDisksThatReturnOneAtATimeKeepTheirWrites(t *testing.T) {
	c, currentDisks := startOnOlderDisks(t)
	c.restartOnDirectory(0, currentDisks[0])
	require.ErrorContains(t, c.waitForExit(0), lackingHistoryText)
	// The older disk of slot 2 has the highest term, and seeds a group.
	c.stopNodes(0, 1, 2)
	c.restartOnDirectory(1, currentDisks[1])
	c.startNodes(0, 2)
	for slot := range 2 {
		require.ErrorContains(t, c.waitForExit(slot), lackingHistoryText)
	}
	c.stopNodes(0, 1)
	c.restartOnDirectory(2, currentDisks[2])
	c.startNodes(0, 1)
	c.requireAllKeys(0, 1, 2)
}

func TestRefusedCoordinatorJoinsOnAnEmptyDisk(t *testing.T) {
	c, currentDisks := startOnOlderDisks(t)
	c.restartOnDirectory(0, currentDisks[0])
	require.ErrorContains(t, c.waitForExit(0), lackingHistoryText)
	c.restartOnDirectory(0, t.TempDir())
	c.waitUntilReady(0, 1, 2)
}

// The renames stand for a mount over the directory of a running coordinator.
func TestRunningCoordinatorWritesNoCheckpointIntoAnotherDisk(t *testing.T) {
	c := startCluster(t, 1)
	c.initializeCluster()
	directory, otherDisk := c.nodes[0].directory, c.copyRunningDisk(0)
	require.NoError(t, os.Rename(directory, directory+".hidden"))
	require.NoError(t, os.Rename(otherDisk, directory))
	expected, err := readCheckpoint(c.nodes[0].serving.Load().directory)
	require.NoError(t, err)
	c.writeKeys(0, 5)
	c.storeCheckpoints(0)
	stored, err := readCheckpoint(c.nodes[0].serving.Load().directory)
	require.NoError(t, err)
	require.Equal(t, expected.Revision, stored.Revision)
}

func FuzzDecodePosition(f *testing.F) {
	stored := servedPosition{1, metastore.Position{EpochID: 2, Revision: 3}}
	require.Equal(f, stored, decodePosition(stored.encodeRecord()))
	f.Add(stored.encodeRecord())
	f.Add(append([]byte{2}, stored.encodeRecord()[1:]...))
	f.Fuzz(func(t *testing.T, record []byte) {
		if position := decodePosition(record); position != (servedPosition{}) {
			require.Equal(t, record, position.encodeRecord())
		}
	})
}
