package filestore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSilentLiveReplicasAreAnImpairmentButDeadOnesAreNot(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		file, store := c.addRegion(1, 2, 3).flushFile(100, nil), c.nodes[1].store
		reader := store.OpenFile(file)
		defer reader.Close()
		require.NoError(t, c.nodes[1].disk.RemoveFile(formatCopyPath(file)))
		c.fabric.Isolate(formatHost(1))
		require.Error(t, c.readRange(reader, file, 0, 100))
		require.Empty(t, store.GetImpairment())
		require.Error(t, c.readRange(reader, file, 0, 100))
		require.Contains(t, store.GetImpairment(), "have not answered")

		c.killNode(2)
		c.killNode(3)
		for range 15 {
			require.Error(t, c.readRange(reader, file, 0, 100))
			time.Sleep(time.Second)
		}
		require.Empty(t, store.GetImpairment())
	})
}
