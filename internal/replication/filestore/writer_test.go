package filestore

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

func TestWriterWaitsForAReplicaAsLongAsItHasMadeProgress(t *testing.T) {
	for name, testCase := range map[string]struct {
		progressDuration, stallDuration time.Duration
		stallCount                      int64
		expectedIDs                     []uint64
	}{
		"a flush":                     {0, 5 * time.Second, 1, []uint64{1, 2, 4}},
		"an ingestion":                {time.Minute, 5 * time.Second, 1, []uint64{1, 2, 3}},
		"a stall beyond maxExtraLag":  {time.Minute, 2 * maxExtraLag, 1, []uint64{1, 2, 4}},
		"stalls that exceed progress": {6 * time.Second, 5 * time.Second, 4, []uint64{1, 2, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, func(t *testing.T, c *testCluster) {
				file := c.addRegion(1, 2, 3).flushFile(10*chunkBytes, func() {
					time.Sleep(testCase.progressDuration)
					var syncCount atomic.Int64
					c.nodes[3].disk.SetFault(func(operation memfs.Operation, _ string) error {
						if operation == memfs.OperationSync && syncCount.Add(1) <= testCase.stallCount {
							time.Sleep(testCase.stallDuration)
						}
						return nil
					})
				})
				require.ElementsMatch(t, testCase.expectedIDs, file.ReplicaServerIds)
				c.requireDurable(file)
			})
		})
	}
}
