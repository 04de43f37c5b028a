package filestore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRelocateKeepsTheCopyInALiveSecondRack(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		c.assignRacks("aaab")
		region := c.addRegion(1, 2, 4)
		region.flushFile(100, nil)
		require.ErrorContains(t, c.nodes[1].repairer.Relocate(t.Context(), region, []uint64{1, 2, 3}), "only one of several live racks")
		require.Contains(t, region.GetManifest().Files[0].File.ReplicaServerIds, uint64(4))
		c.killNode(4)
		require.NoError(t, c.nodes[1].repairer.Relocate(t.Context(), region, []uint64{1, 2, 3}))
	})
}
