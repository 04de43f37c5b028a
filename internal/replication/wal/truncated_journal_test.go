package wal

import (
	"bytes"
	"io"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
)

func (c *testCluster) truncateJournal(node *testNode, sizeBytes int) {
	names, err := node.disk.ListDirectory(testDirectory)
	require.NoError(c, err)
	require.Len(c, names, 1)
	path, prefix := testDirectory+"/"+names[0], make([]byte, sizeBytes)
	file, err := node.disk.OpenFile(path)
	require.NoError(c, err)
	_, err = file.ReadAt(prefix, 0)
	require.NoError(c, err)
	file, err = node.disk.CreateFile(path)
	require.NoError(c, err)
	_, err = file.Write(prefix)
	require.NoError(c, err)
}

// removeEndMarkTag changes the marker of node's only journal file to one of release 0.4.0.
func (c *testCluster) removeEndMarkTag(node *testNode) {
	names, err := node.disk.ListDirectory(testDirectory)
	require.NoError(c, err)
	path := testDirectory + "/" + names[0]
	file, err := node.disk.OpenFile(path)
	require.NoError(c, err)
	data, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	require.NoError(c, err)
	_, err = file.WriteAt(bytes.ReplaceAll(data, data[:8], append([]byte{0, 0}, data[2:8]...)), 0)
	require.NoError(c, err)
	require.NoError(c, node.disk.RenameFile(path, path[:len(path)-4]+"0000"))
	require.NoError(c, node.disk.RemoveFile(testDirectory+".written-"+path[len(path)-16:]))
}

func TestTruncatedJournalsNeedAnAcceptedLoss(t *testing.T) {
	for name, testCase := range map[string]struct {
		journalSizes  []int
		hasEndMarkTag bool
	}{
		"at the end of an entry":                   {[]int{4 * testEntryBytes, 7 * testEntryBytes}, true},
		"to 0 bytes":                               {[]int{0, 0}, true},
		"in different entries":                     {[]int{4*testEntryBytes + 80, 7*testEntryBytes + 80}, true},
		"of release 0.4.0, at the end of an entry": {[]int{4 * testEntryBytes, 7 * testEntryBytes}, false},
		"of release 0.4.0":                         {[]int{4*testEntryBytes + 80, 7*testEntryBytes + 80}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 1, func(c *testCluster) {
				log := c.crashAfterTenRecords()
				for index, sizeBytes := range testCase.journalSizes {
					c.truncateJournal(c.nodes[index], sizeBytes)
					if !testCase.hasEndMarkTag {
						c.removeEndMarkTag(c.nodes[index])
					}
					c.startNode(c.nodes[index])
				}
				absentNodes := c.nodes[len(testCase.journalSizes):]
				c.declareGone(absentNodes...)
				c.requireAwaited(log.recoverLog(), absentNodes...)
				c.startNode(c.nodes[2])
				require.Len(c, log.requireRecovery(), 10)
			})
		})
	}
}

func TestPartialCopyHidesNoTruncatedJournal(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		log, truncated := c.crashAfterTenRecords(), c.nodes[0]
		c.truncateJournal(truncated, 4*testEntryBytes)
		c.startNode(truncated)
		c.startNode(c.nodes[1])
		// A recovery copies three of the six missing records, and ends.
		copies := newCopySet(c.coordinator, log.incarnation)
		chunk, _, err := copies.readChunk(c.Context(), logstore.ReadLog, []uint64{c.nodes[1].record.Id},
			&pb.ReadLogRequest{Incarnation: log.incarnation, StartPosition: log.positions[4], EndPosition: log.positions[7]})
		require.NoError(c, err)
		require.NoError(c, copies.sendCopy(c.Context(), truncated.record.Id, &logstore.Inventory{}, log.positions[4], chunk.Records))
		c.killNode(c.nodes[1])
		c.truncateJournal(c.nodes[1], 4*testEntryBytes)
		c.startNode(c.nodes[1])
		time.Sleep(time.Second) // The former connection ends.

		c.declareGone(c.nodes[2])
		c.requireAwaited(log.recoverLog(), c.nodes[2])
		c.startNode(c.nodes[2])
		require.Len(c, log.requireRecovery(), 10)
	})
}

func TestMissingJournalFileNeedsAnAcceptedLoss(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		c.crashWithTwoDamagedDisks(func(node *testNode) {
			names, err := node.disk.ListDirectory(testDirectory)
			require.NoError(c, err)
			require.NoError(c, node.disk.RemoveFile(testDirectory+"/"+names[0]))
		})
	})
}

func TestFileThatAnEarlierReleaseRemovedMakesTheLogAwaitItsThirdCopy(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		log := c.crashAfterTenRecords()
		for _, node := range c.nodes[:2] { // After a rollback, release 0.4.0 has written the journal, and left a sentinel.
			c.removeEndMarkTag(node)
			sentinel, err := node.disk.CreateFile(testDirectory + ".written-000000000001e9d5")
			require.NoError(c, err)
			require.NoError(c, sentinel.Close())
			c.startNode(node)
		}
		c.declareGone(c.nodes[2])
		c.requireAwaited(log.recoverLog(), c.nodes[2])
		c.startNode(c.nodes[2])
		require.Len(c, log.requireRecovery(), 10)
	})
}
