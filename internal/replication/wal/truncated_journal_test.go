package wal

import (
	"testing"

	"github.com/stretchr/testify/require"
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

func TestTruncatedJournalsNeedAnAcceptedLoss(t *testing.T) {
	for name, journalSizes := range map[string][]int{
		"at the end of an entry": {4 * testEntryBytes},
		"in different entries":   {4*testEntryBytes + 80, 7*testEntryBytes + 80},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 1, func(c *testCluster) {
				log := c.crashAfterTenRecords()
				for index, sizeBytes := range journalSizes {
					c.truncateJournal(c.nodes[index], sizeBytes)
					c.startNode(c.nodes[index])
				}
				absentNodes := c.nodes[len(journalSizes):]
				c.declareGone(absentNodes...)
				c.requireAwaited(log.recoverLog(), absentNodes...)
				c.startNode(c.nodes[2])
				require.Len(c, log.requireRecovery(), 10)
			})
		})
	}
}
