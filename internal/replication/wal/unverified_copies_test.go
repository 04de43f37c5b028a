package wal

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

// A store can serve a recovery from memory. Damage after the recovery is the same as damage that such a read hides.
func TestUnverifiedCopiesDoNotReplaceThatOfTheOwner(t *testing.T) {
	for _, recordCount := range []int{1, 100} { // The longer tail is not copied whole.
		for _, isRepaired := range []bool{false, true} {
			t.Run(fmt.Sprintf("recordCount=%d,isRepaired=%t", recordCount, isRepaired), func(t *testing.T) {
				runCluster(t, 4, 1, func(c *testCluster) {
					owner := c.nodes[0]
					log := c.startLog(owner)
					log.writeRecords(recordCount, 1000)
					replicas := log.listActiveNodes()
					require.Contains(c, replicas, owner)
					c.killNode(owner)
					c.fenceNode(owner)
					require.NoError(c, log.recoverLog())
					for _, node := range replicas {
						if node != owner {
							c.corruptJournal(node, 500)
						}
					}
					if isRepaired {
						_, _ = RepairLog(c.Context(), c.coordinator, log.incarnation) // Without a readable copy it fails.
					}
					c.restartNode(c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return !slices.Contains(replicas, node) })], memfs.New())
					c.startNode(owner)
					sequences, err := log.replayLog()
					require.NoError(c, err)
					require.Len(c, sequences, recordCount)
				})
			})
		}
	}
}
