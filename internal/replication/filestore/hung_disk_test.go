package filestore

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

// blockOperation makes each such operation of a server's disk hang until resume is called.
func (c *testCluster) blockOperation(serverID uint64, blocked memfs.Operation) (resume func()) {
	resumed := make(chan struct{})
	c.nodes[serverID].disk.SetFault(func(operation memfs.Operation, _ string) error {
		if operation == blocked {
			<-resumed
		}
		return nil
	})
	return func() { close(resumed) }
}

func TestHungLocalReadsUseTheOtherReplicas(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		file, store := c.addRegion(1, 2, 3).flushFile(chunkBytes, nil), c.nodes[1].store
		reader := store.OpenFile(file)
		defer reader.Close()
		resume, start := c.blockOperation(1, memfs.OperationRead), time.Now()
		for range maxConcurrentReadCount { // Only the first waits.
			require.NoError(t, c.readRange(reader, file, 100, 1000))
			require.NoError(t, c.readRange(reader, file, 0, 2*bulkReadBytes))
		}
		require.Less(t, time.Since(start), 2*localReadTimeout)

		resume()
		time.Sleep(time.Second)
		remoteReadCount := store.remoteReadCount.Load()
		require.NoError(t, c.readRange(reader, file, 100, 1000))
		require.Equal(t, remoteReadCount, store.remoteReadCount.Load())
	})
}

func TestWriterLeavesARackWhoseDisksHangOnceThatIsPublished(t *testing.T) {
	for name, racks := range map[string][]string{"hung substitute": {"a", "b", "c", "c", "a"}, "only disk of the second rack": {"a", "a", "c", "a"}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, uint64(len(racks)), func(t *testing.T, c *testCluster) {
				const publicationDelay = 5 * time.Second
				for index, rack := range racks {
					serverID := uint64(index + 1)
					c.updateServer(serverID, func(server *pb.Server) { server.Rack = rack })
					if rack == "c" {
						defer c.blockOperation(serverID, memfs.OperationSync)()
						time.AfterFunc(publicationDelay, func() { c.updateServer(serverID, func(server *pb.Server) { server.HasFailedDisk = true }) })
					}
				}
				start := time.Now()
				c.requireDurable(c.addRegion(1, 2, 3).flushFile(1000, nil))
				require.Less(t, time.Since(start), publicationDelay+2*minLag)
			})
		})
	}
}

func BenchmarkCachedReadWithTimeout(b *testing.B) {
	const fileBytes = 64 << 20
	d, _ := newDiskWithCopy(b, Config{FS: vfs.OS{}, Directory: b.TempDir()}, fileBytes)
	readWithTimeout := func(id fileID, buffer []byte, offset int64) error {
		return d.readCopyWithTimeout(id, buffer, offset, nil)
	}
	for name, read := range map[string]func(fileID, []byte, int64) error{"without": d.readCopy, "with": readWithTimeout} {
		for size, sizeBytes := range map[string]int{"4KiB": 4 << 10, "128KiB": bulkReadBytes} {
			b.Run(name+"/"+size, func(b *testing.B) {
				for buffer := make([]byte, sizeBytes); b.Loop(); {
					require.NoError(b, read(fileID{}, buffer, rand.Int64N(fileBytes-bulkReadBytes)))
				}
			})
		}
	}
}

func TestSlowLocalReadIsAwaitedWhileTheOtherReplicasFail(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		file := c.addRegion(1, 2, 3).flushFile(chunkBytes, nil)
		reader := c.nodes[1].store.OpenFile(file)
		defer reader.Close()
		defer c.blockOperation(2, memfs.OperationRead)()
		defer c.blockOperation(3, memfs.OperationRead)()
		c.nodes[1].disk.SetFault(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationRead {
				time.Sleep(3 * localReadTimeout)
			}
			return nil
		})
		require.NoError(t, c.readRange(reader, file, 100, 1000))
		require.NoError(t, c.readRange(reader, file, 0, 2*bulkReadBytes))
	})
}

func TestReadsThatQueueOnABusyDiskStayLocal(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		file, store := c.addRegion(1, 2, 3).flushFile(chunkBytes, nil), c.nodes[1].store
		reader := store.OpenFile(file)
		defer reader.Close()
		c.nodes[1].disk.SetFault(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationRead {
				time.Sleep(time.Second)
			}
			return nil
		})
		start := time.Now()
		var reads errgroup.Group
		var finishedCount atomic.Int32
		for index := range 100 {
			reads.Go(func() error {
				err := c.readRange(reader, file, 0, bulkReadBytes)
				assert.InDelta(t, index, finishedCount.Add(1), float64(cap(store.disk.bulkReadSlots)), "the queue keeps its order")
				return err
			})
			time.Sleep(100 * time.Millisecond)
		}
		require.NoError(t, reads.Wait())
		require.Greater(t, time.Since(start), 2*localReadTimeout)
		require.Zero(t, store.remoteReadCount.Load())
	})
}

func TestHungDiskBesideADeadServerDelaysOneRead(t *testing.T) {
	for _, deadID := range []uint64{2, 3} {
		runCluster(t, 3, func(t *testing.T, c *testCluster) {
			file := c.addRegion(1, 2, 3).flushFile(chunkBytes, nil)
			reader := c.nodes[1].store.OpenFile(file)
			defer reader.Close()
			c.updateServer(deadID, func(server *pb.Server) { server.Live = false })
			defer c.blockOperation(1, memfs.OperationRead)()
			start := time.Now()
			for range 5 {
				require.NoError(t, c.readRange(reader, file, 100, 1000))
			}
			require.Less(t, time.Since(start), 2*localReadTimeout)
		})
	}
}
