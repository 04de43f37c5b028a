package filestore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/background"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

func TestWipedServerIsNotTheOnlyTarget(t *testing.T) {
	runCluster(t, 8, func(t *testing.T, c *testCluster) {
		c.configure = func(config *Config) { config.Background = background.NewBudget(8 * chunkBytes) }
		c.startNode(1, c.killNode(1))
		var regions []*testRegion
		for range 24 {
			regions = append(regions, c.addRegion(1, 2, 3))
			regions[len(regions)-1].flushFile(chunkBytes, nil)
		}
		c.configure = func(config *Config) { config.Background = background.NewBudget(chunkBytes) }
		c.killNode(2)
		c.startNode(2, memfs.New())
		time.Sleep(8 * time.Second) // Server 2 alone would need 23 s.
		regionCounts := map[uint64]int{}
		for _, region := range regions {
			for _, serverID := range region.requireConverged() {
				regionCounts[serverID]++
			}
		}
		require.Equal(t, 24, regionCounts[3])
		require.Positive(t, regionCounts[2])
		require.GreaterOrEqual(t, len(regionCounts), 4)
	})
}

func TestGracePeriodGrowsWithTheStoredBytes(t *testing.T) {
	const gracePeriod = 45 * time.Second
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		region := c.addRegion(1, 2, 3)
		for range gracePeriod / time.Second {
			region.flushFile(graceBytesPerSecond, nil)
		}
		disk := c.killNode(2)
		time.Sleep(gracePeriod - time.Second)
		c.startNode(2, disk)
		time.Sleep(time.Second)
		require.ElementsMatch(t, []uint64{1, 2, 3}, region.requireConverged())
		require.Zero(t, c.nodes[1].store.GetCounters().CopiedBytes)

		c.killNode(2)
		time.Sleep(gracePeriod + 2*busyInventoryInterval)
		require.ElementsMatch(t, []uint64{1, 3, 4}, region.requireConverged())
	})
}

func TestSharedFileCountsOnceForTheGracePeriod(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		file := c.addRegion(1, 2, 3).flushFile(graceBytesPerSecond, nil)
		var part *testRegion
		for range 2 * repairGracePeriod / time.Second {
			part = c.addRegion(1, 2, 3)
			part.addFile(proto.CloneOf(file)) // as after a split
		}
		c.killNode(2)
		time.Sleep(repairGracePeriod + 2*busyInventoryInterval)
		require.ElementsMatch(t, []uint64{1, 3, 4}, part.requireConverged())
	})
}

func TestCopyRateFallsOnlyWhileReadsSuffer(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		store := c.nodes[1].store
		budget := store.config.Background
		go budget.Run(t.Context(), store.NewProbe())
		c.addRegion(1, 2, 3).flushFile(100, nil)
		// measureRate returns the rate in the last of six seconds.
		measureRate := func(blockReadDuration time.Duration) (byteCount int) {
			for start := time.Now(); time.Since(start) < 6*time.Second; {
				require.NoError(t, store.acquireChunk(t.Context(), pb.FilePurpose_FILE_PURPOSE_REPAIR, chunkBytes/8))
				budget.RecordRead()
				budget.RecordDiskRead(blockReadDuration)
				if time.Since(start) > 5*time.Second {
					byteCount += chunkBytes / 8
				}
			}
			return byteCount
		}
		require.InEpsilon(t, background.MaxBytesPerSecond, measureRate(0), 0.1)
		require.InEpsilon(t, background.FloorBytesPerSecond, measureRate(5*time.Millisecond), 0.1)
		require.Greater(t, measureRate(0), background.MaxBytesPerSecond/2)
		c.fabric.SetDelay(3*time.Millisecond, 4*time.Millisecond)
		require.InEpsilon(t, background.FloorBytesPerSecond, measureRate(0), 0.1)
	})
}

func TestTwelvePeersRebuildFourTerabytesInTwoHoursBesideSlowReads(t *testing.T) {
	const storedBytes, peerCount = 4e12, 12
	runCluster(t, peerCount+2, func(t *testing.T, c *testCluster) {
		store := c.nodes[1].store
		budget := store.config.Background
		go budget.Run(t.Context(), store.NewProbe())
		c.addRegion(1, 2, 3).flushFile(100, nil)
		large := &pb.FileReference{File: &pb.StoredFile{Number: 1 << 40, SizeBytes: storedBytes, ReplicaServerIds: []uint64{1}}}
		c.mutex.Lock()
		c.regions = append(c.regions, &testRegion{manifest: &pb.Manifest{Files: []*pb.FileReference{large, large}}})
		c.mutex.Unlock()
		time.Sleep(time.Minute)
		byteCount := 0
		for start := time.Now(); time.Since(start) < 10*time.Second; {
			require.NoError(t, store.acquireChunk(t.Context(), pb.FilePurpose_FILE_PURPOSE_REPAIR, chunkBytes/8))
			budget.RecordRead()
			if time.Since(start) > 2*time.Second { // The first reads would count as calm.
				budget.RecordDiskRead(5 * time.Millisecond)
			}
			if time.Since(start) > 9*time.Second {
				byteCount += chunkBytes / 8
			}
		}
		// A peer's budget pays for what it sends and for what it receives.
		duration := maxRepairGracePeriod + time.Duration(2*storedBytes/peerCount/float64(byteCount))*time.Second
		require.Less(t, duration, 2*time.Hour)
		require.Greater(t, duration, 90*time.Minute)
	})
}
